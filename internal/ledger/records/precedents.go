package records

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/commonweal/swarmweave/internal/pb"
)

// Precedents returns each stage's, and that of a ring's end. It asks no other coordinator, as Inheritance does not.
func (t *Term) Precedents(ctx context.Context) ([]*pb.Precedent, error) {
	return readAll[pb.Precedent](ctx, t.Book, precedentPrefix, clientv3.GetPrefixRangeEnd(precedentPrefix), clientv3.WithSerializable())
}

// StorePrecedent replaces its stage's, of whatever edition. It fails with ErrDeposed or ErrUnknown.
func (t *Term) StorePrecedent(ctx context.Context, precedent *pb.Precedent) error {
	encoded, err := encode(precedent)
	if err != nil {
		return err
	}
	topic := precedent.Probe.GetTopic()
	key := precedentPrefix + number(uint64(topic.GetStage()))
	if topic.GetIsEnd() {
		key += "/end"
	}
	result, err := t.Book.store.Try(ctx, []clientv3.Cmp{is(epochKey, "=", t.Epoch)}, []clientv3.Op{clientv3.OpPut(key, encoded)}, nil)
	if err == nil && !result.Succeeded {
		return ErrDeposed
	}
	return err
}

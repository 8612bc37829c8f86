package ledger

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/commonweal/swarmweave/internal/pb"
)

func modelKey(stage uint32) string { return "model/" + number(uint64(stage)) }

// Model returns a stage's model, or nil if it has none yet. A proposal that is not nil becomes it in that case.
func (l *Ledger) Model(ctx context.Context, stage uint32, proposal *pb.Model) (*pb.Model, error) {
	key := modelKey(stage)
	found, err := l.read(ctx, clientv3.OpGet(key))
	if err == nil && found.value(0) == nil && proposal != nil {
		var encoded string
		if encoded, err = encode(proposal); err != nil {
			return nil, err
		}
		found, err = l.try(ctx, []clientv3.Cmp{clientv3.Compare(clientv3.Version(key), "=", 0)},
			[]clientv3.Op{clientv3.OpPut(key, encoded)}, []clientv3.Op{clientv3.OpGet(key)})
		if err == nil && found.Succeeded {
			return proposal, nil
		}
	}
	if err != nil || found.value(0) == nil {
		return nil, err
	}
	return decode[pb.Model](found.value(0))
}

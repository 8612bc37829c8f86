package records

import (
	"context"
	"math"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/commonweal/swarmweave/internal/pb"
)

// RecordRounds stores what must outlive this Term of the open rounds, in one round trip. It fails, and may be repeated,
// as Commit does. A record that a later one has overtaken counts as stored.
func (t *Term) RecordRounds(ctx context.Context, record *pb.RoundRecord) error {
	clocks, err := encode(&pb.RoundRecord{Clocks: record.Clocks, Archives: record.Archives})
	if err != nil {
		return err
	}
	writes := []clientv3.Op{clientv3.OpPut(recordedKey, number(record.Number)), clientv3.OpPut(clocksKey, clocks)}
	for _, membership := range record.Memberships {
		encoded, err := encode(membership)
		if err != nil {
			return err
		}
		writes = append(writes, clientv3.OpPut(membershipKey(membership.Schedule.Stage), encoded))
	}
	result, err := t.Book.store.Try(ctx, []clientv3.Cmp{is(epochKey, "=", t.Epoch), is(recordedKey, "<", record.Number)},
		writes, []clientv3.Op{clientv3.OpGet(epochKey)})
	if err == nil && !result.Succeeded && numberIn(result.Value(0)) != t.Epoch {
		return ErrDeposed
	}
	return err
}

// Rounds returns what earlier Terms have recorded, from this coordinator's copy as Inheritance does. Some of it may be
// about steps that have been decided since.
func (t *Term) Rounds(ctx context.Context) (*pb.RoundRecord, error) {
	local := clientv3.WithSerializable()
	found, err := t.Book.store.Read(ctx, clientv3.OpGet(clocksKey, local))
	if err != nil {
		return nil, err
	}
	record, err := decode[pb.RoundRecord](found.Value(0))
	if err != nil {
		return nil, err
	}
	record.Memberships, err = readAll[pb.Membership](ctx, t.Book, membershipKey(0), membershipKey(math.MaxUint32), local)
	return record, err
}

// WatchRounds calls written whenever a record of the rounds reaches this coordinator's copy, until ctx ends.
func (b *Book) WatchRounds(ctx context.Context, written func()) error {
	for { // A watch ends if it falls behind the pruning.
		found, err := b.store.Read(ctx, clientv3.OpGet(recordedKey))
		if err != nil {
			return err
		}
		b.store.Watch(ctx, clocksKey, found.Header.Revision+1, func([]byte) { written() })
	}
}

package records

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
)

// Enter stores the next entry of a pipeline's log, with the receipts of any step that it ends, and deletes the entries
// before the first that is still needed. It fails, and may be repeated, as Commit does.
func (t *Term) Enter(ctx context.Context, entry *pb.Entry, needed uint64, receipts ...*pb.Receipt) error {
	encoded, err := encode(entry)
	if err != nil {
		return err
	}
	key := entryKey(entry.Number)
	isNext := []clientv3.Cmp{unwritten(key).WithRange(entryKey(never))}
	if entry.Number > 1 {
		isNext = append(isNext, clientv3.Compare(clientv3.Version(entryKey(entry.Number-1)), ">", 0))
	}
	writes := []clientv3.Op{clientv3.OpPut(key, encoded), clientv3.OpDelete(entryKey(0), clientv3.WithRange(entryKey(min(needed, entry.Number))))}
	if len(receipts) > 0 {
		return t.commitWith(ctx, receipts, isNext, writes)
	}
	result, err := t.Book.store.Try(ctx, append(isNext, is(epochKey, "=", t.Epoch)), writes, []clientv3.Op{clientv3.OpGet(epochKey), clientv3.OpGet(key)})
	if err != nil || result.Succeeded {
		return err
	}
	if stored, err := decode[pb.Entry](result.Value(1)); err != nil || proto.Equal(stored, entry) {
		return err
	}
	return t.refusal(result, "entry %d is not the next", entry.Number)
}

// Entries returns those that are kept, in order, from this coordinator's copy as Inheritance does.
func (t *Term) Entries(ctx context.Context) ([]*pb.Entry, error) {
	return readAll[pb.Entry](ctx, t.Book, entryKey(0), entryKey(never), clientv3.WithSerializable())
}

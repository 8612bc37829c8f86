package records

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/commonweal/swarmweave/internal/pb"
)

// Model returns a stage's model, or nil if it has none yet. A proposal that is not nil becomes it in that case.
func (b *Book) Model(ctx context.Context, stage uint32, proposal *pb.Model) (*pb.Model, error) {
	key := modelKey(stage)
	found, err := b.store.Read(ctx, clientv3.OpGet(key))
	if err == nil && found.Value(0) == nil && proposal != nil {
		var encoded string
		if encoded, err = encode(proposal); err != nil {
			return nil, err
		}
		found, err = b.store.Try(ctx, []clientv3.Cmp{unwritten(key)},
			[]clientv3.Op{clientv3.OpPut(key, encoded)}, []clientv3.Op{clientv3.OpGet(key)})
		if err == nil && found.Succeeded {
			return proposal, nil
		}
	}
	if err != nil || found.Value(0) == nil {
		return nil, err
	}
	return decode[pb.Model](found.Value(0))
}

package records

import (
	"context"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/commonweal/swarmweave/internal/pb"
)

// MergeBans stores whichever of these revocations and withdrawals the ledger lacks, and returns all that it then has.
func (b *Book) MergeBans(ctx context.Context, known *pb.Bans) (*pb.Bans, error) {
	found, err := b.store.Read(ctx, clientv3.OpGet(revokedPrefix, clientv3.WithPrefix()), clientv3.OpGet(withdrawnPrefix, clientv3.WithPrefix()))
	if err != nil {
		return nil, err
	}
	var writes []clientv3.Op
	merge := func(read int, known []uint64, put func(uint64) clientv3.Op) (all []uint64) {
		for _, pair := range found.pairs(read) {
			all = append(all, numberIn(pair.Key))
		}
		stored := len(all)
		for _, id := range known {
			if _, has := slices.BinarySearch(all[:stored], id); !has {
				all, writes = append(all, id), append(writes, put(id))
			}
		}
		return all
	}
	all := &pb.Bans{Revoked: merge(0, known.GetRevoked(), revocation), Withdrawn: merge(1, known.GetWithdrawn(), withdrawal)}
	for batch := range slices.Chunk(writes, MaxOperations) {
		if _, err := b.store.Insist(ctx, nil, batch, nil); err != nil {
			return nil, err
		}
	}
	return all, nil
}

func revocation(id uint64) clientv3.Op     { return clientv3.OpPut(revokedKey(id), number(id)) }
func withdrawal(ticket uint64) clientv3.Op { return clientv3.OpPut(withdrawnKey(ticket), "") }

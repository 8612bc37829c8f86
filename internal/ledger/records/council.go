package records

import (
	"context"
	"errors"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/commonweal/swarmweave/internal/pb"
)

// ReadCouncil is given a way to look up one key.
func ReadCouncil(get func(key string) ([]byte, error)) (*pb.Council, error) {
	encoded, err := get(councilKey)
	if err != nil && !errors.Is(err, ErrNoRecord) {
		return nil, err
	}
	if len(encoded) > 0 {
		return decode[pb.Council](encoded)
	}
	settings, err := ReadSettings(get)
	return foundingCouncil(settings), err
}

func foundingCouncil(settings *pb.Settings) *pb.Council {
	count := max(1, settings.GetCoordinators())
	return &pb.Council{Formed: count, Wanted: count}
}

// CouncilAtHand returns that of this coordinator's copy.
func (b *Book) CouncilAtHand(ctx context.Context) (*pb.Council, error) {
	found, err := b.store.Read(ctx, clientv3.OpGet(councilKey, clientv3.WithSerializable()))
	if err != nil {
		return nil, err
	} else if len(found.Value(0)) == 0 {
		return foundingCouncil(b.founding), nil
	}
	return decode[pb.Council](found.Value(0))
}

// ChangeCouncil stores what change makes of it, and returns that.
func (b *Book) ChangeCouncil(ctx context.Context, change func(*pb.Council) *pb.Council) (*pb.Council, error) {
	return update(ctx, b, councilKey, func(kept *pb.Council) *pb.Council {
		if kept.GetFormed() == 0 {
			kept = foundingCouncil(b.founding)
		}
		return change(kept)
	})
}

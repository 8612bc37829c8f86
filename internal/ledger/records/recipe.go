package records

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/commonweal/swarmweave/internal/checkpoint/recipe"
	"github.com/commonweal/swarmweave/internal/pb"
)

// Recipe returns the run's recipe, or nil if it has none yet.
func (b *Book) Recipe(ctx context.Context) (*pb.Recipe, error) {
	return b.ChangeRecipe(ctx, func(kept *pb.Recipe) *pb.Recipe { return kept })
}

// ChangeRecipe stores what change makes of the run's recipe, and returns it.
func (b *Book) ChangeRecipe(ctx context.Context, change func(*pb.Recipe) *pb.Recipe) (*pb.Recipe, error) {
	kept, err := update(ctx, b, recipeKey, change)
	if settings := b.Settings(); err == nil {
		b.settings.CompareAndSwap(settings, recipe.Complete(settings, kept))
	}
	return kept, err
}

// ChangeFirstWeights stores what change makes of a stage's first weights, and returns it.
func (b *Book) ChangeFirstWeights(ctx context.Context, stage uint32, change func(*pb.FirstWeights) *pb.FirstWeights) (*pb.FirstWeights, error) {
	return update(ctx, b, firstWeightsKey(stage), change)
}

// Deal gives out the next places in the run's stream of samples. After an error they may be lost, but are never
// given out again.
func (b *Book) Deal(ctx context.Context, count uint32) (*pb.Dealt, error) {
	b.dealing.Lock()
	defer b.dealing.Unlock()
	return update(ctx, b, dealtKey, func(kept *pb.Dealt) *pb.Dealt { return &pb.Dealt{End: kept.GetEnd() + uint64(count)} })
}

// update gives change a record, or nil, and stores its answer unless that is the same record.
// If another write comes between the two, it asks again.
func update[T any, R record[T]](ctx context.Context, b *Book, key string, change func(R) R) (R, error) {
	for {
		found, err := b.store.Read(ctx, clientv3.OpGet(key))
		if err != nil {
			return nil, err
		}
		var kept R
		var revision int64
		for _, pair := range found.pairs(0) {
			if kept, err = decode[T, R](pair.Value); err != nil {
				return nil, err
			}
			revision = pair.ModRevision
		}
		changed := change(kept)
		if changed == kept {
			return kept, nil
		}
		encoded, err := encode(changed)
		if err != nil {
			return nil, err
		}
		unchanged := clientv3.Compare(clientv3.ModRevision(key), "=", revision)
		stored, err := b.store.Try(ctx, []clientv3.Cmp{unchanged}, []clientv3.Op{clientv3.OpPut(key, encoded)}, nil)
		if err != nil || stored.Succeeded {
			return changed, err
		}
	}
}

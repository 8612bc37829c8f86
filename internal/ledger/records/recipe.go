package records

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/checkpoint/recipe"
	"github.com/commonweal/swarmweave/internal/pb"
)

// Recipe returns the run's recipe, or nil if it has none yet.
func (b *Book) Recipe(ctx context.Context) (*pb.Recipe, error) {
	return b.ChangeRecipe(ctx, func(kept *pb.Recipe) *pb.Recipe { return kept })
}

// ChangeRecipe stores what change makes of the run's recipe, and returns it.
func (b *Book) ChangeRecipe(ctx context.Context, change func(*pb.Recipe) *pb.Recipe) (*pb.Recipe, error) {
	stored, err := update(ctx, b, recipeKey, func(stored *pb.Recipe) *pb.Recipe {
		kept, err := b.unpack(stored)
		if err != nil {
			return stored // it fails again below
		}
		if changed := change(kept); changed != kept {
			return recipe.Stow(changed)
		}
		return stored
	})
	if err != nil {
		return nil, err
	}
	kept, err := b.unpack(stored)
	if err == nil {
		b.settle(kept)
	}
	return kept, err
}

// ChangeEditionRecipe is ChangeRecipe for the settings of a later edition.
func (b *Book) ChangeEditionRecipe(ctx context.Context, edition uint64, change func(*pb.Recipe) *pb.Recipe) (*pb.Recipe, error) {
	return update(ctx, b, editionKey(edition), change)
}

// EditionRecipeAtHand reads those from this coordinator's copy, which may lag.
func (b *Book) EditionRecipeAtHand(ctx context.Context, edition uint64) (*pb.Recipe, error) {
	found, err := b.store.Read(ctx, clientv3.OpGet(editionKey(edition), clientv3.WithSerializable()))
	if err != nil {
		return nil, err
	}
	return decode[pb.Recipe](found.Value(0))
}

func editionKey(edition uint64) string { return editionPrefix + number(edition) }

// LastRecipe is one that the run has had of late, or nil.
func (b *Book) LastRecipe() *pb.Recipe { return b.lastRecipe.Load() }

// unpack decodes a stage's tensors only when they have changed.
func (b *Book) unpack(stored *pb.Recipe) (*pb.Recipe, error) {
	b.unpacking.Lock()
	defer b.unpacking.Unlock()
	kept, err := recipe.Unpack(stored, b.LastRecipe(), recipe.Trusting)
	if err == nil {
		b.lastRecipe.Store(kept)
	}
	return kept, err
}

// settle brings the settings up to a recipe, unless they follow from a later one. They are other settings only if they differ.
func (b *Book) settle(kept *pb.Recipe) {
	b.settling.Lock()
	defer b.settling.Unlock()
	if count := kept.GetReplacements(); count > b.replacements || (count == b.replacements && b.Settings().Values == 0) {
		b.replacements = count
		if settings := recipe.Complete(b.founding, kept); !proto.Equal(settings, b.Settings()) {
			b.settings.Store(settings)
		}
	}
}

// WatchRecipe keeps the settings up with the recipe, and calls seen after any change to it, until ctx ends or the ledger stops.
func (b *Book) WatchRecipe(ctx context.Context, seen func()) error {
	return b.follow(ctx, recipeKey, func(encoded []byte) {
		kept, err := decode[pb.Recipe](encoded)
		if err == nil {
			kept, err = b.unpack(kept)
		}
		if err == nil {
			b.settle(kept)
			seen()
		}
	})
}

// follow calls take with a key's value, and with each later one, until ctx ends or the ledger stops.
func (b *Book) follow(ctx context.Context, key string, take func([]byte)) error {
	for { // A watch ends if it falls behind the pruning.
		found, err := b.store.Read(ctx, clientv3.OpGet(key))
		if err != nil {
			return err
		}
		take(found.Value(0))
		b.store.Watch(ctx, key, found.Header.Revision+1, take)
	}
}

// ChangeFirstWeights stores what change makes of a stage's first weights, and returns it.
func (b *Book) ChangeFirstWeights(ctx context.Context, stage uint32, change func(*pb.FirstWeights) *pb.FirstWeights) (*pb.FirstWeights, error) {
	return update(ctx, b, firstWeightsKey(stage), change)
}

// Dealt returns the end of the last deal, or of an earlier one that reaches as far as wanted. If this coordinator's copy
// has such a one, it asks no other.
func (b *Book) Dealt(ctx context.Context, wanted uint64) (end uint64, _ error) {
	for _, get := range []clientv3.Op{clientv3.OpGet(dealtKey, clientv3.WithSerializable()), clientv3.OpGet(dealtKey)} {
		found, err := b.store.Read(ctx, get)
		if err != nil {
			return 0, err
		}
		dealt, err := decode[pb.Dealt](found.Value(0))
		if end = dealt.GetEnd(); err != nil || end >= wanted {
			return end, err
		}
	}
	return end, nil
}

package records

import (
	"context"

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
	return update(ctx, b, dealtKey, func(kept *pb.Dealt) *pb.Dealt { return &pb.Dealt{End: kept.GetEnd() + uint64(count)} })
}

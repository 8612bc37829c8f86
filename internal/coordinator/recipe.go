package coordinator

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/checkpoint/recipe"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// CheckRecipe refuses a recipe that is not the run's. A stage that has none takes the first that fits.
func (c *Coordinator) CheckRecipe(ctx context.Context, theirs *pb.Recipe) (*pb.RecipeReply, error) {
	who, err := c.client(ctx, identity.Peer)
	if err != nil {
		return nil, err
	}
	for _, stage := range theirs.Stages {
		stage.Author = who.Name
	}
	var refusal error
	kept, err := c.ledger.ChangeRecipe(ctx, func(kept *pb.Recipe) (merged *pb.Recipe) {
		if merged, refusal = recipe.Merge(c.ledger.Settings(), kept, theirs); len(merged.GetStages()) > len(kept.GetStages()) {
			return merged
		}
		return kept
	})
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	if refusal != nil {
		c.log.Warn("refused a recipe", "why", refusal)
		return nil, status.Error(codes.FailedPrecondition, refusal.Error())
	}
	run := c.ledger.Settings()
	return &pb.RecipeReply{Stages: run.Stages, Missing: recipe.Missing(run, kept), Values: run.Values, StageValues: run.StageValues}, nil
}

// AgreeOnFirstWeights names a stage's first weights, after heeding what the request offers or fixes.
func (c *Coordinator) AgreeOnFirstWeights(ctx context.Context, request *pb.FirstWeightsRequest) (*pb.FirstWeightsReply, error) {
	who, err := c.client(ctx, identity.Peer)
	if err != nil {
		return nil, err
	}
	if offer := request.Offer; offer != nil && (offer.Stage != request.Stage || offer.Step != 0) {
		return nil, status.Error(codes.InvalidArgument, "first weights are the state of their own stage at step 0")
	}
	run := c.ledger.Settings()
	kept, err := c.ledger.Recipe(ctx)
	reply := &pb.FirstWeightsReply{Unrecorded: !recipe.HasState(recipe.Of(kept, request.Stage)), FromOrganiser: run.Weights != nil, DeadlineMs: run.DeadlineMs}
	if err == nil && !reply.Unrecorded {
		reply.First, err = c.ledger.ChangeFirstWeights(ctx, request.Stage, func(first *pb.FirstWeights) *pb.FirstWeights {
			return recipe.FirstWeights(first, request, who.Name)
		})
	}
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return reply, nil
}

// Deal gives the caller places in the run's stream of samples, which nobody else is given.
func (c *Coordinator) Deal(ctx context.Context, request *pb.DealRequest) (*pb.Dealt, error) {
	who, err := c.client(ctx, identity.Peer, identity.Coordinator)
	if err != nil {
		return nil, err
	}
	// A follower that dealt for itself would always lose the race for the record to a busy leader.
	if leader, self := c.ledger.Leader(); leader != "" && !self && who.Role == identity.Peer {
		if dealt, err := c.dealAt(ctx, leader, request); err == nil {
			return dealt, nil
		}
	}
	dealt, err := c.ledger.Deal(ctx, request.Count)
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return dealt, nil
}

func (c *Coordinator) dealAt(ctx context.Context, leader string, request *pb.DealRequest) (*pb.Dealt, error) {
	conn, err := c.relay.to(leader, c.credentials)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	return pb.NewCoordinatorClient(conn).Deal(ctx, request)
}

// awaitsRecipe reports whether this coordinator leads, and has nothing to conduct yet.
func (c *Coordinator) awaitsRecipe() bool { return c.ledger.Leads() && c.ledger.Settings().Values == 0 }

// emptyGlance shows a leader that awaits the recipe, so that the organiser can see the coordinators come together.
// Its epoch is before any conductor's.
func (c *Coordinator) emptyGlance() *pb.Glance {
	glance := &pb.Glance{AgeMs: uint64(time.Now().UnixMilli())}
	for range c.ledger.Settings().Stages {
		glance.Stages = append(glance.Stages, &pb.Glance_Stage{})
	}
	return glance
}

// awaitValues waits until the length of the run's vectors is known, as nothing can be planned without it.
func (c *Coordinator) awaitValues(ctx context.Context) {
	for c.ledger.Settings().Values == 0 && ctx.Err() == nil {
		time.Sleep(surveyEvery)
		reading, cancel := context.WithTimeout(ctx, ledgerTimeout)
		_, _ = c.ledger.Recipe(reading) // it brings the settings up to date, or else the next try does
		cancel()
	}
}

package coordinator

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/checkpoint/recipe"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/coordinator/claims"
	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// CheckRecipe refuses a recipe that is not the run's. A stage that has none takes the first that fits.
func (c *Coordinator) CheckRecipe(ctx context.Context, packed *pb.Recipe) (*pb.RecipeReply, error) {
	who, err := c.client(ctx, identity.Peer)
	if err != nil {
		return nil, err
	}
	theirs, done, err := c.unpack(ctx, packed)
	defer done()
	if err != nil {
		return nil, err
	}
	theirs = &pb.Recipe{Stages: theirs.Stages, Edition: packed.Edition, Code: packed.Code, Since: packed.Since}
	kept, refusal, err := c.mergeRecipe(ctx, who, theirs, func(uint64) bool { return false })
	if refusal != nil && claims.IsAbandoned(kept, theirs, c.isRevoked) {
		var begun bool
		for stage := uint32(0); stage < c.ledger.Settings().Stages && !begun && err == nil; stage++ {
			begun, _, err = c.progress(ctx, stage)
		}
		if !begun && err == nil {
			kept, refusal, err = c.mergeRecipe(ctx, who, theirs, c.isRevoked)
		}
	}
	for _, stage := range theirs.Stages {
		if refusal == nil && err == nil {
			refusal, err = c.checkModel(ctx, stage, recipe.Of(kept, stage.Stage), theirs.Edition)
		}
	}
	reply := c.describeRun(kept)
	if err == nil {
		var latest *pb.Controls
		latest, err = c.ledger.ControlsAtHand(ctx)
		reply.Protocol = uint32(controls.Level(latest))
	}
	if refusal == nil && err == nil {
		refusal, err = c.checkEdition(ctx, who, kept, theirs, reply)
	}
	if refusal == nil && err == nil {
		err = c.describeData(ctx, theirs, reply)
	}
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	if refusal != nil {
		c.log.Warn("refused a recipe", "why", refusal)
		return nil, status.Error(codes.FailedPrecondition, refusal.Error())
	}
	return reply, nil
}

// checkModel comes before a trainer has a say in an edition's settings.
func (c *Coordinator) checkModel(ctx context.Context, theirs, first *pb.Recipe_Stage, edition uint64) (refusal, err error) {
	if edition == 0 || !recipe.IsUnpinned(theirs, first) {
		return nil, nil
	}
	if controls.EditionOf(c.controls(ctx), edition) == nil {
		return nil, fmt.Errorf("this coordinator has yet to hear of edition %d", edition)
	}
	for number := edition; number > 0; number-- {
		kept, err := c.ledger.ChangeEditionRecipe(ctx, number, func(kept *pb.Recipe) *pb.Recipe { return kept })
		settled := recipe.Of(kept, theirs.Stage)
		if err != nil || (settled != nil && number == edition) {
			return nil, err
		}
		if settled != nil {
			return recipe.KeepsModel(theirs, settled), nil
		}
	}
	return recipe.KeepsModel(theirs, first), nil
}

// describeRun derives all from one recipe. The ledger's settings may already follow from a later one.
func (c *Coordinator) describeRun(kept *pb.Recipe) *pb.RecipeReply {
	run := recipe.Complete(c.ledger.Founding(), kept)
	reply := &pb.RecipeReply{Stages: run.Stages, Missing: recipe.Missing(run, kept), Values: run.Values, StageValues: run.StageValues, Overlap: run.Pipeline.GetOverlap()}
	reply.ByPlace = recipe.GoesByPlace(kept)
	for stage := range run.Stages {
		reply.ExtraValues = append(reply.ExtraValues, recipe.Of(kept, stage).GetExtraValues())
		reply.NamesDigests = append(reply.NamesDigests, recipe.NamesDigest(recipe.Of(kept, stage)))
	}
	return reply
}

func (c *Coordinator) mergeRecipe(ctx context.Context, who identity.Party, theirs *pb.Recipe, revoked claims.Revoked) (kept *pb.Recipe, refusal, err error) {
	kept, err = c.ledger.ChangeRecipe(ctx, func(kept *pb.Recipe) (merged *pb.Recipe) {
		merged, refusal = claims.Recipe(c.ledger.Founding(), kept, recipe.Lasting(theirs, kept), claims.Key{ID: who.ID, Name: who.Name}, revoked)
		return merged
	})
	return kept, refusal, err
}

// progress reports whether a stage has ever committed, and which step it has open.
func (c *Coordinator) progress(ctx context.Context, stage uint32) (begun bool, open uint64, err error) {
	last, err := c.ledger.LastReceipt(ctx, stage)
	if errors.Is(err, records.ErrUndecided) {
		err = nil
	}
	return last != nil && (last.Aborted == "" || last.Scale != nil), last.GetStep() + 1, err // an abort passes the scale on
}

// isSeated reports whether a peer is in a stage's open step, or will be by the newest plan.
func (c *Coordinator) isSeated(ctx context.Context, id identity.ID, stage uint32, open uint64) (bool, error) {
	for _, step := range []uint64{open, math.MaxUint64} {
		plan, err := c.ledger.PlanFor(ctx, step)
		if at, placed := plan.StagesByPeer()[id]; err != nil || (placed && uint32(at) == stage) {
			return err == nil, err
		}
	}
	return false, nil
}

// Deal gives the caller places in the run's stream of samples, which nobody else is given.
func (c *Coordinator) Deal(ctx context.Context, request *pb.DealRequest) (*pb.Dealt, error) {
	who, err := c.client(ctx, identity.Peer, identity.Coordinator)
	if err != nil {
		return nil, err
	}
	// A follower that dealt for itself would always lose the race for the record to a busy leader.
	switch leader, self := c.ledger.Leader(); {
	case self:
	case leader == "" || who.Role == identity.Coordinator:
		return nil, status.Error(codes.Unavailable, "the coordinators are choosing a leader")
	default:
		return c.dealAt(ctx, leader, request)
	}
	dealt, err := c.deal(ctx, request)
	if errors.Is(err, records.ErrOtherDataset) {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	} else if err != nil {
		return nil, status.Error(codes.Unavailable, status.Convert(err).Message())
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

package coordinator

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint/recipe"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/coordinator/conductor"
	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// checkEdition compares the settings of a recipe whose tensors are the run's with those of its edition, and completes the reply.
func (c *Coordinator) checkEdition(ctx context.Context, who identity.Party, run, theirs *pb.Recipe, reply *pb.RecipeReply) (refusal, err error) {
	kept := run
	if theirs.Edition > 0 {
		if kept, refusal, err = c.settleEdition(ctx, who, run, theirs, reply); refusal != nil || err != nil {
			return refusal, err
		}
	}
	if theirs.Since == nil || *theirs.Since == theirs.Edition || len(theirs.Stages) == 0 {
		return nil, nil
	}
	earlier, stage := run, theirs.Stages[0].Stage
	if *theirs.Since > 0 {
		earlier, err = c.ledger.ChangeEditionRecipe(ctx, *theirs.Since, func(kept *pb.Recipe) *pb.Recipe { return kept })
	}
	reply.Changed = recipe.Changed(recipe.Of(earlier, stage), recipe.Of(kept, stage))
	for _, name := range reply.Changed {
		reply.Earlier = append(reply.Earlier, recipe.Of(earlier, stage).GetSettings()[name])
	}
	return nil, err
}

// wasOfAnother takes the settings of the trainer's edition. While there are none it has accepted nobody, so
// a trainer that names its number was of one that a restore has lost.
func wasOfAnother(theirs, kept *pb.Recipe) bool {
	return theirs.Since != nil && (*theirs.Since != theirs.Edition || len(kept.Stages) == 0)
}

// settleEdition returns the settings of a trainer's edition, once it has had its say on them.
func (c *Coordinator) settleEdition(ctx context.Context, who identity.Party, run, theirs *pb.Recipe, reply *pb.RecipeReply) (kept *pb.Recipe, refusal, err error) {
	latest := c.controls(ctx)
	edition := controls.EditionOf(latest, theirs.Edition)
	if edition == nil {
		return nil, nil, fmt.Errorf("this coordinator has yet to hear of edition %d", theirs.Edition)
	}
	// No honest trainer speaks before its edition is in force, so no poll may run out by then.
	if edition.Author == 0 && latest.Edition.GetNumber() == edition.Number {
		if err := c.vote(ctx, who, latest.Edition, run, theirs); err != nil {
			return nil, nil, err
		}
	}
	var isAuthor bool
	kept, err = c.changeSettings(ctx, edition, run, func(kept *pb.Recipe) (merged *pb.Recipe) {
		isAuthor = who.ID == edition.Author && !wasOfAnother(theirs, kept) // the script that was running at its peer is not the new one
		merged, refusal = recipe.MergeSettings(kept, theirs, who.Name, isAuthor)
		return merged
	})
	if refusal != nil || err != nil {
		return nil, refusal, err
	}
	reply.Awaited = len(unsettled(kept, theirs)) > 0
	if reply.Awaited && wasOfAnother(theirs, kept) && edition.Author != 0 {
		return nil, errors.New("the organiser has changed the recipe: start the run's new script"), nil
	}
	if isAuthor {
		reply.Missing = recipe.Missing(c.ledger.Settings(), kept)
	}
	return kept, nil, nil
}

func unsettled(kept, theirs *pb.Recipe) []*pb.Recipe_Stage {
	return slices.DeleteFunc(slices.Clone(theirs.Stages), func(s *pb.Recipe_Stage) bool { return recipe.Of(kept, s.Stage) != nil })
}

func (c *Coordinator) changeSettings(ctx context.Context, edition *pb.Edition, run *pb.Recipe, change func(*pb.Recipe) *pb.Recipe) (*pb.Recipe, error) {
	return c.ledger.ChangeEditionRecipe(ctx, edition.Number, func(kept *pb.Recipe) *pb.Recipe {
		if kept == nil || kept.Replacements < run.GetReplacements() { // its givers have been revoked
			kept = &pb.Recipe{Replacements: run.GetReplacements()}
		}
		return change(kept)
	})
}

// vote counts a trainer's word on the stages for which published code has no settings yet.
func (c *Coordinator) vote(ctx context.Context, who identity.Party, edition *pb.Edition, run, theirs *pb.Recipe) error {
	kept, err := c.changeSettings(ctx, edition, run, func(kept *pb.Recipe) *pb.Recipe { return kept })
	if err != nil {
		return err
	}
	for _, stage := range unsettled(kept, theirs) {
		begun, _, err := c.progress(ctx, stage.Stage)
		members, persons, unread := recipe.MembersBefore(edition.FirstStep, func(step uint64) (*pb.Receipt, error) {
			receipt, err := c.ledger.ReceiptAtHand(ctx, stage.Stage, step)
			if errors.Is(err, records.ErrPruned) || errors.Is(err, records.ErrUndecided) {
				return nil, nil
			}
			return receipt, err
		})
		plan, unplanned := c.ledger.PlanFor(ctx, math.MaxUint64)
		if err = errors.Join(err, unread, unplanned); err != nil {
			return err
		}
		poll := recipe.Poll{
			Now: time.Now(), ID: who.ID, Person: c.personBehind(ctx, who), Name: who.Name, RunsCode: bytes.Equal(theirs.Code, edition.Code), IsFresh: !wasOfAnother(theirs, kept),
			Members: members, Persons: persons, Plan: plan, IsNew: !begun && members == nil, IsRevoked: c.isRevoked,
		}
		if _, err := c.changeSettings(ctx, edition, run, func(kept *pb.Recipe) *pb.Recipe { return poll.Vote(kept, stage) }); err != nil {
			return err
		}
	}
	return nil
}

// openPolls has those of the present edition and the coming one, by number. A run without recipes needs no settings.
func (c *Coordinator) openPolls(ctx context.Context, latest *pb.Controls) (map[uint64]conductor.Poll, error) {
	polls := map[uint64]conductor.Poll{}
	for _, number := range []uint64{latest.GetEdition().GetNumber(), latest.GetComing().GetNumber()} {
		if number == 0 {
			continue
		}
		kept, err := c.ledger.EditionRecipeAtHand(ctx, number)
		if err != nil {
			return nil, err
		}
		poll := conductor.Poll{Votes: kept.GetVotes()}
		for _, stage := range unsettled(kept, cmp.Or(c.ledger.LastRecipe(), &pb.Recipe{})) {
			poll.Stages = append(poll.Stages, stage.Stage)
		}
		polls[number] = poll
	}
	return polls, nil
}

// beginEdition brings the one that is coming into force, if that is due.
func (c *Coordinator) beginEdition(t *term) {
	c.mu.Lock()
	change, isDue := t.conductor.Beginning()
	c.mu.Unlock()
	if !isDue {
		return
	}
	ctx, cancel := context.WithTimeout(t.ctx, ledgerTimeout)
	defer cancel()
	if _, err := c.ledger.ChangeControls(ctx, change.After); err == nil { // or else the next try may do better
		c.log.Info("an edition begins", "number", change.Begins.Number, "first_step", change.Begins.FirstStep)
	}
}

// noteControls keeps the part of the organiser's latest that the next heartbeat tells the peers.
func (c *Coordinator) noteControls(latest *pb.Controls) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.told = &pb.Controls{Version: latest.Version, Edition: latest.Edition, Coming: latest.Coming, LeastVersion: latest.LeastVersion, LeastLevel: latest.LeastLevel}
}

package coordinator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint/recipe"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// checkEdition compares the settings of a recipe whose tensors are the run's with those of its edition, and completes the reply.
func (c *Coordinator) checkEdition(ctx context.Context, who identity.Party, run, theirs *pb.Recipe, reply *pb.RecipeReply) (refusal, err error) {
	kept := run
	if theirs.Edition > 0 {
		edition := controls.EditionOf(c.controls(ctx), theirs.Edition)
		if edition == nil {
			return nil, fmt.Errorf("this coordinator has yet to hear of edition %d", theirs.Edition)
		}
		kept, refusal, err = c.settleEdition(ctx, who, edition, run, theirs, reply)
		if refusal != nil || err != nil {
			return refusal, err
		}
	}
	if !wasOfAnother(theirs) || len(theirs.Stages) == 0 {
		return nil, nil
	}
	earlier, stage := run, theirs.Stages[0].Stage
	if *theirs.Since > 0 {
		earlier, err = c.ledger.ChangeEditionRecipe(ctx, *theirs.Since, func(kept *pb.Recipe) *pb.Recipe { return kept })
	}
	reply.Changed = recipe.Changed(recipe.Of(earlier, stage), recipe.Of(kept, stage))
	return nil, err
}

func wasOfAnother(theirs *pb.Recipe) bool {
	return theirs.Since != nil && *theirs.Since != theirs.Edition
}

// settleEdition returns the settings that a trainer is to have in a later edition.
func (c *Coordinator) settleEdition(
	ctx context.Context, who identity.Party, edition *pb.Edition, run, theirs *pb.Recipe, reply *pb.RecipeReply,
) (kept *pb.Recipe, refusal, err error) {
	runsCode := edition.Author == 0 && bytes.Equal(theirs.Code, edition.Code)
	isAuthor := who.ID == edition.Author && !wasOfAnother(theirs) // the script that was running at its peer is not the new one
	kept, err = c.ledger.ChangeEditionRecipe(ctx, edition.Number, func(kept *pb.Recipe) (merged *pb.Recipe) {
		if kept == nil || kept.Replacements < run.GetReplacements() { // its givers have been revoked
			kept = &pb.Recipe{Replacements: run.GetReplacements()}
		}
		if runsCode {
			return recipe.Vote(kept, theirs, who.ID, who.Name)
		}
		merged, refusal = recipe.MergeSettings(kept, theirs, who.Name, isAuthor)
		return merged
	})
	if refusal != nil || err != nil {
		return nil, refusal, err
	}
	if runsCode || isAuthor {
		reply.Missing = recipe.Missing(c.ledger.Settings(), kept)
	}
	if runsCode {
		return theirs, nil, nil
	}
	reply.Awaited = slices.ContainsFunc(theirs.Stages, func(s *pb.Recipe_Stage) bool { return recipe.Of(kept, s.Stage) == nil })
	if reply.Awaited && wasOfAnother(theirs) && edition.Author != 0 {
		return nil, errors.New("the organiser has changed the recipe: start the run's new script"), nil
	}
	return kept, nil, nil
}

// beginEdition brings the one that is coming into force, or puts it off by a step, if that is due.
func (c *Coordinator) beginEdition(t *term) {
	c.mu.Lock()
	change, isDue := t.conductor.EditionChange(time.Now())
	c.mu.Unlock()
	if !isDue {
		return
	}
	ctx, cancel := context.WithTimeout(t.ctx, ledgerTimeout)
	defer cancel()
	if _, err := c.ledger.ChangeControls(ctx, change.After); err == nil && change.Begins != nil { // or else the next try may do better
		c.log.Info("an edition begins", "number", change.Begins.Number, "first_step", change.Begins.FirstStep)
	}
}

// noteControls keeps the part of the organiser's latest that the next heartbeat tells the peers.
func (c *Coordinator) noteControls(latest *pb.Controls) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.told = &pb.Controls{Version: latest.Version, Edition: latest.Edition, Coming: latest.Coming, LeastVersion: latest.LeastVersion}
}

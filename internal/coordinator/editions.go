package coordinator

import (
	"bytes"
	"cmp"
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
	kept, wasOther := run, theirs.Since != nil && *theirs.Since != theirs.Edition
	if theirs.Edition > 0 {
		edition := controls.EditionOf(c.controls(ctx), theirs.Edition)
		if edition == nil {
			return nil, fmt.Errorf("this coordinator has yet to hear of edition %d", theirs.Edition)
		}
		// The script that was running at the author's peer is not the new one.
		mayGive := who.ID == edition.Author && !wasOther || edition.Author == 0 && bytes.Equal(theirs.Code, edition.Code)
		kept, err = c.ledger.ChangeEditionRecipe(ctx, edition.Number, func(kept *pb.Recipe) (merged *pb.Recipe) {
			if kept.GetReplacements() < run.GetReplacements() { // its givers have been revoked
				kept = &pb.Recipe{Replacements: run.Replacements}
			}
			merged, refusal = recipe.MergeSettings(cmp.Or(kept, &pb.Recipe{}), theirs, who.Name, mayGive)
			return merged
		})
		if refusal != nil || err != nil {
			return refusal, err
		}
		reply.Awaited = slices.ContainsFunc(theirs.Stages, func(s *pb.Recipe_Stage) bool { return recipe.Of(kept, s.Stage) == nil })
		if reply.Awaited && wasOther && edition.Author != 0 {
			return errors.New("the organiser has changed the recipe: start the run's new script"), nil
		}
		if mayGive {
			reply.Missing = recipe.Missing(c.ledger.Settings(), kept)
		}
	}
	if !wasOther || len(theirs.Stages) == 0 {
		return nil, nil
	}
	earlier, stage := run, theirs.Stages[0].Stage
	if *theirs.Since > 0 {
		earlier, err = c.ledger.ChangeEditionRecipe(ctx, *theirs.Since, func(kept *pb.Recipe) *pb.Recipe { return kept })
	}
	reply.Changed = recipe.Changed(recipe.Of(earlier, stage), recipe.Of(kept, stage))
	return nil, err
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

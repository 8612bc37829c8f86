package coordinator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/release"
)

// ControlsPath takes a controls.Change by POST, on the socket of any coordinator. It answers with the step from which
// the change holds, or with 0 if it is stored but no plan has it yet, as when no peer is there.
const ControlsPath = "/controls"

func (c *Coordinator) serveControls(w http.ResponseWriter, r *http.Request) {
	asJSON(func(ctx context.Context) (fromStep uint64, err error) {
		var change controls.Change
		if err := json.NewDecoder(r.Body).Decode(&change); err != nil {
			return 0, err
		}
		if err := change.Check(); err != nil {
			return 0, err
		}
		fromStep, err = c.changeControls(ctx, change)
		if isBackups := len(change.BackingUp)+len(change.BackedUp)+len(change.Releases) > 0; err == nil && !isBackups {
			err = c.awaitWitness(ctx)
		}
		return fromStep, err
	})(w, r)
}

func (c *Coordinator) changeControls(ctx context.Context, change controls.Change) (fromStep uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, 3*ledgerTimeout)
	defer cancel()
	before, err := c.ledger.PlanFor(ctx, math.MaxUint64)
	if err != nil {
		return 0, err
	}
	if err := c.vet(ctx, change); err != nil {
		return 0, err
	}
	if change.Edition != nil {
		change.Edition.ID = rand.Uint64()
	}
	after := change.After
	if before.Version == 0 {
		after = change.AtOnce
	}
	stored, err := c.ledger.ChangeControls(ctx, after, change.Named()...)
	if err != nil {
		return 0, err
	}
	asked, _ := json.Marshal(change) // it came as JSON
	c.log.Info("the organiser changed the controls", "version", stored.Version, "change", string(asked))
	if change.IsOvertaken(stored) {
		return 0, errors.New("other backups were made meanwhile, and have its place")
	}
	if len(change.BackingUp) == 0 && len(change.BackedUp)+len(change.Releases) > 0 { // the archives keep those steps already
		return 0, nil
	}
	if len(change.Waivers)+len(change.Withdraws) > 0 { // they wait for no plan
		return 0, nil
	}
	for ; ctx.Err() == nil && before.Version > 0; time.Sleep(surveyEvery) {
		plans, _ := c.ledger.Plans(ctx, before.Version+1) // the next try may do better
		for _, plan := range plans {
			if !controls.Lacks(plan, stored) {
				return plan.FirstStep, nil
			}
		}
	}
	return 0, nil
}

// vet refuses a change that this run cannot take, and finds the peer that it names.
func (c *Coordinator) vet(ctx context.Context, change controls.Change) error {
	if edition := change.Edition; edition != nil && len(edition.Code) == 0 {
		author, err := c.ledger.Volunteer(ctx, edition.RecipeFrom, c.connected()...)
		if err != nil {
			return err
		}
		edition.Author = author.Id
	}
	if controls.CheckVersion(change.After(nil), release.Version) != nil {
		return fmt.Errorf("--least-version is newer than this coordinator, which is %s: upgrade the coordinators first", release.Version)
	}
	return change.Fit(c.resizedSettings(ctx), c.controls(ctx))
}

// controls returns the organiser's latest, or nil if the ledger cannot be read just now.
func (c *Coordinator) controls(ctx context.Context) *pb.Controls {
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	latest, _ := c.ledger.ControlsAtHand(ctx)
	return latest
}

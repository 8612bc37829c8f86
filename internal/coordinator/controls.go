package coordinator

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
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
		return c.changeControls(ctx, change)
	})(w, r)
}

func (c *Coordinator) changeControls(ctx context.Context, change controls.Change) (fromStep uint64, err error) {
	if err := c.awaitRollCall(ctx, false); err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, 3*ledgerTimeout)
	defer cancel()
	if c.ledgerIsOld() {
		return 0, errOldLedger
	}
	before, err := c.ledger.PlanFor(ctx, math.MaxUint64)
	if err != nil {
		return 0, err
	}
	stored, err := c.ledger.ChangeControls(ctx, change.After)
	if err != nil {
		return 0, err
	}
	c.log.Info("the organiser changed the controls", "controls", stored)
	if change.IsOvertaken(stored) {
		return 0, errors.New("other backups were made meanwhile, and have its place")
	}
	if len(change.BackingUp) == 0 && len(change.BackedUp)+len(change.Releases) > 0 { // the archives keep those steps already
		return 0, nil
	}
	if len(change.Waivers) > 0 { // they wait for no plan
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

// controls returns the organiser's latest, or nil if the ledger cannot be read just now.
func (c *Coordinator) controls(ctx context.Context) *pb.Controls {
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	latest, _ := c.ledger.ControlsAtHand(ctx)
	return latest
}

package coordinator

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/ledger/wayback"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// RecoverPath takes a RecoverRequest by POST, on the socket of any coordinator, and answers with what was Recovered.
// It takes the organiser's word, as nobody else knows whether a newer folder is left, or even runs (journal/690-witnesses-give-back.md).
const RecoverPath = "/recover"

// A RecoverRequest has the organiser's choices.
type RecoverRequest struct {
	// WithoutAbsent is the word that the witnesses who have not called are gone.
	WithoutAbsent bool `json:"without_absent"`
}

// Recovered is what has come back.
type Recovered struct {
	Witnesses int `json:"witnesses"`
	Receipts  int `json:"receipts"`
	// LastSteps are by stage.
	LastSteps []uint64 `json:"last_steps"`
	// MissingCode has the editions whose code nobody has given back.
	MissingCode []uint64 `json:"missing_code,omitempty"`
	// Absent has the IDs of the archives, and of the last plan's peers, that have not called.
	Absent []string `json:"absent,omitempty"`
	// Unclaimed is a last step or change that the run goes on without, as no witness that has called had been given it.
	Unclaimed string `json:"unclaimed,omitempty"`
	// EndsInvites says that those with few uses enrol nobody more.
	EndsInvites bool `json:"ends_invites,omitempty"`
	// Unfinished says why the run still stands.
	Unfinished string `json:"unfinished,omitempty"`
}

func (c *Coordinator) serveRecovery(w http.ResponseWriter, r *http.Request) {
	asJSON(func(ctx context.Context) (*Recovered, error) {
		var request RecoverRequest
		if err := json.NewDecoder(r.Body).Decode(&request); err != nil {
			return nil, err
		}
		recovered, err := c.recover(ctx, request)
		if errors.Is(err, wayback.ErrForked) {
			err = fmt.Errorf("nothing was taken back, as %w. Restore a backup of theirs, or give their steps up with --force", err)
		}
		return recovered, err
	})(w, r)
}

// recover tries again for as long as more comes meanwhile, so that its success covers all that has been heard.
func (c *Coordinator) recover(ctx context.Context, request RecoverRequest) (*Recovered, error) {
	if err := c.awaitRollCall(ctx, false); err != nil || !c.ledgerIsOld() {
		return nil, errors.New("no peer has shown this ledger to lack anything: `swarmweave status` says what the run waits for")
	}
	recovered := &Recovered{EndsInvites: !c.credence.record.Load().GetDoubt().GetIsRestored()}
	for began := time.Now(); ; {
		c.awaitReturns(ctx, began)
		evidence, heard, grewAt := c.returns.evidence()
		evidence.Sealed = c.memo.show()
		recovery, err := c.ledger.Recover(ctx, evidence, time.Now())
		if err == nil {
			err = errors.Join(c.readCredence(ctx), c.sumUp(ctx, request, recovery, heard, recovered))
		}
		if err != nil {
			return nil, err
		}
		// After a restore the command may come before the peers have dialled.
		isEarly := (recovered.Unfinished != "" || len(recovered.Absent) > 0) && time.Since(began) < dialsTake
		for isEarly && time.Since(began) < dialsTake && !c.returns.hasGrownSince(grewAt) {
			time.Sleep(surveyEvery)
		}
		if c.returns.hasGrownSince(grewAt) {
			continue
		}
		if recovered.Unfinished == "" {
			if err = errors.Join(recovery.Finish(ctx, time.Now()), c.readCredence(ctx)); err == nil {
				c.noteProof(ctx)
			}
		}
		c.log.Warn("took back what the witnesses had kept", "receipts", recovered.Receipts, "last_steps", recovered.LastSteps, "unfinished", recovered.Unfinished, "error", err)
		return recovered, err
	}
}

// dialsTake is how long a running peer needs to find a coordinator, hear that it is old, and make its offer.
const dialsTake = 4 * time.Second

// awaitReturns returns once all who are connected have given what they have, or nothing new has come for long.
func (c *Coordinator) awaitReturns(ctx context.Context, began time.Time) {
	for ; ctx.Err() == nil; time.Sleep(surveyEvery) {
		c.mu.Lock()
		connected := slices.Collect(maps.Keys(c.sessionsOf))
		c.mu.Unlock()
		grewAt, haveAll := c.returns.progress(connected)
		if waited := time.Since(began); haveAll && waited > leastRollCall || min(waited, time.Since(grewAt)) > longestRollCall {
			return
		}
	}
}

// sumUp adds one try to what the organiser is told.
func (c *Coordinator) sumUp(ctx context.Context, request RecoverRequest, recovery *records.Recovery, heard []identity.ID, into *Recovered) error {
	last, err := c.lastReceipts(ctx)
	if err != nil {
		return err
	}
	into.Witnesses, into.Receipts, into.Unclaimed, into.LastSteps = len(heard), into.Receipts+recovery.Receipts, "", nil
	if recovery.Unclaimed != nil {
		into.Unclaimed = describe(recovery.Unclaimed)
	}
	for _, receipt := range last {
		into.LastSteps = append(into.LastSteps, receipt.GetStep())
	}
	if into.MissingCode, err = c.missingCode(ctx); err != nil {
		return err
	}
	r, err := c.rollAfter(ctx, last, heard)
	into.Absent, into.Unfinished = nil, ""
	for _, id := range slices.Concat(c.credence.record.Load().GetArchives(), slices.Sorted(maps.Keys(r.absent))) {
		if !slices.Contains(heard, id) && !c.isRevoked(id) {
			into.Absent = append(into.Absent, identity.FormatID(id))
		}
	}
	const cure = "Start them, and repeat this. If they are gone for good, add --without-absent."
	switch {
	case recovery.IsUnsure:
		into.Unfinished = fmt.Sprintf("The witnesses have the steps up to %s, but release 0.3.0 did not note whether its --force or restore gave "+
			"those up. Restore a backup from after that, if there is one. Otherwise start the coordinator once with --force, which gives them up.", describe(recovery.Lacking))
	case recovery.Lacking != nil:
		into.Unfinished = fmt.Sprintf("No witness has given back %s. Start more peers or archives, and repeat this. "+
			"If none has it, start the coordinator once with --force, which now gives up only that.", describe(recovery.Lacking))
	case request.WithoutAbsent:
	case r.lacksWitnesses():
		into.Unfinished = fmt.Sprintf("Later steps may be known to %d of the last plan's %d peers, and %d archives, which have not called. %s",
			len(r.absent), r.known, len(r.absentArchives), cure)
	case recovery.Unclaimed != nil && len(into.Absent) > 0:
		into.Unfinished = fmt.Sprintf("Only those who have not called can have %s. %s", into.Unclaimed, cure)
	case len(heard) == 0:
		into.Unfinished = "No peer or archive has called, and any may know of later steps. " + cure
	}
	return err
}

// rollAfter is the roll of the recovered ledger: whoever could have seen a later step, and has not been heard.
func (c *Coordinator) rollAfter(ctx context.Context, last []*pb.Receipt, heard []identity.ID) (roll, error) {
	plan, err := c.ledger.PlanFor(ctx, math.MaxUint64)
	if err != nil {
		return roll{}, err
	}
	revoked, err := c.ledger.Revoked(ctx)
	if err != nil {
		return roll{}, err
	}
	r, err := c.rollOf(ctx, plan, last)
	r.absentArchives = slices.Clone(c.credence.record.Load().GetArchives()) // in a trial too: one may be all that has seen a rewind
	for _, id := range slices.Concat(heard, revoked) {
		r.hear(id)
	}
	r.isUnproved = true
	return r, err
}

func (c *Coordinator) missingCode(ctx context.Context) (editions []uint64, _ error) {
	latest, err := c.ledger.ControlsAtHand(ctx)
	for _, edition := range latest.GetEditions() {
		if len(edition.Code) > 0 && err == nil {
			var piece *pb.BundlePiece
			if piece, err = c.ledger.BundlePiece(ctx, hex.EncodeToString(edition.Code), 0); piece == nil {
				editions = append(editions, edition.Number)
			}
		}
	}
	return editions, err
}

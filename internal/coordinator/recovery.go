package coordinator

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/ledger/records"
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
		if errors.Is(err, records.ErrForked) {
			err = fmt.Errorf("nothing was taken back, as %w. Restore a backup of theirs, or give their steps up with --force", err)
		}
		return recovered, err
	})(w, r)
}

func (c *Coordinator) recover(ctx context.Context, request RecoverRequest) (*Recovered, error) {
	if err := c.awaitRollCall(ctx, false); err != nil || !c.ledgerIsOld() {
		return nil, errors.New("no peer has shown this ledger to lack anything: `swarmweave status` says what the run waits for")
	}
	for began := time.Now(); ctx.Err() == nil; time.Sleep(surveyEvery) {
		isQuiet, haveAll := c.returns.isQuiet(c.connected())
		if waited := time.Since(began); haveAll && waited > leastRollCall || isQuiet && waited > longestRollCall {
			break
		}
	}
	evidence, heard := c.returns.evidence()
	evidence.Testimonies = slices.Concat(evidence.Testimonies, c.memo.show(), []*pb.Testimony{c.credence.record.Load().GetLacks()})
	evidence.Testimonies = slices.DeleteFunc(evidence.Testimonies, func(t *pb.Testimony) bool { return t == nil })
	recovery, err := c.ledger.Recover(ctx, evidence, time.Now())
	if err == nil {
		err = c.readCredence(ctx)
	}
	if err != nil {
		return nil, err
	}
	recovered := &Recovered{Witnesses: len(heard), Receipts: len(slices.Concat(recovery.Steps...))}
	last, err := c.lastReceipts(ctx)
	if err != nil {
		return nil, err
	}
	for _, receipt := range last {
		recovered.LastSteps = append(recovered.LastSteps, receipt.GetStep())
	}
	if recovered.MissingCode, err = c.missingCode(ctx); err != nil {
		return nil, err
	}
	if recovered.Unfinished, err = c.whatIsLacking(ctx, evidence.Testimonies, recovery.ControlsVersion); err == nil && recovered.Unfinished == "" && !request.WithoutAbsent {
		recovered.Unfinished, err = c.whoIsAbsent(ctx, last, heard)
	}
	if err == nil && recovered.Unfinished == "" {
		if err = errors.Join(recovery.Finish(ctx), c.readCredence(ctx)); err == nil {
			c.adoptLedger()
		}
	}
	c.log.Warn("took back what the witnesses had kept", "receipts", recovered.Receipts, "last_steps", recovered.LastSteps, "unfinished", recovered.Unfinished, "error", err)
	return recovered, err
}

// whatIsLacking is empty if the ledger has all that anybody is known to have been told.
func (c *Coordinator) whatIsLacking(ctx context.Context, testimonies []*pb.Testimony, controlsVersion uint64) (string, error) {
	const cure = "Start more peers or archives, and repeat this. If none has it, start the coordinator once with --force, which now gives up only that."
	for _, t := range testimonies {
		if t.Epoch < c.credence.record.Load().GetPardonedBelow() {
			continue
		}
		if lacks, err := c.lacks(ctx, t); lacks || err != nil {
			return fmt.Sprintf("No witness has given back %s. %s", describe(t), cure), err
		}
	}
	latest, err := c.ledger.ControlsAtHand(ctx)
	if latest.GetVersion() < controlsVersion {
		return fmt.Sprintf("No witness has given back the last %d changes of the controls, such as `set` or `pause` makes. %s", controlsVersion-latest.GetVersion(), cure), err
	}
	return "", err
}

// whoIsAbsent is empty if a roll call would end: whoever could have seen a later step has been heard.
func (c *Coordinator) whoIsAbsent(ctx context.Context, last []*pb.Receipt, heard []identity.ID) (string, error) {
	plan, err := c.ledger.PlanFor(ctx, math.MaxUint64)
	if err != nil {
		return "", err
	}
	revoked, err := c.ledger.Revoked(ctx)
	if err != nil {
		return "", err
	}
	r, err := c.rollOf(ctx, plan, last)
	for _, id := range slices.Concat(heard, revoked) {
		r.hear(id)
	}
	r.isUnproved = true
	if !r.lacksWitnesses() {
		return "", err
	}
	return fmt.Sprintf("Later steps may be known to %d of the last plan's %d peers, and %d archives, which have not called. "+
		"Start them, and repeat this. If they are gone for good, add --without-absent.", len(r.absent), r.known, len(r.absentArchives)), err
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

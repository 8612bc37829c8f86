package coordinator

import (
	"context"
	"crypto/hmac"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// A disk cannot prove that it is fresh, but the peers can prove that it is not. They keep the newest of what they have
// been told under a coordinator's seal, and show it. A ledger that lacks any of that is old. It then records so, and
// no coordinator decides or answers from it until the organiser recovers what it lacks, or pardons the loss.

var errOldLedger = status.Error(codes.Unavailable, "the coordinators' ledger is older than what their peers have seen, and waits for the organiser")

// credence is what this coordinator knows of its ledger's age.
type credence struct {
	reading sync.Mutex // so that no older record replaces a newer
	record  atomic.Pointer[pb.Credence]
	plan    atomic.Uint64 // one that the ledger is known to have had
	dealt   atomic.Uint64 // the same for the end of a deal
}

func (c *credence) noteDealt(end uint64) {
	for known := c.dealt.Load(); known < end && !c.dealt.CompareAndSwap(known, end); known = c.dealt.Load() {
	}
}

func (c *Coordinator) ledgerIsOld() bool { return c.credence.record.Load().GetLacks() != nil }

// client is caller, for a call that an old ledger must not answer.
func (c *Coordinator) client(ctx context.Context, roles ...identity.Role) (identity.Party, error) {
	return c.patientClient(ctx, true, roles)
}

// clientOrExport is client, for a call that an export makes too. That has a peer's key, but answers no roll.
func (c *Coordinator) clientOrExport(ctx context.Context, roles ...identity.Role) (identity.Party, error) {
	return c.patientClient(ctx, false, roles)
}

func (c *Coordinator) patientClient(ctx context.Context, peersWait bool, roles []identity.Role) (identity.Party, error) {
	who, err := c.caller(ctx, roles...)
	if err == nil {
		err = c.awaitRollCall(ctx, peersWait && who.Role == identity.Peer)
	}
	if err == nil && c.ledgerIsOld() {
		err = errOldLedger
	}
	return who, err
}

// readCredence brings the record up to date with this coordinator's copy.
func (c *Coordinator) readCredence(ctx context.Context) error {
	c.credence.reading.Lock()
	defer c.credence.reading.Unlock()
	record, err := c.ledger.CredenceAtHand(ctx)
	if err != nil {
		return err
	}
	if before := c.credence.record.Swap(record); record.Lacks != nil && before.GetLacks() == nil {
		c.log.Error(whyOld(record.Lacks))
	} else if record.Lacks == nil && before.GetLacks() != nil {
		c.returns.forget()
	}
	return nil
}

// followCredence learns of what other coordinators have been shown or told.
func (c *Coordinator) followCredence(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(surveyEvery) {
		reading, cancel := context.WithTimeout(ctx, ledgerTimeout)
		_ = c.readCredence(reading) // the next try may do better
		cancel()
	}
}

// outOfDate is what to tell the organiser of a ledger that is old or may be, or empty.
func (c *Coordinator) outOfDate() string {
	if lacks := c.credence.record.Load().GetLacks(); lacks != nil {
		return whyOld(lacks)
	}
	return c.rollCall.whyRefusing()
}

func whyOld(lacks *pb.Testimony) string {
	return fmt.Sprintf("The ledger is out of date, so nothing is decided: it lacks %s, which it once had. Start the coordinator "+
		"on its newest folder. If that is gone for good, `swarmweave recover` takes back what the peers and archives have kept. "+
		"Only for what they have not, start it once with --force, which gives up all that this ledger lacks.", describe(lacks))
}

func describe(lacks *pb.Testimony) string {
	what := fmt.Sprintf("plan %d and %d revocations", lacks.Plan, lacks.Revoked)
	if mark := lacks.Mark; mark != nil {
		what = fmt.Sprintf("step %d of stage %d", mark.Step, mark.Stage)
	} else if lacks.Dealt > 0 {
		what = fmt.Sprintf("a deal of samples up to number %d", lacks.Dealt)
	}
	return what
}

// sealOf begins with a word of its own, so that no other seal can pass for it.
func (c *Coordinator) sealOf(t *pb.Testimony) []byte {
	const sealBytes = 16
	sealed := []byte("\x00testimony")
	for _, n := range []uint64{t.Epoch, t.Term, t.Plan, t.Revoked, t.DoubtfulFrom, t.Dealt, uint64(t.Mark.GetStage()), t.Mark.GetStep(), t.Mark.GetHistory()} {
		sealed = binary.BigEndian.AppendUint64(sealed, n)
	}
	return c.authority.Seal(sealed)[:sealBytes]
}

func (c *Coordinator) testify(t *pb.Testimony) *pb.Testimony {
	t.Seal = c.sealOf(t)
	c.memo.note(t)
	return t
}

// deal gives out samples, unless the ledger lacks anything that the asker has been told.
func (c *Coordinator) deal(ctx context.Context, request *pb.DealRequest) (*pb.Dealt, error) {
	if err := c.answerTo(ctx, c.believe(request.Testimonies)); err != nil {
		return nil, err
	}
	epoch := c.credence.record.Load().GetPardonedBelow() + 1 // a deal needs no term
	dealt, err := c.ledger.Deal(ctx, request.Count, request.Dataset)
	if err != nil {
		return nil, err
	}
	c.credence.noteDealt(dealt.End)
	end := records.EndOf(dealt, request.Dataset.GetName())
	return &pb.Dealt{End: end, Testimony: c.testify(&pb.Testimony{Epoch: epoch, Dealt: dealt.End})}, nil
}

// sealReceipt makes a stored receipt a testimony, and gives it a proof, unless it has them. It must not change afterwards.
func (c *Coordinator) sealReceipt(receipt *pb.Receipt) {
	if receipt == nil || receipt.Proof != nil && receipt.Proof.IsOfExcerpt == (receipt.Whole != nil) {
		return
	}
	receipt.Seal = c.testify(receipt.Testimony()).Seal
	dealt, controls := c.ledger.Progress()
	receipt.Proof = &pb.Proof{Dealt: dealt, ControlsVersion: controls.GetVersion(), IsOfExcerpt: receipt.Whole != nil}
	receipt.Proof.Seal = c.sealOfReceipt(receipt)
}

// sealOfReceipt is for one whose proof has no seal. A release that encodes it otherwise takes it for a forgery.
func (c *Coordinator) sealOfReceipt(receipt *pb.Receipt) []byte {
	encoded, _ := proto.MarshalOptions{Deterministic: true}.MarshalAppend([]byte("\x00receipt"), receipt) // it has been stored
	return c.authority.Seal(encoded)
}

// atMost cuts a list to what an honest peer may have: a step of each stage, a deal, a plan and a term.
func (c *Coordinator) atMost(shown []*pb.Testimony) []*pb.Testimony {
	return shown[:min(len(shown), int(c.ledger.Settings().Stages)+3)]
}

func (c *Coordinator) isSealed(t *pb.Testimony) bool { return hmac.Equal(t.Seal, c.sealOf(t)) }

// believe returns those of a peer's testimonies that a coordinator has sealed.
func (c *Coordinator) believe(shown []*pb.Testimony) (sealed []*pb.Testimony) {
	for _, t := range c.atMost(shown) {
		if c.isSealed(t) {
			sealed = append(sealed, t)
		}
	}
	return sealed
}

// answerTo is nil if the ledger has all that is testified, or has been pardoned for what it lacks.
func (c *Coordinator) answerTo(ctx context.Context, sealed []*pb.Testimony) error {
	for _, t := range sealed {
		if t.Epoch < c.credence.record.Load().GetPardonedBelow() {
			continue
		}
		lacks, err := c.lacks(ctx, t)
		if lacks {
			err = errors.Join(c.ledger.Discredit(ctx, t), c.readCredence(ctx))
		}
		if err != nil {
			return err
		}
	}
	if c.ledgerIsOld() {
		return errOldLedger
	}
	return nil
}

func (c *Coordinator) lacks(ctx context.Context, t *pb.Testimony) (bool, error) {
	if t.Mark != nil {
		err := c.traceMark(ctx, t.Mark)
		if errors.Is(err, history.ErrLost) || errors.Is(err, history.ErrTooOld) {
			return errors.Is(err, history.ErrLost), nil
		}
		return false, err
	}
	if t.Dealt > c.credence.dealt.Load() {
		dealt, err := c.ledger.Dealt(ctx, t.Dealt)
		c.credence.noteDealt(dealt)
		return err == nil && dealt < t.Dealt, err
	}
	if t.Plan > c.credence.plan.Load() {
		newest, err := c.ledger.NewestPlan(ctx)
		if err != nil || newest < t.Plan {
			return err == nil, err
		}
		c.credence.plan.Store(newest)
	}
	if t.Revoked == 0 {
		return false, nil
	}
	c.mu.Lock()
	known := uint64(len(c.revoked))
	c.mu.Unlock()
	if t.Revoked <= known {
		return false, nil
	}
	revoked, err := c.ledger.Revoked(ctx)
	return err == nil && uint64(len(revoked)) < t.Revoked, err
}

// outbid ends a term if a peer has followed a later one, or another of the same epoch: the peer would ignore its orders.
// Either this term has been deposed, or the ledger has lost that one, though nothing that it decided.
func (c *Coordinator) outbid(ctx context.Context, t *term, sealed []*pb.Testimony) error {
	for _, shown := range sealed {
		if shown.Epoch > t.ledger.Epoch || (shown.Epoch == t.ledger.Epoch && shown.Term != 0 && shown.Term != t.name) {
			if err := t.ledger.Outbid(ctx, shown.Epoch); err != nil {
				return err
			}
			t.end(fmt.Errorf("a peer has followed another conductor, in epoch %d", shown.Epoch))
			return records.ErrDeposed
		}
	}
	return nil
}

// testimonyOf is what a term has to say of itself now. The coordinator's lock must be held.
func (c *Coordinator) testimonyOf(t *term) *pb.Testimony {
	if revoked := uint64(len(c.revoked)); t.testimony == nil || t.testimony.Plan != t.plan || t.testimony.Revoked != revoked {
		t.testimony = c.testify(&pb.Testimony{Epoch: t.ledger.Epoch, Term: t.name, DoubtfulFrom: t.doubtfulFrom, Plan: t.plan, Revoked: revoked})
	}
	return t.testimony
}

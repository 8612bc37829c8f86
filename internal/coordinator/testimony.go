package coordinator

import (
	"cmp"
	"context"
	"crypto/hmac"
	"encoding/binary"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A disk cannot prove that it is fresh, but the peers can prove that it is not. They keep the newest of what they have
// been told under a coordinator's seal, and show it. A ledger that lacks any of that is in doubt: see doubt.go.

// sealOf begins with a word of its own, so that no other seal can pass for it.
func (c *Coordinator) sealOf(t *pb.Testimony) []byte {
	const sealBytes = 16
	sealed := []byte("\x00testimony")
	for _, n := range []uint64{t.Epoch, t.Term, t.Plan, t.Revoked, t.DoubtfulFrom, t.Dealt, uint64(t.Mark.GetStage()), t.Mark.GetStep(), t.Mark.GetHistory()} {
		sealed = binary.BigEndian.AppendUint64(sealed, n)
	}
	if t.Stamp != nil { // earlier releases sealed none
		sealed = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(sealed, t.Stamp.Lineage), uint64(t.Stamp.Revision))
		for _, date := range t.Dates {
			sealed = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(sealed, date.Setting), date.At)
		}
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

// atMost cuts a list to what an honest peer may have: a step of each stage, a deal, a plan, a term and a stamp.
func (c *Coordinator) atMost(shown []*pb.Testimony) []*pb.Testimony {
	return shown[:min(len(shown), int(c.ledger.Settings().Stages)+4)]
}

// isSealed refuses the fields that a seal of its kind does not cover.
func (c *Coordinator) isSealed(t *pb.Testimony) bool {
	return hmac.Equal(t.Seal, c.sealOf(t)) && t.ControlsVersion == 0 && (t.Stamp != nil || len(t.Dates) == 0)
}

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
		record := c.credence.record.Load()
		if t.Epoch < record.GetPardonedBelow() {
			continue
		}
		lacks, err := c.lacks(ctx, t)
		if lacks {
			err = cmp.Or(errors.Join(c.ledger.Discredit(ctx, t, record.GetRecoveredAt()), c.readCredence(ctx)), errOldLedger)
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
	if !c.credence.hasStamp(t) {
		own, err := c.ledger.Stamp(ctx)
		if err != nil {
			return false, err
		}
		c.credence.stamp.Store(own)
		return isBeyond(t, own), nil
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

package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/ledger/wayback"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// A ledger in doubt only listens. It decides no step, enrols nobody, takes no setting, names no code and prunes nothing.
// Coordinators may join it, and peers may be revoked, as that ends the wait for them.
//
// It is *old* once it records its doubt: after a restore that is to be recovered, or when a peer has shown what it lacks.
// Only a recovery or a pardon ends that. Disks that nothing proves are in doubt too, until the roll call is over.

var errOldLedger = status.Error(codes.Unavailable, "the coordinators' ledger is older than what their peers have seen, and waits for the organiser")

// credence is what this coordinator knows of its ledger's age.
type credence struct {
	reading sync.Mutex // so that no older record replaces a newer
	record  atomic.Pointer[pb.Credence]
	plan    atomic.Uint64                // one that the ledger is known to have had
	dealt   atomic.Uint64                // the same for the end of a deal
	stamp   atomic.Pointer[pb.Testimony] // and for a stamp
}

func (c *credence) noteDealt(end uint64) {
	for known := c.dealt.Load(); known < end && !c.dealt.CompareAndSwap(known, end); known = c.dealt.Load() {
	}
}

// hasStamp is true of a testimony without one.
func (c *credence) hasStamp(t *pb.Testimony) bool {
	return t.Stamp == nil || !isBeyond(t, c.stamp.Load())
}

// isBeyond compares the dates too, as a ledger that has gone on without a witness has outrun that one's stamp.
func isBeyond(t, own *pb.Testimony) bool {
	return t.Stamp.Compare(own.GetStamp()) > 0 || wayback.HasLater(t.Dates, own.GetDates())
}

func (c *Coordinator) ledgerIsOld() bool { return wayback.IsInDoubt(c.credence.record.Load()) }

func (c *Coordinator) isInDoubt() bool {
	return !isClosed(c.rollCall.over) && (c.rollCall.isOfCopy() || !c.isBorneOutByAll()) || c.ledgerIsOld()
}

// awaitTrust is nil once the ledger may be changed. It says why not if no time will mend that.
func (c *Coordinator) awaitTrust(ctx context.Context) error {
	for ; ctx.Err() == nil; time.Sleep(surveyEvery) {
		select {
		case <-c.rollCall.overdue:
		case <-ctx.Done():
			return ctx.Err()
		}
		if why := cmp.Or(c.outOfDate(), c.rollCall.whyWaiting()); why != "" {
			return errors.New(why)
		} else if !c.isInDoubt() {
			return nil
		}
	}
	return ctx.Err()
}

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
	isOld, wasOld := wayback.IsInDoubt(record), c.ledgerIsOld()
	if wasOld && !isOld { // before any peer is told what the old one had
		latest, err := c.ledger.ControlsAtHand(ctx)
		if err != nil {
			return err
		}
		c.noteControls(latest)
		c.returns.forget()
		c.adoptLedger()
	}
	if c.credence.record.Store(record); isOld && !wasOld {
		c.log.Error(whyOld(record))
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
	if record := c.credence.record.Load(); wayback.IsInDoubt(record) {
		return whyOld(record)
	}
	return c.rollCall.whyRefusing()
}

func whyOld(record *pb.Credence) string {
	why := "it is from a backup. Start the archives, and let the volunteers return. Then"
	if !record.Doubt.GetIsRestored() {
		why = fmt.Sprintf("it lacks %s, which it once had. Start the coordinator on its newest folder. If that is gone for good,", describe(record.Lacks))
	}
	return fmt.Sprintf("The ledger is out of date, so nothing is decided: %s `swarmweave recover` takes back what the peers and archives have kept. "+
		"Only for what they have not, start it once with --force, which gives up all that this ledger lacks.", why)
}

func describe(lacks *pb.Testimony) string {
	switch {
	case lacks.GetMark() != nil:
		return fmt.Sprintf("step %d of stage %d", lacks.Mark.Step, lacks.Mark.Stage)
	case lacks.GetDealt() > 0:
		return fmt.Sprintf("a deal of samples up to number %d", lacks.Dealt)
	case lacks.GetStamp() != nil:
		return "the last changes of the controls, the code or the checkpoints, such as `set` or `pause` makes"
	}
	return fmt.Sprintf("plan %d and %d revocations", lacks.GetPlan(), lacks.GetRevoked())
}

package conductor

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/assert"
	"github.com/commonweal/swarmweave/internal/coordinator/warrant"
	"github.com/commonweal/swarmweave/internal/pb"
)

// Package warrant says whether a step may commit. This file shows it the evidence, and takes back the verdicts that it objects to.

// evidence goes by the very latest news, which the round hears only at its next review, and not at all once it is decided.
func (s *stage) evidence(now time.Time, commitment *pb.Receipt) warrant.Stage {
	s.noteSharers()
	peers := each(s.peers, func(seat *seat) warrant.Peer {
		return warrant.Peer{
			Name: seat.name, IsMember: seat.isMember(), IsGone: seat.isLost(now), Holds: seat.works() && seat.holds(),
			IsAtWork: !seat.guest && s.isAtWork(now, seat), Disputes: seat.hasLastDisputed(), Disk: seat.disk(now),
		}
	})
	evidence := warrant.Stage{
		Receipt: commitment, Peers: peers, HasRevoked: s.hasRevoked, Shortfall: s.admission().Shortfall(), BoundsNorms: s.settings.Bounds.GetNorm() > 0,
		IsProduction: s.isProduction(), Weights: s.allWeights(),
	}
	if evidence.WantsArchive() {
		evidence.Archive = s.deposit(now, commitment)
		synced := s.computersOf(func(seat *seat) bool { return seat.disk(now) == warrant.Synced })
		evidence.IsDepositBeside = !s.archives.HaveApart(now, commitment, synced)
		evidence.HasOldDeposit = commitment.Deposited && !s.archives.Have(now, commitment)
	}
	return evidence
}

// hasLastDisputed reports whether a peer has differed over this step's result, and has not borne the present one out.
func (s *seat) hasLastDisputed() bool {
	if holds, _ := s.Confirms(); s.isMember() {
		return !holds && s.HasDisagreed()
	}
	return s.Disputes() >= mostDisputes
}

// isLost is false of a peer that is only presumed gone, as nothing is decided on that.
func (s *seat) isLost(now time.Time) bool {
	return (s.gone != nil && !s.isPresumed()) || s.silence(now) != nil
}

func (s *seat) ownDisk(now time.Time) warrant.Disk {
	isNamed := s.hasKept() || (s.attends() && s.progress.GetOnDisk())
	isSlow := s.download.lagging && !s.holds()
	switch {
	case !s.receives() || s.isLost(now) || !s.couldCarryOn():
		return warrant.NoDisk
	case isNamed && !s.IsQuiet(now) && s.last.GetProgress().GetOnDisk():
		return warrant.Synced
	case s.progress.GetDiskFailed() || s.isUnsynced() || s.trickles(now):
		return warrant.NoDisk
	case isNamed || !isSlow:
		return warrant.Awaited
	case s.isMember() && s.stage.onClock(now) <= s.stage.deadline && !s.stage.isHopeless(s, inbound):
		return warrant.Slow
	}
	return warrant.NoDisk
}

// isUnsynced reports whether the commit has stopped waiting for its disk.
func (s *seat) isUnsynced() bool { return s.unsynced || s.download.givenUp }

// trickles reports whether a peer has had until the deadline, and its uplink is too slow even to ask for the result or to confirm it.
// No download of its shows that, as those are timed only while it is heard and follows the schedule.
func (s *seat) trickles(now time.Time) bool {
	isStuck := s.falter.outlastsHiccup() || (!s.holds() && (s.hasFaltered || s.isOutFor(pb.Drop_REASON_TOO_SLOW) && s.progress == nil))
	return isStuck && s.stage.round.IsTimed() && s.stage.onClock(now) > s.stage.deadline
}

// onClock is elapsed, but stands still while a verdict waits.
func (s *stage) onClock(now time.Time) time.Duration {
	if s.isDecided() {
		return s.took
	}
	return s.elapsed(now)
}

// hasWaitedOut reports whether a result has had its time to answer an objection: until the deadline, or longer if it was made late,
// or less if a later step will not have that want.
func (s *stage) hasWaitedOut(now time.Time) bool {
	waited := now.Sub(latest(s.objectedAt, s.ripeAt, s.reprievedAt))
	return s.isPastDeadline(now) && waited > max(s.deadline/2, commit.SilentAfter+commit.QuietAfter) || s.givesWayToHelp(now, waited)
}

// reconsider asks again about the commits that have yet to leave for the ledger: those that are about to, and those that wait
// for a pipeline's other stages.
func (c *Conductor) reconsider(now time.Time) {
	for _, s := range c.stages {
		isLeaving := c.isPipelined() || slices.Contains(c.shared.out.Receipts, s.verdict)
		if !s.isDecided() || s.verdict.Aborted != "" || !isLeaving {
			continue
		}
		if objection := warrant.Check(s.evidence(now, s.verdict)); objection != nil {
			s.withdraw(now, objection.Why)
			if objection.IsFinal {
				s.abort(now, objection.Why)
			}
		}
	}
}

// withdraw lets the round go on from where it was decided. The wait does not count on its clock.
func (s *stage) withdraw(now time.Time, why string) {
	assert.That(s.isDecided(), "only a verdict is withdrawn")
	s.log.Info("reopened", "stage", s.index, "step", s.step, "why", why)
	s.share(func(all *shared) {
		all.out.Receipts = slices.DeleteFunc(all.out.Receipts, func(r *pb.Receipt) bool { return r == s.verdict })
	})
	s.phase, s.verdict = working, nil
	s.round.Reopen(now, s.took)
	s.reprieve(now)
	for _, seat := range s.peers {
		if seat.hello != nil && !seat.IsQuiet(now) && seat.follows() {
			s.hear(now, seat)
		}
	}
}

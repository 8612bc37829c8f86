package conductor

import (
	"cmp"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

// Package commit decides who is a member. This file passes it the evidence and the proposals, and puts its drops into words.

// review has the round drop whom it must, and fix its membership if it can.
func (s *stage) review(now time.Time) {
	for i, seat := range s.peers {
		s.round.Observe(i, seat.presence(now))
		s.round.Propose(i, s.terms(seat))
	}
	defer s.noteResultBits(s.round.ResultBits())
	// Members without weight are safe at once, but could commit nothing, so they fix no membership.
	for _, drop := range s.round.Review(now, s.lacksQuorum || s.awaitsContributions() || s.isWeightless() || s.awaitsVerdict(now)) {
		switch seat := s.peers[drop.Member]; {
		case seat.gone != nil:
			s.noteDrop(now, seat, seat.gone)
		case drop.Cause == commit.NoHandIn:
			s.noteAbsent(now, seat)
		case drop.Cause == commit.Late:
			s.noteSlow(now, seat)
		}
	}
}

// noteAbsent records that a member was dropped for want of a hand-in.
func (s *stage) noteAbsent(now time.Time, seat *seat) {
	why := seat.dropped(pb.Drop_REASON_NO_HAND_IN, "it did not hand in within the deadline of %v", s.deadline)
	seat.absent = true
	if seat.wasBehind && s.isNewToStage(seat) {
		why = seat.dropped(pb.Drop_REASON_CATCHING_UP, "it is new to the stage, and could not fetch its state and hand in within the deadline of %v", s.deadline)
	}
	s.noteDrop(now, seat, why)
}

func (s *seat) presence(now time.Time) commit.Presence {
	switch {
	case s.isCounted() && now.Sub(s.leftAt) < commit.QuietAfter:
		return commit.Quiet // a goodbye may overtake the owners' word that its parts have arrived
	case s.mayYetAbstain(now):
		return commit.Quiet
	case s.gone != nil || (!s.isMember() && s.IsSilent(now)):
		return commit.Gone
	case s.IsQuiet(now):
		return commit.Quiet
	}
	return commit.Present
}

// mayYetAbstain reports whether a member that counts as gone may still be heard to hand in its usual weight of 0, which is
// all that it needs to do. An uplink that has fallen to a trickle can pass for a cut, and for some seconds for a death.
func (s *seat) mayYetAbstain(now time.Time) bool {
	if s.State() != commit.Expected || s.contributes() || s.IsMute(now) {
		return false
	}
	hasFallen := s.stage.up(s).Cause == bandwidth.Fallen || s.stage.down(s).Cause == bandwidth.Fallen
	return s.gone.GetReason() == pb.Drop_REASON_CUT_OFF || (s.gone.GetReason() == pb.Drop_REASON_SILENT && hasFallen)
}

// terms are what the planning asks of the round for a seat.
func (s *stage) terms(seat *seat) commit.Terms {
	allowance := seat.allowance
	if seat.repairs {
		allowance = max(allowance, s.elapsed(s.round.LastCall())-s.deadline)
	}
	return commit.Terms{Allowance: allowance, Relieved: !s.mayOwn(seat), Lagging: seat.download.lagging || seat.trickles(s.tickedAt), Unsynced: seat.isUnsynced(), Attends: seat.attends()}
}

// evidenceIn takes a progress whose flows name seats that exist.
func evidenceIn(p *pb.Progress) commit.Report {
	report := commit.Report{Result: commit.Result{Tag: p.Tag, OnDisk: p.OnDisk, DiskFailed: p.DiskFailed, Conflict: p.Conflict}}
	if len(p.Digest) == len(vector.Digest{}) {
		report.Result.Whole, report.Result.Digest = true, vector.Digest(p.Digest)
		report.Result.Garbled = p.DigestAgain != 0 && p.DigestAgain != vector.Checksum(p.Digest)
	}
	report.Copies, _, _ = vector.ParseSet(p.MirroredSeats)
	for _, f := range p.Flows {
		if f.PartsMissing > 0 {
			report.LacksParts.Add(int(f.Seat))
		}
		if f.CopiesMissing > 0 {
			report.LacksCopies.Add(int(f.Seat))
		}
	}
	return report
}

// canReceive reports whether an owner is fit to take parts, so that a sender is to blame for those that it lacks.
func (s *stage) canReceive(now time.Time, owner *seat) bool {
	return s.mayOwn(owner) && !owner.IsQuiet(now)
}

// A conflict may be nobody's fault, and a bit may flip once. A peer is put out for this many disputes.
const mostDisputes = 3

// blameDisputes puts out the peers that keep contradicting the others. Of two, nothing tells which is wrong. And if half
// of the stage does, the fault is rather with an owner that they share, which must not get to choose a few to commit with.
func (s *stage) blameDisputes(now time.Time) {
	s.inquire()
	isDisputer := func(seat *seat) bool { return seat.Disputes() >= mostDisputes && s.court.IsAtFault(seat.id) }
	disputers, others := s.count(isDisputer), s.count(func(seat *seat) bool { return !isDisputer(seat) && seat.isActive() })
	if !s.round.IsRetrying() || others <= max(1, disputers) {
		return
	}
	for _, odd := range s.peers {
		switch {
		case odd.Disputes() < mostDisputes || !odd.works():
		case odd.guest:
			s.relieve(odd)
		case s.court.IsAtFault(odd.id):
			s.reject(now, odd, "its results kept differing from the others': check its memory and version")
		}
	}
}

// blameDisks finds the keepers that are too slow to wait for, beside one that is not. A disk has until the deadline,
// unless it has held a round up before.
func (s *stage) blameDisks(now time.Time) {
	kept := s.has((*seat).keeps)
	for _, seat := range s.seats {
		switch {
		case seat.progress.GetOnDisk():
			seat.syncingAt, seat.unsynced, seat.slowToSync = time.Time{}, false, false
		case seat.keeper && seat.holds():
			seat.syncingAt = cmp.Or(seat.syncingAt, now)
			overdue := seat.progressAt.Sub(seat.syncingAt) > max(commit.RoundTrips, s.deadline/8) && (seat.slowToSync || s.isPastDeadline(now))
			seat.unsynced = kept && (overdue || seat.unsynced)
			seat.slowToSync = seat.slowToSync || seat.unsynced
		}
	}
}

// refuse passes on a finding against what a member has handed in. It is dropped, however far its parts have come.
func (s *stage) refuse(now time.Time, seat *seat, why *pb.Drop) {
	s.round.Reject(seat.index, seat.Contribution())
	s.noteDrop(now, seat, why)
}

func (s *stage) noteDrop(now time.Time, seat *seat, why *pb.Drop) {
	if s.started() {
		s.log.Info("dropped", "stage", s.index, "step", s.step, "after", s.elapsed(now), "peer", seat.name, "why", why.Detail)
	}
	seat.drop, seat.droppedAt, seat.gone, seat.cutOff, seat.owing = why, now, nil, nil, false
}

// admit lets a peer back in, if the round allows it.
func (s *stage) admit(now time.Time, seat *seat) bool {
	if !s.round.Admit(now, seat.index) {
		return false
	}
	seat.drop, seat.gone, seat.role, seat.download = nil, nil, noRole, download{}
	s.pacer.RestartDownload(seat.index)
	return true
}

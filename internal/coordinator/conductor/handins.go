package conductor

import (
	"math"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/pb"
)

// This file takes in the seats' reports, and starts the round at the first hand-in.

// hearAll takes in the reports that have arrived.
func (s *stage) hearAll(now time.Time) {
	if s.isOpen() && !s.second.isShown && !s.started() {
		s.seekSecond(now)
	}
	digests, failed := false, false
	for _, seat := range s.heard {
		s.hear(now, seat)
		digests, failed = digests || len(seat.progress.GetDigest()) > 0, failed || seat.progress.GetDiskFailed()
	}
	if failed && s.isOpen() { // or the step would commit with fewer disks before the next tick
		s.callAttendants(now)
	}
	s.heard = s.heard[:0]
	if digests && s.isOpen() {
		s.decide(now)
	}
}

// hear takes in a seat's latest report.
func (s *stage) hear(now time.Time, seat *seat) {
	if !s.isOpen() {
		return
	}
	follows := s.schedule != nil && seat.report().GetEpoch() == s.epoch && seat.report().Serial == s.schedule.Serial
	if !seat.guest {
		s.noteHandIn(now, seat)
		s.noteMiss(now, seat)
		s.noteSchedule(now, seat, follows)
	}
	if follows && seat.report().Progress != nil {
		s.noteProgress(now, seat)
	}
	if !seat.guest && seat.toldLife != seat.last.Life && s.schedule != nil {
		s.order(seat.volunteer, now, seat.order(now))
	}
}

// noteSchedule keeps track of how long a seat has been left with an old one.
func (s *stage) noteSchedule(now time.Time, seat *seat, follows bool) {
	isStuck := !seat.behindAt.IsZero() && seat.last.Serial == seat.followed // one that trails a changing schedule still hears
	if seat.mayLag() {
		seat.behindAt = time.Time{}
	} else if !follows && s.schedule != nil && !isStuck {
		seat.behindAt = now
	}
	seat.followed = seat.last.Serial
}

func (s *stage) noteHandIn(now time.Time, seat *seat) {
	h := seat.handIn()
	if h.GetId() == 0 || allreduce.CheckWeight(s.settings.Bounds, h.Weight) != nil {
		return
	}
	seat.absent = false
	if !seat.Known() && seat.isOutForUnnamedInput() {
		seat.firstRefusal = seat.drop
	}
	if !seat.Known() || seat.isOutdatedBy(h) {
		s.take(now, seat, h)
	}
	if !seat.revoked {
		s.ballot.Vote(seat.id, seat.person, seat.name, h.Sketch, seat.hasNamed(h))
	}
	seat.handedInAt = seat.ReportedAt.Add(-time.Duration(h.AgeMs) * time.Millisecond)
	if seat.isMember() && !s.isPipelined() {
		s.startFor(now, seat)
	}
}

// take makes a hand-in the seat's, unless there is a finding against the last.
func (s *stage) take(now time.Time, seat *seat, h *pb.HandIn) {
	named, expected := allreduce.Contribution{HandIn: h.Id, Weight: h.Weight}, seat.contributes()
	isReplaced := seat.replaces(h) && named != seat.Contribution()
	if isReplaced {
		s.round.Replace(now, seat.index, named)
	} else {
		s.round.HandIn(seat.index, named)
	}
	if seat.Contribution() != named {
		return
	}
	seat.norm, seat.loss = h.Norm, h.Loss
	seat.keep(h.Contributions)
	if h.Norm > 0 && h.Norm <= math.MaxFloat32 && named.Weight > 0 {
		seat.pull = named.Weight * float64(h.Norm)
	}
	if isReplaced {
		s.restartUpload(now, seat)
	} else if seat.contributes() != expected {
		s.reroute(now)
	}
}

// startForOutsiders starts the round for a hand-in whose peer has not been let in. Its trainer waits for the outcome too,
// and the members' may never come.
func (s *stage) startForOutsiders(now time.Time) {
	for _, seat := range s.seats {
		isOutsider := seat.Known() && !seat.isMember() && !s.isPipelined()
		if isOutsider && seat.isThere(now) {
			s.startFor(now, seat)
		}
	}
}

// startFor takes a hand-in as the start of a round without microbatches. Neither a trainer that runs ahead nor a time
// without a conductor counts, nor news that was long in coming.
func (s *stage) startFor(now time.Time, seat *seat) {
	if !s.round.IsTimed() {
		s.start(now, latest(seat.handedInAt, s.openedAt, s.awaitedAt, now.Add(-s.deadline/2)))
	}
}

// start gets the round under way, and sets its clock going at some time, unless that is zero.
func (s *stage) start(now, at time.Time) {
	s.round.StartEarly(now)
	if !at.IsZero() {
		s.round.Start(at)
	}
	s.lastIdle = s.round.StartedAt().Sub(s.openedAt)
	if s.firstHandInAt.IsZero() {
		s.firstSlices, s.firstHandInAt = s.messages(s.slices), now
		s.noteBurdens()
		s.endRehearsal()
	}
}

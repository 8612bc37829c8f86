package conductor

import (
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/pb"
)

// Package commit decides who is a member. This file tells it what the reports say, and puts its drops into words.

// review has the round drop whom it must, and fix its membership if it can.
func (s *stage) review(now time.Time) {
	for i, upload := range s.uploads(now) {
		s.round.Observe(i, commit.Status{Presence: s.seats[i].presence(now), Upload: upload, Lagging: s.seats[i].download.lagging})
	}
	for _, drop := range s.round.Review(now, s.lacksQuorum || s.awaitsVerdict(now)) {
		switch seat := s.seats[drop.Member]; {
		case seat.gone != nil:
			s.noteDrop(now, seat, seat.gone)
		case drop.Cause == commit.NoHandIn:
			seat.absent = true
			s.noteDrop(now, seat, seat.dropped(pb.Drop_REASON_NO_HAND_IN, "it did not hand in within the deadline of %v", s.deadline))
		case drop.Cause == commit.Late:
			s.noteSlow(now, seat)
		case seat.progress.GetDiskFailed():
			s.noteDrop(now, seat, seat.dropped(pb.Drop_REASON_DISK_FULL, "too few peers have room for the result, and it has none: free some space on its disk"))
		default:
			s.noteDrop(now, seat, seat.dropped(pb.Drop_REASON_TOO_SLOW, "too few peers can keep the result, and its download did not finish in time"))
		}
	}
}

func (s *seat) presence(now time.Time) commit.Presence {
	switch {
	case s.gone != nil:
		return commit.Gone
	case s.IsQuiet(now):
		return commit.Quiet
	}
	return commit.Present
}

// uploads says, by seat, how far each contribution has come by its owners' and mirrors' word.
// It is commit.Expected where they have yet to say.
func (s *stage) uploads(now time.Time) []commit.State {
	states := make([]commit.State, len(s.seats))
	lacking, doubtful, exposed := make([]bool, len(s.seats)), make([]bool, len(s.seats)), make([]bool, len(s.seats))
	for _, holder := range s.seats {
		for _, f := range holder.progress.GetFlows() {
			exposed[f.Seat] = exposed[f.Seat] || f.CopiesMissing > 0
			if f.PartsMissing > 0 {
				doubtful[f.Seat], lacking[f.Seat] = true, lacking[f.Seat] || s.canReceive(now, holder)
			}
		}
	}
	reported, unmirrored := len(s.slices) > 0 && !s.isStale(), make([]bool, s.groups)
	for _, piece := range allreduce.Overlay(s.slices, s.mirrors) {
		owner, mirror := s.seats[piece.Owner], s.mirrorOf(piece)
		reported = reported && owner.progress != nil && s.mayOwn(owner)
		if mirror != nil && mirror.progress != nil {
			continue
		}
		unmirrored[piece.Group] = true
		if piece.Group == owner.group && owner.contributes() {
			// An owner's own parts never leave it, but for a mirror.
			exposed[owner.index], lacking[owner.index] = true, lacking[owner.index] || (mirror == nil && owner.gone != nil && owner.owing)
		}
	}
	for i, seat := range s.seats {
		switch {
		case lacking[i]:
			states[i] = commit.Uploading
		case doubtful[i] || !reported:
		case exposed[i] || (seat.gone != nil && seat.contributes() && (unmirrored[seat.group] || !seat.mirrored)):
			states[i] = commit.Delivered
		default:
			states[i] = commit.Safe
		}
	}
	return states
}

// canReceive reports whether an owner is fit to take parts, so that a sender is to blame for those that it lacks.
func (s *stage) canReceive(now time.Time, owner *seat) bool {
	return s.mayOwn(owner) && !owner.IsQuiet(now)
}

// refuse drops a member for what it is or what it handed in, however far its parts have come.
func (s *stage) refuse(now time.Time, seat *seat, why *pb.Drop) {
	s.round.Refuse(seat.index)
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
	seat.drop, seat.gone = nil, nil
	return true
}

package conductor

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/step/message"
)

// In a pipeline the step says which contributions count. A peer folds all of its own into one hand-in, so this file keeps
// each seat's hand-in in line with the step, and tells the step what has become of them.

// A workload is what a pipeline's round knows of its step.
type workload struct {
	followed *step.Step // nil until the step is open
	listed   []step.Contribution
	areAll   bool
	// As of the stage's last tick, when every seat that is out has had its chance to return.
	dropped, refused []step.ID
	rounds
}

// followStep takes the stage's step, or nil while that is not open.
func (s *stage) followStep(now time.Time, work *step.Step) {
	s.followed, s.listed, s.areAll = work, nil, false
	if work != nil {
		s.listed, s.areAll = work.Members(s.index)
	}
	if s.isDecided() && s.verdict.Aborted == "" && s.awaitsContributions() {
		s.withdraw(now, "the step's contributions have changed")
	}
	if s.started() && !s.isDecided() {
		s.round.StartEarly(now)
	}
	if work == nil || !s.isOpen() || s.holdsHandIns() {
		return
	}
	s.callOff(now)
	for _, seat := range s.seats {
		if seat.hello != nil {
			s.noteHandIn(now, seat)
		}
		isVoid := !seat.mayCount(seat.contributions, seat.Weight())
		if isVoid || (s.areAll && seat.isExpected() && !s.lists(seat)) {
			s.take(now, seat, &pb.HandIn{Id: allreduce.NoData})
			s.changed = s.changed || seat.isMember() // only a schedule can tell the owners
		}
	}
	hasContributed := func(seat *seat) bool { return seat.isMember() && len(seat.contributions) > 0 }
	switch {
	case s.round.IsTimed():
	case s.areAll:
		s.start(now, now)
	case !s.started() && s.has(hasContributed):
		s.start(now, time.Time{})
	}
}

func (s *stage) lists(seat *seat) bool {
	return slices.ContainsFunc(s.listed, func(c step.Contribution) bool { return c.Peer == seat.id })
}

// hasYetToAsk is true of a trainer that names no state, and has let a pipeline's step go by. No checkpoint can stand in for its result.
func (s *seat) hasYetToAsk() bool {
	hasAsked := s.stint().IsThere() || s.stint().HasGone() || s.last.GetWork().GetIdle()
	return s.stage.isPipelined() && !s.hasStanding() && !hasAsked && s.Weight() == 0
}

// mayCount reports whether the step has a place for a hand-in with these contributions and this weight.
func (s *seat) mayCount(contributions []step.Contribution, weight float64) bool {
	sum := 0.0
	for _, c := range contributions {
		sum += c.Weight
		if c.Seat != contributions[0].Seat || s.stage.followed.Voids(s.stage.index, c.ID) {
			return false
		}
	}
	return sum == weight
}

// decode leaves out the cells from some width on. A seat keeps no other copy, so what is stored is what the step has checked.
func (s *seat) decode(list []*pb.Contribution, width int) []step.Contribution {
	return each(list, func(c *pb.Contribution) step.Contribution { return message.ToContribution(c, s.id, width) })
}

func (s *seat) keep(list []*pb.Contribution) {
	s.contributions = s.decode(list, s.stage.visits()*int(s.stage.pipelineAt(s.stage.step).GetMicrobatches()))
}

// makeup is what schedules and receipts say of the hand-in.
func (s *seat) makeup() []*pb.Contribution { return each(s.contributions, message.FromContribution) }

// named has a hand-in's contributions without their cells.
func (s *seat) named(h *pb.HandIn) []step.Contribution { return s.decode(h.GetContributions(), 0) }

// fitsStep is true of any hand-in outside a pipeline.
func (s *seat) fitsStep(h *pb.HandIn) bool {
	if !s.stage.isPipelined() {
		return len(h.GetContributions()) == 0
	}
	work := s.stage.followed
	return work != nil && (len(h.GetContributions()) == 0 || h.Entry == work.Key().Entry) && s.mayCount(s.named(h), h.GetWeight())
}

// isOutdatedBy reports whether a hand-in has a contribution that was made after all of the seat's. So no peer can go back and forth.
func (s *seat) isOutdatedBy(h *pb.HandIn) bool {
	was, is := s.contributions, s.named(h)
	return len(is) > 0 && (len(was) == 0 || is[0].Seat > was[0].Seat || (is[0].Seat == was[0].Seat && len(is) > len(was)))
}

// replaces reports whether a seat's owners may have had another hand-in of it than one that is to count, or no time is left for a first.
func (s *seat) replaces(h *pb.HandIn) bool {
	if !s.stage.isPipelined() {
		return false
	}
	sent := s.reported()
	sendsAnother := sent.GetWeight() > 0 && (sent.Id != h.Id || len(sent.Contributions) > 1)
	return s.Known() || sendsAnother || (!s.isMember() && s.stage.round.IsTimed())
}

// restartUpload is for a seat whose hand-in has been replaced.
func (s *stage) restartUpload(now time.Time, seat *seat) {
	s.pacer.RestartUpload(seat.index)
	seat.delivered, seat.sentInVain, seat.margin, seat.partError, seat.doomedAt = 0, 0, margin{}, nil, time.Time{}
	s.reroute(now)
}

// sendsNamed reports whether the peer still has the hand-in that the round knows of it.
func (s *seat) sendsNamed() bool {
	if s.stage.isPipelined() {
		return s.Known() && (len(s.contributions) == 0 || s.contributions[0].Incarnation == s.last.GetLife())
	}
	return s.hasNamed(s.handIn())
}

// hasRestarted reports whether the peer has been heard since it lost that hand-in.
func (s *seat) hasRestarted() bool { return s.Known() && s.last.GetLife() != 0 && !s.sendsNamed() }

// hasHandedIn is false of a seat that has its weight of 0 from the conductor, as the step needs nothing of it.
func (s *seat) hasHandedIn() bool {
	return s.Known() && (!s.stage.isPipelined() || len(s.contributions) > 0 || s.offer() != nil)
}

func hasAmong(contributions []step.Contribution, id step.ID) bool {
	return slices.ContainsFunc(contributions, func(c step.Contribution) bool { return c.ID == id })
}

// awaitsContributions reports whether a pipeline's round lacks any that its step needs, or has any besides.
func (s *stage) awaitsContributions() bool {
	if !s.isPipelined() {
		return false
	}
	counted := 0
	for _, seat := range s.seats {
		if seat.isMember() {
			counted += len(seat.contributions)
		}
	}
	isLacking := func(c step.Contribution) bool {
		seat := s.seatOf[c.Peer]
		return seat == nil || !seat.isMember() || !hasAmong(seat.contributions, c.ID)
	}
	return !s.areAll || counted != len(s.listed) || slices.ContainsFunc(s.listed, isLacking)
}

// holdsMeansBack reports whether the owners must be told to wait. While some member has yet to hand in, they do anyway.
func (s *stage) holdsMeansBack() bool {
	return s.started() && s.awaitsContributions() && !s.has((*seat).isExpected)
}

// reviewContributions finds those that the round cannot have.
func (s *stage) reviewContributions() {
	s.dropped, s.refused = nil, nil
	for _, c := range s.listed {
		switch seat := s.ownSeat(c.Peer); {
		case seat == nil:
			s.dropped = append(s.dropped, c.ID)
		case seat.rejected.GetReason() == pb.Drop_REASON_BAD_INPUT && hasAmong(seat.contributions, c.ID):
			s.refused = append(s.refused, c.ID)
		case seat.hasLost(c.ID):
			s.dropped = append(s.dropped, c.ID)
		}
	}
	s.changed = s.changed || s.holdsMeansBack() != s.schedule.GetAwaitsMore()
}

// hasLost is false of a peer that only the round presumes gone, or has yet to report on the step.
func (s *seat) hasLost(id step.ID) bool {
	switch {
	case s.isPresumed() && !s.isFenced():
		return false
	case !s.isMember():
		return true
	case hasAmong(s.contributions, id):
		return false
	}
	hasReported := s.hello != nil && s.last.Step == s.stage.step
	isHeld := s.stage.holdsHandIns() && hasAmong(s.named(s.offer()), id)
	return s.gone != nil || (hasReported && !isHeld)
}

// roundNews is what the step that the stage follows is to know. A contribution that is still on its way counts as delivered, so that a fence
// spares it: a peer may outlive its trainer, and the round says so if it is lost after all.
func (s *stage) roundNews() step.Round {
	news := step.Round{Dropped: s.dropped, Refused: s.refused, Failure: s.verdict.GetAborted()}
	for _, seat := range those(s.seats, (*seat).isMember) {
		news.Delivered = append(news.Delivered, seat.contributions...)
	}
	if s.isDecided() && news.Failure == "" {
		news.Averaged = each(news.Delivered, func(c step.Contribution) step.ID { return c.ID })
	}
	return news
}

// mayContribute is false if the open round would not take a further contribution of the seat, or would lose an earlier one by that.
func (s *stage) mayContribute(seat *seat) bool {
	isBarred := seat.isOutFor(pb.Drop_REASON_TOO_SLOW, pb.Drop_REASON_CUT_OFF) || seat.IsRejected() || seat.rejected != nil || seat.cutOff != nil
	hasRestarted := seat.isMember() && seat.hasRestarted()
	return !isBarred && !hasRestarted
}

// uploadS is how long a further contribution of a peer would take its uplink. A fold is a whole vector, in the bits of the first.
func (s *stage) uploadS(id uint64) float64 {
	rate := max(1, s.estimator.Up(id).Likely)
	if seat := s.seatOf[id]; seat != nil && len(seat.Coding()) > 0 {
		return float64(s.layout.Chunks()) * seat.Coding().Sum(0, s.frameBytes) / rate
	}
	return s.leastBytes(outbound) / rate
}

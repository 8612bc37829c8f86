package station

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline"
)

// Report is the station's account for the dealers: of the open step, and of a provisional one if it has any.
// Both are nil in a run that only averages.
func (s *Station) Report(now time.Time) (open, next *pb.Shift) {
	if len(s.shifts) == 0 && s.trainer.computeS(now) == 0 && !s.trainer.idle {
		return nil, nil
	}
	open = s.describe()
	for _, shift := range s.shifts {
		if shift.course.Provisional {
			open, next = cmp.Or(next, open), shift.report(now)
		} else {
			open = shift.report(now)
		}
	}
	return open, next
}

func (s *Station) describe() *pb.Shift {
	return &pb.Shift{Idle: s.trainer.idle, ComputeS: float32(s.trainer.steadyS), SealKey: s.sealKey.PublicKey().Bytes()}
}

func (s *Shift) report(now time.Time) *pb.Shift {
	shift := s.describe()
	shift.Plan, shift.Step, shift.Ahead, shift.Asked, shift.Closed = s.course.Plan, s.course.Step, s.course.Ahead, !s.begunAt.IsZero(), s.closed
	shift.Early, shift.Link, shift.Sketch = s.early, float32(s.access.link()), s.sketch
	shift.LostAt, shift.WaitsFor = s.lostAt, s.waitsFor(now)
	shift.BroughtBelow, shift.Remembers = s.broughtBelow, s.remembers()
	shift.Heeds, shift.Census, shift.Repeated = pipeline.Heeding(s.course.Lives, s.course.Barred), s.census(), s.repeated
	shift.Sum, shift.Declines, shift.Repeats = s.sum(), s.declines, s.trainer.repeats
	if s.sketch != nil {
		shift.Showing = s.showing
	}
	if s.trainer.known {
		shift.RecentComputeS = float32(s.trainer.timedS())
	}
	shift.Lost, shift.Settled, shift.Next, shift.Load = uint32(s.lost), uint32(s.settled), s.next, s.load(now, false)
	for _, sighting := range s.sightings {
		shift.Sightings = append(shift.Sightings, pb.ShallowCopy(sighting))
	}
	for _, n := range s.neighbours {
		if s.course.Stage == 1 && n.brought > 0 {
			shift.Senders = append(shift.Senders, &pb.Shift_Sender{Id: n.id, Microbatches: uint32(n.brought)})
		}
	}
	return shift
}

// remembers reports whether no earlier life can have had this step. With overlap, one may have had two.
func (s *Shift) remembers() bool {
	if s.course.Ahead {
		return s.firstStep+1 < s.course.Step
	}
	return s.firstStep < s.course.Step
}

// load is that of the microbatches that have come round a ring again, or else that of the others.
func (s *Shift) load(now time.Time, again bool) *pb.Load {
	rate, serviceS := s.capacity(now)
	load := &pb.Load{Rate: float32(rate), ServiceS: float32(serviceS), Down: float32(s.access.down()), Taken: uint32(s.taken), Guessed: !s.trainer.known}
	if again {
		load.Taken = uint32(s.takenAgain)
	}
	for _, m := range s.held {
		if m.again != again {
			continue
		}
		if m.phase < ahead {
			load.Queued++
		}
		if m.phase != returning || now.Sub(m.from.heardAt) < silentAfter {
			load.Held++
		}
	}
	load.Open = s.canWork(now, again) && !s.course.Released && !s.course.Excused && !s.course.Idled
	return load
}

// canWork reports whether the station has a trainer, and somewhere to send.
func (s *Shift) canWork(now time.Time, again bool) bool {
	// At first the next stage is taken on trust: asking it, and it the next, would take a round trip a stage.
	onward := again || s.isLast() || now.Sub(s.begunAt) < quietAfter ||
		slices.ContainsFunc(s.neighbours, func(n *neighbour) bool { return n.isOpen(now) })
	return s.isBusy() && !s.early && s.desk.serves() && onward
}

func (s *Shift) capacity(now time.Time) (rate, serviceS float64) {
	return pipeline.Capacity(s.course.Pipeline, int(s.course.Stage), int(s.course.Stages), s.trainer.computeS(now), s.spareLink())
}

// isLinkBound reports whether the link, as believed, takes about as long for a microbatch as the trainer, or longer.
func (s *Shift) isLinkBound(now time.Time) bool {
	_, serviceS := s.capacity(now)
	return serviceS > 1.7*s.trainer.computeS(now)
}

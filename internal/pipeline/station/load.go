package station

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline"
)

// Report is the station's account for the dealer. It is nil in a run that only averages.
func (s *Station) Report(now time.Time) *pb.Shift {
	if s.course == nil && s.desk.computeS(now) == 0 && !s.desk.idle {
		return nil
	}
	shift := &pb.Shift{Idle: s.desk.idle, ComputeS: float32(s.desk.steadyS), SealKey: s.sealKey.PublicKey().Bytes()}
	if s.course != nil {
		shift.Plan, shift.Step, shift.Asked, shift.Closed = s.course.Plan, s.course.Step, !s.begunAt.IsZero(), s.closed
		shift.Early, shift.Link, shift.Sketch = s.early, float32(s.access.link()), s.sketch
		shift.StoodStillS, shift.LostAt, shift.Refused = float32(s.stoodStillS), s.lostAt, s.refused
		shift.BroughtBelow, shift.Remembers = s.broughtBelow, s.firstStep < s.course.Step
		shift.Heeds = pipeline.JoinLives(s.course.Lives)
		if s.sketch != nil {
			shift.Showing = s.showing()
		}
		if s.desk.known {
			shift.RecentComputeS = float32(s.desk.timedS())
		}
		shift.Lost, shift.Settled, shift.Next, shift.Load = uint32(s.lost), uint32(s.settled), s.next, s.load(now, false)
	}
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

// load is that of the microbatches that have come round a ring again, or else that of the others.
func (s *Station) load(now time.Time, again bool) *pb.Load {
	rate, serviceS := s.capacity(now)
	load := &pb.Load{Rate: float32(rate), ServiceS: float32(serviceS), Down: float32(s.access.down()), Taken: uint32(s.taken), Guessed: !s.desk.known}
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
func (s *Station) canWork(now time.Time, again bool) bool {
	// At first the next stage is taken on trust: asking it, and it the next, would take a round trip a stage.
	onward := again || s.isLast() || now.Sub(s.begunAt) < quietAfter ||
		slices.ContainsFunc(s.neighbours, func(n *neighbour) bool { return n.isOpen(now) })
	return s.IsBusy() && !s.early && s.desk.serves(s.course) && onward
}

func (s *Station) capacity(now time.Time) (rate, serviceS float64) {
	return pipeline.Capacity(s.course.Pipeline, int(s.course.Stage), int(s.course.Stages), s.desk.computeS(now), s.access.link())
}

// isLinkBound reports whether the link, as believed, takes about as long for a microbatch as the trainer, or longer.
func (s *Station) isLinkBound(now time.Time) bool {
	_, serviceS := s.capacity(now)
	return serviceS > 1.7*s.desk.computeS(now)
}

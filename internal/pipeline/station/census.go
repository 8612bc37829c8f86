package station

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline"
	"github.com/commonweal/swarmweave/internal/vector"
)

// accounts are what the dealer needs to know to deal a microbatch again. See its census.go.
type accounts struct {
	counted   [passes]vector.Set // by the pass that counts them
	repeats   vector.Set         // see pb.Census
	doubts    []doubt
	barred    []uint64 // all that its courses have named
	hasWeight bool     // see pb.Sum
	repeated  uint32   // see pb.Shift
}

// A doubt is a microbatch that was given up while a neighbour may have had it.
type doubt struct{ number, at uint64 }

func (s *Shift) isBarred(id uint64) bool { return slices.Contains(s.barred, id) }

// bar ends all dealings with some peers, for the rest of the step.
func (s *Shift) bar(ids []uint64) {
	for _, id := range ids {
		if !s.isBarred(id) {
			s.barred = append(s.barred, id)
		}
	}
	s.desk.void = s.desk.void || (s.desk.satAt != nil && s.isBarred(s.id))
	s.neighbours = slices.DeleteFunc(s.neighbours, func(n *neighbour) bool {
		if s.isBarred(n.id) {
			s.meet(n, 0)
		}
		return s.isBarred(n.id)
	})
}

// dealtAgain is a bit of countedIn that no stage has, so that it also marks a repeat which none has counted.
const dealtAgain = 1 << 63

func (s *Shift) takeRepeats() {
	for _, repeat := range s.course.Repeats {
		if repeat.Serial > s.repeated && s.mayBeDealt() {
			s.take(&microbatch{number: repeat.Microbatch, countedIn: repeat.CountedIn | dealtAgain})
		}
		s.repeated = max(s.repeated, repeat.Serial)
	}
}

// isRepeat reports whether this stage has counted a microbatch already.
func (s *Shift) isRepeat(m *microbatch) bool {
	position := s.course.Stage
	if m.again {
		position = s.course.Stages
	}
	return m.countedIn>>position&1 == 1
}

// canCompute is false if the trainer would count a microbatch a second time.
func (s *Shift) canCompute(m *microbatch) bool {
	return !s.isRepeat(m) || s.desk.Repeats || s.desk.satAt == nil
}

// enter leaves out a number that no step has, as a neighbour may send any.
func (s *Shift) enter(set *vector.Set, number uint64) {
	if number < uint64(s.course.Pipeline.Microbatches) {
		set.Add(int(number))
	}
}

// sum is nil while the trainer may add to it.
func (s *Shift) sum() *pb.Sum {
	if !s.isOver() || s.oldestTask() != nil {
		return nil
	}
	return &pb.Sum{Backward: pipeline.Gaps(s.counted[Backward]), Losses: pipeline.Gaps(s.counted[Loss]), HasWeight: s.hasWeight}
}

// census is nil unless the course asks for one.
func (s *Shift) census() *pb.Census {
	if s.course.Census == 0 {
		return nil
	}
	var moving vector.Set
	for _, m := range s.held {
		s.enter(&moving, m.number)
	}
	for _, task := range s.trainer.tasks {
		if task.shift == s { // it will count, though it may have been given up
			s.enter(&moving, task.microbatch.number)
		}
	}
	for _, d := range s.doubts {
		if !s.isBarred(d.at) {
			s.enter(&moving, d.number)
		}
	}
	return &pb.Census{
		Number: s.course.Census, Moving: moving.Append(nil), Repeated: s.repeats.Append(nil),
		Counted: s.counted[Backward].Append(nil), Losses: s.counted[Loss].Append(nil),
	}
}

package shelf

import (
	"iter"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/pb"
)

// unsynced yields the results after a step, up to another, that are here and would not survive a loss of power.
func (s *Shelf) unsynced(from, to uint64) iter.Seq2[*pb.Receipt, *member.Result] {
	return func(yield func(*pb.Receipt, *member.Result) bool) {
		for step := s.Rollbacks().Next(from); step <= to; step = s.Rollbacks().Next(step) {
			r := s.Receipt(step)
			if r == nil || r.Aborted != "" {
				continue
			}
			if result := s.Result(r); result != nil && !result.OnDisk && !yield(r, result) {
				return
			}
		}
	}
}

// Span is Reach as a report has it.
func (s *Shelf) Span(from, to uint64) *pb.Span {
	span := &pb.Span{Stage: s.advice.GetGoal().GetStage(), FromStep: from, ToStep: s.Reach(from, to)}
	for r := range s.unsynced(from, span.ToStep) {
		span.UnsyncedStep = r.Step
		break
	}
	return span
}

// syncResults has those after a step put on disk. After a failed sync a second proves nothing, so that result gets a new file.
func (s *Shelf) syncResults(now time.Time, after uint64) {
	for r, result := range s.unsynced(after, s.advice.Goal.Step) {
		switch {
		case result.HasFailedSync():
			s.rewrite(now, r, result)
		case result == s.member.FindOwn(r.Step, r.Digest) && result.BeginSync(): // any other is sealed as it arrives
			s.chores.Sync = append(s.chores.Sync, result)
		}
	}
}

func (s *Shelf) rewrite(now time.Time, r *pb.Receipt, result *member.Result) {
	if now.Before(s.fullUntil) {
		return
	}
	item, err := s.newResult(r)
	if err != nil {
		s.NoteFull(now)
		return
	}
	item.copy.Fill(result)
	if item.Result() != nil {
		s.shelveResult(item)
		return
	}
	if item.copy.TakeRefusal() {
		s.NoteFull(now)
	}
	s.Drop(item)
}

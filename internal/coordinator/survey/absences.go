package survey

import (
	"maps"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/coordinator/plans"
	"github.com/commonweal/swarmweave/internal/placement"
)

// A pipeline's worker that is cut off, hangs or takes a break is likely to be back. So the planner is told of it, it gets its
// seat at once when it is back, and the moves that were to make up for it are then taken back. See journal/1161-absences.md.

const workerRememberedFor = 10 * time.Minute

// A worker is one as it was last surveyed at work. Its Compute is in microbatches a second.
type worker struct {
	placement.Peer
	stage  int
	goneAt time.Time // zero while it works
}

func (s *Surveyor) isAbsent(id uint64) bool { return !s.workers[id].goneAt.IsZero() }

// followWorkers gives a survey its absentees, and reports whether one is back.
func (s *Surveyor) followWorkers(now time.Time, survey *Survey, book *plans.Book) (hasReturn bool) {
	isThere := map[uint64]bool{}
	for i, p := range survey.swarm.Peers {
		if s.isAbsent(p.ID) && p.Trained == nil { // one that has started again names its files only once it has read them
			survey.swarm.Peers[i].Trained = new(s.workers[p.ID].stage)
		}
		if isThere[p.ID] = p.Contributes; !p.Contributes || p.Silent {
			continue
		}
		hasReturn = hasReturn || s.isAbsent(p.ID)
		delete(s.workers, p.ID)
		if stage := book.StageOf(p.ID); stage >= 0 && !survey.previous.Idles(p.ID) {
			p.Compute /= survey.work.ComputeS
			s.workers[p.ID] = worker{Peer: p, stage: stage}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(s.workers)) {
		switch w := s.workers[id]; {
		case isThere[id]:
		case s.isAbsent(id) && now.Sub(w.goneAt) > workerRememberedFor:
			delete(s.workers, id)
		default:
			if !s.isAbsent(id) {
				w.goneAt = now
				s.workers[id] = w
			}
			w.Compute *= survey.work.ComputeS
			survey.swarm.Absent = append(survey.swarm.Absent, placement.Absentee{Peer: w.Peer, Stage: w.stage, ForS: now.Sub(w.goneAt).Seconds()})
		}
	}
	return hasReturn
}

// takeBackMoves starts the search without those that no step has begun with. Their peers have yet to fetch anything.
func (s *Survey) takeBackMoves(run Run) {
	unbegun := run.Stages[0].Unbegun
	last := plans.Placement(run.Plans.For(0, max(1, unbegun)-1))
	stageOf := last.StageOf()
	for _, id := range s.start.Moved(last) {
		if !s.start.Idles(id) {
			s.start, s.takesBackAt = s.start.With(id, stageOf[id]), unbegun
		}
	}
}

// IsOvertaken reports whether a step has begun meanwhile with moves that the survey took back. It is then of no use.
func (s *Survey) IsOvertaken(unbegun uint64) bool {
	return 0 < s.takesBackAt && s.takesBackAt < unbegun
}

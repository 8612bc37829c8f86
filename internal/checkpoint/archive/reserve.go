package archive

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A state that had arrived, but was not yet compared when the archive stopped, may be a forgery or the last copy.
// So it is kept in reserve, and counts only once its stage's savers have been away for as long as a probe would have waited for them.
const (
	dearthTakes = 20 * time.Second
	// Of a longer time between two advices only this much counts, as the archive or the conductor was away.
	longestAdviceGap = 3 * time.Second
)

// A dearth is the time in which the conductor has offered no later state than the archive has.
type dearth struct {
	lasted    time.Duration
	advisedAt time.Time
}

func (s *stage) noteOffers(now time.Time) {
	have := s.newest().GetStep()
	isLater := func(source *pb.Source) bool { return isLasting(source.GetSnapshot()) && source.Snapshot.Step > have }
	if d := &s.dearth; d.advisedAt.IsZero() || slices.ContainsFunc(s.advice.Advice.Sources, isLater) || slices.ContainsFunc(s.advice.Last, isLater) {
		d.lasted = 0
	} else {
		d.lasted += min(now.Sub(d.advisedAt), longestAdviceGap)
	}
	s.dearth.advisedAt = now
}

// WeighReserve says whether a state in reserve is of no more use, or is the only way to its step. It may be neither yet.
func (a *Archive) WeighReserve(at *pb.Snapshot) (isNeedless, isLast bool) {
	if int(at.Stage) >= a.Stages() {
		return false, false
	}
	s := a.stages[at.Stage]
	have := s.newest().GetStep()
	if have >= at.Step || s.rollbacks().Undid(at.Step) {
		return true, false
	}
	hasNoWay := s.reached < at.Step && (have == 0 || s.stuck)
	return false, hasNoWay && s.fetching[Snapshot] == nil && s.dearth.lasted >= dearthTakes
}

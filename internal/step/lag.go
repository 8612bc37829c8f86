package step

import (
	"slices"
	"time"
)

// A worker's count may rise, and yet too slowly. Its cells may all be counted, so that it has none to shed, while their parcels
// or their sum trickle through a line that has fallen.
const (
	// The rest must look this many times as long as a repair.
	lagMargin = 2
	// A second round costs more than its upload, and lines that are only slow must not pass for fallen in every step.
	leastUploadLag = 5 * time.Second
)

// A lag times some work of a seat, while others have done theirs.
type lag struct {
	time       time.Duration
	owed, work int // the cells that it has, and the most that it has had to do meanwhile
}

// outlasts lets time pass, and reports whether the work has cost as much as a repair would, and has far more to cost at this pace.
func (l *lag) outlasts(repair, passed time.Duration, owed, work int) bool {
	if l.time == 0 || owed > l.owed {
		*l = lag{owed: owed}
	}
	l.time, l.owed, l.work = l.time+passed, owed, max(work, l.work-(l.owed-owed)) // what it has shed is no progress
	rest := seconds(l.time.Seconds() * float64(max(1, work)) / max(0.5, float64(l.work-work)))
	return l.time > repair && rest > lagMargin*repair
}

// trickles times a seat's passes and parcels.
func (s *seat) trickles(passed time.Duration, others relief) bool {
	work := s.left() + s.backlog()
	return len(others) > 0 && s.pace.lag.outlasts(max(others.least(), others.takes(max(s.unsent(), work), 0)), passed, s.owes.CountWithout(), work)
}

// judgeUploads times a stage's sums in the oldest step. If many are late, the few others would have to do the cells of all.
func (w watch) judgeUploads(stage int) {
	s, atStake := w.open[0], 0
	var late []Candidate
	for _, c := range w.rosters[0][stage] {
		switch seat := s.seatOf(c.Worker); {
		case seat == nil:
		case seat.unsent() > 0:
			seat.pace.upload = lag{}
		case c.Unarrived > 0:
			late, atStake = append(late, c), atStake+seat.owes.CountWithout()
		}
	}
	if late == nil {
		return
	}
	_, _, done := w.reliefs(0, stage)
	done = slices.DeleteFunc(done, func(f fellow) bool { return f.Unarrived > 0 })
	// A repair may need whole trips, which a seat that has handed in for good cannot make.
	if len(done) == 0 || w.cannotRepeat(0) || slices.ContainsFunc(s.seats, func(t *seat) bool { return t.isClosed && !t.isFenced() }) {
		return
	}
	least := max(leastUploadLag, done.least())
	if s.reducing > w.deadline { // its parts may only now be needed, if it was an owner, and the round's hard end is near
		least = besideMany
	}
	repair := max(least, done.takes(atStake, w.commonPause()))
	for _, c := range late {
		seat := s.seatOf(c.Worker)
		seat.pace.isSumLate = seat.pace.upload.outlasts(repair, w.passed, seat.owes.CountWithout(), c.Unarrived)
	}
}

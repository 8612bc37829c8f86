package member

import "time"

// Held reports whether the member may not yet take a hand-in, as its key may begin no round, and for how long a trainer
// may be kept waiting for that. The conductor ignores such a hand-in, so it would have no hard end.
func (m *Member) Held(step uint64, weight float64) (patience time.Duration, held bool) {
	if m.step == nil || m.IsPast(step) || m.HandedIn(step) != 0 {
		return 0, false
	}
	hold := m.step.Seats[m.step.me].Hold
	isLifted := step == m.step.Step && hold.GetLifted()
	return time.Duration(hold.GetPatienceMs()) * time.Millisecond, hold.Covers(weight) && !isLifted
}

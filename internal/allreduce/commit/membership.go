package commit

import "time"

// A Cause says why the round itself has dropped a member.
type Cause uint8

// The causes.
const (
	// Lost is a member that is gone, while an owner still needs its parts.
	Lost Cause = iota
	// NoHandIn is one that let its deadline pass.
	NoHandIn
	// Late is one whose parts had not all arrived by its deadline.
	Late
	// NoCopy is one that cannot keep the result, in a stage so small that a commit would need it to.
	NoCopy
)

// A Drop is a member that the round has put out.
type Drop struct {
	Member int
	Cause  Cause
}

// Drop proposes to go on without a member before its deadline, and reports whether that is allowed.
// It is only while the membership is open and the member's parts are still wanted.
func (r *Round) Drop(i int) bool {
	if state := r.Members[i].State; r.fixed || r.holders() > 0 || (state != Expected && state != Uploading) {
		return false
	}
	r.Refuse(i)
	return true
}

// Refuse drops a member whose contribution must not count, however safe it is.
func (r *Round) Refuse(i int) {
	r.Members[i].State = Dropped
	r.retry()
}

// Admit proposes to let a dropped peer in, and reports whether that is allowed.
func (r *Round) Admit(now time.Time, i int) bool {
	m := &r.Members[i]
	if m.State != Dropped || r.fixed || (r.IsStarted() && now.After(r.Due(i))) {
		return false
	}
	if m.State, m.Presence, m.lacking = Expected, Present, false; m.Known() {
		m.State = Uploading
	}
	r.retry()
	return true
}

// Review drops the members that the round cannot wait for, and fixes the membership once all the rest are safe.
// It stays open while the conductor is unsure of a drop that it has made.
func (r *Round) Review(now time.Time, unsure bool) (drops []Drop) {
	for i := range r.Members {
		if cause, out := r.mustGo(now, i); out {
			drops = append(drops, Drop{i, cause})
		}
	}
	if len(drops) == 0 {
		drops = r.withoutCopies()
	}
	for _, drop := range drops {
		r.Refuse(drop.Member)
	}
	safe := r.count(func(m *Member) bool { return m.State == Safe })
	if r.IsStarted() && !r.retrying && !unsure && r.knowsHandIns() && ((safe > 0 && safe == r.count(anyMember)) || r.holders() >= 2) {
		r.fixed = true
	}
	return drops
}

func (r *Round) mustGo(now time.Time, i int) (Cause, bool) {
	m := &r.Members[i]
	late := r.IsStarted() && now.After(r.Due(i))
	switch {
	case m.State == Expected && m.Presence == Gone:
		return Lost, true
	case m.State == Expected:
		return NoHandIn, late
	case m.State != Uploading || !m.lacking || r.IsSettled():
		return 0, false
	case m.Presence == Gone:
		// Whoever holds the result can give an owner that, in place of the parts.
		return Lost, late || r.count(mayHold) == 0
	}
	return Late, late
}

func mayHold(m *Member) bool { return (m.holds || m.unheard) && m.Presence != Gone }

// withoutCopies is the last resort of a stage in which too few can keep the result. Without those, fewer are needed.
func (r *Round) withoutCopies() (drops []Drop) {
	able := func(m *Member) bool { return m.Presence != Gone && !m.result.DiskFailed && (m.holds || !m.lagging) }
	if r.retrying || r.count(able) >= r.copies() {
		return nil
	}
	for i := range r.Members {
		if m := &r.Members[i]; m.State != Dropped && !able(m) {
			drops = append(drops, Drop{i, NoCopy})
		}
	}
	return drops
}

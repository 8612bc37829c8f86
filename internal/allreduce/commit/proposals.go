package commit

import (
	"cmp"
	"time"
)

// Terms are what the planner asks for a peer. None of them can drop a member whose parts have arrived, or move the hard end.
type Terms struct {
	// Allowance is the forecast time of whatever the plan has made it send again or wait for. See Due.
	Allowance time.Duration
	// Relieved says that it is about to lose its ranges, so no sender is to blame for what it lacks.
	Relieved bool
	// Lagging says that its download is too slow to wait for.
	Lagging bool
	// Unsynced says that its disk is.
	Unsynced bool
	// Attends says that it is sent the result though it is no member, so its digest must agree too.
	Attends bool
}

// Propose replaces a peer's terms.
func (r *Round) Propose(i int, terms Terms) { r.peers[i].terms = terms }

// Drop proposes to go on without a member, since its last part is forecast to arrive only at some time, and reports
// whether that is allowed. It is if that is after its due time, the membership is open, and its parts are still wanted.
func (r *Round) Drop(now time.Time, i int, arrival time.Time) bool {
	due := r.Due(i)
	if !r.IsStarted() {
		due = now.Add(r.deadline)
	}
	if r.fixed || r.holders() > 0 || !arrival.After(due) || !r.isWanted(i) {
		return false
	}
	r.drop(i)
	return true
}

// isWanted heeds the reports that have come since the last review too.
func (r *Round) isWanted(i int) bool {
	state := r.peers[i].state
	return state == Expected || (state == Uploading && cmp.Or(r.upload(r.uploads(), i), Uploading) == Uploading)
}

// Admit proposes to let a dropped seat in, and reports whether that is allowed.
// It is while the membership is open, until its due time, and unless there is a finding against it.
func (r *Round) Admit(now time.Time, i int) bool {
	p := &r.peers[i]
	if p.state != Dropped || r.fixed || i >= r.seats || p.revoked || p.rejected || r.isLate(now, i) {
		return false
	}
	p.state, p.presence = Expected, Present
	if p.Known() {
		p.state = Uploading
	}
	r.retry()
	return true
}

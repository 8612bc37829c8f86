package commit

import "time"

// RoundTrips is the time for an order to reach a peer, for its bytes to reach another, and for that one to report.
const RoundTrips = 2 * time.Second

// Start sets the clock going at the first hand-in that the plan has not put ahead of the others.
func (r *Round) Start(at time.Time) {
	if !r.timed {
		r.startedAt, r.timed = at, true
	}
}

// StartEarly is for a hand-in that it has. The round is under way, but its clock stands at nothing until Start.
func (r *Round) StartEarly(now time.Time) {
	if !r.timed {
		r.startedAt = now
	}
}

// CallOff proposes to end the round without an outcome, as a contribution is being made anew, and reports whether that is allowed.
// It is once that could no longer have a whole deadline. The next round has this one's members and parts, and begins at Start.
func (r *Round) CallOff(now time.Time) bool {
	if !r.timed || !now.Add(r.deadline).After(r.LastCall()) {
		return false
	}
	r.startedAt, r.timed = now, false
	for i := range r.peers {
		r.peers[i].grace, r.peers[i].terms.Allowance = 0, 0
	}
	return true
}

// IsTimed reports whether the clock runs.
func (r *Round) IsTimed() bool { return r.timed }

// IsStarted reports whether anybody has handed in.
func (r *Round) IsStarted() bool { return !r.startedAt.IsZero() }

// StartedAt is the first hand-in, put off by any time without a leader.
func (r *Round) StartedAt() time.Time { return r.startedAt }

// Pause leaves out a time in which the leader did not run. It cannot have been paused before its last review, and a
// gap too short to notice is no pause.
func (r *Round) Pause(from, to time.Time) {
	if gap := to.Sub(latest(from, r.ledAt)); r.IsStarted() && gap > QuietAfter {
		r.startedAt, r.ledAt = r.startedAt.Add(gap), to
	}
}

// Reopen sets the clock to where it stood at a decision that has been withdrawn.
func (r *Round) Reopen(now time.Time, elapsed time.Duration) {
	r.startedAt, r.ledAt = now.Add(-elapsed), now
}

// OutOfTouch says that the leader and the stage have not heard each other until now. Nobody is late before it can say
// how far it has come.
func (r *Round) OutOfTouch(now time.Time) {
	for i := range r.peers {
		r.excuse(&r.peers[i], now)
	}
}

func (r *Round) excuse(p *peer, now time.Time) {
	if r.IsStarted() {
		p.grace = max(p.grace, now.Add(RoundTrips).Sub(r.startedAt)-r.deadline)
	}
}

// HardEnd is when the round is decided, whatever has happened. The promise is 1.5 deadlines + 5 s. A margin is kept
// for hashing the first hand-in, hearing of it, and storing the receipt.
func (r *Round) HardEnd() time.Time {
	margin := time.Second + r.deadline/50
	return r.startedAt.Add(r.deadline*3/2 + 5*time.Second - margin)
}

// LastCall is the latest that any part may arrive. A round without its sender can then still commit by the hard end.
func (r *Round) LastCall() time.Time { return r.HardEnd().Add(-max(time.Second, r.deadline/8)) }

// Due is when a member's last part must have arrived: the deadline and its allowance, but never after the last call.
func (r *Round) Due(i int) time.Time {
	if due := r.startedAt.Add(r.deadline + r.peers[i].granted()); due.Before(r.LastCall()) {
		return due
	}
	return r.LastCall()
}

func (p *peer) granted() time.Duration { return max(p.grace, p.terms.Allowance) }

func (r *Round) isLate(now time.Time, i int) bool { return r.IsStarted() && now.After(r.Due(i)) }

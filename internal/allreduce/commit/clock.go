package commit

import "time"

// RoundTrips is the time for an order to reach a peer, for its bytes to reach another, and for that one to report.
const RoundTrips = 2 * time.Second

// RecordEvery is how often a leader writes the clock to the ledger.
const RecordEvery = 500 * time.Millisecond

// Start sets the clock going at the first hand-in.
func (r *Round) Start(at time.Time) {
	if !r.IsStarted() {
		r.startedAt = at
	}
}

// IsStarted reports whether anybody has handed in.
func (r *Round) IsStarted() bool { return !r.startedAt.IsZero() }

// StartedAt is the first hand-in, put off by any time without a leader.
func (r *Round) StartedAt() time.Time { return r.startedAt }

// Skip leaves out a time in which the leader did not run.
func (r *Round) Skip(gap time.Duration) {
	if r.IsStarted() {
		r.startedAt = r.startedAt.Add(gap)
	}
}

// A Clock is how far a round has come, in a form that another machine can go on from.
type Clock struct {
	Elapsed time.Duration
	// Granted has, by member, its time beyond the deadline.
	Granted []time.Duration
}

// Clock is for the ledger.
func (r *Round) Clock(now time.Time) Clock {
	clock := Clock{Elapsed: max(0, now.Sub(r.startedAt))}
	for _, m := range r.Members {
		clock.Granted = append(clock.Granted, m.extra)
	}
	return clock
}

// ResumeClock goes on from an earlier leader's last record, which is of some age. That leader may have led until its
// next was due. The rest was time without a leader, unless it was too short to be an outage.
func (r *Round) ResumeClock(now time.Time, clock Clock, age time.Duration) {
	if age > RecordEvery+QuietAfter {
		age = RecordEvery
	}
	r.startedAt = now.Add(-clock.Elapsed - age)
	for i, granted := range clock.Granted {
		r.Members[i].extra = granted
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

// Due is when a member's last part must have arrived: the deadline, and the time for what it has had to send again.
func (r *Round) Due(i int) time.Time {
	if due := r.startedAt.Add(r.deadline + r.Members[i].extra); due.Before(r.LastCall()) {
		return due
	}
	return r.LastCall()
}

// Extend gives a member the time that it takes to send some parts again.
func (r *Round) Extend(i int, takes time.Duration) { r.Members[i].extra += takes }

// Excuse keeps a member from being late before some time, since it waits for others until then.
func (r *Round) Excuse(i int, until time.Time) {
	if r.IsStarted() {
		r.Members[i].extra = max(r.Members[i].extra, until.Sub(r.startedAt)-r.deadline)
	}
}

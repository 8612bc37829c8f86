package commit

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// RecordEvery is how often a leader writes the clock to the ledger.
const RecordEvery = 500 * time.Millisecond

// IsFixed reports whether the membership is ready to close, or closed.
func (r *Round) IsFixed() bool { return r.fixed }

// Recorded says that the ledger holds an attempt's fixed membership. Only that closes it, as it now outlives this leader.
func (r *Round) Recorded(attempt uint32) { r.closed = r.closed || (r.fixed && attempt == r.attempt) }

// IsClosed reports whether the membership would survive any one failure.
func (r *Round) IsClosed() bool { return r.closed }

// A Clock is how far a round has come, in a form that another machine can go on from.
type Clock struct {
	Elapsed time.Duration
	// Granted has, by seat, its time beyond the deadline.
	Granted []time.Duration
}

// Clock is for the ledger.
func (r *Round) Clock(now time.Time) Clock {
	clock := Clock{Elapsed: max(0, now.Sub(r.startedAt))}
	for i := range r.seats {
		clock.Granted = append(clock.Granted, r.Due(i).Sub(r.startedAt.Add(r.deadline)))
	}
	return clock
}

// ResumeClock goes on from an earlier leader's last record, which is of some age. That leader may have led until its
// next was due. The rest was time without a leader, unless it was too short to be an outage.
// Like Resume, it does nothing once this leader has reviewed the round.
func (r *Round) ResumeClock(now time.Time, clock Clock, age time.Duration) {
	if r.reviewed {
		return
	}
	if age > RecordEvery+QuietAfter {
		age = RecordEvery
	}
	r.startedAt, r.timed = now.Add(-clock.Elapsed-age), true
	for i, granted := range clock.Granted {
		r.peers[i].grace = granted
	}
}

// A Handover is the membership that a leader has left behind.
type Handover struct {
	Attempt uint32
	Seats   []Inherited
	Closed  bool
	// With a target: the codings by seat, and the result's bits.
	Codings    []allreduce.Coding
	ResultBits quantize.Bits
	// Refined says that a bound on the noise has chosen them.
	Refined bool
}

// An Inherited is one seat of a Handover.
type Inherited struct {
	allreduce.Contribution
	Dropped, Rejected bool
}

// Resume takes the round over from an earlier leader. Until the owners report, nobody is taken to owe them parts.
func (r *Round) Resume(h Handover) {
	if r.reviewed {
		return
	}
	r.attempt, r.fixed, r.closed = h.Attempt, h.Closed, h.Closed
	r.codings, r.resultBits, r.refined = slices.Clone(h.Codings), h.ResultBits, h.Refined
	for i, was := range h.Seats {
		p := &r.peers[i]
		p.Contribution, p.rejected = was.Contribution, was.Rejected
		if was.Dropped {
			p.state = Dropped
		} else if p.Known() {
			p.state = Delivered
		}
		p.unheard = h.Closed
	}
}

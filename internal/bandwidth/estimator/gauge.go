package estimator

import (
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth"
)

const (
	// A link is full when the bytes that it has fallen behind by would take this long, besides any delay that stood before.
	// It takes more to believe that it carries far less than it has, or that a path is thin.
	fullBacklog, fallenBacklog = 60 * time.Millisecond, 500 * time.Millisecond
	// It counts as full for this long afterwards.
	fullFor = 4 * time.Second
	// Flows are paced at this part of a limit, so that no queue stands.
	headroom = 0.985
	// A new limit is tried by the first of these, and by a third as much each time that it holds, down to the second.
	boldStep, leastStep = 0.3, 0.025
	// A new pace takes this long to reach the senders and show in their reports.
	settleTime = 750 * time.Millisecond
	// The rest between trials doubles, up to this, for as long as they find the same limit.
	longestRest = 16 * time.Second
)

// A sample is what all flows across one link did at one moment. Its figures are rates.
type sample struct {
	delivered float64
	// undelivered is what was offered beyond that, by the flows whose delay is put down to this link.
	undelivered float64
	queue       time.Duration
}

// A gauge holds the belief about one direction of one link. Any traffic can raise it, but only bytes that were
// offered and not delivered can lower it.
type gauge struct {
	isShared      bool    // it is a port's
	proven, limit float64 // the limit is 0 until one is found
	found         float64 // the limit as it was last found
	best          float64 // the most that it has carried, which tells a fall from a slow line
	mean, spread  float64 // of the limits found
	fullAt        time.Time
	foundAt       time.Time // when it came to have a limit
	collapsedAt   time.Time
	learntAt      time.Time // when that last rose by much
	learnt        float64   // and to what

	recent   [4]float64    // the last rates delivered, newest first
	smooth   float64       // the same over a few seconds
	standing time.Duration // the delay that it has even while it keeps up
	jam      jam
	trial    trial

	evidence // of the tick in progress
}

// A jam is a spell in which a link falls behind.
type jam struct {
	since, movedAt time.Time
	queue          time.Duration // at first
	backlog, moved float64       // in bytes
	rates          []float64     // from each delivery to the next, since a slow link has none in most samples
}

// A trial offers a link more than its limit, because a paced sender never sees that there is more.
type trial struct {
	excess float64       // which doubles at each step
	first  float64       // the first step of the next
	noise  time.Duration // the longest delay of late without one
	rest   time.Duration
	nextAt time.Time
}

// observe takes the link's next sample. A jam must last for patience to be believed.
func (g *gauge) observe(now time.Time, interval time.Duration, s sample, patience time.Duration) {
	g.recent = [4]float64{s.delivered, g.recent[0], g.recent[1], g.recent[2]}
	g.smooth += (s.delivered - g.smooth) / 8
	if rate := g.jam.observe(now, interval, s); rate > 0 && now.Sub(g.jam.since) >= patience && g.isFullAt(rate, patience) {
		g.find(now, rate)
		g.jam.backlog, g.jammedAt = 0, now
	} else if g.proven = max(g.proven, g.carried()); g.limit > 0 {
		g.limit = g.proven
	}
	if s.delivered > 0 && !g.isShared && !g.isAtLimit(s.delivered) && g.jam.backlog < s.delivered*fullBacklog.Seconds() {
		g.standing += (min(s.queue, swamped) - g.standing) / 8
	}
	g.try(now, s.queue)
	if g.best = max(g.best, g.proven); g.best > 1.2*g.learnt {
		g.learnt, g.learntAt = g.best, now
	}
}

// isFullAt reports whether a jam at some rate has left enough undelivered.
func (g *gauge) isFullAt(rate float64, patience time.Duration) bool {
	needed := fullBacklog + g.jam.queue + 3*g.standing // jitter makes the counts of bytes as rough as the delay
	if rate < 0.8*g.proven || patience == pathPatience {
		needed = fallenBacklog
	}
	return g.jam.backlog > rate*needed.Seconds() && (patience != pathPatience || g.limit > 0 || g.jam.moved >= pathBytes)
}

// carried is what the link has lately kept up. The most of many noisy figures is too high, so the mean of
// one second counts for less, and for no more than a burst of late acknowledgements could fake.
func (g *gauge) carried() float64 {
	const doubt = 0.93
	r := g.recent
	return max(g.smooth, min(doubt*(r[0]+r[1]+r[2]+r[3])/4, min(r[0]+r[1], r[2]+r[3])/2))
}

// observe returns what the link carries if it is full, or 0.
func (j *jam) observe(now time.Time, interval time.Duration, s sample) float64 {
	if j.backlog += s.undelivered * interval.Seconds(); s.queue <= crowded || j.backlog < 0 {
		*j = jam{rates: j.rates[:0]}
		return 0
	}
	if j.since.IsZero() { // the link may have fallen in the middle of this sample
		j.since, j.movedAt, j.queue = now, now, min(s.queue, swamped)
		return 0
	}
	if s.delivered == 0 {
		return 0
	}
	j.moved += s.delivered * interval.Seconds()
	latest := s.delivered * interval.Seconds() / now.Sub(j.movedAt).Seconds()
	j.rates, j.movedAt = append(j.rates[max(0, len(j.rates)-3):], latest), now
	// Far lower rates than the rest are those of a stall, or of connections that are still gathering speed.
	var sum, count float64
	for _, rate := range j.rates {
		if rate > 0.6*slices.Max(j.rates) {
			sum, count = sum+rate, count+1
		}
	}
	if rate := sum / count; count >= 2 && len(j.rates) >= 3 && s.undelivered > 0 {
		return rate
	}
	return 0
}

// find takes what the link carried while it was full.
func (g *gauge) find(now time.Time, rate float64) {
	const same, gain, slowGain = 0.1, 0.3, 0.05
	change := math.Abs(rate-g.limit) / max(rate, g.limit)
	if g.limit == 0 {
		g.foundAt = now
	}
	if rate < g.proven/4 {
		g.collapsedAt = now
	}
	if change > same {
		g.limit, g.trial = rate, trial{first: boldStep, noise: g.trial.noise, rest: time.Second}
	} else if g.trial.excess > 0 {
		g.trial.fail()
	}
	g.limit += gain * (rate - g.limit)
	if rate < g.mean/3 || rate > 3*g.mean {
		g.mean, g.spread = rate, 0
	}
	g.mean += slowGain * (rate - g.mean)
	g.spread += slowGain * (math.Abs(rate-g.mean)/g.mean - g.spread)
	g.found, g.smooth = g.limit, min(g.smooth, g.limit)
	g.proven, g.fullAt, g.trial.excess = g.limit, now, 0
	g.rest(now)
}

// try raises the pace of a link that carries most of what it may. A queue that grows ends the trial before packets
// are lost, but takes nothing from the limit.
func (g *gauge) try(now time.Time, queue time.Duration) {
	const filled, outgrown = 0.9, 1.1
	t, carried := &g.trial, (g.recent[0]+g.recent[1])/2
	if t.excess == 0 && now.Sub(g.fullAt) > settleTime {
		t.noise = max(t.noise-t.noise/16, queue)
	}
	switch {
	case t.excess > 0 && queue > 2*crowded+max(t.noise, 2*g.standing):
		t.fail()
		g.rest(now)
	case g.limit == 0 || now.Before(t.nextAt):
	case !g.isAtLimit(carried):
		t.excess = 0
	case t.excess == 0:
		if g.limit > outgrown*g.found {
			t.first = boldStep
		}
		t.excess, t.nextAt = max(leastStep, t.first, g.spread), now.Add(settleTime)
	case carried > filled*g.limit*(1+t.excess/2):
		t.excess, t.nextAt = min(1, 2*t.excess), now.Add(settleTime)
	}
}

// rest puts the next trial off. A link that has been much faster may be so again at any moment, so that one comes
// soon, and goes a quarter of the way back.
func (g *gauge) rest(now time.Time) {
	t := &g.trial
	if g.limit < 0.7*g.best {
		t.rest, t.first = min(t.rest, fullFor), max(t.first, min(boldStep, (g.best/g.limit-1)/4))
	}
	t.nextAt = now.Add(t.rest)
}

// fail ends a trial that has met the limit again.
func (t *trial) fail() {
	t.excess, t.first, t.rest = 0, t.first/3, min(max(time.Second, 2*t.rest), longestRest)
}

// doubt gives up a limit that has been far exceeded, for a link that need not exist at all.
func (g *gauge) doubt() {
	if g.proven > 1.5*g.found {
		g.limit = 0
	}
}

func (g *gauge) isFallen() bool { return g.limit > 0 && g.found < g.best/2 && g.limit < 0.85*g.best }

// isAtLimit reports whether a rate is about all that the link is known to carry.
func (g *gauge) isAtLimit(rate float64) bool { return g.limit > 0 && rate > 0.8*g.limit }

// link describes the gauge. If it has no limit yet, it is like the others, and may have twice what it has carried.
func (g *gauge) link(now time.Time, others float64, cause bandwidth.Cause) bandwidth.Link {
	if g.limit == 0 {
		return bandwidth.Link{Proven: g.proven, Likely: max(g.proven, others), Pace: max(2*g.proven, g.recent[0]+g.recent[1], others)}
	}
	if g.isFallen() && cause == bandwidth.Line {
		cause = bandwidth.Fallen
	}
	age, drain := now.Sub(g.fullAt), 0.0
	if age < settleTime {
		drain = min(0.25, g.queue.Seconds()) // what it has fallen behind by
	}
	likely, pace := g.limit, g.limit*(headroom+g.trial.excess-drain)
	if age > fullFor {
		likely = max(likely, g.mean) // a limit that wanders is not where it was last seen
	}
	if g.limit > 1.15*g.found { // the limit has gone, and the link may be as fast as it once was
		likely = max(likely, min(g.best, 2*g.limit))
	}
	return bandwidth.Link{
		Proven: g.proven, Likely: likely, Pace: max(pace, (headroom-drain)*likely),
		Limited: true, Full: age < fullFor, Collapsed: now.Sub(g.collapsedAt) < fullFor, Age: age, Cause: cause,
	}
}

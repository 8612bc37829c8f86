// Package bandwidth learns what links can carry from the traffic itself, and shares them among flows.
// It is pure. Rates are in bytes a second.
//
// A paced sender never sees spare capacity, and a slow flow has two ends. So a Gauge raises its rate until
// a queue forms, and Blame tells from all flows' delays at once in which link that queue is.
package bandwidth

import (
	"fmt"
	"log/slog"
	"math"
	"time"
)

const (
	// Least is the lowest rate that a gauge believes: 64 kbit/s.
	Least = 8e3
	// Headroom is the part of the believed rate at which flows are paced, so that no queue stands.
	Headroom = 0.985
	// A backlog is worked off in about this long, by pacing slower still, but never below leastPace.
	drainTime = 2 * time.Second
	leastPace = 0.8
	// For each sample that it lasts, up to so many, the pace falls by this much more.
	perSample, mostSamples = 0.01, 8

	// CrowdedLag is a queue too long to be noise, yet shorter than most routers' buffers.
	CrowdedLag = 15 * time.Millisecond
	// SwampedLag is more than a router's buffer: packets are being lost, and senders are falling behind.
	SwampedLag = 150 * time.Millisecond

	// A known limit is tried with small steps, and one that is new or unknown with bold ones.
	smallStep   = 0.025
	smallSteps  = 3
	doubtStep   = 0.1
	boldStep    = 0.25
	largestStep = 1.0
	// A new rate takes this long to reach the senders and show in their reports.
	settleTime = 500 * time.Millisecond
	// After finding the limit, a gauge leaves it alone for a while: longer each time that it is the same.
	shortestCalm = time.Second
	fallenCalm   = 4 * time.Second
	longestCalm  = 30 * time.Second
	windowSize   = 6
	heldSamples  = 4
)

// A Sample is what one link did during one report's interval.
type Sample struct {
	Bytes    float64
	Interval time.Duration
	// Lag is the queueing that Blame put down to this link.
	Lag time.Duration
	// Offered is the rate that flows were given, or 0 if they were running out of bytes.
	// Carrying little proves nothing unless more was offered.
	Offered float64
	// Uplink says that one pacer sends all that the link carries.
	Uplink bool
	// Ending says that the last bytes are about to leave.
	Ending bool
}

// LogValue shows the rate in Mbit/s, and the lag.
func (s Sample) LogValue() slog.Value {
	return slog.StringValue(fmt.Sprintf("%.1f/%v", 8e-6*s.Bytes/s.Interval.Seconds(), s.Lag))
}

// A Gauge holds the belief about one direction of one link.
type Gauge struct {
	rate  float64
	limit float64
	peak  float64 // the most that it was seen to carry since it was last full
	held  float64 // the same over a whole second, which no burst of late acknowledgements can fake
	found float64 // the rate at which it was last full
	usual float64 // the same, before it fell

	step, mostStep float64 // by how much the next raise tries the link
	raises         int     // since it was last full

	window           []Sample
	crowded, swamped int  // for how many samples in a row
	confirmed        bool // it was found full at the same rate twice running
	full, urged      bool
	lag              time.Duration
	brim             brim

	changedAt, leaptAt, fellAt, fullAt time.Time
	calm                               time.Duration
	calmUntil                          time.Time
}

// Guess returns a gauge that knows nothing, and so will move fast. A limit of 0 is none.
func Guess(rate, limit float64) *Gauge {
	if !(limit > 0) { // or NaN
		limit = math.Inf(1)
	}
	g := &Gauge{limit: max(1, limit), step: largestStep, mostStep: largestStep, calm: shortestCalm}
	g.set(rate)
	return g
}

// Recall returns a gauge for a link that was measured before. Only what it was proven to carry is taken as known,
// and that is no more than a lower bound unless the link was filled.
func Recall(rate, proven, limit float64, filled bool) *Gauge {
	if !(proven > 0) {
		return Guess(rate, limit)
	}
	g := Guess(min(rate, proven/Headroom), limit)
	g.peak, g.held, g.step, g.mostStep = g.rate, g.rate, boldStep, boldStep
	if filled {
		g.found, g.usual, g.step, g.mostStep = g.rate, g.rate, smallStep, doubtStep
	}
	return g
}

// Rate is what the link is believed to carry, including the raise that is being tried.
func (g *Gauge) Rate() float64 { return g.rate }

// LogValue shows the rate in Mbit/s.
func (g *Gauge) LogValue() slog.Value { return slog.Float64Value(math.Round(g.rate*8e-5) / 10) }

// Pace is what flows may put on the link now. It is less while a queue stands, the more the longer it does.
func (g *Gauge) Pace() float64 {
	if g.brim.steering {
		return min(g.rate*(1+g.brim.excess), g.limit*Headroom)
	}
	if !g.full {
		return g.rate * Headroom
	}
	return g.rate * max(leastPace, Headroom-float64(g.lag)/float64(drainTime)-perSample*float64(min(g.crowded-2, mostSamples)))
}

// PaceAtLeast is Pace, but no less than least unless the link's user has set a limit.
func (g *Gauge) PaceAtLeast(least float64) float64 {
	return max(g.Pace(), min(least, g.limit*Headroom))
}

// Doubted is how much of a wanted rate is worth trying if the belief may be wrong: no more than the link has
// ever been found to carry, and not much more than it carries while it is swamped.
func (g *Gauge) Doubted(wanted float64) float64 {
	const swampedTimes = 1.5
	if g.swamped > 0 {
		wanted = min(wanted, swampedTimes*g.rate)
	}
	if g.confirmed && !g.IsFallen() {
		wanted = min(wanted, g.rate)
	}
	return min(wanted, g.limit*Headroom)
}

// Sure is a rate to cut slices by: Rate, as far as the link has shown it. A link that is recovering from a
// fall is believed, since only a slice can give it enough to carry.
func (g *Gauge) Sure() float64 {
	switch {
	case g.peak == 0 || g.IsFallen():
		return g.rate
	case g.confirmed:
		return min(g.rate, g.peak/Headroom)
	}
	return min(g.rate, g.peak*(1+min(g.step, doubtStep)))
}

// IsFallen reports whether the link has fallen, and not yet shown that it is back to what it was.
func (g *Gauge) IsFallen() bool { return !g.fellAt.IsZero() && g.peak < 0.9*g.usual }

// Proven is what the link has been seen to carry since it last fell.
func (g *Gauge) Proven() float64 { return min(g.rate, g.peak) }

// Sustained is Proven, as far as the link kept it up for a second.
func (g *Gauge) Sustained() float64 { return min(g.Proven(), g.held) }

// Found reports whether the link has ever been full, so that Rate is not just a lower bound.
func (g *Gauge) Found() bool { return g.found > 0 }

// Backlog is the queue in front of the link, while it is full.
func (g *Gauge) Backlog() time.Duration { return g.lag }

// WasFull reports whether the link was at its limit within the last few seconds, so that Rate is no old news.
func (g *Gauge) WasFull(now time.Time) bool { return now.Sub(g.fullAt) < 2*fallenCalm }

// LeaptAt is when the belief last changed by much, either way.
func (g *Gauge) LeaptAt() time.Time { return g.leaptAt }

// FellAt is when the belief last fell by half or more.
func (g *Gauge) FellAt() time.Time { return g.fellAt }

// Try raises the belief without evidence, so that traffic tests it.
func (g *Gauge) Try(now time.Time, rate float64) {
	if rate > g.rate {
		g.set(rate)
		g.changedAt, g.step = now, max(g.step, boldStep)
		g.window, g.crowded, g.swamped, g.full, g.lag = nil, 0, 0, false, 0
	}
}

// Doubt lowers a belief that no traffic has borne out.
func (g *Gauge) Doubt(rate float64) {
	if g.peak == 0 {
		g.set(min(g.rate, rate))
	}
}

// Urge has a link that was not full lately tried in leaps: the round now waits for whatever more it can do.
func (g *Gauge) Urge(now time.Time) {
	const urgedStep = 0.5
	if !g.WasFull(now) {
		g.step, g.mostStep, g.calmUntil = max(g.step, urgedStep), max(g.mostStep, urgedStep), now
		g.urged = true
	}
}

// Probe has a link tried in the largest leaps, until Relax.
func (g *Gauge) Probe(now time.Time) {
	g.step, g.mostStep, g.calmUntil, g.urged = largestStep, largestStep, now, true
}

// Relax gives up what was left untested of an urged link's last leap. The next repair would count on it.
func (g *Gauge) Relax() {
	if g.urged && !g.IsFallen() {
		g.Settle()
	}
	g.urged = false
}

// Recover tries the rate that the link had before it fell.
func (g *Gauge) Recover(now time.Time) {
	g.Try(now, g.usual)
	g.step = smallStep
}

// Expect raises the belief to a rate that is likely, unless the link has twice been found to end below it.
func (g *Gauge) Expect(now time.Time, rate float64) {
	if !g.confirmed && !g.full && rate*0.9 > g.rate && now.After(g.calmUntil) {
		g.set(rate)
		g.changedAt, g.leaptAt = now, now
	}
}

// Settle ends the time for leaps, and gives up a raise that the traffic never came to test.
func (g *Gauge) Settle() {
	if g.peak > 0 {
		g.set(min(g.rate, max(g.found, g.peak/Headroom)))
		if g.mostStep, g.step = doubtStep, min(g.step, doubtStep); !g.Found() {
			g.mostStep, g.step = boldStep, boldStep // only a repair will ever ask more of it, and then at once
		}
	}
}

// Observe takes the link's next sample.
func (g *Gauge) Observe(now time.Time, s Sample) {
	if s.Interval <= 0 || s.Interval > 4*settleTime {
		g.window, g.crowded, g.swamped = nil, 0, 0 // the peer slept, which says nothing of its link
		return
	}
	g.window = append(g.window[max(0, len(g.window)-windowSize+1):], s)
	if len(g.window) >= heldSamples {
		g.held = max(g.held, g.carried(heldSamples))
	}
	if g.steer(now, s) {
		return
	}
	if s.Lag <= CrowdedLag || s.Offered == 0 {
		g.crowded, g.swamped, g.full, g.lag = 0, 0, false, 0
		g.raise(now)
		return
	}
	if g.crowded, g.swamped = g.crowded+1, g.swamped+1; s.Lag < SwampedLag {
		g.swamped = 0
	}
	if g.crowded >= 2 {
		g.lower(now, s.Offered)
	}
	if g.full {
		g.lag, g.fullAt = s.Lag, now
	}
}

// carried is the mean rate of the latest samples.
func (g *Gauge) carried(samples int) float64 {
	var bytes, seconds float64
	for _, s := range g.window[max(0, len(g.window)-samples):] {
		bytes, seconds = bytes+s.Bytes, seconds+s.Interval.Seconds()
	}
	return bytes / seconds
}

// lower believes what a full link carried. A queue on a link that carries much less than it has before is
// a burst or somebody else's, unless it is long and lasts.
func (g *Gauge) lower(now time.Time, offered float64) {
	const noise = 0.85
	recent := g.carried(2)
	switch expected := min(g.peak, g.Pace()); {
	case recent < noise*expected:
		if recent > 0 && ((g.swamped >= 4 && recent < 0.95*offered) || (g.swamped >= 2 && recent < 0.4*min(expected, offered))) {
			g.find(now, recent)
		}
	case !g.full:
		g.find(now, min(g.rate, max(recent, g.carried(g.crowded+1), min(g.peak, recent/0.95))))
	default:
		// Noise can hide what a link carries, but hardly invent it.
		gap, gain := g.carried(g.crowded)-g.rate, 0.1
		if gap > 0 {
			gain = 0.5
		}
		g.set(g.rate + gain*gap)
		g.peak, g.found, g.calmUntil = g.rate, g.rate, now.Add(g.calm)
	}
}

// find takes a rate as the link's limit, and decides when and how to try it again.
func (g *Gauge) find(now time.Time, rate float64) {
	const same = 0.93
	// A link that was never full has no usual rate but what it has carried, and it may fall in several steps.
	if rate < 0.7*g.peak {
		g.usual = max(g.usual, g.peak)
	}
	if rate < g.peak/2 || (rate < g.usual/2 && !g.IsFallen()) {
		g.fellAt = now
	}
	if rate < 0.8*g.rate {
		g.leaptAt = now
	}
	g.confirmed = min(rate, g.found) > same*max(rate, g.found)
	switch {
	case rate < 0.7*g.usual:
		// It has been much faster, and may be again at any moment.
		g.step, g.mostStep, g.calm = doubtStep, largestStep, min(2*g.calm, fallenCalm)
		if !g.confirmed {
			g.calm = shortestCalm
		}
	case g.confirmed:
		g.mostStep = doubtStep
		g.step, g.calm, g.usual = smallStep, min(4*g.calm, longestCalm), rate
	default:
		g.step, g.calm, g.usual = doubtStep, shortestCalm, max(g.usual, rate)
	}
	g.set(rate)
	g.peak, g.held, g.found, g.full, g.raises = g.rate, g.rate, g.rate, true, 0
	g.changedAt, g.calmUntil = now, now.Add(g.calm)
}

// raise tries a little more on a link that carries all it is given, and soon much more if that works.
func (g *Gauge) raise(now time.Time) {
	samples, filled, wait := 3, 0.95, 2*settleTime
	if g.step >= boldStep {
		samples, filled, wait = 1, 0.8, settleTime
	} else if g.step >= doubtStep && g.mostStep > doubtStep && !g.confirmed {
		filled = 0.85 // flows whose other ends are full too never quite use what they are given
	}
	if len(g.window) == windowSize {
		g.peak = max(g.peak, min(g.carried(windowSize), g.rate))
	}
	const clearly = 1.5
	if len(g.window) >= 2 && min(g.carried(1), g.carried(2)) > clearly*g.rate && (g.IsFallen() || !g.confirmed) {
		g.set(g.carried(2)) // it was sent more than it was believed to carry, and carried it
		g.peak, g.confirmed, g.calmUntil, g.step = g.rate, false, now, largestStep
	}
	carried, before := g.carried(samples), g.rate
	if len(g.window) < samples || carried < filled*g.Pace() || now.Sub(g.changedAt) < wait || now.Before(g.calmUntil) {
		return
	}
	g.peak = max(g.peak, min(carried, before))
	g.confirmed = g.confirmed && g.peak < g.found*(1+doubtStep/2)
	next := max(before, min(carried/min(Headroom, filled+0.05), before)*(1+g.step))
	if g.raises++; g.step > smallStep || g.raises >= smallSteps {
		g.step = min(2*g.step, g.mostStep)
	}
	if before < g.usual*0.9 && next > g.usual {
		next, g.step, g.mostStep, g.raises = g.usual, smallStep, doubtStep, 0 // stop first where the limit used to be
	}
	g.set(next)
	if g.changedAt = now; g.rate > before*(1+1.5*doubtStep) {
		g.leaptAt = now
	}
}

func (g *Gauge) set(rate float64) {
	const most = 1e11
	if !(rate > Least) {
		rate = Least
	}
	g.rate = min(rate, g.limit, most)
}

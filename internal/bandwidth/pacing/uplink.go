package pacing

import (
	"cmp"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth"
)

// A sender steers its own uplink, since it has the evidence first. It speeds up until a short queue stands, so that
// the line is never idle. Bytes that go undelivered set the rate back to what the line carries. A delay alone only
// trims the pace, and is put to a test: if sending less brings no more bytes out than go in, the queue is not ours.
// Then it is jitter or a longer route, and is ignored.

const (
	// The budget is at least so many frames or packets a second, or most samples would have none. Below that, TCP must do.
	leastFrames, leastPackets = 8, 20
	packetBytes               = 1500
	// The queue to hold, in seconds, on a line whose delay is steady. It is longer than a busy receiver's delays.
	shortQueue = 0.012
	// Jitter that keeps packets in order adds a delay that grows with the rate, but seldom by more than this.
	mostJitter = 0.03
	// A line that delivers less than this part of what it is offered is full.
	keepingUp = 0.88
	// A sender that spends less than this part of its budget has had little to send.
	busy = 0.7
	// Bytes that are overdue by this many seconds are in trouble.
	lossWait = 0.1
	// A queue is tested by trimming this much. At most twice as much is ever trimmed.
	testTrim = 0.15
)

// A Sample is what an uplink did in one interval. Its figures are rates.
type Sample struct {
	Interval                 time.Duration
	Offered, Delivered, Lost float64
	// In seconds, and common to most flows: the queueing in the network, and how long their oldest bytes are overdue.
	Queue, Waited float64
	// Spent is the part of its budget that the sender had bytes and room for.
	Spent float64
	// Witnessed says that it had several flows, and AllLose that most of them have lost packets of late.
	Witnessed, AllLose bool
}

// An Uplink is one sender's belief about its own line.
type Uplink struct {
	// Yields makes it give way to other traffic, and not take a fair share.
	Yields     bool
	FrameBytes int
	// CanDrip says that the connections will keep to the sender's DripRate.
	CanDrip bool
	// Confirmed says that the conductor, which sees all links, agrees that it is this one that has been full.
	Confirmed bool
	// Least is what the deadline needs of it, and Best the most that the conductor has seen it carry.
	Least, Best float64

	rate, usual float64 // what it carries for us now, and when it is ours alone
	budget      float64
	limit       float64 // what it carried when it was last full beyond doubt
	hope        float64 // that it has more again, which falls each time that it meets the same limit
	step        float64 // by which the rate grows
	trim        float64
	trimmed     int // samples in a row

	// In seconds: the lag that is no queue of ours, the same when the line is ours alone, and how much it jumps about.
	base, calm, noise float64
	lastRise          float64

	window    []Sample // the last few, while the line is busy
	fullAt    time.Time
	household household
	cruise    cruise
}

// Raise has the rate begin at no less than the line is known to carry.
func (u *Uplink) Raise(rate float64) {
	if u.rate == 0 {
		u.step, u.hope = 1, 1
	}
	if rate > u.rate && !u.IsShared() {
		u.rate, u.budget, u.trim = rate, rate, 0
	}
}

// Budget is what may be put on the line now.
func (u *Uplink) Budget() float64 { return max(u.leastRate(), u.budget) }

func (u *Uplink) leastRate() float64 {
	frames := float64(leastFrames * u.FrameBytes)
	if u.CanDrip { // but not below what the deadline needs: behind other traffic's queue, the rate would only spiral down
		return max(leastPackets*packetBytes, min(frames, u.Least))
	}
	return frames
}

// IsShared reports whether other traffic takes its share of the line.
func (u *Uplink) IsShared() bool { return !u.household.until.IsZero() }

// IsFull reports whether the line holds the sender back.
func (u *Uplink) IsFull(now time.Time) bool {
	const lately = 3 * time.Second
	return len(u.window) > 1 && u.window[len(u.window)-1].Spent > keepingUp && u.step < testTrim && now.Sub(u.fullAt) < lately
}

// wasFull reports whether it has been beyond doubt, and the rate has not outgrown that.
func (u *Uplink) wasFull() bool { return u.rate < 2*u.limit }

// LogValue shows rates in Mbit/s, and delays in ms.
func (u *Uplink) LogValue() slog.Value {
	var last Sample
	if len(u.window) > 0 {
		last = u.window[len(u.window)-1]
	}
	return slog.StringValue(fmt.Sprintf("delivered %.3g of %.3g, lost %.3g, waited %.0f, lag %.0f over %.0f±%.0f, budget %.3g of %.3g, usually %.3g, shared %v, cruising %v",
		8e-6*last.Delivered, 8e-6*last.Offered, 8e-6*last.Lost, 1e3*last.Waited, 1e3*last.Queue, 1e3*u.base, 1e3*u.noise, 8e-6*u.budget, 8e-6*u.rate, 8e-6*u.usual, u.IsShared(), u.cruise.isOn))
}

// mean is over the latest samples.
func (u *Uplink) mean(samples int) (offered, delivered float64) {
	latest := u.window[max(0, len(u.window)-samples):]
	for _, s := range latest {
		offered, delivered = offered+s.Offered, delivered+s.Delivered
	}
	return offered / float64(len(latest)), delivered / float64(len(latest))
}

// Observe takes the next sample.
func (u *Uplink) Observe(now time.Time, s Sample) {
	u.cruise.isOn = false
	u.steer(now, s)
	if isClear := s.Waited < u.base+lossWait && s.Spent > busy; isClear && u.Budget() < u.boldUpTo() {
		u.budget = min(u.boldUpTo(), 2*u.Budget())
		u.rate, u.step, u.trim = max(u.rate, u.budget), 1, 0
	}
}

// boldUpTo is the rate up to which the budget doubles whenever no bytes are overdue, whatever the delay. Below what the
// deadline needs, caution would cost a place in the round. And a deep fall may have been a stall, until it is met again.
func (u *Uplink) boldUpTo() float64 {
	if u.hope < 1 || u.IsShared() {
		return u.Least
	}
	return max(u.Least, u.usual/4)
}

func (u *Uplink) steer(now time.Time, s Sample) {
	const windowSamples, leastHope = 4, 0.05
	behind := s.Witnessed && s.Waited > lossWait && s.Delivered < keepingUp*s.Offered
	if s.Delivered == 0 || (s.Spent < busy && !behind) {
		u.window, u.trimmed = u.window[:0], 0 // a stall, or a sender with little to send, says nothing of the line
		return
	}
	if s.Queue > lossWait && !slices.ContainsFunc(u.window, func(was Sample) bool { return 3*was.Delivered >= s.Delivered }) {
		u.window = nil // its first bytes were still in the queue, which may be several samples long
	}
	u.window = append(u.window[max(0, len(u.window)+1-windowSamples):], s)
	if len(u.window) == 1 {
		return // connections that have been idle are still gathering speed
	}
	last := u.window[len(u.window)-2]
	u.rate = max(u.rate, u.leastRate(), min(s.Delivered, last.Delivered)/2) // even amid losses
	u.noteLag(s.Queue, last.Queue)
	offered, delivered := u.mean(2)
	losing := u.isLosing(delivered)
	if losing { // the buffer holds no more than this, however rough the line has seemed
		u.noise = min(u.noise, max(0, s.Queue-u.base)/20+u.noise/2)
	}
	target := max(shortQueue, 5*u.noise)
	if u.IsShared() {
		u.share(now, s, delivered, target)
		return
	}
	// After a loss, acknowledgements come in heaps.
	if len(u.window) == windowSamples && !slices.ContainsFunc(u.window, func(s Sample) bool { return s.Lost > 2*bandwidth.SomeLoss*delivered }) {
		const caution, forget = 0.97, 0.0005
		offered, delivered := u.mean(windowSamples)
		u.rate, u.usual = max(u.rate, caution*delivered), max(u.usual*(1-forget), min(offered, delivered))
	}
	if u.cruise.isOn = u.mayCruise(s); u.cruise.isOn {
		u.holdCourse(now, s)
		return
	}
	u.cruise.carried = 0
	// Connections that are gathering speed fall behind too, but they lose nothing and make no queue.
	atLimit := math.Abs(delivered-u.limit) < (1-keepingUp)*u.limit
	surelyFull := losing || s.Queue-u.base > target+mostJitter || (atLimit && delivered < keepingUp*offered && s.Queue-u.base > shortQueue)
	carried := u.carried()
	fallsBehind := surelyFull && carried+u.frameRate(s) < keepingUp*min(offered, s.Offered)
	if surelyFull && !atLimit {
		u.hope = 1
	} else if (fallsBehind || losing) && u.step > 0 {
		u.hope = max(u.hope/3, leastHope)
	}
	if fallsBehind {
		u.rate, u.step, u.trim, u.trimmed, u.fullAt = min(u.rate, carried), 0, max(u.trim, testTrim/3), 0, now
	}
	if surelyFull {
		_, steady := u.mean(windowSamples)
		u.limit = max(steady, delivered)
	} else {
		target += u.doubt()
	}
	switch {
	case losing: // a queue that can grow no longer, or a policer's none, does not say by how much the rate is too high
		u.rate, u.step, u.trim, u.fullAt = min(u.rate, max(u.limit, keepingUp*u.rate)), 0, max(u.trim, testTrim/3), now
	case s.Queue-u.base > target:
		u.drain(now, s, target, carried)
	default:
		u.grow(s, target)
	}
	u.listen(now, s, target)
	// What is too much or too little in the queue is made up within a second.
	u.budget = u.rate * max(1-2*testTrim, 1-u.trim+target+u.base-s.Queue)
}

// carried is what the line has moved of late. Behind a long queue acknowledgements come late and in heaps, and each lull
// would pass for a fall. But a line that really falls behind adds as much to the delay. See journal/262-behind-a-household.md.
func (u *Uplink) carried() float64 {
	offered, delivered := u.mean(2)
	latest := u.window[max(0, len(u.window)-3):]
	first, s := latest[0], latest[len(latest)-1]
	if first.Queue < lossWait {
		return delivered
	}
	growth := (max(s.Queue, s.Waited) - first.Queue) / (float64(len(latest)-1) * s.Interval.Seconds())
	return max(delivered, offered*(1-max(0, growth)))
}

// frameRate is by how much one frame more or less changes a sample. On a line that always drips, that is one packet.
func (u *Uplink) frameRate(s Sample) float64 {
	bytes := float64(u.FrameBytes)
	if u.drips(max(u.rate, u.usual, u.Best)) {
		bytes = packetBytes
	}
	return bytes / s.Interval.Seconds()
}

// isLosing reports whether this line drops packets for being full. A burst of noise is soon over, and the losses
// of other links hold up only some flows.
func (u *Uplink) isLosing(delivered float64) bool {
	least := func(samples int) float64 {
		if len(u.window) < samples {
			return 0
		}
		return slices.MinFunc(u.window[len(u.window)-samples:], func(a, b Sample) int { return cmp.Compare(a.Lost, b.Lost) }).Lost
	}
	s := u.window[len(u.window)-1]
	return max(least(3), least(2)/4) > bandwidth.SomeLoss*delivered && (s.AllLose || s.Waited > lossWait || s.Queue-u.base > shortQueue)
}

// doubt is how much more delay it takes to believe in a queue, the further the rate is from the line's limit.
func (u *Uplink) doubt() float64 {
	const near, far = 0.08, 0.2
	off := math.Abs(u.rate-u.limit) / max(u.rate, u.limit)
	return mostJitter * min(1, max(0, off-near)/(far-near))
}

// noteLag counts as noise only a change that is undone at once. A queue grows and shrinks steadily. One low sample is
// no new base either: it may have had a frame of a flow with a shorter route than the rest.
func (u *Uplink) noteLag(lag, last float64) {
	rise, jump := lag-last, 0.0
	if rise*u.lastRise < 0 {
		jump = min(math.Abs(rise), math.Abs(u.lastRise), 2*u.noise+shortQueue)
	}
	u.noise, u.lastRise, u.base = u.noise+(2*jump-u.noise)/16, rise, min(u.base, max(lag, last))
}

// grow speeds up ever faster. It begins the more boldly, the rougher the line is, and the more it has carried before.
func (u *Uplink) grow(s Sample, target float64) {
	u.rate *= 1 - min(u.trim, testTrim/2)/2 // the queue has gone, so it was ours
	u.trim, u.trimmed = 0, 0
	if s.Delivered > keepingUp*u.usual {
		u.calm = u.base
	}
	if s.Spent+u.window[len(u.window)-2].Spent < 2*0.95 {
		return // a budget that is not used up has not been put to the test
	}
	faster := 1.1 + 1.2*min(1, max(0, 1-(s.Queue-u.base)/(0.6*target))) // the emptier the queue
	u.step = min(1, max(faster*u.step, 0.0004+(target-shortQueue)/4+u.hope*max(0, 0.95-u.rate/max(u.usual, u.rate))/15))
	if !u.Confirmed {
		u.step = max(u.step, testTrim/2)
	}
	// A step shows in the queue only two samples later. Near the limit, a bold one has overflowed the buffer by then.
	if near, gentle := 0.06, 0.015; math.Abs(u.rate-u.limit) < near*u.limit {
		u.step = min(u.step, gentle)
	}
	next := max(u.rate, min(u.rate*(1+u.step), (1.5+2*u.step)*s.Delivered))
	if u.Confirmed && u.rate < 0.97*u.usual && next > 0.97*u.usual {
		next, u.step = 0.97*u.usual, u.step/16 // stop first where the limit used to be
	}
	u.rate = next
}

// drain trims the pace ever more, until the queue goes or has been shown not to be ours.
func (u *Uplink) drain(now time.Time, s Sample, target, carried float64) {
	if u.step > 0 { // the last few steps were too many
		_, steady := u.mean(4)
		u.rate = min(u.rate, max(0.99*carried, steady, u.rate/(1+3*u.step)))
	}
	u.step, u.trimmed, u.fullAt = 0, u.trimmed+1, now
	u.trim = min(2*testTrim, u.trim+(s.Queue-u.base-target)*s.Interval.Seconds()/2+0.001*float64(u.trimmed))
	offered, delivered := u.mean(3)
	if u.trimmed < 4 || offered > (1-testTrim)*u.rate || delivered > offered+(u.rate-offered)/3 {
		return
	}
	if u.drips(u.rate) {
		target = cruiseQueue / 2 // or what is left would pass for its own queue
	}
	u.base, u.trim, u.trimmed = s.Queue-target/2, 0, 0
}

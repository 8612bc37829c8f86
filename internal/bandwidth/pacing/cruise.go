package pacing

import (
	"cmp"
	"time"
)

// The buffer of a line that drips holds a few packets, so its whole queue is shorter than what other lines ignore as jitter.
// Any search for the limit overflows it, and a burst of losses costs seconds. So once the limit is known such a sender
// cruises: it moves its rate by a fraction of a percent, for as long as that keeps the queue in sight.

const (
	// The queue to hold, in seconds: some, and room for two more packets.
	cruiseQueue = 0.004
	// Each second, the rate changes by this much of the seconds by which the queue is off.
	cruiseGain = 0.6
	// A sample with a loss, and a queue to explain it, takes this much off the rate.
	cruiseCut = 0.01
	// Each second without a queue adds this much to the next second's growth. After so many, the limit has gone.
	cruiseHaste, longestLull = 0.006, 5 * time.Second
	// A queue that will not go may be a longer route, or other traffic.
	longestJam = 2 * time.Second
	// What is lost at the line's own buffer wastes none of it, and a cut does. So the rate stays above this part of
	// what the line has carried in the last seconds.
	cruiseFloor, cruiseMemory = 0.985, 4 * time.Second
)

// A cruise is the state of that.
type cruise struct {
	isOn    bool
	lull    time.Duration // for which there has been no queue
	jam     time.Duration // or far too much of one
	carried float64
}

// IsCruising reports whether the line is slow, full and steady.
func (u *Uplink) IsCruising() bool { return u.cruise.isOn }

// drips reports whether a frame at some rate would take too long to be sent at once.
func (u *Uplink) drips(rate float64) bool {
	const longestFrameS = 0.03
	return u.CanDrip && rate*longestFrameS < float64(u.FrameBytes)
}

func (u *Uplink) cruiseQueue() float64 { return max(cruiseQueue, 1.5*u.noise) }

func (u *Uplink) mayCruise(s Sample) bool {
	isKnown := u.Confirmed && u.drips(u.rate) && u.rate > keepingUp*u.usual && keepingUp*u.rate < u.usual
	isCalm := s.Queue-u.base < shortQueue+mostJitter && s.Waited < 5*lossWait && u.noise < shortQueue/2
	if u.cruise.lull += s.Interval; s.Queue-u.base > u.cruiseQueue()/2 || s.Lost > 0 {
		u.cruise.lull = 0
	}
	if u.cruise.jam += s.Interval; s.Queue-u.base < u.cruiseQueue()+shortQueue {
		u.cruise.jam = 0
	}
	return isKnown && isCalm && u.cruise.lull < longestLull && u.cruise.jam < longestJam
}

func (u *Uplink) holdCourse(now time.Time, s Sample) {
	c, off := &u.cruise, u.cruiseQueue()-(s.Queue-u.base)
	c.carried = cmp.Or(c.carried, u.rate)
	c.carried += (s.Delivered - c.carried) * min(1, s.Interval.Seconds()/cruiseMemory.Seconds())
	haste := cruiseHaste + max(0, cruiseFloor-u.rate/u.usual)/2
	change := (cruiseGain*max(off, -2*cruiseQueue) + haste*c.lull.Seconds()) * s.Interval.Seconds()
	if s.Spent < keepingUp {
		change = min(0, change) // a budget that is not used up has not been put to the test
	}
	if s.Lost > 0 && off < 0 {
		change -= cruiseCut
	}
	u.rate = max(u.rate*(1+change), min(u.rate, cruiseFloor*c.carried))
	resent := min(s.Lost, u.rate/5) // by TCP, which does not wait for the drip
	u.budget, u.limit, u.fullAt = u.rate*(1+off)-resent, u.rate, now
	u.step, u.trim, u.trimmed = 0, 0, 0
}

// Package watchdog notices work that should have ended and has not. It shares no lock with the work that it watches.
package watchdog

import (
	"math"
	"sync"
	"time"
)

// LookEvery is how often Look should be called. Time is counted in looks, so a pause of the whole process is nobody's fault.
const LookEvery = 100 * time.Millisecond

// A Duty is a kind of work, and the time that it may take.
type Duty struct {
	Name     string
	Patience time.Duration
}

// Work that ends was only slow, and a successor would have the same to do. So a duty gets twice the time that it has
// lately needed, up to so many times its patience. What it has needed counts for half after each halfLife.
const (
	mostSlack = 16
	halfLife  = 10 * time.Minute
)

// A Watchdog is safe for concurrent use, and its zero value is ready.
type Watchdog struct {
	mu     sync.Mutex
	open   map[*Duty]time.Duration // how long each has taken
	needed map[Duty]time.Duration
}

// Begin watches one piece of work until end is called.
func (w *Watchdog) Begin(duty Duty) (end func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.open == nil {
		w.open, w.needed = map[*Duty]time.Duration{}, map[Duty]time.Duration{}
	}
	w.open[&duty] = 0
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.needed[duty] = max(w.needed[duty], min(w.open[&duty], mostSlack*duty.Patience/2))
		delete(w.open, &duty)
	}
}

// Allows is how long a duty may now take before it is overdue.
func (w *Watchdog) Allows(duty Duty) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.allows(duty)
}

func (w *Watchdog) allows(duty Duty) time.Duration { return max(duty.Patience, 2*w.needed[duty]) }

// IsHopeless reports whether work that has used so much of its time will never end. A restart forgets what has been needed.
// So after one, all work gets the most that any could have earned, or what is only slow would never get to show that.
func IsHopeless(used float64, hasRestarted bool) bool {
	const hopeless = 4
	if hasRestarted {
		return used > hopeless*mostSlack
	}
	return used > hopeless
}

// Look returns the duty that has used most of its time, and how much. Above 1, it is overdue.
func (w *Watchdog) Look() (worst Duty, used float64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for duty, needed := range w.needed {
		w.needed[duty] = time.Duration(float64(needed) * math.Exp2(-float64(LookEvery)/float64(halfLife)))
	}
	for duty := range w.open {
		w.open[duty] += LookEvery
		if part := float64(w.open[duty]) / float64(w.allows(*duty)); part > used {
			worst, used = *duty, part
		}
	}
	return worst, used
}

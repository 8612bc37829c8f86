// Package watchdog notices work that should have ended and has not. It shares no lock with the work that it watches.
package watchdog

import (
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

// A Watchdog is safe for concurrent use, and its zero value is ready.
type Watchdog struct {
	mu   sync.Mutex
	open map[*Duty]time.Duration // how long each has taken
}

// Begin watches one piece of work until end is called.
func (w *Watchdog) Begin(duty Duty) (end func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.open == nil {
		w.open = map[*Duty]time.Duration{}
	}
	w.open[&duty] = 0
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.open, &duty)
	}
}

// Look returns the duty that has used most of its patience, and how much. Above 1, it is overdue.
func (w *Watchdog) Look() (worst Duty, used float64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for duty := range w.open {
		w.open[duty] += LookEvery
		if part := float64(w.open[duty]) / float64(duty.Patience); part > used {
			worst, used = *duty, part
		}
	}
	return worst, used
}

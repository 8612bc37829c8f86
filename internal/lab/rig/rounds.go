package rig

import (
	"context"
	"sync"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

// A round is what trainers know of the step that they should hand in.
type round struct {
	step   uint64
	opened time.Time
	flaws  map[int]scenario.Flaw
	// last is set when no round will follow, and over is closed when the round is replaced.
	last bool
	over chan struct{}
}

// rounds holds the current round. That of step 0 is the time before the first.
type rounds struct {
	mu  sync.Mutex
	now round
}

func newRounds() *rounds { return &rounds{now: round{over: make(chan struct{})}} }

func (all *rounds) current() round {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.now
}

func (all *rounds) open(step uint64, flaws map[int]scenario.Flaw) {
	all.replace(round{step: step, opened: time.Now(), flaws: flaws})
}

func (all *rounds) close() { all.replace(round{step: all.current().step, last: true}) }

func (all *rounds) replace(next round) {
	all.mu.Lock()
	defer all.mu.Unlock()
	close(all.now.over)
	next.over = make(chan struct{})
	all.now = next
}

// after waits for a round later than step, and reports false if none will come.
func (all *rounds) after(ctx context.Context, step uint64) (round, bool) {
	for ctx.Err() == nil {
		now := all.current()
		if now.last || now.step > step {
			return now, !now.last
		}
		select {
		case <-now.over:
		case <-ctx.Done():
		}
	}
	return round{}, false
}

func (r round) isOver() bool {
	select {
	case <-r.over:
		return true
	default:
		return false
	}
}

// sleep waits for d, or until the round is over.
func (r round) sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-r.over:
	case <-ctx.Done():
	}
}

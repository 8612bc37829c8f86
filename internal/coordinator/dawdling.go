package coordinator

import (
	"errors"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// The watchdog passes a conductor that keeps turning, whatever comes of it. But no volunteer can keep a round open
// beyond its hard end, so a conductor that does is at fault itself.

var errDawdled = errors.New("the conductor decided nothing")

// A dawdling times the open rounds of one term. It does no I/O, and counts time in looks.
type dawdling map[int]openRound

type openRound struct {
	step   uint64
	lasted time.Duration
}

// look reports whether a round has been open for twice its hard end.
func (d dawdling) look(passed, deadline time.Duration, glance *pb.Glance) (overdue bool) {
	for i, stage := range glance.Stages {
		round := d[i]
		if round.step != stage.Step || stage.ElapsedMs == nil || stage.PipingMs != nil || stage.Early || stage.Unheard || stage.Decided {
			round = openRound{step: stage.Step}
		} else {
			round.lasted += passed
		}
		d[i], overdue = round, overdue || round.lasted > 3*deadline+10*time.Second
	}
	return overdue
}

// replaceIfDawdling is given the conductor's latest glance, under the lock. A lone coordinator begins a new term, with a new conductor.
func (w *watcher) replaceIfDawdling(t *term, every time.Duration, glance *pb.Glance) {
	if t.dawdling.look(every, t.deadline, glance) {
		go w.log.Error("the conductor has left a round open far beyond its hard end, and is replaced; please report this")
		t.end(errDawdled)
		go w.ledger.Resign()
	}
}

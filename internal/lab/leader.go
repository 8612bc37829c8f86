package lab

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/cast"
	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/wait"
)

// watchLeader records each change of leader, since time without one does not count towards a round's hard end.
// A coordinator that hears no peer leads nobody, whatever it thinks.
func (d *director) watchLeader() {
	const interval = 100 * time.Millisecond
	for last := "unknown"; wait.For(d.faults.ctx, interval); {
		leader, candidates := "", d.coordinatorsUnless(cast.Strikes.Paused)
		statuses := d.askCoordinators(candidates)
		// Of a deposed leader and its successor, the one with more peers counts.
		slices.SortFunc(candidates, func(a, b int) int { return statuses[b].Peers - statuses[a].Peers })
		if len(candidates) > 0 && statuses[candidates[0]].Peers > 0 {
			leader = d.cast[candidates[0]].Name
		}
		if leader != last {
			d.record.Write(history.Event{Kind: history.Leader, Name: leader})
			last = leader
		}
	}
}

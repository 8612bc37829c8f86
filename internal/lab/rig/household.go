package rig

import (
	"context"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/cast"
	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/lab/wait"
)

// sampleEvery is short enough to tell the part of a round in which a peer sends from the rest.
const sampleEvery = 250 * time.Millisecond

// compete starts a strike's competing flow in the house of one process. It ends with the strike, or with the
// process.
func (r *Rig) compete(strike cast.Strike, p *process) error {
	down := strike.Fault.Direction == scenario.Down
	flow, err := r.network.Compete(p.host, down, string(strike.Fault.Congestion))
	if err != nil {
		return err
	}
	ownTrains := func() uint64 {
		usage := r.network.Usage(p.host)
		if down {
			return usage.FullDown
		}
		return usage.FullUp
	}
	ctx, stop := context.WithCancel(p.ctx)
	r.onUndo(strike, stop)
	r.tasks.Go(func() {
		defer flow.Stop()
		since, bytes, trains := history.NowS(), flow.Bytes(), ownTrains()
		for wait.For(ctx, sampleEvery) {
			now, bytesNow, trainsNow := history.NowS(), flow.Bytes(), ownTrains()
			r.tell(history.Event{
				Kind: history.Competed, AtS: now, Name: r.Cast[p.host].Name, FaultID: strike.ID,
				ForS: now - since, Bytes: bytesNow - bytes, Contested: trainsNow > trains,
			})
			since, bytes, trains = now, bytesNow, trainsNow
		}
	})
	return nil
}

// competeAgain gives a host that has been restarted the flows that are still in force.
func (r *Rig) competeAgain(host int) error {
	for _, strike := range r.inForce() {
		if strike.Fault.Do == scenario.Compete && slices.Contains(strike.Hit, host) {
			if err := r.compete(strike, r.processesOf([]int{host})[0]); err != nil {
				return err
			}
		}
	}
	return nil
}

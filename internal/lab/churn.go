package lab

import (
	"math/rand/v2"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/cast"
	"github.com/commonweal/swarmweave/internal/lab/rig"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/lab/wait"
)

// A place is an entry on a machine. A replacement takes that of the dead, so no machine's load grows.
type place struct {
	entry   string
	machine int
}

func placeOf(h cast.Host) place { return place{h.Entry, h.Machine} }

// churn kills or dismisses peers at random times, and starts a spare for each.
func (d *director) churn() {
	perS := d.Scenario.Churn.PercentPerMinute / 100 / 60 * float64(len(d.cast.JoiningAt(1)))
	spares := map[place][]int{}
	for _, host := range d.cast.With(cast.Spare) {
		spares[placeOf(d.cast[host])] = append(spares[placeOf(d.cast[host])], host)
	}
	random := rand.New(rand.NewPCG(d.Scenario.Seed, uint64(len(d.Scenario.Faults))))
	for next := time.Now(); perS > 0; {
		next = next.Add(scenario.Seconds(random.ExpFloat64() / perS))
		if !wait.For(d.faults.ctx, time.Until(next)) {
			return
		}
		d.replaceOne(spares, rand.New(rand.NewPCG(random.Uint64(), 0)))
	}
}

func (d *director) replaceOne(spares map[place][]int, random *rand.Rand) {
	d.faults.turn.Lock()
	defer d.faults.turn.Unlock()
	seen := d.sightings()
	for i, host := range d.cast {
		seen[i].Running = seen[i].Running && len(spares[placeOf(host)]) > 0
	}
	hit := d.cast.Pick(scenario.Target{Kind: scenario.TargetAny}, seen, random)
	d.mu.Lock()
	fault := scenario.Fault{Round: int(d.round.step), Do: scenario.Kill, Who: "churn"}
	d.mu.Unlock()
	if 100*random.Float64() < d.Scenario.Churn.PolitePercent {
		fault.Do = scenario.Leave
	}
	for _, victim := range d.strike(cast.Strike{Fault: fault, Hit: hit}).Hit {
		vacant := placeOf(d.cast[victim])
		d.order(rig.Order{Verb: rig.Join, Hosts: spares[vacant][:1], Invite: d.invite})
		spares[vacant] = spares[vacant][1:]
	}
}

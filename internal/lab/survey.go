package lab

import (
	"slices"
	"sync"
	"time"

	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/lab/cast"
	"github.com/commonweal/swarmweave/internal/lab/rig"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/lab/wait"
)

// A fault such as `largest-owner` finds its victims by what the lab last saw of each host.

func (d *director) sightings() []cast.Sighting {
	d.mu.Lock()
	defer d.mu.Unlock()
	seen := slices.Clone(d.seen)
	for host, count := range d.finished.last(d.round.lastDecided()) {
		seen[host].Finished = count
	}
	return seen
}

// finished counts the microbatches of each step, by host.
type finished map[uint64]map[int]int

func (f finished) add(step uint64, host, count int) {
	if count == 0 {
		return
	}
	if f[step] == nil {
		f[step] = map[int]int{}
	}
	f[step][host] += count
}

// last passes over any steps that aborted before a microbatch was finished.
func (f finished) last(decided uint64) map[int]int {
	for decided > 0 && f[decided] == nil {
		decided--
	}
	return f[decided]
}

// survey takes each who apart, and asks the swarm what is needed to resolve it.
func (d *director) survey(whos ...scenario.Who) (targets []scenario.Target) {
	for _, who := range whos {
		target, _ := d.Scenario.Target(who) // the scenario is valid, and an empty `from` is not used
		targets = append(targets, target)
		switch target.Kind {
		case scenario.TargetLargestOwner, scenario.TargetStage:
			d.surveyPeers()
		case scenario.TargetLeader:
			const election = 10 * time.Second
			wait.Until(d.faults.ctx, election, d.surveyCoordinators)
		default:
		}
	}
	return targets
}

func (d *director) surveyPeers() {
	statuses := d.order(rig.Order{Verb: rig.Look})
	d.mu.Lock()
	defer d.mu.Unlock()
	for host := range d.seen {
		status, answered := statuses[host]
		d.seen[host].Share = status.Share
		if answered {
			d.seen[host].Stage = status.Stage
		}
	}
}

// surveyCoordinators reports whether one leads.
func (d *director) surveyCoordinators() bool {
	statuses := d.askCoordinators(d.coordinatorsUnless(cast.Strikes.Paused))
	d.mu.Lock()
	defer d.mu.Unlock()
	for host, status := range statuses {
		d.seen[host].Leading, d.seen[host].Connected = status.Leading, status.Peers
	}
	return slices.ContainsFunc(statuses, func(s coordinator.Status) bool { return s.Leading })
}

// askCoordinators returns every coordinator's status. One that is silent, or not among hosts, does not lead.
func (d *director) askCoordinators(hosts []int) []coordinator.Status {
	var asking sync.WaitGroup
	statuses := make([]coordinator.Status, len(d.Scenario.CoordinatorSites))
	for _, host := range hosts {
		asking.Go(func() { statuses[host], _ = d.own.CoordinatorStatus(d.ctx, host) })
	}
	asking.Wait()
	return statuses
}

// coordinatorsUnless lists those that run, less those that the faults in force make absent.
func (d *director) coordinatorsUnless(absent func(cast.Strikes, int) bool) []int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.DeleteFunc(d.cast.With(cast.Coordinator),
		func(host int) bool { return !d.seen[host].Running || absent(d.strikes, host) })
}

// Package cast knows who is in a lab run: every host that may ever start, the machine that it runs on, and what
// the faults have done to it. It does no I/O. Hosts are named by their index in the Cast.
package cast

import (
	"cmp"
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

// A Role says why a host is in the cast.
type Role int

// The roles, in the order in which a Cast lists them.
const (
	Coordinator Role = iota
	Archive
	Volunteer
	// Spare is a peer that starts only if churn needs a replacement for one of its entry on its machine.
	Spare
)

// A Host is a peer, a coordinator or the archive. The last two have only the fields of scenario.Host.
type Host struct {
	scenario.Peer
	Role    Role
	Machine int
}

// IsPeer reports whether the host has a trainer.
func (h Host) IsPeer() bool { return h.Role == Volunteer || h.Role == Spare }

// A Cast lists a run's hosts. Coordinator i is host i. They and the archive run on machine 0.
type Cast []Host

// New spreads a scenario's hosts over machines. Every machine gets the same answer.
func New(s *scenario.Scenario, machines int) Cast {
	var c Cast
	for _, host := range s.Coordinators() {
		c = append(c, Host{Peer: scenario.Peer{Host: host}, Role: Coordinator})
	}
	if s.Archive != nil {
		c = append(c, Host{Peer: scenario.Peer{Host: s.Archive.Host()}, Role: Archive})
	}
	for _, peer := range s.Peers() {
		c = append(c, Host{Peer: peer, Role: Volunteer})
	}
	c.spread(machines)
	for _, entry := range s.Entries {
		next := entry.Count
		for machine := range machines {
			here := c.Where(func(h Host) bool { return h.Role == Volunteer && h.Entry == entry.Name && h.Machine == machine })
			for range spares(s, len(here)) {
				c, next = append(c, Host{Peer: entry.Peer(next), Role: Spare, Machine: machine}), next+1
			}
		}
	}
	return c
}

// Where lists the hosts that match.
func (c Cast) Where(match func(Host) bool) []int {
	var hosts []int
	for i, host := range c {
		if match(host) {
			hosts = append(hosts, i)
		}
	}
	return hosts
}

// With lists the hosts of a role.
func (c Cast) With(role Role) []int { return c.Where(func(h Host) bool { return h.Role == role }) }

// JoiningAt lists the volunteers whose first round that is.
func (c Cast) JoiningAt(round int) []int {
	return c.Where(func(h Host) bool { return h.Role == Volunteer && h.JoinsAtRound == round })
}

// Names returns the hosts' names.
func (c Cast) Names(hosts []int) []string {
	var names []string
	for _, host := range hosts {
		names = append(names, c[host].Name)
	}
	return names
}

// spares is how many replacements so many peers could need if every round took until its deadline.
func spares(s *scenario.Scenario, peers int) int {
	minutes := float64(s.Work.Rounds) * (s.Work.DeadlineS + s.Work.PauseS) / 60
	expected := float64(peers) * s.Churn.PercentPerMinute / 100 * minutes
	return int(math.Ceil(expected + 2*math.Sqrt(expected)))
}

// spread gives the volunteers to machines, the busiest first and each to the machine with the least
// traffic. Hosts behind one shared link stay together, because one machine must keep that link's queue.
func (c Cast) spread(machines int) {
	hosts := c.With(Volunteer)
	traffic, machineOfLink := c.traffic(hosts), map[string]int{}
	linkTraffic := map[string]float64{}
	for _, host := range hosts {
		if link := c[host].SharedLink; link != "" {
			linkTraffic[link] += traffic[host]
		}
	}
	size := func(host int) float64 { return max(traffic[host], linkTraffic[c[host].SharedLink]) }
	slices.SortStableFunc(hosts, func(a, b int) int { return cmp.Compare(size(b), size(a)) })

	load := make([]float64, machines)
	const manyMachines = 8
	if machines >= manyMachines {
		load[0] = math.Inf(1) // the coordinators get it to themselves
	}
	for _, host := range hosts {
		machine, bound := machineOfLink[c[host].SharedLink]
		if !bound {
			machine = slices.Index(load, slices.Min(load))
		}
		if link := c[host].SharedLink; link != "" {
			machineOfLink[link] = machine
		}
		c[host].Machine = machine
		load[machine] += traffic[host]
	}
}

// traffic guesses how many vectors each host moves in a round: its own, and one for each of the n peers times its
// share, taken to follow its link.
func (c Cast) traffic(hosts []int) map[int]float64 {
	traffic := map[int]float64{}
	totalMbit := 0.0
	for _, host := range hosts {
		if c[host].MayOwn() {
			traffic[host] = min(c[host].UpMbit, c[host].DownMbit)
			totalMbit += traffic[host]
		}
	}
	for _, host := range hosts {
		traffic[host] = 1 + float64(len(hosts))*traffic[host]/cmp.Or(totalMbit, 1)
	}
	return traffic
}

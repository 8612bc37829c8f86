// Package draw makes up swarms at random, so that the system can be measured on networks that nobody tuned it for.
// Nothing fails in them but by churn. Any change here changes what every seed means, and voids the figures published for them.
package draw

import (
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/commonweal/swarmweave/internal/lab/floor"
	"github.com/commonweal/swarmweave/internal/lab/line"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

// The floors are those of the lines' usual speeds. A single round's follows what its lines happen to do.
const (
	leastFloorS = 3
	mostFloorS  = 20
)

// One machine of 32 cores must be able to run any swarm without falling behind.
const (
	mostTrafficMbit = 4000
	mostVectorsMB   = 3000
	// Above this much traffic a swarm gets large packets, which cost the emulator less.
	smallPacketsMbit = 1500
)

// Swarm returns the scenario of a seed.
func Swarm(seed uint64) *scenario.Scenario {
	d := dice{rand.New(rand.NewPCG(seed, 0))}
	// These two are drawn once, so that the swarms that are too heavy do not leave only small and slow ones.
	peers, floorS := int(d.spread(6, 64)), d.spread(leastFloorS, mostFloorS)
	for {
		s := &scenario.Scenario{Name: fmt.Sprint("random-", seed), Seed: seed, Network: d.network()}
		for range 3 {
			s.CoordinatorSites = append(s.CoordinatorSites, pick(d, s.Network.Sites...))
		}
		s.Entries = d.entries(peers, s.Network.Sites)
		d.shareLinks(s)
		if fitWork(s, floorS) {
			return s
		}
	}
}

// network scatters sites over a map whose far corners are about 300 ms apart. In half of the swarms the paths
// between them have limits, which tend to be lower the longer the path is.
func (d dice) network() scenario.Network {
	var n scenario.Network
	places := make([][2]float64, 2+d.IntN(5))
	for i := range places {
		places[i] = [2]float64{260 * d.Float64(), 130 * d.Float64()}
		n.Sites = append(n.Sites, fmt.Sprint("site", i))
	}
	windowKbit := d.spread(3_000, 60_000)
	for _, from := range places {
		var roundTrips, limits []float64
		for _, to := range places {
			ms, mbit := math.Round(5+math.Hypot(from[0]-to[0], from[1]-to[1])), 0.0
			if from != to {
				mbit = math.Ceil(windowKbit / ms * d.spread(0.5, 2))
			}
			roundTrips, limits = append(roundTrips, ms), append(limits, mbit)
		}
		n.RTTMs, n.PathMbit = append(n.RTTMs, roundTrips), append(n.PathMbit, limits)
	}
	if d.chance(0.5) {
		n.PathMbit = nil
	}
	return n
}

// entries divides the peers among a few kinds of volunteer. The first is always reachable, so somebody can aggregate.
func (d dice) entries(peers int, sites []string) []scenario.Entry {
	entries := make([]scenario.Entry, min(peers, 3+d.IntN(6)))
	slowestMbit, natShare, roughShare := d.spread(8, 150), pick(d, 0, 0.25, 0.5), pick(d, 0, 0.4, 0.8)
	for i := range entries {
		upMbit := math.Round(d.spread(slowestMbit, min(1000, 40*slowestMbit)))
		downMbit := min(1000, upMbit*pick(d, 0.5, 1, 1, 1, 3, 6, 10))
		e := scenario.NewEntry(fmt.Sprintf("kind%c", 'A'+i), 1, pick(d, sites...), upMbit, downMbit)
		e.AccessMs, e.Weight = math.Round(d.spread(2, 35)), pick[float64](d, 1, 2, 4, 8, 16)
		e.Reachable = i == 0 || !d.chance(natShare)
		if d.chance(roughShare) {
			e.Line = pick(d, line.Homes()...)
		}
		entries[i] = e
	}
	for range peers - len(entries) {
		entries[min(d.IntN(len(entries)), d.IntN(len(entries)))].Count++ // so that some kinds are common, and some rare
	}
	return entries
}

// shareLinks puts some kinds behind a port of their own that is too small for all of them at once.
func (d dice) shareLinks(s *scenario.Scenario) {
	for i := range s.Entries {
		if e := &s.Entries[i]; e.Count > 1 && d.chance(0.12) {
			if s.Network.SharedLinks == nil {
				s.Network.SharedLinks = map[string]scenario.SharedLink{}
			}
			links := max(1, float64(e.Count)*d.spread(0.15, 0.8))
			e.SharedLink = e.Name + "-port"
			s.Network.SharedLinks[e.SharedLink] = scenario.SharedLink{UpMbit: math.Round(links * e.UpMbit), DownMbit: math.Round(links * e.DownMbit)}
		}
	}
}

// fitWork gives the swarm the vector that makes its floor, and reports whether one machine can run that.
func fitWork(s *scenario.Scenario, floorS float64) bool {
	swarm := usual(s)
	swarm.VectorMB, swarm.Stages = 1, 1
	perMBS, err := swarm.TransferS()
	if err != nil {
		return false
	}
	const rounds, deadlineFloors = 10, 8
	vectorMB := math.Round(100*(floorS-swarm.WorstRoundTripS())/perMBS) / 100
	s.Work = scenario.NewWork(vectorMB, rounds, math.Ceil(deadlineFloors*floorS))
	s.Work.PauseS = 1

	vectorsMB := vectorMB * float64(len(swarm.Peers))
	trafficMbit := 2 * 8 * vectorsMB / floorS
	if s.Network.MTU = scenario.DefaultMTU; trafficMbit > smallPacketsMbit {
		s.Network.MTU = 9000
	}
	return vectorMB >= 1 && vectorsMB <= mostVectorsMB && trafficMbit <= mostTrafficMbit
}

// usual is a scenario's swarm with every line at its usual speed.
func usual(s *scenario.Scenario) floor.Swarm {
	swarm := floor.Swarm{Network: &s.Network, Peers: s.StartingPeers(), VectorMB: s.Work.VectorMB, Stages: s.Work.Stages}
	for i := range swarm.Peers {
		p := &swarm.Peers[i]
		p.UpMbit, p.DownMbit = p.UpMbit*p.Line.UsualSpeed(), p.DownMbit*p.Line.UsualSpeed()
	}
	return swarm
}

type dice struct{ *rand.Rand }

func (d dice) chance(p float64) bool { return d.Float64() < p }

// spread draws evenly on a logarithmic scale.
func (d dice) spread(least, most float64) float64 { return least * math.Pow(most/least, d.Float64()) }

func pick[T any](d dice, options ...T) T { return options[d.IntN(len(options))] }

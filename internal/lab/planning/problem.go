// Package planning plans a scenario's swarm from its true links, without running it, and explains the plan.
package planning

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/placement"
)

const (
	bytesPerMbit = 125_000
	bytesPerMB   = 1e6
)

// A Problem is a scenario in the planner's terms. A peer's ID is its index in Names.
type Problem struct {
	Swarm   placement.Swarm
	Work    placement.Work
	Names   []string
	asked   scenario.Work
	weights []float64 // by ID
}

// NewProblem describes the scenario's starting peers, less those named.
func NewProblem(s *scenario.Scenario, without []string) (*Problem, error) {
	p := newProblem(s, s.Peers(), func(peer scenario.Peer) bool { return peer.JoinsAtRound <= 1 && !slices.Contains(without, peer.Name) })
	for _, name := range without {
		if !slices.Contains(p.Names, name) {
			return nil, fmt.Errorf("cannot plan without %q: the scenario has no such peer; name one like %q", name, p.Names[0])
		}
	}
	return p, nil
}

// PredictS is the predicted step of some peers in the stages and groups that name them, or +Inf if there is none.
func PredictS(s *scenario.Scenario, peers []scenario.Peer, stages [][][]string, idled []string) float64 {
	p := newProblem(s, peers, func(scenario.Peer) bool { return true })
	predictedS, err := stepS(p.planOf(stages, idled), p.Swarm, p.Work)
	if err != nil {
		return math.Inf(1)
	}
	return predictedS
}

// FreshS is the same for the plan that would be made for the peers if nobody had a stage yet.
func FreshS(s *scenario.Scenario, peers []scenario.Peer) float64 {
	p := newProblem(s, peers, func(scenario.Peer) bool { return true })
	plan, err := placement.Place(p.Swarm, p.Work, s.Seed)
	if err != nil {
		return math.Inf(1)
	}
	freshS, _ := stepS(plan, p.Swarm, p.Work) // what can be placed can be predicted
	return freshS
}

func newProblem(s *scenario.Scenario, everyone []scenario.Peer, isPresent func(scenario.Peer) bool) *Problem {
	p := &Problem{Work: workOf(s.Work), asked: s.Work, Swarm: placement.Swarm{Ports: map[int]placement.Port{}, Nominal: true}}
	p.Work.Archived = s.Archive != nil
	links := slices.Sorted(maps.Keys(s.Network.SharedLinks))
	for i, name := range links {
		link := s.Network.SharedLinks[name]
		p.Swarm.Ports[i+1] = placement.Port{Up: link.UpMbit * bytesPerMbit, Down: link.DownMbit * bytesPerMbit}
	}
	var sites []int
	var accessMs []float64
	for id, peer := range everyone {
		p.Names, p.weights = append(p.Names, peer.Name), append(p.weights, peer.Weight)
		if !isPresent(peer) {
			continue
		}
		site := s.Network.SiteIndex(peer.Site)
		sites, accessMs = append(sites, site), append(accessMs, peer.AccessMs)
		p.Swarm.Peers = append(p.Swarm.Peers, placement.Peer{
			ID: uint64(id), Up: peer.UpMbit * bytesPerMbit, Down: peer.DownMbit * bytesPerMbit, Compute: peer.Compute,
			Reachable: peer.Reachable || peer.NAT.AllowsMeeting(), Aggregates: !peer.ZeroThroughput(), Contributes: peer.Weight > 0,
			Site: site, Port: slices.Index(links, peer.SharedLink) + 1,
		})
	}

	// The planner asks millions of times, so sites are looked up by index here, not by name.
	rttMs, pathMbit := s.Network.RTTMs, s.Network.PathMbit
	p.Swarm.RTT = func(a, b int) time.Duration {
		ms := (rttMs[sites[a]][sites[b]]+rttMs[sites[b]][sites[a]])/2 + accessMs[a] + accessMs[b]
		return time.Duration(ms * float64(time.Millisecond))
	}
	if pathMbit != nil {
		p.Swarm.Path = func(from, to int) float64 { return pathMbit[sites[from]][sites[to]] * bytesPerMbit }
	}
	return p
}

func workOf(w scenario.Work) placement.Work {
	return placement.Work{
		Stages: w.Stages, GroupMin: w.GroupSize[0], GroupMax: w.GroupSize[1],
		VectorBytes: w.VectorMB * bytesPerMB, TargetS: w.TargetS, Noise: w.Noise, Overlap: w.Overlap, StateBytes: w.StateMB * bytesPerMB,
		Microbatches: w.Microbatches, ActivationBytes: float64(w.ActivationBytes()), Coded: w.IsCoded(), ComputeS: w.ComputeS,
	}
}

// planOf reads a plan that names its peers. Those whom the scenario does not know have departed.
func (p *Problem) planOf(stages [][][]string, idled []string) placement.Plan {
	idOf := map[string]uint64{}
	for id, name := range p.Names {
		idOf[name] = uint64(id)
	}
	id := func(name string) uint64 {
		if id, ok := idOf[name]; ok {
			return id
		}
		return uint64(len(p.Names))
	}
	return placement.Plan{Stages: translate(stages, id), Idled: slices.Sorted(slices.Values(each(idled, id)))}
}

func (p *Problem) name(id uint64) string { return p.Names[id] }

func translate[A, B any](stages [][][]A, peer func(A) B) [][][]B {
	return each(stages, func(groups [][]A) [][]B {
		return each(groups, func(group []A) []B { return each(group, peer) })
	})
}

func each[A, B any](items []A, convert func(A) B) []B {
	converted := make([]B, len(items))
	for i, item := range items {
		converted[i] = convert(item)
	}
	return converted
}

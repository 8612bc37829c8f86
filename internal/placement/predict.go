package placement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/commonweal/swarmweave/internal/placement/search"
)

// A Prediction is how one undisturbed step would go under a plan.
type Prediction struct {
	// StepS is the sum of the next three, less what overlap hides, and with what joiners and the archive cost.
	StepS      float64 `json:"step_s"`
	BusyS      float64 `json:"busy_s"`      // the busiest stage works through the microbatches
	FillS      float64 `json:"fill_s"`      // the pipeline fills and drains, and the coordinator is heard from
	AveragingS float64 `json:"averaging_s"` // the stages average; the later ones have begun sooner
	// RoundS is the slowest stage's whole averaging.
	RoundS float64 `json:"round_s"`
	// CostS is what the planner minimises: StepS, with the delay to expect from deaths, and an allowance for uneven stages.
	CostS      float64     `json:"cost_s"`
	Bottleneck string      `json:"bottleneck"`
	Stages     []StageLoad `json:"stages"`
	// Ranks has, by ID, the place in its stage's line of each peer that does not rest. Those of like rank are near each other.
	Ranks map[uint64]int `json:"-"`
	// Spares has the IDs of those that keep their stage's state, but get no microbatches.
	Spares map[uint64]bool `json:"-"`
	// Burdens is by ID, of those that do not rest.
	Burdens map[uint64]Burden `json:"-"`
	// Flaws says which stages cannot work or are unsafe. The times leave out what cannot work.
	Flaws []string `json:"flaws,omitempty"`
}

// A Burden is one peer's part in a step: its share of its stage's microbatches, and what crosses its link.
type Burden struct{ Share, UpBytes, DownBytes float64 }

// A StageLoad is one stage's part in a Prediction.
type StageLoad struct {
	Peers        int     `json:"peers"`
	Owners       int     `json:"owners"` // peers that can aggregate
	Sites        int     `json:"sites"`  // that hold its weights
	BusyS        float64 `json:"busy_s"`
	HandsInS     float64 `json:"hands_in_s"`     // when its microbatches are over
	AveragingS   float64 `json:"averaging_s"`    // for the vector's bytes alone
	SlowestLinkS float64 `json:"slowest_link_s"` // to the next stage: an activation there and its gradient back
	// Neighbours pairs each serving peer with those of the next stage to which it passes microbatches.
	Neighbours [][2]uint64 `json:"-"`
}

// Predict says how a step would go. It ignores peers that are not in both the plan and the swarm.
func Predict(plan Plan, swarm Swarm, work Work) (Prediction, error) {
	m, err := newModel(swarm, work)
	if err != nil {
		return Prediction{}, err
	}
	if err := work.fits(plan); err != nil {
		return Prediction{}, err
	}
	m = m.as(plan)
	groups := m.groupsOf(plan)
	layout := layoutOf(groups)
	p := Prediction{Stages: make([]StageLoad, len(layout)), Ranks: map[uint64]int{}, Spares: map[uint64]bool{}, Burdens: map[uint64]Burden{}}
	awake := m
	m = m.withSpares(groups)
	boundaries := m.boundaries(layout)
	for i, peer := range m.peers {
		if awake.peers[i].serves && !peer.serves {
			p.Spares[peer.ID] = true
		}
		p.Ranks[peer.ID] = peer.locality
	}
	loads := m.loads(groups)
	for s, peers := range layout {
		p.Stages[s], p.RoundS = awake.describe(peers, &loads[s]), max(p.RoundS, loads[s].roundS)
		if s+1 < len(layout) {
			p.Stages[s].Neighbours, p.Stages[s].SlowestLinkS = m.neighbours(peers, layout[s+1])
		}
		m.burden(p.Burdens, peers, &loads[s])
		p.Flaws = append(p.Flaws, awake.flaws(s, p.Stages[s])...)
	}
	step := m.step(loads, boundaries)
	for s, t := range step.stages {
		p.BusyS, p.Stages[s].HandsInS = max(p.BusyS, t.busyS), t.doneS
	}
	p.StepS, p.CostS = step.seconds, step.cost().Seconds
	p.FillS, p.AveragingS = step.stages[0].doneS-p.BusyS, step.inTurnS-step.stages[0].doneS
	p.Bottleneck = m.bottleneck(&p, groups, loads, boundaries)
	return p, nil
}

func (m *model) loads(groups []grouping) []load {
	loads := make([]load, len(groups))
	for s, peers := range layoutOf(groups) {
		loads[s] = m.load(s, peers, groups[s])
	}
	return loads
}

func (m *model) describe(peers []int, l *load) StageLoad {
	sites := map[int]bool{}
	for _, i := range peers {
		if p := &m.peers[i]; p.serves {
			sites[p.Site] = true
		}
	}
	return StageLoad{Peers: len(peers), Owners: m.owners(peers), Sites: len(sites), BusyS: l.busyS, AveragingS: l.transferS}
}

// burden adds a stage's peers.
func (m *model) burden(burdens map[uint64]Burden, peers []int, l *load) {
	o, rate := m.owning(peers, l), 0.0
	for _, i := range peers {
		rate += m.dealtRate(&m.peers[i], l, o)
	}
	for _, i := range peers {
		p, b := &m.peers[i], Burden{}
		if rate > 0 {
			b.Share = m.dealtRate(p, l, o) / rate
		}
		up, down := m.work.traffic(l.post)
		microbatches := b.Share * float64(m.work.Microbatches)
		b.UpBytes, b.DownBytes = o.bytes(p)
		b.UpBytes, b.DownBytes = b.UpBytes+wireOverhead*microbatches*up, b.DownBytes+wireOverhead*microbatches*down
		burdens[p.ID] = b
	}
}

// dealtRate is a peer's microbatches a second. With overlap its round takes some of its link from them.
func (m *model) dealtRate(p *peer, l *load, o owning) float64 {
	if l.carryS == 0 || !p.serves || l.post == alone || m.work.ActivationBytes == 0 {
		return p.rate[l.post]
	}
	c := m.carrier(p, l, o)
	return c.canDo(l.carryS).amount / l.carryS
}

func (m *model) neighbours(before, after []int) (neighbours [][2]uint64, slowestS float64) {
	for _, p := range m.abreast(before, after) {
		neighbours, slowestS = append(neighbours, [2]uint64{m.peers[p.before].ID, m.peers[p.after].ID}), max(slowestS, m.linkS(p.before, p.after))
	}
	return neighbours, slowestS
}

func (m *model) flaws(s int, stage StageLoad) []string {
	var flaws []string
	switch {
	case stage.Sites == 0:
		flaws = append(flaws, fmt.Sprintf("stage %d has no peer that contributes: add one", s))
	case stage.Sites == 1 && m.severalSites:
		flaws = append(flaws, fmt.Sprintf("stage %d lives on one site, whose loss would take its weights: add peers elsewhere", s))
	case stage.Peers == 1:
		flaws = append(flaws, fmt.Sprintf("stage %d has one peer, whose loss would take its weights: add another", s))
	}
	if stage.Peers > stage.Owners*m.work.GroupMax {
		flaws = append(flaws, fmt.Sprintf("stage %d has too few peers that can aggregate, and depends on other stages': add reachable ones", s))
	}
	return flaws
}

// bottleneck names what sets the largest part of the step.
func (m *model) bottleneck(p *Prediction, groups []grouping, loads []load, boundaries []search.Boundary) string {
	highest := func(figure func(StageLoad) float64) int {
		top := slices.MaxFunc(p.Stages, func(a, b StageLoad) int { return cmp.Compare(figure(a), figure(b)) })
		return slices.IndexFunc(p.Stages, func(l StageLoad) bool { return figure(l) == figure(top) })
	}
	s := highest(func(l StageLoad) float64 { return l.AveragingS })
	if p.BusyS+p.Stages[s].AveragingS == 0 {
		return "none: there is nothing to compute or send"
	}
	switch max(p.BusyS, p.FillS, p.AveragingS) {
	case p.AveragingS:
		return fmt.Sprintf("averaging in stage %d, set by %s", s, m.averagingLimit(groups[s], &loads[s].round))
	case p.BusyS:
		s = highest(func(l StageLoad) float64 { return l.BusyS })
		if slices.ContainsFunc(boundaries, func(b search.Boundary) bool { return b.BusyS == p.BusyS }) {
			return "a thin path between two stages"
		}
		if p.Stages[s].BusyS < p.BusyS {
			return "relaying activations between peers behind NAT"
		}
		return fmt.Sprintf("microbatches in stage %d, set by %s", s, m.pipelineLimit(s, slices.Concat(groups[s]...)))
	default:
		return "filling and draining the pipeline, which more microbatches a step would dilute"
	}
}

func (m *model) averagingLimit(groups grouping, r *round) string {
	switch {
	case r.outline.Alone < r.transferS || r.transferS < r.outline.Ending:
		return "the longest path"
	case r.transferS == r.outline.Floor:
		return "the slowest peer's link, which must carry one whole vector"
	case len(m.portsByLoad(slices.Concat(groups...))) > 0:
		return "the shared ports and the owners' links"
	case r.transferS < r.outline.Alone:
		return "the links of its owners and guests"
	default:
		return "the owners' links"
	}
}

func (m *model) pipelineLimit(position int, peers []int) string {
	var onCompute, onLinks float64
	for _, i := range m.working(peers) {
		rates := m.peers[i].rate
		if rate := rates[m.work.postAt(position)]; rate == rates[alone] {
			onCompute += rate
		} else {
			onLinks += rate
		}
	}
	if onLinks > onCompute {
		return "its peers' links"
	}
	return "its peers' compute"
}

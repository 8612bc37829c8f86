package forecast

import "math"

// A Pool is all the peers of a run, before anybody has a stage or a slice. It outlines the round of any stage that
// could be made of them. A forecast follows every flow; placement tries a hundred thousand stages, so an outline takes
// the chunks to be dealt perfectly, and needs time only in proportion to the members.
type Pool struct {
	peers          []pooled
	result, notice float64
	takes          float64 // how long the owners of the whole run need for all stages
}

type pooled struct {
	up, down float64
	part     float64 // the bytes of its contribution
	hazard   float64
	owns     bool
	// It has an even share of the link that it shares with others, if there is one.
	shared               int
	sharedUp, sharedDown float64
}

// Pool prepares a round that has every peer of the run for outlines. Owns is by peer.
func (r Round) Pool(owns []bool, stages int) *Pool {
	p := &Pool{peers: make([]pooled, len(r.Peers)), result: float64(r.Chunks) * r.ChunkBytes, notice: r.Notice}
	behind := map[int]float64{}
	for _, link := range r.Shared {
		behind[link]++
	}
	for i, peer := range r.Peers {
		m := &p.peers[i]
		*m = pooled{up: r.Rates[Uplink(i)], down: r.Rates[Downlink(i)], hazard: peer.Hazard, owns: owns[i]}
		if peer.Sends {
			m.part = float64(r.Chunks) * r.PartBytes(i)
		}
		if r.Shared != nil && r.Shared[i] > 0 {
			m.shared = r.Shared[i]
			m.sharedUp, m.sharedDown = r.Rates[m.shared]/behind[m.shared], r.Rates[m.shared+1]/behind[m.shared]
		}
	}
	p.level(stages)
	return p
}

// level finds how long the owners need if each may serve any stage. A guest's traffic crosses its shared link.
func (p *Pool) level(stages int) {
	var owners []pooled
	parts := 0.0
	for _, m := range p.peers {
		parts += m.part
		if m.shared > 0 {
			m.up, m.down = min(m.up, m.sharedUp), min(m.down, m.sharedDown)
		}
		if m.owns {
			owners = append(owners, m)
		}
	}
	p.takes = math.Inf(1)
	if len(owners) == 0 {
		return
	}
	results, parts := float64(len(p.peers))/float64(stages)*p.result, parts/float64(stages)
	p.takes = least(p.result/owners[0].down/float64(len(p.peers)), func(seconds float64) bool {
		owned := 0.0
		for _, m := range owners {
			owned += max(0, shares{0, float64(stages)}.
				within(m.up*seconds, m.part, max(m.part, results-p.result)).
				within(m.down*seconds, p.result, max(p.result, parts-m.part)).most)
		}
		return owned >= float64(stages)
	})
}

// An Outline is how the round of one stage would go.
type Outline struct {
	// Floor is how long the bytes take if the owners' links are boundless. Alone is the same with the stage's own
	// owners, and +Inf if it has none. Helped is with guests, while they serve all the other stages too.
	Floor, Alone, Helped float64
	// Ending is from the last byte to the receipt.
	Ending float64

	// What the death of any member, and that of the best owner, would cost.
	member, owner exposure
	notice        float64
}

// Outline takes a stage's groups, and the longest round trip between its members.
func (p *Pool) Outline(groups [][]int, roundTrip float64) Outline {
	b := p.butterfly(groups, 0)
	if b.size <= 1 {
		return Outline{}
	}
	o := Outline{Floor: b.floor, Alone: b.takes(), Ending: endingTrips * roundTrip, notice: p.notice}
	// Groups of their own save bytes only for those who share a link.
	if len(groups) > 1 && len(b.links) > 0 {
		linked := 0.0
		for g := range groups {
			group := p.butterfly(groups[g:g+1], len(groups)-1)
			linked = max(linked, group.takes())
		}
		if linked < o.Alone {
			o.Alone, o.Ending = linked, o.Ending+hopTrips*roundTrip
		}
	}
	o.Helped = max(o.Floor, p.takes)
	for _, use := range b.links { // guests are on the far side of these
		o.Helped = max(o.Helped, use.parts/use.up, use.size*p.result/use.down)
	}
	// Whoever dies, the owners that are left send results again. Guests would have to be invited first, and are not counted on.
	results := (b.size - 1) * p.result
	o.member = exposure{hazard: b.hazard, repair: max(b.download, results/b.rate)}
	if b.rate > 0 {
		o.owner = exposure{hazard: b.best.hazard, repair: b.best.up / b.rate * max(b.floor, results/max(0, b.rate-b.best.up))}
	}
	return o
}

// A Turn is an outlined round in a step that waits for all its stages.
type Turn struct {
	*Outline
	// It takes so long, and is done Slack seconds before the step is.
	Takes, Slack float64
}

// Risk is the delay that a step can expect from deaths in any of its rounds.
func Risk(turns []Turn) float64 {
	exposures := make([]exposure, 0, 16) // on the stack, for up to eight stages
	for _, t := range turns {
		for _, e := range [...]exposure{t.member, t.owner} {
			// No repair takes longer than the round itself. Each round's times are shifted, so that the step ends at 0.
			e.until, e.repair = t.Takes, t.notice+min(e.repair, t.Takes)-t.Takes-t.Slack
			exposures = append(exposures, e)
		}
	}
	return expectedDelay(exposures, 0)
}

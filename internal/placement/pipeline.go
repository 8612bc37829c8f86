package placement

import "slices"

// A post is where a stage stands. Each neighbour costs its peers one parcel up and one down for every microbatch,
// so the ends of the pipeline are the place for fast computers on slow links.
type post int

const (
	alone post = iota
	front
	rear
	between
	posts
)

func (w Work) postAt(position int) post {
	return front*post(count(position < w.Stages-1 || w.Ring)) + rear*post(count(position > 0 || w.Ring))
}

// traffic is the bytes that one microbatch puts on a link there.
func (w Work) traffic(at post) (up, down float64) {
	const codedForth = 0.62 // of both ways
	both := 2 * w.ActivationBytes
	forth := w.ActivationBytes
	if w.Coded {
		forth = codedForth * both
	}
	return [posts]float64{front: forth, rear: both - forth, between: both}[at], [posts]float64{front: both - forth, rear: forth, between: both}[at]
}

// pipelineLink is the throughput that the peer has for activations.
func (p *peer) pipelineLink() (up, down float64) {
	if p.Port != 0 {
		return min(p.Up, p.pathsRate, p.portShare.Up), min(p.Down, p.pathsRate, p.portShare.Down)
	}
	return min(p.Up, p.pathsRate), min(p.Down, p.pathsRate)
}

// capacity is what a peer can carry at each post when computing and sending overlap,
// and how long its own link takes for one activation up and one down.
func (m *model) capacity(p *peer) (rates [posts]float64, accessS float64) {
	work := m.work
	if !p.serves || work.Microbatches == 0 {
		return rates, 0
	}
	upRate, downRate := p.pipelineLink()
	for at := range posts {
		up, down := work.traffic(at)
		rates[at] = 1 / max(work.ComputeS/p.Compute, up/upRate, down/downRate)
	}
	return rates, work.ActivationBytes * (1/p.Up + 1/p.Down)
}

// directS is the time for one activation to go from a to b, and its gradient to come back.
func (m *model) directS(a, b int) float64 {
	return m.rttS(a, b) + m.work.ActivationBytes*(1/m.flowRate(a, b)+1/m.flowRate(b, a))
}

// linkS is directS, but two peers behind NAT go through the relay of one of them.
func (m *model) linkS(a, b int) float64 {
	p, q := &m.peers[a], &m.peers[b]
	if p.Reachable || q.Reachable {
		return m.directS(a, b)
	}
	return min(m.directS(a, p.relay)+m.directS(p.relay, b), m.directS(a, q.relay)+m.directS(q.relay, b))
}

func (m *model) working(peers []int) []int {
	return slices.DeleteFunc(slices.Clone(peers), func(i int) bool { return !m.peers[i].serves })
}

// relayS is how long the reachable peers of two neighbouring stages are busy if they must also relay.
// Peers behind NAT send to reachable ones where they can, so only the excess is relayed.
func (m *model) relayS(a, b *load) float64 {
	relayed := a.natShare + b.natShare - 1
	if relayed <= 0 || a.reachableRate+b.reachableRate == 0 {
		return 0
	}
	neighbours := [posts]float64{front: 1, rear: 1, between: 2}
	own := (1-a.natShare)*neighbours[a.post] + (1-b.natShare)*neighbours[b.post]
	return float64(m.work.Microbatches) * m.work.ActivationBytes * (own + 2*relayed) / (a.reachableRate + b.reachableRate)
}

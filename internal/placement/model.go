package placement

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
	"github.com/commonweal/swarmweave/internal/placement/search"
)

// assumedRate stands in for a link that has not been measured: 10 Mbit/s.
const assumedRate = 1.25e6

// A model is a swarm and its work, prepared for pricing many layouts. Layouts hold indexes into its peers.
type model struct {
	swarm        Swarm
	work         Work
	peers        []peer   // by ID
	idled        []uint64 // the swarm's other peers, in order
	severalSites bool     // among the peers that serve
	allOwners    int
	fastest      float64        // of their links
	hasThrees    bool           // every stage needs three that serve, and can have them
	hazard       float64        // the peers' mean
	whole        forecast.Round // with every peer, whatever its stage
	pool         *forecast.Pool
}

// A peer is a Peer with its unknowns filled in, and what follows from its figures.
type peer struct {
	Peer
	index        int // in Swarm.Peers
	serves, owns bool
	partBytes    float64        // of its gradient, as it is coded
	pathsRate    float64        // what the paths to its neighbours carry together
	portShare    Port           // its even share of its port, if it has one
	rate         [posts]float64 // microbatches a second
	accessS      float64        // on its own link, for one activation up and one down
	locality     int            // peers that are near in this order are near on the network
	relay        int            // a fast reachable peer nearby
}

func newModel(swarm Swarm, work Work) (*model, error) {
	if err := work.validate(); err != nil {
		return nil, err
	}
	m := prepare(withLikelyLinks(swarm), work)
	for i := 1; i < len(m.peers); i++ {
		if m.peers[i].ID == m.peers[i-1].ID {
			return nil, fmt.Errorf("peer %016x is in the swarm twice: list each peer once", m.peers[i].ID)
		}
	}
	return m, nil
}

func prepare(swarm Swarm, work Work) *model {
	m := &model{swarm: swarm, work: work, peers: make([]peer, len(swarm.Peers))}
	behind, sites, servers := map[int]float64{}, siteCount{}, 0
	for _, p := range swarm.Peers {
		behind[p.Port]++
	}
	for i, known := range swarm.Peers {
		m.peers[i] = m.newPeer(i, behind[known.Port])
		m.hazard, m.fastest = m.hazard+m.peers[i].Hazard/float64(len(m.peers)), max(m.fastest, m.peers[i].link())
		if m.allOwners += count(m.peers[i].owns); m.peers[i].serves {
			sites.add(known.Site)
			servers++
		}
	}
	m.severalSites, m.hasThrees = sites.upToTwo == 2, work.NeedsThrees && servers >= fewestPeers*work.Stages
	slices.SortFunc(m.peers, func(a, b peer) int { return cmp.Compare(a.ID, b.ID) })
	m.survey()
	m.whole = m.wholeRound()
	for i := range m.peers {
		m.peers[i].partBytes = float64(m.whole.Chunks*count(m.peers[i].serves)) * m.whole.PartBytes(i)
	}
	m.pool = m.newPool()
	return m
}

// In a pipeline, the conductor measures these shares of a line's rate. See journal/237.
const goodputUp, goodputDown = 0.91, 0.94

// newPeer fills in one of the swarm's peers. It has an even share of its port, with so many behind that.
func (m *model) newPeer(index int, behindPort float64) peer {
	known := m.swarm.Peers[index]
	p := peer{Peer: known, index: index, serves: known.Serves(m.work), owns: known.mayOwn()}
	p.Up, p.Down, p.Compute = orElse(p.Up, assumedRate), orElse(p.Down, assumedRate), orElse(p.Compute, 1)
	if m.swarm.Nominal && m.work.Microbatches > 0 {
		p.Up, p.Down = goodputUp*p.Up, goodputDown*p.Down
	}
	p.Hazard = orElse(p.Hazard, usualHazard)
	if port := m.swarm.Ports[p.Port]; p.Port != 0 && port.Up > 0 && port.Down > 0 {
		p.portShare = Port{port.Up / behindPort, port.Down / behindPort}
	} else {
		p.Port = 0
	}
	return p
}

func orElse(figure, assumed float64) float64 {
	if figure > 0 && !math.IsInf(figure, 1) {
		return figure
	}
	return assumed
}

// survey sets every peer's locality and relay. It measures between one hub a site, not between all peers.
func (m *model) survey() {
	var hubs []int
	hubOf := map[int]int{}
	for _, i := range m.strongestFirst(m.everyone()) {
		if _, seen := hubOf[m.peers[i].Site]; !seen {
			hubOf[m.peers[i].Site] = len(hubs)
			hubs = append(hubs, i)
		}
	}
	locality, relay := make([]int, len(hubs)), slices.Clone(hubs)
	for rank, h := range search.Tour(len(hubs), func(a, b int) float64 { return m.rttS(hubs[a], hubs[b]) }) {
		locality[h] = rank
	}
	reachable := slices.DeleteFunc(slices.Clone(hubs), func(i int) bool { return !m.peers[i].Reachable })
	for h, hub := range hubs {
		if !m.peers[hub].Reachable && len(reachable) > 0 {
			relay[h] = slices.MinFunc(reachable, func(a, b int) int { return cmp.Compare(m.directS(hub, a), m.directS(hub, b)) })
		}
	}
	paths := make([]float64, len(hubs))
	for h, hub := range hubs {
		paths[h] = m.usualPath(hub, hubs)
	}
	for i := range m.peers {
		p, h := &m.peers[i], hubOf[m.peers[i].Site]
		p.locality, p.relay, p.pathsRate = locality[h], relay[h], usualNeighbours*paths[h]
		p.rate, p.accessS = m.capacity(p)
	}
}

// usualNeighbours is among how many peers one shares out its activations and their gradients.
const usualNeighbours = 6

// usualPath is the median cap on the paths from one site's hub to the others.
func (m *model) usualPath(from int, hubs []int) float64 {
	rates := make([]float64, len(hubs))
	for h, hub := range hubs {
		rates[h] = m.pathRate(from, hub)
	}
	slices.Sort(rates)
	return rates[len(rates)/2]
}

// owningRate is the throughput that the peer brings to aggregation.
func (p *peer) owningRate() float64 {
	if !p.owns {
		return 0
	}
	return p.link()
}

func (p *peer) link() float64 { return min(p.Up, p.Down) }

func (m *model) rttS(a, b int) float64 {
	if m.swarm.RTT == nil || a == b {
		return 0
	}
	// Always asked in one direction, because measured round trips are not quite symmetric.
	return float64(m.swarm.RTT(m.peers[min(a, b)].index, m.peers[max(a, b)].index)) / 1e9
}

// flowRate is the most that one peer can send to another, in bytes a second.
func (m *model) flowRate(from, to int) float64 {
	return min(m.peers[from].Up, m.peers[to].Down, m.pathRate(from, to))
}

// pathRate is the same if their own links were boundless.
func (m *model) pathRate(from, to int) float64 {
	if m.swarm.Path == nil {
		return math.Inf(1)
	}
	return orElse(m.swarm.Path(m.peers[from].index, m.peers[to].index), math.Inf(1))
}

func (m *model) everyone() []int {
	all := make([]int, len(m.peers))
	for i := range all {
		all[i] = i
	}
	return all
}

// sorted returns the peers by rising key, then by locality and port.
func (m *model) sorted(peers []int, key func(*peer) float64) []int {
	peers = slices.Clone(peers)
	slices.SortFunc(peers, func(i, j int) int {
		a, b := &m.peers[i], &m.peers[j]
		return cmp.Or(cmp.Compare(key(a), key(b)), a.locality-b.locality, cmp.Compare(a.Port, b.Port), i-j)
	})
	return peers
}

// strongestFirst returns the peers by falling throughput for aggregation.
func (m *model) strongestFirst(peers []int) []int {
	return m.sorted(peers, func(p *peer) float64 { return -p.owningRate() })
}

// groupsOf translates a plan, leaving out peers that are gone or listed twice, and groups that they leave empty.
func (m *model) groupsOf(plan Plan) []grouping {
	stages, seen := make([]grouping, len(plan.Stages)), make([]bool, len(m.peers))
	for s, groups := range plan.Stages {
		for _, ids := range groups {
			var group []int
			for _, id := range ids {
				i, found := slices.BinarySearchFunc(m.peers, id, func(p peer, id uint64) int { return cmp.Compare(p.ID, id) })
				if found && !seen[i] {
					group, seen[i] = append(group, i), true
				}
			}
			if len(group) > 0 {
				stages[s] = append(stages[s], group)
			}
		}
	}
	return stages
}

// planOf is the reverse of groupsOf.
func (m *model) planOf(stages []grouping) Plan {
	plan := Plan{Stages: make([][][]uint64, len(stages)), Idled: m.idled}
	for s, groups := range stages {
		for _, group := range groups {
			ids := make([]uint64, len(group))
			for i, member := range group {
				ids[i] = m.peers[member].ID
			}
			plan.Stages[s] = append(plan.Stages[s], ids)
		}
	}
	return plan
}

// A siteCount tells none, one and several sites apart, which is all that safety asks.
type siteCount struct{ first, upToTwo int }

func (c *siteCount) add(site int) {
	if c.upToTwo == 0 {
		c.first, c.upToTwo = site, 1
	} else if site != c.first {
		c.upToTwo = 2
	}
}

package placement

const (
	// linkOverhead is what pacing and acknowledgements add to the microbatches of a peer that its link holds back.
	linkOverhead = 0.11

	// A stage that cannot work is worse than any number of stages that are merely unsafe.
	unsafeFlaw = 1
	brokenFlaw = 1 << 10
	// A pair is not parted to make another stage safer.
	loneFlaw = unsafeFlaw << 4
	// These are for each computer that a stage needs, and lacks. A trainer is worth another stage's second site.
	trainerFlaw = brokenFlaw * 5 / 8
	diskFlaw    = loneFlaw * 2
	// One that has workers, and lacks only an owner that it can use, is a move closer to working.
	ownerlessFlaw = brokenFlaw * 3 / 4
)

// A load is what the cost model needs to know of one stage.
type load struct {
	flaws   int
	post    post
	isFirst bool
	servers int
	silent  int // of those

	rate          float64 // microbatches a second
	busyS         float64 // for all of a step's microbatches
	computeS      float64 // for one microbatch, on average
	serviceS      float64 // the same, with its peers' own links
	accessS       float64 // its slowest peer's, which no neighbour can beat
	linkShare     float64 // of its microbatches, on peers whose link is slower than their compute
	natShare      float64 // of its microbatches, on peers behind NAT
	reachableRate float64 // bytes a second, of its reachable peers together
	carryS        float64 // with overlap: see carryS
	bestRate      float64 // of its strongest peer
	upkeep        float64 // bytes a second, to those who replace the peers that leave

	round
}

// tally returns a stage's load, all but its averaging time.
func (m *model) tally(position int, peers []int) load {
	l := load{post: m.work.postAt(position), isFirst: position == 0}
	var sites siteCount
	var owners, ownersOffWork int
	for _, i := range peers {
		p := &m.peers[i]
		rate := p.rate[l.post]
		l.rate, l.bestRate = l.rate+rate, max(l.bestRate, rate)
		l.computeS += rate / p.Compute
		l.serviceS += rate * p.accessS
		if rate < p.rate[alone] {
			l.linkShare += rate
		}
		if p.Reachable {
			up, down := p.pipelineLink()
			l.reachableRate += min(up, down)
		} else {
			l.natShare += rate
		}
		l.servers, l.accessS = l.servers+count(p.serves), max(l.accessS, p.accessS)
		if p.serves {
			sites.add(p.Site)
			l.silent += count(p.Silent)
			l.upkeep += p.Hazard * m.work.StateBytes
		}
		owners, ownersOffWork = owners+count(p.owns), ownersOffWork+count(p.owns && p.OffWork)
	}
	if l.rate > 0 {
		l.computeS *= m.work.ComputeS / l.rate
		l.serviceS = l.serviceS/l.rate + l.computeS
		l.natShare /= l.rate
		l.linkShare /= l.rate
		l.busyS = float64(m.work.Microbatches) / l.rate * (1 + linkOverhead*l.linkShare)
	}
	oneSite := m.severalSites && sites.upToTwo < 2
	fewOwners := len(peers) > owners*m.work.GroupMax
	l.flaws = m.lackFlaws(position, peers) + unsafeFlaw*(count(l.servers < 2)+count((m.idled != nil || m.hasThrees) && l.servers < fewestPeers)+count(oneSite)+count(fewOwners))
	l.flaws += ownerlessFlaw * count(l.servers > 0 && m.allOwners > 0 && ownersOffWork == m.allOwners)
	return l
}

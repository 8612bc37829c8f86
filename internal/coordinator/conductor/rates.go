package conductor

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/bandwidth"
)

const (
	// Flows with room run this many times faster than the round needs: a contribution that is safe early
	// survives its peer. Much faster would only fill queues.
	eagerness = 1.5
	// Flows that are there to measure run as fast as a repair would like to.
	curiosity = 12
	// A flow with room aims to finish within this part of the time that the slowest needs.
	ahead = 0.7
	// The round keeps this part of a link, whatever is given to copies, probes and stand-ins.
	leastLeft = 0.1
	// The flows of a link that the round waits for weigh this many times as much as the rest.
	criticalWeight = 16
)

func (s *stage) setRates(now time.Time, links links, flows []*flow, demand []bandwidth.Flow) {
	rest, extras := s.restTakes.Seconds(), s.shareSpare(now, links, demand)
	capacities := s.allowances(links, demand)
	s.hurry(now, links, demand, capacities)
	s.loads = make([]float64, len(capacities))
	for _, extra := range extras {
		for _, link := range extra.Links {
			s.loads[link] += extra.given / capacities[link]
		}
	}
	left := slices.Clone(capacities)
	for link, needed := range links.seconds(demand) {
		if s.loads[link] > 0 {
			left[link] *= max(1-s.loads[link], min(1, needed/rest/bandwidth.Headroom), leastLeft)
		}
	}
	slowest, safeWithin, critical := s.slowestPace(now), s.safeWithin(now), s.criticalLinks(links, demand)
	for i, f := range flows {
		speed, d := float64(eagerness), &demand[i]
		if (s.rehearsing() && !s.isPipelined()) || s.seats[f.from].isUnproven() || s.seats[f.to].isUnproven() {
			speed = curiosity
		}
		if critical[uplink(f.from)] || critical[downlink(f.to)] {
			d.Bytes *= criticalWeight
		} else if d.Bytes > 0 && s.started() {
			d.Bytes += s.haste(now, f, safeWithin)
		}
		// Even a flow that seems done keeps a trickle: its last frames may have to be sent again.
		d.Bytes = max(d.Bytes, s.bytes(f.size()+1)/100)
		d.Most = max(d.Bytes/(ahead*min(rest, slowest)), speed*s.bytes(f.size()+1)/min(s.seconds, slowest))
	}
	for i, rate := range bandwidth.Share(left, demand) {
		flows[i].rate, flows[i].ownRate = rate, rate
		for _, link := range demand[i].Links {
			s.loads[link] += rate / capacities[link]
		}
	}
	for _, extra := range extras {
		extra.rate += extra.given
	}
}

// safeWithin is the time, in seconds, within which the members with room should upload the rest. One that dies before
// then is noticed, and everybody downloads the result again, before the slowest upload is over.
func (s *stage) safeWithin(now time.Time) float64 {
	if !s.hasSlack {
		return math.Inf(1)
	}
	within := max(s.seconds-(s.repairTakes+commit.SilentAfter).Seconds(), s.seconds/3)
	if s.started() {
		within -= s.elapsed(now).Seconds()
	}
	return max(within, commit.RoundTrips.Seconds())
}

// criticalLinks are the slow members' links for which a round with slack waits. No haste elsewhere may take from them.
func (s *stage) criticalLinks(links links, demand []bandwidth.Flow) []bool {
	const nearly = 0.85
	critical, owns := make([]bool, len(links.gauges)), make([]bool, len(s.seats))
	for _, slice := range s.slices {
		owns[slice.Owner] = true
	}
	for link, needed := range links.seconds(demand)[:2*len(s.seats)] {
		seat, way := s.access(link)
		critical[link] = s.hasSlack && !owns[seat.index] && needed > nearly*[2]time.Duration{outbound: s.uploadsTake, inbound: s.restTakes}[way].Seconds()
	}
	return critical
}

// nameSeeds picks the members that get the result first in a retry, so that they can soon keep it on disk and serve
// the rest: the keepers and each group's strongest owners, if their downlinks are much faster than the slowest.
func (s *stage) nameSeeds() {
	const seedsPerGroup, fasterBy = 2, 4
	seeds := make([]int, s.groups)
	for _, seat := range slices.SortedStableFunc(slices.Values(s.seats), func(a, b *seat) int { return cmp.Compare(b.up.Sure(), a.up.Sure()) }) {
		fast := fasterBy*float64(s.layout.Bytes())/seat.down.Sure() < s.repairTakes.Seconds()
		if seat.seed = fast && s.mayOwn(seat) && !s.round.IsSettled() && (seat.keeper || seeds[seat.group] < seedsPerGroup); seat.seed {
			seeds[seat.group]++
		}
	}
}

// urgentBytes are those that others wait for in a retry: parts, means, and the results for seeds.
func (s *stage) urgentBytes(f *flow) float64 {
	results := f.results - f.resultsSent
	if !s.seats[f.to].seed {
		results = min(results, f.means)
	}
	return s.bytes(f.parts - f.partsSent + results)
}

// slowestPace bounds the time over which flows with room are spread. One link that has come to seem very slow
// must not hold the others back, least of all near the deadline.
func (s *stage) slowestPace(now time.Time) float64 {
	const partOfTimeLeft = 1.0 / 3
	if !s.started() {
		s.plannedSeconds = s.seconds
		return s.deadline.Seconds() * partOfTimeLeft
	}
	s.plannedSeconds = cmp.Or(s.plannedSeconds, s.seconds) // an earlier conductor began the round
	left := (s.deadline - s.elapsed(now)).Seconds()
	return max(paceEvery.Seconds(), min(s.plannedSeconds, left*partOfTimeLeft))
}

// allowances says how much of each link the flows may have. A link is filled to the brim only if the round
// needs that: its estimate may be a little high, and an overflow costs far more than going slower.
func (s *stage) allowances(links links, demand []bandwidth.Flow) []float64 {
	const leastPart, slack = 0.8, 1.04
	capacities := links.capacities()
	needs, left := bandwidth.Seconds(capacities, demand), paceEvery.Seconds()
	for link, gauge := range links.gauges[:len(needs)-len(links.paths)] {
		if gauge != nil && gauge.Found() && !s.isTrickle(gauge) { // a mere guess must not slow the others down
			left = max(left, needs[link])
		}
	}
	for link, needed := range needs {
		seat, _ := s.access(link)
		trying := s.rehearsing() || (seat != nil && (seat.isUnproven() || seat.quarantined))
		if (s.round.Attempt() > 1 || s.mirroredAll) && s.isUplink(link) && seat.State() == commit.Uploading {
			continue // until its parts are out, its death would cost another retry
		}
		if !trying {
			capacities[link] *= min(1, max(leastPart, slack*needed/left))
		}
	}
	for link, gauge := range links.gauges[:2*len(s.seats)] {
		seat, _ := s.access(link)
		least := s.leastPace(seat)
		capacities[link] = max(capacities[link], min(least, gauge.PaceAtLeast(least)))
	}
	for _, link := range links.paths {
		capacities[link] = boundless // a slow path only shapes the slices; one flow cannot overflow it, as TCP paces that
	}
	return capacities
}

// leastPace is what a member is sent and may send, whatever its gauges say. An estimate that is too low must
// not make itself true and get the member dropped.
func (s *stage) leastPace(seat *seat) float64 {
	const margin = 1.15
	switch {
	case seat.quarantined && !seat.isMember():
		return retestMargin * s.neededRate()
	case s.started() && seat.isActive():
		return margin * s.neededRate()
	}
	return 0
}

// haste is a flow's extra weight, in bytes. What is urgent in a retry should end as early as it can, and not with the
// whole second download. And our own pace must never be what makes a member late.
func (s *stage) haste(now time.Time, f *flow, safeWithin float64) float64 {
	const leeway, partOfTimeLeft, tail = 1.25, 0.5, 0.03
	weight := func(bytes, withinSeconds float64) float64 {
		if bytes > 0 {
			bytes = max(bytes, tail*s.bytes(f.size())) // a rate that shrank with the bytes would never finish them
		}
		return bytes * max(0, s.restTakes.Seconds()/max(withinSeconds, paceEvery.Seconds())-1)
	}
	parts := s.bytes(f.parts - f.partsSent)
	if s.round.Attempt() > 1 {
		return weight(parts, min(safeWithin, s.uploadsTake.Seconds())) + weight(s.urgentBytes(f)-parts, leeway*s.urgentTakes.Seconds())
	}
	return weight(parts, min(safeWithin, max(s.uploadsTake.Seconds(), partOfTimeLeft*s.round.Due(f.from).Sub(now).Seconds())))
}

// hurry stops trusting low estimates once a third of a step's time is gone, if it is far behind its plan or would
// end near the deadline. Each link is then given what it needs to finish well before that, and TCP is left to find out
// whether it can.
func (s *stage) hurry(now time.Time, links links, demand []bandwidth.Flow, capacities []float64) {
	s.hurried = nil
	within, elapsed := s.slowestPace(now), s.elapsed(now)
	behind := elapsed.Seconds() > 1.5*s.plannedSeconds+1 && now.Sub(s.retriedAt) > s.repairTakes*3/2
	pressed := (s.uploadsTake > paceEvery && elapsed+s.uploadsTake > s.deadline*9/10) || now.Add(s.restTakes).After(s.round.HardEnd())
	if !s.started() || elapsed < s.deadline/3 || (!behind && !pressed) {
		return
	}
	s.hurried = make([]float64, len(capacities))
	downloadWithin := max(within, s.round.HardEnd().Sub(now).Seconds()/3)
	for i, flow := range demand[:len(s.flows)] {
		parts := min(flow.Bytes, s.bytes(s.flows[i].partsLeft()))
		for _, link := range flow.Links {
			s.hurried[link] += parts/within + (flow.Bytes-parts)/min(downloadWithin, s.plannedSeconds)
		}
	}
	for link, gauge := range links.gauges {
		if gauge != nil {
			s.hurried[link] = gauge.Doubted(s.hurried[link])
			capacities[link] = max(capacities[link], s.hurried[link])
		}
	}
}

// urge prepares for a repair in a stage that waits on slow uplinks. Its plain rounds never fill the other
// links, so their estimates may be far too low for the second download.
func (s *stage) urge(now time.Time) {
	const slack = 0.6
	if s.repairTakes.Seconds() < slack*s.seconds {
		for _, seat := range s.seats {
			if seat.down.Urge(now); s.owns(seat) {
				seat.up.Urge(now)
			}
		}
	}
}

package conductor

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/throughput"
)

const (
	// Flows with room run this many times faster than the round needs: a contribution that is safe early
	// survives its peer. Much faster would only fill queues.
	eagerness = 1.5
	// Flows that are there to measure run as fast as a repair would like to.
	curiosity = 12
	// A flow with room aims to finish within this part of the time that the slowest needs.
	ahead = 0.7
	// A flow may take this many times its rate when its sender has nothing else to send.
	mostBoost  = 4
	nearlyFull = 0.9
	// In a repair, parts and means get up to this much extra weight over results, which wait for them.
	mostHaste = 2
	// One connection carries this much per round trip with stock socket buffers.
	laneBytes = 1.5e6
	mostLanes = 8
)

// demand is what the flows have left to move. Nothing is set aside for peers that nobody hears.
func (s *stage) demand(now time.Time, flows []*flow) []throughput.Flow {
	idle := make([]bool, len(s.seats))
	for i, seat := range s.seats {
		idle[i] = seat.gone != nil || seat.isUnheard(now)
	}
	demand, room := make([]throughput.Flow, len(flows)), make([]int, len(flows)*mostCrossed)
	for i, f := range flows {
		demand[i].Links = s.numbered.appendCrossed(room[i*mostCrossed:][:0], s.seats[f.from], s.seats[f.to])
		if !idle[f.from] && !idle[f.to] {
			demand[i].Bytes = s.left(f)
		}
	}
	return demand
}

// setPace shares the links among the flows, and tells every peer its rates.
func (s *stage) setPace(now time.Time) {
	s.pacedAt = now
	s.appointKeepers(now)
	s.nameStandIns(now)
	links := s.links()
	flows := slices.Concat(s.flows, s.auditions(now))
	demand := s.demand(now, flows)
	s.forecast(links, demand[:len(s.flows)])
	s.setRates(now, links, flows, demand)
	s.offer(links, flows)
	s.writePaces(now, flows, demand)
	for _, seat := range s.seats {
		if seat.isHome() && seat.hello != nil && (seat.pace.Busy || seat.sent != s.schedule.Serial) {
			s.order(seat.volunteer, now, seat.order(now))
		}
	}
}

// forecast works out how long the rest of the step takes, the whole of it, and a second download.
func (s *stage) forecast(links links, demand []throughput.Flow) {
	flows := slices.Clone(demand)
	takes := func(bytes func(i int) float64) float64 {
		for i := range flows {
			flows[i].Bytes = bytes(i)
		}
		return max(slices.Max(links.seconds(flows)), paceEvery.Seconds())
	}
	s.restTakes = seconds(takes(func(i int) float64 { return demand[i].Bytes }))
	s.seconds = takes(func(i int) float64 { return s.bytes(s.flows[i].size()) })
	s.repairTakes = seconds(takes(func(i int) float64 { return s.bytes(s.flows[i].results) }))
}

// slowestPace bounds the time over which flows with room are spread. One link that has come to seem very slow
// must not hold the others back, least of all near the deadline.
func (s *stage) slowestPace(now time.Time) float64 {
	const partOfTimeLeft = 1.0 / 3
	if !s.started() {
		s.plannedSeconds = s.seconds
		return s.deadline.Seconds() * partOfTimeLeft
	}
	left := s.startedAt.Add(s.deadline).Sub(now).Seconds()
	return max(paceEvery.Seconds(), min(cmp.Or(s.plannedSeconds, s.seconds), left*partOfTimeLeft))
}

func (s *stage) setRates(now time.Time, links links, flows []*flow, demand []throughput.Flow) {
	rest := s.restTakes.Seconds()
	capacities, haste := s.allowances(links, demand, rest), s.haste(rest)
	s.hurry(now, links, demand, capacities)
	slowest := s.slowestPace(now)
	for i, f := range flows {
		speed, d := float64(eagerness), &demand[i]
		if (s.rehearsing() && !s.isPipelined()) || s.seats[f.from].isUnproven() || s.seats[f.to].isUnproven() {
			speed = curiosity
		}
		if d.Bytes > 0 && s.number > 1 {
			d.Bytes += haste*s.bytes(f.parts-f.partsSent) + mostHaste*s.bytes(min(f.means, f.results-f.resultsSent))
		}
		// Even a flow that seems done keeps a trickle: its last frames may have to be sent again.
		d.Bytes = max(d.Bytes, s.bytes(f.size()+1)/100)
		d.Most = max(d.Bytes/(ahead*min(rest, slowest)), speed*s.bytes(f.size()+1)/min(s.seconds, slowest))
	}
	s.loads = make([]float64, len(capacities))
	for i, rate := range throughput.Share(capacities, demand) {
		flows[i].rate = rate
		for _, link := range demand[i].Links {
			s.loads[link] += rate / capacities[link]
		}
	}
}

func (s *stage) writePaces(now time.Time, flows []*flow, demand []throughput.Flow) {
	busy := s.started() || s.rehearsing() || len(flows) > len(s.flows)
	ready := s.isRehearsed() && now.Sub(s.rehearsedAt) > drainFor && (s.settled || s.begun)
	for _, seat := range s.seats {
		seat.pace = &pb.Pace{
			Serial: s.schedule.Serial, Keeper: seat.keeper, Busy: busy, Ready: ready, Crowded: s.crowded,
			Budget: float32(seat.up.PaceAtLeast(max(s.leastPace(seat), at(s.hurried, uplink(seat.index))))),
			Estimate: &pb.Estimate{
				Up: float32(seat.up.Rate()), Down: float32(seat.down.Rate()), Measured: seat.measured,
				ProvenUp: float32(seat.up.Proven()), ProvenDown: float32(seat.down.Proven()),
				UpFilled: seat.up.Found(), DownFilled: seat.down.Found(),
			},
		}
	}
	lanes, paced := s.lanes(flows), make([]pb.Pace_Flow, len(flows))
	for i, f := range flows {
		boost := 1.0
		if s.loads[uplink(f.from)] > nearlyFull {
			boost = mostBoost
		}
		for _, link := range demand[i].Links[1:] {
			boost = min(boost, 1/s.loads[link])
		}
		paced[i] = pb.Pace_Flow{
			Seat: uint32(f.to), Rate: float32(f.rate), Ceiling: float32(f.rate * max(1, boost)), Flush: s.seats[f.to].flush,
			Filler: f.filler || s.rehearsing(), Lanes: lanes[[2]int{min(f.from, f.to), max(f.from, f.to)}],
			StandInFor: f.standsInFor, StandsIn: f.back != nil && f.back.standsInFor != nil,
		}
		pace := s.seats[f.from].pace
		pace.Flows = append(pace.Flows, &paced[i])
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

// haste is the extra weight of parts in a repair. The few that are left should end as early as their own links
// allow, and not with the whole second download.
func (s *stage) haste(left float64) float64 {
	uploads := paceEvery.Seconds()
	for index, unsent := range s.unsentParts() {
		if s.seats[index].isActive() {
			uploads = max(uploads, s.bytes(unsent)/s.seats[index].up.Pace())
		}
	}
	return max(0, min(mostHaste, left/uploads-1))
}

// allowances says how much of each link the flows may have. A link is filled to the brim only if the round
// needs that: its estimate may be a little high, and an overflow costs far more than going slower.
func (s *stage) allowances(links links, demand []throughput.Flow, left float64) []float64 {
	const leastPart, slack = 0.8, 1.04
	capacities := links.capacities()
	for link, needed := range throughput.Seconds(capacities, demand) {
		trying := s.rehearsing() || (link < 2*len(s.seats) && (s.seats[link/2].isUnproven() || s.seats[link/2].benched))
		if !trying {
			capacities[link] *= min(1, max(leastPart, slack*needed/left))
		}
	}
	for link, gauge := range links.gauges[:2*len(s.seats)] {
		least := s.leastPace(s.seats[link/2])
		capacities[link] = max(capacities[link], min(least, gauge.PaceAtLeast(least)))
	}
	for _, link := range links.paths {
		capacities[link] = boundless // a slow path only shapes the slices; one flow cannot overflow it, as TCP paces that
	}
	return capacities
}

// hurry stops trusting low estimates once a third of a step's time is gone, if it is far behind its plan or would
// end near the deadline. Each link is then given what it needs to finish well before that, and TCP is left to find out
// whether it can.
func (s *stage) hurry(now time.Time, links links, demand []throughput.Flow, capacities []float64) {
	s.hurried = nil
	elapsed := now.Sub(s.startedAt)
	behind := elapsed.Seconds() > 1.5*s.plannedSeconds+1 || elapsed+s.restTakes > s.deadline*9/10
	if !s.started() || elapsed < s.deadline/3 || !behind {
		return
	}
	s.hurried = make([]float64, len(capacities))
	within := s.slowestPace(now)
	for _, flow := range demand[:len(s.flows)] {
		for _, link := range flow.Links {
			s.hurried[link] += flow.Bytes / within
		}
	}
	for link, gauge := range links.gauges {
		if gauge != nil {
			s.hurried[link] = gauge.Doubted(s.hurried[link])
			capacities[link] = max(capacities[link], s.hurried[link])
		}
	}
}

// leastPace is what a member is sent and may send, whatever its gauges say. An estimate that is too low must
// not make itself true and get the member dropped.
func (s *stage) leastPace(seat *seat) float64 {
	const margin = 1.15
	switch {
	case seat.benched && !seat.isMember():
		return auditionMargin * s.neededRate()
	case s.started() && seat.isActive():
		return margin * s.neededRate()
	}
	return 0
}

// offer notes the rate that each link is being asked for, if its flows can keep that up for a while.
func (s *stage) offer(links links, flows []*flow) {
	const lastsSeconds = 0.5
	s.offered = make([]float64, len(links.gauges))
	unsent := make([]float64, len(links.gauges))
	for _, f := range flows {
		for _, link := range links.crossed(s.seats[f.from], s.seats[f.to]) {
			s.offered[link] += f.rate
			if f.filler || s.rehearsing() {
				unsent[link] = boundless
			} else if s.started() {
				unsent[link] += s.left(f)
			}
		}
	}
	for link, rate := range s.offered {
		if unsent[link] < lastsSeconds*rate {
			s.offered[link] = 0
		}
	}
}

// lanes counts the connections that each pair of seats needs, where one will not do.
func (s *stage) lanes(flows []*flow) map[[2]int]uint32 {
	lanes := map[[2]int]uint32{}
	for _, f := range flows {
		from, to := s.seats[f.from], s.seats[f.to]
		needed := math.Ceil(f.rate * from.roundTrip[to.id].Seconds() / laneBytes)
		if p := s.paths[pair{from.id, to.id}]; p != nil {
			needed += float64(p.extraLanes)
		}
		if ends := [2]int{min(f.from, f.to), max(f.from, f.to)}; needed > 1 {
			lanes[ends] = max(lanes[ends], uint32(min(needed, mostLanes)))
		}
	}
	return lanes
}

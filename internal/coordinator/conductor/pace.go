package conductor

import (
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// A flow may take this many times its rate when its sender has nothing else to send.
	mostBoost  = 4
	nearlyFull = 0.9
	// One connection carries this much per round trip with stock socket buffers.
	laneBytes = 1.5e6
	mostLanes = 8
)

// demand is what the flows have left to move. Nothing is set aside for peers that nobody hears.
func (s *stage) demand(now time.Time, flows []*flow) []bandwidth.Flow {
	idle, done := make([]bool, len(s.seats)), make([]bool, len(s.seats))
	for i, seat := range s.seats {
		idle[i], done[i] = seat.gone != nil || seat.IsUnheard(now), seat.holds() && !s.round.IsRetrying()
	}
	demand, room := make([]bandwidth.Flow, len(flows)), make([]int, len(flows)*mostCrossed)
	for i, f := range flows {
		demand[i].Links = s.numbered.appendCrossed(room[i*mostCrossed:][:0], s.seats[f.from], s.seats[f.to])
		if !idle[f.from] && !idle[f.to] && !done[f.to] {
			demand[i].Bytes = s.left(f)
		}
	}
	return demand
}

// setPace shares the links among the flows, and tells every peer its rates.
func (s *stage) setPace(now time.Time) {
	if s.started() {
		s.churn.pass(min(now.Sub(s.pacedAt), time.Second), len(s.seats))
	}
	s.pacedAt = now
	s.appointKeepers(now)
	links := s.links()
	flows := slices.Concat(s.flows, s.retests(now))
	demand := s.demand(now, flows)
	s.forecast(now, links, demand[:len(s.flows)])
	s.setRates(now, links, flows, demand)
	s.offer(links, flows)
	s.writePaces(now, flows, demand)
	for _, seat := range s.seats {
		if seat.isHome() && seat.hello != nil && (seat.pace.Busy || seat.sent != s.schedule.Serial) {
			s.order(seat.volunteer, now, seat.order(now))
		}
	}
}

// forecast works out how long the uploads and the rest of the step take, the whole of it, and a second download.
func (s *stage) forecast(now time.Time, links links, demand []bandwidth.Flow) {
	flows, capacities := slices.Clone(demand), links.capacities()
	for _, seat := range s.seats {
		if s.isTrickle(seat.down) && !s.owns(seat) {
			capacities[downlink(seat.index)] = boundless // nobody waits for it
		}
		if seat.gone != nil || seat.IsUnheard(now) {
			capacities[uplink(seat.index)], capacities[downlink(seat.index)] = boundless, boundless // its gauges have fallen with it
		}
	}
	takes := func(bytes func(i int) float64) float64 {
		for i := range flows {
			flows[i].Bytes = bytes(i)
		}
		return max(slices.Max(bandwidth.Seconds(capacities, flows)), paceEvery.Seconds())
	}
	s.uploadsTake = seconds(takes(func(i int) float64 { return min(demand[i].Bytes, s.bytes(s.flows[i].partsLeft())) }))
	s.restTakes = seconds(takes(func(i int) float64 { return demand[i].Bytes }))
	if s.round.Attempt() > 1 {
		s.nameSeeds()
		s.urgentTakes = seconds(takes(func(i int) float64 { return min(demand[i].Bytes, s.urgentBytes(s.flows[i])) }))
	}
	s.seconds = takes(func(i int) float64 { return s.bytes(s.flows[i].size()) })
	s.repairTakes = seconds(takes(func(i int) float64 { return s.bytes(s.flows[i].results) }))
}

func (s *stage) writePaces(now time.Time, flows []*flow, demand []bandwidth.Flow) {
	busy := s.started() || s.rehearsing() || len(flows) > len(s.flows)
	ready := s.isRehearsed() && now.Sub(s.rehearsedAt) > drainFor && (s.settled || s.begun)
	mirrored, all := s.mirroredSeats(now), s.mirroredAll
	for _, seat := range s.seats {
		seat.pace = &pb.Pace{
			MirroredSeats: mirrored, MirrorAll: all, Serial: s.schedule.Serial, Keeper: seat.keeper, Busy: busy, Ready: ready, Crowded: s.crowded,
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
			Filler: f.filler || s.rehearsing(), Lanes: lanes[f.sorted()],
			StandInFor: f.standsInFor, StandsIn: f.back != nil && f.back.standsInFor != nil,
		}
		pace := s.seats[f.from].pace
		pace.Flows = append(pace.Flows, &paced[i])
	}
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
func (s *stage) lanes(flows []*flow) map[ends]uint32 {
	lanes := map[ends]uint32{}
	for _, f := range flows {
		from, to := s.seats[f.from], s.seats[f.to]
		needed := math.Ceil(f.rate * from.roundTrip[to.id].Seconds() / laneBytes)
		if p := s.troubledPaths[pair{from.id, to.id}]; p != nil {
			needed += float64(p.extraLanes)
		}
		if needed > 1 {
			lanes[f.sorted()] = max(lanes[f.sorted()], uint32(min(needed, mostLanes)))
		}
	}
	return lanes
}

func seconds(s float64) time.Duration {
	const longest = 1e6
	return time.Duration(min(s, longest) * float64(time.Second))
}

package conductor

import (
	"cmp"
	"math"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// One connection carries this much per round trip with stock socket buffers.
	laneBytes = 1.5e6
	mostLanes = 8
)

// demand is what the flows have left to move. Nothing is set aside for peers that nobody hears.
func (s *stage) demand(now time.Time, links links, flows []*flow) []bandwidth.Flow {
	idle, done := make([]bool, len(s.peers)), make([]bool, len(s.peers))
	for i, seat := range s.peers {
		idle[i], done[i] = seat.gone != nil || seat.IsUnheard(now), seat.holds() && !s.round.IsRetrying()
	}
	demand, room := make([]bandwidth.Flow, len(flows)), make([][forecast.MostCrossed]int, len(flows))
	for i, f := range flows {
		demand[i].Links = links.Crossed(&room[i], f.from, f.to)
		if !idle[f.from] && !idle[f.to] && !done[f.to] {
			demand[i].Bytes = s.left(f)
		}
	}
	return demand
}

// setPace shares the links among the flows, and tells every peer its rates.
func (s *stage) setPace(now time.Time) {
	if s.started() {
		s.churn.pass(min(now.Sub(s.pacedAt), time.Second), len(s.peers))
	}
	s.pacedAt = now
	s.appointKeepers(now)
	links := s.links()
	demand := s.demand(now, links, s.flows)
	s.timeFlows(now, links)
	pacing, flows := s.setRates(now, links, demand)
	s.writePaces(now, flows, pacing)
	for _, seat := range s.peers {
		if (seat.isHome() || seat.guest) && seat.hello != nil && (seat.pace.Busy || seat.sent != s.schedule.Serial) {
			s.order(seat.volunteer, now, seat.reminder(now))
		}
	}
}

// timeFlows notes how long the flows take that can move: nothing is paced by a cut, or by a peer that nobody hears.
func (s *stage) timeFlows(now time.Time, links links) {
	round := s.situation(now).Round
	for i, link := range links.all {
		if link.Limited {
			round.Rates[i] = max(link.Likely, link.Pace) // or no trial would ever be put to the test
		}
		round.Rates[i] = cmp.Or(round.Rates[i], boundless)
	}
	for i, seat := range s.peers {
		if seat.gone != nil || seat.IsUnheard(now) {
			round.Rates[forecast.Uplink(i)], round.Rates[forecast.Downlink(i)], round.Peers[i].Gone = boundless, boundless, false
		}
	}
	round.Busy = nil
	f := round.Forecast(round.Layout)
	rest, all := f.Busy()
	s.restTakes, s.seconds = max(seconds(rest), paceEvery), max(all, paceEvery.Seconds())
	s.resultsWait = s.started() && f.Uploaded < (s.deadline-s.elapsed(now)).Seconds() && f.ResultsCanWait()
	s.uploadsTake, s.repairTakes = max(seconds(f.Uploaded), paceEvery), seconds(f.Again)
}

func (s *stage) writePaces(now time.Time, flows []*flow, p *pacing) {
	busy := s.started() || s.rehearsing() || len(flows) > len(s.flows)
	ready := s.isRehearsed() && now.Sub(s.rehearsedAt) > drainFor && (s.settled || s.begun)
	mirrored, all := s.mirroredSeats(now), s.mirroredAll
	for _, seat := range s.peers {
		seat.pace = &pb.Pace{
			MirroredSeats: mirrored, MirrorAll: all, Serial: s.schedule.Serial, Keeper: seat.keeper, Busy: busy, Ready: ready, Crowded: s.crowded,
			Begun: s.started(), Estimate: s.remember(seat.volunteer),
		}
		if !seat.guest && seat.contributes() {
			seat.pace.LeastUp, seat.pace.PartsFirst = float32(s.leastRate(outbound)), s.isOverloaded(now, seat)
		}
	}
	for i := range p.levels {
		p.levels[i].Boost, s.peers[i].pace.Level = mostBoost, &p.levels[i]
	}
	lanes, ceilings := s.lanes(flows), p.ceilings(flows)
	for i, f := range flows {
		pace, flush, lanes := s.peers[f.from].pace, f.flush || s.peers[f.to].flush, lanes[f.sorted()]
		standsIn := f.back.standsInFor != nil
		if pace.Level != nil && f.size()+f.back.size() > 0 && !f.named && !flush && !standsIn && lanes == 0 {
			pace.Level.Boost = min(pace.Level.Boost, float32(ceilings[i]/f.rate))
			continue
		}
		pace.Flows = append(pace.Flows, &pb.Pace_Flow{
			Seat: uint32(f.to), Rate: float32(f.rate), Ceiling: float32(ceilings[i]), Flush: flush,
			Filler: f.filler, Lanes: lanes, StandInFor: f.standsInFor, StandsIn: standsIn,
		})
	}
}

// isOverloaded reports whether a member with parts left could not send those and its results by the deadline.
// Its own pace shows a slow uplink sooner than the estimate does.
func (s *stage) isOverloaded(now time.Time, seat *seat) bool {
	if !s.round.IsTimed() || seat.owed == 0 {
		return false
	}
	up := s.up(seat)
	return s.burdenOf(seat)[outbound] > min(up.Likely, up.Pace)*(s.deadline-s.elapsed(now)).Seconds()
}

// lanes counts the connections that each pair of seats needs, where one will not do. More are tried on a slow path,
// whose limit may be that of one connection.
func (s *stage) lanes(flows []*flow) map[ends]uint32 {
	lanes := map[ends]uint32{}
	for _, seat := range s.peers {
		for id := range s.estimator.Troubles(seat.id) {
			if to := s.seatOf[id]; to != nil {
				lanes[ends{seat.index, to.index}.sorted()] = 3
			}
		}
	}
	for _, f := range flows {
		if needed := math.Ceil(f.rate * s.peers[f.from].roundTrip[s.peers[f.to].id].Seconds() / laneBytes); needed > 1 {
			lanes[f.sorted()] = max(lanes[f.sorted()], uint32(min(needed, mostLanes)))
		}
	}
	return lanes
}

func seconds(s float64) time.Duration {
	const longest = 1e6
	return time.Duration(min(s, longest) * float64(time.Second))
}

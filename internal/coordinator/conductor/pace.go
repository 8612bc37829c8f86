package conductor

import (
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
	"github.com/commonweal/swarmweave/internal/allreduce/pacer"
)

// A downlink that has fallen is left empty for this long at most. It may have recovered meanwhile.
const quietFor = 5 * time.Second

// setPace has the pacer share the links, and tells every peer its rates.
func (s *stage) setPace(now time.Time) {
	if s.started() {
		s.churn.Pass(min(now.Sub(s.pacedAt), time.Second), len(s.peers))
	}
	s.pacedAt = now
	s.appointKeepers(now)
	round := s.toPace(now)
	ready := s.isRehearsed() && now.Sub(s.rehearsedAt) > drainFor && (s.surveyor.IsSettled() || s.begun)
	mirrored := s.mirroredSeats(now)
	for i, pace := range s.pacer.Pace(now, round) {
		seat := s.peers[i]
		pace.Serial, pace.Begun, pace.Ready, pace.Crowded = s.schedule.Serial, s.started(), ready, s.crowded
		pace.MirroredSeats, pace.MirrorAll = mirrored, s.mirroredAll
		pace.Keeper, pace.Estimate = seat.keeper, s.remember(seat.volunteer)
		seat.pace = pace
		if !seat.guest && seat.contributes() {
			pace.LeastUp, pace.PartsFirst = float32(round.LeastRate(outbound)), s.isOverloaded(now, seat)
		}
	}
	for _, seat := range s.peers {
		hasNews := seat.pace.Busy || seat.sent != s.schedule.Serial
		if seat.follows() && seat.hello != nil && hasNews {
			s.order(seat.volunteer, now, seat.reminder(now))
		}
	}
}

// toPace is the stage as the pacer sees it.
func (s *stage) toPace(now time.Time) pacer.Round {
	return pacer.Round{
		Peers: each(s.peers, func(seat *seat) pacer.Peer { return s.peerToPace(now, seat) }), Bytes: each(s.pacer.Flows, s.bytesOf),
		Links: s.links(), Model: s.situation(now).Round, Loads: s.outlook.Loads, Needs: [2]float64{s.leastBytes(outbound), s.leastBytes(inbound)},
		Started: s.started(), Timed: s.round.IsTimed(), Deadline: s.deadline, TimeLeft: s.deadline - s.elapsed(now),
		Retried: s.round.Attempt() > 1, Settled: s.round.IsSettled(), Disputed: s.isInDispute(),
		WantsOwners: s.wantsGuests, MayRetryLate: s.mayRetryAtDeadline(now),
		Large: s.isLarge(), Pipelined: s.isPipelined(), Rehearsing: s.rehearsing(),
	}
}

func (s *stage) peerToPace(now time.Time, seat *seat) pacer.Peer {
	peer := pacer.Peer{
		ID: seat.id, Probes: &seat.probes, Group: seat.group, Guest: seat.guest, Works: seat.works(), Active: seat.isActive(),
		Reachable: seat.address() != "", Aggregates: seat.aggregates(), Sited: seat.site >= 0,
		Quiet: seat.IsQuiet(now), Unheard: seat.IsUnheard(now), Idle: seat.mayBeDead(now),
		HandedIn: seat.Known(), Holds: seat.holds(), Lagging: seat.download.lagging, Fetching: seat.mayBeFetching(), DueIn: s.deadline,
		Measured: seat.measured, Auditions: !seat.measured && seat.repose.IsProbed(), Quarantined: seat.quarantined, Sparing: seat.last.GetSparing(),
		Flush: seat.flush, Part: [2]float64{s.partOf(seat, outbound), s.partOf(seat, inbound)},
		Progress: seat.progress, AdvancedAt: seat.download.advancedAt,
		Traffic: seat.traffic, Stale: now.Sub(seat.trafficAt) > 2*s.beat().report, RoundTrips: seat.roundTrip,
	}
	if s.started() {
		peer.DueIn = s.round.Due(seat.index).Sub(now)
	}
	if seat.owed.parts > 0 {
		wasJustLightened := seat.wasLightened && now.Sub(s.disturbedAt) < quietFor
		peer.HasShed, peer.Lightened = now.Sub(seat.shedAt) < commit.RoundTrips, wasJustLightened && seat.isActive() && !s.owns(seat)
	}
	return peer
}

// mayBeFetching reports whether a member may still lack the last result, without which it cannot hand in.
func (s *seat) mayBeFetching() bool { return s.returning && s.isExpected() }

// mayRetryAtDeadline reports whether the round has long waited for a trainer. Its links are idle, and it will have
// no time to find out which owners are slow. A peer that is catching up may need those links.
func (s *stage) mayRetryAtDeadline(now time.Time) bool {
	isAwaited := func(seat *seat) bool { return seat.State() == commit.Expected }
	isFetching := func(seat *seat) bool { return isAwaited(seat) && (seat.pursuit.Behind || seat.mayBeFetching()) }
	return s.elapsed(now) > s.deadline/2 && s.has(isAwaited) && !s.has(isFetching)
}

// isOverloaded reports whether a member with parts left could not send those and its results by the deadline.
// Its own pace shows a slow uplink sooner than the estimate does.
func (s *stage) isOverloaded(now time.Time, seat *seat) bool {
	if !s.round.IsTimed() || seat.owed.parts == 0 {
		return false
	}
	up := s.up(seat)
	return s.burdenOf(seat)[outbound] > min(up.Likely, up.Pace)*(s.deadline-s.elapsed(now)).Seconds()
}

// probe asks whether a link can carry a rate. Ask at every tick, for as long as the answer matters.
func (s *stage) probe(now time.Time, seat *seat, way way, rate float64) {
	s.pacer.Probe(now, &seat.probes, way, s.access(seat, way), rate)
}

func seconds(s float64) time.Duration { return forecast.Duration(s) }

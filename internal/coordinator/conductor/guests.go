package conductor

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/allreduce/pacer"
	"github.com/commonweal/swarmweave/internal/pb"
)

// Owning needs a link, not a model. So a stage that is short of owners may have guests: peers of other stages that own
// and mirror for it. A guest has a place in the schedule, but is no member, and keeps no result.

// The planner is shown this many peers of other stages.
const mostCandidates = 12

// invite adds the guests that would gain a stage enough. It reads all stages, so none may be at work meanwhile.
func (c *Conductor) invite(now time.Time, stages []*stage) {
	if len(c.stages) == 1 {
		return
	}
	var pool []*volunteer
	for _, s := range stages {
		isStranger := func(v *volunteer) bool { return s.seatOf[v.id] == nil }
		s.couldBorrow = s.round.IsTimed() && s.isPastDeadline(now) && s.count(s.mayOwn) == 1 && slices.ContainsFunc(c.pool(now), isStranger)
		if !s.couldUseGuests() || now.Sub(s.invitedAt) < reviseEvery {
			continue
		}
		s.invitedAt = now
		if s.isCostly() && s.count(s.mayOwn) > mostOwners {
			continue // a dozen more would not show
		}
		if pool == nil {
			pool = c.pool(now)
		}
		alone, enlisted := s.situation(now).Unheard().Best(), len(s.peers)
		strangers := those(pool, isStranger)
		for _, v := range strangers[:min(len(strangers), mostCandidates)] {
			s.addGuest(now, v)
		}
		helped, candidates := s.situation(now).Unheard().Best(), slices.Clone(s.peers[enlisted:])
		s.peers = s.peers[:enlisted]
		for _, guest := range candidates {
			delete(s.seatOf, guest.id)
			if helped.Beats(alone) && helped.Uses(guest.index) {
				s.enlist(now, guest.volunteer)
			}
		}
	}
}

func (s *stage) couldUseGuests() bool {
	hasPartsLeft := s.isOpen() && len(s.seats) > 0 && !s.round.IsSettled()
	return s.wantsGuests && hasPartsLeft
}

// pool lists the peers that can own, the strongest first.
func (c *Conductor) pool(now time.Time) (pool []*volunteer) {
	for _, v := range c.volunteers {
		isHeard := v.silence(now) == nil && !v.IsQuiet(now)
		if isHeard && v.aggregates() && !v.quarantined {
			pool = append(pool, v)
		}
	}
	slices.SortFunc(pool, func(a, b *volunteer) int {
		return cmp.Or(cmp.Compare(c.linkOf(b), c.linkOf(a)), cmp.Compare(a.id, b.id))
	})
	return pool
}

func (s *stage) addGuest(now time.Time, v *volunteer) *seat {
	guest := &seat{volunteer: v, stage: s, index: len(s.peers), group: s.groups, guest: true, progressAt: now}
	s.peers, s.seatOf[v.id] = append(s.peers, guest), guest
	return guest
}

func (s *stage) enlist(now time.Time, v *volunteer) {
	guest := s.addGuest(now, v)
	guest.Peer = s.round.Peer(s.round.Enlist(v.id, v.person))
	v.visits = append(v.visits, guest)
	s.changed, s.entangled, s.revisedAt = true, true, time.Time{}
	s.reroute(now)
	s.log.Debug("invited", "stage", s.index, "step", s.step, "peer", v.name)
}

func (s *stage) guests() []*seat { return s.peers[len(s.seats):] }

// ownSeat is nil for a guest too.
func (s *stage) ownSeat(id uint64) *seat {
	if seat := s.seatOf[id]; seat != nil && !seat.guest {
		return seat
	}
	return nil
}

// callGuests finds which of them are gone. That costs the round their slices, and one that comes back may be given others.
func (s *stage) callGuests(now time.Time) {
	for _, guest := range s.guests() {
		guest.gone = cmp.Or(guest.silence(now), guest.cutOff)
		unreported := now.Sub(latest(guest.progressAt, guest.ExcusedAt, s.announcedAt)) > commit.SilentAfter
		if guest.gone == nil && (unreported || s.presumesGone(now, guest)) {
			guest.gone = guest.dropped(pb.Drop_REASON_SILENT, "it does not follow the stage whose guest it is")
		}
		if guest.revoked && guest.drop == nil {
			s.round.Revoke(guest.index)
			guest.drop, s.changed = guest.gone, true
		}
	}
}

// places are a volunteer's seat, if it has one, and its visits.
func (v *volunteer) places() []*seat {
	if v.seat == nil {
		return v.visits
	}
	return append([]*seat{v.seat}, v.visits...)
}

// report is the peer's latest word on this stage.
func (s *seat) report() *pb.Report {
	if !s.guest {
		return s.last
	}
	for _, duty := range s.last.GetDuties() {
		if int(duty.GetStage()) == s.stage.index {
			return duty
		}
	}
	return nil
}

// duties are a volunteer's orders as a guest.
func (v *volunteer) duties(now time.Time) (duties []*pb.Duty) {
	for _, guest := range v.visits {
		if guest.index < len(guest.stage.schedule.GetSeats()) {
			duties = append(duties, &pb.Duty{Stage: uint32(guest.stage.index), Schedule: guest.order(now).Schedule, Pace: guest.pace})
		}
	}
	return duties
}

// A burden is the bytes that one stage's round puts on a peer's uplink and downlink.
type burden [2]float64

func (s *stage) burdenOf(seat *seat) (b burden) {
	for _, f := range seat.flows {
		for way, f := range [2]*pacer.Flow{outbound: f, inbound: f.Back} {
			b[way] += s.partsBytes(f, f.PartsLeft()) + s.resultsBytes(f.ResultsLeft())
		}
	}
	return b
}

// burdenElsewhere is what the other stages' rounds put on a peer's links, and perhaps those that will begin while this
// one runs. A stage that has yet to be sliced, or to reach this step, is taken to need what it did in its last.
func (s *stage) burdenElsewhere(peer *seat, coming bool) (sum burden) {
	for _, place := range peer.places() {
		overlaps := place.stage.started() || (coming && place.stage.step <= s.step)
		if place.stage == s || !overlaps {
			continue
		}
		b := place.stage.burdenOf(place)
		if coming && (place.stage.step < s.step || place.stage.pacer.Flows == nil) {
			b = place.stage.firstBurdens[peer.id]
		}
		sum[outbound], sum[inbound] = sum[outbound]+b[outbound], sum[inbound]+b[inbound]
	}
	return sum
}

// partOf is how much of a peer's link is this stage's to divide: as much as lets all its rounds end together.
func (s *stage) partOf(peer *seat, way way) float64 {
	if len(peer.visits) == 0 {
		return 1
	}
	own := s.burdenOf(peer)[way] + s.resultsBytes(1)
	return own / (own + s.burdenElsewhere(peer, false)[way])
}

// noteBurdens is called as a round starts.
func (s *stage) noteBurdens() {
	s.firstBurdens = map[uint64]burden{}
	for _, seat := range s.peers {
		if len(s.stages) > 1 && seat.aggregates() {
			s.firstBurdens[seat.id] = s.burdenOf(seat)
		}
	}
}

// namedGuests are those that own or owned a slice that a receipt lists.
func (s *stage) namedGuests(receipt *pb.Receipt) (named []*pb.Receipt_Member) {
	for _, guest := range s.guests() {
		if slices.ContainsFunc(slices.Concat(receipt.Slices, receipt.FirstSlices), func(slice *pb.Slice) bool { return slice.Owner == guest.id }) {
			named = append(named, &pb.Receipt_Member{Id: guest.id, Name: guest.name})
		}
	}
	return named
}

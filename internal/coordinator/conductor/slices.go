package conductor

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// Slices move off a slow owner only if the round is predicted to gain this much.
	worthMovingShare   = 0.1
	worthMovingSeconds = 0.5
	balanceEvery       = 500 * time.Millisecond
	// After this part of a round's planned time, what an owner has is mostly done with, and no reason to give it less.
	lateFrom = 0.7
)

func (s *stage) owns(seat *seat) bool {
	return slices.ContainsFunc(s.slices, func(slice allreduce.Slice) bool { return slice.Owner == seat.index })
}

// mayOwn reports whether a seat can keep the slices that it has.
func (s *stage) mayOwn(seat *seat) bool {
	return seat.isActive() && !seat.full && !seat.relieved && (seat.aggregates() || seat.hello == nil)
}

// hasOrphans reports whether some slice's owner cannot keep it.
func (s *stage) hasOrphans() bool {
	return slices.ContainsFunc(s.slices, func(slice allreduce.Slice) bool { return !s.mayOwn(s.seats[slice.Owner]) })
}

// reslice gives every chunk of every group a fit owner. Before the first hand-in the vector is cut afresh.
// After it, only chunks that must or had better move do, since their parts have to be sent again.
func (s *stage) reslice(now time.Time, due bool) {
	settled := s.round.IsSettled() && len(s.slices) > 0
	if settled && (!s.hasOrphans() || s.restTakes <= commit.RoundTrips || !s.hasTimeToMove(now)) {
		return // stand-ins will do for what is left
	}
	fresh := !s.started() && !s.inherited && (s.isStale() || (due && (s.rehearsing() || s.isCut())))
	needy := s.round.IsRetrying() || (due && s.isCut()) || (due && !s.ownerlessAt.IsZero()) || s.hasOrphans() || s.hasLostMirror()
	balance := due && s.started() && s.mayMove(now) && !s.settings.EqualSlices && now.Sub(s.balancedAt) >= balanceEvery<<min(s.moves, 4)
	if !fresh && !needy && !balance && len(s.slices) > 0 {
		return
	}
	solution, err := s.shares(now)
	if err != nil {
		if !settled && (needy || len(s.slices) == 0 || fresh) {
			s.setSlices(now, nil, nil)
			s.ownerlessAt = cmp.Or(s.ownerlessAt, now)
		}
		return
	}
	s.ownerlessAt, s.hasSlack = time.Time{}, solution.hasSlack || (s.hasSlack && s.started())
	if fresh {
		cut := s.move(nil, solution.Shares, nil, toTheShort)
		s.setSlices(now, cut, s.nameMirrors(cut, nil, solution.Solution))
		s.route()
		return
	}
	// Once bytes are moving, an owner keeps what it has unless it cannot, or cannot keep up.
	keeps := func(group int, owner *seat) float64 {
		shares := solution.Shares[group] // a group that has lost all its contributors has none
		if !s.mayOwn(owner) || (s.cutsAreRipe && !owner.cutAt.IsZero() && (len(shares) == 0 || shares[owner.index] == 0)) {
			return 0
		}
		return 1
	}
	takers := toTheShort
	if s.started() && s.elapsed(now).Seconds() > s.plannedSeconds*lateFrom {
		takers = toAll
	}
	next := s.move(s.inherit(keeps), solution.Shares, keeps, takers)
	if s.balancedAt = now; s.mayMove(now) && !settled {
		next = s.balance(now, next, solution.Shares)
	}
	mirrors := s.mirrors
	if needy || !slices.Equal(next, s.slices) {
		mirrors = s.nameMirrors(next, s.mirrors, solution.Solution)
	}
	s.setSlices(now, next, mirrors)
}

// balance moves chunks off the owners that hold the round up, if that pays for the parts sent again.
func (s *stage) balance(now time.Time, current []allreduce.Slice, shares [][]float64) []allreduce.Slice {
	links := s.links()
	needed := links.seconds(s.demand(now, s.flowsFor(current, s.mirrors)))
	before := slices.Max(needed)
	next := s.move(current, shares, func(group int, owner *seat) float64 {
		own := max(needed[uplink(owner.index)], needed[downlink(owner.index)])
		if (owner.inherits || s.ports[owner.site] == nil && len(s.troubledPaths) == 0) && own < before*(1-2*worthMovingShare) {
			return 1
		}
		return shares[group][owner.index]
	}, toTheShort)
	if slices.Equal(next, current) {
		return current
	}
	flows := s.flowsFor(next, s.mirrors)
	demand := s.demand(now, flows)
	after := slices.Max(links.seconds(demand))
	if s.mirroredAll || slices.ContainsFunc(s.seats, func(seat *seat) bool { return seat.gone != nil && seat.Weight() > 0 }) {
		// The dead cannot send again, and until the living have, any death is another retry.
		again := slices.Clone(demand)
		for i, f := range flows {
			if demand[i].Bytes = min(demand[i].Bytes, s.bytes(f.partsLeft())); s.seats[f.to].isActive() && !s.seats[f.to].IsUnheard(now) {
				again[i].Bytes = s.bytes(f.results)
			}
		}
		after = max(after, slices.Max(links.seconds(demand))+slices.Max(links.seconds(again)))
	}
	if s.settings.EqualSlices || after > before*(1-worthMovingShare)-worthMovingSeconds {
		return current
	}
	for _, seat := range s.seats {
		if seat.down.FellAt().After(s.round.StartedAt()) && seat.down.Backlog() > bandwidth.SwampedLag {
			seat.flush = true // seconds of its downlink are taken up by parts that it no longer needs
		}
	}
	s.moves++ // each makes the next wait longer, so that noisy estimates cannot keep the slices in the air
	s.log.Info("moving slices", "stage", s.index, "step", s.step, "after", s.elapsed(now), "seconds_left", before, "now", after)
	return next
}

func (s *stage) setSlices(now time.Time, next, mirrors []allreduce.Slice) {
	moved := !slices.Equal(next, s.slices)
	if !moved && !s.round.IsRetrying() && slices.Equal(mirrors, s.mirrors) {
		return
	}
	before, punctual, orphaned := s.unsentParts(), s.punctual(now), s.hasOrphans()
	s.slices, s.mirrors, s.flows, s.changed = next, mirrors, s.flowsFor(next, mirrors), true
	if !s.started() {
		return
	}
	if moved {
		s.log.Info("resliced", "stage", s.index, "step", s.step, "after", s.elapsed(now), "slices", len(next))
	}
	// A group that had no member or no owner at the first hand-in has its first slices only now.
	s.firstSlices = append(s.firstSlices, slices.DeleteFunc(s.messages(s.slices), func(slice *pb.Slice) bool {
		return slices.ContainsFunc(s.firstSlices, func(first *pb.Slice) bool { return first.Group == slice.Group })
	})...)
	for index, unsent := range s.unsentParts() {
		if seat, again := s.seats[index], max(0, unsent-before[index]); seat.Known() && seat.isMember() && (again > 0 || orphaned) {
			s.extend(now, seat, again, punctual[index])
		}
	}
}

// relieveStuck is the last resort of a step that is far behind. Where a flow is all sent and for seconds does
// not arrive, the likelier end owns nothing more and gets fresh connections. Whatever the cause, that leaves
// only its own vector to wait for.
func (s *stage) relieveStuck(now time.Time) {
	const fewestOwners = 4
	if s.hurried == nil || !s.mayMove(now) || s.round.IsSettled() {
		return
	}
	awake := func(seat *seat) bool { return seat.isActive() && !seat.IsQuiet(now) }
	var stuck []ends
	for _, f := range s.flows {
		from, to := s.seats[f.from], s.seats[f.to]
		if f.unsent() == 0 && f.missing > 0 && now.Sub(f.arrivedAt) > commit.RoundTrips && to.progress != nil && awake(from) && awake(to) {
			stuck = append(stuck, f.ends)
		}
	}
	owners := s.count(s.mayOwn)
	for _, index := range s.cover(stuck) {
		if seat := s.seats[index]; !seat.relieved && s.owns(seat) && owners > fewestOwners {
			s.relieve(seat)
			owners--
		}
	}
}

// relieve is all that trouble as an owner costs a member: its slices. The last owner keeps them, or the step would abort.
func (s *stage) relieve(seat *seat) {
	if !seat.relieved && (!s.mayOwn(seat) || s.count(s.mayOwn) > 1) {
		s.log.Info("relieved of its slices", "stage", s.index, "step", s.step, "peer", seat.name)
		seat.relieved, seat.flush = true, true
	}
}

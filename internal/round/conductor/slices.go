package conductor

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/round"
	"github.com/commonweal/swarmweave/internal/slicing"
	"github.com/commonweal/swarmweave/internal/throughput"
)

const (
	// Slices move off a slow owner only if the round is predicted to gain this much.
	worthMovingShare   = 0.1
	worthMovingSeconds = 0.5
	balanceEvery       = 500 * time.Millisecond
	// A member that is gone moves no more bytes, so its link never counts.
	boundless = 1e15
)

func (s *stage) owns(seat *seat) bool {
	return slices.ContainsFunc(s.slices, func(slice round.Slice) bool { return slice.Owner == seat.index })
}

// mayOwn reports whether a seat can keep the slices that it has.
func (s *stage) mayOwn(seat *seat) bool {
	return seat.isActive() && !seat.full && !seat.relieved && (seat.aggregates() || seat.hello == nil)
}

// hasOrphans reports whether some slice's owner cannot keep it.
func (s *stage) hasOrphans() bool {
	return slices.ContainsFunc(s.slices, func(slice round.Slice) bool { return !s.mayOwn(s.seats[slice.Owner]) })
}

// shares solves for each group's shares among the members. The seat left out, if any, is taken as dropped.
func (s *stage) shares(now time.Time, without *seat) (slicing.Solution, error) {
	problem := slicing.Problem{Bytes: float64(s.layout.Bytes())}
	place, portOf := map[uint64]int{}, map[int]int{}
	var seats []*seat
	for _, seat := range s.seats {
		if !seat.isMember() || seat == without {
			continue
		}
		peer := slicing.Peer{Up: boundless, Down: boundless, Group: seat.group}
		if seat.isActive() {
			peer.Up, peer.Down = s.planned(seat.up), s.planned(seat.down)
			peer.Contributes, peer.Aggregates = seat.contributes(), seat.aggregates() && !seat.full && !seat.relieved && !seat.isUnheard(now)
			place[seat.id] = len(seats)
		}
		if p := s.ports[seat.site]; p != nil {
			if portOf[seat.site] == 0 {
				problem.Ports = append(problem.Ports, slicing.Port{Up: s.planned(p.up), Down: s.planned(p.down)})
				portOf[seat.site] = len(problem.Ports)
			}
			peer.Port = portOf[seat.site]
		}
		problem.Peers, seats = append(problem.Peers, peer), append(seats, seat)
	}
	problem.Paths = s.pathLimits(place)

	solve := slicing.Solve
	if s.settings.EqualSlices {
		solve = slicing.Equal
	}
	solution, err := solve(problem)
	if err == nil && !s.settings.EqualSlices && !s.rehearsing() {
		solution = withoutWeakOwners(problem, solution)
	}
	bySeat := make([][]float64, s.groups)
	for group, shares := range solution.Shares {
		if shares != nil {
			bySeat[group] = make([]float64, len(s.seats))
			for i, share := range shares {
				bySeat[group][seats[i].index] = share
			}
		}
	}
	solution.Shares = bySeat
	return solution, err
}

// withoutWeakOwners spares the peers that need much of the round for their own vector, if the others can do
// without them. Such an owner has no time to keep an heir, so its death would always cost a second download.
func withoutWeakOwners(problem slicing.Problem, solution slicing.Solution) slicing.Solution {
	const weakPart, mostLost, sameTime = 0.35, 0.3, 1.002
	var lost, all float64
	problem.Peers = slices.Clone(problem.Peers)
	for i := range problem.Peers {
		if peer := &problem.Peers[i]; peer.Aggregates {
			if all += peer.Up; problem.Bytes/peer.Up > weakPart*solution.Seconds {
				lost, peer.Aggregates = lost+peer.Up, false
			}
		}
	}
	if lost > 0 && lost < mostLost*all {
		if strong, err := slicing.Solve(problem); err == nil && strong.Seconds < sameTime*solution.Seconds {
			return strong
		}
	}
	return solution
}

// reslice gives every chunk of every group a fit owner. Before the first hand-in the vector is cut afresh.
// After it, only chunks that must or had better move do, since their parts have to be sent again.
func (s *stage) reslice(now time.Time, due bool) {
	fresh := !s.started() && !s.inherited && (s.changed || s.retry || (due && (s.rehearsing() || s.isCut())))
	needy := s.retry || (due && s.isCut()) || (due && !s.ownerlessAt.IsZero()) || s.hasOrphans()
	balance := due && s.started() && s.mayMove(now) && !s.settings.EqualSlices && now.Sub(s.balancedAt) >= balanceEvery<<min(s.moves, 4)
	if !fresh && !needy && !balance && len(s.slices) > 0 {
		return
	}
	solution, err := s.shares(now, nil)
	if err != nil {
		if needy || len(s.slices) == 0 || fresh {
			s.setSlices(now, nil)
			s.ownerlessAt = cmp.Or(s.ownerlessAt, now)
		}
		return
	}
	s.ownerlessAt = time.Time{}
	if fresh {
		s.nameHeirs(solution)
		s.setSlices(now, s.move(nil, solution.Shares, nil, false))
		s.route()
		return
	}
	// Once bytes are moving, an owner keeps what it has unless it cannot, or cannot keep up.
	keeps := func(group int, owner *seat) float64 {
		if !s.mayOwn(owner) || (s.cutsAreRipe && !owner.cutAt.IsZero() && solution.Shares[group][owner.index] == 0) {
			return 0
		}
		return 1
	}
	// Late in a round what an owner has is mostly done with, and no reason to give it less of what is left.
	late := s.started() && now.Sub(s.startedAt).Seconds() > s.plannedSeconds*0.7
	next := s.move(s.bequeath(s.slices), solution.Shares, keeps, late)
	if balance || needy {
		s.balancedAt = now
		next = s.balance(now, next, solution.Shares)
	}
	s.setSlices(now, next)
}

// balance moves chunks off the owners that hold the round up, if that pays for the parts sent again.
func (s *stage) balance(now time.Time, current []round.Slice, shares [][]float64) []round.Slice {
	links := s.links()
	needed := links.seconds(s.demand(now, s.flowsFor(current)))
	before := slices.Max(needed)
	next := s.move(current, shares, func(group int, owner *seat) float64 {
		own := max(needed[uplink(owner.index)], needed[downlink(owner.index)])
		if (owner.inherits || s.ports[owner.site] == nil && len(s.paths) == 0) && own < before*(1-2*worthMovingShare) {
			return 1
		}
		return shares[group][owner.index]
	}, false)
	if slices.Equal(next, current) {
		return current
	}
	after := slices.Max(links.seconds(s.demand(now, s.flowsFor(next))))
	if s.settings.EqualSlices || after > before*(1-worthMovingShare)-worthMovingSeconds {
		return current
	}
	for _, seat := range s.seats {
		if seat.down.FellAt().After(s.startedAt) && seat.down.Backlog() > throughput.SwampedLag {
			seat.flush = true // seconds of its downlink are taken up by parts that it no longer needs
		}
	}
	s.moves++ // each makes the next wait longer, so that noisy estimates cannot keep the slices in the air
	s.log.Info("moving slices", "stage", s.index, "step", s.step, "after", now.Sub(s.startedAt), "seconds_left", before, "now", after)
	return next
}

// move lets each owner keep at most a share of its group's vector. The rest goes to the owners that have
// less than the solution gives them, or if it is to be spread, to all by their shares.
func (s *stage) move(current []round.Slice, shares [][]float64, keeps func(group int, owner *seat) float64, spread bool) []round.Slice {
	var next []round.Slice
	chunks := s.layout.Chunks()
	for group, wanted := range shares {
		if wanted == nil {
			continue
		}
		var kept, free []round.Slice
		owned, freed, end := make([]int, len(s.seats)), 0, 0
		release := func(from, to int) {
			if from < to {
				free, freed = append(free, round.Slice{From: from, To: to}), freed+to-from
			}
		}
		for _, slice := range current {
			if slice.Group != group {
				continue
			}
			end = slice.To
			room := int(keeps(group, s.seats[slice.Owner])*float64(chunks)+0.5) - owned[slice.Owner]
			slice.To = min(slice.To, slice.From+room)
			release(slice.To, end)
			if slice.From < slice.To {
				kept = append(kept, slice)
				owned[slice.Owner] += slice.To - slice.From
			}
		}
		release(end, chunks)
		if !spread {
			wanted = shortfall(wanted, owned, chunks)
		}
		kept = append(kept, deal(group, free, slicing.Cut(wanted, freed))...)
		slices.SortFunc(kept, func(a, b round.Slice) int { return cmp.Compare(a.From, b.From) })
		next = append(next, joined(kept)...)
	}
	return next
}

// joined makes one slice of neighbours with one owner, or each move would lengthen the schedule.
func joined(cut []round.Slice) (whole []round.Slice) {
	for _, slice := range cut {
		if last := len(whole) - 1; last >= 0 && whole[last].Owner == slice.Owner {
			whole[last].To = slice.To
		} else {
			whole = append(whole, slice)
		}
	}
	return whole
}

// shortfall says, as shares, how far each seat is below what it should own.
func shortfall(wanted []float64, owned []int, chunks int) []float64 {
	short, total := make([]float64, len(wanted)), 0.0
	for i, share := range wanted {
		short[i] = max(0, share-float64(owned[i])/float64(chunks))
		total += short[i]
	}
	if total == 0 {
		return wanted
	}
	for i := range short {
		short[i] /= total
	}
	return short
}

// deal hands out free ranges: seat i gets the free chunks numbered from bounds[i] to bounds[i+1].
func deal(group int, free []round.Slice, bounds []int) (dealt []round.Slice) {
	for owner := range len(bounds) - 1 {
		for due := bounds[owner+1] - bounds[owner]; due > 0; {
			take := min(due, free[0].To-free[0].From)
			dealt = append(dealt, round.Slice{Group: group, Owner: owner, From: free[0].From, To: free[0].From + take})
			due -= take
			if free[0].From += take; free[0].From == free[0].To {
				free = free[1:]
			}
		}
	}
	return dealt
}

func (s *stage) setSlices(now time.Time, next []round.Slice) {
	moved := !slices.Equal(next, s.slices)
	if !moved && !s.retry {
		return
	}
	before, forced := s.unsentParts(), s.retry || s.hasOrphans() || s.number > 1
	s.slices, s.changed, s.uploadedAt = next, true, time.Time{}
	s.route()
	if !s.started() {
		return
	}
	if moved {
		s.log.Info("resliced", "stage", s.index, "step", s.step, "after", now.Sub(s.startedAt), "slices", len(next))
	}
	// A group that had no member or no owner at the first hand-in has its first slices only now.
	s.firstSlices = append(s.firstSlices, slices.DeleteFunc(s.sliceMessages(), func(slice *pb.Slice) bool {
		return slices.ContainsFunc(s.firstSlices, func(first *pb.Slice) bool { return first.Group == slice.Group })
	})...)
	for index, unsent := range s.unsentParts() {
		if seat := s.seats[index]; seat.Known() && seat.isMember() {
			s.extend(now, seat, max(0, unsent-before[index]), forced)
		}
	}
}

package step

import (
	"slices"
	"time"
)

// Cells go to whoever would finish them first, as often as that pays. See journal/1121-who-ends-first.md.
const (
	// A seat sheds if it would end later than all could by the time of the move, and by this share, as rates are rough.
	lateByShare = 0.5
	// A move takes this long, and as long as the quickest worker takes for so many cells.
	entryS, movedParcels = 0.8, 3
)

// A shedding is the time for which a seat is left alone after it was advised to shed.
// That doubles each time, or slow seats could pass a cell round for ever.
type shedding struct{ rest, restsUntil time.Duration }

// rests reports whether it is still left alone. A gain of some times its rest ends that, once it has done as advised.
func (s *seat) rests(now time.Duration, gainS float64) bool {
	const worthRests = 3
	return overlap(s.yielded, s.holds) || (now < s.restsUntil && (gainS < worthRests*s.rest.Seconds() || overlap(s.advice.Shed, s.holds)))
}

// A load is what a seat has yet to do, and its worker's rate.
type load struct {
	seat *seat
	left int
	rate float64
}

// An outlook is how a stage could end, if its cells were dealt anew.
type outlook struct {
	loads []load
	// endS is for the cells that are left, and shareS for all.
	endS, shareS, leeway float64
	// moveS is what it costs to move cells: an entry, and their parcels' ways again.
	moveS float64
}

// outlook takes no worker for more than twice as quick as it has lately been in this step, or those behind one slow relay would trade their cells.
func (s *Step) outlook(stage int, candidates []Candidate, takers []taker) outlook {
	var o outlook
	var left, rate, unseated, fastest float64
	count := func(seat *seat, own float64) {
		if seat == nil {
			unseated += own
		} else {
			own = min(own, 2*(1+seat.lately)/seat.busyS)
		}
		rate, fastest = rate+own, max(fastest, own)
	}
	for _, t := range takers {
		count(s.seat(t.seat), t.Rate)
	}
	for _, c := range candidates {
		seat := s.seatOf(c.Worker)
		if seat == nil || !c.works() {
			continue
		}
		if l := (load{seat, seat.left() + seat.trapped(), seat.discounted(c.Rate)}); l.left > 0 {
			o.loads, left = append(o.loads, l), left+float64(l.left)
			if !slices.ContainsFunc(takers, func(t taker) bool { return t.seat == seat.Number }) {
				count(seat, l.rate)
			}
		}
	}
	o.endS, o.shareS = max(left/rate, min(1, left)/fastest), float64(s.Width(stage))/rate
	o.moveS = entryS + movedParcels/fastest
	// What a worker would gain that has come since the deal is no error of rates.
	if left <= (rate-unseated)*(o.endS+o.moveS) {
		o.leeway = lateByShare
	}
	return o
}

// sheds says by how many cells each seat that is slow, or has stopped, is behind the others of its stage.
// One that has no more than its share is late only for having waited, and sheds nothing. Nor does one that a slower stage hides.
func (s *Step) sheds(roster [][]Candidate, now time.Duration) map[*seat]int {
	sheds := map[*seat]int{}
	var outlooks []outlook
	var endS, shareS float64
	for stage := range s.stages {
		takers := s.takers(roster[stage], nil)
		for _, c := range roster[stage] {
			if seat := s.seatOf(c.Worker); seat != nil && !c.works() && (c.OnlyWaits || len(takers) > 0) {
				sheds[seat] = seat.left()
			}
		}
		if len(takers) > 0 {
			o := s.outlook(stage, roster[stage], takers)
			outlooks, endS, shareS = append(outlooks, o), max(endS, o.endS), max(shareS, o.shareS)
		}
	}
	for _, o := range outlooks {
		for _, l := range o.loads {
			seat, isOver := l.seat, func(cells int, fairS float64) bool { return float64(cells)/l.rate > (1+o.leeway)*fairS+o.moveS }
			hasTooMany := isOver(seat.owes.CountWithout(), shareS) || (seat.isLimited && seat.isBusy())
			if hasTooMany && isOver(l.left, endS) && !seat.rests(now, float64(l.left)/l.rate-endS) {
				sheds[seat], seat.rest = l.left-int(o.endS*l.rate), max(seconds(o.moveS), 2*seat.rest)
				seat.restsUntil = now + seat.rest
			}
		}
	}
	return sheds
}

// trapped counts the cells that a seat has counted, and whose gradients have yet to leave it.
func (s *seat) trapped() int { return max(0, min(s.outgoing, s.counted.CountWithout()-s.passed.Back)) }

// toShed chooses n cells. The seat keeps what it has begun, if it can, and a run of the rest is spread evenly over the time that is left.
// Otherwise it keeps those that come first. The next holder of a trapped one makes its gradient again, and does not count it.
func (s *Step) toShed(seat *seat, n int) Set {
	cells := without(seat.owes, seat.counted)
	if n <= seat.left()-seat.begun {
		return lowest(without(cells, s.firstTaken(cells, seat.begun)), n)
	}
	if counted := seat.counted.Intersect(seat.holds); seat.trapped() > 0 {
		cells.AddAll(without(counted, s.firstTaken(counted, counted.CountWithout()-seat.trapped())))
	}
	return without(cells, s.firstTaken(cells, cells.CountWithout()-n))
}

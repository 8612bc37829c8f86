package step

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// A repair is spread over so many workers that it takes no longer than this. Each one more may cost a second contribution.
	repairWithinS = 1
	// A deal makes up for this much of a worker's lag, and leaves it at least this much of what its rate calls for.
	levelling, leastShare = 0.5, 0.25
	// Reserves work if they would halve a step, and gain it more than this, which a fault of theirs may cost.
	reservesGainS = 15
)

// A taker is a worker that could be granted cells.
type taker struct {
	Candidate
	seat int // 0 if it needs a new one
	left int
}

// deal returns the record that opens a step, or none while some stage has no worker.
func (s *Step) deal(key Key, shape Shape, roster [][]Candidate, earlier []*Step) []Record {
	r := Record{Key: key, Shape: shape}
	s.Shape = shape
	takers := make([][]taker, shape.Stages)
	for stage := range takers {
		takers[stage] = s.takers(roster[stage], nil)
		if len(takers[stage]) == 0 {
			return nil
		}
		level(takers[stage], earlier, shape.Width(stage))
	}
	for position := range shape.Positions() {
		stage, first := shape.Cell(position, 0)
		s.divide(&r, stage, span(first, first+shape.Microbatches), takers[stage])
	}
	return []Record{r}
}

// level gives less to the takers that are behind in the earlier steps, and more to the others. That corrects rates which are misjudged.
func level(takers []taker, earlier []*Step, cells int) {
	var rate, left float64
	for i := range takers {
		t := &takers[i]
		for _, s := range earlier {
			if seat := s.seatOf(t.Worker); seat != nil {
				t.left += seat.left()
			}
		}
		rate, left = rate+t.Rate, left+float64(t.left)
	}
	for i := range takers {
		t := &takers[i]
		behindS := float64(t.left)/t.Rate - left/rate
		t.Rate *= max(leastShare, 1-levelling*behindS*rate/float64(cells))
	}
}

// A worker gets no further seat in a step after so many have failed. Else trainers that cannot repeat a pass fail one another for ever.
const mostFailures = 3

// failuresBefore counts the earlier seats of a seat's worker whose trainers have failed.
func (s *Step) failuresBefore(last *seat) (count int) {
	for _, seat := range s.seats[:last.Number-1] {
		if seat.Worker == last.Worker && seat.fault == Failure {
			count++
		}
	}
	return count
}

// takers lists the workers of a stage that could take cells, once these fences are stored. One that is back from an absence is
// a worker, and after another fault a reserve. Those that are giving cells up, or are about to be fenced, take some only if nobody
// else can. Last come those whose trainers have failed with a cell.
func (s *Step) takers(candidates []Candidate, fences []Fence) []taker {
	var sound, doubtful, failing []taker
	for _, candidate := range candidates {
		if !candidate.works() {
			continue
		}
		seat := s.seat(s.latest[candidate.Worker])
		if seat == nil {
			sound = append(sound, taker{Candidate: candidate})
			continue
		}
		fault := seat.fault
		candidate.Rate = seat.discounted(candidate.Rate)
		if i := slices.IndexFunc(fences, func(f Fence) bool { return f.Seat == seat.Number }); i >= 0 {
			fault = max(fault, fences[i].Fault)
		}
		switch {
		case fault >= Refusal:
		case fault == Failure && s.failuresBefore(seat) >= mostFailures-1:
		case seat.isFenced() && fault == seat.fault:
			candidate.IsReserve = candidate.IsReserve || fault != Absence
			sound = append(sound, taker{Candidate: candidate})
		case fault != 0:
			doubtful = append(doubtful, taker{Candidate: candidate})
		case seat.isClosed:
		case !isEmpty(seat.failed) || !isEmpty(seat.failedBefore):
			failing = append(failing, taker{candidate, seat.Number, seat.left()})
		case overlap(seat.yielded, seat.holds):
			doubtful = append(doubtful, taker{candidate, seat.Number, seat.left()})
		default:
			sound = append(sound, taker{candidate, seat.Number, seat.left()})
		}
	}
	regular := slices.DeleteFunc(slices.Clone(sound), func(t taker) bool { return t.IsReserve })
	if s.needsReserves(regular, sound) {
		return sound
	}
	for _, takers := range [...][]taker{regular, sound, doubtful} {
		if len(takers) > 0 {
			return takers
		}
	}
	return failing
}

func (s *Step) needsReserves(regular, all []taker) bool {
	if len(regular) == 0 || len(regular) == len(all) {
		return false
	}
	withoutS, withS := float64(s.Microbatches)/rateOf(regular), float64(s.Microbatches)/rateOf(all)
	return withoutS > max(2*withS, withS+reservesGainS)
}

func rateOf(takers []taker) (rate float64) {
	for _, t := range takers {
		rate += t.Rate
	}
	return rate
}

// discounted is a rate less the risk of another absence. A worker that comes and goes gets ever less, until it can hand that in.
func (s *seat) discounted(rate float64) float64 {
	const perAbsence, mostAbsences = 4, 8
	return rate / math.Pow(perAbsence, float64(min(max(0, s.absences-1), mostAbsences)))
}

// quickest returns as few takers as can do so many cells in good time, beginning with the one that would end first by itself.
func quickest(takers []taker, cells int) []taker {
	aloneS := func(t taker) float64 { return float64(t.left+cells) / t.Rate }
	slices.SortStableFunc(takers, func(a, b taker) int { return cmp.Compare(aloneS(a), aloneS(b)) })
	rate := 0.0
	for i, t := range takers {
		rate += t.Rate
		if float64(cells) <= repairWithinS*rate {
			return takers[:i+1]
		}
	}
	return takers
}

// evened gives takers rates by which they would all end together, with so many more cells. One that would end later anyway gets none.
func evened(takers []taker, cells int) []taker {
	leftS := func(t taker) float64 { return float64(t.left) / t.Rate }
	rate, left, endS := 0.0, float64(cells), math.Inf(1)
	for _, t := range slices.SortedFunc(slices.Values(takers), func(a, b taker) int { return cmp.Compare(leftS(a), leftS(b)) }) {
		if leftS(t) < endS {
			rate, left = rate+t.Rate, left+float64(t.left)
			endS = left / rate
		}
	}
	for i, t := range takers {
		takers[i].Rate = max(0, endS*t.Rate-float64(t.left))
	}
	return takers
}

// divide grants cells in runs, by rate, and seats those takers that need it. Runs keep a record short, and a worker's neighbours few.
func (s *Step) divide(r *Record, stage int, cells Set, takers []taker) {
	total, sum := rateOf(takers), 0.0
	numbers, from := slices.Collect(cells.All()), 0
	for i := range takers {
		t := &takers[i]
		sum += t.Rate
		to := int(math.Round(sum / total * float64(len(numbers))))
		if to == from {
			continue
		}
		if t.seat == 0 {
			r.Seats = append(r.Seats, Seating{t.Worker, stage})
			t.seat = len(s.seats) + len(r.Seats)
		}
		grant := Share{Seat: t.seat}
		for _, cell := range numbers[from:to] {
			grant.Cells.Add(cell)
		}
		r.Grants, from = append(r.Grants, grant), to
	}
}

// advise brings every seat's advice up to date.
func (s *Step) advise(roster [][]Candidate, isOldest bool, now time.Duration) {
	s.isComplete = isOldest && !slices.ContainsFunc(s.seats, func(seat *seat) bool { return seat.left() > 0 }) &&
		!slices.ContainsFunc(s.stages, func(row stage) bool { return !isEmpty(row.unowed) })
	unwanted := s.unwanted()
	sheds, keepsBegun := s.sheds(roster, now), false
	for _, candidates := range roster {
		keepsBegun = keepsBegun || slices.ContainsFunc(candidates, func(c Candidate) bool { return c.CannotRepeat && isEmpty(unwanted) })
	}
	for stage, row := range s.stages {
		unwantedCells := s.cellsOf(stage, unwanted)
		for _, number := range row.seats {
			seat := s.seat(number)
			advice := Advice{Shed: seat.advice.Shed.Intersect(seat.holds), KeepsBegun: keepsBegun, Complete: s.isComplete}
			if shed := sheds[seat]; shed > 0 {
				advice.Shed = s.toShed(seat, shed)
			}
			advice.Shed.AddAll(unwantedCells.Intersect(seat.holds))
			seat.setAdvice(advice)
		}
	}
}

func (s *seat) setAdvice(a Advice) {
	old := s.advice
	isNew := a.Complete != old.Complete || a.KeepsBegun != old.KeepsBegun || !areEqual(a.Shed, old.Shed)
	s.advice, s.hasNews = a, s.hasNews || (isNew && !s.isFenced())
}

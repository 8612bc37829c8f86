package step

import (
	"math"
	"slices"
	"time"
)

// Slow is not dead. Each worker has one clock, which runs while something waits for it and its count stands still.
// It is fenced for that only if others of its stage could redo its cells in less time than they have waited. So a stage's last
// worker is awaited until the deadline, and so are workers that are all equally slow. journal/1110-one-clock.md has the tries.
const (
	// A worker has at least this long beside one other that goes on, and less beside more: they make it surer that the fault is its own.
	besideOne, besideMany = 7 * time.Second, 3 * time.Second
	// A report is news for this long, and no hiccup is longer. Time counts against a worker only while it is heard.
	freshFor = time.Second
	// A worker may take this many times as long as it is believed to for a microbatch, or as others have paused.
	leastMicrobatches, leastPauses = 3, 1.5
	// One that admits no backlog has this long, as it may be cut from a neighbour, and will then yield those cells.
	swallowsFor = 12 * time.Second
	// Where nothing shows that the others are any quicker, they are tried after this much of the deadline.
	onTrust = 0.6
)

// A pace is how a worker is getting on, through all steps. The next leader begins it anew.
type pace struct {
	Pulse
	// It has since the last tick, and ever.
	hasMoved, hasWorked bool
	// One that is heard again passes for unheard a moment longer, as others may be about to return with it.
	unheard, returning time.Duration

	// still is for how long it has been awaited since it last moved, and overtaken for how much of that another could have taken over.
	still, overtaken time.Duration
	// microbatchS is what one was believed to take when it last moved, as a trainer that hangs seems ever slower.
	microbatchS float64
	// pauses has the longest stillness that it has come back from, in the last step and in this one.
	pauses [2]time.Duration
	// isStalled says that it has been fenced for this stillness.
	isStalled bool
}

// stood is for how long it has not moved, or its trainer has been silent.
func (p *pace) stood() time.Duration { return max(p.still, p.Quiet) }

// stands reports whether that is longer than is usual.
func (p *pace) stands() bool {
	return p.Quiet > 2*freshFor || p.still > max(freshFor, seconds(p.microbatchS))
}

// These two are false of nil.
func (p *pace) isDown() bool    { return p != nil && (p.isStalled || p.Quiet > besideMany) }
func (p *pace) isUnheard() bool { return p != nil && (p.unheard > 2*freshFor || p.returning > 0) }

func (p *pace) pause() time.Duration { return max(p.pauses[0], p.pauses[1]) }

func (p *pace) hear(pulse Pulse, hasGotFurther bool) {
	p.hasMoved = p.hasMoved || hasGotFurther || pulse.Moves != p.Moves
	p.hasWorked = p.hasWorked || p.hasMoved
	if !p.isStalled {
		p.pauses[1] = max(p.pauses[1], p.Quiet)
	}
	if p.unheard > 2*freshFor {
		p.returning = freshFor
	}
	p.Pulse, p.unheard = pulse, 0
}

func (p *pace) age(passed time.Duration, isAwaited bool, rate float64) {
	if p.hasMoved && !p.isStalled {
		p.pauses[1] = max(p.pauses[1], p.still)
	}
	if rate > 0 && (p.hasMoved || p.microbatchS == 0) {
		p.microbatchS = 1 / rate
	}
	if p.hasMoved || !isAwaited {
		p.still = 0
	} else if p.unheard < freshFor {
		p.still += passed
	}
	p.unheard, p.returning = p.unheard+passed, max(0, p.returning-passed)
	if p.still == 0 && p.Quiet < 2*freshFor {
		p.overtaken, p.isStalled = 0, false
	}
}

// A seatPace is how a worker has got on in one seat.
type seatPace struct {
	// busy is for how long it has had work queued.
	busy        time.Duration
	lag, upload lag
	// Either has it fenced. With the second, what it has contributed is void too.
	isStalled, isSumLate bool
}

// paces has one for each worker that an open step's roster lists.
type paces map[Worker]*pace

// turn is the end of a step.
func (all paces) turn() {
	for _, p := range all {
		p.pauses = [2]time.Duration{p.pauses[1]}
	}
}

// sift takes from a roster those whom a stage need not wait for, as it has others. The silent are left out, and the stalled have no rate.
func (all paces) sift(s *Step, roster [][]Candidate) [][]Candidate {
	sifted := slices.Clone(roster)
	for stage, candidates := range roster {
		isDown := func(c Candidate) bool { return c.IsSilent || all[c.Worker].isDown() }
		// If a whole stage falls silent, some are found to be so a moment before the others.
		mayBeDown := func(c Candidate) bool { return isDown(c) || all[c.Worker].isUnheard() }
		if !slices.ContainsFunc(candidates, isDown) {
			continue
		}
		sifted[stage] = slices.Clone(candidates)
		hasNoRate := func(c Candidate) bool { return all[c.Worker].isUnheard() } // or the others would shed all their cells to it
		if len(s.takers(slices.DeleteFunc(slices.Clone(candidates), mayBeDown), nil)) > 0 {
			sifted[stage], hasNoRate = slices.DeleteFunc(sifted[stage], func(c Candidate) bool { return c.IsSilent }), isDown
		}
		for i, c := range sifted[stage] {
			if hasNoRate(c) {
				sifted[stage][i].Rate = 0
			}
		}
	}
	return sifted
}

// A watch is one tick's look at the open steps.
type watch struct {
	paces
	passed, deadline time.Duration
	open             []*Step
	rosters          [][][]Candidate // by step
}

// keepTime lets time pass, and marks the seats that are to be fenced for their pace.
func (w watch) keepTime() {
	awaited, rates := map[Worker]bool{}, map[Worker]float64{}
	busiest := map[Worker]*seat{} // each one's oldest with a queue, which its trainer and its link serve first
	for i, s := range slices.Backward(w.open) {
		for _, c := range slices.Concat(w.rosters[i]...) {
			rates[c.Worker] = max(rates[c.Worker], c.Rate)
			if seat := s.seatOf(c.Worker); seat != nil {
				seat.pace.isStalled, seat.pace.isSumLate = false, false
				if seat.queued > 0 {
					busiest[c.Worker] = seat
				}
				// What a later step has queued may wait for its turn, and a trainer that has not come sheds its cells.
				awaited[c.Worker] = i == 0 && seat.backlog() > 0 && (!c.IsUnready || seat.left() == 0)
			}
		}
	}
	for worker := range w.paces {
		if _, isListed := rates[worker]; !isListed {
			delete(w.paces, worker)
		}
	}
	for worker, rate := range rates {
		if w.paces[worker] == nil {
			w.paces[worker] = &pace{}
		}
		p := w.paces[worker]
		p.age(w.passed, awaited[worker] || p.IsBusy, rate)
	}
	w.open[0].age(w)
	for _, seat := range busiest {
		seat.pace.busy += w.passed
	}
	isJudged, pause := map[Worker]bool{}, w.commonPause()
	for i, s := range w.open {
		s.watched += w.passed
		for stage := range s.stages {
			w.judge(i, stage, pause, isJudged)
		}
	}
	for stage := range w.open[0].stages {
		w.judgeUploads(stage)
	}
	for _, p := range w.paces {
		p.hasMoved = false
	}
}

// commonPause is the longest that most of some stage have lately come back from. Those who waited for them have shown none.
func (w watch) commonPause() (longest time.Duration) {
	for _, row := range w.open[0].stages {
		var pauses []time.Duration
		for _, number := range row.seats {
			if p := w.paces[w.open[0].seat(number).Worker]; p != nil {
				pauses = append(pauses, p.pause())
			}
		}
		longest = max(longest, lowerMedian(pauses))
	}
	return longest
}

// judge takes each worker at its oldest seat that something waits for.
func (w watch) judge(i, stage int, commonPause time.Duration, isJudged map[Worker]bool) {
	s, row := w.open[i], &w.open[i].stages[stage]
	var suspects []*seat
	var atStake int // if many stand still, the few others would have to do the cells of all
	for _, number := range row.seats {
		seat := s.seat(number)
		p := w.paces[seat.Worker]
		if p == nil || seat.isFenced() || isJudged[seat.Worker] || (seat.unsent() == 0 && seat.backlog() == 0) {
			continue
		}
		isJudged[seat.Worker] = true
		if p.stands() {
			atStake += seat.unsent()
		}
		if p.stands() || (i == 0 && (seat.backlog() > 1 || seat == s.swallower)) {
			suspects = append(suspects, seat)
		} else if seat.queued == 0 {
			seat.pace.lag = lag{}
		}
	}
	if suspects == nil {
		return
	}
	sound, proven, done := w.reliefs(i, stage)
	for _, seat := range suspects {
		p, others := w.paces[seat.Worker], proven
		if i == 0 && seat.left() == 0 && seat.unsent() > 0 && p.Quiet <= besideMany { // only those who have handed in have shown how long that takes
			others = done
		}
		switch {
		case len(sound) == 0 || p.isUnheard():
		case p.stands() && w.hasStalled(i, seat, others, atStake, commonPause):
			p.isStalled, row.stalledAt, row.stalledFor = true, s.watched, max(row.stalledFor, p.stood())
			w.fence(i, seat)
		case i == 0 && seat == s.swallower && seat.trickles(w.passed, sound.without(seat)) && seat.pace.lag.time > swallowsFor:
			w.fence(i, seat)
			s.swallowers++
		case i == 0 && seat != s.swallower && seat.trickles(w.passed, done):
			w.fence(i, seat)
		}
	}
}

// hasStalled reports whether a worker that stands still has done so for longer than the others would need for its cells.
func (w watch) hasStalled(i int, seat *seat, others relief, atStake int, commonPause time.Duration) bool {
	s, p := w.open[i], w.paces[seat.Worker]
	if p.stood() > time.Duration(onTrust*float64(w.open[0].patience)) {
		return true
	}
	if len(others) == 0 || w.cannotRepeat(i) {
		return false
	}
	p.overtaken += w.passed
	least, redo := others.least(), others.takes(atStake, commonPause)
	if p.Quiet > max(besideMany, redo) {
		return true
	}
	wait := max(least, redo)
	if own := seconds(p.microbatchS); own < 2*wait || !slices.ContainsFunc(others, func(f fellow) bool { return f.left == 0 }) {
		wait = max(wait, leastMicrobatches*own)
	}
	// It may have a microbatch that takes anybody as long.
	if row := &s.stages[seat.stage]; s.watched-p.still > row.stalledAt {
		wait = max(wait, 2*row.stalledFor)
	}
	return p.still > wait && p.overtaken > least-2*freshFor
}

// cannotRepeat reports whether a repair may cost a step the sums of other stages too.
func (w watch) cannotRepeat(i int) bool {
	return slices.ContainsFunc(slices.Concat(w.rosters[i]...), func(c Candidate) bool { return c.CannotRepeat })
}

// fence marks a seat, and its worker's later ones where another can have them.
func (w watch) fence(first int, seat *seat) {
	seat.pace.isStalled = true
	for i := first + 1; i < len(w.open); i++ {
		if later := w.open[i].seatOf(seat.Worker); later != nil {
			sound, _, _ := w.reliefs(i, later.stage)
			later.pace.isStalled = len(sound.without(later)) > 0
		}
	}
}

// A fellow is a worker that could redo another's cells, at the rate that it has shown.
type fellow struct {
	taker
	pause   time.Duration
	uploadS float64 // if it has had its upload for the step
}

type relief []fellow

// reliefs lists the takers of a stage that do not stand still. The proven are known not to be amid an update, a save or a warm-up
// that the others may be in too. The done have handed in, and have nothing more to do for the step.
func (w watch) reliefs(i, stage int) (sound, proven, done relief) {
	s := w.open[i]
	stands := func(c Candidate) bool { return w.paces[c.Worker].stands() || w.paces[c.Worker].isUnheard() }
	for _, t := range s.takers(slices.DeleteFunc(slices.Clone(w.rosters[i][stage]), stands), nil) {
		p, seat := w.paces[t.Worker], s.seat(t.seat)
		f := fellow{taker: t, pause: p.pause()}
		if seat != nil && seat.pace.busy > 0 {
			f.Rate = min(f.Rate, float64(1+seat.counted.CountWithout())/seat.pace.busy.Seconds())
		}
		hasContributed := seat != nil && len(seat.contributions) > 0
		if hasContributed {
			f.uploadS = t.UploadS
		}
		if sound = append(sound, f); hasContributed || (p.hasWorked && !p.IsBetween && !t.IsUnready) {
			proven = append(proven, f)
		}
		if hasContributed && seat.unsent()+seat.backlog() == 0 {
			done = append(done, f)
		}
	}
	return sound, proven, done
}

func (r relief) without(seat *seat) relief {
	return slices.DeleteFunc(slices.Clone(r), func(f fellow) bool { return f.Worker == seat.Worker })
}

func (r relief) least() time.Duration {
	return max(besideMany, time.Duration(float64(besideOne)/math.Sqrt(float64(len(r)))))
}

// takes is how long they would need for so many more cells. The first must have its parcels fetched, and its own sent on.
func (r relief) takes(cells int, commonPause time.Duration) time.Duration {
	rate, firstS := 0.0, math.Inf(1)
	for _, f := range r {
		rate, firstS = rate+f.Rate, min(firstS, 2/f.Rate+f.uploadS+leastPauses*max(f.pause, commonPause).Seconds())
	}
	return seconds(firstS + float64(cells)/rate)
}

func lowerMedian[T time.Duration | float64](values []T) T {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// seconds cannot overflow, whatever a peer has claimed.
func seconds(s float64) time.Duration {
	const mostS = 1e7
	return time.Duration(min(s, mostS) * float64(time.Second))
}

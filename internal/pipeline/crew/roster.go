package crew

import (
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint/alarm"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline"
	"github.com/commonweal/swarmweave/internal/step"
)

const (
	// What crossing a boundary and coming back is taken to add to a microbatch's way.
	roundTripS = 0.2
	// This many times more microbatches are under way than if none ever waited. Fewer leave peers idle.
	window, leastWindow = 2.3, 2
	// No peer's word on its rate counts beyond these, in microbatches a second.
	leastRate, mostRate = 1e-4, 1e4
)

// A Peer is what the leader knows of one that is present, or that it has yet to hear.
type Peer struct {
	step.Worker
	*Form
	Work        *pb.WorkReport
	IsReachable bool
	// Rank is its place in the planner's tour of the sites.
	Rank int
	// Link is the slower direction of its access link, in bytes a second, as the leader has it.
	Link float64
	// IsOff says that it rests, leaves or has no use for microbatches, and Hindrance why else it can have none.
	IsOff     bool
	Hindrance string
	// IsSpare is by the plan. IsSeated says that it has a seat which is not fenced.
	IsSpare, IsSeated bool
	// IsAwaited says that the step before, which is undecided, counts on it.
	IsAwaited bool
	// Probation is how many steps of that it has left.
	Probation int
	// Finding is about its stint's unproven state. One that is disputed waits for the archive.
	Finding alarm.Finding
}

// astray orders peers by how likely they are to spoil the step.
func (p Peer) astray() int {
	if p.Finding == alarm.Outvoted {
		return math.MaxInt
	}
	return p.Probation
}

// Terms are the same for all of a step's crews.
type Terms struct {
	Pipeline *pb.Pipeline
	Stages   int
	// IsNeeded says that no earlier step has microbatches left, so that a trainer which has not come holds this one up.
	IsNeeded bool
	// IsOldest says that the step is open, and no earlier one.
	IsOldest bool
	// A trainer is late once half of its stage have been ready for Grace, or one has been for LongestGrace.
	Grace, LongestGrace time.Duration
	// Mixes gives workers other neighbours in each step, so that the guard can tell which end of a path is at fault.
	Mixes bool
}

// A Roster has a step's candidates, and what they can carry together.
type Roster struct {
	Stages [][]step.Candidate
	// Rate is in microbatches a second, and TripS what one takes through all stages and back, with short queues.
	Rate, TripS float64

	shares map[uint64]float64 // of their stages' rates
}

// Window is how many microbatches may be under way from a peer.
func (r *Roster) Window(id uint64) int {
	return max(leastWindow, int(math.Ceil(min(window*r.Rate*r.TripS*r.shares[id], math.MaxInt32))))
}

// TakesS is how long the step's microbatches should.
func (r *Roster) TakesS(microbatches int) float64 {
	return float64(microbatches)/max(r.Rate, leastRate) + window*r.TripS
}

// Muster takes a step's crews and their peers, by stage.
func Muster(now time.Time, crews []*Crew, peers [][]Peer, terms Terms) Roster {
	usualS := usualComputeS(peers)
	r := Roster{Rate: mostRate, shares: map[uint64]float64{}}
	for stage, crew := range crews {
		line := crew.lineUp(peers[stage], terms.Mixes)
		candidates := crew.muster(now, line, terms, usualS)
		var rate, busy float64
		for i, c := range candidates {
			if crew.Stints[c.Peer].mayWork && !c.IsReserve {
				_, serviceS := crew.capacity(line[i], terms, usualS)
				rate, busy = rate+c.Rate, busy+min(max(1, c.Rate*serviceS), 2) // one in its trainer, and one on its link
			}
		}
		if rate > 0 {
			r.Rate, r.TripS = min(r.Rate, rate), r.TripS+busy/rate+roundTripS
		}
		for _, c := range candidates {
			r.shares[c.Peer] = c.Rate / max(rate, c.Rate, leastRate)
		}
		r.Stages = append(r.Stages, candidates)
	}
	return r
}

// muster returns a candidate for each peer.
func (c *Crew) muster(now time.Time, line []Peer, terms Terms, usualS float64) []step.Candidate {
	for _, stint := range c.Stints {
		stint.mayWork, stint.isTrusted = false, false
	}
	isExpected, isLate := c.expect(now, line, terms)
	candidates, leastAstray, coming := make([]step.Candidate, len(line)), math.MaxInt, 0
	rate := leastRate
	for i, p := range line {
		stint := c.Stints[p.Peer]
		candidates[i] = step.Candidate{Worker: p.Worker, IsExcused: c.isExcused(p), OnlyWaits: stint.waits, CannotRepeat: stint.cannotRepeat}
		if stint.serves {
			p.noteArrival(p.Incarnation, c.stage, c.key.Step, isLate)
		}
		if !candidates[i].IsExcused && (stint.serves || (isExpected(p) && !isLate)) {
			candidates[i].Rate, _ = c.capacity(p, terms, usualS)
			leastAstray, coming, rate = min(leastAstray, p.astray()), coming+1, rate+candidates[i].Rate
		}
	}
	slowest, hasRegular := math.Inf(1), false
	for i, p := range line {
		// One that has gone astray could spoil the step, so it works only if nobody else can.
		candidate, stint := &candidates[i], c.Stints[p.Peer]
		candidate.IsExcused = candidate.IsExcused || p.astray() > leastAstray
		candidate.IsReserve = p.IsSpare || p.isBenched(c.key.Step, candidate.Rate/rate)
		stint.mayWork = !candidate.IsExcused && candidate.Rate > 0
		if stint.mayWork {
			slowest, hasRegular = min(slowest, candidate.Rate), hasRegular || !candidate.IsReserve
		}
		stint.review(now, p.Finding, coming > 1, terms.LongestGrace)
		if terms.IsOldest {
			p.noteIdle(now, c.whyIdle(p, *candidate))
		}
	}
	for i := range candidates {
		candidates[i].IsReserve = candidates[i].IsReserve && hasRegular
		if terms.Pipeline.EqualMicrobatches {
			candidates[i].Rate = min(candidates[i].Rate, slowest)
		}
	}
	return candidates
}

func (c *Crew) isExcused(p Peer) bool { return p.IsOff || p.Hindrance != "" || c.Stints[p.Peer].waits }

// expect says who is dealt microbatches before its trainer has asked for them, and whether the time for that is over.
// It is those who came in time for the last step, or everybody if none did. One that only an earlier leader has heard keeps what it has.
func (c *Crew) expect(now time.Time, line []Peer, terms Terms) (isExpected func(Peer) bool, isLate bool) {
	wasInTime := func(p Peer) bool { return p.wasInTime(p.Incarnation, c.stage, c.key.Step-1) }
	isCold := !slices.ContainsFunc(line, wasInTime)
	isExpected = func(p Peer) bool {
		return !c.isExcused(p) && !c.Stints[p.Peer].hasAsked && (isCold || wasInTime(p) || p.IsAwaited || p.IsSeated)
	}
	ready, coming := 0, 0
	for _, p := range line {
		if c.Stints[p.Peer].serves && !c.isExcused(p) {
			ready++
		} else if isExpected(p) {
			coming++
		}
	}
	if !terms.IsNeeded || ready == 0 || c.firstReadyAt.IsZero() {
		c.firstReadyAt = now
	}
	if !terms.IsNeeded || ready == 0 || ready < coming || c.halfReadyAt.IsZero() {
		c.halfReadyAt = now
	}
	return isExpected, now.Sub(c.halfReadyAt) > terms.Grace || now.Sub(c.firstReadyAt) > terms.LongestGrace
}

// capacity is the peer's own word, once its trainer has been timed. Until then it is taken to be as fast as is usual.
func (c *Crew) capacity(p Peer, terms Terms, usualS float64) (rate, serviceS float64) {
	computeS, link := positiveOr(p.Work.GetComputeS(), usualS), positiveOr(p.Work.GetLink(), p.Link)
	rate, serviceS = pipeline.Capacity(terms.Pipeline, c.stage, terms.Stages, computeS, link)
	return min(max(positiveOr(p.Work.GetRate(), rate), leastRate), mostRate), min(serviceS, 1/leastRate)
}

// isHung reports whether its trainer is long overdue with a task. It may still say that it is alive, as when its GPU hangs.
// Nobody knows how long the first task of one that has not been timed should take.
func (p Peer) isHung() bool {
	const leastS, leastMicrobatches = 3, 3
	return float64(p.Work.GetOverdueS()) > max(leastS, leastMicrobatches*positiveOr(p.Work.GetComputeS(), math.Inf(1)))
}

func (c *Crew) whyIdle(p Peer, candidate step.Candidate) string {
	switch {
	case p.isHung():
		return "its trainer has frozen, or become far slower"
	case p.IsOff || p.IsSeated:
		return ""
	case p.Hindrance != "":
		return p.Hindrance
	case c.Stints[p.Peer].waits:
		return "its trainer has come too late for the step"
	case p.Finding == alarm.Outvoted:
		return "its weights are not the stage's, so it will reload"
	case candidate.IsExcused:
		return "it is on probation, for wrong weights or a step that it has spoilt"
	case candidate.Rate == 0:
		return "its trainer does not ask for any: it may be catching up, or have frozen or ended"
	case candidate.IsReserve && p.isBenched(c.key.Step, 0):
		return p.benchedFor
	}
	return ""
}

func positiveOr(figure float32, otherwise float64) float64 {
	if pipeline.IsPositive(figure) {
		return float64(figure)
	}
	return otherwise
}

// usualComputeS is the mean of the peers that have been timed, but for the slowest: its word may be as high as it likes.
func usualComputeS(stages [][]Peer) float64 {
	var sumS, slowestS, timed float64
	for _, peers := range stages {
		for _, p := range peers {
			if computeS := positiveOr(p.Work.GetComputeS(), 0); computeS > 0 {
				sumS, slowestS, timed = sumS+min(slowestS, computeS), max(slowestS, computeS), timed+1
			}
		}
	}
	return sumS / max(1, timed-1)
}

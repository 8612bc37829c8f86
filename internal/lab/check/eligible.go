package check

import (
	"maps"
	"slices"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

// The scenario decides who is eligible. Nothing that the system does or fails to do excuses a peer.

const (
	// hiccupS is the longest that an eligible peer is paused or cut off in a round.
	hiccupS = 2
	// trickleS is the longest that an eligible peer's link is too slow for the deadline in a round. It is the
	// patience that stale-drop leaves room for: its 9 s, less 4 for the repair and 1 to see that a link has changed.
	trickleS = 4
	// usableShare is how much of the time that the deadline leaves an eligible peer's link may need.
	usableShare = 0.8
	// lingerS, and the time to download the result, is how long after the decision a fault can still excuse a
	// member that has none. A round may commit before all its members hold the result.
	lingerS = 5
	// A peer that joins or recovers is eligible from this many round starts after it could have its state.
	startsToReturn = 2
)

func (r *run) findEligible() {
	for _, name := range slices.Sorted(maps.Keys(r.peers)) {
		if _, started := r.firstStartS[name]; started {
			r.follow(r.peers[name])
		}
	}
}

// follow takes one peer through all steps, and adds it to the rounds in which it is eligible.
func (r *run) follow(peer scenario.Peer) {
	var returns []float64 // each moment at which the peer joined, or became able again
	if peer.JoinsAtRound > 1 {
		returns = append(returns, r.firstStartS[peer.Name])
	}
	var wakes []float64 // the end of its last rest, after which it needs its state like a joiner, until it has worked
	var previous *round
	mayMove := r.Work.StateMB > 0
	for step := range uint64(r.Work.Rounds) {
		round, seen := r.roundOf(peer.Name, step+1, previous)
		if seen && previous != nil && previous.stage != round.stage && mayMove {
			returns, mayMove = append(returns, min(previous.decidedS, round.startS)), false
		}
		if seen || previous != nil {
			previous = round
		}
		if round.startS == never {
			continue
		}
		p := round.parts[peer.Name]
		if p == nil {
			p = &part{Peer: peer, heldS: never}
		}
		if !r.runsThrough(peer.Name, round.window(p)) {
			continue
		}
		if r.isEjectedBefore(peer.Name, round.step) {
			continue
		}
		if r.rests(peer.Name, round.step) {
			wakes = []float64{min(round.decidedS, r.endS)}
			continue
		}
		if wakes != nil && r.hasWorked(peer.Name, round.step) {
			wakes = nil
		}
		if ableS, unable := round.unable(p); unable {
			returns = append(returns, ableS...)
			continue
		}
		if round.hasDiverged(peer.Name) { // it must be refused, and then needs its state like a joiner
			returns = append(returns, round.decidedS)
			continue
		}
		returning := slices.ContainsFunc(slices.Concat(returns, wakes, round.restartsOf(p)),
			func(ableS float64) bool { return round.tooSoonFor(p, ableS) })
		poisoned := len(p.handIns) > 0 && !slices.ContainsFunc(p.handIns, valid)
		if !returning && !poisoned {
			round.eligible = append(round.eligible, p)
		}
	}
}

// roundOf finds a peer's round in a step. A peer that was not seen there may have been kept out by
// the system, so it still belongs to the stage that it was last seen in.
func (r *run) roundOf(name string, step uint64, previous *round) (_ *round, seen bool) {
	for _, round := range r.roundsOf(step) {
		if p := round.parts[name]; p != nil && p.tookPart() {
			return round, true
		}
	}
	if previous == nil {
		return r.round(step, 0), false
	}
	// One that must fetch a new stage's state hands in nothing meanwhile, so only the plan shows its move.
	if p := previous.parts[name]; r.Work.StateMB > 0 && p != nil && len(p.handIns) > 0 {
		if seat, placed := r.seatIn(step, p.handIns[len(p.handIns)-1].ID); placed && seat.stage != previous.stage {
			return r.round(step, seat.stage), true
		}
	}
	return r.round(step, previous.stage), false
}

// window is the round as it concerns one peer. What befalls a peer after it was left out, or after
// it has its result, excuses nothing.
func (r *round) window(p *part) span {
	switch {
	case r.decidedS == never:
		return span{r.startS, min(r.startS+r.Work.DeadlineS, r.endS)}
	case p.member:
		// No eligible link needs more than the deadline, though it may trickle at the moment of the decision.
		downloadS := min(r.downloadS(r.linkAt(p.Peer, r.decidedS)), r.Work.DeadlineS)
		return span{r.startS, min(p.heldS, r.decidedS+lingerS+downloadS)}
	}
	return span{r.startS, r.decidedS}
}

// restartsOf returns when a peer came back from each kill before the round.
func (r *round) restartsOf(p *part) []float64 {
	var restarts []float64
	for _, f := range r.faultsOn[p.Name] {
		if f.Stops() && f.fromS <= r.startS {
			restarts = append(restarts, f.toS)
		}
	}
	return restarts
}

// tooSoonFor reports whether a peer that became able at ableS is still excused in this round.
func (r *round) tooSoonFor(p *part, ableS float64) bool {
	readyS := ableS + r.stateFetchS(r.linkAt(p.Peer, ableS).DownMbit)
	starts := 0
	for step := range r.step {
		if startS := r.round(step+1, r.stage).startS; readyS < startS && startS != never {
			starts++
		}
	}
	return starts < startsToReturn
}

// unable reports whether its conduct, a freeze, a pause, a cut or its link keeps a running peer from the round. If faults are the cause,
// it also returns the moment at which the peer is able again.
func (r *round) unable(p *part) (ableS []float64, _ bool) {
	window := r.window(p)
	var outages, throttles []*fault
	for _, f := range r.faults {
		switch {
		case !f.overlaps(window):
		case f.Do == scenario.Pause && slices.Contains(f.hit, p.Name), f.Do == scenario.Cut && r.cutsOff(f, p.Name):
			outages = append(outages, f)
		case (f.Do == scenario.Throttle || f.Do == scenario.Compete) && slices.Contains(f.hit, p.Name):
			throttles = append(throttles, f)
		}
	}
	switch lapses := r.lapsesOf(p.Name, window); {
	case len(lapses) > 0:
		return []float64{firstEndS(lapses)}, true
	case r.noHiccup(window, spansOf(outages)):
		return []float64{firstEndS(outages)}, true
	case !r.linkFails(p, throttles, never):
		return nil, false
	case len(throttles) == 0 && r.traces[p.Name].Trace != nil: // a bad spell, which the next round judges afresh
		return []float64{window.toS}, true
	case len(throttles) == 0:
		return nil, true
	}
	return []float64{r.linkRecoversS(p, throttles)}, true
}

// noHiccup reports whether outages take more than a hiccup of a round. A round may be shorter than that, and need not
// be drawn out for a peer that has been missed since the microbatches, if it would still not be back in time.
func (r *round) noHiccup(window span, outages []span) bool {
	missed, rest := window, span{window.fromS, r.endS}
	if startS, known := r.stepStartS[r.step]; known && r.Work.Microbatches > 0 {
		missed.fromS = startS
	}
	return min(coveredS(missed, outages), coveredS(rest, outages)) > hiccupS+timerS
}

// timerS keeps a pause of exactly hiccupS a hiccup, though the lab's timer ends it a little late.
const timerS = 0.1

func firstEndS(faults []*fault) float64 {
	endS := never
	for _, f := range faults {
		endS = min(endS, f.toS)
	}
	return endS
}

// cutsOff reports whether a peer is on the smaller side of a cut, and needs the other side: a peer
// of its stage, or most coordinators. Of equal sides, the one with more members stays.
func (r *round) cutsOff(f *fault, name string) bool {
	side := f.side(name)
	needed, memberSurplus, coordinators := false, 0, 0
	for id, seat := range r.planIn(r.stage, r.step).seats {
		needed = needed || seat.stage == r.stage && f.side(r.nameOf[id]) == -side
	}
	for _, p := range r.parts {
		if p.member {
			memberSurplus += f.side(p.Name)
		}
	}
	for _, coordinator := range r.Coordinators() {
		if f.side(coordinator.Name) == -side {
			coordinators++
		}
	}
	if !needed && 2*coordinators <= len(r.CoordinatorSites) {
		return false
	}
	switch {
	case f.hitSurplus != 0:
		return side*f.hitSurplus < 0
	case memberSurplus != 0:
		return side*memberSurplus < 0
	}
	return side > 0
}

// latenessS is how much later than the stage's first the scenario has a peer hand in. Its real
// lateness may be the system's doing.
func (r *round) latenessS(p *part) float64 {
	earliestS := p.ReadyAfterS
	for _, other := range r.parts {
		if len(other.handIns) > 0 {
			earliestS = min(earliestS, other.ReadyAfterS)
		}
	}
	return p.ReadyAfterS - earliestS
}

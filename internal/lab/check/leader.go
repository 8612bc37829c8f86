package check

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

// A term is a time for which one coordinator was seen to lead, or none.
type term struct {
	span
	leader string
}

func (r *run) addTerm(leader string, atS float64) {
	if n := len(r.terms); n > 0 {
		r.terms[n-1].toS = atS
	}
	r.terms = append(r.terms, term{span{atS, never}, leader})
}

// ledS is how much of a span the coordinators had a leader. The lab sees a leader's loss only a little later,
// so a fault that takes it or its quorum away counts from when it fires.
func (r *run) ledS(during span) (sum float64) {
	changes := spansOf(r.faults)
	for _, t := range r.terms {
		changes = append(changes, t.span)
	}
	for _, piece := range pieces(during, changes) {
		lacksLeader := func(t term) bool { return t.holds(piece.fromS) && (t.leader == "" || r.away(t.leader, piece)) }
		if r.hasQuorum(piece) && !slices.ContainsFunc(r.terms, lacksLeader) {
			sum += piece.lengthS()
		}
	}
	return sum
}

func (r *run) hasQuorum(during span) bool {
	return 2*r.coordinatorsAway(during) < len(r.CoordinatorSites)
}

func (r *run) coordinatorsAway(during span) (n int) {
	for _, coordinator := range r.Coordinators() {
		if r.away(coordinator.Name, during) {
			n++
		}
	}
	return n
}

// electionsS is how much of a span the scenario left the coordinators no quorum, or a reason to be electing.
func (r *run) electionsS(during span) float64 {
	return coveredS(during, r.elections())
}

func (r *run) elections() (gaps []span) {
	before := 0
	for _, piece := range pieces(span{0, never}, spansOf(r.faults)) {
		out := r.coordinatorsAway(piece)
		if !r.hasQuorum(piece) {
			gaps = append(gaps, span{piece.fromS, piece.toS + electionS})
		} else if out > before {
			gaps = append(gaps, span{piece.fromS, piece.fromS + electionS})
		}
		before = out
	}
	return gaps
}

// rollCalls are the times for which coordinators that had all restarted were still seen to have no leader after
// their election, as they waited for a peer of the plan.
func (r *round) rollCalls() (gaps []span) {
	for _, f := range r.faults {
		if !f.Stops() || slices.ContainsFunc(r.Coordinators(), func(c scenario.Host) bool { return !slices.Contains(f.hit, c.Name) }) {
			continue
		}
		election, isAwaited := span{f.toS, f.toS + electionS}, false
		for id := range r.planIn(r.stage, r.step).seats {
			isAwaited = isAwaited || r.away(r.nameOf[id], election)
		}
		for _, t := range r.terms {
			if isAwaited && t.leader == "" && t.holds(election.toS) {
				gaps = append(gaps, span{election.toS, min(t.toS, election.toS+rollCallS)})
			}
		}
	}
	return gaps
}

package check

import (
	"fmt"
	"maps"
	"slices"

	"github.com/commonweal/swarmweave/internal/lab/floor"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

// A Limit is the least mean step that the links and GPUs allow. See floor.StepS.
type Limit struct {
	// CalmLimitS is that of the starting peers. LimitS counts each peer only while the scenario lets it work, and at its speeds of that time.
	CalmLimitS Figure `json:"calm_limit_s"`
	LimitS     Figure `json:"limit_s"`
	// OverLimit is the mean step over LimitS.
	OverLimit Figure `json:"over_limit"`
}

func (r *run) limit(meanStepS Figure) Limit {
	l := Limit{CalmLimitS: Figure(floor.StepS(r.Scenario, floor.Throughout(r.StartingPeers()))), LimitS: Figure(never)}
	if scored := (span{r.stepEndS(min(settlingSteps, uint64(r.Work.Rounds))), r.jobEndS()}); scored.lengthS() > 0 {
		l.LimitS = Figure(floor.StepS(r.Scenario, r.presences(scored)))
	}
	l.OverLimit = meanStepS / l.LimitS
	return l
}

// presences has a joiner work as soon as it could have fetched a state, and all others as soon as their faults end.
func (r *run) presences(during span) (all []floor.Presence) {
	cuts := slices.DeleteFunc(slices.Clone(r.faults), func(f *fault) bool { return f.Do != scenario.Cut })
	for _, name := range slices.Sorted(maps.Keys(r.firstStartS)) {
		peer, isPeer := r.peers[name]
		if !isPeer {
			continue
		}
		able := span{r.firstStartS[name], never}
		if peer.JoinsAtRound > 1 {
			able.fromS += r.stateFetchS(peer.DownMbit)
		}
		for _, piece := range pieces(during, append(spansOf(slices.Concat(cuts, r.faultsOn[name])), able)) {
			if atS := (piece.fromS + piece.toS) / 2; able.holds(atS) && !r.away(name, span{atS, atS}) {
				all = append(all, floor.Presence{Peer: r.slowedAt(r.linkAt(peer, atS), atS), Share: piece.lengthS() / during.lengthS()})
			}
		}
	}
	return all
}

func (r *run) slowedAt(p scenario.Peer, atS float64) scenario.Peer {
	for _, f := range r.faultsOn[p.Name] {
		if f.Do == scenario.Slow && f.holds(atS) {
			p.Compute = f.Compute
		}
	}
	return p
}

func (l Limit) line() string {
	return fmt.Sprintf("              that is %s times the limit, which is %s s with the faults, and %s s without\n", l.OverLimit, l.LimitS, l.CalmLimitS)
}

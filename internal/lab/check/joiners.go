package check

import (
	"cmp"
	"fmt"
	"slices"
)

// A Joiner is a peer that started during the run, and to which the plan of some step gave work.
type Joiner struct {
	Peer   string  `json:"peer"`
	Round  uint64  `json:"round"`
	UpMbit float64 `json:"up_mbit"`
	// WorkedS runs from its start until it began the first work that counted: its first pass, or else its hand-in.
	// It is infinite if that had not happened in the RanS until it died or the run ended.
	WorkedS Figure `json:"worked_s"`
	RanS    Figure `json:"ran_s"`
	// LeastS is the least in which its link could have fetched a state, and the results that were committed meanwhile.
	LeastS Figure `json:"least_s"`
}

func (r *run) joiners() (joiners []Joiner) {
	for name, startS := range r.firstStartS {
		stage, wanted := r.firstSeat(name)
		if peer := r.peers[name]; wanted && peer.JoinsAtRound > 1 && peer.Weight > 0 {
			joiners = append(joiners, Joiner{
				Peer: name, Round: r.stepAt(startS), UpMbit: peer.UpMbit, WorkedS: Figure(r.firstWorkS(name) - startS),
				RanS: Figure(r.runningS(name, span{startS, r.endS})), LeastS: Figure(r.leastFetchS(stage, startS, peer.DownMbit)),
			})
		}
	}
	slices.SortFunc(joiners, func(a, b Joiner) int { return cmp.Compare(r.firstStartS[a.Peer], r.firstStartS[b.Peer]) })
	return joiners
}

// firstSeat finds the stage of the first step whose plan has a peer and does not idle it.
func (r *run) firstSeat(name string) (stage int, found bool) {
	for step := range uint64(r.Work.Rounds) {
		for id, seat := range r.planInForce(step + 1).seats {
			if !seat.idled && r.nameOf[id] == name {
				return seat.stage, true
			}
		}
	}
	return 0, false
}

func (r *run) stepAt(atS float64) (step uint64) {
	for started, startS := range r.stepStartS {
		if startS <= atS {
			step = max(step, started)
		}
	}
	return step
}

func (r *run) firstWorkS(name string) float64 {
	for _, round := range r.rounds {
		for _, c := range round.counted {
			if c.Name != name || c.Weight == 0 {
				continue
			}
			if c.work != nil {
				return cmp.Or(c.work.Passes.BeganS, c.work.AtS)
			}
			return c.handIn.AtS
		}
	}
	return never
}

func (r *run) stateFetchS(downMbit float64) float64 { return 8 * r.Work.StateMB / downMbit }

func (r *run) leastFetchS(stage int, startS, downMbit float64) float64 {
	neededS := r.stateFetchS(downMbit)
	for _, round := range r.rounds {
		if round.stage == stage && round.committed() && (span{startS, startS + neededS}).holds(round.decidedS) {
			neededS += 8 * round.resultMB() / downMbit
		}
	}
	return neededS
}

func joinerTable(joiners []Joiner) string {
	const shown = 24
	return tabulate("joiner\tin round\tworked after s\tleast s\tran s\t", joiners[:min(shown, len(joiners))], func(j Joiner) string {
		return fmt.Sprintf("%s\t%d\t%s\t%s\t%s\t", j.Peer, j.Round, j.WorkedS, j.LeastS, j.RanS)
	})
}

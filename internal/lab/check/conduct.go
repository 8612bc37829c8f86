package check

import (
	"fmt"
	"slices"
	"strings"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/trainer"
)

// A gradient counts whole or not at all. Only a peer that has misbehaved may be put out, and it then stays out.

// An Ejection is a peer that the receipt of a round put out for its conduct.
type Ejection struct {
	Peer   string `json:"peer"`
	Round  uint64 `json:"round"`
	Reason string `json:"reason"`
	id     string
}

// A Misconduct is what came of one peer's fault `misbehave`.
type Misconduct struct {
	Peer string        `json:"peer"`
	With scenario.Flaw `json:"with"`
	// BadRounds are those in which it had the chance, and took it. EjectedIn is 0 for a peer that was never put out.
	BadRounds []uint64 `json:"bad_rounds"`
	EjectedIn uint64   `json:"ejected_in"`
}

func (m Misconduct) String() string {
	switch {
	case len(m.BadRounds) == 0:
		return fmt.Sprintf("%s (%s) never had the chance to misbehave", m.Peer, m.With)
	case m.EjectedIn == 0:
		return fmt.Sprintf("%s (%s) misbehaved in %d rounds from %d on, and was NOT EJECTED", m.Peer, m.With, len(m.BadRounds), m.BadRounds[0])
	}
	return fmt.Sprintf("%s (%s) misbehaved in %d rounds from %d on, and was ejected in %d", m.Peer, m.With, len(m.BadRounds), m.BadRounds[0], m.EjectedIn)
}

func (r *run) checkEjections() {
	r.ejected = []Ejection{}
	for _, round := range r.rounds {
		if round.receipt == nil {
			continue
		}
		for _, out := range r.ejected {
			if out.Round < round.step && round.involves(out.id) {
				round.violate(NotKeptOut, "%s takes part, though it was ejected in round %d", out.Peer, out.Round)
			}
		}
		round.checkCuts()
		for _, drop := range round.receipt.Suspended {
			r.ejected = append(r.ejected, Ejection{drop.Name, round.step, drop.Reason, drop.ID})
			if !round.hasMisbehaved(drop.Name) {
				round.violate(WrongEjection, "%s is ejected for %s, but has done no wrong", drop.Name, drop.Reason)
			}
		}
	}
}

func (r *round) checkCuts() {
	for _, m := range r.receipt.Members {
		if m.ClaimedWeight > 0 {
			r.violate(WrongCut, "%s counts with weight %g of %g", m.Name, m.Weight, m.ClaimedWeight)
		}
	}
	for _, drop := range r.receipt.Dropped {
		if strings.Contains(drop.Detail, "is wild") && !r.hasMisbehaved(drop.Name) && !r.wasMisled(drop.Name) {
			r.violate(WrongCut, "%s is left out, but has done no wrong: %s", drop.Name, drop.Detail)
		}
	}
}

// wasMisled is true of a gradient that a neighbour's forgery went into.
func (r *round) wasMisled(name string) bool {
	return slices.ContainsFunc(r.worked[r.step], func(e history.Event) bool {
		return e.Name == name && slices.ContainsFunc(e.Passes.Wrong, r.wasForgedNextDoor)
	})
}

func (r *round) involves(id string) bool {
	return r.committed() && (slices.ContainsFunc(r.receipt.Members, func(m trainer.Member) bool { return m.ID == id }) ||
		slices.ContainsFunc(r.receipt.Slices, func(s trainer.Slice) bool { return s.Owner == id }))
}

// hasMisbehaved reports whether a peer has done wrong by this round. An absurd hand-in of the fault `poison` counts too.
func (r *round) hasMisbehaved(name string) bool {
	isPoisoned := func(e history.Event) bool { return e.Name == name && e.Step <= r.step && e.Poisoned }
	return slices.ContainsFunc(r.handIns, isPoisoned) || slices.ContainsFunc(r.misbehaved(), func(m Misconduct) bool {
		return m.Peer == name && len(m.BadRounds) > 0 && m.BadRounds[0] <= r.step
	})
}

// isEjectedBefore excuses only a peer that was put out rightly.
func (r *run) isEjectedBefore(name string, step uint64) bool {
	return slices.ContainsFunc(r.ejected, func(e Ejection) bool {
		return e.Peer == name && e.Round < step && r.round(e.Round, 0).hasMisbehaved(name)
	})
}

// lapsesOf returns the faults that have a peer misbehave, or its trainer freeze, in a round's step, until the end of its window.
func (r *round) lapsesOf(name string, window span) []*fault {
	if startS, known := r.stepStartS[r.step]; known {
		window.fromS = min(window.fromS, startS)
	}
	return slices.DeleteFunc(slices.Clone(r.faultsOn[name]), func(f *fault) bool {
		return f.Do != scenario.Misbehave && f.Do != scenario.Freeze || !f.overlaps(window)
	})
}

func (r *run) misbehaved() (all []Misconduct) {
	for _, f := range r.faults {
		if f.Do != scenario.Misbehave {
			continue
		}
		for _, name := range f.hit {
			m := Misconduct{Peer: name, With: f.With, BadRounds: []uint64{}}
			if i := slices.IndexFunc(r.ejected, func(e Ejection) bool { return e.Peer == name }); i >= 0 {
				m.EjectedIn = r.ejected[i].Round
			}
			for _, round := range r.rounds {
				if (m.EjectedIn == 0 || round.step <= m.EjectedIn) && round.sawMisconduct(name, f) {
					m.BadRounds = slices.Compact(append(m.BadRounds, round.step))
				}
			}
			all = append(all, m)
		}
	}
	return all
}

func (r *round) sawMisconduct(name string, f *fault) bool {
	switch p := r.parts[name]; {
	case !slices.Contains(r.lapsesOf(name, span{r.startS, r.decidedS}), f):
		return false
	case f.With == scenario.Lies:
		return r.ownsInFirstAttempt(name)
	case f.With == scenario.Forges:
		return slices.ContainsFunc(r.worked[r.step], func(e history.Event) bool { return e.Name == name && len(e.Passes.Forged) > 0 })
	default:
		return p != nil && slices.ContainsFunc(p.handIns, func(e history.Event) bool { return e.Gain != 0 || e.Boastful })
	}
}

// wasForgedNextDoor reports whether a neighbouring stage's trainer made noise of a microbatch, which its peer could only pass on.
func (r *round) wasForgedNextDoor(microbatch uint64) bool {
	return slices.ContainsFunc(r.worked[r.step], func(e history.Event) bool {
		isNeighbour := slices.Contains(e.Passes.Stages, r.stage-1) || slices.Contains(e.Passes.Stages, r.stage+1)
		return isNeighbour && slices.Contains(e.Passes.Forged, microbatch)
	})
}

// boastOf is how many times its true weight a hand-in claims.
func boastOf(handIn history.Event) float64 {
	if handIn.Boastful {
		return scenario.Boast
	}
	return 1
}

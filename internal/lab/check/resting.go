package check

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/trainer"
)

// rests reports whether the ledger's plan idles a peer in a step, and it had no part in that step after all. It then needs no result.
func (r *run) rests(name string, step uint64) bool {
	isPipeline := r.Work.Microbatches+r.Work.MicrobatchTokens > 0
	return isPipeline && r.isIdled(name, step) && !r.hasWorked(name, step)
}

// isIdled goes by the plan in force in the peer's own stage.
func (r *run) isIdled(name string, step uint64) bool {
	idled := false
	for id, known := range r.nameOf {
		if known != name {
			continue
		}
		seat, placed := r.seatIn(step, id)
		if placed && !seat.idled {
			return false
		}
		idled = idled || placed
	}
	return idled
}

// hasWorked reports whether a peer finished a microbatch of a step, or was a member or an owner in any of its rounds.
func (r *run) hasWorked(name string, step uint64) bool {
	finished := func(e history.Event) bool { return e.Name == name && len(e.Passes.Backward) > 0 }
	return slices.ContainsFunc(r.worked[step], finished) || r.wasMember(name, step) ||
		slices.ContainsFunc(r.roundsOf(step), func(round *round) bool { return round.owns(name) })
}

func (r *round) owns(name string) bool {
	return r.ownsInFirstAttempt(name) || r.receipt != nil && r.ownsAny(name, r.receipt.Slices)
}

func (r *round) ownsInFirstAttempt(name string) bool {
	return r.receipt != nil && r.ownsAny(name, r.receipt.FirstSlices)
}

func (r *run) ownsAny(name string, cut []trainer.Slice) bool {
	return slices.ContainsFunc(cut, func(s trainer.Slice) bool { return r.ownerName(s) == name })
}

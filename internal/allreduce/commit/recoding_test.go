package commit_test

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// This file has the search's codings. A peer holds only what is coded as its schedule says, as package member sees to.

var fine, coarse = allreduce.Uniform(quantize.MaxRate), allreduce.Uniform(quantize.OneBit)

func (c codings) coding(i int) allreduce.Coding {
	if c.coarse[i] {
		return coarse
	}
	return fine
}

func (c codings) resultBits() quantize.Bits {
	switch {
	case !c.targeted:
		return 0
	case c.coarseResult:
		return allreduce.LeastResultBits
	}
	return quantize.MaxRate
}

func (c codings) number() uint8 {
	return uint8(flags(c.targeted, c.coarseResult, c.coarse[3], c.coarse[2], c.coarse[1], c.coarse[0]))
}

func numbered(n uint8) codings {
	return codings{targeted: n&32 != 0, coarseResult: n&16 != 0, coarse: [size]bool{n&1 != 0, n&2 != 0, n&4 != 0, n&8 != 0}}
}

func (w *world) chooseCodings() {
	if w.codings.targeted = w.targeted; w.targeted {
		w.round.RecodeResult(w.codings.resultBits())
		for i := range size {
			w.round.Recode(i, fine)
		}
	}
}

// canRecode has the guest's name stand for the result. Even an honest planner may try at any time, since links vary.
func (w *world) canRecode(name) bool { return w.targeted }

func (w *world) recode(i name) {
	w.optional, w.proposals = true, w.proposals+1
	if w.refines {
		w.refine(i)
		return
	}
	next, wasClosed := w.codings, w.round.IsFixed() || w.closure.closed
	if i == guest {
		if next.coarseResult = !next.coarseResult; !w.round.RecodeResult(next.resultBits()) {
			return
		}
		w.say("the planner recodes the result")
		w.retried()
	} else {
		if next.coarse[i] = !next.coarse[i]; !w.round.Recode(int(i), next.coding(int(i))) {
			return
		}
		if w.say("the planner recodes %v", i); w.seats[i].arrived && w.round.IsStarted() {
			w.breaks("a proposal recoded %v, whose parts had all arrived", i)
		}
	}
	if w.codings, w.changed = next, true; wasClosed {
		w.breaks("a proposal recoded a closed membership")
	}
}

// refine changes one member's coding, or the result's. Which way does not matter to the core.
func (w *world) refine(i name) {
	if i == guest {
		w.codings.coarseResult = !w.codings.coarseResult
	} else {
		w.codings.coarse[i], w.seats[i].arrived = !w.codings.coarse[i], false
	}
	all := make([]allreduce.Coding, size)
	for seat := range all {
		all[seat] = w.codings.coding(seat)
	}
	w.say("the bound on the noise recodes %v", i)
	if w.round.Refine(w.codings.resultBits(), all); w.round.IsRetrying() {
		w.retried()
	}
	w.closure, w.changed = closure{}, true
}

// noteCoarsening follows a review, in which the core may have made the result coarse so that more can keep it.
func (w *world) noteCoarsening(verdicts [size]verdict) {
	if w.round.ResultBits() == w.codings.resultBits() {
		return
	}
	w.say("the core makes the result coarse")
	if !slices.ContainsFunc(verdicts[:], func(v verdict) bool { return v.cannotKeep }) {
		w.breaks("the result is made anew, though enough members can keep it")
	}
	w.codings.coarseResult, w.closure = true, closure{}
	w.retried()
}

// forgetRecodedParts comes with a new schedule. It is the worst case, in which every peer hears of it at once.
func (w *world) forgetRecodedParts() {
	for _, from := range seated {
		for i := range w.peers {
			for slice := range w.peers[i].parts {
				if w.codings.coarse[from] != w.schedule.coarse[from] {
					w.peers[i].parts[slice][from] = none
				}
			}
		}
	}
}

// checkCodings holds those that a receipt would take from the core against those that it has allowed.
func (w *world) checkCodings() {
	for i := range size {
		if w.targeted && (!slices.Equal(w.round.Peer(i).Coding(), w.codings.coding(i)) || w.round.ResultBits() != w.codings.resultBits()) {
			w.breaks("the receipt would record other codings than the schedule had")
		}
	}
}

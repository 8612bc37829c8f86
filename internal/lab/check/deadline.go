package check

import (
	"fmt"
	"slices"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/trainer"
)

// Promise 3: no round waits past its deadline, and whoever is dropped is told.

const (
	// hearingS is for news of the first hand-in to reach the coordinator, whose clock then starts.
	hearingS = 1
	// commitS is for the decision to be stored and to reach the first trainer.
	commitS = 2
	// detectionS is for noticing the loss that causes a retry.
	detectionS = 5
	// electionS is for the coordinators to get back to work after one is lost, or their quorum returns.
	electionS = 10
	// rollCallS is for coordinators that have all restarted to wait for a peer that is away, before one of them leads.
	rollCallS = 10
	// tellingS is for the decision to reach a peer that it leaves out.
	tellingS = 10
	// drainDeadlines is for the earlier stages of a pipeline to finish their microbatches, once a later one has.
	drainDeadlines = 10
)

func (r *round) checkDeadline() {
	r.checkCalledOff()
	clockS := r.clockStartS()
	if clockS == never {
		return
	}
	if r.committed() {
		deadlineS := r.deadlineS(span{clockS, min(r.decidedS, r.endS)})
		for _, c := range r.counted {
			if c.handIn.AtS-clockS > deadlineS && !r.isRepair(c) {
				r.violate(MissedDeadline, "%s is counted, but handed in after %.1f s", c.Name, c.handIn.AtS-clockS)
			}
		}
	}
	if rule, what := r.overrun(r.ownS()); rule != "" {
		r.violate(rule, "%s", what)
	}
	r.checkWaitForOthers()
	r.checkDroppedAreTold()
}

// isRepair is true of a contribution that came once the stage's had been whole. It has a deadline of its own, within the hard end.
func (r *round) isRepair(c contribution) bool { return c.handIn.AtS > r.wholeS }

// lastRepairS is how long after that the last came which counts.
func (r *round) lastRepairS() (lateS float64) {
	for _, c := range r.counted {
		lateS = max(lateS, c.handIn.AtS-r.wholeS)
	}
	return lateS
}

func (r *round) deadlineS(during span) float64 {
	return r.Work.DeadlineS + hearingS + coveredS(during, append(r.elections(), r.rollCalls()...))
}

// ownS is the most of its wait for which the round itself must answer. A pipeline's stages hear their outcomes together,
// so one round that is in time explains the wait of all, as far as checkWaitForOthers allows. A receipt's word can only convict.
func (r *round) ownS() float64 {
	isInTime := func(other *round) bool { rule, _ := other.overrun(never); return rule == "" }
	switch {
	case r.Work.Microbatches == 0 || !slices.ContainsFunc(r.roundsOf(r.step), isInTime):
		return never
	case r.receipt == nil:
		return 0
	default:
		return r.receipt.ElapsedS
	}
}

// checkWaitForOthers limits a pipeline's step, whether or not the other stages hand in. The first stage's microbatches end
// last, and within a deadline every round's clock runs. A new leader has to end them again.
func (r *round) checkWaitForOthers() {
	if r.Work.Microbatches == 0 {
		return
	}
	drainedS := min(r.computedS(), r.clockStartS()) + drainDeadlines*r.Work.DeadlineS
	wait := span{max(min(r.round(r.step, 0).computedS(), drainedS), r.lastRoundS()), min(r.decidedS, r.endS)}
	for _, t := range r.terms {
		if wait.holds(t.fromS) {
			wait.fromS = t.fromS
		}
	}
	tookS, allowedS := 0.0, hearingS+r.Work.DeadlineS+r.Work.HardEndS()
	for _, piece := range pieces(wait, spansOf(r.faults)) {
		if r.everyStageIsThere(piece) {
			tookS += r.ledS(piece)
		}
	}
	if tookS > allowedS && r.someoneListened(span{r.clockStartS(), wait.toS}) {
		r.violate(MissedHardEnd, "the step was still undecided %.1f s after its microbatches; the limit for all its stages is %.1f s", tookS, allowedS)
	}
}

// everyStageIsThere reports whether each stage has a peer. A step may wait without end for one that has none.
func (r *round) everyStageIsThere(during span) bool {
	there := map[int]bool{}
	for _, seat := range r.seatsRunning(r.step) {
		if !r.away(seat.name, during) {
			there[seat.stage] = true
		}
	}
	return len(there) == r.Work.Stages
}

// overrun says which rule the time of the round's decision breaks, if any. It counts mostS at most.
func (r *round) overrun(mostS float64) (_ Rule, what string) {
	whole := span{r.clockStartS(), min(r.decidedS, r.endS)}
	if whole.fromS == never {
		return "", ""
	}
	tookS, allowedS := min(mostS, whole.toS-whole.fromS), max(r.deadlineS(whole)+r.lastRepairS(), r.lastDownloadS(whole))+r.retriesS(whole)+commitS
	switch ledS := min(mostS, r.ledS(whole)); {
	case !r.someoneListened(whole):
	case ledS > r.Work.HardEndS():
		return MissedHardEnd, fmt.Sprintf("the round was still undecided after %.1f s with a leader; its hard end is at %.1f s",
			ledS, r.Work.HardEndS())
	case tookS > allowedS:
		return MissedDeadline, fmt.Sprintf("the round was still undecided after %.1f s; its deadline, retries and elections allow %.1f s",
			tookS, allowedS)
	}
	return "", ""
}

// decisionS is from the first hand-in until a trainer had the receipt, less any time without a leader.
func (r *round) decisionS() float64 {
	if r.startS == never || r.decidedS == never {
		return never
	}
	return r.ledS(span{r.startS, r.decidedS})
}

// clockStartS is the first hand-in of which the coordinators must have heard, once the step before is decided.
// An early one counts from the end of its stage's microbatches, even if all the others are then late.
func (r *round) clockStartS() float64 {
	startS, plannedS := never, min(r.startS, r.computedS())
	if r.repairs {
		plannedS = r.wholeS
	}
	for _, p := range r.parts {
		for _, e := range p.handIns {
			if atS := max(e.AtS, plannedS); valid(e) && !r.away(p.Name, span{e.AtS, atS + hearingS}) {
				startS = min(startS, atS)
			}
		}
	}
	if previous := r.round(r.step-1, r.stage); previous != nil {
		return max(startS, previous.decidedS)
	}
	return startS
}

// someoneListened reports whether some trainer could have heard a decision as soon as it was made.
func (r *round) someoneListened(during span) bool {
	return len(r.eligible) > 0 || slices.ContainsFunc(r.sortedParts(), func(p *part) bool {
		return slices.ContainsFunc(p.handIns, valid) && !r.away(p.Name, during)
	})
}

// lastDownloadS is when the slowest downlink can have a result that the last member's hand-in has made possible.
// The deadline bounds uploads, so a round may wait for that.
func (r *round) lastDownloadS(during span) float64 {
	lateS, slowestS := 0.0, 0.0
	for _, c := range r.counted {
		lateS = max(lateS, c.handIn.AtS-during.fromS)
		slowestS = max(slowestS, r.downloadS(r.steadyLink(r.peers[c.Name], during, during)))
	}
	return lateS + slowestS
}

// retriesS is the most that retries may add. The receipt's own count of attempts buys no time: each retry needs
// a cause. A fault on a peer may need a repair that changes no member, and so is no new attempt. And no repair
// moves more than a whole butterfly does.
func (r *round) retriesS(during span) float64 {
	causes, struck := 0, 0
	for _, f := range r.faults {
		if f.overlaps(during) && f.Do == scenario.Cut {
			causes++
		}
	}
	var members []scenario.Peer
	for _, p := range r.sortedParts() {
		if !p.tookPart() {
			continue
		}
		hit := slices.ContainsFunc(r.faultsOn[p.Name], func(f *fault) bool { return f.overlaps(during) })
		if hit {
			struck++
		}
		if hit || r.committed() && !p.member {
			causes++
		}
		if p.member || !r.committed() {
			members = append(members, r.steadyLink(p.Peer, during, during))
		}
	}
	for _, coordinator := range r.Coordinators() {
		if r.away(coordinator.Name, during) {
			causes++
		}
	}
	retries := causes
	if r.receipt != nil {
		retries = max(struck, min(max(causes, len(r.receipt.Dropped)), r.receipt.Attempt-1))
	}
	if retries <= 0 {
		return 0
	}
	// Without an owner there is no butterfly, and no bytes to move again.
	againS, _ := r.swarm(members, 1).FloorS()
	return float64(retries) * (detectionS + againS)
}

func (r *round) checkDroppedAreTold() {
	for _, p := range r.sortedParts() {
		if p.member || len(p.handIns) == 0 {
			continue
		}
		askedS := p.handIns[0].AtS
		knownS := max(askedS, r.decidedS)
		dueS := knownS + tellingS + r.electionsS(span{knownS, knownS + tellingS + electionS})
		if p.stillAsks(dueS) && dueS < r.endS && !r.away(p.Name, span{askedS, dueS}) {
			r.violate(NotTold, "%s was left out, and %.0f s later had not been told", p.Name, dueS-knownS)
		}
	}
}

// stillAsks reports whether a trainer had no outcome at a moment, though it had not given up.
func (p *part) stillAsks(atS float64) bool {
	answeredS := 0.0
	for _, e := range p.replies {
		switch {
		case e.AtS > atS:
		case e.Receipt != nil || e.Code == trainer.CodeBadInput:
			return false
		case e.Op == trainer.OpAverage || p.handIns[0].Serial > 0: // who contributes asks for the outcome apart
			answeredS = e.AtS
		}
	}
	return p.handIns[len(p.handIns)-1].AtS > answeredS
}

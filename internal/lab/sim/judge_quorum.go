package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// That a step commits only with half of its stage's voters, and falls short only without them.
// The judge cannot see all that a conductor has heard, so it brackets the voters: those that surely vote, and those that may.

const (
	// A member has a vote for so many steps.
	votingSteps = 8
	// A peer that has been unheard for this long is silent.
	silentAfter = 3 * time.Second
)

func fellShort(r *pb.Receipt) bool {
	return strings.Contains(r.Aborted, "contributors made the deadline, and a step needs half")
}

func (j *judge) hadWeight(id uint64, stage uint32, step uint64) bool {
	return slices.ContainsFunc(j.w.ledger.receipt(int(stage), step).GetMembers(), func(m *pb.Receipt_Member) bool { return m.Id == id && m.Weight > 0 })
}

// surelyVotes reports whether a peer has lately had a weight in the stage's average, and nothing can have struck it off since.
func (j *judge) surelyVotes(id uint64, r *pb.Receipt) bool {
	w := j.w
	if m := w.byID[id]; w.isEnding || slices.Contains(w.revoked, id) || m.gone || m.isForger() || j.hasMovedOn(id, r) {
		return false
	}
	for step := r.Step; step > 1 && step+votingSteps > r.Step && slices.Contains(w.awake(r.Stage, step), id); step-- {
		if j.hadWeight(id, r.Stage, step-1) {
			return true
		}
		if j.silences[[2]uint64{id, step - 1}].isPossible && j.mayStrikeOff(w.ledger.receipt(int(r.Stage), step-1)) {
			break
		}
	}
	return false
}

// mayStrikeOff is true of an abort, and of a commit that may have gained a voter: a weight that the step before did not have.
func (j *judge) mayStrikeOff(r *pb.Receipt) bool {
	isNew := func(m *pb.Receipt_Member) bool { return m.Weight > 0 && !j.hadWeight(m.Id, r.Stage, r.Step-1) }
	return r.GetAborted() != "" || slices.ContainsFunc(r.GetMembers(), isNew)
}

// hasMovedOn reports whether a peer has been called to another stage, which is ahead of this one.
func (j *judge) hasMovedOn(id uint64, r *pb.Receipt) bool {
	p := j.w.running(id)
	return p != nil && p.member.Schedule() != nil && p.member.Schedule().Stage != r.Stage && p.member.Schedule().Step > r.Step
}

// mayVote is false of a newcomer: one that came after the stage's first commit, and has handed in no weight for an earlier step since.
func (j *judge) mayVote(id uint64, r *pb.Receipt) bool {
	l, step := &j.w.ledger, r.Step
	for ; step > 1 && slices.Contains(l.placed(int(r.Stage), step-1), id); step-- {
		if slices.ContainsFunc(j.offers[[2]uint64{id, step - 1}], func(o offer) bool { return o.Weight > 0 }) {
			return true
		}
	}
	return !slices.ContainsFunc(l.receipts[r.Stage], func(earlier *pb.Receipt) bool { return earlier.Step < step && earlier.Aborted == "" })
}

// A silence is how a peer stood with the conductor that ended a step's round. A new one cannot be sure of it at once.
type silence struct{ isPossible, isSure bool }

func (j *judge) noteSilences(t *term, r *pb.Receipt) {
	for _, id := range j.w.awake(r.Stage, r.Step) {
		at, isHeard := t.newsAt[id]
		isNamed := r.DropOf(id).GetReason() == pb.Drop_REASON_SILENT
		j.silences[[2]uint64{id, r.Step}] = silence{
			isPossible: !isHeard || j.w.now-at >= silentAfter || isNamed,
			isSure:     isNamed && j.w.now-max(t.heardAt[id], t.reached[r.Stage], t.deafUntil) > silentAfter+time.Second,
		}
	}
}

func hasResigned(d *pb.Drop) bool {
	return slices.Contains([]pb.Drop_Reason{pb.Drop_REASON_LEFT, pb.Drop_REASON_SUSPENDED, pb.Drop_REASON_WRONG_RECIPE, pb.Drop_REASON_RESTING}, d.GetReason())
}

// A turnout is a step's voters.
type turnout struct{ present, missing int }

func (t turnout) isEnough() bool { return t.present >= t.missing }

// checkQuorum holds a commit to the best turnout that it can have had. Half of a pipeline's batch will do too, and checkBatch sees to that.
func (j *judge) checkQuorum(r *pb.Receipt) {
	var best turnout
	for _, m := range r.Members {
		if j.mayVote(m.Id, r) {
			best.present++
		}
	}
	for _, d := range r.Dropped {
		if !hasResigned(d) && j.surelyVotes(d.Id, r) {
			best.missing++
		}
	}
	if !best.isEnough() && !j.w.isPipelined() {
		j.violate(enoughWeight, "step %d commits with the turnout %+v", r.Step, best)
	}
}

// checkShortfall sees that such an abort waited for its deadline unless most inputs were refused, and that the worst turnout that it can have had is too little.
// Those whose silence has ended their votes are no excuse, so the dead cannot stop a run.
func (j *judge) checkShortfall(r *pb.Receipt) {
	w, last, firstAt := j.w, j.w.ledger.receipt(int(r.Stage), r.Step-1), j.w.now
	awake := w.awake(r.Stage, r.Step)
	hasVoters := slices.ContainsFunc(awake, func(id uint64) bool { return j.surelyVotes(id, r) && !hasResigned(r.DropOf(id)) })
	var worst turnout
	refused := 0
	for _, id := range awake {
		wasDead := last.GetAborted() != "" && j.silences[[2]uint64{id, last.Step}].isSure && len(j.offersOf(id, r)) == 0
		switch isOut := r.DropOf(id) != nil; {
		case isOut && !wasDead && (j.mayVote(id, r) || !hasVoters): // where nobody has a vote, all who hand in get one
			if worst.missing++; r.DropOf(id).Reason == pb.Drop_REASON_BAD_INPUT {
				refused++
			}
		case !isOut && j.surelyVotes(id, r):
			worst.present++
		}
	}
	for id := range w.byID { // a plan may since have moved the peer that began the round
		if offers := j.offersOf(id, r); len(offers) > 0 && (offers[0].stage == r.Stage || slices.Contains(awake, id)) {
			firstAt = min(firstAt, offers[0].at)
		}
	}
	if worst.isEnough() || (w.now-firstAt < w.deadline() && refused <= worst.present) {
		j.violate(enoughWeight, "step %d is aborted after %v, with the turnout %+v: %s", r.Step, w.now-firstAt, worst, r.Aborted)
	}
}

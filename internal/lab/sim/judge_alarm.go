package sim

import (
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// Whom a step's sketches may put out, and whom they must: invariant 9.

// A vote is a state whose sketch a trainer has shown for the next step.
type vote struct {
	by uint64
	model
	shownAt time.Duration
}

func (j *judge) shown(p *peer, m model) {
	key := stepKey{m.at.Stage, m.at.Step + 1}
	if !slices.ContainsFunc(j.votes[key], func(v vote) bool { return v.by == p.id && v.model == m }) {
		j.votes[key] = append(j.votes[key], vote{by: p.id, model: m, shownAt: j.w.now})
	}
}

// isUnlike is the judge's own measure of two sketches. It allows for float32 at the tolerance's edge.
func isUnlike(a, b *pb.Sketch) bool {
	if len(a.Parts) != 1 || len(b.Parts) != 1 || len(a.Parts[0].Values) != len(b.Parts[0].Values) {
		return true
	}
	var apart, size float64
	for i, x := range a.Parts[0].Values {
		apart, size = math.Hypot(apart, float64(x-b.Parts[0].Values[i])), math.Hypot(size, float64(x))
	}
	return apart > 1.05*sketchTolerance*size
}

// isSound reports whether all that a key has shown for a receipt's step was the stage's state.
func (j *judge) isSound(id uint64, r *pb.Receipt) bool {
	return !j.w.byID[id].showsFalseSketches() && !slices.ContainsFunc(j.votes[stepKey{r.Stage, r.Step}], func(v vote) bool { return v.by == id && !j.looksTrue(v.model) })
}

// isBlurred reports whether a step's sound replicas may be unlike each other: by rounding, or as some go by a settled error.
func (j *judge) isBlurred(r *pb.Receipt) bool {
	votes := j.votes[stepKey{r.Stage, r.Step}]
	return len(j.adopted[r.Stage]) > 0 || slices.ContainsFunc(votes, func(a vote) bool {
		return slices.ContainsFunc(votes, func(b vote) bool { return a.roundingFrom(b.model) >= roundingSteps-1 })
	})
}

// checkAlarm holds that a sound replica is put out only in a tie, and that sound ones which are most have no tie.
func (j *judge) checkAlarm(r *pb.Receipt) {
	w := j.w
	var refused []uint64
	for _, d := range r.Dropped {
		if d.Reason == pb.Drop_REASON_DIVERGED {
			w.tally.Refusals++
			refused = append(refused, d.Id)
			j.checkRounding(d.Id, r)
		}
	}
	if w.tally.Tied += min(1, len(r.Tie)); j.isBlurred(r) {
		return
	}
	if sound := slices.IndexFunc(refused, func(id uint64) bool { return j.isSound(id, r) }); sound >= 0 && len(r.Tie) == 0 {
		j.violate(onlyAnAlarm, "step %d refuses %s, whose weights are the stage's", r.Step, w.nameOf(refused[sound]))
	}
	sound, isNew := 0, len(w.ledger.receipt(int(r.Stage), r.Step-1).GetTie()) == 0 // one that stands is left to the rule of progress
	for _, party := range r.Tie {
		if j.isSound(party.Id, r) {
			sound++
		}
	}
	if isArchiveSound := w.archive == nil || j.isSound(w.archive.id, r); 2*sound > len(r.Tie) && isArchiveSound && isNew {
		j.violate(onlyAnAlarm, "step %d is tied, though %d of %d have the stage's weights", r.Step, sound, len(r.Tie))
	}
}

// checkRounding holds that a replica which no fault has hindered replays before its rounding is taken for an error.
func (j *judge) checkRounding(id uint64, r *pb.Receipt) {
	settled, hasHandedIn := j.settled(r.Stage), false
	for key, h := range j.handIns {
		if key.id == id && key.step == r.Step { // it could not have loaded a later one
			settled, hasHandedIn = slices.DeleteFunc(settled, func(n *named) bool { return n.storedAt > h.at }), true
		}
	}
	for _, v := range j.votes[stepKey{r.Stage, r.Step}] {
		if v.by == id && !hasHandedIn { // it is judged by its request for microbatches, which follows a replay at once
			settled = slices.DeleteFunc(settled, func(n *named) bool { return n.storedAt+time.Second > v.shownAt })
		}
	}
	if m := j.w.byID[id]; m.struck || !m.habits.roundsDifferently || newestStep(settled)+roundingSteps/2 < r.Step || len(settled) == 0 || j.w.forger != nil {
		return
	}
	for _, v := range j.votes[stepKey{r.Stage, r.Step}] {
		if v.by == id && v.at.Step >= v.fromStep+roundingSteps && j.looksTrue(v.model) && int(v.rounded) >= int(settled[len(settled)-1].data[0])+roundingSteps {
			j.violate(onlyAnAlarm, "%s is refused in step %d for rounding that it has let add up since step %d", j.w.nameOf(id), r.Step, v.fromStep)
		}
	}
}

// checkCounted takes the state on which a member's gradient was computed.
func (j *judge) checkCounted(id uint64, m model, r *pb.Receipt) {
	w := j.w
	if m.at.Stage != r.Stage || m.at.Step+1 != r.Step {
		j.violate(rightState, "%s is counted in step %d of stage %d, with a gradient of stage %d after step %d", w.nameOf(id), r.Step, r.Stage, m.at.Stage, m.at.Step)
	}
	if r.Step == 1 && !j.looksTrue(m) {
		j.violate(rightState, "%s is counted in step 1 of stage %d, with other first weights", w.nameOf(id), r.Stage)
	}
	j.checkRun(run{id, m}, r)
}

// isReplaying reports whether a peer is left out because it was sent back to a checkpoint, in this step or one of the two before.
func (j *judge) isReplaying(r *pb.Receipt, drop *pb.Drop) bool {
	sentBackIn := func(step uint64) bool {
		if p := j.w.running(drop.Id); p != nil && p.disagreedAfter == step {
			return true
		}
		earlier := j.w.ledger.receipt(int(r.Stage), step)
		return slices.ContainsFunc(earlier.GetDropped(), func(d *pb.Drop) bool { return d.Id == drop.Id && d.Reason == pb.Drop_REASON_DIVERGED })
	}
	return drop.Reason == pb.Drop_REASON_DIVERGED ||
		(drop.Reason == pb.Drop_REASON_CATCHING_UP && r.Step > 1 && (sentBackIn(r.Step-1) || (r.Step > 2 && sentBackIn(r.Step-2))))
}

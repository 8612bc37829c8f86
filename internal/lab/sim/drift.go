package sim

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/drift"
	"github.com/commonweal/swarmweave/internal/pb"
)

// Replicas that round differently or skip a step, and the rules that say what must become of them.

const (
	sketchTolerance = 1e-3
	// A replica that rounds differently would be refused after this many steps without a reload.
	roundingSteps = 40
)

// A skip is a step that one peer's trainer has left out.
type skip struct {
	stepKey
	by uint64
}

// sketch follows from the weights, and moves a little with each step that was rounded differently.
func (m model) sketch() *pb.Sketch {
	dice, part := rand.New(rand.NewPCG(m.weights, 0)), &pb.Sketch_Part{Name: "weights", Tolerance: sketchTolerance}
	for range 4 {
		part.Values = append(part.Values, float32(dice.NormFloat64()*(1+float64(m.rounded)*sketchTolerance/roundingSteps)))
	}
	return &pb.Sketch{Parts: []*pb.Sketch_Part{part}}
}

// brewDrift gives some stories a machine that rounds differently, and some storms trainers that skip a step.
// It has dice of its own, so that it leaves the seed's other faults as they are.
func (w *world) brewDrift(seed uint64, withSkips bool) {
	own := rand.New(rand.NewPCG(seed, 1))
	if !w.hasState() {
		return
	}
	if own.IntN(2) == 0 {
		w.machines[own.IntN(len(w.machines))].habits.roundsDifferently = true
	}
	if w.climate != stormy || w.story == Ties || !withSkips {
		return
	}
	for range own.IntN(4) {
		m := w.machines[own.IntN(len(w.machines))]
		w.after(time.Duration(own.Int64N(int64(w.calmAt))), func() { m.habits.skipsUntil = w.calmAt })
	}
}

// stepModel is the optimizer's step, as this trainer makes it. Only one trainer at a time goes astray, and each step
// is skipped once at most: two that skipped the same step would be as good a majority as any.
func (t *trainer) stepModel(step uint64, average []byte) {
	p, w := t.peer, t.peer.w
	isAstray := func(m *machine) bool { return m.peer != nil && m.peer.trainer.model.astray }
	at := stepKey{t.model.at.Stage, step}
	isHere := func(s skip) bool { return s.stepKey == at }
	if average != nil && w.now < p.habits.skipsUntil && !slices.ContainsFunc(w.machines, isAstray) && !slices.ContainsFunc(w.skipped, isHere) {
		w.say("FAULT", "%s skips step %d", p.name, step)
		w.skipped = append(w.skipped, skip{at, p.id})
		p.habits.skipsUntil, t.model.astray, average = 0, true, nil
		w.judge.noteMishap(p, step)
	}
	if average != nil && w.now < p.habits.faultyUntil {
		average = t.spoil(step, average)
	}
	if t.model = t.model.after(step, average); average != nil && p.habits.roundsDifferently && t.model.rounded < 255 {
		t.model.rounded++
	}
	if !t.model.astray {
		w.judge.checkModel(p.name, t.model)
	}
}

// checkRefusals holds that a sound replica is refused only in a tie with one that went astray, and that rounding
// never is. It notes if a replica that went astray had nobody to outvote it.
func (j *judge) checkRefusals(r *pb.Receipt) {
	var refusedSound []string
	bothRefused, voices := false, 0
	isApart := func(id uint64) bool { return j.copiedAt[id] <= r.AgreedStep } // a copy of one replica's word is no second voice
	for _, d := range r.Dropped {
		if d.Reason != pb.Drop_REASON_DIVERGED {
			continue
		}
		j.w.tally.Refusals++
		if j.votedAstray(r, func(id uint64) bool { return id == d.Id }) {
			bothRefused = true
		} else {
			refusedSound, j.wronged[r.Stage] = append(refusedSound, d.Name), append(j.wronged[r.Stage], d.Id)
			if isApart(d.Id) {
				voices++
			}
		}
	}
	tied := len(refusedSound) == 1 && (r.Aborted != "" || bothRefused) && j.votedAstray(r, func(uint64) bool { return true })
	// A copy has a voice of its own once nobody can recompute what it was given.
	tied = tied || (voices <= 1 && len(r.Tie) > 0 && r.Step <= r.AgreedStep+checkpoint.RecomputedSteps+1 && j.votedAstray(r, isApart))
	if len(refusedSound) > 0 && !tied {
		j.violate(rightState, "step %d refuses %v, whose weights are the stage's", r.Step, refusedSound)
	}
	if !j.hasAdoptedASkip(r) {
		if r.Aborted == "" || r.Sketch != nil {
			j.wronged[r.Stage] = nil
		}
		return
	}
	for _, id := range slices.Concat(j.witnesses[ballotKey{stepKey{r.Stage, r.Step}, r.Epoch}], j.lasting[stepKey{r.Stage, r.Step}]) {
		j.checkUnheeded(r, id)
	}
	for _, id := range j.wronged[r.Stage] {
		j.checkUnheeded(r, id)
	}
	j.adopted[r.Stage], j.wronged[r.Stage] = true, nil
}

// checkUnheeded takes a replica that has shown the true weights, in a step that went by others or in the tie before it.
// Only the organiser may overrule it.
func (j *judge) checkUnheeded(r *pb.Receipt, witness uint64) {
	if !slices.Contains(j.w.revoked, witness) {
		j.violate(rightState, "step %d goes by wrong weights, though %s showed the true ones", r.Step, j.w.nameOf(witness))
	}
}

// hasAdoptedASkip reports whether a receipt counts only a replica that skipped a step and its copies, or aborts and elects one.
func (j *judge) hasAdoptedASkip(r *pb.Receipt) bool {
	if len(r.Members) > 0 {
		return j.isOneWrongWord(r)
	}
	for key, c := range j.origins {
		if r.Aborted != "" && key.step == r.Step && c.model.astray && proto.Equal(r.Sketch, c.model.sketch()) {
			return true
		}
	}
	return false
}

// isOneWrongWord reports whether all of a commit's members have the same wrong weights. Several can only by copying them.
func (j *judge) isOneWrongWord(r *pb.Receipt) bool {
	weights := map[uint64]bool{}
	for _, m := range r.Members {
		c := j.origins[handInKey{m.Id, r.Step, allreduce.Contribution{HandIn: m.HandIn, Weight: m.Weight}}]
		if c == nil || !c.model.astray {
			return false
		}
		weights[c.model.weights] = true
	}
	return len(r.Members) == 1 || (len(weights) == 1 && j.w.tally.Unopposed > 0 && r.WordStep > 0)
}

// A ballotKey names one conductor's count of a step's sketches.
type ballotKey struct {
	stepKey
	epoch uint64
}

// noteWitness records that a conductor has been shown a hand-in on the stage's true weights.
func (j *judge) noteWitness(from *peer, report *pb.Report) {
	key := ballotKey{stepKey{report.Stage, report.Step}, report.Epoch}
	c := j.origins[handInKey{from.id, report.Step, allreduce.Contribution{HandIn: report.HandIn.Id, Weight: report.HandIn.Weight}}]
	// The round may have ended already, with its receipt waiting for the pipeline's other stages.
	isOver := slices.ContainsFunc(j.verdicts[key.stepKey], func(v verdict) bool { return v.isHeldIn(report.Epoch) })
	if c != nil && report.HandIn.Sketch != nil && !c.model.astray && !isOver && !slices.Contains(j.witnesses[key], from.id) {
		j.witnesses[key] = append(j.witnesses[key], from.id)
		// Its vote must outlive a leader that has had the time to record it.
		w, heardAt := j.w, j.w.now
		w.after(time.Second, func() {
			led := w.ledger.epoch == key.epoch && slices.ContainsFunc(w.terms, func(t *term) bool { return t.epoch == key.epoch })
			if led && !slices.ContainsFunc(j.outages, func(o span) bool { return o.to > heardAt-time.Second }) {
				j.lasting[key.stepKey] = append(j.lasting[key.stepKey], from.id)
			}
		})
	}
}

// An astraySave is a snapshot of wrong weights.
type astraySave struct {
	by        uint64
	at        *pb.Position
	givenUpIn uint64 // the step that was open when its trainer next loaded a state, or 0
}

// saved notes a snapshot, which may be its peer's vote in the next step, or come late.
func (j *judge) saved(p *peer, m model) {
	if m.alone {
		j.loneWords = append(j.loneWords, m.dump(j.w.stateBytes))
	}
	if m.astray {
		j.savedAstray = append(j.savedAstray, &astraySave{by: p.id, at: m.at})
		if !p.trainer.model.astray { // it has reloaded since it began to save
			j.gaveUp(p)
		}
	}
}

// gaveUp notes that a trainer has put another state in place of its own.
func (j *judge) gaveUp(p *peer) {
	for _, save := range j.savedAstray {
		if save.by == p.id && save.givenUpIn == 0 {
			save.givenUpIn = j.w.ledger.openStep(int(save.at.Stage))
		}
	}
}

// isVote reports whether a snapshot is of a receipt's step. An older one is a late vote if a lone replica was heard in
// the first step that elected any state, no two replicas have met since, and the trainer has not given that state up.
func (j *judge) isVote(save *astraySave, r *pb.Receipt) bool {
	for step := save.at.Step + 1; step < r.Step; step++ {
		since := j.w.ledger.receipt(int(r.Stage), step)
		heard := j.witnesses[ballotKey{stepKey{r.Stage, step}, since.Epoch}]
		settlesNothing := (step > save.at.Step+1 || (since.Aborted != "" && since.Sketch == nil)) && len(since.Members) < 2 && len(heard) < 2 &&
			!drift.WasRefused(since, save.by) && len(since.Tie) == 0 && since.Rollback() == nil
		if (since.LoneWord() == nil && !settlesNothing) || (save.givenUpIn != 0 && save.givenUpIn < r.Step) {
			return false
		}
	}
	return save.at.Stage == r.Stage && save.at.Step < r.Step
}

// votedAstray reports whether one of some peers computed the receipt's step on weights that had missed a step, or
// saved such weights for it and is refused for that.
// Rounding amounts to as much in the end, in a story whose trainers save nothing to reload. So it does for a forger
// that never trains: it votes for unrounded weights, however far the stage's have come from those.
func (j *judge) votedAstray(r *pb.Receipt, among func(id uint64) bool) bool {
	f := j.w.forger
	isIdleForger := f != nil && !f.trains && among(f.id) && drift.WasRefused(r, f.id)
	for key, c := range j.origins {
		if key.step != r.Step || c.model.at.GetStage() != r.Stage {
			continue
		}
		isRounded := c.model.rounded >= roundingSteps
		if (among(key.id) && (c.model.astray || (isRounded && j.w.saveless.share == 1))) || (isRounded && isIdleForger) {
			return true
		}
	}
	return slices.ContainsFunc(j.savedAstray, func(save *astraySave) bool {
		return among(save.by) && drift.WasRefused(r, save.by) && j.isVote(save, r)
	})
}

// isReloading reports whether a peer is left out because it was refused, in this step or one of the two before.
func (j *judge) isReloading(r *pb.Receipt, drop *pb.Drop) bool {
	refusedIn := func(step uint64) bool { return drift.WasRefused(j.w.ledger.receipt(int(r.Stage), step), drop.Id) }
	if p := j.w.running(drop.Id); p != nil && j.w.tally.Unopposed > 0 && refusedIn(r.Step-1) && p.trainer.model.at.GetStep()+1 < r.Step {
		return true // it recomputes all that it had copied, which may take longer than a deadline
	}
	return drop.Reason == pb.Drop_REASON_DIVERGED ||
		(drop.Reason == pb.Drop_REASON_CATCHING_UP && r.Step > 2 && (refusedIn(r.Step-1) || refusedIn(r.Step-2)))
}

// noteMishap takes an update that went wrong. A stage's only peer then vouches for itself.
func (j *judge) noteMishap(p *peer, step uint64) {
	m := &p.trainer.model
	m.alone = m.alone || j.w.ledger.receipt(int(m.at.Stage), step).OnlySeat() == p.id
}

// isBelieved reports whether wrong weights may pass for a stage's. The first to do so must be that very peer's.
func (j *judge) isBelieved(stage uint32, data []byte) bool {
	return j.adopted[stage] || slices.ContainsFunc(j.loneWords, func(word []byte) bool { return bytes.Equal(word, data) })
}

// checkWrongLoad takes wrong weights that a lone replica has vouched for. It may load them itself. Another peer may be
// given them only while nobody contradicts that replica, and if it cannot recompute the true ones.
// They must then be marked as one replica's word, and the story goes on.
func (j *judge) checkWrongLoad(p *peer, was model, loaded *file) {
	w, s := j.w, loaded.snapshot
	last := w.ledger.receipt(int(s.Stage), w.ledger.openStep(int(s.Stage))-1)
	if len(last.Tie) > 0 && slices.Contains(j.wronged[s.Stage], p.id) && !s.Agreed && j.hasTrueState(p, s.Stage) {
		j.violate(rightState, "%s is given the wrong side's weights in a tie", p.name)
	}
	if j.adopted[s.Stage], p.trainer.model.astray = true, true; !loaded.fetched {
		return
	}
	isNear := was.at != nil && was.at.Stage == s.Stage && !was.astray && was.rounded == 0 && was.at.Step+checkpoint.SaveEvery > last.Step
	if isNear && !j.rollbacks(s.Stage).Undid(was.at.Step) && !p.holder.Standing(p.clock()).Stuck && !s.Agreed {
		j.violate(rightState, "%s gives up the true weights of step %d for a lone replica's, though it could recompute", p.name, was.at.Step)
	}
	if s.WordStep == 0 {
		j.violate(rightState, "%s copies wrong weights of step %d, which are not marked as one replica's word", p.name, s.Step)
	}
	w.say("world", "nobody was there to outvote the replica whose weights %s has copied", p.name)
	w.tally.Unopposed, j.copiedWrong[s.Stage] = 1, true
}

// hasTrueState reports whether a peer's disk has true weights that are vouched for.
func (j *judge) hasTrueState(p *peer, stage uint32) bool {
	return slices.ContainsFunc(p.files, func(f *file) bool {
		return !f.removed && f.synced != nil && f.snapshot != nil && f.snapshot.Stage == stage && f.snapshot.Sketch == nil && j.isState(stage, f.step, f.data)
	})
}

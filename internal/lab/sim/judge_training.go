package sim

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline/station"
	"github.com/commonweal/swarmweave/internal/round"
)

// What a gradient is made of: the right state, and microbatches of one plan that nobody else in the stage counts.

const (
	countedOnce Promise = "a stage counts a microbatch once"
	rightState  Promise = "gradients come from the stage's state"
	stateKept   Promise = "a stage's state is kept"
)

// crossing is what a microbatch must carry over the boundary before a stage.
func (w *world) crossing(at pass, boundary int, backward bool) []byte {
	if at.stage = boundary; boundary == 0 || boundary == int(w.settings.Stages) {
		return nil
	}
	return model{weights: xxhash.Sum64(fmt.Append(nil, at, backward))}.dump(int(w.settings.Pipeline.ActivationBytes))
}

// tasked checks a task as the trainer gets it, and returns its output.
func (j *judge) tasked(p *peer, at pass, task station.Task) []byte {
	in, out := at.stage, at.stage+1
	if task.Backward {
		in, out = out, in
	}
	if s := p.member.Schedule(); at.plan != s.Plan || at.stage != int(s.Stage) {
		j.violate(plansInOrder, "%s computes for stage %d of plan %d, having acknowledged stage %d of plan %d", p.name, at.stage, at.plan, s.Stage, s.Plan)
	}
	if !bytes.Equal(task.Input, j.w.crossing(at, in, task.Backward)) {
		j.violate(plansInOrder, "%s is given bytes that are not those of microbatch %d in step %d under plan %d", p.name, at.microbatch, at.step, at.plan)
	}
	if p.trainer.call.kept[at.microbatch] != task.Backward {
		j.violate(countedOnce, "%s is given microbatch %d out of turn", p.name, at.microbatch)
	}
	return j.w.crossing(at, out, task.Backward)
}

// madeBy notes the call in which a hand-in was computed.
func (j *judge) madeBy(p *peer, c *call, named round.Contribution) {
	j.origins[handInKey{p.id, c.step, named}] = c
}

// checkOrigins holds each member's gradient against the receipt that counts it.
func (j *judge) checkOrigins(r *pb.Receipt) {
	w, countedBy := j.w, map[uint64]uint64{}
	for _, m := range r.Members {
		c, name := j.origins[handInKey{m.Id, r.Step, round.Contribution{HandIn: m.HandIn, Weight: m.Weight}}], w.nameOf(m.Id)
		if m.Weight == 0 {
			continue
		}
		if w.hasState() && c.model.weights != j.modelAfter(r.Stage, r.Step-1).weights {
			j.violate(rightState, "%s is counted in step %d of stage %d, with a gradient of stage %d after step %d", name, r.Step, r.Stage, c.model.at.Stage, c.model.at.Step)
		}
		if w.isPipelined() && m.Weight != float64(len(c.finished)) {
			j.violate(countedOnce, "%s has weight %g in step %d, but finished %d microbatches", name, m.Weight, r.Step, len(c.finished))
		}
		for _, at := range c.finished {
			if at.plan != r.Plan || at.stage != int(r.Stage) {
				j.violate(plansInOrder, "%s is counted in stage %d under plan %d, with a microbatch of stage %d under plan %d", name, r.Stage, r.Plan, at.stage, at.plan)
			}
			if other, twice := countedBy[at.microbatch]; twice {
				j.violate(countedOnce, "%s and %s both count microbatch %d of step %d", w.nameOf(other), name, at.microbatch, r.Step)
			}
			countedBy[at.microbatch] = m.Id
			if at.stage++; at.stage < int(w.settings.Stages) && !j.finished[at] {
				j.violate(countedOnce, "%s counts microbatch %d of step %d, whose gradient the next stage never made", name, at.microbatch, r.Step)
			}
		}
	}
	w.tally.Microbatches += len(countedBy)
	if w.climate == hiccups && w.now > warmUp && !j.isComplete(r) {
		j.violate(nobodyLeft, "stage %d has only %d microbatches in step %d, amid mere hiccups", r.Stage, len(countedBy), r.Step)
	}
}

// isComplete reports whether a receipt has all the step's microbatches, if there are any.
func (j *judge) isComplete(r *pb.Receipt) bool {
	weight := 0.0
	for _, m := range r.Members {
		weight += m.Weight
	}
	return weight >= float64(j.w.settings.Pipeline.GetMicrobatches())
}

// isMoving reports whether a peer is left out to fetch the state of a stage that a plan has just given it.
// As in a scenario, that is excused for the step in which it could fetch, and the next.
func (j *judge) isMoving(r *pb.Receipt, drop *pb.Drop) bool {
	was := func(step uint64) bool { return j.w.ledger.stageOf(drop.Id, max(1, step), -1) == int(r.Stage) }
	return drop.Reason == pb.Drop_REASON_CATCHING_UP && r.Step > 1 && (!was(r.Step-1) || !was(r.Step-2))
}

// modelAfter works a stage's state out from the averages that the judge has worked out.
func (j *judge) modelAfter(stage uint32, step uint64) model {
	m := firstModel(stage)
	for m.at.Step < step {
		m = m.after(j.w.asFloats(j.averages[stepKey{stage, m.at.Step + 1}]))
	}
	return m
}

func (j *judge) checkModel(name string, m model) {
	if m.at.Step >= j.w.ledger.openStep(int(m.at.Stage)) || m.weights != j.modelAfter(m.at.Stage, m.at.Step).weights {
		j.violate(rightState, "%s has weights that are not those of stage %d after step %d", name, m.at.Stage, m.at.Step)
	}
}

func (j *judge) loaded(p *peer, m model, data []byte) {
	j.w.say(p.name, "loads the state of stage %d after step %d", m.at.Stage, m.at.Step)
	j.w.tally.Loads++
	if j.checkModel(p.name, m); !bytes.Equal(data, m.dump(j.w.stateBytes)) {
		j.violate(rightState, "%s loads a damaged state", p.name)
	}
}

// leadsToPresent reports whether the files that pass for sound have a stage's state: a snapshot, or none at all,
// and every result since.
func (j *judge) leadsToPresent(stage int, files []*file, holds func(f *file, data []byte) bool) bool {
	has := func(step uint64, data []byte, snapshot bool) bool {
		return slices.ContainsFunc(files, func(f *file) bool { return f.step == step && (f.snapshot != nil) == snapshot && holds(f, data) })
	}
	for step := j.w.ledger.openStep(stage) - 1; step > 0; step-- {
		if has(step, j.modelAfter(uint32(stage), step).dump(j.w.stateBytes), true) {
			return true
		}
		if average := j.averages[stepKey{uint32(stage), step}]; average != nil && !has(step, average, false) {
			return false
		}
	}
	return true
}

// checkStates sees that what the peers have synced, and not removed themselves, still makes every stage's state.
func (j *judge) checkStates(by *machine) {
	var files []*file
	for _, c := range j.synced {
		files = append(files, c.file)
	}
	for stage := range j.w.ledger.receipts {
		if !j.leadsToPresent(stage, files, func(f *file, data []byte) bool { return j.rotted[f] || bytes.Equal(f.synced, data) }) {
			j.violate(stateKept, "%s removes the last copy of something that the state of stage %d needs", by.name, stage)
		}
	}
}

// isRuined reports whether the faults have left some peer, for good, no way to its stage's state.
func (j *judge) isRuined() bool {
	w := j.w
	return w.hasState() && slices.ContainsFunc(w.machines, func(m *machine) bool {
		if m.peer == nil || m.peer.member.Schedule() == nil {
			return false
		}
		s, at := m.peer.member.Schedule(), m.peer.trainer.model.at
		var files []*file
		for _, other := range w.machines {
			for _, f := range other.files {
				// Only a receipt says who has a result.
				named := slices.ContainsFunc(w.ledger.receipt(int(s.Stage), f.step).GetMembers(), func(in *pb.Receipt_Member) bool { return in.Id == other.id })
				if other == m || (other.open && !other.gone && (named || f.snapshot != nil)) {
					files = append(files, f)
				}
			}
		}
		current := at != nil && at.Stage == s.Stage && at.Step+1 >= s.Step
		return !current && !j.leadsToPresent(int(s.Stage), files, func(f *file, data []byte) bool { return !f.removed && bytes.Equal(f.data, data) })
	})
}

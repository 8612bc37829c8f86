package sim

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/coordinator/plans"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline/station"
)

// What a gradient is made of: the right state, and microbatches of one plan that nobody else in the stage counts.

// positions is how many stages a microbatch passes. The loss of a ring counts as one more.
func (w *world) positions() int {
	if w.settings.Pipeline.GetRing() {
		return int(w.settings.Stages) + 1
	}
	return int(w.settings.Stages)
}

// cargo is what a microbatch must carry over the boundary before a stage. Its first bytes also tell the masks that were drawn for it.
func (w *world) cargo(at pass, boundary int, backward bool, draw uint64) []byte {
	if at.stage = boundary; boundary == 0 || boundary == w.positions() {
		return nil
	}
	data := model{weights: xxhash.Sum64(fmt.Append(nil, at, backward))}.dump(int(w.settings.Pipeline.ActivationBytes))
	binary.LittleEndian.PutUint64(data, draw)
	return data
}

// tasked checks a task as the trainer gets it. It returns the draws of its microbatch, as far as there are any yet.
func (j *judge) tasked(p *peer, sitting *sitting, at pass, task station.Task) draws {
	drawn, isKept := sitting.kept[at.microbatch]
	backward, want := task.Pass == station.Backward, j.w.cargo(at, at.stage+1, true, drawn.out)
	if !backward {
		if drawn = (draws{}); len(task.Input) > 0 {
			drawn.in = binary.LittleEndian.Uint64(task.Input)
		}
		want = j.w.cargo(at, at.stage, false, drawn.in)
	}
	if s := p.member.Schedule(); at.base < s.Step && s.Step < at.step {
		if at.plan < s.Plan {
			j.violate(plansInOrder, "%s computes ahead under plan %d, having acknowledged plan %d", p.name, at.plan, s.Plan)
		}
	} else if at.step > s.Step { // its tasks have overtaken its schedule
		plan := j.w.ledger.planFor(at.step)
		if stage := at.stage % int(j.w.settings.Stages); at.plan != plan.Version || !slices.Contains(plans.PeersIn(plan, stage), p.id) {
			j.violate(plansInOrder, "%s computes step %d for stage %d of plan %d, where plan %d does not put it", p.name, at.step, stage, at.plan, plan.Version)
		}
	} else if at.plan != s.Plan || at.stage%int(j.w.settings.Stages) != int(s.Stage) {
		j.violate(plansInOrder, "%s computes for stage %d of plan %d, having acknowledged stage %d of plan %d", p.name, at.stage, at.plan, s.Stage, s.Plan)
	}
	if backward && isKept && len(want) > 0 && len(task.Input) == len(want) && binary.LittleEndian.Uint64(task.Input) != drawn.out {
		j.violate(rightState, "%s is given the gradient of another forward pass of microbatch %d in step %d", p.name, at.microbatch, at.step)
	}
	if !bytes.Equal(task.Input, want) {
		j.violate(plansInOrder, "%s is given bytes that are not those of microbatch %d in step %d under plan %d", p.name, at.microbatch, at.step, at.plan)
	}
	if task.Pass != station.Loss && isKept != backward {
		j.violate(countedOnce, "%s is given microbatch %d out of turn", p.name, at.microbatch)
	}
	if at.microbatch >= uint64(j.w.settings.Pipeline.Microbatches) {
		j.violate(countedOnce, "%s is given microbatch %d, which is not one of step %d", p.name, at.microbatch, at.step)
	}
	return drawn
}

// An origin is a hand-in, with the calls in which it was computed. In a pipeline each of them is one contribution.
type origin struct {
	gradient
	calls []call
}

func (o origin) model() model { return o.calls[len(o.calls)-1].model }

func (o origin) finished() (passes []pass) {
	for _, c := range o.calls {
		passes = append(passes, c.finished...)
	}
	return passes
}

// fold takes a gradient that the peer has taken under some weight. If that is more than its own, the last hand-in must be in it too.
// The arithmetic is that of docs/coding.md.
func (p *peer) fold(c *call, g gradient, weight float64) origin {
	made := *c
	made.sitting = new(*c.sitting) // which goes on
	sum, was := origin{gradient{bytes.Clone(g.data), g.weight, g.absurdity}, []call{made}}, p.lastHandIn
	if p.w.isPipelined() && weight > g.weight && len(was.calls) > 0 && was.calls[0].step == c.step && len(was.data) == len(g.data) {
		mean := weightedMean([]weighted{{was.data, was.weight}, {g.data, g.weight}})
		sum = origin{gradient{mean.data, mean.weight, cmp.Or(g.absurdity, was.absurdity)}, slices.Concat(was.calls, sum.calls)}
	}
	p.lastHandIn = sum
	return sum
}

// madeBy notes where a hand-in has come from.
func (j *judge) madeBy(p *peer, o origin, named allreduce.Contribution) {
	c := o.calls[0]
	key := handInKey{p.id, c.step, named}
	// All hand-ins of weight 0 have one name. One on wrong weights is rightly refused, whatever a later life hands in.
	if earlier, isKnown := j.origins[key]; !isKnown || named.Weight > 0 || !j.w.hasState() || j.looksTrue(earlier.model()) {
		j.origins[key] = o
	}
	if j.w.isPipelined() && !p.station.At(c.step).GetComplete() {
		j.w.tally.Early++
	}
}

// checkOrigins holds each member's gradient against the receipt that counts it.
func (j *judge) checkOrigins(r *pb.Receipt) {
	w, countedBy, visits := j.w, map[pass]uint64{}, j.w.visits(r.Stage)
	for _, m := range r.Members {
		o, name := j.origins[handInKey{m.Id, r.Step, allreduce.Contribution{HandIn: m.HandIn, Weight: m.Claim()}}], w.nameOf(m.Id)
		if m.Weight == 0 {
			continue
		}
		for _, c := range o.calls {
			if j.checkBase(name, c.sitting, r); w.hasState() {
				j.checkEdition(name, c.edition, r)
				j.checkCounted(m.Id, c.model, r)
			}
		}
		finished := o.finished()
		if w.isPipelined() && m.Claim()*float64(visits) != float64(len(finished)) && !w.rogue.hasBoasted(m, r) {
			j.violate(countedOnce, "%s has weight %g in step %d, but finished %d microbatches", name, m.Weight, r.Step, len(finished))
		}
		j.checkCells(name, m, finished)
		for _, at := range finished {
			if at.plan != r.Plan || at.stage%int(w.settings.Stages) != int(r.Stage) {
				j.violate(plansInOrder, "%s is counted in stage %d under plan %d, with a microbatch of stage %d under plan %d", name, r.Stage, r.Plan, at.stage, at.plan)
			}
			if other, twice := countedBy[at]; twice {
				j.violate(countedOnce, "%s and %s both count microbatch %d of step %d", w.nameOf(other), name, at.microbatch, r.Step)
			}
			countedBy[at] = m.Id
			if at.stage++; at.stage < w.positions() && !j.finished[at] {
				j.violate(countedOnce, "%s counts microbatch %d of step %d, whose gradient the next stage never made", name, at.microbatch, r.Step)
			}
		}
	}
	w.tally.Microbatches += len(countedBy)
	if w.climate == hiccups && w.now > warmUp && !j.isComplete(r) {
		j.violate(nobodyLeft, "stage %d has only %d microbatches in step %d, amid mere hiccups", r.Stage, len(countedBy), r.Step)
	}
}

// checkBatch holds a committed step's stages to one batch, by what their trainers have summed.
func (j *judge) checkBatch(step []*pb.Receipt) {
	if j.w.tally.Steps++; j.isRepaired(step[0].Step) {
		j.w.tally.Repaired++
	}
	counted := make([][]uint64, j.w.positions())
	for _, r := range step {
		for _, m := range r.Members {
			if m.Weight == 0 {
				continue
			}
			for _, at := range j.origins[handInKey{m.Id, r.Step, allreduce.Contribution{HandIn: m.HandIn, Weight: m.Claim()}}].finished() {
				counted[at.stage] = append(counted[at.stage], at.microbatch)
			}
		}
	}
	for position, numbers := range counted {
		r, all := step[position%len(step)], int(j.w.settings.Pipeline.Microbatches)
		if slices.Sort(numbers); !slices.Equal(numbers, counted[0]) {
			j.violate(sameBatch, "step %d has the microbatches %v in stage 0, and %v in stage %d", r.Step, counted[0], numbers, position)
		}
		if j.w.story == Churn && len(numbers) < all {
			j.violate(commits, "step %d has only %d of %d microbatches", r.Step, len(numbers), all)
		}
		if 2*len(numbers) < all || int(r.LostMicrobatches) != all-len(numbers) {
			j.violate(sameBatch, "step %d has %d of %d microbatches, and its receipt calls %d lost", r.Step, len(numbers), all, r.LostMicrobatches)
		}
	}
}

// isComplete reports whether a receipt has all the step's microbatches, if there are any.
func (j *judge) isComplete(r *pb.Receipt) bool {
	return max(r.Totals().Weight, r.ClaimedWeight()) >= float64(j.w.settings.Pipeline.GetMicrobatches())
}

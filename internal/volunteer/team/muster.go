package team

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/commonweal/swarmweave/internal/checkpoint/drift"
	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/trainer"
)

// Trainers whose states differ after so many loads in a row will not come to agree.
const mostReloads = 3

// A call is one trainer's request.
type call struct {
	trainer.Request
	trainer int
	*line
}

// A purpose is what calls must have in common to be made as one.
type purpose struct {
	op, history                 string
	step, after, serial         uint64
	stage                       int
	factor                      float64
	hasState, idle, contributes bool
}

func (c *call) purpose() purpose {
	p := purpose{op: c.Op, step: c.Step, serial: c.Serial, idle: c.Idle, contributes: c.Contributes, factor: c.LearningRateFactor}
	if c.State != nil {
		p.hasState, p.stage, p.after, p.history = true, c.State.Stage, c.State.Step, c.History
	} else if c.Stage != nil {
		p.stage = int(*c.Stage)
	}
	return p
}

func (c *call) handsIn() bool { return c.Op == trainer.OpAverage || c.Op == trainer.OpContribute }

// isAhead is true of a call that its trainer does not wait for yet.
func (c *call) isAhead() bool { return c.State != nil && c.Step > c.State.Step+1 }

// A verdict answers some calls: with a reply, or else with whatever the peer says to the request.
type verdict struct {
	calls   []*call // in the trainers' order
	request trainer.Request
	reply   *trainer.Reply
	isWhole bool // no input may be left out, as other stages count the same microbatches
}

// A muster keeps the trainers in step. It is pure.
type muster struct {
	present  map[int]bool
	waiting  []*call // in the trainers' order
	lastStep uint64  // whose microbatches the team has asked for
	// sharers counts, by step, the trainers among which its microbatches were shared out. Several may be open.
	sharers map[uint64]int
	// working counts, by step, the requests for microbatches that are open at the peer.
	working     map[uint64]int
	contributes bool // the trainers do, so their results are asked for as one
	doubted     bool // the trainers' sketches have differed
	reloads     int  // for that reason, since they last agreed
}

func newMuster(trainers int) *muster {
	m := &muster{present: map[int]bool{}, sharers: map[uint64]int{}, working: map[uint64]int{}}
	for i := range trainers {
		m.present[i] = true
	}
	return m
}

// gathers reports whether a request waits for the other trainers'. One that disowns its microbatches must not.
func (m *muster) gathers(r trainer.Request) bool {
	disowns := r.Op == trainer.OpPipeline && r.Idle && r.Step <= m.lastStep
	if r.Op == trainer.OpResult {
		return m.contributes && r.State != nil && r.State.Step+1 == r.Step
	}
	return !disowns && slices.Contains([]string{trainer.OpAverage, trainer.OpContribute, trainer.OpCatchUp, trainer.OpPipeline, trainer.OpTrial}, r.Op)
}

func (m *muster) arrive(c *call) []verdict {
	if m.present[c.trainer] = true; c.Last && len(m.present) > 1 { // whoever ends last sees to the checkpoint
		return append(m.leave(c.trainer), verdict{calls: []*call{c}, reply: &trainer.Reply{Current: true}})
	}
	m.waiting, m.contributes = append(m.waiting, c), m.contributes || c.Contributes
	slices.SortStableFunc(m.waiting, func(a, b *call) int { return a.trainer - b.trainer })
	return m.decide()
}

func (m *muster) leave(trainer int) []verdict {
	delete(m.present, trainer)
	m.take(func(c *call) bool { return c.trainer == trainer })
	return m.decide()
}

// end follows the peer's last word on a request for microbatches.
func (m *muster) end(step uint64) []verdict {
	if m.working[step]--; m.working[step] == 0 {
		delete(m.working, step)
	}
	return m.decide()
}

// holds reports whether a call keeps its trainer from making the one that the others wait for.
func (m *muster) holds(c *call) bool {
	isBesideTasks := (c.Op == trainer.OpContribute || c.Op == trainer.OpResult) && m.working[c.Step] > 0
	return !c.isAhead() && !isBesideTasks
}

// take removes some waiting calls.
func (m *muster) take(wanted func(*call) bool) (taken []*call) {
	m.waiting = slices.DeleteFunc(m.waiting, func(c *call) bool {
		if wanted(c) {
			taken = append(taken, c)
		}
		return wanted(c)
	})
	return taken
}

// firstOfEach picks no more than one waiting call of each trainer.
func (m *muster) firstOfEach(wanted func(*call) bool) []*call {
	some := slices.DeleteFunc(slices.Clone(m.waiting), func(c *call) bool { return !wanted(c) })
	return slices.CompactFunc(some, func(a, b *call) bool { return a.trainer == b.trainer })
}

func (m *muster) like(c *call) []*call {
	return m.firstOfEach(func(other *call) bool { return other.purpose() == c.purpose() })
}

func (m *muster) decide() []verdict {
	for _, c := range m.waiting {
		if calls := m.like(c); len(calls) == len(m.present) {
			first := m.join(calls)
			return append(first, m.decide()...)
		}
	}
	if held := m.firstOfEach(m.holds); len(held) > 0 && len(held) == len(m.present) {
		return m.reconcile(held)
	}
	return nil
}

// reconcile takes one call of every trainer, each of which would wait for the others for ever.
func (m *muster) reconcile(held []*call) []verdict {
	isCatchUp := func(c *call) bool { return c.Op == trainer.OpCatchUp }
	switch catching := m.firstOfEach(isCatchUp); {
	case len(catching) == len(held):
		return m.join(catching)
	case len(catching) > 0 && m.areLevel(held): // a refusal would have the others catch up, and these be refused in turn
		return []verdict{{calls: m.take(isCatchUp), reply: &trainer.Reply{Current: true}}}
	case slices.ContainsFunc(held, func(c *call) bool { return c.State != nil || c.Op != trainer.OpAverage }):
		return []verdict{outOfStep(m.take(func(c *call) bool { return !isCatchUp(c) }))}
	}
	// Trainers that only average may have begun at different steps. The earlier one is over, and they will meet.
	return m.join(m.like(slices.MinFunc(held, func(a, b *call) int { return cmp.Compare(a.Step, b.Step) })))
}

// areLevel reports whether the calls are all on one state, and none hands in microbatches that another's trainer has given up.
func (m *muster) areLevel(calls []*call) bool {
	first := calls[0].purpose()
	return !m.doubted && !slices.ContainsFunc(calls, func(c *call) bool {
		p := c.purpose()
		return !p.hasState || p.stage != first.stage || p.after != first.after || p.history != first.history || c.handsIn() && m.sharers[p.step] > 0
	})
}

// join makes one request of some waiting calls.
func (m *muster) join(calls []*call) []verdict {
	m.take(func(c *call) bool { return slices.Contains(calls, c) })
	joint := verdict{calls: calls, request: calls[0].Request, isWhole: m.sharers[calls[0].Step] > 0}
	joint.request.Checks = !slices.ContainsFunc(calls, func(c *call) bool { return !c.Checks })
	if joint.request.Op == trainer.OpCatchUp {
		// A call that is still waiting was made on the state before, and the others will make none like it.
		return []verdict{m.catchUp(joint), outOfStep(m.take((*call).isAhead))}
	}
	if calls[0].handsIn() && len(calls) < m.sharers[joint.request.Step] { // the peer would count them all as done
		return []verdict{outOfStep(calls)}
	}
	for _, c := range calls {
		if !agree(calls[0].Sketch, c.Sketch) {
			return []verdict{m.doubt(calls, c.trainer)}
		}
		joint.request.Repeats = joint.request.Repeats && c.Repeats
		joint.request.History = cmp.Or(joint.request.History, c.History) // one that only averages has none at first
	}
	if joint.request.Op == trainer.OpPipeline {
		m.sharers[joint.request.Step] = len(calls)
		m.working[joint.request.Step]++
		delete(m.sharers, joint.request.Step-step.MostDepth)
	}
	if m.reloads = 0; joint.request.Op == trainer.OpPipeline && !joint.request.Idle {
		m.lastStep, joint.request.Trainers = max(m.lastStep, joint.request.Step), uint8(len(calls))
	}
	return []verdict{joint}
}

// catchUp names no state unless all have the same. Then they all load one.
func (m *muster) catchUp(joint verdict) verdict {
	if m.doubted || slices.ContainsFunc(joint.calls, func(c *call) bool { return c.purpose() != joint.calls[0].purpose() }) {
		joint.request.State, joint.request.History, joint.request.Sketch = nil, "", nil
	}
	if m.doubted {
		m.doubted, m.reloads = false, m.reloads+1
	}
	return joint
}

func agree(a, b []trainer.SketchPart) bool {
	first, second := drift.SketchOf(a), drift.SketchOf(b)
	if first == nil || second == nil {
		return first == second
	}
	// The peer refuses a first one that is unsound.
	return drift.Check(first) != nil || (drift.Check(second) == nil && !drift.Between(first, second).Diverged())
}

// doubt refuses all the calls, since nothing here says which trainer is right.
func (m *muster) doubt(calls []*call, odd int) verdict {
	why := fmt.Sprintf("this machine's trainers %d and %d have different weights", calls[0].trainer, odd)
	if m.doubted = true; m.reloads >= mostReloads {
		return refusal(calls, trainer.CodeBadRequest, why+" after every load: leave a faulty GPU out of CUDA_VISIBLE_DEVICES")
	}
	return refusal(calls, trainer.CodeStale, why+": catch up")
}

func outOfStep(calls []*call) verdict {
	return refusal(calls, trainer.CodeStale, "another trainer of this machine has given the step up: throw its gradient away, and catch up")
}

func refusal(calls []*call, code, message string) verdict {
	return verdict{calls: calls, reply: &trainer.Reply{Error: &trainer.Error{Code: code, Message: message}}}
}

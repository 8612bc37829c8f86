package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/peer/core"
	"github.com/commonweal/swarmweave/internal/pipeline/station"
	api "github.com/commonweal/swarmweave/trainer"
)

// A script is how a machine's trainer does microbatches. The zero value contributes whenever it is asked, and says that it is alive.
type script struct {
	handsInOnce bool // as those of release 0.2.0 do
	// Only those ignore a task's repeat, and so must be given none.
	ignoresRepeats bool
	hasDropout     bool
	asksThird      bool
	beatsWhileHung bool // as when its GPU hangs
}

// chooseScripts has all trainers contribute in five seeds of eight, and some or all hand in once in the others.
// It has dice of its own, so that a seed's swarm and faults do not depend on it.
func (w *world) chooseScripts(seed uint64) {
	d := dice{rand.New(rand.NewPCG(seed, 670))}
	once, dropout := pick(d, 0, 0, 0, 0, 0, 0.3, 0.7, 1), pick(d, 0, 0, 0.3, 1)
	if w.story == Churn {
		once = 0
	}
	for i := range w.scripts {
		s := script{handsInOnce: d.chance(once), hasDropout: d.chance(dropout), beatsWhileHung: d.chance(0.5)}
		s.ignoresRepeats = s.handsInOnce && !w.looksAhead && d.chance(0.5)
		w.scripts[i] = s
	}
}

func (m *machine) script() script { return m.w.scripts[m.index] }

// A sitting is a trainer's work on the microbatches of one step.
type sitting struct {
	step     uint64
	base     model    // on which they are computed
	isIdle   bool     // it only waits for their end
	asking   *request // while that lasts
	isSeated bool
	over     bool
	kept     map[uint64]draws // between their two passes
	// These are of its open sum.
	finished []pass
	losses   int
	tally    station.Tally

	// serial is that of the contribution which is due, or 0.
	serial       uint64
	contributing *request
}

// A pass is a microbatch at one stage.
type pass struct {
	plan, step uint64
	stage      int
	microbatch uint64
	base       uint64 // the earliest that its step takes
}

// The draws of a forward pass stand for the masks behind its input, and behind its output.
type draws struct{ in, out uint64 }

// poison stands for an activation that is not finite.
const poison = 1

// serve takes a sitting as far as it can go now.
func (t *trainer) serve(s *sitting) (isVoid bool) {
	p, w := t.peer, t.peer.w
	if s.asking == nil {
		script := p.script()
		asked := core.Request{
			Op: api.OpPipeline, Step: s.step, Trainer: t.word(s.base), Idle: s.isIdle, Repeats: !script.ignoresRepeats, Contributes: !script.handsInOnce,
		}
		if s.isIdle {
			asked.Sketch = nil // which would say that its state has changed
		}
		s.asking, s.kept = t.open(asked), map[uint64]draws{}
	}
	if s.serial != 0 {
		if isVoid := t.contribute(s); isVoid || s.serial != 0 {
			return isVoid
		}
	}
	action := t.next(s.asking)
	if !s.isSeated && s.asking.IsSeated() {
		if s.isSeated = true; s.base.at != nil {
			w.judge.shown(p, s.base)
		}
		t.beat()
	}
	switch action := action.(type) {
	case core.Compute:
		t.compute(s, *action.Task)
	case core.Notify:
		s.serial, s.tally = action.Serial, action.Tally
		t.think(p.habits.handInTakes+w.upTo(pick(w.dice, 10*time.Millisecond, 300*time.Millisecond)), func() {})
	case core.Finish:
		if s.tally, s.over, s.asking = action.Tally, true, nil; s.isSeated && p.script().handsInOnce {
			t.think(w.upTo(pick(w.dice, 10*time.Millisecond, 300*time.Millisecond)), func() {})
		}
		if s.isSeated = false; action.Err != nil {
			w.say(p.name, "gives the microbatches of step %d up: %v", s.step, action.Err)
		}
		return action.Err != nil
	}
	return false
}

// contribute hands in the sum that is due, once the trainer has applied the step before.
func (t *trainer) contribute(s *sitting) (isVoid bool) {
	c := t.call
	if c == nil || c.sitting != s || t.busy {
		return false
	}
	if s.contributing == nil {
		c.vector = t.gradientFor(c)
		s.contributing = t.open(t.handIn(c, c.vector))
	}
	for {
		switch action := t.next(s.contributing).(type) {
		case core.Inspect:
			c.handedIn = true
			t.offer(c, s.contributing, action.Inspector, c.vector)
		case core.Finish:
			if s.serial, s.contributing, s.finished, s.losses = 0, nil, nil, 0; action.Err != nil {
				t.peer.w.say(t.peer.name, "gives its sum of step %d up: %v", s.step, action.Err)
			}
			return action.Err != nil
		default:
			return false
		}
	}
}

// beat has a trainer that contributes say that it is alive.
func (t *trainer) beat() {
	p, script := t.peer, t.peer.script()
	isSeated := slices.ContainsFunc(t.ahead, func(s *sitting) bool { return s.isSeated }) || t.call != nil && t.call.sitting != nil && t.call.isSeated
	if isSeated && !script.handsInOnce && (p.w.now >= p.habits.hungUntil || script.beatsWhileHung) {
		p.station.Alive()
	}
}

// giveUp takes a nil sitting too.
func (t *trainer) giveUp(s *sitting) {
	if s != nil {
		t.hangUp(s.contributing)
		t.hangUp(s.asking)
	}
}

const sluggishBy = 10

// compute does one pass.
func (t *trainer) compute(s *sitting, task station.Task) {
	p, w := t.peer, t.peer.w
	for _, microbatch := range task.Forget {
		delete(s.kept, microbatch)
	}
	at := pass{task.Plan, s.step, task.Stage, task.Microbatch, task.Base}
	if task.Pass == station.Loss {
		at.stage = task.Stages
	}
	drawn := w.judge.tasked(p, s, at, task)
	takes := p.computeTakes / 2
	w.judge.noteWork(at, takes)
	if w.now < p.habits.sluggishUntil {
		takes *= sluggishBy
	}
	t.think(takes, func() {
		answer := core.Answer{Answer: api.Answer{InputSize: p.measure(at, task)}, At: p.clock()}
		if task.Pass != station.Loss {
			delete(s.kept, task.Microbatch)
		}
		switch {
		case w.now < p.habits.refusesUntil:
			answer.Refused = true
		case w.now < p.habits.losesUntil:
			answer.Lost = true
		case len(task.Input) > 0 && (drawn.in == poison || w.now < p.habits.rejectsUntil):
			answer.BadInput = true
		case task.Pass == station.Forward:
			answer.Repeatable = !p.script().handsInOnce && !p.script().hasDropout
			if drawn.out = drawn.in; p.script().hasDropout {
				drawn.out = w.Uint64()
			}
			if w.now < p.habits.poisonsUntil && at.stage+1 < w.positions() {
				drawn.out = poison
			}
			s.kept[task.Microbatch], answer.Output = drawn, w.cargo(at, at.stage+1, false, drawn.out)
		default:
			answer.Output = w.cargo(at, at.stage, true, drawn.in)
			t.add(s, at, task)
		}
		if !answer.Refused && !answer.Lost && !answer.BadInput {
			w.judge.ran(p, s, task)
		}
		s.asking.Answer(p.clock(), answer)
	})
}

// add ends a backward pass or a loss.
func (t *trainer) add(s *sitting, at pass, task station.Task) {
	w := t.peer.w
	if task.Repeat && !t.peer.script().ignoresRepeats {
		w.tally.Repeats++
		return
	}
	if s.finished, w.judge.finished[at] = append(s.finished, at), true; task.Pass == station.Loss {
		s.losses++
	}
}

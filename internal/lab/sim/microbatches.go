package sim

import (
	"time"

	"github.com/commonweal/swarmweave/internal/peer/core"
	"github.com/commonweal/swarmweave/internal/pipeline/station"
	api "github.com/commonweal/swarmweave/trainer"
)

// A sitting is a trainer's work on the microbatches of one step.
type sitting struct {
	step     uint64
	base     model    // on which they are computed
	isIdle   bool     // it only waits for their end
	asking   *request // while that lasts
	isSeated bool
	over     bool
	kept     map[uint64]bool // between their two passes
	finished []pass
	losses   int
	tally    station.Tally
}

// A pass is a microbatch at one stage.
type pass struct {
	plan, step uint64
	stage      int
	microbatch uint64
	ahead      bool
}

// serve takes a sitting as far as it can go now.
func (t *trainer) serve(s *sitting) (isVoid bool) {
	p, w := t.peer, t.peer.w
	if s.asking == nil {
		asked := core.Request{Op: api.OpPipeline, Step: s.step, Trainer: t.word(s.base), Idle: s.isIdle, Repeats: w.looksAhead}
		if s.isIdle {
			asked.Sketch = nil // which would say that its state has changed
		}
		s.asking, s.kept = t.open(asked), map[uint64]bool{}
	}
	action := t.next(s.asking)
	if !s.isSeated && s.asking.Course() != nil {
		if s.isSeated = true; s.base.at != nil {
			w.judge.shown(p, s.base)
		}
	}
	switch action := action.(type) {
	case core.Compute:
		t.compute(s, *action.Task)
	case core.Finish:
		if s.tally, s.over, s.asking = action.Tally, true, nil; s.tally.Early {
			w.tally.Early++
			w.say(p.name, "is done before its stage")
		}
		if s.isSeated {
			s.isSeated = false
			t.think(w.upTo(pick(w.dice, 10*time.Millisecond, 300*time.Millisecond)), func() {})
		}
		if action.Err != nil {
			w.say(p.name, "gives the microbatches of step %d up: %v", s.step, action.Err)
		}
		return action.Err != nil
	}
	return false
}

// giveUp takes a nil sitting too.
func (t *trainer) giveUp(s *sitting) {
	if s != nil {
		t.hangUp(s.asking)
	}
}

const sluggishBy = 10

// compute does one pass.
func (t *trainer) compute(s *sitting, task station.Task) {
	p := t.peer
	for _, microbatch := range task.Forget {
		delete(s.kept, microbatch)
	}
	at := pass{task.Plan, s.step, task.Stage, task.Microbatch, s.asking.Course().Ahead}
	if task.Pass == station.Loss {
		at.stage = task.Stages
	}
	output := p.w.judge.tasked(p, s, at, task)
	takes := p.computeTakes / 2
	p.w.judge.noteWork(at, takes)
	if p.w.now < p.habits.sluggishUntil {
		takes *= sluggishBy
	}
	t.think(takes, func() {
		if task.Pass != station.Loss {
			s.kept[task.Microbatch] = task.Pass == station.Forward
		}
		if task.Repeat {
			p.w.tally.Repeats++
		} else if task.Pass != station.Forward {
			s.finished, p.w.judge.finished[at] = append(s.finished, at), true
			if task.Pass == station.Loss {
				s.losses++
			}
		}
		s.asking.Answer(p.clock(), core.Answer{Answer: api.Answer{InputSize: p.measure(at, task)}, Output: output, At: p.clock()})
	})
}

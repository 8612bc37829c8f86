package sim

import (
	"time"

	"github.com/commonweal/swarmweave/internal/pipeline/station"
)

// A sitting is a trainer's work on the microbatches of one call.
type sitting struct {
	seated, over bool
	kept         map[uint64]bool // between their two passes
	finished     []pass
	losses       int
	tally        station.Tally
}

// A pass is a microbatch at one stage.
type pass struct {
	plan, step uint64
	stage      int
	microbatch uint64
}

// pipe works on the call's microbatches, as package peer has a trainer do. It reports whether they are over,
// or whether the call is void.
func (t *trainer) pipe() (over, void bool) {
	p, c := t.peer, t.call
	defer p.settle()
	p.member.MeetTrainer()
	isPiped := func() bool { return p.station.IsPiped(c.step, p.member) }
	if course := p.station.Course(); !c.seated && !c.over && !c.idle && course.GetStep() == c.step && !isPiped() {
		if c.model.at != nil && c.model.at.Stage != course.Stage {
			return false, true
		}
		c.seated, c.kept = p.station.Sit(p.clock(), c.model.at != nil), map[uint64]bool{}
		if c.model.at != nil {
			p.station.Show(t.sketch(c.model))
			p.w.judge.shown(p, c.model)
		}
		p.ring()
	}
	if !c.seated {
		if c.idle || c.over {
			p.station.Await(p.clock(), c.step)
		}
		c.over = c.over || isPiped()
		return isPiped(), false
	}
	if void = p.station.IsVoid(); !void {
		if task := p.station.Task(p.clock()); task != nil {
			t.compute(*task)
			return false, false
		}
	}
	if void || isPiped() {
		if c.tally, c.seated, c.over = p.station.Rise(), false, true; c.tally.Early {
			p.w.tally.Early++
			p.w.say(p.name, "is done before its stage")
		}
		t.think(p.w.upTo(pick(p.w.dice, 10*time.Millisecond, 300*time.Millisecond)), func() {})
	}
	return false, void
}

const sluggishBy = 10

// compute does one pass.
func (t *trainer) compute(task station.Task) {
	p, c := t.peer, t.call
	for _, microbatch := range task.Forget {
		delete(c.kept, microbatch)
	}
	at := pass{task.Plan, c.step, task.Stage, task.Microbatch}
	if task.Pass == station.Loss {
		at.stage = task.Stages
	}
	output := p.w.judge.tasked(p, at, task)
	takes := p.computeTakes / 2
	if p.w.now < p.habits.sluggishUntil {
		takes *= sluggishBy
	}
	t.think(takes, func() {
		if task.Pass == station.Loss {
			c.losses++
		} else {
			c.kept[task.Microbatch] = task.Pass == station.Forward
		}
		if task.Pass != station.Forward {
			c.finished, p.w.judge.finished[at] = append(c.finished, at), true
		}
		p.measure(at, task)
		p.station.Done(p.clock(), output)
		p.settle()
	})
}

// tickStation is the station's clock, which stops between steps.
func (p *peer) tickStation() {
	p.station.Tick(p.clock())
	p.stationTicks = false
	p.settle()
}

// settleStation does what the station's last event calls for.
func (p *peer) settleStation() {
	for _, letter := range p.station.Letters() {
		p.transmit(letter.Hop, letter.Frame)
	}
	if p.station.IsBusy() && !p.stationTicks {
		p.stationTicks = true
		p.soon(station.TickEvery, p.tickStation)
	}
}

// pumpStation sends all the microbatches that it may.
func (p *peer) pumpStation() {
	write, wake := p.station.Next(p.clock(), p.canSend)
	for ; len(write.Frames) > 0; write, wake = p.station.Next(p.clock(), p.canSend) {
		for _, f := range write.Frames {
			p.transmit(write.Hop, f)
		}
	}
	if !wake.IsZero() {
		p.pumpIn(wake.Sub(p.clock()))
	}
}

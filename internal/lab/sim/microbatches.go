package sim

import (
	"time"

	"github.com/commonweal/swarmweave/internal/pipeline/station"
)

// A sitting is a trainer's work on the microbatches of one step.
type sitting struct {
	step     uint64
	base     model          // on which they are computed
	shift    *station.Shift // while it is seated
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

// pipe works on the call's microbatches, as package peer has a trainer do. It reports whether they are over,
// or whether the call is void.
func (t *trainer) pipe() (over, void bool) {
	p, c := t.peer, t.call
	defer p.settle()
	p.member.MeetTrainer()
	t.askAhead(c)
	if !c.idle && !c.over {
		if void = t.serve(c.sitting); void || t.busy || !c.over {
			return false, void
		}
	}
	if len(c.finished) > 0 && !p.member.IsPast(c.step) && p.station.Disowns(c.step) {
		return false, true
	}
	p.station.Await(p.clock(), c.step)
	return p.station.MayHandIn(c.step, p.member), false
}

// serve takes a sitting as far as it can go now.
func (t *trainer) serve(s *sitting) (void bool) {
	p := t.peer
	if s.shift == nil {
		if void = t.sit(s); s.shift == nil {
			return void
		}
	}
	if void = s.shift.IsVoid(); !void {
		if task := s.shift.Task(p.clock()); task != nil {
			t.compute(s, *task)
			return false
		}
	}
	if void || p.station.IsPiped(s.step, p.member) {
		if s.rise(); s.tally.Early {
			p.w.tally.Early++
			p.w.say(p.name, "is done before its stage")
		}
		t.think(p.w.upTo(pick(p.w.dice, 10*time.Millisecond, 300*time.Millisecond)), func() {})
	}
	return void
}

func (t *trainer) sit(s *sitting) (void bool) {
	p := t.peer
	shift := p.station.At(s.step)
	if s.over = p.station.IsPiped(s.step, p.member); shift == nil || p.member.IsPast(s.step) {
		return false
	}
	admission := shift.Admit(p.clock(), s.base.at)
	if s.over = (s.over && admission != station.NotYet) || admission == station.TooLate; s.over || admission != station.Admitted {
		return admission == station.Behind || (admission == station.Moved && !s.over)
	}
	if !shift.Sit(p.clock(), station.Sitter{HasState: s.base.at != nil, Repeats: p.w.looksAhead}) {
		return false
	}
	if s.shift, s.kept = shift, map[uint64]bool{}; s.base.at != nil {
		shift.Show(t.sketch(s.base))
		p.w.judge.shown(p, s.base)
	}
	p.ring()
	return false
}

// rise takes a nil sitting too.
func (s *sitting) rise() {
	if s != nil && s.shift != nil {
		s.tally, s.shift, s.over = s.shift.Rise(), nil, true
	}
}

const sluggishBy = 10

// compute does one pass.
func (t *trainer) compute(s *sitting, task station.Task) {
	p := t.peer
	for _, microbatch := range task.Forget {
		delete(s.kept, microbatch)
	}
	at := pass{task.Plan, s.step, task.Stage, task.Microbatch, s.shift.Course().Ahead}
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
		p.measure(s.shift, at, task)
		s.shift.Done(p.clock(), output)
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

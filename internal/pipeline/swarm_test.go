package pipeline_test

import (
	"bytes"
	"container/heap"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline"
	"github.com/commonweal/swarmweave/internal/pipeline/dealer"
	"github.com/commonweal/swarmweave/internal/pipeline/station"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

const (
	toDealer    = 50 * time.Millisecond
	reportEvery = 250 * time.Millisecond
	goneAfter   = 3 * time.Second
	deadline    = 10 * time.Second
)

// A swarm runs stations and a dealer in made-up time, on links that have a rate and a delay.
type swarm struct {
	t        testing.TB
	now      time.Time
	agenda   agenda
	settings *pb.Pipeline
	stages   [][]*peer
	peers    map[uint64]*peer
	delay    func(a, b *peer) time.Duration
	// headerBytes are what each frame costs a link besides its payload.
	headerBytes int
	// drops says which frames are lost, as when a connection breaks.
	drops func(from, to *peer) bool

	dealer *dealer.Dealer
	plan   uint64
	step   uint64
	// counted says who ran each backward pass, by plan, stage and microbatch.
	counted map[[3]uint64]uint64
	relayed int
	// With repeats, a dead peer's microbatches are dealt again. The barred are as the ledger has them.
	repeats bool
	barred  []uint64
	shunned []uint64
}

type peer struct {
	id, life               uint64
	stage, site            int
	up, down, computeS     float64
	natted, excused, spare bool
	idled                  bool
	leadS                  float64
	overratedBy            float64   // its link is believed to be this many times its rate faster
	trainerAt              time.Time // it has no trainer before this
	lie                    func(*pb.Shift)
	garble                 func(note []byte) []byte
	meddle                 func(wire.Frame) []wire.Frame // what it makes of a frame that it relays

	station     *station.Station
	shift       *station.Shift // at which its trainer sits
	dead        bool
	pausedUntil time.Time
	wakeAt      time.Time
	upFreeAt    time.Time
	downFreeAt  time.Time
	sitting     int
	epoch       uint64 // of the latest dealer that it has obeyed
	seenEpoch   uint64
	seated      bool
	finished    int
	kept        map[uint64]bool
	seen        dealer.Peer
	seenAt      time.Time
}

type event struct {
	at     time.Time
	serial int
	do     func()
}

type agenda struct {
	events []event
	serial int
}

func (a *agenda) Len() int      { return len(a.events) }
func (a *agenda) Swap(i, j int) { a.events[i], a.events[j] = a.events[j], a.events[i] }
func (a *agenda) Push(e any)    { a.events = append(a.events, e.(event)) }
func (a *agenda) Less(i, j int) bool {
	x, y := a.events[i], a.events[j]
	return x.at.Before(y.at) || (x.at.Equal(y.at) && x.serial < y.serial)
}

func (a *agenda) Pop() any {
	last := a.events[len(a.events)-1]
	a.events = a.events[:len(a.events)-1]
	return last
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func newSwarm(t testing.TB, settings *pb.Pipeline, stages [][]*peer) *swarm {
	s := &swarm{
		t: t, now: time.Unix(1e6, 0), settings: settings, stages: stages, peers: map[uint64]*peer{}, plan: 1, step: 1, counted: map[[3]uint64]uint64{},
		delay: func(_, _ *peer) time.Duration { return 30 * time.Millisecond }, drops: func(_, _ *peer) bool { return false },
	}
	for stage, peers := range stages {
		for _, p := range peers {
			p.id, p.stage = uint64(len(s.peers)+1), stage
			s.peers[p.id] = p
			s.start(p)
			p.seen, p.seenAt = s.describe(p), s.now
		}
	}
	s.replaceDealer(0)
	return s
}

func (s *swarm) after(d time.Duration, do func()) {
	s.agenda.serial++
	heap.Push(&s.agenda, event{s.now.Add(d), s.agenda.serial, do})
}

// at has something happen in one life of a peer, as soon as it is awake.
func (s *swarm) at(p *peer, d time.Duration, do func()) {
	life := p.life
	s.after(d, func() {
		switch {
		case p.dead || p.life != life:
		case p.pausedUntil.After(s.now):
			s.at(p, p.pausedUntil.Sub(s.now), do)
		default:
			do()
			s.settle(p)
		}
	})
}

func (s *swarm) every(p *peer, d time.Duration, do func()) {
	s.at(p, d, func() { do(); s.every(p, d, do) })
}

func (s *swarm) start(p *peer) {
	p.life, p.dead, p.wakeAt, p.epoch = p.life+p.id<<32+1, false, time.Time{}, 0
	p.station = station.New(p.id, p.life)
	p.station.Measure(&pb.Estimate{Up: float32(p.up), Down: float32(p.down)})
	p.station.Trial(seconds(p.computeS))
	p.shift, p.seated, p.finished = nil, false, 0
	s.every(p, station.TickEvery, func() { p.station.Tick(s.now) })
	s.every(p, reportEvery+time.Duration(p.id)*10*time.Microsecond, func() {
		seen, epoch := s.describe(p), p.epoch
		s.after(toDealer, func() { p.seen, p.seenAt, p.seenEpoch = seen, s.now, epoch })
	})
}

func (s *swarm) seatTrainer(p *peer) {
	if p.shift != nil {
		p.shift.Rise()
	}
	if s.repeats { // its sum is gone, so others may count those
		maps.DeleteFunc(s.counted, func(_ [3]uint64, by uint64) bool { return by == p.id })
	}
	p.shift = p.station.Open()
	p.seated = p.shift.Sit(s.now, station.Sitter{HasState: true, Repeats: s.repeats})
	p.sitting, p.finished, p.kept = p.sitting+1, 0, map[uint64]bool{}
}

func (s *swarm) describe(p *peer) dealer.Peer {
	seen := dealer.Peer{ID: p.id, Life: p.life, Site: p.site, Link: (1 + p.overratedBy) * min(p.up, p.down)}
	seen.Shift, _ = p.station.Report(s.now)
	seen.Idled = p.idled
	seen.LeadS, seen.Excused, seen.Spare = p.leadS, p.excused, p.spare
	if p.lie != nil && seen.Shift.GetLoad() != nil {
		p.lie(seen.Shift)
	}
	if !p.natted {
		seen.Address = "open"
	}
	return seen
}

// replaceDealer starts a dealer that knows nothing of the last. That one deals on to those who still listen.
func (s *swarm) replaceDealer(epoch uint64) {
	d := dealer.New(dealer.Config{Pipeline: s.settings, Key: pipeline.Key{Plan: s.plan, Step: s.step}, Deadline: deadline, Inherited: epoch != 0})
	s.dealer = d
	ticks, replacedFor := 0, 0
	var tick func()
	tick = func() {
		view := make([][]dealer.Peer, len(s.stages))
		var everyone []uint64
		for _, p := range slices.Concat(s.stages...) {
			p.seen.Present, p.seen.Quiet = s.now.Sub(p.seenAt) < goneAfter, s.now.Sub(p.seenAt) > time.Second
			p.seen.Follows, p.seen.Barred = p.seenEpoch == epoch, slices.Contains(s.barred, p.id)
			view[p.stage], everyone = append(view[p.stage], p.seen), append(everyone, p.id)
		}
		news := d.Tick(s.now, view, true)
		if s.dealer == d {
			s.barred = slices.Compact(slices.Sorted(slices.Values(append(s.barred, d.Gone()...))))
		}
		if ticks++; ticks%10 == 0 {
			news = everyone
		}
		for _, id := range news {
			p, course := s.peers[id], d.Course(id)
			course.Shunned = s.shunned
			s.at(p, toDealer, func() {
				if epoch >= p.epoch {
					p.epoch = epoch
					p.station.Follow(s.now, course)
				}
			})
		}
		if s.dealer != d {
			replacedFor++
		}
		if replacedFor < 10 {
			s.after(50*time.Millisecond, tick)
		}
	}
	s.after(0, tick)
}

// settle does what a station's last event calls for.
func (s *swarm) settle(p *peer) {
	for _, letter := range p.station.Letters() {
		if p.garble != nil {
			letter.Frame.Payload = p.garble(letter.Frame.Payload)
		}
		s.carry(p, letter.Hop, letter.Frame)
	}
	for {
		write, wake := p.station.Next(s.now, func(uint64) bool { return true })
		for _, f := range write.Frames {
			frames := []wire.Frame{f}
			if p.meddle != nil && f.From != p.id {
				frames = p.meddle(f)
			}
			for _, f := range frames {
				s.carry(p, write.Hop, f)
			}
		}
		if !wake.IsZero() && !wake.Equal(p.wakeAt) {
			p.wakeAt = wake
			s.at(p, wake.Sub(s.now), func() {})
		}
		if len(write.Frames) == 0 {
			break
		}
	}
	if p.station.Course() != nil && !s.now.Before(p.trainerAt) && !p.station.Disowns(s.step) && (!p.seated || p.shift.IsVoid()) {
		s.seatTrainer(p)
	}
	if p.shift == nil {
		return
	}
	if task := p.shift.Task(s.now); task != nil {
		s.train(p, *task)
	}
}

func (s *swarm) carry(from *peer, hop uint64, f wire.Frame) {
	to := s.peers[hop]
	if from.natted && to.natted {
		s.t.Fatalf("peers %d and %d are both behind NAT", from.id, to.id)
	}
	if f.From != from.id {
		s.relayed++
	}
	queue := func(freeAt *time.Time, rate float64) time.Duration {
		*freeAt = s.now.Add(max(0, freeAt.Sub(s.now)) + seconds(float64(len(f.Payload)+s.headerBytes)/rate))
		return freeAt.Sub(s.now)
	}
	if !s.drops(from, to) {
		s.after(queue(&from.upFreeAt, from.up)+s.delay(from, to), func() {
			s.at(to, queue(&to.downFreeAt, to.down), func() { to.station.Receive(s.now, from.id, f) })
		})
	}
}

// payload is what must cross the boundary before a stage.
func (s *swarm) payload(task station.Task, stage int, backward bool) []byte {
	if stage == 0 || (stage == len(s.stages) && !s.settings.Ring) {
		return nil
	}
	name, size := fmt.Appendf(nil, "%d %d %d %v;", task.Plan, task.Microbatch, stage, backward), int(s.settings.ActivationBytes)
	return bytes.Repeat(name, size/len(name)+1)[:size]
}

func (s *swarm) train(p *peer, task station.Task) {
	stage, backward := p.stage, task.Pass == station.Backward
	in, out, tookS, sitting := stage, stage+1, p.computeS/3, p.sitting
	if backward {
		in, out, tookS = out, in, 2*tookS
	} else if task.Pass == station.Loss { // it counts as a stage after the last
		stage, in, out = len(s.stages), len(s.stages), len(s.stages)
	}
	if task.Microbatch >= uint64(s.settings.Microbatches) {
		s.t.Fatalf("peer %d got microbatch %d, in a step of %d", p.id, task.Microbatch, s.settings.Microbatches)
	}
	for _, number := range task.Forget {
		delete(p.kept, number)
	}
	if !bytes.Equal(task.Input, s.payload(task, in, backward)) || (stage == p.stage && p.kept[task.Microbatch] != backward) {
		s.t.Fatalf("peer %d got a wrong input, or a pass out of turn, for microbatch %d", p.id, task.Microbatch)
	}
	if stage == p.stage {
		p.kept[task.Microbatch] = !backward
	}
	s.at(p, seconds(tookS), func() {
		if p.sitting != sitting {
			return
		}
		if key := [3]uint64{task.Plan, uint64(stage), task.Microbatch}; task.Pass != station.Forward && !task.Repeat && !slices.Contains(s.barred, p.id) {
			if other := s.counted[key]; other != 0 && !slices.Contains(s.barred, other) {
				s.t.Fatalf("peers %d and %d both counted microbatch %d", other, p.id, task.Microbatch)
			}
			if s.counted[key] = p.id; backward {
				p.finished++
			}
		}
		p.shift.Done(s.now, s.payload(task, out, task.Pass != station.Forward))
	})
}

// run returns the seconds until every live peer has heard that the microbatches are over.
func (s *swarm) run() float64 {
	began, over := s.now, false
	var look func()
	look = func() {
		over = !slices.ContainsFunc(slices.Concat(s.stages...), func(p *peer) bool { return !p.dead && !p.station.IsOver(s.step) })
		s.after(50*time.Millisecond, look)
	}
	for look(); !over; {
		e := heap.Pop(&s.agenda).(event)
		s.now = e.at
		e.do()
		if s.now.Sub(began) > 10*time.Minute {
			s.t.Fatal("the step never ended")
		}
	}
	return s.now.Sub(began).Seconds()
}

// finished counts each stage's microbatches on peers that could hand them in.
func (s *swarm) finished() []int {
	counts := make([]int, len(s.stages))
	for _, p := range slices.Concat(s.stages...) {
		if !p.dead && !slices.Contains(s.barred, p.id) {
			counts[p.stage] += p.finished
		}
	}
	return counts
}

package pipeline_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline"
	"github.com/commonweal/swarmweave/internal/pipeline/dealer"
	"github.com/commonweal/swarmweave/internal/pipeline/station"
)

var seeds = flag.Uint64("seeds", 20, "how many random stories of faults to run")

const microbatches = 200

// uneven has three stages that can each carry 14 microbatches a second, on peers that differ eightfold.
func uneven(t testing.TB, changes ...func(*peer)) *swarm {
	stages := make([][]*peer, 3)
	for stage := range stages {
		for _, computeS := range []float64{0.125, 0.25, 1, 1} {
			p := &peer{stage: stage, up: 1e6, down: 4e6, computeS: computeS}
			for _, change := range changes {
				change(p)
			}
			stages[stage] = append(stages[stage], p)
		}
	}
	return newSwarm(t, &pb.Pipeline{Microbatches: microbatches, ActivationBytes: 20_000}, stages)
}

func (s *swarm) wantAll(withinS float64) {
	s.t.Helper()
	if tookS := s.run(); tookS > withinS || slices.Min(s.finished()) != microbatches {
		s.t.Errorf("the stages finished %v in %.1f s, want %d each within %v s", s.finished(), tookS, microbatches, withinS)
	}
}

func TestWorkIsSharedByCapacity(t *testing.T) {
	s := uneven(t)
	s.wantAll(1.3 * microbatches / 14)
	for _, p := range s.peers {
		if due := microbatches / 14 / p.computeS; float64(p.finished) < 0.6*due || float64(p.finished) > 1.2*due {
			t.Errorf("peer %d finished %d, and could carry %.0f", p.id, p.finished, due)
		}
	}
}

func TestEqualSharesIgnoreCapacity(t *testing.T) {
	s := uneven(t)
	s.settings.EqualMicrobatches = true
	s.wantAll(70)
	for _, p := range s.peers {
		if p.finished < microbatches/4-2 || p.finished > microbatches/4+2 {
			t.Errorf("peer %d finished %d", p.id, p.finished)
		}
	}
}

func TestPeersBehindNATUseARelayAndThenAnother(t *testing.T) {
	s := uneven(t, func(p *peer) { p.natted = p.stage < 2 })
	s.wantAll(22)
	if s.relayed == 0 {
		t.Error("nothing was relayed")
	}

	s = uneven(t, func(p *peer) { p.natted = p.stage < 2 })
	s.after(4*time.Second, func() { s.stages[2][1].dead = true })
	if s.run(); slices.Min(s.finished()) < microbatches*3/4 {
		t.Errorf("the stages finished %v", s.finished())
	}
}

func TestWorkGoesAroundAPeerThatSlowsDown(t *testing.T) {
	s := uneven(t)
	slowed := s.stages[1][1]
	s.after(3*time.Second, func() { slowed.computeS *= 10 })
	s.wantAll(30) // with its first share it would need two minutes
}

func TestWithoutRepeatsADeadPeerIsAwaitedForOneDeadline(t *testing.T) {
	for stage := range 3 {
		const diesAt = 5 * time.Second
		s := uneven(t)
		s.after(diesAt, func() { s.stages[stage][1].dead = true })
		if waited := seconds(s.run()) - diesAt; waited < deadline || waited > goneAfter+deadline+time.Second {
			t.Errorf("stage %d: the step ended %v after the death", stage, waited)
		}
	}
}

func TestHiccupsAndBrokenConnectionsLoseNothing(t *testing.T) {
	s, random := uneven(t), rand.New(rand.NewPCG(1, 0))
	s.drops = func(_, _ *peer) bool { return random.IntN(100) == 0 }
	for stage := range 3 {
		s.after(time.Duration(3+4*stage)*time.Second, func() { s.stages[stage][0].pausedUntil = s.now.Add(2 * time.Second) })
	}
	s.wantAll(35)
}

func TestAStalledConnectionToALivePeerLosesNothing(t *testing.T) {
	s := uneven(t)
	from, until := s.now.Add(4*time.Second), s.now.Add(10*time.Second)
	s.drops = func(a, b *peer) bool {
		return a == s.stages[2][0] && b == s.stages[1][0] && s.now.After(from) && s.now.Before(until)
	}
	s.wantAll(35)
}

func TestAProbeThatLiedIsForgotten(t *testing.T) {
	s := uneven(t, func(p *peer) { p.computeS /= 4 })
	s.settings.ActivationBytes = 100_000
	p := s.stages[2][0]
	for _, other := range s.peers {
		other.up, other.down = 4e6, 4e6
		other.station.Measure(&pb.Estimate{Up: 1e6, Down: 4e6})
	}
	var believed float32
	s.after(3*time.Second, func() { p.up, believed = 5e5, s.describe(p).Shift.Load.Rate })
	if s.run(); s.describe(p).Shift.Load.Rate >= believed {
		t.Errorf("it still counts on %v microbatches a second", believed)
	}
}

func TestANewDealerFinishesTheStep(t *testing.T) {
	s := uneven(t)
	s.after(5*time.Second, func() { s.replaceDealer(7) })
	if s.run(); slices.Min(s.finished()) < microbatches || slices.Max(s.finished()) > microbatches*11/10 {
		t.Errorf("the stages finished %v", s.finished())
	}
}

// The swarm fails a test if a number is counted twice, or is not one of the step's.
func TestANewDealerGoesOnAfterTheLastNumberThatWasDealt(t *testing.T) {
	for at := time.Duration(0); at < 16*time.Second; at += 2060 * time.Millisecond {
		s := uneven(t)
		s.after(at, func() { s.replaceDealer(7) })
		s.after(at+2*time.Second, func() { s.replaceDealer(8) })
		s.wantAll(22)
	}
}

func TestANewDealerWaitsForAPeerThatMayHaveTheLastNumbers(t *testing.T) {
	for _, c := range []struct {
		asleep time.Duration
		whole  bool
	}{{2 * time.Second, true}, {time.Minute, false}} {
		s := even(t, &pb.Pipeline{Microbatches: microbatches, ActivationBytes: 1000}, 2, peer{up: 1e7, down: 1e7, computeS: 0.3})
		s.after(3*time.Second, func() {
			s.stages[0][0].pausedUntil = s.now.Add(c.asleep)
			s.replaceDealer(7)
		})
		var endedAt time.Time
		s.every(s.stages[0][1], 50*time.Millisecond, func() {
			if !s.stages[0][1].station.IsOver(1) {
				endedAt = s.now
			}
		})
		began := s.now
		s.run()
		if least := slices.Min(s.finished()); (least == microbatches) != c.whole || least == 0 || (!c.whole && endedAt.Sub(began) > 3*time.Second+goneAfter+deadline) {
			t.Errorf("with a peer asleep for %v, the stages finished %v in %v", c.asleep, s.finished(), endedAt.Sub(began))
		}
	}
}

// restart begins a life that the dealer hears at once. The last will never hand in what it has counted.
func (s *swarm) restart(p *peer) {
	s.start(p)
	p.seen = s.describe(p)
	maps.DeleteFunc(s.counted, func(_ [3]uint64, id uint64) bool { return id == p.id })
}

func TestANewDealerRepeatsNoNumberThatARestartedPeerHasForgotten(t *testing.T) {
	for name, c := range map[string]struct {
		restarted  int // stages
		ring       bool
		lastAsleep time.Duration
	}{
		"in the first stage":       {restarted: 1},
		"in two stages":            {restarted: 2},
		"while the witness sleeps": {restarted: 2, lastAsleep: 2 * time.Second},
		"all round a ring":         {restarted: 3, ring: true},
	} {
		t.Run(name, func(t *testing.T) {
			like := peer{up: 1e7, down: 1e7, computeS: 0.1}
			stages := [][]*peer{{new(like)}, {new(like)}, {new(like)}}
			if c.ring { // it is dealt nothing, and computes the losses
				stages[0] = append(stages[0], new(like))
				stages[0][1].lie = func(shift *pb.Shift) { shift.Load.Open = false }
			}
			s := newSwarm(t, &pb.Pipeline{Microbatches: microbatches, ActivationBytes: 1000, Ring: c.ring}, stages)
			last := stages[2][0]
			s.after(5*time.Second, func() {
				for _, peers := range stages[:c.restarted] {
					s.restart(peers[0])
				}
				last.pausedUntil = s.now.Add(c.lastAsleep)
				s.replaceDealer(7)
			})
			if s.run(); s.finished()[0] <= microbatches/2 {
				t.Errorf("the stages finished %v", s.finished())
			}
		})
	}
}

func TestANewDealerRepeatsNoNumberOfAnActivationThatOutlivesItsSender(t *testing.T) {
	for name, c := range map[string]struct {
		restarted, dealers int
		ring               bool
	}{
		"in the first stage":      {restarted: 1, dealers: 1},
		"in two stages":           {restarted: 2, dealers: 1},
		"under a third dealer":    {restarted: 1, dealers: 2},
		"on its way round a ring": {restarted: 3, dealers: 1, ring: true},
	} {
		for at := 250 * time.Millisecond; at < time.Second; at += 50 * time.Millisecond { // the step's first, and later ones
			t.Run(fmt.Sprint(name, " at ", at), func(t *testing.T) {
				like := peer{up: 1e7, down: 1e7, computeS: 0.1}
				stages := [][]*peer{{new(like)}, {new(like)}, {new(like)}}
				receiver := new(like)
				if c.ring { // it is dealt nothing, and computes the losses
					receiver.lie = func(shift *pb.Shift) { shift.Load.Open = false }
					stages[0] = append(stages[0], receiver)
				} else {
					stages[c.restarted][0] = receiver
				}
				s := newSwarm(t, &pb.Pipeline{Microbatches: microbatches, ActivationBytes: 1000, Ring: c.ring}, stages)
				s.after(at, func() { receiver.downFreeAt = s.now.Add(3 * time.Second) })
				s.after(at+200*time.Millisecond, func() {
					for _, peers := range stages[:c.restarted] {
						s.restart(peers[0])
					}
				})
				for i := range c.dealers {
					s.after(at+200*time.Millisecond+time.Duration(i)*2700*time.Millisecond, func() { s.replaceDealer(uint64(7 + i)) })
				}
				if s.run(); s.finished()[0] == 0 {
					t.Errorf("the stages finished %v", s.finished())
				}
			})
		}
	}
}

func TestANewDealerNeedsNoLaterStageIfTheFirstHasForgottenNothing(t *testing.T) {
	s := even(t, &pb.Pipeline{Microbatches: microbatches, ActivationBytes: 1000}, 2, peer{up: 1e7, down: 1e7, computeS: 0.1})
	s.run()
	clear(s.counted)
	s.step, s.stages[1][0].dead = 2, true
	for _, p := range s.peers {
		p.shift.Rise()
		p.seated, p.trainerAt = false, s.now.Add(time.Second)
	}
	s.replaceDealer(7)
	s.wantAll(40)
}

// The conductor never does this to a step that has begun. If it did, the payloads would show any mixing.
func TestAPeerThatSleepsThroughANewPlanIsRefused(t *testing.T) {
	s := uneven(t)
	s.after(4*time.Second, func() {
		s.stages[1][0].pausedUntil = s.now.Add(1500 * time.Millisecond)
		s.plan++
		s.replaceDealer(0)
	})
	s.wantAll(30)
}

func TestAStageWithoutPeersEndsTheStep(t *testing.T) {
	s := uneven(t)
	s.after(2*time.Second, func() {
		for _, p := range s.stages[2] {
			p.dead = true
		}
	})
	if tookS := s.run(); tookS > 2*deadline.Seconds() {
		t.Errorf("it took %.1f s", tookS)
	}
}

// The swarm itself fails a test if a microbatch is counted twice, comes with the wrong bytes or out of turn,
// or if the step never ends.
func TestNoFaultCostsMoreThanTimeAndMicrobatches(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := story(t, seed)
			if s.run(); len(s.counted) == 0 {
				t.Error("nothing was ever finished")
			}
		})
	}
}

func TestAStoryReplaysFromItsSeed(t *testing.T) {
	a, b := story(t, 1), story(t, 1)
	if a.run() != b.run() || !slices.Equal(a.finished(), b.finished()) {
		t.Errorf("one run finished %v, and the other %v", a.finished(), b.finished())
	}
}

// story is a swarm with a dozen overlapping faults ahead of it.
func story(t *testing.T, seed uint64) *swarm {
	random := rand.New(rand.NewPCG(seed, 0))
	s := uneven(t, func(p *peer) { p.natted = random.IntN(3) == 0 })
	upTo := func(limitS float64) time.Duration { return seconds(random.Float64() * limitS) }
	cutUntil, epoch := map[[2]uint64]time.Time{}, uint64(0)
	s.drops = func(from, to *peer) bool {
		return random.IntN(200) == 0 || cutUntil[[2]uint64{from.id, to.id}].After(s.now)
	}
	s.delay = func(_, _ *peer) time.Duration { // frames overtake each other, and a few are very late
		if random.IntN(50) == 0 {
			return upTo(4)
		}
		return upTo(0.1)
	}
	faults := []func(p *peer){
		func(p *peer) { p.dead = true },
		s.start,
		(*peer).restartTrainer,
		func(p *peer) { p.pausedUntil = s.now.Add(upTo(8)) },
		func(p *peer) { p.computeS *= 5 },
		func(p *peer) {
			for _, other := range slices.Concat(s.stages...) {
				cutUntil[[2]uint64{p.id, other.id}], cutUntil[[2]uint64{other.id, p.id}] = s.now.Add(upTo(8)), s.now.Add(upTo(8))
			}
		},
		func(*peer) { epoch++; s.replaceDealer(epoch) },
	}
	for range 12 {
		fault, victim := faults[random.IntN(len(faults))], s.peers[1+random.Uint64N(uint64(len(s.peers)))]
		s.after(time.Second+upTo(15), func() { fault(victim) })
	}
	return s
}

func TestAnUnderratedLinkIsFoundOut(t *testing.T) {
	s := uneven(t)
	s.settings.ActivationBytes = 100_000
	for _, p := range s.peers {
		p.up = 4e6
		s.at(p, 2*toDealer, func() { // once it has its course
			p.station.Measure(&pb.Estimate{Up: 2e5, Down: 2e5, UpFilled: true, DownFilled: true}) // with which the step would take 50 s
		})
	}
	s.wantAll(28)
}

func TestAProbeKeepsToTheVolunteersLimit(t *testing.T) {
	s := uneven(t)
	s.settings.ActivationBytes = 100_000
	for _, p := range s.stages[0] {
		p.station.Limit(2e5, 0)
	}
	if tookS := s.run(); tookS < microbatches*100_000/(4*2e5) {
		t.Errorf("the first stage sent everything in %.1f s", tookS)
	}
}

// In a ring of two, a neighbour is on both sides.
func TestARingSharesItsLossesByCapacity(t *testing.T) {
	for _, stages := range []int{2, 3} {
		s := uneven(t, func(p *peer) { p.natted = p.computeS == 1 })
		s = newSwarm(t, &pb.Pipeline{Microbatches: microbatches, ActivationBytes: 20_000, Ring: true}, s.stages[:stages])
		s.wantAll(1.3 * microbatches / 14 * 4 / 3) // a loss takes a third as long as the other passes
		losses := map[uint64]int{}
		for microbatch := range uint64(microbatches) {
			losses[s.counted[[3]uint64{s.plan, uint64(stages), microbatch}]]++
		}
		if fast, slow := s.stages[0][0], s.stages[0][3]; losses[0] > 0 || losses[fast.id] < 4*losses[slow.id] {
			t.Errorf("%d stages: the losses by peer are %v", stages, losses)
		}
	}
}

func TestNoFaultInARingCostsMoreThanTimeAndMicrobatches(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := story(t, seed)
			s.settings.Ring = true
			if s.run(); len(s.counted) == 0 {
				t.Error("nothing was ever finished")
			}
		})
	}
}

// withLeads is an uneven swarm whose second fastest peers are to be done five seconds before their stages.
func withLeads(t testing.TB) *swarm {
	return uneven(t, func(p *peer) {
		if p.computeS == 0.25 {
			p.leadS = 5
		}
	})
}

func TestAPeerWithALeadIsDoneThatMuchSooner(t *testing.T) {
	s := withLeads(t)
	began, doneS := s.now, map[*peer]float64{}
	for _, p := range s.peers {
		s.every(p, 100*time.Millisecond, func() {
			if !p.station.IsOver(1) {
				doneS[p] = s.now.Sub(began).Seconds()
			}
		})
	}
	s.wantAll(22)
	for _, stage := range s.stages {
		if leadS := doneS[stage[0]] - doneS[stage[1]]; leadS < 5 || leadS > 10 || stage[1].finished < 20 {
			t.Errorf("it finished %d microbatches, %.1f s before its stage", stage[1].finished, leadS)
		}
	}
}

func TestAStageThatHasOnlyReleasedPeersLeftEndsTheStep(t *testing.T) {
	s := withLeads(t)
	released := s.stages[1][1]
	s.every(released, time.Second, func() {
		for _, p := range s.stages[1] {
			p.dead = p != released && released.station.Course().GetReleased()
		}
	})
	if tookS := s.run(); tookS > 25 || !s.stages[1][0].dead {
		t.Errorf("the step took %.1f s", tookS)
	}
}

// lopsided has a last stage of one slow peer and one that is fifty times as fast, whose trainer is late.
func lopsided(t testing.TB, late time.Duration) *swarm {
	s := newSwarm(t, &pb.Pipeline{Microbatches: microbatches, ActivationBytes: 1000}, [][]*peer{
		{{up: 1e7, down: 1e7, computeS: 0.01}},
		{{up: 1e7, down: 1e7, computeS: 0.5}, {up: 1e7, down: 1e7, computeS: 0.01}},
	})
	s.stages[1][1].trainerAt = s.now.Add(late)
	return s
}

func TestALateTrainersShareDoesNotPileUpOnASlowPeer(t *testing.T) {
	s := lopsided(t, 1500*time.Millisecond)
	s.wantAll(10)
}

func TestAPeerThatHoldsMoreThanItsShareIsWaitedFor(t *testing.T) {
	s := lopsided(t, 0)
	slow, fast := s.stages[1][0], s.stages[1][1]
	s.drops = func(from, to *peer) bool { return from == fast || to == fast } // the dealer still counts on it
	if s.wantAll(110); slow.finished != microbatches {
		t.Errorf("the slow peer finished %d", slow.finished)
	}
}

func TestATrainerThatHangsIsNotWaitedFor(t *testing.T) {
	s := uneven(t)
	s.after(3*time.Second, func() { s.stages[1][1].computeS = 1e6 })
	if tookS := s.run(); tookS > 60 || slices.Min(s.finished()) < microbatches*3/4 {
		t.Errorf("the stages finished %v in %.1f s", s.finished(), tookS)
	}
}

// even has three stages of peers that are all alike.
func even(t testing.TB, settings *pb.Pipeline, size int, like peer) *swarm {
	stages := make([][]*peer, 3)
	for stage := range stages {
		for range size {
			stages[stage] = append(stages[stage], new(like))
		}
	}
	return newSwarm(t, settings, stages)
}

func TestAHangBuysNoTime(t *testing.T) {
	hiccup := func(sender int) func(*swarm) {
		return func(s *swarm) {
			p, from := s.stages[0][sender], s.now.Add(time.Minute)
			s.drops = func(a, b *peer) bool {
				return (a == p || b == p) && s.now.After(from) && s.now.Sub(from) < 2*time.Second
			}
		}
	}
	for name, prepare := range map[string]func(*swarm){
		"with equal shares": func(s *swarm) { s.settings.EqualMicrobatches = true },
		"as the only worker of its stage": func(s *swarm) {
			for _, p := range []*peer{s.stages[1][0], s.stages[1][2]} {
				p.trainerAt = s.now.Add(time.Hour)
				p.station.Trial(0)
			}
		},
		"with a hiccup at its first sender":  hiccup(0),
		"with a hiccup at its second sender": hiccup(1),
		"with a hiccup at its third sender":  hiccup(2),
	} {
		t.Run(name, func(t *testing.T) {
			s := even(t, &pb.Pipeline{Microbatches: microbatches, ActivationBytes: 20_000}, 3, peer{up: 1e6, down: 4e6, computeS: 1})
			prepare(s)
			s.after(3*time.Second, func() { s.stages[1][1].computeS = 1e8 })
			if tookS := s.run(); tookS > 180 { // two peers need 100 s for all
				t.Errorf("the stages finished %v in %.0f s", s.finished(), tookS)
			}
		})
	}
}

func TestTheDealerNamesTheStageThatHangs(t *testing.T) {
	s, named := even(t, &pb.Pipeline{Microbatches: microbatches, ActivationBytes: 1000}, 1, peer{up: 1e6, down: 4e6, computeS: 1}), [3]bool{}
	s.after(3*time.Second, func() { s.stages[1][0].computeS = 1e8 })
	s.every(s.stages[0][0], time.Second, func() {
		for stage := range named {
			named[stage] = named[stage] || s.dealer.IsHeldUpBy(stage)
		}
	})
	if s.run(); named != [3]bool{1: true} {
		t.Errorf("it named %v", named)
	}
}

func TestNoClaimOfSlownessHoldsAStepForMoreThanTenDeadlines(t *testing.T) {
	s := even(t, &pb.Pipeline{Microbatches: 12, ActivationBytes: 1000}, 1, peer{up: 1e6, down: 4e6, computeS: 0.1})
	s.stages[1][0].computeS = 1e6
	s.stages[1][0].station.Trial(seconds(1e6))
	if tookS := s.run(); tookS > 11*deadline.Seconds() {
		t.Errorf("it took %.0f s", tookS)
	}
}

func TestAPeerOfUnknownSpeedIsNotDealtTheWholeStep(t *testing.T) {
	const step = 31
	for name, forget := range map[string]func(*peer){
		"it sent no trial": func(p *peer) {
			p.station = station.New(p.id, p.life)
			p.station.Measure(&pb.Estimate{Up: 1e9, Down: 1e9})
		},
		"it has had no task for many steps": func(p *peer) {
			for earlier := uint64(1); earlier < step; earlier++ {
				p.station.Follow(time.Time{}, &pb.Course{Step: earlier, Stages: 3, Pipeline: &pb.Pipeline{Microbatches: 1}})
				p.shift = p.station.Open()
				p.shift.Sit(time.Time{}, station.Sitter{HasState: true})
				p.shift.Rise()
			}
		},
	} {
		s := even(t, &pb.Pipeline{Microbatches: microbatches, ActivationBytes: 1000}, 12, peer{up: 1e9, down: 1e9, computeS: 3})
		s.step, s.dealer.Step = step, step
		forget(s.stages[0][0])
		if s.wantAll(80); s.stages[0][0].finished > microbatches/8 {
			t.Errorf("%s, and it finished %d", name, s.stages[0][0].finished)
		}
	}
}

func TestAPeerThatIsExcusedInMidStepTakesNoMore(t *testing.T) {
	s := uneven(t)
	p, had := s.stages[1][0], uint32(0)
	s.after(2*time.Second, func() { p.excused = true })
	s.after(4*time.Second, func() { had = s.describe(p).Shift.Load.Taken })
	if s.wantAll(45); p.finished > int(had) {
		t.Errorf("it had %d microbatches, and finished %d", had, p.finished)
	}
}

func TestAPeerThatIsExcusedBetweenStepsIsNobodysNeighbour(t *testing.T) {
	now, stages := time.Unix(1e6, 0), make([][]dealer.Peer, 3)
	for id := range uint64(24) {
		stages[id%3] = append(stages[id%3], dealer.Peer{ID: id + 1, Life: 1, Address: "open", Link: 1e7, Present: true, Shift: &pb.Shift{ComputeS: 1}})
	}
	first := dealer.New(dealer.Config{Pipeline: &pb.Pipeline{Microbatches: 100}, Key: pipeline.Key{Plan: 1, Step: 1}, Deadline: deadline})
	first.Tick(now, stages, true)
	stages[1][0].Excused = true
	second := dealer.New(dealer.Config{Pipeline: first.Pipeline, Key: pipeline.Key{Plan: 1, Step: 2}, Deadline: deadline, Previous: first})
	second.Tick(now, stages, true)
	for _, p := range stages[0] {
		if slices.ContainsFunc(second.Course(p.ID).After, func(n *pb.Course_Neighbour) bool { return n.Id == stages[1][0].ID }) {
			t.Errorf("peer %d is told to send it microbatches", p.ID)
		}
	}
}

func TestASlowRelayCostsTimeButNoMicrobatches(t *testing.T) {
	const mbit, count, sizeBytes = 125e3, 16, 4_000_000
	stages := make([][]*peer, 3)
	for stage := range stages {
		for range 2 {
			stages[stage] = append(stages[stage], &peer{up: 50 * mbit, down: 100 * mbit, computeS: 0.2, natted: true})
		}
	}
	stages[2][0].natted, stages[2][0].up = false, 10*mbit
	s := newSwarm(t, &pb.Pipeline{Microbatches: count, ActivationBytes: sizeBytes}, stages)
	s.dealer.Deadline = time.Minute
	if tookS := s.run(); slices.Min(s.finished()) != count || tookS > 1.2*4*count*sizeBytes/(10*mbit) {
		t.Errorf("the stages finished %v in %.0f s", s.finished(), tookS)
	}
}

func TestAStepEndsInTimeWhenManyLeaveWhileOthersJoin(t *testing.T) {
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := even(t, &pb.Pipeline{Microbatches: microbatches, ActivationBytes: 1000}, 6, peer{up: 1e7, down: 1e7, computeS: 0.5})
		s.repeats = true
		for _, stage := range s.stages {
			stage[0].trainerAt = s.now.Add(seconds(60 * random.Float64())) // it still fetches its state
			stage[0].station = station.New(stage[0].id, stage[0].life)
			for _, i := range random.Perm(len(stage) - 1)[:2] {
				s.after(seconds(3+5*random.Float64()), func() { stage[i+1].dead = true })
			}
		}
		const threeNeedS = microbatches * 0.5 / 3
		if tookS := s.run(); tookS > threeNeedS+deadline.Seconds() || slices.Min(s.finished()) < microbatches/2 {
			t.Errorf("seed %d: the stages finished %v in %.0f s", seed, s.finished(), tookS)
		}
	}
}

// The trainer wakes when the microbatches have been given up, but in time to hand in.
// The conductor aborts such a step, so that no stage applies it.
func TestATrainerWhosePauseLeavesTheStagesWithDifferentMicrobatchesIsReported(t *testing.T) {
	s := even(t, &pb.Pipeline{Microbatches: 16, ActivationBytes: 1000}, 1, peer{up: 1e6, down: 4e6, computeS: 0.1})
	s.after(time.Second, func() { s.stages[0][0].computeS = 3.5 * deadline.Seconds() })
	s.after(2*time.Second, func() { s.stages[0][0].computeS = 0.1 })
	s.run()
	for _, p := range slices.Concat(s.stages...) {
		if shift := s.describe(p).Shift; (shift.LostAt == p.id) != (p == s.stages[0][0]) {
			t.Errorf("the stages finished %v, and peer %d reports a loss at %d", s.finished(), p.id, shift.LostAt)
		}
	}
}

// Nobody dies, so nothing may be lost, though no trainer can repeat a microbatch.
func TestAPeerThatIsBackWithinTheStepLeavesAllStagesWithTheSameMicrobatches(t *testing.T) {
	for name, strike := range map[string]func(*swarm, *peer){
		"its machine is paused": func(s *swarm, p *peer) { p.pausedUntil = s.now.Add(5 * time.Second) },
		"a path to it is cut": func(s *swarm, p *peer) {
			other, until := s.stages[0][0], s.now.Add(12*time.Second)
			s.drops = func(a, b *peer) bool {
				return s.now.Before(until) && ((a == p && b == other) || (a == other && b == p))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := uneven(t)
			s.after(5*time.Second, func() { strike(s, s.stages[1][0]) })
			s.run()
			if slices.Min(s.finished()) != microbatches {
				t.Errorf("the stages finished %v", s.finished())
			}
		})
	}
}

func TestATrainerThatIsTooSlowForItsLastBackwardPassesIsReported(t *testing.T) {
	s := even(t, &pb.Pipeline{Microbatches: 64, ActivationBytes: 1000}, 1, peer{up: 1e6, down: 4e6, computeS: 0.02})
	slow := s.stages[0][0]
	s.after(time.Second, func() { slow.computeS = deadline.Seconds() / 2 })
	s.run()
	if counts, at := s.finished(), s.describe(slow).Shift.LostAt; counts[0] == counts[1] || at != slow.id {
		t.Errorf("the stages finished %v, and it reports a loss at %d", counts, at)
	}
}

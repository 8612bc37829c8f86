package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// Each of these has a volunteer that is bad for good, of which nobody is told. The times are simulated.

// A troupe is the workers of three stages of four, by stage.
type troupe [][]*machine

// playTroupe returns the time of ten steps, after the first three. The judge holds it to Churn's rules.
func playTroupe(t *testing.T, overlap bool, scripts ...func(troupe)) time.Duration {
	t.Helper()
	const settled, timed = 3, 10
	pipeline := &pb.Pipeline{Microbatches: 100, ActivationBytes: 1024, Overlap: overlap}
	w := newScripted(Churn, stormy, 12, &pb.Settings{Stages: 3, DeadlineMs: 60_000, Values: 512, Pipeline: pipeline})
	w.judge.disturbances, w.judge.weather = []span{{0, w.calmAt}}, []span{{0, w.calmAt}}
	w.dealsLong = true
	for _, m := range w.machines {
		m.computeTakes, m.delay, m.up.rate, m.down.rate = 200*time.Millisecond, 10*time.Millisecond, 20e3, 100e3
		m.peer.station.Trial(m.computeTakes)
	}
	reach := func(step uint64) time.Duration {
		for w.ledger.lastStep(0) < step {
			if broken := w.play(w.now + 100*time.Millisecond); broken != nil || w.now > w.calmAt/2 {
				t.Fatalf("in step %d: %v", w.ledger.openStep(0), broken)
			}
		}
		return w.now
	}
	if *tells {
		w.transcript = t.Output()
	}
	w.play(warmUp)
	workers := make(troupe, 3)
	for stage := range workers {
		for _, id := range w.ledger.placed(stage, 1) {
			workers[stage] = append(workers[stage], w.byID[id])
		}
	}
	for _, script := range scripts {
		script(workers)
	}
	w.openRound()
	began := reach(settled)
	took := reach(settled+timed) - began
	if w.judge.lostTime != nil || len(scripts) == 0 && w.tally.Repaired > 0 {
		t.Fatalf("%v, with %+v", w.judge.lostTime, w.tally.PipelineTally)
	}
	return took
}

func slower(m *machine, times time.Duration) { m.computeTakes *= times }

func TestOneBadVolunteerCostsLittleMoreThanItsShare(t *testing.T) {
	t.Parallel()
	calms := map[bool]time.Duration{true: playTroupe(t, true)}
	if *seeds > usualSeeds {
		calms[false] = playTroupe(t, false)
	}
	for name, c := range map[string]struct {
		script func(troupe)
		most   float64 // times the calm step. Without the volunteer it would be 1.33.
	}{
		"a trainer 4 times slower":    {func(s troupe) { slower(s[1][1], 4) }, 1.6},
		"a trainer 100 times slower":  {func(s troupe) { slower(s[1][1], 100) }, 2},
		"an uplink 4 times slower":    {func(s troupe) { s[1][1].up.rate /= 4 }, 1.6},
		"an uplink 10 times slower":   {func(s troupe) { s[1][1].up.rate /= 10 }, 2},
		"out of memory":               {func(s troupe) { s[1][1].habits.losesUntil = never }, 2},
		"sends only NaNs":             {func(s troupe) { s[1][1].habits.poisonsUntil = never }, 2},
		"a hang with an open sum":     {func(s troupe) { s[1][1].w.after(33*time.Second, func() { s[1][1].habits.hungUntil = never }) }, 1.6},
		"cut off from two neighbours": {func(s troupe) { part(s[1][1], s[0][:2]...) }, 2},

		"a first stage's trainer 10 times slower": {func(s troupe) { slower(s[0][1], 10) }, 3},
		"a last stage's uplink 10 times slower":   {func(s troupe) { s[2][1].up.rate /= 10 }, 3},
		"such an uplink falls 20 times in a step": {func(s troupe) { s[2][1].w.after(33*time.Second, func() { s[2][1].up.rate /= 20 }) }, 1.6},
		"two are out of memory":                   {func(s troupe) { s[1][1].habits.losesUntil, s[1][2].habits.losesUntil = never, never }, 3},
		"one calls all its inputs bad":            {func(s troupe) { s[1][1].habits.rejectsUntil = never }, 3},
		"the fastest is out of memory":            {func(s troupe) { s[1][1].habits.losesUntil, s[1][1].computeTakes = never, 40*time.Millisecond }, 3},
		"the fastest calls all its inputs bad":    {func(s troupe) { s[1][1].habits.rejectsUntil, s[1][1].computeTakes = never, 40*time.Millisecond }, 3},
	} {
		for overlap, calm := range calms {
			t.Run(fmt.Sprint(name, ", overlap ", overlap), func(t *testing.T) {
				t.Parallel()
				times := float64(playTroupe(t, overlap, c.script)) / float64(calm)
				if t.Logf("%.2f times the calm %v", times, calm); times > c.most {
					t.Errorf("that is over %v", c.most)
				}
			})
		}
	}
}

func TestAWorkerOnATrickleOfADownlinkCostsLittleMoreThanItsShare(t *testing.T) {
	t.Parallel()
	calm := playTroupe(t, true)
	times := float64(playTroupe(t, true, func(s troupe) { s[1][1].down.rate /= 50 })) / float64(calm)
	if t.Logf("steps take %.2f times the calm ones", times); times > 3 {
		t.Error("that is over 3")
	}
}

func part(m *machine, others ...*machine) {
	for _, other := range others {
		m.w.cutUntil[m.index][other.index], m.w.cutUntil[other.index][m.index] = never, never
	}
}

func TestAStageWhoseTrainersAllPauseIsWaitedFor(t *testing.T) {
	t.Parallel()
	for _, lag := range []time.Duration{0, 100 * time.Millisecond, time.Second} {
		playTroupe(t, true, func(s troupe) {
			for i, m := range s[1] {
				m.w.after(31*time.Second+time.Duration(i)*lag, func() { hang(m.w, m, m.w.now+15*time.Second) })
			}
		})
	}
}

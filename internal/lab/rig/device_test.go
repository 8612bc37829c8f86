package rig

import (
	"context"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/cast"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/trainer"
)

// newModel is of a trainee of speed 2, whose passes take 1 s forward and 2 s backward, and whose update takes 4 s.
func newModel(ctx context.Context, graphs *int) *stageModel {
	s := &scenario.Scenario{Work: scenario.Work{Stages: 1, ComputeS: 6, UpdateS: 8, Graphs: graphs}}
	r := &Rig{Config: Config{Scenario: s, Cast: cast.Cast{{Peer: scenario.Peer{Compute: 2}}}}}
	return &stageModel{trainee: &trainee{rig: r, ctx: ctx}, request: ctx, kept: map[uint64]bool{}, lost: map[uint64]bool{}, draws: map[uint64]draws{}}
}

func (m *stageModel) passes(event string, microbatches ...uint64) {
	for _, microbatch := range microbatches {
		m.pass(event, trainer.Task{Output: func(bytes int) []byte { return make([]byte, bytes) }, Microbatch: microbatch}, nil)
	}
}

func wantNear(t *testing.T, what string, got, want float64) {
	t.Helper()
	if math.Abs(got-want) > 0.011 {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func TestAMicrobatchWithoutAGraphTakesAThirdMoreAndIsNotRedone(t *testing.T) {
	for graphs, wantS := range map[*int]float64{nil: 12, new(3): 12, new(2): 13, new(0): 16} {
		synctest.Test(t, func(t *testing.T) {
			m, began := newModel(t.Context(), graphs), time.Now()
			m.passes(trainer.EventForward, 0, 1, 2)
			m.passes(trainer.EventBackward, 0)
			m.passes(trainer.EventForward, 3) // which takes the place of the first
			m.passes(trainer.EventBackward, 1, 2, 3)
			wantNear(t, "seconds", time.Since(began).Seconds(), wantS)
			wantNear(t, "microbatches", m.Computed, 4)
		})
	}
}

func TestAnUpdateKeepsPassesOffTheDevice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, began, done := newModel(t.Context(), nil), time.Now(), make(chan struct{})
		go func() {
			defer close(done)
			m.update()
		}()
		if synctest.Wait(); m.device.TryLock() {
			t.Error("a pass could begin")
		}
		<-done
		wantNear(t, "seconds", time.Since(began).Seconds(), 4)
	})
}

func TestAFreezeStopsAPassHalfway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, began := newModel(t.Context(), nil), time.Now()
		freeze := cast.Strike{ID: 1, Fault: scenario.Fault{Do: scenario.Freeze}, Hit: []int{0}}
		time.AfterFunc(499*time.Millisecond, func() { _ = m.rig.strike(freeze) })
		time.AfterFunc(10500*time.Millisecond, func() { _ = m.rig.undo(freeze) })
		m.passes(trainer.EventForward, 0)
		wantNear(t, "seconds", time.Since(began).Seconds(), 11)
	})
}

func TestAPassThatIsCutShortIsComputedButNotFinished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2010*time.Millisecond)
		defer cancel()
		m := newModel(ctx, nil)
		m.passes(trainer.EventForward, 0)
		m.passes(trainer.EventBackward, 0)
		m.passes(trainer.EventForward, 1)
		if wantNear(t, "microbatches", m.Computed, 2.0/3); len(m.Backward) > 0 {
			t.Errorf("it finished %v", m.Backward)
		}
	})
}

package endtoend_test

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/trainer"
)

func TestASaveWithoutASketchIsRefusedInAStageThatHasThem(t *testing.T) {
	s := newSwarm(t, oneGroup)
	ada := s.add(1)[0]
	s.settle()
	sketch, weights := []trainer.SketchPart{{Name: "weights", Values: []float32{1}}}, filepath.Join(s.dir, "weights")
	ada.State, ada.Sketch = &trainer.State{}, sketch
	receipt, _ := s.wantCommit([]*handIn{s.handIn(ada, 1, gradient(), 1)})
	testkit.Check(t, os.WriteFile(weights, []byte("any bytes"), 0o600))

	client, refusal := ada.holding(1, receipt.History), &trainer.Error{}
	if err := client.Save(s.ctx, weights); !errors.As(err, &refusal) || refusal.Code != trainer.CodeBadInput {
		t.Errorf("without a sketch, the save ends with %v", err)
	}
	client.Sketch = sketch
	testkit.Check(t, client.Save(s.ctx, weights))
}

func TestAStepAbortsIfAReplicaWithOtherWeightsDoesMicrobatchesAndHandsNothingIn(t *testing.T) {
	s := newSwarm(t, oneGroup, twoStages, func(settings *pb.Settings) { settings.DeadlineMs = 3000 })
	s.addStages()
	var astray *volunteer
	var trainers sync.WaitGroup
	for _, v := range s.volunteers {
		stage := testkit.Must(v.Status(s.ctx)).Stage
		v.State, v.Sketch = &trainer.State{Stage: stage}, []trainer.SketchPart{{Name: "weights", Values: []float32{1}}}
		if astray == nil && stage == 1 && v.config.StageMemoryBytes == 0 {
			astray, v.Sketch[0].Values[0] = v, 2
		}
	}
	for _, v := range s.volunteers {
		trainers.Go(func() {
			tally, err := v.Pipeline(s.ctx, 1, func(string, trainer.Task, []byte) []byte { return []byte{1} })
			if err != nil {
				t.Errorf("%s: %v", v.config.Name, err)
			} else if v != astray {
				h := s.handIn(v, 1, gradient(), float64(tally.Finished))
				if <-h.answered; h.reply.Receipt == nil || h.reply.Receipt.Aborted == "" {
					t.Errorf("%s is told %+v, %v", v.config.Name, h.reply.Receipt, h.err)
				}
			}
		})
	}
	trainers.Wait()
}

func TestATrainerThatShowsNoSketchGetsNoMicrobatchesOnceItsStageHasOne(t *testing.T) {
	s := newSwarm(t, oneGroup, func(s *pb.Settings) { s.Pipeline = &pb.Pipeline{Microbatches: 4, ActivationBytes: 100} })
	volunteers := s.add(2)
	s.settle()
	pass := func(string, trainer.Task, []byte) []byte { return nil }
	var trainers sync.WaitGroup
	for _, v := range volunteers {
		v.State, v.Sketch = &trainer.State{}, []trainer.SketchPart{{Name: "weights", Values: []float32{1}}}
		trainers.Go(func() {
			h := s.handIn(v, 1, gradient(), float64(testkit.Must(v.Pipeline(s.ctx, 1, pass)).Finished))
			if <-h.answered; h.err != nil {
				t.Errorf("%s: %v", v.config.Name, h.err)
			}
		})
	}
	trainers.Wait()
	v := volunteers[0]
	v.State, v.Sketch = &trainer.State{Step: 1}, nil
	_, err := v.Pipeline(s.ctx, 2, pass)
	s.wantAdvice(err, "sketches", "with `pipeline` too")
}

package endtoend_test

import (
	"math"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/trainer"
)

// work has every trainer do a step's microbatches, and returns how many each finished.
func (s *swarm) work(step uint64) []float64 {
	var trainers sync.WaitGroup
	finished := make([]float64, len(s.volunteers))
	for i, v := range s.volunteers {
		trainers.Go(func() {
			tally, err := v.Pipeline(s.ctx, step, func(string, trainer.Task, []byte) []byte { return nil })
			if finished[i] = float64(tally.Finished); err != nil {
				s.Errorf("%s, step %d: %v", v.config.Name, step, err)
			}
		})
	}
	trainers.Wait()
	return finished
}

func TestWorkAheadOfAnAbortIsRefusedAndDoneAgain(t *testing.T) {
	s := newSwarm(t, oneGroup, func(s *pb.Settings) {
		s.Pipeline = &pb.Pipeline{Microbatches: microbatches, ActivationBytes: 100, Overlap: true}
	})
	v := s.add(1)[0]
	s.settle()
	s.wantAverage(s.handIn(v, 1, gradient(), s.work(1)[0]))
	var passes atomic.Int32
	voided := make(chan error, 1)
	go func() {
		_, err := v.Pipeline(s.ctx, 3, func(string, trainer.Task, []byte) []byte { passes.Add(1); return nil })
		voided <- err
	}()
	weight := s.work(2)[0]
	testkit.Eventually(s, "all of step 3 done", func() bool { return passes.Load() == 2*microbatches })

	spoilt := gradient()
	spoilt[0] = float32(math.NaN())
	<-s.handIn(v, 2, spoilt, weight).answered
	if reply, _ := v.Result(s.ctx, 2); reply.Receipt == nil || reply.Receipt.Aborted == "" {
		t.Fatalf("step 2 must abort, but got %+v", reply)
	}

	s.wantAdvice(<-voided, "done anew", "throw its gradient away")
	s.wantRefusal(s.handIn(v, 3, gradient(), microbatches), trainer.CodeStale, "done anew", "throw its gradient away")
	s.wantAverage(s.handIn(v, 3, gradient(), s.work(3)[0]))
}

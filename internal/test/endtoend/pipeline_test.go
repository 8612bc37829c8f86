package endtoend_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/storage/quota"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/trainer"
)

const microbatches = 24

func twoStages(s *pb.Settings) {
	s.Stages, s.Pipeline = 2, &pb.Pipeline{Microbatches: microbatches, ActivationBytes: 100}
}

// addStages starts two peers for each of two stages, and one that is too small for either.
func (s *swarm) addStages() {
	s.add(4)
	s.add(1, func(c *peer.Config) { c.StageMemoryBytes = values })
	testkit.Eventually(s, "one plan for all", func() bool {
		sizes, plans := map[int]int{}, map[uint64]bool{}
		for _, v := range s.volunteers {
			status, err := v.Status(s.ctx)
			if v.id = status.ID; err != nil || !status.Joined || !status.Reachable {
				return false
			}
			sizes[status.Stage], plans[status.Plan] = status.StagePeers, true
		}
		return len(plans) == 1 && sizes[0]+sizes[1] == len(s.volunteers)
	})
}

func (s *swarm) awaitStages(count int) {
	testkit.Eventually(s, "a peer in each stage", func() bool {
		stages := map[int]bool{}
		for _, v := range s.volunteers {
			if status, err := v.Status(s.ctx); err == nil && status.Joined && status.Reachable {
				stages[status.Stage] = true
			}
		}
		return len(stages) == count
	})
}

func TestMicrobatchesGoThroughAndWeighTheAverage(t *testing.T) {
	s := newSwarm(t, oneGroup, twoStages)
	s.addStages()
	for step := uint64(1); step <= 2; step++ {
		var mu sync.Mutex
		var trainers sync.WaitGroup
		var finished [2][]uint64
		var handIns [2][]*handIn
		for _, v := range s.volunteers {
			pass := func(event string, task trainer.Task, input []byte) []byte {
				time.Sleep(time.Millisecond)
				message := fmt.Sprint(event, step, task.Microbatch)
				if (event == trainer.EventForward) == (task.Stage == 1) && string(input) != message {
					t.Errorf("got %q, want %q", input, message)
				}
				mu.Lock()
				defer mu.Unlock()
				if event == trainer.EventBackward {
					finished[task.Stage] = append(finished[task.Stage], task.Microbatch)
				}
				return []byte(message)
			}
			trainers.Go(func() {
				tally, err := v.Pipeline(s.ctx, step, pass)
				if err != nil || len(tally.Lost) > 0 || (v.config.StageMemoryBytes > 0 && tally.Finished > 0) {
					t.Errorf("%s: %+v, %v", v.config.Name, tally, err)
				}
				if status, _ := v.Status(s.ctx); strings.Contains(status.Unfit, "MB of memory") != (v.config.StageMemoryBytes > 0) {
					t.Errorf("%s is told %q", v.config.Name, status.Unfit)
				}
				h := s.handIn(v, step, gradient(), float64(tally.Finished))
				<-h.answered
				mu.Lock()
				defer mu.Unlock()
				if h.err != nil {
					t.Errorf("%s: %v", v.config.Name, h.err)
				} else {
					handIns[h.reply.Receipt.Stage] = append(handIns[h.reply.Receipt.Stage], h)
				}
			})
		}
		trainers.Wait()
		if t.Failed() {
			return // a stage may have no hand-ins to check
		}
		for stage, numbers := range finished {
			if slices.Sort(numbers); len(numbers) != microbatches || len(slices.Compact(numbers)) != microbatches {
				t.Fatalf("stage %d finished %v", stage, numbers)
			}
			s.wantAverage(handIns[stage]...)
		}
	}
}

func TestAnAnswerThatIsTooLongIsRefused(t *testing.T) {
	s := newSwarm(t, oneGroup, func(s *pb.Settings) { s.Pipeline = &pb.Pipeline{Microbatches: 1, ActivationBytes: 100} })
	v := s.add(1)[0]
	s.settle()
	_, err := v.Pipeline(s.ctx, 1, func(string, trainer.Task, []byte) []byte { return make([]byte, 101) })
	s.wantAdvice(err, "at most 100", "docs/local-api.md")
}

func TestARunThatOnlyAveragesHasNoPipeline(t *testing.T) {
	s := newSwarm(t, oneGroup)
	v := s.add(1)[0]
	s.settle()
	_, err := v.Pipeline(s.ctx, 1, func(string, trainer.Task, []byte) []byte { return nil })
	s.wantAdvice(err, "no microbatches", "--microbatches")
}

func TestParcelsBeyondAPeersMemoryAreKeptOnItsDiskUntilTheCommit(t *testing.T) {
	const parcelBytes = 1 << 18
	s := newSwarm(t, oneGroup, func(s *pb.Settings) {
		s.Stages, s.Pipeline = 2, &pb.Pipeline{Microbatches: microbatches, ActivationBytes: parcelBytes}
	})
	s.add(2, func(c *peer.Config) { c.MemoryBytes = 12 * parcelBytes })
	s.awaitStages(2)
	var trainers sync.WaitGroup
	for _, v := range s.volunteers {
		trainers.Go(func() {
			if _, err := v.Pipeline(s.ctx, 1, func(string, trainer.Task, []byte) []byte { return make([]byte, parcelBytes) }); err != nil {
				t.Error(err)
			}
		})
	}
	trainers.Wait()
	keepers := func() (count int) {
		for _, v := range s.volunteers {
			if quota.Used(filepath.Join(v.config.Dir, "results")) >= microbatches/2*parcelBytes {
				count++
			}
		}
		return count
	}
	testkit.Eventually(s, "both to keep their parcels", func() bool { return keepers() == 2 })
	for _, v := range s.volunteers {
		s.handIn(v, 1, gradient(), microbatches)
	}
	testkit.Eventually(s, "both to drop them", func() bool { return keepers() == 0 })
}

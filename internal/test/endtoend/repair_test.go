package endtoend_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/volunteer/team"
	"github.com/commonweal/swarmweave/trainer"
)

// gradientOf is a microbatch's in any stage. The mean of a step's is exact only if each counts once.
func gradientOf(microbatch uint64, value int) float64 {
	if uint64(value)%microbatches == microbatch {
		return microbatches
	}
	return 0
}

// A contributor is a trainer that hands in whenever it is asked.
type contributor struct {
	trainer.Client
	// before comes before each pass, and given after each contribution. Either may be nil.
	before func(event string, task trainer.Task)
	given  func()
}

// contribute does step 1, and checks its average.
func (s *swarm) contribute(ctx context.Context, c contributor) (*trainer.Receipt, error) {
	var summed []uint64
	var refusal error
	c.State, c.Contributes = &trainer.State{Stage: testkit.Must(c.Status(ctx)).Stage}, true
	plain := c.Client
	c.OnEvent = func(event trainer.Reply) {
		if event.Event != trainer.EventContribute {
			return
		}
		if event.Tally.Finished != len(summed) {
			s.Errorf("a sum of %v has the tally %+v", summed, event.Tally)
		}
		_, err := plain.Contribute(ctx, 1, event.Serial, s.meanOf(summed), float64(len(summed)))
		if summed, refusal = nil, errors.Join(refusal, err); c.given != nil {
			c.given()
		}
	}
	_, err := c.Pipeline(ctx, 1, func(event string, task trainer.Task, _ []byte) []byte {
		if c.before != nil {
			c.before(event, task)
		}
		if task.Repeatable(); event == trainer.EventBackward && !task.Repeat {
			summed = append(summed, task.Microbatch)
		}
		return []byte{1}
	})
	if err = errors.Join(err, refusal); err != nil {
		return nil, err
	}
	reply, err := plain.Result(ctx, 1)
	if err != nil {
		return nil, err
	}
	average := make([]float32, values)
	testkit.Must(binary.Decode(testkit.Must(os.ReadFile(reply.Result)), binary.LittleEndian, average))
	if i := slices.IndexFunc(average, func(value float32) bool { return math.Abs(float64(value)-1) > 1e-5 }); i >= 0 {
		s.Errorf("microbatch %d counts %v times in %+v", i%microbatches, average[i], reply.Receipt)
	}
	return reply.Receipt, nil
}

func (s *swarm) meanOf(summed []uint64) (path string) {
	mean := make([]float32, values)
	for i := range mean {
		for _, microbatch := range summed {
			mean[i] += float32(gradientOf(microbatch, i) / float64(len(summed)))
		}
	}
	input := testkit.Must(os.CreateTemp(s.dir, "input-"))
	defer input.Close()
	testkit.Must(input.Write(encode(mean)))
	return input.Name()
}

// lastStage starts two stages, and returns two peers of the last that can work.
func (s *swarm) lastStage() (first, second *volunteer) {
	s.addStages()
	last := slices.DeleteFunc(slices.Clone(s.volunteers), func(v *volunteer) bool {
		return testkit.Must(v.Status(s.ctx)).Stage != 1 || v.config.StageMemoryBytes > 0
	})
	return last[0], last[1]
}

// trainAll runs the trainers of all peers but some, and returns a wait for them.
func (s *swarm) trainAll(but ...*volunteer) (wait func()) {
	var trainers sync.WaitGroup
	for _, v := range s.volunteers {
		if !slices.Contains(but, v) {
			trainers.Go(func() {
				if _, err := s.contribute(s.ctx, contributor{Client: v.Client}); err != nil {
					s.Errorf("%s: %v", v.config.Name, err)
				}
			})
		}
	}
	return trainers.Wait
}

// holdBack is a trainer that stops at its second backward pass, tells that it has, and waits to be let go.
func holdBack(v *volunteer) (c contributor, stopped <-chan struct{}, letGo func()) {
	stop, goOn, passes := make(chan struct{}), make(chan struct{}), 0
	return contributor{Client: v.Client, before: func(event string, _ trainer.Task) {
		if event != trainer.EventBackward {
			return
		}
		if passes++; passes == 2 {
			close(stop)
			<-goOn
		}
	}}, stop, sync.OnceFunc(func() { close(goOn) })
}

func TestWhoeverHasContributedStandsInForATrainerThatIsLost(t *testing.T) {
	for name, trainers := range map[string]int{"alone": 1, "a team": 3} {
		t.Run(name, func(t *testing.T) {
			if team.Check(trainers) != nil {
				t.Skip("this system has no teams")
			}
			s := newSwarm(t, oneGroup, twoStages)
			victim, other := s.lastStage()
			held, stopped, letGo := holdBack(victim)
			defer letGo()
			doomed, kill := context.WithCancel(s.ctx)
			defer kill()
			go func() { _, _ = s.contribute(doomed, held) }()
			done := make(chan error)
			go func() {
				done <- team.Run(s.ctx, other.config.Dir, trainers, func(ctx context.Context, _ int, dir string) error {
					client := trainer.Client{Socket: filepath.Join(dir, trainer.SocketName)}
					receipt, err := s.contribute(ctx, contributor{Client: client, given: func() { <-stopped; kill() }})
					if err == nil && (len(receipt.Repairs) != 1 || !slices.ContainsFunc(receipt.Members, func(m trainer.Member) bool { return len(m.Contributions) > 1 })) {
						t.Errorf("nobody has contributed twice: %+v", receipt)
					}
					return err
				})
			}()
			defer s.trainAll(victim, other)()
			testkit.Check(t, <-done)
		})
	}
}

func TestAPeerThatLeavesInMidStepContributesWhatItHas(t *testing.T) {
	s := newSwarm(t, oneGroup, twoStages)
	leaver, _ := s.lastStage()
	held, stopped, letGo := holdBack(leaver)
	defer letGo()
	receipts := make(chan *trainer.Receipt, 1)
	go func() {
		receipt, _ := s.contribute(s.ctx, held) // its peer may be gone before it has read the result
		receipts <- receipt
	}()
	wait := s.trainAll(leaver)
	select {
	case <-stopped:
	case <-s.ctx.Done():
		t.Fatal("the leaver was never given the pass in which it is held back")
	}
	left := make(chan struct{})
	go func() {
		leaver.stop()
		close(left)
	}()
	s.awaitLog("leaving as soon as the step")
	letGo()
	wait()
	<-left
	<-receipts
	for _, v := range s.volunteers {
		if v == leaver || testkit.Must(v.Status(s.ctx)).Stage != 1 {
			continue
		}
		receipt := testkit.Must(v.Result(s.ctx, 1)).Receipt
		i := slices.IndexFunc(receipt.Members, func(m trainer.Member) bool { return m.ID == leaver.id })
		if i < 0 || receipt.Members[i].Weight < 2 || len(receipt.Repairs) > 0 {
			t.Errorf("its two microbatches are not in %+v", receipt)
		}
	}
}

func (s *swarm) awaitLog(words string) {
	testkit.Eventually(s, words, func() bool {
		return bytes.Contains(testkit.Must(os.ReadFile(filepath.Join(s.dir, "log"))), []byte(words))
	})
}

package endtoend_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/trainer"
)

// The ledger goes back from the later of these steps to the earlier.
const forkStep, lostStep = 1, 3

// A past has the weights and the history after each step, from step 0 on.
type past []checkpoint

type checkpoint struct {
	weights []byte
	history string
}

func (c checkpoint) after(reply trainer.Reply) checkpoint {
	sum := sha256.Sum256(slices.Concat(c.weights, testkit.Must(os.ReadFile(reply.Result))))
	return checkpoint{sum[:], reply.Receipt.History}
}

// train decides steps up to the given one, and has all these peers save the state after the last.
func (s *swarm) train(p past, lastStep uint64, volunteers []*volunteer) past {
	p = slices.Clone(p)
	for step := uint64(len(p)); step <= lastStep; step++ {
		var handIns []*handIn
		for i, v := range volunteers { // the third has no vote, so the first may go on alone
			handIns = append(handIns, s.handIn(v, step, gradient(), []float64{1, 1.0 / 3, 0}[i]))
		}
		s.wantAverage(handIns...)
		p = append(p, p[step-1].after(handIns[0].reply))
	}
	input := filepath.Join(s.dir, "weights")
	testkit.Check(s, os.WriteFile(input, p[lastStep].weights, 0o600))
	for _, v := range volunteers {
		testkit.Check(s, v.holding(lastStep, p[lastStep].history).Save(s.ctx, input))
	}
	return p
}

func (v *volunteer) holding(step uint64, history string) trainer.Client {
	return trainer.Client{Socket: v.Socket, State: &trainer.State{Step: step}, History: history}
}

// wantToCatchUp follows a new trainer to the end of a past, which it must never leave, and returns the step that it loaded.
func (s *swarm) wantToCatchUp(v *volunteer, p past) (loaded uint64) {
	s.Helper()
	var have checkpoint
	for client := v.Client; ; {
		reply, err := client.CatchUp(s.ctx)
		testkit.Check(s, err)
		switch {
		case reply.Current:
			return loaded
		case reply.State == nil:
			have, client = have.after(reply), v.holding(reply.Receipt.Step, reply.Receipt.History)
		default:
			weights, _ := os.ReadFile(reply.State.Path) // step 0 has none
			have, client, loaded = checkpoint{weights, reply.History}, v.holding(reply.State.Step, reply.History), reply.State.Step
		}
		if step := client.State.Step; step >= uint64(len(p)) || !bytes.Equal(have.weights, p[step].weights) {
			s.Fatalf("%s gave its trainer a state after step %d that the ledger does not lead to", v.config.Name, step)
		}
	}
}

func (s *swarm) wantLost(remedy string, call func() (trainer.Reply, error)) {
	s.Helper()
	_, err := call()
	if refusal, ok := errors.AsType[*trainer.Error](err); !ok || refusal.Code != trainer.CodeLostHistory {
		s.Fatalf("got %v, want the code %s", err, trainer.CodeLostHistory)
	}
	s.wantAdvice(err, "lost", remedy)
}

func (s *swarm) restart(volunteers ...*volunteer) {
	for _, v := range volunteers {
		v.stop()
		s.start(v)
		testkit.Eventually(s, v.config.Name+" seated", func() bool {
			status, err := v.Status(s.ctx)
			return err == nil && status.Joined
		})
	}
}

func (s *swarm) wantSetAside(v *volunteer, weights []byte) {
	s.Helper()
	paths := testkit.Must(filepath.Glob(filepath.Join(v.config.Dir, "set-aside", "*")))
	if len(paths) != 1 || !bytes.Equal(testkit.Must(os.ReadFile(paths[0])), weights) {
		s.Fatalf("%s has set aside %v, want just the state of the lost step", v.config.Name, paths)
	}
	if !bytes.Contains(testkit.Must(os.ReadFile(filepath.Join(s.dir, "log"))), []byte(paths[0])) {
		s.Errorf("the log does not name %s", paths[0])
	}
}

// loseSteps has the ledger copied at one step, and taken back to the copy at a later one. Of three peers, one is
// restarted at once, one is away until the lost steps have been decided again, and one runs on.
func (s *swarm) loseSteps(copyLedger, goBack func()) {
	all := s.add(2)
	s.settle()
	common := s.train(past{{}}, forkStep, all)
	all = slices.Concat(all, s.add(1)) // as a founder, it would vote
	s.settle()
	prompt, absent, running := all[0], all[1], all[2]
	copyLedger()
	lost := s.train(common, lostStep, all)
	absent.stop()
	prompt.stop()
	goBack()

	s.restart(prompt)
	if loaded := s.wantToCatchUp(prompt, common); loaded != forkStep {
		s.Errorf("loaded step %d, want the state from before the fork", loaded)
	}
	s.wantSetAside(prompt, lost[lostStep].weights)
	s.wantLost("catch up with no state", func() (trainer.Reply, error) { return prompt.holding(lostStep, "").CatchUp(s.ctx) })
	s.wantLost("restart the peer", func() (trainer.Reply, error) { return running.Result(s.ctx, lostStep+1) })
	s.wantLost("restart the peer", func() (trainer.Reply, error) { return running.Result(s.ctx, lostStep) })

	present := s.train(common, lostStep+1, all[:1])
	s.restart(absent, running)
	for _, v := range all[1:] {
		s.wantToCatchUp(v, present)
		s.wantSetAside(v, lost[lostStep].weights)
	}
	survivor := prompt.holding(lostStep, lost[lostStep].history)
	s.wantLost("catch up with no state", func() (trainer.Reply, error) { return survivor.CatchUp(s.ctx) })
	s.wantLost("catch up with no state", func() (trainer.Reply, error) { return survivor.Average(s.ctx, lostStep+1, "", 0) })
}

func TestNothingOfTheStepsThatARestoreLostComesBack(t *testing.T) {
	s := newRun(t, oneGroup)
	stop, backup := s.coordinate(s.founder), filepath.Join(s.dir, "backup.zip")
	s.loseSteps(func() { testkit.Must(ledger.Backup(s.ctx, s.founder.Dir, backup)) }, func() {
		stop()
		s.founder.Dir += "-restored"
		testkit.Check(t, ledger.Restore(backup, s.founder.Dir, s.founder.Address, 1))
		s.coordinate(s.founder)
	})
}

func TestNothingOfTheStepsThatAForcedStartLostComesBack(t *testing.T) {
	s := newRun(t, oneGroup, func(settings *pb.Settings) { settings.Coordinators = 3 })
	configs := []ledger.Config{s.founder}
	for i := range 2 {
		configs = append(configs, ledger.Config{
			Dir: fmt.Sprint(s.founder.Dir, i), Address: testkit.CoordinatorAddress(t), JoinToken: s.token.Encode(), Log: s.log,
		})
	}
	var stops []func()
	start := func(configs []ledger.Config) {
		for _, config := range configs {
			stops = append(stops, s.coordinate(config))
		}
		for _, config := range configs {
			testkit.Eventually(t, config.Address+" serving", func() bool {
				_, err := os.Stat(filepath.Join(config.Dir, "coordinator.sock"))
				return err == nil
			})
		}
	}
	stopAll := func() {
		for _, stop := range stops {
			stop()
		}
	}
	start(configs)
	oldDisks := slices.Clone(configs[:2])
	s.loseSteps(func() {
		stopAll()
		for i, config := range oldDisks {
			oldDisks[i].Dir, oldDisks[i].Force = config.Dir+"-old", true
			testkit.Check(t, os.CopyFS(oldDisks[i].Dir, os.DirFS(config.Dir)))
			s.asImage(oldDisks[i])
		}
		start(configs)
	}, func() {
		stopAll()
		start(oldDisks)
	})
}

package outside_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/commonweal/swarmweave/internal/storage/safetensors"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/trainer"
)

// A learner is a trainer with a state, which follows the loop of docs/local-api.md. All its weights have one value.
type learner struct {
	*volunteer
	weight float32
	// A faulty one adds drift in each step. A forger adds lie to what it saves, under a true sketch.
	drift, lie float32
	// rounding flips the last bits of the first weight that it saves, so that its digests are its own.
	rounding     byte
	isUnsketched bool
	// loaded has the steps of the states that it has been given.
	loaded []uint64
}

// update depends on the order of the steps, and is exact for thousands of them.
func update(weight, average float32, step uint64) float32 {
	return weight + average*float32(step)
}

var learnersRecipe = trainer.Recipe{Tensors: []trainer.Tensor{{Name: "w", Shape: []uint64{values}}}, Settings: map[string]string{"lr": "1"}}

func (l *learner) move(state *trainer.State, history string, weight float32) {
	l.State, l.History, l.weight = &trainer.State{Stage: state.Stage, Step: state.Step}, history, weight
	if !l.isUnsketched {
		l.Sketch = []trainer.SketchPart{{Name: "weights", Tolerance: 1e-6, Values: []float32{weight}}}
	}
}

func (l *learner) save(ctx context.Context) error {
	data := filled(l.weight+l.lie, values)
	data[0] ^= l.rounding
	state := safetensors.File{Tensors: []safetensors.Tensor{
		{Name: "w", Type: "F32", Shape: []uint64{values}, Data: io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))},
	}}
	path := filepath.Dir(l.Socket) + "-state"
	defer os.Remove(path)
	if err := os.WriteFile(path, testkit.Must(io.ReadAll(state.Encode())), 0o600); err != nil {
		return err
	}
	return l.Save(ctx, path)
}

// lastValue is the weight of a state's file, or the value of a result's.
func lastValue(path string) float32 {
	data := testkit.Must(os.ReadFile(path))
	return math.Float32frombits(binary.LittleEndian.Uint32(data[len(data)-4:]))
}

// heed does what a reply says.
func (l *learner) heed(ctx context.Context, reply trainer.Reply) error {
	switch {
	case reply.State != nil && reply.State.Path != "":
		l.move(reply.State, reply.History, lastValue(reply.State.Path))
		l.loaded = append(l.loaded, reply.State.Step)
	case reply.State != nil:
		l.move(reply.State, reply.History, 1)
	case reply.Result != "":
		step := reply.Receipt.Step
		l.move(&trainer.State{Stage: l.State.Stage, Step: step}, reply.Receipt.History, update(l.weight, lastValue(reply.Result), step)+l.drift)
	case reply.Receipt != nil:
		l.move(&trainer.State{Stage: l.State.Stage, Step: reply.Receipt.Step}, reply.Receipt.History, l.weight)
	}
	if !reply.Save {
		return nil
	}
	err := l.save(ctx)
	if reply.State != nil {
		l.forget()
	}
	return err
}

// forget is as a restart of the trainer.
func (l *learner) forget() { l.State, l.History, l.Sketch = nil, "", nil }

// catchUp calls ask until the trainer is current.
func (l *learner) catchUp(ctx context.Context, ask func(trainer.Client, context.Context) (trainer.Reply, error)) error {
	for {
		reply, err := ask(l.Client, ctx)
		if err == nil {
			err = l.heed(ctx, reply)
		}
		if err != nil || (reply.Current && !reply.Save) {
			return err
		}
	}
}

// enlist starts a peer and its trainer, which has no state yet.
func (s *swarm) enlist(name string, value float32, flags ...string) *learner {
	l := &learner{volunteer: s.join(name, value, flags...)}
	testkit.Must(l.CheckRecipe(s.ctx, learnersRecipe))
	return l
}

// together has the learners do something at once.
func together(all []*learner, do func(*learner)) {
	var doing sync.WaitGroup
	for _, l := range all {
		doing.Go(func() { do(l) })
	}
	doing.Wait()
}

// follow brings the learners to the last step.
func (s *swarm) follow(all ...*learner) {
	s.Helper()
	together(all, func(l *learner) {
		var err error
		for s.ctx.Err() == nil {
			if err = l.catchUp(s.ctx, trainer.Client.CatchUp); err == nil && l.State.Step >= s.step {
				return
			}
			time.Sleep(100 * time.Millisecond)
		}
		s.Errorf("%s does not reach step %d: %v", l.name, s.step, err)
	})
	if s.Failed() {
		s.FailNow()
	}
}

// train has the learners do some steps, and notes what the weights should then be.
func (s *swarm) train(steps int, all ...*learner) {
	s.Helper()
	for range steps {
		s.follow(all...)
		replies := map[*learner]func() (trainer.Reply, error){}
		for _, l := range slices.Backward(all) { // a newcomer first, as no step waits for it
			replies[l] = s.handIn(l.volunteer)
		}
		var decided atomic.Pointer[trainer.Receipt]
		together(all, func(l *learner) {
			reply, err := s.awaitOutcome(l, replies[l])
			if decided.CompareAndSwap(nil, reply.Receipt); err != nil {
				return
			}
			if err := l.heed(s.ctx, reply); err != nil {
				s.Errorf("%s cannot save: %v", l.name, err)
			}
		})
		if s.step++; decided.Load() == nil {
			s.Fatalf("nobody has the receipt of step %d", s.step)
		}
		s.noteTruth(decided.Load(), all)
	}
}

// awaitOutcome hands in again as a trainer must: if it is told to ask again, or if its state has come into doubt since it
// caught up. The others wait for it.
func (s *swarm) awaitOutcome(l *learner, await func() (trainer.Reply, error)) (trainer.Reply, error) {
	for {
		reply, err := await()
		refusal, ok := errors.AsType[*trainer.Error](err)
		if err != nil {
			s.Logf("%s is told in step %d: %v", l.name, s.step+1, err)
		}
		switch {
		case ok && refusal.Code == trainer.CodeUnavailable:
			time.Sleep(100 * time.Millisecond)
		case !ok || refusal.Code != trainer.CodeStale:
			return reply, err
		case l.catchUp(s.ctx, trainer.Client.CatchUp) != nil || l.State.Step != s.step:
			return reply, err
		}
		await = s.handIn(l.volunteer)
	}
}

// noteTruth goes by the receipt and the hand-ins alone.
func (s *swarm) noteTruth(receipt *trainer.Receipt, all []*learner) {
	var sum float32
	for _, l := range all {
		if slices.ContainsFunc(receipt.Members, func(m trainer.Member) bool { return m.ID == l.id }) {
			sum += l.value
		}
	}
	s.truth[s.step] = s.truthAt(s.step - 1)
	if receipt.Aborted == "" {
		s.truth[s.step] = update(s.truth[s.step], sum/float32(len(receipt.Members)), s.step)
	}
}

func (s *swarm) truthAt(step uint64) float32 {
	if step == 0 {
		return 1
	}
	return s.truth[step]
}

// wantTrue checks the learners' weights.
func (s *swarm) wantTrue(all ...*learner) {
	s.Helper()
	for _, l := range all {
		if want := s.truthAt(s.step); l.State.Step != s.step || l.weight != want {
			s.Errorf("%s has the weight %v after step %d, want %v after step %d", l.name, l.weight, l.State.Step, want, s.step)
		}
	}
}

// wantExport checks the weights of an export, and returns what it has printed.
func (s *swarm) wantExport(step uint64, flags ...string) string {
	s.Helper()
	to := filepath.Join(s.TempDir(), "model")
	printed := s.say(append([]string{"export", "--dir=archive", to}, flags...)...)
	if got := lastValue(filepath.Join(to, "model.safetensors")); got != s.truthAt(step) || !bytes.Contains([]byte(printed), fmt.Appendf(nil, "after step %d ", step)) {
		s.Errorf("the export has the weight %v, want %v of step %d: %s", got, s.truthAt(step), step, printed)
	}
	return printed
}

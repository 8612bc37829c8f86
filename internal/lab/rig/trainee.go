package rig

import (
	"context"
	"errors"
	"math"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/cast"
	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/lab/wait"
	"github.com/commonweal/swarmweave/trainer"
)

const retryInterval = 250 * time.Millisecond

// A trainee is the lab's stand-in for a volunteer's trainer. It uses only the public local API, and it lives,
// sleeps and dies with one process of its peer.
type trainee struct {
	rig    *Rig
	host   int
	peer   cast.Host
	client trainer.Client
	ctx    context.Context
	cancel context.CancelFunc
	// life counts the restarts. Each life computes other gradients.
	life int
	// isStarter says that this life began before round 1.
	isStarter bool
	// step is the latest that it has taken part in, in this life or an earlier one.
	step     atomic.Uint64
	asked    uint64 // the latest step whose result it has asked for
	answered uint64 // the latest step in which its hand-in got the average, or an abort
	status   atomic.Pointer[trainer.Status]
	errands  sync.WaitGroup
	done     chan struct{}
	model    model
	device   device
	shifts   map[uint64]*shift // by step

	mu       sync.Mutex
	prepared map[uint64]*input // by step; nil once the trainee has ended
}

func (r *Rig) newTrainee(p, previous *process) *trainee {
	t := &trainee{
		rig: r, host: p.host, peer: r.Cast[p.host], done: make(chan struct{}), prepared: map[uint64]*input{}, shifts: map[uint64]*shift{},
		client: trainer.Client{Socket: filepath.Join(r.folder(p.host), trainer.SocketName), Checks: true},
	}
	t.client.Device, t.isStarter = &t.device, r.rounds.current().step == 0
	t.ctx, t.cancel = context.WithCancel(p.ctx)
	if previous != nil {
		t.life = previous.trainee.life + 1
		t.step.Store(previous.trainee.step.Load())
	}
	return t
}

func (t *trainee) run() {
	defer close(t.done)
	defer t.errands.Wait()
	defer t.model.saving.Wait()
	defer t.dropPrepared()
	defer t.dropWork(anyStep)
	for t.look(t.ctx) == nil {
		if !wait.For(t.ctx, wait.PollInterval) {
			return
		}
	}
	t.askForResult(t.step.Load())
	hasFirstWeights := t.rig.Scenario.Work.HasFirstWeights()
	if hasFirstWeights || t.rig.Scenario.Work.ExtraFrom > 0 {
		t.giveRecipe()
	}
	t.showSpeed()
	if hasFirstWeights {
		t.awaitFirst()
	}
	t.catchUp()
	for step := uint64(0); ; {
		round, ok := t.rig.rounds.after(t.ctx, step)
		if !ok {
			t.finish()
			return
		}
		step = round.step
		t.takePart(round)
		t.keepOwnPace(step)
		t.look(t.ctx)
	}
}

// awaitEnd also returns once the trainee only waits to be woken, which nothing will do after the last round.
func (t *trainee) awaitEnd(ctx context.Context) {
	for !t.waitsToBeWoken(ctx) {
		select {
		case <-t.done:
			return
		case <-ctx.Done():
			return
		case <-time.After(retryInterval):
		}
	}
}

func (t *trainee) waitsToBeWoken(ctx context.Context) bool {
	if !t.model.isAsking.Load() {
		return false
	}
	status := t.look(ctx)
	return status != nil && status.Idled != ""
}

// look asks for the peer's status, and remembers it for the record. It returns nil if the peer does not answer.
func (t *trainee) look(ctx context.Context) *trainer.Status {
	status, err := t.client.Status(ctx)
	if err != nil {
		return nil
	}
	t.status.Store(&status)
	return &status
}

var flawedValues = map[scenario.Flaw]float32{scenario.NaN: float32(math.NaN()), scenario.AbsurdNorm: 1e12}

// train takes part in one round, unless the next opens first. It returns the code of its last reply.
func (t *trainee) train(round round) string {
	t.step.Store(round.step)
	handIn := history.Event{Kind: history.HandIn, Step: round.step, Weight: t.peer.Weight, State: t.model.state, Diverged: t.model.diverged}
	computed, code := t.compute(round, &handIn)
	in, path := t.makeInput(round, &handIn, 0), ""
	if in != nil {
		path = in.path
	}
	round.sleep(t.ctx, scenario.Seconds(t.peer.ReadyAfterS)-time.Since(computed))
	tried := false
	suitsAnyStage := !t.hasModel() && t.rig.Scenario.Work.Microbatches == 0
	for (code != trainer.CodeStale || suitsAnyStage) && t.awake() && !round.isOver() {
		tried = true
		code = t.ask(handIn, trainer.OpAverage, func(client trainer.Client) (trainer.Reply, error) {
			client.State, client.History, client.Sketch = t.model.at, t.model.history(), t.sketch()
			if t.hasModel() { // which reads the result before the input is used again
				client.Output = path
			} else if suitsAnyStage {
				t.look(t.ctx)
				client.Stage = new(uint32(t.status.Load().Stage))
			}
			return client.Average(t.ctx, round.step, path, handIn.Weight)
		})
		if !undecided(code) && (code != trainer.CodeStale || !suitsAnyStage) {
			break
		}
		round.sleep(t.ctx, retryInterval)
	}
	t.endStep(round.step, code, in)
	if tried && code != "" && code != trainer.CodeAborted && t.rig.inForce().Sound(t.host) && t.rig.Scenario.Work.HasBarrier() {
		t.askForResult(round.step)
	}
	return code
}

// makeInput writes a hand-in's vector, as the faults have it, and completes its record. One of weight 0 needs none.
func (t *trainee) makeInput(round round, handIn *history.Event, earlier int) *input {
	flaw, vector := round.flaws[t.host], t.gradient(round.step, earlier, handIn.Microbatches)
	if handIn.Seed, handIn.Poisoned = vector.Seed, t.peer.Weight > 0 && flaw != ""; handIn.Weight == 0 {
		return nil
	}
	handIn.Gain, handIn.Spread = vector.Gain, vector.Spread
	if handIn.Boastful = t.rig.inForce().Has(t.host, scenario.Boasts); handIn.Boastful {
		handIn.Weight *= scenario.Boast
	}
	if flaw == scenario.AbsurdWeight {
		handIn.Weight = 1e15
	}
	return t.input(round.step, vector, flawedValues[flaw])
}

// endStep takes the code of a step's last reply, and the inputs that were made for it.
func (t *trainee) endStep(step uint64, code string, inputs ...*input) {
	switch code {
	case "":
		t.workAhead(step + 2)
	case trainer.CodeAborted, trainer.CodeStale:
		t.dropWork(anyStep)
	}
	for _, in := range inputs {
		if in != nil && (undecided(code) || t.contributes() && code == trainer.CodeStale) {
			in.discard()
		} else if in != nil {
			t.rig.inputs.recycle(in)
		}
	}
}

// undecided reports whether a request that ended with code should be made again.
func undecided(code string) bool {
	return code == trainer.CodeUnavailable || code == trainer.CodeWrongStep || code == history.CodeNoAnswer
}

// askForResult fetches a step's average on the side, once.
func (t *trainee) askForResult(step uint64) {
	if step <= t.asked || t.hasModel() { // which gets it by catching up
		return
	}
	if status := t.look(t.ctx); status != nil && status.Idled != "" {
		return
	}
	t.asked = step
	t.errands.Go(func() { t.awaitResult(step) })
}

// awaitResult keeps trying for a deadline.
func (t *trainee) awaitResult(step uint64) {
	giveUp := time.Now().Add(scenario.Seconds(t.rig.Scenario.Work.DeadlineS))
	for t.awake() {
		code := t.ask(history.Event{Kind: history.Query, Step: step}, trainer.OpResult,
			func(client trainer.Client) (trainer.Reply, error) { return client.Result(t.ctx, step) })
		if !undecided(code) || time.Now().After(giveUp) || !wait.For(t.ctx, 2*retryInterval) {
			return
		}
	}
}

// ask records a request, makes it, records the reply, and returns its code.
func (t *trainee) ask(request history.Event, op string, call func(trainer.Client) (trainer.Reply, error)) string {
	status := t.status.Load()
	request.Name, request.ID, request.Stage, request.Plan = t.peer.Name, status.ID, status.Stage, status.Plan
	event := history.Event{Name: request.Name, ID: request.ID, Stage: request.Stage, Step: request.Step}
	client := t.client
	client.OnEvent = func(reply trainer.Reply) {
		switch news := event; reply.Event {
		case trainer.EventAccepted:
			news.Kind, news.Seed, news.HandIn = history.Accepted, request.Seed, reply.HandIn
			t.rig.tell(news)
		case trainer.EventHolding:
			news.Kind = history.Holding
			t.rig.tell(news)
		}
	}

	t.rig.tell(request)
	reply, err := call(client)
	event.Kind, event.AtS, event.Op = history.Reply, history.NowS(), op
	event.HandIn, event.Receipt = reply.HandIn, reply.Receipt
	event.Code, event.Message = codeOf(err)
	if op == trainer.OpAverage && (event.Code == "" || event.Code == trainer.CodeAborted) {
		t.answered = request.Step
	}
	switch {
	case op == trainer.OpContribute && err == nil: // which has no outcome
		client.OnEvent(trainer.Reply{Event: trainer.EventAccepted, HandIn: reply.HandIn})
	case reply.Result == "":
		t.rig.tell(event)
	case t.hasModel():
		event.ResultHash, err = t.apply(reply)
		t.tellResult(event, err)
	default:
		t.recordResult(event, reply.Result)
	}
	if reply.Result != "" {
		t.update()
	}
	return event.Code
}

// codeOf says how a request ended, as the history has it. Success has no code.
func codeOf(err error) (code, message string) {
	if refusal, ok := errors.AsType[*trainer.Error](err); ok {
		return refusal.Code, refusal.Message
	}
	if err != nil {
		return history.CodeNoAnswer, err.Error()
	}
	return "", ""
}

// recordResult opens the result at once, as the local API asks, but hashes it on the side.
func (t *trainee) recordResult(reply history.Event, path string) {
	file, err := os.Open(path)
	t.errands.Go(func() {
		if err == nil {
			defer file.Close()
			t.rig.hashers.do(func() { reply.ResultHash, err = history.HashResult(file) })
		}
		t.tellResult(reply, err)
	})
}

func (t *trainee) tellResult(reply history.Event, unread error) {
	if unread != nil && t.ctx.Err() != nil { // the trainer died before it could read
		reply.Code, reply.Message = history.CodeNoAnswer, unread.Error()
	} else if unread != nil {
		reply.ResultHash, reply.Message = "unreadable", unread.Error()
	}
	t.rig.tell(reply)
}

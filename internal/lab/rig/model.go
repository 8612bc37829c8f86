package rig

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/wait"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/trainer"
)

// A model is a trainee's weights, in a scenario with state_mb. It is only in memory, so each life begins without.
type model struct {
	at    *trainer.State // nil until it has one
	state history.State
	// first is the history that names the first weights which it has loaded, if the ledger names any.
	first  string
	saving sync.WaitGroup // one state at a time
	// rests tells the save that may wait, if there is one, whether the run rests here.
	rests     chan bool
	appliedAt time.Time
	stepTook  time.Duration
	// After the fault skip, it leaves out its next update, and is diverged until it loads a state.
	skipsNext atomic.Bool
	diverged  bool
	// retakes counts the gradients that were computed for a stage which the peer had left.
	retakes atomic.Int64
	// isAsking holds while it waits to be told what to do with its state.
	isAsking atomic.Bool
	// keep saves the state after the last update privately. It is nil before the first.
	keep atomic.Pointer[func()]
}

// history goes with each request that names the state.
func (m *model) history() string {
	if m.at == nil || m.at.Step > 0 {
		return ""
	}
	return m.first
}

func (t *trainee) hasModel() bool { return t.rig.Scenario.Work.StateMB > 0 }

// sketch spells the state out, with no tolerance: the lab's arithmetic is exact. It is nil without a state.
func (t *trainee) sketch() []trainer.SketchPart {
	if t.model.at == nil {
		return nil
	}
	part := trainer.SketchPart{Name: "weights"}
	for rest := t.model.state; len(part.Values) < 4; rest >>= 16 {
		part.Values = append(part.Values, float32(uint16(rest)))
	}
	return []trainer.SketchPart{part}
}

// takePart trains in a round, but only on the state that the round's step needs.
func (t *trainee) takePart(round round) {
	train := t.train
	if t.contributes() {
		train = t.contributeTo
	}
	if !t.hasModel() {
		train(round)
		return
	}
	for t.catchUp() && !round.isOver() && t.model.at.Step < round.step {
		if t.model.at.Step+1 < round.step { // the peer has yet to hear of the last step's end
			round.sleep(t.ctx, wait.PollInterval)
			continue
		}
		if train(round) != trainer.CodeStale {
			t.catchUp() // so that a dropped peer uses the pause
			return
		}
		t.model.retakes.Add(1)
	}
}

// catchUp is the loop that docs/local-api.md describes. It reports false if the trainee or the run ended first.
func (t *trainee) catchUp() bool {
	for t.hasModel() && t.awake() && !t.rig.rounds.current().last {
		if reply, err := t.follow(trainer.Client.CatchUp); err != nil {
			wait.For(t.ctx, retryInterval)
		} else if reply.Current {
			return true
		}
	}
	return false
}

// finish does what a checkpoint of the last step needs of the trainee.
func (t *trainee) finish() {
	for t.model.at != nil && t.awake() {
		t.model.endWait(true)
		t.model.saving.Wait()
		if reply, err := t.follow(trainer.Client.Finish); err != nil || reply.Current && !reply.Save {
			return
		}
	}
}

// follow asks for one thing to do with its state, and does it.
func (t *trainee) follow(ask func(trainer.Client, context.Context) (trainer.Reply, error)) (trainer.Reply, error) {
	client := t.client
	client.State, client.History = t.model.at, t.model.history()
	t.model.isAsking.Store(true)
	reply, err := ask(client, t.ctx)
	t.model.isAsking.Store(false)
	switch {
	case err != nil:
	case reply.Current:
		t.saveIfAsked(reply)
	case reply.State != nil && reply.Save: // no disk has first weights any more
		t.model.saving.Wait()
		t.model.at, err = nil, t.offerFirst(reply.State.Stage)
	case reply.State != nil:
		t.load(reply)
	default:
		t.replay(reply)
	}
	return reply, err
}

func (t *trainee) stateEvent(kind history.Kind) history.Event {
	at := t.model.at
	return history.Event{Kind: kind, Name: t.peer.Name, ID: t.status.Load().ID, Stage: at.Stage, Step: at.Step, State: t.model.state}
}

func (t *trainee) load(reply trainer.Reply) {
	given := reply.State
	t.model.endWait(false)
	t.model.appliedAt = time.Now()
	t.model.saving.Wait()
	state := history.FirstState(t.rig.Scenario.Seed, given.Stage)
	if given.Path != "" {
		var err error
		if state, err = readGiven(given, t.rig.Scenario.Work.StateMB); err != nil {
			return // a newer one has replaced it
		}
	}
	if state == history.Damaged { // As a real trainer does, it refuses the file and asks again. The judge holds it against the peer.
		t.rig.tell(history.Event{Kind: history.Loaded, Name: t.peer.Name, ID: t.status.Load().ID, Stage: given.Stage, Step: given.Step, State: state})
		wait.For(t.ctx, retryInterval)
		return
	}
	t.model.at, t.model.state = &trainer.State{Stage: given.Stage, Step: given.Step}, state
	t.model.first, t.model.diverged = reply.History, false
	t.rig.tell(t.stateEvent(history.Loaded))
}

// readGiven takes a file for damaged unless it has its reply's sum.
func readGiven(given *trainer.State, stateMB float64) (history.State, error) {
	var read vector.Summer
	state, err := history.ReadState(given.Path, stateMB, &read)
	if fmt.Sprintf("%016x", read.Sum()) != given.Sum {
		state = history.Damaged
	}
	return state, err
}

// replay records a missed step as the answer to a result request, so that it is checked as one.
func (t *trainee) replay(reply trainer.Reply) {
	event := t.stateEvent(history.Reply)
	event.AtS, event.Op, event.Step, event.Receipt, event.State = history.NowS(), trainer.OpResult, reply.Receipt.Step, reply.Receipt, 0
	if reply.Result == "" {
		event.Code = trainer.CodeAborted
		t.dropWork(anyStep)
		t.model.at = &trainer.State{Stage: event.Stage, Step: event.Step}
	} else {
		var err error
		if event.ResultHash, err = t.apply(reply); err != nil {
			return
		}
	}
	t.rig.tell(event)
	if reply.Result != "" {
		t.update()
	}
}

// apply is the optimizer's step. It returns the result's hash, or an error if the result must be asked for again.
func (t *trainee) apply(reply trainer.Reply) (string, error) {
	file, err := os.Open(reply.Result)
	if err != nil {
		return "", err
	}
	defer file.Close()
	hash, err := history.HashResult(file)
	if err != nil {
		return "", err
	}
	t.model.at = &trainer.State{Stage: t.model.at.Stage, Step: t.model.at.Step + 1}
	if t.model.skipsNext.Swap(false) {
		t.model.diverged = true
	} else {
		t.model.state = t.model.state.After(hash)
	}
	t.model.endWait(false)
	t.model.stepTook, t.model.appliedAt = max(t.model.stepTook, time.Since(t.model.appliedAt)), time.Now()
	client, saved := t.saver()
	t.model.keep.Store(new(func() { _ = t.save(client.SavePrivately, saved, "kept") })) // or its next life fetches one
	t.saveIfAsked(reply)
	return hash, nil
}

// saver has what a save of the present state needs.
func (t *trainee) saver() (trainer.Client, history.Event) {
	client := t.client
	client.State, client.History, client.Sketch = t.model.at, t.model.history(), t.sketch()
	return client, t.stateEvent(history.Saved)
}

// keepState is what the Python client does when it is interrupted. It may be called from any goroutine.
func (t *trainee) keepState() {
	if keep := t.model.keep.Load(); keep != nil {
		(*keep)()
	}
}

// saveIfAsked saves beside the next step. As in the Python client, a save that may wait is made only if no step follows in three steps' time.
func (t *trainee) saveIfAsked(reply trainer.Reply) {
	if !reply.Save {
		return
	}
	t.model.endWait(false)
	t.model.saving.Wait()
	client, saved := t.saver()
	rests := make(chan bool, 2)
	if t.model.rests = rests; reply.SaveMayWait {
		time.AfterFunc(3*t.model.stepTook, func() { rests <- true })
	} else {
		t.model.endWait(true)
	}
	t.model.saving.Go(func() {
		select {
		case <-t.ctx.Done():
		case isDue := <-rests:
			if isDue {
				_ = t.save(client.Save, saved, "state") // a save may be skipped
			}
		}
	})
}

func (m *model) endWait(rests bool) {
	if m.rests != nil {
		m.rests <- rests
		m.rests = nil
	}
}

// savesAtOnce bounds the lab's memory, as many trainees may be asked in one step.
var savesAtOnce = make(chan struct{}, 16)

func (t *trainee) save(give func(ctx context.Context, path string) error, saved history.Event, name string) error {
	savesAtOnce <- struct{}{}
	defer func() { <-savesAtOnce }()
	path := filepath.Join(t.rig.inputs.folder, fmt.Sprintf("%s-%d-%d", name, t.host, t.life))
	defer os.Remove(path)
	if err := saved.State.WriteFile(path, t.rig.Scenario.Work.StateMB); err != nil {
		return err
	}
	if err := give(t.ctx, path); err != nil {
		return err
	}
	t.rig.tell(saved)
	return nil
}

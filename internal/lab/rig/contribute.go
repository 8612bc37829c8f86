package rig

import (
	"context"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/trainer"
)

// contributes reports whether the trainee hands a sum in whenever its peer asks. Any other hands in once.
func (t *trainee) contributes() bool {
	return t.rig.Scenario.Work.Microbatches > 0 && t.peer.Weight > 0 && t.peer.Trainer != scenario.Once && !t.rig.isReleased
}

// A turn is a contributing trainee's part in one step, through all its requests.
type turn struct {
	*trainee
	round  round
	inputs []*input
}

// contributeTo takes part in one round, unless the next opens first. It returns the code of its last reply.
func (t *trainee) contributeTo(round round) string {
	t.step.Store(round.step)
	turn := &turn{trainee: t, round: round}
	code := turn.try()
	for code != "" && code != trainer.CodeAborted && (code != trainer.CodeStale || !t.hasModel()) && t.awake() && !round.isOver() {
		round.sleep(t.ctx, retryInterval)
		code = turn.try()
	}
	if t.endStep(round.step, code, turn.inputs...); code == "" || code == trainer.CodeAborted {
		t.answered = round.step
	} else if t.rig.inForce().Sound(t.host) && t.rig.Scenario.Work.HasBarrier() {
		t.askForResult(round.step)
	}
	return code
}

// try makes one request for microbatches, and asks for the result after its first contribution.
func (t *turn) try() string {
	step := t.round.step
	t.beginWork(step)
	t.workAhead(step + 1)
	s := t.shifts[step]
	defer delete(t.shifts, step)

	client := t.client
	client.State, client.History, client.Sketch = t.model.at, t.model.history(), t.sketch()
	query := history.Event{Kind: history.Query, Step: step, State: t.model.state, Diverged: t.model.diverged}
	ctx, giveUp := context.WithCancel(t.ctx)
	defer giveUp()
	output, ended := make(chan string, 1), make(chan string, 1)
	go func() {
		defer close(output)
		code := t.serve(s, client, query, output)
		if ended <- code; code != "" {
			giveUp()
		}
	}()

	path, code := <-output, history.CodeNoAnswer
	if ctx.Err() == nil && t.awake() {
		code = t.ask(query, trainer.OpResult, func(asking trainer.Client) (trainer.Reply, error) {
			asking.State, asking.History, asking.Sketch = client.State, client.History, client.Sketch
			if t.hasModel() { // which reads the result before the input is used again
				asking.Output = path
			}
			return asking.Result(ctx, step)
		})
	}
	wasGivenUp := code == history.CodeNoAnswer && ctx.Err() != nil
	if code != "" && code != trainer.CodeAborted {
		s.cancel()
	}
	if failure := <-ended; wasGivenUp && failure != "" {
		return failure
	}
	return code
}

// serve hands in each sum that a request asks for, and returns the code that ends it. It tells where the first sum's file is.
func (t *turn) serve(s *shift, client trainer.Client, state history.Event, first chan<- string) string {
	for isFirst := true; ; isFirst = false {
		select {
		case worked := <-s.worked:
			return worked.Code
		case sum := <-s.sums:
			path, code := t.contribute(sum, client, state)
			if code != "" {
				s.cancel()
				<-s.worked
				return code
			}
			if isFirst {
				first <- path
			}
		}
	}
}

func (t *turn) contribute(sum history.Event, client trainer.Client, state history.Event) (path, code string) {
	handIn := history.Event{
		Kind: history.HandIn, Step: sum.Step, Serial: sum.Serial, Weight: float64(sum.Microbatches), Microbatches: sum.Microbatches, Early: true,
		State: state.State, Diverged: state.Diverged,
	}
	if in := t.makeInput(t.round, &handIn, len(t.inputs)); in != nil {
		path, t.inputs = in.path, append(t.inputs, in)
	}
	if t.round.sleep(t.ctx, scenario.Seconds(t.peer.ReadyAfterS)); !t.awake() {
		return "", history.CodeNoAnswer
	}
	return path, t.ask(handIn, trainer.OpContribute, func(asking trainer.Client) (trainer.Reply, error) {
		asking.State, asking.History, asking.Sketch = client.State, client.History, client.Sketch
		return asking.Contribute(t.ctx, sum.Step, sum.Serial, path, handIn.Weight)
	})
}

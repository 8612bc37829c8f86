package rig

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/wait"
	"github.com/commonweal/swarmweave/trainer"
)

// The real job begins as an old run goes on from a checkpoint: the starting trainers have its state, a few disks
// have its file, and whoever joins, restarts or moves must fetch that. See journal/511-what-a-joiner-pays.md.

// giveRecipe has the ledger name first weights, as a real trainer's does, and know of any extra values.
func (t *trainee) giveRecipe() {
	work := t.rig.Scenario.Work
	var stages []trainer.Recipe
	var settings map[string]string
	if work.HasFirstWeights() {
		settings = map[string]string{"optimizer": "hash"}
	}
	for stage := range uint32(work.Stages) {
		stages = append(stages, trainer.Recipe{
			Stage: stage, Overlap: work.Overlap, Settings: settings,
			Tensors: []trainer.Tensor{{Name: fmt.Sprint("weights-", stage), Shape: []uint64{work.TensorValues()}}}, ExtraValues: work.Values() - work.TensorValues(),
		})
	}
	for t.awake() {
		if _, err := t.client.CheckRecipe(t.ctx, stages...); err == nil {
			return
		}
		wait.For(t.ctx, retryInterval)
	}
}

// saveFirst puts their stages' first weights on the disks of some hosts.
func (r *Rig) saveFirst(ctx context.Context, hosts []int) error {
	var savers errgroup.Group
	for _, p := range r.processesOf(hosts) {
		savers.Go(func() error {
			if err := p.trainee.found(ctx); err != nil {
				return fmt.Errorf("%s could not give its stage first weights (see %s): %w", p.trainee.peer.Name, r.LogPath(p.trainee.peer.Name), err)
			}
			return nil
		})
	}
	return savers.Wait()
}

// found offers first weights, and tells the history by which its peer names them.
func (t *trainee) found(ctx context.Context) error {
	for stage := t.status.Load().Stage; ; {
		if err := t.offerFirst(stage); err != nil {
			return err
		}
		reply, err := t.client.CatchUp(ctx)
		switch {
		case err != nil:
			return err
		case reply.State == nil:
			return errors.New("its peer names no state to load")
		case !reply.Save:
			t.rig.tell(history.Event{Kind: history.Founded, Name: t.peer.Name, Stage: reply.State.Stage, Message: reply.History})
			return nil
		}
		stage = reply.State.Stage // it has been moved meanwhile
	}
}

func (t *trainee) offerFirst(stage int) error {
	client := t.client
	client.State = &trainer.State{Stage: stage}
	return t.save(client.Save, history.Event{
		Kind: history.Saved, Name: t.peer.Name, ID: t.status.Load().ID, Stage: stage, State: history.FirstState(t.rig.Scenario.Seed, stage),
	}, "state")
}

// begin hands each starting trainer the first weights of its stage, which these histories name.
func (r *Rig) begin(histories map[int]string) {
	r.firstHistories = histories
	close(r.begun)
}

// awaitFirst does nothing for a trainer that has started since.
func (t *trainee) awaitFirst() {
	if !t.isStarter {
		return
	}
	select {
	case <-t.ctx.Done():
	case <-t.rig.begun:
		t.look(t.ctx)
		stage := t.status.Load().Stage
		t.load(trainer.Reply{State: &trainer.State{Stage: stage}, History: t.rig.firstHistories[stage]})
	}
}

package lab

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/cast"
	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/rig"
	"github.com/commonweal/swarmweave/internal/lab/wait"
)

// gather starts the swarm, and waits until every starting peer is ready under one plan.
func (d *director) gather() (err error) {
	if d.invite, err = d.own.Found(d.ctx, d.Handicaps); err != nil {
		return err
	}
	peers := d.cast.JoiningAt(1)
	d.say("the ledger is up; starting %d peers", len(peers))
	d.order(rig.Order{Verb: rig.Join, Hosts: append(d.cast.With(cast.Archive), peers...), Invite: d.invite})
	if !d.own.NoTrainers {
		d.order(rig.Order{Verb: rig.Prepare, Step: 1})
	}

	// The peers are measuring their links, so a large swarm is asked less often.
	interval := 200*time.Millisecond + time.Duration(len(peers))*2*time.Millisecond
	joinPatience := 3*time.Minute + time.Duration(len(peers))*50*time.Millisecond // its stages rehearse in turn
	for began, reminded := time.Now(), time.Now(); wait.For(d.ctx, interval); {
		statuses := d.order(rig.Order{Verb: rig.Look})
		plan, unready := notReady(peers, statuses)
		switch {
		case len(unready) == 0:
			for _, peer := range peers {
				d.observe(history.Event{Kind: history.Ready, Name: d.cast[peer].Name, ID: statuses[peer].ID, Stage: statuses[peer].Stage})
			}
			d.say("all peers are ready under plan %d", plan)
			if d.Scenario.Work.HasFirstWeights() && !d.own.NoTrainers {
				return d.giveFirstWeights(peers, statuses)
			}
			return nil
		case time.Since(began) > joinPatience:
			return fmt.Errorf("after %v, %s not ready under plan %d: see the logs in %s", joinPatience, d.list(unready), plan, d.own.Logs)
		case time.Since(reminded) > reminderInterval:
			reminded = time.Now()
			d.say("%d of %d peers are ready under plan %d", len(peers)-len(unready), len(peers), plan)
		}
	}
	return context.Cause(d.ctx)
}

// notReady returns the newest plan, and the peers that are not ready under it.
func notReady(peers []int, statuses rig.Statuses) (plan uint64, unready []int) {
	for _, status := range statuses {
		plan = max(plan, status.Plan)
	}
	return plan, slices.DeleteFunc(slices.Clone(peers), func(peer int) bool {
		return statuses[peer].Ready && statuses[peer].Plan == plan
	})
}

// giveFirstWeights has a few trainers of each stage save them, and then gives them to all.
func (d *director) giveFirstWeights(peers []int, statuses rig.Statuses) error {
	const patience = 10 * time.Second // for the other machines' events
	d.order(rig.Order{Verb: rig.SaveFirst, Hosts: firstHolders(d.cast, peers, statuses)})
	var histories map[int]string
	if !wait.Until(d.ctx, patience, func() bool {
		d.mu.Lock()
		defer d.mu.Unlock()
		histories = maps.Clone(d.firstHistories)
		return len(histories) == d.Scenario.Work.Stages
	}) {
		return cmp.Or(context.Cause(d.ctx), fmt.Errorf("only %d stages have first weights: see the logs in %s", len(histories), d.own.Logs))
	}
	d.order(rig.Order{Verb: rig.Begin, Histories: histories})
	d.say("every stage has its first weights")
	return nil
}

// firstHolders are the workers of each stage with the best uplinks: as many as step 1 would wait for.
func firstHolders(c cast.Cast, peers []int, statuses rig.Statuses) (holders []int) {
	const copies = 3
	held := map[int]int{} // by stage
	for _, peer := range slices.SortedStableFunc(slices.Values(peers), func(a, b int) int { return cmp.Compare(c[b].UpMbit, c[a].UpMbit) }) {
		if status := statuses[peer]; status.Idled == "" && held[status.Stage] < copies {
			holders = append(holders, peer)
			held[status.Stage]++
		}
	}
	return holders
}

package lab

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/cast"
	"github.com/commonweal/swarmweave/internal/lab/floor"
	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/rig"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/lab/wait"
)

// errStuck ends a run in which a round got no outcome. Its history is complete up to there.
var errStuck = errors.New("the run is stuck")

// playRounds returns an error only if a round is stuck.
func (d *director) playRounds() error {
	if slices.ContainsFunc(d.Scenario.Faults, func(f scenario.Fault) bool { return f.Disk == scenario.DiskOld }) {
		d.order(rig.Order{Verb: rig.CopyDisks})
	}
	d.faults.tasks.Go(d.churn)
	d.faults.tasks.Go(d.watchLeader)
	work, began := d.Scenario.Work, time.Now()
	for step := 1; d.ctx.Err() == nil; step++ {
		d.open(step)
		var meanwhile sync.WaitGroup
		if joining := d.cast.JoiningAt(step); step > 1 && len(joining) > 0 {
			d.say("%s joining", d.list(joining))
			meanwhile.Go(func() { d.order(rig.Order{Verb: rig.Join, Hosts: joining, Invite: d.invite}) })
		}
		if step < work.Rounds {
			meanwhile.Go(func() { d.order(rig.Order{Verb: rig.PrepareAhead, Step: uint64(step + 1)}) })
		}
		stuck := d.awaitEnd()
		ended := time.Now()
		d.mu.Lock()
		d.round.ended = ended
		d.mu.Unlock()
		d.record.Write(history.Event{Kind: history.RoundEnded, Step: uint64(step)})
		d.order(rig.Order{Verb: rig.Tally, Step: uint64(step)})
		meanwhile.Wait()
		if stuck != nil || step == work.Rounds || d.Limit > 0 && time.Since(began) > d.Limit {
			return stuck
		}
		if work.HasBarrier() { // or else each trainer takes its own pause
			d.order(rig.Order{Verb: rig.Prepare, Step: uint64(step + 1)})
			wait.For(d.ctx, scenario.Seconds(work.PauseS)-time.Since(ended))
		}
	}
	return nil
}

func (d *director) open(step int) {
	d.record.Write(history.Event{Kind: history.RoundStarted, Step: uint64(step)})
	poisoned := d.poison(step)
	d.mu.Lock()
	d.round, d.relieved = newRound(uint64(step), d.Scenario.Work.Stages), time.Now()
	for _, strike := range d.strikes {
		d.markStruck(strike)
	}
	d.reachPipeline(step)
	d.scheduleFaults(step, scenario.AtUpload) // each waits for its own victim
	awaitsPlan := func(f scenario.Fault) bool { return f.Round == step && f.At == scenario.AtPlan }
	if r := d.round; slices.ContainsFunc(d.Scenario.Faults, awaitsPlan) {
		d.faults.tasks.Go(func() { d.awaitPlan(r) })
	}
	d.mu.Unlock()
	d.order(rig.Order{Verb: rig.Open, Step: uint64(step), Flaws: poisoned})
}

// reachPipeline is called with d.mu held. With overlap, a step's microbatches mostly begin before its round opens.
func (d *director) reachPipeline(step int) {
	for d.piped < step {
		d.piped++
		d.scheduleFaults(d.piped, scenario.AtPipeline)
	}
}

// awaitEnd waits for the outcome in every stage, and then, at the barrier, a deadline at most for the members' answers.
func (d *director) awaitEnd() error {
	deadline := scenario.Seconds(d.Scenario.Work.DeadlineS)
	patience := 3*deadline + time.Minute + longestPipeline(d.Scenario)
	undecided, reminded := time.Now(), time.Now()
	for wait.For(d.ctx, 5*time.Millisecond) {
		d.mu.Lock()
		r, decided, stuck := d.round, d.round.decided(), d.stuckFor() > patience
		ended := decided && (!d.Scenario.Work.HasBarrier() || r.answered(d.away()) || time.Since(undecided) > deadline)
		state := r.String()
		d.mu.Unlock()

		if !decided {
			undecided = time.Now()
		}
		if ended || time.Since(reminded) > reminderInterval {
			reminded = time.Now()
			d.say("round %d after %.2f s: %s", r.step, time.Since(r.opened).Seconds(), state)
		}
		if ended {
			break
		}
		if stuck && !decided {
			return fmt.Errorf("%w: round %d had no outcome for %v (%s); see the logs in %s", errStuck, r.step, patience, state, d.own.Logs)
		}
	}
	return nil
}

// stuckFor is 0 while a fault is in force that will end, since the round may be waiting for that.
func (d *director) stuckFor() time.Duration {
	if slices.ContainsFunc(d.strikes, func(s cast.Strike) bool { return s.Fault.ForS > 0 }) {
		return 0
	}
	return time.Since(d.relieved)
}

// away names the trainers that still wait, but that nobody should wait for.
func (d *director) away() map[string]bool {
	away := map[string]bool{}
	for name := range d.round.waiting {
		away[name] = !d.seen[d.index[name]].Running || d.strikes.Away(d.index[name])
	}
	return away
}

// longestPipeline is ample time for a step's microbatches, even if they are shared equally.
func longestPipeline(s *scenario.Scenario) time.Duration {
	return scenario.Seconds(20 * floor.Starting(s).PipelineS(s.Work))
}

package lab

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/commonweal/swarmweave/internal/lab/cast"
	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/rig"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/lab/span"
)

const (
	joinPatience = 3 * time.Minute
	// reminderInterval is how long the lab may print nothing.
	reminderInterval = 15 * time.Second
)

// A director leads a run from the first coordinator's start to the last receipt.
type director struct {
	Run
	cast   cast.Cast
	index  map[string]int // of a host, by name
	record *history.Writer
	own    *rig.Rig
	rigs   []span.Obeyer
	invite string
	began  time.Time
	// ctx ends when the run fails, and stop says why.
	ctx  context.Context
	stop context.CancelCauseFunc

	faults faults

	mu      sync.Mutex
	round   *round
	seen    []cast.Sighting
	strikes cast.Strikes
	// relieved is when the swarm last got a reason to make progress: a new round, or the end of a fault.
	relieved time.Time
}

func newDirector(ctx context.Context, run Run, c cast.Cast, record *history.Writer) *director {
	d := &director{
		Run: run, cast: c, index: map[string]int{}, record: record, began: time.Now(),
		round: newRound(0, 0), seen: make([]cast.Sighting, len(c)),
	}
	for i, host := range c {
		d.index[host.Name] = i
	}
	d.ctx, d.stop = context.WithCancelCause(ctx)
	d.faults.ctx, d.faults.end = context.WithCancel(d.ctx)
	return d
}

func (d *director) direct(remotes []*span.Remote) error {
	var relays sync.WaitGroup
	d.rigs = []span.Obeyer{d.own}
	for _, remote := range remotes {
		d.rigs = append(d.rigs, remote)
		relays.Go(func() { d.stopOn(remote.Relay(d.ctx, d.observe)) })
	}
	d.stopOn(d.gather())
	stuck := d.playRounds()
	d.endFaults()
	d.order(rig.Order{Verb: rig.Finish})
	relays.Wait()
	d.recordLedgers()
	if d.ctx.Err() != nil {
		return context.Cause(d.ctx)
	}
	d.savePage()
	d.say("done after %d rounds and %d faults", d.round.step, d.faults.lastID)
	return stuck
}

func (d *director) stopOn(err error) {
	if err != nil {
		d.stop(err)
	}
}

func (d *director) say(format string, arguments ...any) {
	fmt.Fprintf(d.Progress, "%7.1f s  %s\n", time.Since(d.began).Seconds(), fmt.Sprintf(format, arguments...))
}

// order gives every rig the same order, and waits for all. If one fails, so does the run.
func (d *director) order(order rig.Order) rig.Statuses {
	if d.ctx.Err() != nil {
		return nil
	}
	var group errgroup.Group
	answers := make([]rig.Statuses, len(d.rigs))
	for i, r := range d.rigs {
		group.Go(func() (err error) {
			answers[i], err = r.Obey(d.ctx, order)
			return err
		})
	}
	d.stopOn(group.Wait())
	statuses := rig.Statuses{}
	for _, answer := range answers {
		maps.Copy(statuses, answer)
	}
	return statuses
}

// observe is given every event of every rig.
func (d *director) observe(event history.Event) {
	d.record.Write(event)
	d.mu.Lock()
	defer d.mu.Unlock()
	if moment := d.round.observe(event); moment != "" {
		d.scheduleFaults(int(event.Step), moment)
	}
	seen := &d.seen[d.index[event.Name]]
	switch event.Kind {
	case history.Started:
		seen.Running = true
	case history.Ready, history.HandIn:
		seen.Stage = event.Stage
	case history.Exited:
		if seen.Running {
			d.crashed(event)
		}
		seen.Running = false
	default:
	}
}

// crashed ends a run that has not begun. Later, the checker judges a crash.
func (d *director) crashed(exit history.Event) {
	crash := fmt.Errorf("%s ended by itself (%s): see %s on machine %d",
		exit.Name, exit.Message, d.own.LogPath(exit.Name), d.cast[d.index[exit.Name]].Machine)
	if d.round.step == 0 {
		d.stop(crash)
	} else {
		d.say("%v", crash)
	}
}

// gather starts the swarm, and waits until every starting peer is ready under one plan.
func (d *director) gather() (err error) {
	if d.invite, err = d.own.Found(d.ctx, d.Slices, d.Handicaps); err != nil {
		return err
	}
	peers := d.cast.JoiningAt(1)
	d.say("the ledger is up; starting %d peers", len(peers))
	d.order(rig.Order{Verb: rig.Join, Hosts: peers, Invite: d.invite})
	if !d.own.NoTrainers {
		d.order(rig.Order{Verb: rig.Prepare, Step: 1})
	}

	// The peers are measuring their links, so a large swarm is asked less often.
	interval := 200*time.Millisecond + time.Duration(len(peers))*2*time.Millisecond
	for began, reminded := time.Now(), time.Now(); rig.Sleep(d.ctx, interval); {
		statuses := d.order(rig.Order{Verb: rig.Look})
		plan, unready := stragglers(peers, statuses)
		switch {
		case len(unready) == 0:
			for _, peer := range peers {
				d.observe(history.Event{Kind: history.Ready, Name: d.cast[peer].Name, ID: statuses[peer].ID, Stage: statuses[peer].Stage})
			}
			d.say("all peers are ready under plan %d", plan)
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

// stragglers returns the newest plan, and the peers that are not ready under it.
func stragglers(peers []int, statuses rig.Statuses) (plan uint64, unready []int) {
	for _, status := range statuses {
		plan = max(plan, status.Plan)
	}
	return plan, slices.DeleteFunc(slices.Clone(peers), func(peer int) bool {
		return statuses[peer].Ready && statuses[peer].Plan == plan
	})
}

// playRounds returns an error only if a round is stuck.
func (d *director) playRounds() error {
	if slices.ContainsFunc(d.Scenario.Faults, func(f scenario.Fault) bool { return f.Disk == scenario.DiskOld }) {
		d.order(rig.Order{Verb: rig.CopyDisks})
	}
	d.faults.tasks.Go(d.churn)
	work, began := d.Scenario.Work, time.Now()
	for step := 1; d.ctx.Err() == nil; step++ {
		d.open(step)
		var meanwhile sync.WaitGroup
		if joining := d.cast.JoiningAt(step); step > 1 && len(joining) > 0 {
			d.say("%s joining", d.list(joining))
			meanwhile.Go(func() { d.order(rig.Order{Verb: rig.Join, Hosts: joining, Invite: d.invite}) })
		}
		if step < work.Rounds {
			meanwhile.Go(func() { d.order(rig.Order{Verb: rig.Prepare, Step: uint64(step + 1)}) })
		}
		stuck := d.awaitEnd()
		ended := time.Now()
		d.record.Write(history.Event{Kind: history.RoundEnded, Step: uint64(step)})
		d.order(rig.Order{Verb: rig.Tally, Step: uint64(step)})
		meanwhile.Wait()
		if stuck != nil || step == work.Rounds || d.Limit > 0 && time.Since(began) > d.Limit {
			return stuck
		}
		rig.Sleep(d.ctx, scenario.Seconds(work.PauseS)-time.Since(ended))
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
	d.scheduleFaults(step, scenario.AtPipeline)
	if r := d.round; slices.ContainsFunc(d.Scenario.Faults, func(f scenario.Fault) bool { return f.Round == step && f.At == scenario.AtPlan }) {
		d.faults.tasks.Go(func() { d.awaitPlan(r) })
	}
	d.mu.Unlock()
	d.order(rig.Order{Verb: rig.Open, Step: uint64(step), Hosts: poisoned})
}

// awaitEnd waits for the outcome in every stage, and then a deadline at most for the members' answers.
func (d *director) awaitEnd() error {
	deadline := scenario.Seconds(d.Scenario.Work.DeadlineS)
	patience := 3*deadline + time.Minute + longestPipeline(d.Scenario)
	undecided, reminded := time.Now(), time.Now()
	for rig.Sleep(d.ctx, 5*time.Millisecond) {
		d.mu.Lock()
		r, decided, stuck := d.round, d.round.decided(), d.stuckFor() > patience
		ended := decided && (r.answered(d.away()) || time.Since(undecided) > deadline)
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

// recordLedgers reads the coordinators that run, but not those that a lasting fault may have kept behind.
func (d *director) recordLedgers() {
	var readers sync.WaitGroup
	hosts := d.coordinatorsUnless(cast.Strikes.Away)
	if len(hosts) == 0 {
		hosts = d.coordinatorsUnless(cast.Strikes.Paused)
	}
	for _, host := range hosts {
		readers.Go(func() {
			if err := d.own.RecordLedger(d.ctx, host, d.record); err != nil && d.ctx.Err() == nil {
				d.say("%v", err)
			}
		})
	}
	readers.Wait()
}

func (d *director) coordinatorsUnless(absent func(cast.Strikes, int) bool) []int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.DeleteFunc(d.cast.Where(func(h cast.Host) bool { return !h.IsPeer() }),
		func(host int) bool { return !d.seen[host].Running || absent(d.strikes, host) })
}

// list names a few hosts, and counts the rest.
func (d *director) list(hosts []int) string {
	const most = 4
	switch names := d.cast.Names(hosts); {
	case len(names) == 0:
		return "nobody"
	case len(names) > most:
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most-1], ", "), len(names)-most+1)
	default:
		return strings.Join(names, ", ")
	}
}

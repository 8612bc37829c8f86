package lab

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/commonweal/swarmweave/internal/lab/cast"
	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/rig"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/lab/span"
)

// reminderInterval is how long the lab may print nothing.
const reminderInterval = 15 * time.Second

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

	mu       sync.Mutex
	round    *round
	piped    int // the latest step whose microbatches have begun
	seen     []cast.Sighting
	finished finished
	// firstHistories name each stage's first weights.
	firstHistories map[int]string
	strikes        cast.Strikes
	// relieved is when the swarm last got a reason to make progress: a new round, or the end of a fault.
	relieved time.Time
}

func newDirector(ctx context.Context, run Run, c cast.Cast, record *history.Writer) *director {
	d := &director{
		Run: run, cast: c, index: map[string]int{}, record: record, began: time.Now(),
		round: newRound(0, 0), seen: make([]cast.Sighting, len(c)), finished: finished{}, firstHistories: map[int]string{},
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
	d.own.RecordArchive()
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
	case history.Founded:
		d.firstHistories[event.Stage] = event.Message
	case history.Worked:
		d.finished.add(event.Step, d.index[event.Name], len(event.Passes.Backward))
	case history.Began:
		d.reachPipeline(int(event.Step))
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

func (d *director) list(hosts []int) string { return scenario.Some(d.cast.Names(hosts)) }

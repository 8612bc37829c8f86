// Package rig runs one machine's share of a lab run: the processes, their disks and their trainers, on the emulated
// network. It decides nothing. It obeys orders, and tells what happens as events of the history.
package rig

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/cast"
	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/lab/sweep"
	"github.com/commonweal/swarmweave/trainer"
)

// Config describes a rig.
type Config struct {
	Scenario *scenario.Scenario
	Cast     cast.Cast
	// Binary is this program, and Product the swarmweave under test, which may be another build.
	Binary, Product string
	// Logs is the folder for what its processes print.
	Logs string
	// Tunnels, if the run spans machines, has the HOST:PORT of each. This one is number Machine.
	Tunnels []string
	Machine int
	// Loopback runs without the emulator, under the peers' own limits.
	Loopback bool
	// NoTrainers leaves the peers to other trainers than the lab's.
	NoTrainers bool
	// Record is given every event, from several goroutines.
	Record func(history.Event)
}

// A Rig is one machine's share of a run.
type Rig struct {
	Config
	network network
	sweeper *sweep.Sweeper
	rounds  *rounds
	inputs  *inputs
	meter   *meter
	hashers limiter
	// isReleased says that the product is release 0.2.0, whose peers take no contributions.
	isReleased bool
	// Everything that the rig starts ends with ctx, and is counted in tasks.
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	// firstHistories, by stage, may be read once begun is closed.
	firstHistories map[int]string
	begun          chan struct{}

	oldLedgers atomic.Int64 // how often a coordinator was given an old disk

	mu      sync.Mutex
	invite  string
	token   string
	latest  map[int]*process // by host, running or not
	strikes cast.Strikes
	heals   map[int][]func() // by the ID of a strike
}

// A socket's path may have 104 bytes on macOS, and a few more elsewhere.
const maxSocketPathBytes = 103

// New brings up the network. With several machines it waits for all of them.
func New(config Config) (*Rig, error) {
	r := &Rig{Config: config, rounds: newRounds(), begun: make(chan struct{}), latest: map[int]*process{}, heals: map[int][]func(){}}
	version, err := command(r.Product, "--version").Output()
	if err != nil {
		return nil, fmt.Errorf("ask %s for its version: %w", r.Product, err)
	}
	r.isReleased = bytes.Contains(version, []byte("(protocol 9)"))
	if r.sweeper, err = sweep.Start(command(r.Binary, "lab", "sweep")); err != nil {
		return nil, err
	}
	if len(r.coordinatorSocket(len(r.Cast))) > maxSocketPathBytes {
		err = fmt.Errorf("%s is too deep for a Unix socket: set TMPDIR to a shorter path", r.sweeper.Disk)
	} else {
		r.network, err = r.startNetwork()
	}
	if err != nil {
		return nil, errors.Join(err, r.sweeper.Close())
	}
	r.inputs = r.newInputs()
	r.hashers = newLimiter(runtime.NumCPU() / 4)
	r.meter = &meter{rig: r}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	return r, nil
}

// Close kills every process, and removes their disks.
func (r *Rig) Close() error {
	r.cancel()
	r.tasks.Wait()
	return errors.Join(r.network.Close(), r.sweeper.Close())
}

// tell records an event, timed now unless it has a time.
func (r *Rig) tell(event history.Event) {
	if event.AtS == 0 {
		event.AtS = history.NowS()
	}
	r.Record(event)
}

func (r *Rig) folder(host int) string { return filepath.Join(r.sweeper.Disk, fmt.Sprint(host)) }

func (r *Rig) join(hosts []int, invite string) error {
	r.mu.Lock()
	r.invite = invite
	r.mu.Unlock()
	for _, host := range hosts {
		if r.Cast[host].Machine != r.Machine {
			continue
		}
		if err := r.start(host); err != nil {
			return err
		}
	}
	return nil
}

func (r *Rig) inForce() cast.Strikes {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.strikes
}

// trainees lists the trainers that are alive.
func (r *Rig) trainees() []*trainee {
	var alive []*trainee
	for _, p := range r.processes() {
		if p.trainee != nil && p.ctx.Err() == nil {
			alive = append(alive, p.trainee)
		}
	}
	return alive
}

const lookTimeout = 2 * time.Second

func (r *Rig) look(ctx context.Context) Statuses {
	ctx, cancel := context.WithTimeout(ctx, lookTimeout)
	defer cancel()
	var asking sync.WaitGroup
	trainees, strikes := r.trainees(), r.inForce()
	answers := make([]*trainer.Status, len(trainees))
	for i, t := range trainees {
		if !strikes.Halted(t.host) {
			asking.Go(func() { answers[i] = t.look(ctx) })
		}
	}
	asking.Wait()
	statuses := Statuses{}
	for i, answer := range answers {
		if answer != nil {
			statuses[trainees[i].host] = *answer
		}
	}
	return statuses
}

func (r *Rig) prepare(step uint64) error {
	var coming []*input
	for _, t := range r.trainees() {
		if input := t.prepare(step); input != nil {
			coming = append(coming, input)
		}
	}
	for _, input := range coming {
		if err := input.wait(); err != nil {
			return err
		}
	}
	return nil
}

// finish waits a deadline at most, and not for trainers that rest, or that a lasting fault keeps from their answers.
func (r *Rig) finish(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, scenario.Seconds(r.Scenario.Work.DeadlineS))
	defer cancel()
	r.rounds.close()
	trainees, strikes := r.trainees(), r.inForce()
	for _, t := range trainees {
		if strikes.Sound(t.host) {
			t.awaitEnd(ctx)
		}
	}
	for _, t := range trainees {
		t.cancel()
		<-t.done
	}
}

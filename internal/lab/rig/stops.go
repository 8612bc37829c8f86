package rig

import (
	"errors"
	"syscall"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/lab/wait"
)

const (
	// goodbyePatience is how long a volunteer of the real job lets a process take to leave.
	goodbyePatience = 30 * time.Second
	// yieldPatience is how long a trainer may still use a machine that was asked back.
	yieldPatience = 5 * time.Second
	// leavingKnownIn is how long a peer needs to heed a signal. Until then it takes no private save.
	leavingKnownIn = 100 * time.Millisecond
)

// stop begins a fault that Stops.
func (r *Rig) stop(p *process, fault scenario.Fault) {
	switch {
	case fault.Do == scenario.Kill:
		r.kill(p)
	case fault.Do == scenario.Yield:
		r.askBack(p)
	case r.Scenario.Work.IsRealJob():
		r.dismiss(p)
	default:
		p.cancel()
		p.signal(syscall.SIGTERM)
	}
	if fault.ForS == 0 && p.trainee != nil {
		go r.discardDisk(p)
	}
}

// kill cuts the host's power, and has done so when it returns. A second call does nothing, as the host may have a new life by then.
func (r *Rig) kill(p *process) {
	p.killing.Do(func() {
		p.cancel()
		r.network.PowerOff(p.host)
		p.signal(syscall.SIGKILL)
	})
}

// dismiss tells a process to leave. Its trainer goes on until it has, and so can hand in what it has done.
func (r *Rig) dismiss(p *process) {
	p.signal(syscall.SIGTERM)
	r.tasks.Go(func() {
		if wait.For(p.ctx, goodbyePatience) {
			r.kill(p)
		}
	})
}

// askBack and giveAgain do what `swarmweave pause` and `resume` have a volunteer do: its trainer leaves its state with the peer,
// both end, and later they start again.
func (r *Rig) askBack(p *process) {
	r.dismiss(p)
	time.AfterFunc(leavingKnownIn, p.trainee.keepState)
	time.AfterFunc(yieldPatience, p.trainee.cancel)
}

func (r *Rig) giveAgain(processes []*process) (err error) {
	for _, p := range processes { // all first, as an exit after the fault's end would pass for a crash
		r.kill(p)
	}
	for _, p := range processes {
		err = errors.Join(err, r.restart(p, scenario.DiskKeep))
	}
	return err
}

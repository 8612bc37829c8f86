package rig

import (
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/commonweal/swarmweave/internal/lab/cast"
	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/wait"
	"github.com/commonweal/swarmweave/trainer"
)

// A process is one life of a host, from a start to an exit.
type process struct {
	host int
	cmd  *exec.Cmd
	// ctx ends when the process does or is told to, and takes the trainer with it.
	ctx     context.Context
	cancel  context.CancelFunc
	exited  chan struct{}
	killing sync.Once
	trainee *trainee // nil for a coordinator and the archive
}

// signal reaches a coordinator's worker too. It ignores errors: the process may have exited, which the history then shows.
func (p *process) signal(signal syscall.Signal) { _ = signalGroup(p.cmd.Process, signal) }

// processes lists the latest life of each host that has started, in order.
func (r *Rig) processes() []*process {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.SortedFunc(maps.Values(r.latest), func(a, b *process) int { return a.host - b.host })
}

func (r *Rig) processesOf(hosts []int) []*process {
	return slices.DeleteFunc(r.processes(), func(p *process) bool { return !slices.Contains(hosts, p.host) })
}

// LogPath is the file that has all that the named host printed.
func (r *Rig) LogPath(name string) string { return filepath.Join(r.Logs, name+".log") }

// start begins a host's next life.
func (r *Rig) start(host int) error {
	cmd, err := r.launch(host)
	if err != nil {
		return fmt.Errorf("start %s: %w", r.Cast[host].Name, err)
	}
	forget := r.sweeper.Watch(cmd.Process.Pid)
	p := &process{host: host, cmd: cmd, exited: make(chan struct{})}
	p.ctx, p.cancel = context.WithCancel(r.ctx)

	r.mu.Lock()
	if r.Cast[host].IsPeer() {
		p.trainee = r.newTrainee(p, r.latest[host])
	}
	r.latest[host] = p
	r.mu.Unlock()

	r.tell(history.Event{Kind: history.Started, Name: r.Cast[host].Name, Entry: r.Cast[host].Entry})
	r.tasks.Go(func() { r.awaitExit(p, forget) })
	if p.trainee != nil && !r.NoTrainers {
		r.tasks.Go(p.trainee.run)
	}
	if r.rounds.current().step > 0 { // before round 1, the whole swarm becomes ready at once
		r.tasks.Go(func() { r.announce(p) })
	}
	return nil
}

// launch starts a host's program, which prints to its log.
func (r *Rig) launch(host int) (*exec.Cmd, error) {
	flags := os.O_WRONLY | os.O_CREATE | os.O_APPEND
	if len(r.processesOf([]int{host})) == 0 {
		flags |= os.O_TRUNC // an earlier run may have left one
	}
	log, err := os.OpenFile(r.LogPath(r.Cast[host].Name), flags, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd := command(r.Product, r.arguments(host)...)
	cmd.Stdout, cmd.Stderr = log, log
	cmd.Env = append(cmd.Env, fmt.Sprint("GOMAXPROCS=", r.threads(host)))
	if err := r.network.Start(host, cmd); err != nil {
		return nil, err
	}
	if r.Cast[host].Role == cast.Coordinator {
		favour(cmd.Process.Pid)
	}
	return cmd, nil
}

// awaitExit records the end of a process, unless that comes because the rig closes.
func (r *Rig) awaitExit(p *process, forget func()) {
	defer close(p.exited)
	defer context.AfterFunc(r.ctx, func() { p.signal(syscall.SIGKILL) })()
	_ = p.cmd.Wait() // the state says the same
	forget()
	p.cancel()
	if r.ctx.Err() == nil {
		r.tell(history.Event{Kind: history.Exited, Name: r.Cast[p.host].Name, Message: p.cmd.ProcessState.String()})
	}
}

// announce records when a process that started during the run has come up.
func (r *Rig) announce(p *process) {
	for wait.For(p.ctx, wait.PollInterval) {
		ready := history.Event{Kind: history.Ready, Name: r.Cast[p.host].Name}
		isUp := false
		if r.Cast[p.host].Role == cast.Archive {
			_, err := trainer.Client{Socket: filepath.Join(r.folder(p.host), trainer.SocketName)}.Status(p.ctx)
			isUp = err == nil
		} else if p.trainee == nil {
			_, err := r.CoordinatorStatus(p.ctx, p.host)
			isUp = err == nil
		} else if status := p.trainee.look(p.ctx); status != nil {
			isUp, ready.ID, ready.Stage = status.Ready, status.ID, status.Stage
		}
		if isUp {
			r.tell(ready)
			return
		}
	}
}

// arguments are all that the system under test is told.
func (r *Rig) arguments(host int) []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	h := r.Cast[host]
	if h.Role == cast.Archive {
		return []string{"archive", "--dir", r.folder(host), r.token}
	}
	if h.Role == cast.Coordinator {
		return []string{"coordinator", "--dir", r.folder(host), "--address", r.network.coordinatorAddress(host), "--join", r.token}
	}
	arguments := []string{"peer", "--dir", r.folder(host), "--name", h.Name}
	if r.mayLie(host) {
		arguments = slices.Replace(arguments, 0, 1, "lab", "liar")
	}
	if h.DeclaredMbit != nil {
		arguments = append(arguments, "--declared-mbit", fmt.Sprint(*h.DeclaredMbit))
	}
	if r.Loopback {
		arguments = append(arguments, "--port", "0", "--up-limit-mbit", fmt.Sprint(h.UpMbit), "--down-limit-mbit", fmt.Sprint(h.DownMbit))
	}
	return append(arguments, "--", r.invite)
}

// threads keeps hundreds of processes from each starting a thread for every core.
func (r *Rig) threads(host int) int {
	if r.Cast[host].Role == cast.Coordinator && r.volunteers() == 0 {
		return max(2, runtime.NumCPU()/2)
	}
	if r.Cast[host].Role == cast.Coordinator {
		return max(2, runtime.NumCPU()/4)
	}
	return max(1, 4*runtime.NumCPU()/max(4, r.volunteers()))
}

// volunteers counts the peers that this machine runs at a time.
func (r *Rig) volunteers() int {
	return len(r.Cast.Where(func(h cast.Host) bool { return h.Role == cast.Volunteer && h.Machine == r.Machine }))
}

// command runs swarmweave, deaf to the terminal's Ctrl-C and to settings in the lab's own environment, but for the log level.
func command(binary string, arguments ...string) *exec.Cmd {
	cmd := exec.Command(binary, arguments...) //nolint:gosec,noctx // the user's own binary, ended by the rig
	cmd.Env = slices.DeleteFunc(os.Environ(), func(setting string) bool {
		return strings.HasPrefix(setting, "SWARMWEAVE_") && !strings.HasPrefix(setting, "SWARMWEAVE_LOG_LEVEL=")
	})
	// A scenario may leave a stage with one peer, and expects it to go on. A release from before there were terms would refuse a flag.
	cmd.Env = append(cmd.Env, "SWARMWEAVE_TRIAL=true")
	cmd.SysProcAttr = ownGroup()
	return cmd
}

package wan

import (
	"errors"
	"fmt"
	"io"
	"net/netip"
	"net/rpc"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/wan/frame"
	"github.com/commonweal/swarmweave/internal/lab/wan/relay"
)

// Network is a running emulation. Its methods may be called concurrently. Those that return no error can fail only
// if the relay process has died, which Close then reports.
type Network struct {
	config  Config
	epoch   time.Time
	process *exec.Cmd
	relay   *rpc.Client
	jobs    chan func() // for idle threads
	closed  chan struct{}
	close   func() error
}

// Start brings the network up. With several machines it waits until all have started.
func Start(c Config) (*Network, error) {
	if err := c.check(); err != nil {
		return nil, err
	}
	process, err := relayCommand()
	if err != nil {
		return nil, err
	}
	calls, callsErr := process.StdinPipe()
	replies, repliesErr := process.StdoutPipe()
	if err := errors.Join(callsErr, repliesErr, process.Start()); err != nil {
		return nil, fmt.Errorf("start the emulated network's relay: %w", err)
	}
	n := &Network{
		config: c, process: process, relay: rpc.NewClient(pipes{replies, calls}),
		jobs: make(chan func()), closed: make(chan struct{}),
	}
	n.close = sync.OnceValue(n.stop)
	if err := n.call("Probe", relay.None{}, nil); err != nil {
		return nil, errors.Join(fmt.Errorf("%w: %w", ErrUnavailable, err), n.Close())
	}
	if err := n.call("Start", c.forRelay(), nil); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	if err := n.call("Epoch", relay.None{}, &n.epoch); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	return n, nil
}

// pipes joins a process's output and input into one connection.
type pipes struct {
	io.Reader
	io.WriteCloser
}

// Addr is the host's address, until it is renumbered.
func (n *Network) Addr(host int) netip.Addr { return frame.Addr(host) }

// Epoch is time 0 in the traces of this machine's rough lines.
func (n *Network) Epoch() time.Time { return n.epoch }

// Start starts cmd on the host. If cmd asks for a signal on its parent's death, it gets it on Close too.
func (n *Network) Start(host int, cmd *exec.Cmd) error { return n.Do(host, cmd.Start) }

// Do runs f on the host: sockets that f itself opens belong to the host, and may be used from anywhere afterwards.
// Goroutines that f starts are not on the host.
func (n *Network) Do(host int, f func() error) error {
	var namespace string
	if err := n.call("Namespace", host, &namespace); err != nil {
		return err
	}
	done := make(chan error, 1)
	job := func() {
		err := enterNamespace(namespace)
		if err == nil {
			err = f()
		}
		done <- err
	}
	select {
	case n.jobs <- job:
	default:
		go n.runThread(job)
	}
	return <-done
}

// runThread takes a thread out of Go's hands, since an unprivileged one cannot return from a namespace. It lives
// until Close, since Linux takes the end of the thread that started a process for the death of its parent.
func (n *Network) runThread(job func()) {
	runtime.LockOSThread()
	for {
		job()
		select {
		case job = <-n.jobs:
		case <-n.closed:
			return
		}
	}
}

// Throttle changes the host's access link.
func (n *Network) Throttle(host int, upMbit, downMbit float64) {
	_ = n.call("Throttle", relay.Throttle{Host: host, UpMbit: upMbit, DownMbit: downMbit}, nil)
}

// Cut drops what from sends to to, and unless oneWay the reverse, until heal is called. Cuts may overlap.
func (n *Network) Cut(from, to []int, oneWay bool) (heal func()) {
	cut := relay.Cut{From: slices.Clone(from), To: slices.Clone(to), OneWay: oneWay, Count: 1}
	_ = n.call("Cut", cut, nil)
	cut.Count = -1
	return sync.OnceFunc(func() { _ = n.call("Cut", cut, nil) })
}

// Reroute adds to the round trip of every path of the hosts, until undo is called. Reroutes add up.
func (n *Network) Reroute(hosts []int, add time.Duration) (undo func()) {
	hosts = slices.Clone(hosts)
	_ = n.call("Reroute", relay.Reroute{Hosts: hosts, Add: add}, nil)
	return sync.OnceFunc(func() { _ = n.call("Reroute", relay.Reroute{Hosts: hosts, Add: -add}, nil) })
}

// Renumber gives the host a new public address, of which it is not told. What is sent to the old one is lost.
func (n *Network) Renumber(host int) { _ = n.call("Renumber", host, nil) }

// PowerOff silences the host: nothing that runs on it now will ever be heard again. Call it before killing them.
func (n *Network) PowerOff(host int) { _ = n.call("PowerOff", host, nil) }

// PowerOn boots the host with its old address and no memory of any connection.
func (n *Network) PowerOn(host int) error {
	if err := n.call("PowerOn", host, nil); err != nil {
		return err
	}
	return n.call("Namespace", host, nil)
}

// Usage counts what has crossed the host's access link, if it runs on this machine.
func (n *Network) Usage(host int) (usage Usage) {
	_ = n.call("Usage", host, &usage)
	return usage
}

// Lateness tells how well this machine has kept time so far. Ask before Close.
func (n *Network) Lateness() (l Lateness) {
	if err := n.call("Lateness", relay.None{}, &l); err != nil {
		return Lateness{Packets: 1, Late: 1} // a dead relay must not pass for a punctual one
	}
	return l
}

// Close stops the emulation. A namespace disappears with its last process.
func (n *Network) Close() error { return n.close() }

func (n *Network) stop() error {
	close(n.closed)
	_ = n.relay.Close() // the relay exits when its input ends
	if err := n.process.Wait(); err != nil {
		return fmt.Errorf("the emulated network's relay failed, so discard this run: %w", err)
	}
	return nil
}

func (n *Network) call(method string, argument, reply any) error {
	return n.relay.Call("Relay."+method, argument, reply)
}

package relay

import (
	"fmt"
	"io"
	"net/netip"
	"net/rpc"
	"os"
	"runtime"
	"runtime/debug"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/commonweal/swarmweave/internal/lab/wan/frame"
	"github.com/commonweal/swarmweave/internal/lab/wan/shape"
)

const (
	coresPerWorker = 2
	collectAtBytes = 8 << 30
	// A worker never gives its share of the Go scheduler back, so calls and tunnels need some of their own.
	spareProcs = 4
)

var epoch = time.Now()

func clock() time.Duration { return time.Since(epoch) }

// Relay is the service. Its exported methods have the form that net/rpc asks for.
type Relay struct {
	config  Config
	model   *shape.Model
	hosts   []host
	workers []*worker
	tunnels []*tunnel // by machine; nil for this one

	overflowed atomic.Uint64 // packets lost in full tunnels, and in the full queues of devices since closed
	closing    sync.WaitGroup
}

type host struct {
	worker     *worker // nil if it runs on another machine
	addr       netip.Addr
	routers    []frame.Router
	renumbered atomic.Uint32 // how often

	mu     sync.Mutex
	device *device // nil until first used, and while off
	off    bool
}

// Serve answers calls on conn until it closes, as it does however the lab ends. The caller should then exit.
func Serve(conn io.ReadWriteCloser) error {
	raisePriority()
	// Packets are recycled, so there is next to no garbage, and a collection holds up every worker.
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(collectAtBytes)
	r := &Relay{}
	server := rpc.NewServer()
	if err := server.Register(r); err != nil {
		return err
	}
	server.ServeConn(conn)
	// Exiting would close the devices too, but one by one, and each takes the kernel tens of milliseconds.
	for i := range r.hosts {
		r.closing.Go(func() { _ = r.PowerOff(i, nil) })
	}
	r.closing.Wait()
	return nil
}

// raisePriority puts every thread ahead of the processes under test, if that is allowed. If not, Lateness will show
// whether it mattered. New threads inherit the priority; the second pass catches any born during the first.
func raisePriority() {
	for range 2 {
		threads, _ := os.ReadDir("/proc/self/task")
		for _, thread := range threads {
			if id, err := strconv.Atoi(thread.Name()); err == nil {
				_ = unix.Setpriority(unix.PRIO_PROCESS, id, -20) // what counts where there is no real-time budget
				_ = unix.SchedSetAttr(id, &unix.SchedAttr{Policy: unix.SCHED_RR, Priority: 1}, 0)
			}
		}
	}
}

// Probe fails if this process cannot make a host.
func (r *Relay) Probe(None, *None) error {
	d, err := newDevice(frame.Addr(0), 1500)
	if err == nil {
		r.closing.Go(d.close)
	}
	return err
}

// Start starts moving packets. It returns once the other machines, if any, have been heard from.
func (r *Relay) Start(c Config, _ *None) error {
	r.config, r.model, r.hosts = c, shape.New(c.Topology), make([]host, len(c.Hosts))
	workers := max(1, min(runtime.NumCPU()/coresPerWorker, len(c.Hosts)))
	runtime.GOMAXPROCS(workers + spareProcs)
	for range workers {
		w, err := newWorker(r)
		if err != nil {
			return err
		}
		r.workers = append(r.workers, w)
	}
	local := 0
	for i, h := range c.Hosts {
		r.hosts[i].addr, r.hosts[i].routers = frame.RoutersOf(i, h)
		if h.Machine == c.Machine {
			r.hosts[i].worker = r.workers[local%workers]
			local++
		}
	}
	r.tunnels = newTunnels(c)
	for _, w := range r.workers {
		go w.run()
	}
	return r.joinMachines()
}

// Namespace boots the host if this is its first use, and replies with a path to its network namespace.
func (r *Relay) Namespace(index int, path *string) error {
	h, name := &r.hosts[index], r.config.Hosts[index].Name
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.worker == nil {
		return fmt.Errorf("host %s runs on machine %d: use it there", name, r.config.Hosts[index].Machine)
	}
	if h.off {
		return fmt.Errorf("host %s is powered off: power it on first", name)
	}
	if h.device == nil {
		d, err := newDevice(h.addr, r.config.MTU)
		if err != nil {
			return fmt.Errorf("boot host %s: %w", name, err)
		}
		if err := h.worker.attach(index, d.tun); err != nil {
			d.close()
			return fmt.Errorf("plug in host %s: %w", name, err)
		}
		h.device = d
	}
	*path = fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), int(h.device.namespace))
	return nil
}

// PowerOff unplugs the host's namespace for good.
func (r *Relay) PowerOff(index int, _ *None) error {
	h := &r.hosts[index]
	h.mu.Lock()
	defer h.mu.Unlock()
	h.off = true
	if h.device == nil {
		return nil
	}
	err := h.worker.detach(index)
	r.overflowed.Add(h.device.overflowed())
	r.closing.Go(h.device.close)
	h.device = nil
	return err
}

// PowerOn lets the next call of Namespace boot the host afresh.
func (r *Relay) PowerOn(index int, _ *None) error {
	h := &r.hosts[index]
	h.mu.Lock()
	defer h.mu.Unlock()
	h.off = false
	return nil
}

// Throttle changes a host's access link.
func (r *Relay) Throttle(t Throttle, _ *None) error {
	r.model.Throttle(t.Host, t.UpMbit, t.DownMbit)
	return nil
}

// Cut cuts or heals paths.
func (r *Relay) Cut(c Cut, _ *None) error {
	r.model.Cut(c.From, c.To, c.Count)
	if !c.OneWay {
		r.model.Cut(c.To, c.From, c.Count)
	}
	return nil
}

// Reroute changes the round trips of some hosts.
func (r *Relay) Reroute(change Reroute, _ *None) error {
	for _, host := range change.Hosts {
		r.model.Reroute(host, change.Add)
	}
	return nil
}

// Renumber gives a host a new public address.
func (r *Relay) Renumber(host int, _ *None) error {
	r.hosts[host].renumbered.Add(1)
	return nil
}

// Usage replies with what a host's access link has carried for it.
func (r *Relay) Usage(host int, usage *shape.Usage) error {
	*usage = r.model.Usage(host)
	return nil
}

// Epoch replies with the moment from which the model's time counts.
func (r *Relay) Epoch(_ None, at *time.Time) error {
	*at = epoch
	return nil
}

// Lateness replies with how well this machine has kept time.
func (r *Relay) Lateness(_ None, l *Lateness) error {
	lost := r.overflowed.Load()
	for i := range r.hosts {
		h := &r.hosts[i]
		h.mu.Lock()
		if h.device != nil {
			lost += h.device.overflowed()
		}
		h.mu.Unlock()
	}
	*l = Lateness{Packets: lost, Late: lost}
	for _, w := range r.workers {
		l.Late += w.late.Load()
		l.Packets += w.packets.Load()
	}
	var cpu unix.Timespec
	err := unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &cpu)
	l.CPUTime = time.Duration(cpu.Nano())
	return err
}

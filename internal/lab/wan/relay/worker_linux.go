package relay

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/commonweal/swarmweave/internal/lab/wan/frame"
	"github.com/commonweal/swarmweave/internal/lab/wan/shape"
)

const (
	// Workers look for work once a tick, and nothing ever wakes one: a wake-up costs more than a packet does.
	tick      = 500 * time.Microsecond
	lateAfter = 5 * time.Millisecond
	// A virtual machine's host may leave a sleeping core asleep for tens of milliseconds, and its thread with it.
	// So any other thread takes the turn of a worker that has had none for this long.
	standInAfter = 3 * tick
	// readsPerTurn keeps one flooding host from starving the others.
	readsPerTurn = 256
)

// worker does everything for its hosts: it reads what they send, and writes what they receive.
type worker struct {
	relay    *Relay
	epoll    int
	requests chan func()

	mu    sync.Mutex
	inbox []*parcel // arriving from other workers and machines

	packets, late atomic.Uint64

	turnedAt atomic.Int64 // a time.Duration: when its last turn began

	turning sync.Mutex // guards the rest
	ports   []port     // by host
	ready   []unix.EpollEvent
	agenda  shape.Agenda[*parcel]
	taken   []*parcel
	scratch []byte
}

type port struct {
	tun      int
	attached bool
	// If the turn that began at cutShortAt stopped reading early, what it left may be as old as unreadSince.
	cutShortAt, unreadSince time.Duration
}

func newWorker(r *Relay) (*worker, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create an epoll instance: %w", err)
	}
	return &worker{
		relay: r, epoll: epoll, requests: make(chan func(), len(r.hosts)),
		ports: make([]port, len(r.hosts)), ready: make([]unix.EpollEvent, len(r.hosts)),
		scratch: make([]byte, frame.MaxBytes),
	}, nil
}

func (w *worker) attach(host, tun int) error {
	return w.betweenTurns(func() error {
		err := unix.EpollCtl(w.epoll, unix.EPOLL_CTL_ADD, tun, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(host)})
		w.ports[host] = port{tun: tun, attached: err == nil}
		return err
	})
}

func (w *worker) detach(host int) error {
	return w.betweenTurns(func() error {
		w.ports[host].attached = false
		return unix.EpollCtl(w.epoll, unix.EPOLL_CTL_DEL, w.ports[host].tun, nil)
	})
}

func (w *worker) betweenTurns(f func() error) error {
	done := make(chan error, 1)
	w.requests <- func() { done <- f() }
	return <-done
}

// accept takes over a parcel for one of this worker's hosts. Any goroutine may call it.
func (w *worker) accept(p *parcel) {
	w.mu.Lock()
	w.inbox = append(w.inbox, p)
	w.mu.Unlock()
}

func (w *worker) run() {
	for {
		began := clock()
		w.makeRounds(began)
		sleep(began + tick - clock())
	}
}

// makeRounds takes the worker's own turn, and those that are overdue.
func (w *worker) makeRounds(now time.Duration) {
	w.turn()
	for _, other := range w.relay.workers {
		if now-time.Duration(other.turnedAt.Load()) > standInAfter {
			other.turn()
		}
	}
}

// turn does all that is due, unless another thread is at it.
func (w *worker) turn() {
	if !w.turning.TryLock() {
		return
	}
	defer w.turning.Unlock()
	now := clock()
	previous := time.Duration(w.turnedAt.Swap(int64(now)))
	for range len(w.requests) {
		(<-w.requests)()
	}
	for _, event := range w.ready[:pollNow(w.epoll, w.ready)] {
		w.read(int(event.Fd), previous, now)
	}
	w.takeInbox(previous)
	for p, due := w.agenda.Next(now); due; p, due = w.agenda.Next(now) {
		w.advance(p)
	}
}

// read takes what a host has sent since the previous turn.
//
// A TUN does not say when a packet was sent. Dating it one tick ago makes up for the wait to be read and, on
// average, the wait to be written. If it may be older than that, the difference counts as lateness.
func (w *worker) read(host int, previous, now time.Duration) {
	port := &w.ports[host]
	if port.cutShortAt != previous {
		port.unreadSince = previous
	}
	for range readsPerTurn {
		size, ok := transfer(unix.SYS_READ, port.tun, w.scratch)
		if !ok {
			return
		}
		for _, router := range w.relay.hosts[host].routers {
			router.Out(w.scratch[:size])
		}
		if times := w.relay.hosts[host].renumbered.Load(); times > 0 {
			frame.Renumbered(host, times).Out(w.scratch[:size])
		}
		if train, ok := frame.Parse(w.scratch[:size], len(w.ports)); ok && train.From == host {
			train.At = max(port.unreadSince, clock()-tick)
			w.send(train, w.scratch[:size], train.At-port.unreadSince)
		}
	}
	port.cutShortAt = now
}

func (w *worker) send(train shape.Packet, whole []byte, behind time.Duration) {
	for offsetBytes := 0; ; {
		p := newParcel(w.relay.model.Split(train), behind)
		p.frame = frame.Cut(p.frame, whole, offsetBytes, p.Train)
		offsetBytes += p.PayloadBytes
		train.PayloadBytes -= p.PayloadBytes
		w.advance(p)
		if train.PayloadBytes == 0 {
			return
		}
	}
}

// takeInbox puts arrivals on the agenda. The queues have been worked out up to past, and cannot go back.
func (w *worker) takeInbox(past time.Duration) {
	w.mu.Lock()
	w.inbox, w.taken = w.taken[:0], w.inbox
	w.mu.Unlock()
	for _, p := range w.taken {
		if p.At < past {
			p.behind += past - p.At
			p.At = past
		}
		w.agenda.Add(p.At, p)
	}
}

func (w *worker) advance(p *parcel) {
	if p.Stage == shape.Delivered {
		w.write(p)
		return
	}
	w.relay.model.Advance(&p.Packet)
	switch p.Stage {
	case shape.Dropped:
		p.release()
	case shape.Arriving:
		w.relay.forward(p)
	default:
		w.agenda.Add(p.At, p)
	}
}

func (w *worker) write(p *parcel) {
	defer p.release()
	port := w.ports[p.To]
	if !port.attached {
		return
	}
	arriving := p.trimmed()
	if times := w.relay.hosts[p.To].renumbered.Load(); times > 0 {
		router := frame.Renumbered(p.To, times)
		if !router.IsFor(arriving) {
			return
		}
		router.In(arriving)
	}
	for _, router := range slices.Backward(w.relay.hosts[p.To].routers) {
		router.In(arriving)
	}
	_, ok := transfer(unix.SYS_WRITE, port.tun, arriving)
	w.packets.Add(uint64(p.Segments()))
	if !ok || clock()-p.At+p.behind >= lateAfter {
		w.late.Add(uint64(p.Segments()))
	}
}

// The calls below are raw, which hides them from Go's scheduler. It would otherwise hand the worker's place to
// another thread many times a tick. None blocks for longer than a tick.

func transfer(call uintptr, fd int, b []byte) (size int, ok bool) {
	n, _, errno := unix.RawSyscall(call, uintptr(fd), uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)))
	return int(n), errno == 0
}

func pollNow(epoll int, events []unix.EpollEvent) int {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT,
		uintptr(epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
}

func sleep(d time.Duration) {
	if d > 0 {
		span := unix.NsecToTimespec(int64(d))
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&span)), 0, 0)
	}
}

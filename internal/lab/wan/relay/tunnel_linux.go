package relay

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/wan/frame"
	"github.com/commonweal/swarmweave/internal/lab/wan/shape"
)

const (
	beatEvery  = 50 * time.Millisecond
	settleTime = 10 * beatEvery // enough beats for one of them to have been quick
	// At the first rate, the beats of 65 machines would take half a core of each.
	idleBeatEvery   = time.Second
	joinTimeout     = 3 * time.Minute
	redialAfter     = 100 * time.Millisecond
	maxBacklogBytes = 32 << 20
	// A real packet costs far more than the bytes in it, so records wait for company while they have time to spare.
	longestHold = 40 * time.Millisecond
)

// A tunnel's stream is the sender's machine index, then records. A record starts with three numbers: for a packet
// its frame's size, its time of arrival and how far it is behind; for a beat one of the two marks below, when it was
// sent and the least lag.
const (
	recordBytes                  = 24
	firstBeatMark, laterBeatMark = -1, -2
)

// tunnel carries packets to one other machine, over TCP so that the real network loses none. They leave well before
// their time of arrival, so the real transit is hidden inside the emulated delay; if it takes longer, they
// count as late.
type tunnel struct {
	address string
	wake    *time.Timer

	mu      sync.Mutex
	backlog []byte
	due     time.Duration // when the backlog must leave
	skew    shape.Skew
}

func newTunnels(c Config) []*tunnel {
	tunnels := make([]*tunnel, len(c.Machines))
	for i, address := range c.Machines {
		if i != c.Machine {
			tunnels[i] = &tunnel{address: address, wake: time.NewTimer(0)}
		}
	}
	return tunnels
}

// forward passes a packet that has crossed its path to whoever runs its receiver.
func (r *Relay) forward(p *parcel) {
	if w := r.hosts[p.To].worker; w != nil {
		w.accept(p)
		return
	}
	if !r.tunnels[r.config.Hosts[p.To].Machine].queue(p) {
		r.overflowed.Add(uint64(p.Segments()))
	}
	p.release()
}

func (r *Relay) joinMachines() error {
	if len(r.tunnels) < 2 {
		return nil
	}
	listener, err := listen(r.config.Machines[r.config.Machine])
	if err != nil {
		return fmt.Errorf("listen for the other machines (is the port free?): %w", err)
	}
	go r.acceptMachines(listener)
	for _, t := range r.tunnels {
		if t != nil {
			go t.keepSending(r.config.Machine)
		}
	}
	deadline := clock() + joinTimeout
	for _, t := range r.tunnels {
		for t != nil && !t.joined() {
			if clock() > deadline {
				return fmt.Errorf("no word from %s in %v: start the lab on every machine, with the same list of machines",
					t.address, joinTimeout)
			}
			time.Sleep(beatEvery)
		}
	}
	time.Sleep(settleTime)
	return nil
}

// listen binds an address as given, but a name on every interface: a machine often knows its own name as loopback.
func listen(address string) (net.Listener, error) {
	if host, port, err := net.SplitHostPort(address); err == nil && net.ParseIP(host) == nil {
		address = ":" + port
	}
	return net.Listen("tcp", address)
}

func (r *Relay) acceptMachines(listener net.Listener) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			time.Sleep(redialAfter)
			continue
		}
		go func() {
			_ = r.receive(bufio.NewReaderSize(conn, 4*frame.MaxBytes)) // the sender dials again
			_ = conn.Close()
		}()
	}
}

var errStranger = errors.New("not a tunnel from another machine of this lab")

func (r *Relay) receive(stream *bufio.Reader) error {
	var machine uint32
	if err := binary.Read(stream, binary.BigEndian, &machine); err != nil {
		return err
	}
	if machine >= uint32(len(r.tunnels)) || r.tunnels[machine] == nil {
		return errStranger
	}
	t := r.tunnels[machine]
	for record := make([]byte, recordBytes); ; {
		if _, err := io.ReadFull(stream, record); err != nil {
			return err
		}
		size, at, span := parseRecord(record)
		if size == firstBeatMark || size == laterBeatMark {
			t.hear(shape.Beat{SentAt: at, LeastLag: span, Heard: size == laterBeatMark})
			continue
		}
		bytes, err := stream.Peek(min(size, frame.MaxBytes))
		if err != nil {
			return err
		}
		packet, ok := frame.Parse(bytes, len(r.hosts))
		if !ok || r.hosts[packet.To].worker == nil {
			return errStranger
		}
		packet.Stage, packet.At = shape.Arriving, t.local(at)
		p := newParcel(packet, span)
		p.frame = append(p.frame, bytes...)
		r.forward(p)
		_, _ = stream.Discard(len(bytes)) // cannot fail after Peek
	}
}

func (t *tunnel) queue(p *parcel) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.backlog) > maxBacklogBytes {
		return false
	}
	bytes := p.trimmed()
	now := clock()
	due := now + min(longestHold, (p.At-now-lateAfter)/3)
	if len(t.backlog) == 0 || due < t.due {
		t.due = due
		t.wake.Reset(due - now)
	}
	t.backlog = append(appendRecord(t.backlog, len(bytes), p.At, p.behind), bytes...)
	return true
}

func (t *tunnel) keepSending(machine int) {
	for ; ; time.Sleep(redialAfter) {
		if conn, err := net.DialTimeout("tcp", t.address, 5*time.Second); err == nil {
			t.send(conn, machine)
			_ = conn.Close()
		}
	}
}

// send writes to conn until it breaks. Every batch begins with a beat, so that few beats need a packet of their own.
func (t *tunnel) send(conn net.Conn, machine int) {
	if err := binary.Write(conn, binary.BigEndian, uint32(machine)); err != nil {
		return
	}
	idle := time.NewTimer(0)
	defer idle.Stop()
	var beat, batch []byte
	for sent := time.Duration(0); ; sent++ {
		select {
		case <-idle.C:
			batch = batch[:0]
		case <-t.wake.C:
			t.mu.Lock()
			batch, t.backlog = t.backlog, batch[:0]
			t.mu.Unlock()
		}
		beat = t.appendBeat(beat[:0])
		if _, err := (&net.Buffers{beat, batch}).WriteTo(conn); err != nil {
			return
		}
		if t.joined() && sent*beatEvery > settleTime {
			idle.Reset(idleBeatEvery)
		} else {
			idle.Reset(beatEvery)
		}
	}
}

func (t *tunnel) appendBeat(b []byte) []byte {
	t.mu.Lock()
	defer t.mu.Unlock()
	beat, mark := t.skew.Beat(clock()), firstBeatMark
	if beat.Heard {
		mark = laterBeatMark
	}
	return appendRecord(b, mark, beat.SentAt, beat.LeastLag)
}

func (t *tunnel) hear(b shape.Beat) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.skew.Hear(b, clock())
}

func (t *tunnel) joined() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.skew.Known()
}

func (t *tunnel) local(remote time.Duration) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.skew.Local(remote)
}

func appendRecord(b []byte, size int, at, span time.Duration) []byte {
	for _, n := range [...]uint64{uint64(size), uint64(at), uint64(span)} {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	return b
}

func parseRecord(b []byte) (size int, at, span time.Duration) {
	wire := binary.BigEndian
	return int(wire.Uint64(b)), time.Duration(wire.Uint64(b[8:])), time.Duration(wire.Uint64(b[16:]))
}

package link

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// On a lane, each frame follows a header: its type, its length in three bytes, the sender's clock, and an echo: see meter.
const (
	dataFrame = iota
	pingFrame
	pongFrame    // its header echoes the ping's clock
	echoFrame    // it has nothing but its echo
	drippedFrame // data, of which so few come that each is echoed at once

	headerBytes  = 12
	largestFrame = 2 << 20
)

const (
	// A lane is pinged after this much silence: soon if its neighbour is watched.
	pingWatched, pingIdle = time.Second, 5 * time.Second
	// If nothing has come this long after the ping, that is reported, and then the lane is closed.
	unheardAfter, abandonedAfter = 2500 * time.Millisecond, 3500 * time.Millisecond

	mostLetters = 32
)

// A letter is a small frame, a ping, a pong or an echo. It goes out between batches, and is lost if too many wait.
type letter struct {
	kind  byte
	stamp uint32
	frame wire.Frame
}

// A lane is one connection, with a goroutine for each direction.
type lane struct {
	mesh    *Mesh
	to      uint64
	dialled bool
	relayed bool
	way     string // by which it was dialled
	socket  *socket
	tls     *tls.Conn

	batches   chan *Batch
	letters   chan letter
	closed    chan struct{}
	close     func()
	busySince atomic.Int64 // on the mesh's clock; 0 while the lane can take a batch
	awaited   atomic.Bool  // the sender found it busy
	openedAt  time.Time
	pingedAt  time.Time
	head      []byte // the writing goroutine's scratch

	meter meter
}

func newLane(m *Mesh, conn net.Conn, secure func(net.Conn) *tls.Conn) *lane {
	l := &lane{
		mesh: m, openedAt: time.Now(), socket: newSocket(conn, m.born),
		batches: make(chan *Batch, 1), letters: make(chan letter, mostLetters), closed: make(chan struct{}),
	}
	l.tls = secure(l.socket)
	l.close = sync.OnceFunc(func() {
		close(l.closed)
		if tcp, ok := conn.(*net.TCPConn); ok {
			_ = tcp.SetLinger(0) // what is still buffered is stale, and would only clog the link
		}
		conn.Close()
	})
	return l
}

// Close ends a lane that has lost a race.
func (l *lane) Close() error {
	l.close()
	return nil
}

// stamp is the mesh's clock in microseconds. It wraps, and only differences matter.
func (m *Mesh) stamp(now time.Time) uint32 { return uint32(now.Sub(m.born).Microseconds()) }

func (l *lane) send(batch *Batch) {
	now := time.Now()
	batch.stamp = l.mesh.stamp(now)
	l.busySince.Store(max(1, int64(now.Sub(l.mesh.born))))
	l.socket.backlog.Store(int64(batch.Bytes()))
	l.batches <- batch
}

func (l *lane) post(f wire.Frame) { l.enqueue(letter{dataFrame, l.mesh.stamp(time.Now()), f}) }

func (l *lane) enqueue(letter letter) {
	select {
	case l.letters <- letter:
	default:
	}
}

func (l *lane) ping(now time.Time) { l.enqueue(letter{kind: pingFrame, stamp: l.mesh.stamp(now)}) }

// awaitedSince is when the lane sent the ping that nothing has come after, or now if there is none.
func (l *lane) awaitedSince(now time.Time) time.Time {
	if l.pingedAt.After(l.socket.heardAt()) {
		return l.pingedAt
	}
	return now
}

// tend pings a silent lane, and gives it up if that does not help: a fresh connection beats TCP's backoff.
func (l *lane) tend(now time.Time, watch bool) {
	patience := pingIdle
	if watch {
		patience = pingWatched
	}
	switch awaited := now.Sub(l.awaitedSince(now)); {
	case awaited > abandonedAfter:
		l.close()
	case awaited == 0 && now.Sub(l.socket.heardAt()) > patience:
		l.pingedAt = now
		l.ping(now)
	}
}

// write sends letters and batches until the lane closes.
func (l *lane) write() {
	defer l.close()
	var err error
	for err == nil {
		select {
		case <-l.closed:
			return
		case letter := <-l.letters:
			l.socket.cork()
			l.put(letter.kind, letter.stamp, &letter.frame)
			err = l.socket.uncork(new(drip))
		case batch := <-l.batches:
			err = l.writeBatch(batch)
		}
	}
}

func (l *lane) writeBatch(batch *Batch) error {
	l.mesh.up.spend(batch.Bytes(), l.closed)
	l.socket.cork()
	kind, through := byte(dataFrame), &l.mesh.drip
	if through.isSlow() {
		kind, batch.stamp = drippedFrame, l.mesh.stamp(through.nextAt(time.Now()))
	}
	for i := range batch.frames {
		l.put(kind, batch.stamp, &batch.frames[i])
	}
	batch.Release()
	err := l.socket.uncork(through)
	if err == nil {
		l.meter.noteWrite(time.Since(l.mesh.born) - time.Duration(l.busySince.Swap(0)))
	}
	if l.awaited.Swap(false) {
		l.mesh.handler.Writable()
	}
	return err
}

// put writes a frame to the corked socket. The header has a TLS record of its own, so that its arrival is seen at
// once, not after the payload's.
func (l *lane) put(kind byte, stamp uint32, f *wire.Frame) {
	l.head = append(l.head[:0], make([]byte, headerBytes)...)
	if kind == dataFrame || kind == drippedFrame {
		l.head = f.AppendHead(l.head)
	}
	size := len(l.head) - headerBytes + len(f.Payload)
	binary.LittleEndian.PutUint32(l.head, uint32(kind)|uint32(size)<<8)
	binary.LittleEndian.PutUint32(l.head[4:], stamp)
	binary.LittleEndian.PutUint32(l.head[8:], l.meter.echo())
	// A corked socket cannot fail, and a closed one fails again in uncork.
	_, _ = l.tls.Write(l.head)
	_, _ = l.tls.Write(f.Payload)
}

// read takes what arrives until the lane closes, or breaks the protocol.
func (l *lane) read() {
	defer l.close()
	var header [headerBytes]byte
	for {
		if _, err := io.ReadFull(l.tls, header[:]); err != nil {
			return
		}
		now := time.Now()
		size, stamp := int(binary.LittleEndian.Uint32(header[:])>>8), binary.LittleEndian.Uint32(header[4:])
		echoUs := binary.LittleEndian.Uint32(header[8:])
		switch elapsedUs := l.mesh.stamp(now) - stamp; {
		case (header[0] == dataFrame || header[0] == drippedFrame) && size <= largestFrame:
			if l.meter.noteHeader(now, elapsedUs, echoUs) || header[0] == drippedFrame {
				l.enqueue(letter{kind: echoFrame})
			}
			if !l.readFrame(size) {
				return
			}
		case header[0] == pingFrame && size == 0:
			l.meter.noteHeader(now, elapsedUs, echoUs)
			l.enqueue(letter{kind: pongFrame, stamp: stamp})
		case header[0] == pongFrame && size == 0:
			l.meter.noteAnswer(time.Duration(elapsedUs)*time.Microsecond, echoUs)
		case header[0] == echoFrame && size == 0:
			l.meter.noteAnswer(0, echoUs)
		default:
			return
		}
		l.mesh.down.spend(headerBytes+size, l.closed)
	}
}

func (l *lane) readFrame(size int) bool {
	if size > usualPacketBytes && l.mesh.drip.isSlow() {
		delayAcks(l.socket.tcp)
		l.mesh.drip.charge(time.Now(), int(ackShare*float64(size)))
	}
	buffer := takeBuffer()
	defer giveBuffer(buffer)
	if cap(*buffer) < size {
		*buffer = make([]byte, size)
	}
	if _, err := io.ReadFull(l.tls, (*buffer)[:size]); err != nil {
		return false
	}
	f, err := wire.Parse((*buffer)[:size])
	if err == nil {
		l.mesh.handler.Receive(l.to, f)
	}
	return err == nil
}

package link

import (
	"cmp"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/quick"
	"github.com/commonweal/swarmweave/internal/transport/traffic"
)

// A socket is the connection under TLS. It counts bytes, and can gather many records into one write.
type socket struct {
	net.Conn
	tcp  net.Conn // the same, for asking the kernel about it
	born time.Time
	// prefaceBytes were sent to a proxy or a switchboard, before the lane began.
	prefaceBytes uint64

	received, written atomic.Uint64
	lastRead          atomic.Int64 // since born
	packetBytes       atomic.Uint32
	backlog           atomic.Int64 // the bytes that have yet to drip
	writing           atomic.Bool

	// These are under the mesh's lock.
	seen       kernelInfo // at the last inspection
	congestion congestion

	mu     sync.Mutex
	corked *[]byte // what is gathered, or nil

	sentMu sync.Mutex // not mu, which a write holds for as long as it waits
	sent   bandwidth.Meter
}

func newSocket(conn net.Conn, born time.Time) *socket {
	before, _ := inspect(conn)
	s := &socket{Conn: traffic.Counted(quick.Conn(conn)), tcp: conn, born: born, prefaceBytes: before.sentBytes + uint64(before.unsentBytes), congestion: tune(conn)}
	s.packetBytes.Store(cmp.Or(before.packetBytes, usualPacketBytes))
	return s
}

func (s *socket) Read(b []byte) (int, error) {
	n, err := s.Conn.Read(b)
	if n > 0 {
		s.received.Add(uint64(n))
		s.lastRead.Store(int64(time.Since(s.born)))
	}
	return n, err
}

func (s *socket) heardAt() time.Time { return s.born.Add(time.Duration(s.lastRead.Load())) }

func (s *socket) Write(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.corked == nil {
		return s.write(b)
	}
	*s.corked = append(*s.corked, b...)
	return len(b), nil
}

func (s *socket) write(b []byte) (int, error) {
	s.written.Add(uint64(len(b)))
	s.sentMu.Lock()
	s.sent.Wrote(time.Now(), len(b))
	s.sentMu.Unlock()
	return s.Conn.Write(b)
}

func (s *socket) isIdle() bool {
	s.sentMu.Lock()
	defer s.sentMu.Unlock()
	return s.sent.IsIdle()
}

// unsent counts what has been written and is not yet on its way, in the kernel or waiting to get into it.
func (s *socket) unsent(info kernelInfo) uint64 {
	if info.sentBytes == 0 {
		return 0
	}
	return s.written.Load() - min(s.written.Load(), info.sentBytes)
}

func (s *socket) read(now time.Time, c bandwidth.Connection) bandwidth.Reading {
	s.sentMu.Lock()
	defer s.sentMu.Unlock()
	return s.sent.Read(now, c)
}

// cork gathers all writes until uncork.
func (s *socket) cork() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.corked = takeBuffer()
}

// uncork writes what was gathered, as fast as the drip lets it.
func (s *socket) uncork(d *drip) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for rest := *s.corked; len(rest) > 0 && err == nil; {
		s.backlog.Store(int64(len(rest)))
		bytes, at := d.book(time.Now(), len(rest), int(s.packetBytes.Load()))
		time.Sleep(time.Until(at))
		s.writing.Store(true)
		_, err = s.write(rest[:bytes])
		s.writing.Store(false)
		rest = rest[bytes:]
	}
	s.backlog.Store(0)
	giveBuffer(s.corked)
	s.corked = nil
	return err
}

// inspect asks the system about the connection. Where it will not say, it goes by what was written and read.
func (s *socket) inspect() kernelInfo {
	const bytesPerAckByte = 55
	if info, ok := inspect(s.tcp); ok {
		info.sentBytes -= min(info.sentBytes, s.prefaceBytes)
		info.deliveredBytes -= min(info.deliveredBytes, s.prefaceBytes)
		s.seen = info
		s.packetBytes.Store(cmp.Or(info.packetBytes, usualPacketBytes))
	}
	if s.seen != (kernelInfo{}) {
		return s.seen // also once it is closed: what it had yet to send has not been delivered
	}
	return kernelInfo{deliveredBytes: s.written.Load(), ackBytes: s.received.Load() / bytesPerAckByte}
}

// kernelInfo is what the operating system knows of a TCP connection.
type kernelInfo struct {
	deliveredBytes uint64 // that the other end has acknowledged
	receivedBytes  uint64
	ackBytes       uint64 // of the packets that only acknowledged
	sentBytes      uint64 // for the first time
	lostBytes      uint64 // that were sent again
	packetsIn      uint32 // with data, even if that had come before
	packetBytes    uint32 // what a full one holds
	unsentBytes    int
	roundTrip      time.Duration // the shortest
	lately         time.Duration // the round trip as it is now
	pace           float64       // what it allows itself, in bytes a second; 0 while it has a loss to mend
}

// holdsBack reports whether the connection has a stale idea of its path, and would be the tail of the round.
// The planned rate comes from what the whole link carries.
func (k kernelInfo) holdsBack(plannedRate float64) bool {
	const longS, noticeableS = 0.2, 0.02
	unsent := float64(k.unsentBytes)
	return k.pace > 0 && (unsent > longS*k.pace || (unsent > noticeableS*k.pace && k.pace < plannedRate/2))
}

// RoundTrip is the shortest that the system has seen on a TCP connection, where it will say.
func RoundTrip(conn net.Conn) (time.Duration, bool) {
	info, ok := inspect(conn)
	return info.roundTrip, ok && info.roundTrip > 0
}

// PacketsIn counts the packets with data that have come on a TCP connection, also those that were repeats. It is 0 where
// the system will not say.
func PacketsIn(conn net.Conn) uint32 {
	info, _ := inspect(conn)
	return info.packetsIn
}

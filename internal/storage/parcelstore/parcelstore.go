// Package parcelstore is a station's stash: it holds the parcels that a worker has sent, in case a repair needs them.
//
// Each step has a file, which is never synced and goes with its step. So a system with memory to spare keeps it in its
// cache, and writes little of it. Any parcel may be refused or lost, as it can be computed again.
package parcelstore

import (
	"context"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/commonweal/swarmweave/internal/quick"
	"github.com/commonweal/swarmweave/internal/step/worker"
	"github.com/commonweal/swarmweave/internal/storage/movable"
	"github.com/commonweal/swarmweave/internal/storage/resultstore"
	"github.com/commonweal/swarmweave/internal/vector"
)

const (
	// Two steps of 15 s fill this at 1 Gbit/s.
	mostBytes = 4 << 30
	// Parcels are refused while so much waits for the disk.
	mostUnwrittenBytes = 32 << 20
	// The disk's room is looked at after so many bytes, and this often.
	lookAfterBytes, lookEvery = 32 << 20, time.Second
	// Calls beyond these are dropped, as the disk has stopped.
	mostCalls = 1024
)

// A Store is safe for concurrent use. Only Run touches the disk.
type Store struct {
	dir        string
	spareBytes func() int64
	bell       chan struct{}

	mu        sync.Mutex
	parcels   map[worker.Ticket]*parcel
	last      worker.Ticket
	unwritten []*parcel
	calls     []worker.Ticket

	// Of all parcels, and of those that are in memory.
	heldBytes, unwrittenBytes int64

	// The rest belongs to Run.
	files        map[uint64]*file // by entry
	allowedBytes int64            // until the next look
	fullAt       time.Time
}

type parcel struct {
	ticket worker.Ticket
	entry  uint64
	size   int
	// Once it is put, only Run uses these.
	data     []byte // until it is written
	offset   int64
	checksum uint32
}

type file struct {
	*os.File
	end int64
}

// New returns a store that writes into dir for as long as spareBytes allows, and empties itself if that turns negative.
func New(dir string, spareBytes func() int64) *Store {
	return &Store{dir: dir, spareBytes: spareBytes, bell: make(chan struct{}, 1), parcels: map[worker.Ticket]*parcel{}, files: map[uint64]*file{}}
}

// Put takes a parcel, whose data must not change, or returns 0.
func (s *Store) Put(entry uint64, data []byte) worker.Ticket {
	s.mu.Lock()
	defer s.mu.Unlock()
	size := int64(len(data))
	if s.heldBytes+size > mostBytes || s.unwrittenBytes >= mostUnwrittenBytes {
		return 0
	}
	s.last++
	p := &parcel{ticket: s.last, entry: entry, size: len(data), data: data}
	s.parcels[p.ticket], s.unwritten = p, append(s.unwritten, p)
	s.heldBytes, s.unwrittenBytes = s.heldBytes+size, s.unwrittenBytes+size
	s.ring()
	return p.ticket
}

// Call has Run give a parcel back.
func (s *Store) Call(ticket worker.Ticket) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.calls) < mostCalls {
		s.calls = append(s.calls, ticket)
		s.ring()
	}
}

// KeepOnly drops the parcels of all steps but those that the entries have opened.
func (s *Store) KeepOnly(entries []uint64) {
	s.drop(func(p *parcel) bool { return !slices.Contains(entries, p.entry) })
}

func (s *Store) drop(pick func(*parcel) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for ticket, p := range s.parcels {
		if pick(p) {
			delete(s.parcels, ticket)
			s.heldBytes -= int64(p.size)
		}
	}
}

func (s *Store) ring() {
	select {
	case s.bell <- struct{}{}:
	default:
	}
}

// Run writes and reads until ctx ends. It gives nil for a parcel that is lost or damaged.
func (s *Store) Run(ctx context.Context, give func(worker.Ticket, []byte)) {
	var look <-chan time.Time // an idle peer has no timer
	for ctx.Err() == nil {
		if look == nil && len(s.files) > 0 {
			look = time.After(lookEvery)
		}
		select {
		case <-ctx.Done():
		case <-look:
			look = nil
			s.lookAtRoom(0)
			s.removeEmptyFiles()
		case <-s.bell:
			s.serve(give)
		}
	}
	for _, f := range s.files {
		f.Close()
		_ = os.Remove(f.Name()) // the next start tries again
	}
}

// serve does one thing, and rings if there may be more. A repair waits for the calls, so they go first.
func (s *Store) serve(give func(worker.Ticket, []byte)) {
	if ticket, p := s.nextCall(); ticket != 0 {
		give(ticket, s.read(p))
	} else if p := s.nextUnwritten(); p != nil {
		s.settle(p)
	} else {
		return
	}
	s.ring()
}

func (s *Store) nextCall() (ticket worker.Ticket, _ *parcel) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.calls) > 0 {
		ticket, s.calls = s.calls[0], s.calls[1:]
	}
	return ticket, s.parcels[ticket]
}

func (s *Store) nextUnwritten() (p *parcel) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.unwritten) > 0 {
		p, s.unwritten = s.unwritten[0], s.unwritten[1:]
	}
	return p
}

// settle frees a parcel's memory, whether or not the disk takes it.
func (s *Store) settle(p *parcel) {
	if isWritten := s.write(p); !isWritten {
		s.drop(func(other *parcel) bool { return other == p })
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	p.data, s.unwrittenBytes = nil, s.unwrittenBytes-int64(p.size)
}

func (s *Store) write(p *parcel) (isWritten bool) {
	size := int64(p.size)
	if !s.hasRoom(size) {
		return false
	}
	f := s.files[p.entry]
	if f == nil {
		created, err := movable.CreateTemp(s.dir, "spill-*"+resultstore.Suffix)
		if err != nil {
			return false
		}
		f = &file{File: created}
		s.files[p.entry] = f
	}
	if _, err := f.WriteAt(p.data, f.end); err != nil {
		return false
	}
	p.offset, p.checksum = f.end, vector.Checksum(p.data)
	f.end, s.allowedBytes = f.end+size, s.allowedBytes-size
	return true
}

// read returns nil unless it has the very bytes that were put. The parcel may be nil.
func (s *Store) read(p *parcel) []byte {
	if p == nil {
		return nil
	}
	if p.data != nil {
		return p.data
	}
	data := make([]byte, p.size)
	if _, err := s.files[p.entry].ReadAt(data, p.offset); err != nil || vector.Checksum(data) != p.checksum {
		return nil
	}
	return data
}

func (s *Store) hasRoom(size int64) bool {
	if s.allowedBytes < size && time.Since(s.fullAt) > lookEvery {
		s.lookAtRoom(size)
		if s.allowedBytes < size {
			s.fullAt = time.Now()
		}
	}
	return s.allowedBytes >= size
}

// lookAtRoom allows more writes, or gives all room back to what needs it more.
func (s *Store) lookAtRoom(nextBytes int64) {
	spare := s.spareBytes()
	s.allowedBytes = min(spare, max(lookAfterBytes, nextBytes))
	if spare < 0 {
		s.KeepOnly(nil)
	}
}

func (s *Store) removeEmptyFiles() {
	empty := maps.Clone(s.files)
	s.mu.Lock()
	for _, p := range s.parcels {
		delete(empty, p.entry)
	}
	s.mu.Unlock()
	for entry, f := range empty {
		quick.Discard(f.File)
		delete(s.files, entry)
	}
}

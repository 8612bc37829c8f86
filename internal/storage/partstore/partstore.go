// Package partstore keeps the chunks that an owner has been sent: in memory up to a budget, and on disk beyond it.
package partstore

import (
	"fmt"
	"os"
	"sync"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/quick"
	"github.com/commonweal/swarmweave/internal/storage/quota"
	"github.com/commonweal/swarmweave/internal/vector"
)

const slotBytes = vector.ChunkValues * vector.ValueBytes

type slot [slotBytes]byte

var slots = sync.Pool{New: func() any { return new(slot) }}

type entry struct {
	memory   *slot // nil if the chunk is on disk
	offset   int64
	size     int32
	checksum uint32
}

// A Store holds one step's chunks. It is not safe for concurrent use.
type Store struct {
	// Quota, if set, bounds the disk. The store takes a quarter of it at most, so that results still fit.
	Quota        *quota.Quota
	grantedBytes int64

	dir       string
	roomBytes int64
	entries   map[member.Key]entry
	spill     quick.File
	spillEnd  int64
	freed     []int64 // offsets in the spill file
	scratch   slot
}

// New returns an empty store that spills into dir.
func New(dir string, budgetBytes int64) *Store {
	return &Store{dir: dir, roomBytes: budgetBytes, entries: map[member.Key]entry{}}
}

// Put keeps a copy of a chunk, in place of any with the same key.
func (s *Store) Put(key member.Key, data []byte, checksum uint32) error {
	e, known := s.entries[key]
	switch {
	case known:
	case s.roomBytes >= slotBytes:
		e.memory, s.roomBytes = slots.Get().(*slot), s.roomBytes-slotBytes
	case len(s.freed) > 0:
		e.offset, s.freed = s.freed[0], s.freed[1:]
	default:
		e.offset, s.spillEnd = s.spillEnd, s.spillEnd+slotBytes
	}
	e.size, e.checksum = int32(len(data)), checksum
	if e.memory != nil {
		copy(e.memory[:], data)
	} else if err := s.write(data, e.offset); err != nil {
		return fmt.Errorf("spill a chunk: %w", err)
	}
	s.entries[key] = e
	return nil
}

func (s *Store) write(data []byte, offset int64) (err error) {
	if s.spill.File == nil {
		if s.spill.File, err = os.CreateTemp(s.dir, "spill-"); err != nil {
			return err
		}
	}
	if err := s.makeRoomAt(offset); err != nil {
		return err
	}
	_, err = s.spill.WriteAt(data, offset)
	return err
}

// makeRoomAt has the quota, if there is one, grant the spill file a slot at an offset.
func (s *Store) makeRoomAt(offset int64) error {
	const grants = 256 // to a whole quota: each costs a look at the whole folder
	if s.Quota == nil || offset < s.grantedBytes {
		return nil
	}
	wanted := offset + max(1, s.Quota.LimitBytes/grants/slotBytes)*slotBytes
	if wanted > s.Quota.LimitBytes/4 {
		return quota.ErrExceeded
	}
	if err := s.Quota.Grow(s.spill.File, wanted); err != nil {
		return err
	}
	s.grantedBytes = wanted
	return nil
}

// Get returns a chunk, good until the next call, or false if it is missing or damaged.
func (s *Store) Get(key member.Key) ([]byte, bool) {
	e, ok := s.entries[key]
	data := s.scratch[:e.size]
	if e.memory != nil {
		data = e.memory[:e.size]
	} else if ok {
		_, err := s.spill.ReadAt(data, e.offset)
		ok = err == nil
	}
	return data, ok && vector.Checksum(data) == e.checksum
}

// Delete forgets a chunk, so that another can have its place.
func (s *Store) Delete(key member.Key) {
	switch e, known := s.entries[key]; {
	case !known:
	case e.memory != nil:
		slots.Put(e.memory)
		s.roomBytes += slotBytes
	default:
		s.freed = append(s.freed, e.offset)
	}
	delete(s.entries, key)
}

// Close forgets everything.
func (s *Store) Close() {
	for _, e := range s.entries {
		if e.memory != nil {
			slots.Put(e.memory)
		}
	}
	s.entries = nil
	if s.spill.File != nil {
		quick.Discard(s.spill.File)
	}
}

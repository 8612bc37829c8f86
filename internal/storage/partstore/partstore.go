// Package partstore keeps the chunks that an owner has been sent: in memory up to a budget, and on disk beyond it.
package partstore

import (
	"fmt"
	"slices"
	"sync"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/budget"
	"github.com/commonweal/swarmweave/internal/quick"
	"github.com/commonweal/swarmweave/internal/storage/movable"
	"github.com/commonweal/swarmweave/internal/storage/quota"
	"github.com/commonweal/swarmweave/internal/storage/resultstore"
	"github.com/commonweal/swarmweave/internal/vector"
)

// Without a target nearly all chunks have this size, and their memory is used again.
const slotBytes = vector.ChunkValues * vector.ValueBytes

type slot [slotBytes]byte

var slots = sync.Pool{New: func() any { return new(slot) }}

type entry struct {
	memory   []byte // nil if the chunk is on disk
	offset   int64
	size     int32
	checksum uint32
}

// room is rounded up, so that a place that has been freed suits many chunks.
func (e entry) room() int64 {
	const unitBytes = 1024
	return (int64(e.size) + unitBytes - 1) / unitBytes * unitBytes
}

// A Budget is what the stores of all a peer's stages have together. They are not safe for use side by side.
type Budget struct {
	memory       budget.Account
	leaveBytes   int64 // of the memory, for what cannot go to disk
	grantedBytes int64 // on disk
}

// NewBudget returns a budget of so much memory.
func NewBudget(bytes int64) *Budget { return Within(budget.New(bytes), 0) }

// Within returns a budget that takes its memory from the peer's, for as long as that leaves some bytes spare.
func Within(memory *budget.Budget, leaveBytes int64) *Budget {
	return &Budget{memory: memory.Open(), leaveBytes: leaveBytes}
}

// A Store holds one step's chunks. It is not safe for concurrent use.
type Store struct {
	// Quota, if set, bounds the disk. The stores of a budget take a quarter of it at most, so that results still fit.
	Quota        *quota.Quota
	grantedBytes int64

	dir      string
	budget   *Budget
	entries  map[member.Key]entry
	spill    quick.File
	spillEnd int64
	freed    map[int64][]int64 // offsets in the spill file, by the room that they have
	scratch  []byte
}

// New returns a store with a budget of its own.
func New(dir string, budgetBytes int64) *Store { return NewBudget(budgetBytes).NewStore(dir) }

// NewStore returns an empty store that spills into dir.
func (b *Budget) NewStore(dir string) *Store {
	return &Store{dir: dir, budget: b, entries: map[member.Key]entry{}, freed: map[int64][]int64{}}
}

// Put keeps a copy of a chunk, in place of any with the same key.
func (s *Store) Put(key member.Key, data []byte, checksum uint32) error {
	s.Delete(key)
	e := entry{size: int32(len(data)), checksum: checksum}
	switch freed := s.freed[e.room()]; {
	case s.budget.memory.SpareBytes()-s.budget.leaveBytes >= e.room():
		e.memory = inMemory(data)
		s.budget.memory.Add(e.room())
	case len(freed) > 0:
		e.offset, s.freed[e.room()] = freed[0], freed[1:]
	default:
		e.offset, s.spillEnd = s.spillEnd, s.spillEnd+e.room()
	}
	if e.memory == nil {
		if err := s.write(data, e.offset); err != nil {
			return fmt.Errorf("spill a chunk: %w", err)
		}
	}
	s.entries[key] = e
	return nil
}

// inMemory returns a copy that is never nil.
func inMemory(data []byte) []byte {
	if len(data) == slotBytes {
		return append(slots.Get().(*slot)[:0], data...)
	}
	return append(make([]byte, 0, len(data)), data...)
}

func (e entry) release() {
	if len(e.memory) == slotBytes {
		slots.Put((*slot)(e.memory))
	}
}

func (s *Store) write(data []byte, offset int64) (err error) {
	if s.spill.File == nil {
		if s.spill.File, err = movable.CreateTemp(s.dir, "spill-*"+resultstore.Suffix); err != nil {
			return err
		}
	}
	if err := s.makeRoomUpTo(offset + int64(len(data))); err != nil {
		return err
	}
	_, err = s.spill.WriteAt(data, offset)
	return err
}

// makeRoomUpTo has the quota, if there is one, grant the spill file some size.
func (s *Store) makeRoomUpTo(end int64) error {
	const grants = 256 // to a whole quota: each costs a look at the whole folder
	if s.Quota == nil || end <= s.grantedBytes {
		return nil
	}
	wanted := max(end, s.grantedBytes+s.Quota.LimitBytes/grants)
	if s.budget.grantedBytes+wanted-s.grantedBytes > s.Quota.LimitBytes/4 {
		return quota.ErrExceeded
	}
	if err := s.Quota.Grow(s.spill.File, wanted); err != nil {
		return err
	}
	s.budget.grantedBytes += wanted - s.grantedBytes
	s.grantedBytes = wanted
	return nil
}

// Get returns a chunk, good until the next call, or false if it is missing or damaged.
func (s *Store) Get(key member.Key) ([]byte, bool) {
	e, ok := s.entries[key]
	data := e.memory
	if ok && data == nil {
		s.scratch = slices.Grow(s.scratch, int(e.size))
		data = s.scratch[:e.size]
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
		e.release()
		s.budget.memory.Add(-e.room())
	default:
		s.freed[e.room()] = append(s.freed[e.room()], e.offset)
	}
	delete(s.entries, key)
}

// Close forgets everything.
func (s *Store) Close() {
	for _, e := range s.entries {
		if e.memory != nil {
			e.release()
			s.budget.memory.Add(-e.room())
		}
	}
	s.budget.grantedBytes -= s.grantedBytes
	s.entries, s.grantedBytes = nil, 0
	if s.spill.File != nil {
		quick.Discard(s.spill.File)
	}
}

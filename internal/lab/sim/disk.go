package sim

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

var errDiskFull = errors.New("the disk is full")

// A file is one result, or one snapshot, on a machine's disk.
type file struct {
	machine *machine
	step    uint64
	data    []byte
	layout  vector.Layout
	madeAt  time.Duration
	// synced is what the file held when it was last synced, or nil.
	synced  []byte
	removed bool
	// missedAt is when it was last removed, or its peer stopped.
	missedAt time.Duration
	// setAside means that an archive has moved it out of its own reach.
	setAside bool
	// doubted means that its peer has let it go, and will read it again.
	doubted bool
	// failedRead means that a read of it has failed since its peer last took it up. An audit reads on several cores.
	failedRead atomic.Bool

	save      *pb.Save // if its own trainer has saved it
	snapshot  *pb.Snapshot
	archived  *pb.Snapshot // what an archive calls a result
	isDeposit bool
	checksums map[int64]uint32 // by offset, of a snapshot that is being fetched
}

func (f *file) ReadAt(b []byte, offset int64) (int, error) {
	if f.removed {
		return 0, errors.New("the file is closed")
	}
	if f.failsRead() {
		return 0, errUnreadable
	}
	return bytes.NewReader(f.data).ReadAt(b, offset)
}

func (f *file) WriteAt(b []byte, offset int64) (int, error) {
	if f.removed || f.machine.refusesBytes() {
		return 0, errDiskFull
	}
	if f.checksums != nil {
		f.checksums[offset] = vector.Checksum(b)
	}
	return copy(f.data[offset:], b), nil
}

func (f *file) Remove() {
	if f.doubted {
		return
	}
	f.removed, f.missedAt = true, f.machine.w.now
	f.machine.w.judge.removed(f)
}

// inspect reads a file as package checkpointstore does: until it is sealed, checksums say which chunks reached the disk.
func (f *file) inspect() (fingerprint vector.Fingerprint, chunks vector.Set) {
	layout := vector.LayoutOfBytes(int64(len(f.data)), f.machine.w.chunkValues, quantize.Bits(f.archived.GetResultBits()), allreduce.ReadSpan(f.archived.GetExact()))
	fingerprint = vector.NewFingerprint(layout)
	for chunk := range layout.Chunks() {
		data := f.data[layout.Offset(chunk):layout.Offset(chunk+1)]
		checksum, written := f.checksums[layout.Offset(chunk)]
		if fingerprint.Add(chunk, data); f.checksums == nil || (written && checksum == vector.Checksum(data)) {
			chunks.Add(chunk)
		}
	}
	return fingerprint, chunks
}

// isDamaged is for a state, or any file of an archive.
func (f *file) isDamaged() bool {
	fingerprint, _ := f.inspect()
	digest := fingerprint.Digest()
	return !bytes.Equal(digest[:], cmp.Or(f.snapshot, f.archived).Digest)
}

// keep syncs the file, and reports whether that worked.
func (f *file) keep() bool {
	if f.removed || f.machine.isFull() {
		return false
	}
	f.synced, f.checksums = bytes.Clone(f.data), nil
	f.machine.w.judge.kept(f)
	return true
}

func (m *machine) isFull() bool { return m.w.now < m.fullUntil }

// wasFull is true for as long after the fault as a peer may take its disk for full, and a report is on its way.
func (m *machine) wasFull() bool { return m.fullUntil > 0 && m.w.now < m.fullUntil+11*time.Second }

// refusesBytes is true of some writes to a full disk; memory takes the others.
func (m *machine) refusesBytes() bool { return m.isFull() && m.w.chance(0.3) }

// NewFile and NewPartStore make a machine the member's storage.
func (m *machine) NewFile(step uint64, layout vector.Layout) (member.File, error) {
	made, err := m.newFile(step, layout.Bytes())
	if err == nil {
		made.(*file).layout = layout
	}
	return made, err
}

func (m *machine) newFile(step uint64, sizeBytes int64) (member.File, error) {
	if m.refusesBytes() {
		return nil, errDiskFull
	}
	f := &file{machine: m, step: step, data: make([]byte, sizeBytes), madeAt: m.w.now}
	m.files = append(m.files, f)
	return f, nil
}

// NewScratch gives a file that no later life sees.
func (m *machine) NewScratch(sizeBytes int64) (member.File, error) {
	if m.refusesBytes() {
		return nil, errDiskFull
	}
	return &file{machine: m, data: make([]byte, sizeBytes)}, nil
}

func (m *machine) NewPartStore() member.PartStore { return partStore{m, map[member.Key][]byte{}} }

// losePower leaves of each unsynced file all, nothing, or a part.
func (m *machine) losePower() {
	for _, f := range m.files {
		switch {
		case f.synced != nil:
			f.data = bytes.Clone(f.synced)
		case m.w.chance(0.5):
			f.removed = true
		default:
			clear(f.data[m.w.IntN(len(f.data)+1):])
		}
	}
}

// rollBack puts a copy from an earlier time in the disk's place.
func (m *machine) rollBack(to time.Duration) {
	m.files = slices.DeleteFunc(m.files, func(f *file) bool { return f.madeAt > to })
	for _, f := range m.files {
		wasRemoved := f.removed
		f.removed = f.removed && m.w.chance(0.5)
		isListed := slices.ContainsFunc(m.w.judge.synced, func(c copyOnDisk) bool { return c.file == f })
		if wasRemoved && !f.removed && f.synced != nil && !f.setAside && !isListed { // it is a copy again
			m.w.judge.kept(f)
		}
	}
}

// rot changes a byte of one of the newest files, and has part stores lose chunks for a time.
func (m *machine) rot(until time.Duration) {
	if m.rottingUntil = until; len(m.files) == 0 {
		return
	}
	f := pick(m.w.dice, m.files[max(0, len(m.files)-2):]...)
	f.rot(m.w.IntN(len(f.data)))
}

func (f *file) rot(offset int) {
	f.data[offset]++
	f.machine.w.judge.rotted[f] = true
}

// restore offers a new peer the files of earlier lives.
func (p *peer) restore(files []*file) {
	for _, f := range files {
		p.restoreFile(f)
	}
	p.trainer.held.NoteReading(false)
	p.trainer.held.EndChecking()
	if p.restored = true; p.archivist != nil {
		p.archivist.IsRestored = true
		p.archivist.scrub()
	}
}

func (p *peer) restoreResult(f *file) {
	layout := p.w.layout
	if f.layout.Bits != 0 { // its name tells
		layout = f.layout
	} else if p.w.settings.StageValues != nil { // only its size tells, as on a real disk
		layout = vector.Layout{Values: len(f.data) / vector.ValueBytes, ChunkValues: layout.ChunkValues}
	}
	if fingerprint, err := vector.Scan(f, layout, func(int, []byte) error { return nil }); err == nil {
		p.member.Restore(f.step, f, layout, fingerprint)
	}
}

// A partStore loses chunks while the machine's disk is bad. The real one finds that out by their checksums.
type partStore struct {
	machine *machine
	chunks  map[member.Key][]byte
}

func (s partStore) Put(key member.Key, data []byte, _ uint32) error {
	if s.machine.refusesBytes() {
		return errDiskFull
	}
	s.chunks[key] = bytes.Clone(data)
	return nil
}

func (s partStore) Get(key member.Key) ([]byte, bool) {
	if m := s.machine; m.w.now < m.rottingUntil && m.w.chance(0.1) {
		delete(s.chunks, key)
	}
	data, ok := s.chunks[key]
	return s.machine.forged(key, data), ok
}

func (s partStore) Delete(key member.Key) { delete(s.chunks, key) }

func (s partStore) Close() { clear(s.chunks) }

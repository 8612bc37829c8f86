// Package resultstore keeps results as files, which trainers read and keepers sync.
//
// A file's name says only which step it was for, and if it is quantized, in how many bits and with which exact values.
// After a restart nothing is believed of it but its digest.
package resultstore

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"sync/atomic"

	"github.com/commonweal/swarmweave/internal/quick"
	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
	"github.com/commonweal/swarmweave/internal/storage/movable"
	"github.com/commonweal/swarmweave/internal/storage/quota"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

const quantizedName, exactName = "step-%d-%dbit-", "exact-%d-%d-"

// Suffix ends the name of every file that the peer makes in the folder, which may also have a person's.
const Suffix = ".swarmweave"

var (
	resultName = regexp.MustCompile(`^step-\d+-(\d+bit-(exact-\d+-\d+-)?)?\d+\.swarmweave$`)
	litterName = regexp.MustCompile(`^(scratch|spill)-\d+\.swarmweave$`)
)

// A Store is a folder of results.
type Store struct {
	// Quota, if set before the first New, bounds the folder.
	Quota *quota.Quota
	// MemoryBytes, likewise, is how much of the coded results stays off the disk until Keep.
	MemoryBytes int64
	dir         string
	heldBytes   atomic.Int64

	mu       sync.Mutex
	spareDir string // in memory, for when the disk is full
	newest   *File
	flushing atomic.Bool
	undone   atomic.Pointer[Undone]
}

// Undone says which steps have been given up, and where their results go in place of being removed.
type Undone struct {
	Has func(step uint64) bool
	Dir string
}

// Spare has every result of those steps that was ever synced set aside by its Remove.
func (s *Store) Spare(undone Undone) { s.undone.Store(&undone) }

// A File is one result.
type File struct {
	quick.File
	Step  uint64
	bits  quantize.Bits
	exact quantize.Span
	spare bool
	path  string // of one from an earlier life
	store *Store // nil for scratch
	kept  atomic.Bool

	// Of a file that is in memory: how its name will begin, and its size.
	prefix         string
	heldBytes      int64
	moving, handle sync.RWMutex
}

// Open returns the store in dir, and the files that it holds. It removes an earlier life's scratch files.
func Open(dir string) (*Store, []*File, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, nil, err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, nil, err
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, nil, err
	}
	var files []*File
	store := &Store{dir: dir}
	for _, entry := range entries {
		f := &File{path: filepath.Join(dir, entry.Name()), store: store}
		if litterName.MatchString(entry.Name()) {
			os.Remove(f.path)
		} else if resultName.MatchString(entry.Name()) {
			if _, err := fmt.Sscanf(entry.Name(), quantizedName, &f.Step, &f.bits); err != nil {
				f.bits = 0
			}
			// Most names have none.
			_, _ = fmt.Sscanf(entry.Name(), quantizedName+exactName, &f.Step, new(int), &f.exact.From, &f.exact.To)
			f.File.File, _ = reopen(f.path) // Inspect tries again
			files = append(files, f)
		}
	}
	return store, files, atomicfile.SyncDir(filepath.Dir(dir))
}

// Dir is the store's folder.
func (s *Store) Dir() string { return s.dir }

// HasSlack reports whether the disk has room to spare, for results that the run can do without.
func (s *Store) HasSlack() bool {
	const slackBytes = 256 << 20 // twelve of the largest of which more than the usual number fit the budget
	free, err := quota.FreeBytes(s.dir)
	return err == nil && free > slackBytes
}

// New returns an empty result. If the disk has no room it is made in memory, and cannot be synced.
func (s *Store) New(step uint64, layout vector.Layout) (f *File, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	name, bits, sizeBytes := fmt.Sprintf("step-%d-", step), layout.Bits, layout.Bytes()
	if bits != 0 {
		name = fmt.Sprintf(quantizedName, step, bits)
	}
	if bits.IsRate() && layout.Exact.Len() > 0 {
		name += fmt.Sprintf(exactName, layout.Exact.From, layout.Exact.To)
	}
	if isKeeper := s.newest != nil && s.newest.kept.Load(); bits != 0 && !isKeeper { // a keeper's is written as it comes
		f = s.inMemory(name, sizeBytes)
	}
	if f == nil {
		f, err = s.createAnywhere(name, sizeBytes)
	}
	if err == nil {
		f.Step, f.store, s.newest = step, s, f
	}
	return f, err
}

// NewScratch is New for a file that the next Open removes.
func (s *Store) NewScratch(sizeBytes int64) (*File, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.createAnywhere("scratch-", sizeBytes)
}

func (s *Store) createAnywhere(prefix string, sizeBytes int64) (*File, error) {
	f, err := create(s.dir, prefix, sizeBytes, s.Quota)
	if err == nil || errors.Is(err, quota.ErrExceeded) {
		return f, err // a volunteer who limits the disk does not offer memory instead
	}
	if s.spareDir == "" {
		s.spareDir, _ = os.MkdirTemp(memoryDir(), "swarmweave-")
	}
	f, _ = create(s.spareDir, prefix, sizeBytes, nil)
	if f == nil {
		return nil, err // the disk's, which says more
	}
	f.spare = true
	return f, nil
}

// Close removes what the store holds in memory.
func (s *Store) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.spareDir != "" {
		os.RemoveAll(s.spareDir)
	}
}

func memoryDir() string {
	if info, err := os.Stat("/dev/shm"); err == nil && info.IsDir() {
		return "/dev/shm"
	}
	return os.TempDir()
}

func create(dir, prefix string, sizeBytes int64, limit *quota.Quota) (*File, error) {
	file, err := movable.CreateTemp(dir, prefix+"*"+Suffix)
	if err != nil {
		return nil, err
	}
	f := &File{File: quick.File{File: file}}
	if err = limit.Grow(file, sizeBytes); err == nil {
		err = reserve(file, sizeBytes)
	}
	if err != nil {
		f.Remove()
		return nil, err
	}
	_ = os.Chmod(file.Name(), readOnly) // some file systems have no modes
	return f, nil
}

// A trainer is given the peer's own copy, so only the store's handle may write to it.
const readOnly = 0o400

// reopen gives a handle by which a damaged result can be mended.
func reopen(path string) (*os.File, error) {
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && os.Chmod(path, 0o600) == nil {
		defer func() { _ = os.Chmod(path, readOnly) }()
	}
	return movable.OpenFile(path, os.O_RDWR, 0)
}

// Flush starts writing the newest result out in the background, so that little is left for Keep.
func (s *Store) Flush() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f := s.newest; f != nil && s.flushing.CompareAndSwap(false, true) {
		go func() {
			defer s.flushing.Store(false)
			f.handle.RLock()
			file := f.File.File
			f.handle.RUnlock()
			startWriting(file)
		}()
	}
}

// ErrNoResult is for a file whose size fits no result, as when a crash left it empty.
var ErrNoResult = errors.New("its size fits no result")

// Inspect reads a file from an earlier life, in the chunks in which it was made. It stops if ctx ends. Any error
// but ErrNoResult says nothing of the file's bytes, and it may be called again.
func (f *File) Inspect(ctx context.Context) (layout vector.Layout, fingerprint vector.Fingerprint, err error) {
	f.Close()
	if f.File.File, err = reopen(f.path); err != nil {
		return layout, fingerprint, err
	}
	info, err := f.Stat()
	if err != nil {
		return layout, fingerprint, err
	}
	if (f.bits == 0 || f.bits.Valid()) && f.exact.Len() >= 0 {
		layout = vector.LayoutOfBytes(info.Size(), vector.ChunkValues, f.bits, f.exact)
	}
	if layout.Values == 0 || layout.Bytes() != info.Size() {
		return layout, fingerprint, ErrNoResult
	}
	fingerprint, err = vector.Scan(f, layout, func(int, []byte) error { return ctx.Err() })
	return layout, fingerprint, err
}

// Keep returns once the result would survive a loss of power.
func (f *File) Keep() error {
	if f.spare {
		return errors.New("the disk is full")
	}
	if err := f.moveToDisk(); err != nil {
		return err
	}
	if err := f.Sync(); err != nil {
		return err
	}
	f.kept.Store(true)
	return atomicfile.SyncDir(filepath.Dir(f.Name()))
}

// Remove deletes the result in the background. A trainer that has it open can go on reading.
func (f *File) Remove() {
	f.moving.Lock()
	defer f.moving.Unlock()
	if f.leaveMemory() {
		return
	}
	if f.kept.Load() || f.path != "" {
		if undone := f.store.undone.Load(); undone != nil && undone.Has(f.Step) {
			f.Close()
			_ = os.MkdirAll(undone.Dir, 0o700)
			_ = os.Rename(f.Name(), filepath.Join(undone.Dir, filepath.Base(f.Name()))) // or else it stays where it is
			return
		}
	}
	quick.Discard(f.File.File)
}

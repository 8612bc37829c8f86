// Package checkpointstore keeps snapshots of a stage's state on disk, whole or half fetched.
//
// A file's name says which snapshot it should be, but after a restart nothing is believed of it unless its digest
// agrees. Until a file is sealed, each chunk's checksum follows the snapshot's last byte. So a fetch that lost
// power knows which chunks reached the disk, though it never synced.
package checkpointstore

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/quick"
	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
	"github.com/commonweal/swarmweave/internal/storage/movable"
	"github.com/commonweal/swarmweave/internal/storage/quota"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

const (
	nameFormat    = "stage-%d-step-%d-bytes-%d-%x-history-%x-"
	bitsFormat    = "%dbit-"       // follows it in the name of an archive's quantized result
	exactFormat   = "exact-%d-%d-" // and follows that, if the result has exact values
	markSuffix    = ".in-use"
	checksumBytes = 4
	// A snapshot has 1 TB at most.
	mostBytes = 1 << 40
)

// ErrMisread is of a file that has just been written.
var ErrMisread = errors.New("the disk gives back other bytes than it was given")

// A Store is the folder that holds the snapshots. It is made when the first arrives.
type Store struct {
	Dir   string
	Quota *quota.Quota
	// Home is the folder from which its files were set aside, if they were. Their sketches stay beside that.
	Home string
	// ReadOnly opens files for reading alone.
	ReadOnly bool
	// Doubted takes the files whose Doubt is called.
	Doubted func(*File)
}

// A File is one snapshot. It reads as a vector: zeros fill its last value.
type File struct {
	*os.File
	Snapshot *pb.Snapshot
	Layout   vector.Layout
	Origin   Origin
	// Sketch is its trainer's. It is nil for a Fetched file, and if there was none or it has been lost.
	Sketch *pb.Sketch

	store    Store
	path     string
	unopened error
	aside    bool

	sealing  sync.Mutex
	isSealed bool // so it has no checksums, and nothing may be written behind its end
}

// Contents are the chunks that a file was found to have.
type Contents struct {
	Fingerprint vector.Fingerprint
	Chunks      vector.Set
	// Sound means that it has all chunks, and its digest. A sealed file that is not sound is damaged.
	Sealed, Sound bool
	// Empty is of a file that a fault has emptied, or whose maker died in the instant of making it.
	Empty bool
	// Err says why the file could not be read. Nothing is known of its bytes then.
	Err error
}

func newFile(file *os.File, snapshot *pb.Snapshot) *File {
	return &File{File: file, Snapshot: snapshot, Layout: allreduce.LayoutOfFile(snapshot, vector.ChunkValues)}
}

func isValid(s *pb.Snapshot) bool {
	return s.SizeBytes > 0 && s.SizeBytes <= mostBytes && len(s.Digest) == len(vector.Digest{}) &&
		(s.ResultBits == 0 || quantize.Bits(s.ResultBits).Valid())
}

// ownName fits the names that a store makes, and no others: the folder may also have a person's files.
// A name without a history is still a snapshot's, and only the ledger can say what it is worth.
var ownName = regexp.MustCompile(`^stage-\d+-step-\d+-bytes-\d+-[0-9a-f]{64}-(history-[0-9a-f]+-)?(\d+bit-(exact-\d+-\d+-)?)?(own-|fetched-|(from-[0-9a-f]{1,16}-)?(copied-)?(doubted-)?)\d+$`)

// named returns the snapshot that a file should be, or nil if it is not the store's.
func named(name string) *pb.Snapshot {
	s := &pb.Snapshot{}
	if _, err := fmt.Sscanf(name, nameFormat+bitsFormat, &s.Stage, &s.Step, &s.SizeBytes, &s.Digest, &s.History, &s.ResultBits); err != nil {
		s.ResultBits = 0
	} else if _, rest, has := strings.Cut(name, "bit-exact-"); has {
		s.Exact = &pb.ValueSpan{}
		_, _ = fmt.Sscanf("exact-"+rest, exactFormat, &s.Exact.From, &s.Exact.To) // the digest will tell
	}
	if !ownName.MatchString(name) || !isValid(s) {
		return nil
	}
	return s
}

// Check fails if the folder is there, but cannot be listed. List and Files would then understate what it has.
func (v Store) Check() error {
	if _, err := os.ReadDir(v.Dir); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// List names the snapshots, and touches no file.
func (v Store) List() (snapshots []*pb.Snapshot) {
	entries, _ := os.ReadDir(v.Dir) // there is no folder until the first arrives
	for _, entry := range entries {
		if s := named(entry.Name()); s != nil {
			snapshots = append(snapshots, s)
		}
	}
	return snapshots
}

// Files opens all snapshots. If one cannot be opened, Inspect says why.
func (v Store) Files() (files []*File) {
	entries, _ := os.ReadDir(v.Dir)
	for _, entry := range entries {
		if named(entry.Name()) != nil {
			files = append(files, v.open(filepath.Join(v.Dir, entry.Name())))
		}
	}
	return files
}

func (v Store) open(path string) *File {
	mode := os.O_RDWR
	if v.ReadOnly {
		mode = os.O_RDONLY
	}
	file, err := movable.OpenFile(path, mode, 0)
	f := newFile(file, named(filepath.Base(path)))
	f.store, f.path, f.unopened = v, path, err
	// Once it is sealed, an older release's name would pass for that of a file which it had borne out.
	f.readOrigin()
	if f.Origin == Fetched && !v.ReadOnly && !strings.Contains(filepath.Base(path), fetchedInName) {
		f.unopened = v.Adopt(f, f.Snapshot)
	}
	return f
}

// Mark records that the run has a state, and returns once that would survive a loss of power.
func (v Store) Mark() error {
	return atomicfile.Write(v.Dir+markSuffix, strings.NewReader(""))
}

// IsMarked errs towards yes, which keeps more.
func (v Store) IsMarked() bool {
	_, err := os.Stat(v.Dir + markSuffix)
	return !errors.Is(err, os.ErrNotExist)
}

// Create returns an empty file to fetch a snapshot into. Write its chunks, and Seal it once its digest is right.
func (v Store) Create(s *pb.Snapshot) (*File, error) { return v.create(s, nameOf(s, Fetched)) }

func (v Store) create(s *pb.Snapshot, name string) (*File, error) {
	if !isValid(s) {
		return nil, fmt.Errorf("a state has 1 byte to 1 TB, not %d bytes", s.SizeBytes)
	}
	if err := os.MkdirAll(v.Dir, 0o700); err != nil {
		return nil, err
	}
	file, err := movable.CreateTemp(v.Dir, name)
	if err != nil {
		return nil, err
	}
	f := newFile(file, s)
	f.store, f.path = v, file.Name()
	if err := f.prepare(); err != nil {
		f.Remove()
		return nil, err
	}
	return f, nil
}

// prepare gives a new file its unsealed size from the start, or half a save would look damaged.
func (f *File) prepare() error {
	return errors.Join(f.store.Quota.Grow(f.File, f.unsealedSize()), f.Truncate(f.unsealedSize()), f.writeSketch())
}

// nameOf is all of a file's name but the number at its end.
func nameOf(s *pb.Snapshot, origin Origin) string {
	name := fmt.Sprintf(nameFormat, s.Stage, s.Step, s.SizeBytes, s.Digest, s.History)
	if s.ResultBits != 0 {
		name += fmt.Sprintf(bitsFormat, s.ResultBits)
	}
	if s.ResultBits != 0 && s.Exact != nil {
		name += fmt.Sprintf(exactFormat, s.Exact.From, s.Exact.To)
	}
	if origin == Own {
		return name + ownInName
	}
	return name + fetchedInName
}

// Adopt moves a sealed file here, under another name for the same bytes. After a loss of power it may have either.
// Nothing else may use the file meanwhile.
func (v Store) Adopt(f *File, as *pb.Snapshot) error {
	path := filepath.Join(v.Dir, nameOf(as, Fetched)+f.path[strings.LastIndex(f.path, "-")+1:])
	if err := errors.Join(os.MkdirAll(v.Dir, 0o700), os.Rename(f.path, path)); err != nil {
		return err
	}
	f.store, f.path, f.Snapshot, f.Origin = v, path, as, Fetched
	return nil
}

// fill copies a whole snapshot into an empty file, seals it, and reads it back.
func (f *File) fill(input io.Reader) (Contents, error) {
	if _, err := io.Copy(f.File, io.LimitReader(input, f.size())); err != nil {
		return Contents{}, err
	}
	return f.sealAndInspect()
}

func (f *File) sealAndInspect() (Contents, error) {
	if err := f.Seal(); err != nil {
		return Contents{}, err
	}
	contents := f.Inspect()
	if !contents.Sound {
		return Contents{}, cmp.Or(contents.Err, ErrMisread)
	}
	return contents, nil
}

func (f *File) size() int64 { return int64(f.Snapshot.SizeBytes) }

func (f *File) unsealedSize() int64 { return f.size() + int64(checksumBytes*f.Layout.Chunks()) }

// ReadAt reads the snapshot, and zeros past its end.
func (f *File) ReadAt(b []byte, offset int64) (int, error) {
	within := min(int64(len(b)), f.size()-offset)
	clear(b[within:])
	_, err := f.File.ReadAt(b[:within], offset)
	return len(b), err
}

// WriteAt writes one chunk, and until the file is sealed its checksum too.
func (f *File) WriteAt(chunk []byte, offset int64) (int, error) {
	if _, err := f.File.WriteAt(chunk[:min(int64(len(chunk)), f.size()-offset)], offset); err != nil {
		return 0, err
	}
	f.sealing.Lock()
	defer f.sealing.Unlock()
	if f.isSealed {
		return len(chunk), nil
	}
	index := int64(f.Layout.ChunkAt(offset))
	_, err := f.File.WriteAt(binary.LittleEndian.AppendUint32(nil, vector.Checksum(chunk)), f.size()+checksumBytes*index)
	return len(chunk), err
}

// Seal makes a whole file the snapshot and no more, and returns once it would survive a loss of power.
func (f *File) Seal() error {
	f.noteSealed()
	return errors.Join(f.Truncate(f.size()), f.Sync(), syncNewDir(filepath.Dir(f.Name())))
}

func (f *File) noteSealed() {
	f.sealing.Lock()
	defer f.sealing.Unlock()
	f.isSealed = true
}

// Keep seals a file that has been fetched, and reads it back, as its last holder may go on the strength of it.
func (f *File) Keep() error {
	if err := f.Seal(); err != nil || f.ReadsBack() {
		return err
	}
	if f.IsDeleted() {
		return os.ErrNotExist
	}
	return ErrMisread
}

// syncNewDir syncs a folder, and the one above, in which it may just have been made.
func syncNewDir(dir string) error {
	return errors.Join(atomicfile.SyncDir(dir), atomicfile.SyncDir(filepath.Dir(dir)))
}

// Inspect reads all that the file has. Only the digest can tell whether a file with every chunk is right.
func (f *File) Inspect() Contents {
	defer quick.Hurry()()
	c := Contents{Fingerprint: vector.NewFingerprint(f.Layout)}
	info, err := f.Stat()
	c.Err = cmp.Or(f.unopened, err)
	if c.Err != nil {
		return c
	}
	c.Empty = info.Size() == 0
	c.Sealed = !c.Empty && info.Size() != f.unsealedSize()
	if !c.Sealed {
		c.Err = f.readWritten(&c)
	} else if f.noteSealed(); info.Size() >= f.size() { // Seal cuts off what a fault has added
		c.Fingerprint, c.Err = vector.Scan(f, f.Layout, func(int, []byte) error { return nil })
		if c.Err == nil {
			c.Chunks.AddRange(0, f.Layout.Chunks())
		}
	}
	c.Sound = c.Chunks.CountWithout() == f.Layout.Chunks() && c.Fingerprint.Digest() == vector.Digest(f.Snapshot.Digest)
	return c
}

// IsUnsealed reports whether a file has the length of one that is still being written.
func (f *File) IsUnsealed() bool {
	info, err := f.Stat()
	return err == nil && info.Size() == f.unsealedSize()
}

// readWritten finds the chunks of an unsealed file that fit their checksums. It reads none that was never written.
func (f *File) readWritten(c *Contents) error {
	checksums := bufio.NewReader(io.NewSectionReader(f.File, f.size(), int64(checksumBytes*f.Layout.Chunks())))
	var data []byte
	var encoded [checksumBytes]byte
	for chunk := range f.Layout.Chunks() {
		if _, err := io.ReadFull(checksums, encoded[:]); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err != nil {
			return err
		}
		checksum := binary.LittleEndian.Uint32(encoded[:])
		if checksum == 0 {
			continue
		}
		data = slices.Grow(data[:0], f.Layout.Size(chunk))[:f.Layout.Size(chunk)]
		if _, err := f.ReadAt(data, f.Layout.Offset(chunk)); err != nil {
			return err
		}
		if vector.Checksum(data) == checksum {
			c.Fingerprint.Add(chunk, data)
			c.Chunks.Add(chunk)
		}
	}
	return nil
}

// ReadsBack reads a sealed file anew, by its name and from the disk itself, as a later life would find it.
func (f *File) ReadsBack() bool {
	file, err := movable.Open(f.Name())
	if err != nil {
		return false
	}
	defer file.Close()
	uncache(file)
	info, err := file.Stat()
	return err == nil && info.Size() == f.size() && newFile(file, f.Snapshot).Inspect().Sound
}

// Checked reads a file that has been found sound, and fails rather than give other bytes than it had then.
func (f *File) Checked(found Contents) io.ReaderAt {
	return &checkedFile{File: f, fingerprint: found.Fingerprint, chunk: -1}
}

// A checkedFile keeps the last chunk that it has read. It is not safe for concurrent use.
type checkedFile struct {
	*File
	fingerprint vector.Fingerprint
	chunk       int
	data        []byte
}

func (c *checkedFile) ReadAt(b []byte, offset int64) (n int, _ error) {
	for n < len(b) {
		at := offset + int64(n)
		if at >= c.size() {
			return n, io.EOF
		}
		if chunk := c.Layout.ChunkAt(at); chunk != c.chunk {
			c.chunk, c.data = -1, make([]byte, c.Layout.Size(chunk))
			if _, err := c.File.ReadAt(c.data, c.Layout.Offset(chunk)); err != nil {
				return n, fmt.Errorf("%s can no longer be read: %s", c.Name(), err.Error()) // an early end must not pass for the tensor's
			}
			if !c.fingerprint.Has(chunk, c.data) {
				return n, fmt.Errorf("%s has changed since it was checked, so the archive's disk is failing", c.Name())
			}
			c.chunk = chunk
		}
		n += copy(b[n:], c.data[at-c.Layout.Offset(c.chunk):])
	}
	return n, nil
}

// Name is the file's path.
func (f *File) Name() string { return f.path }

// IsReplaced is true of a file whose name now leads to another, which is what a trainer would read.
func (f *File) IsReplaced() bool {
	named, nameErr := os.Stat(f.Name())
	held, err := f.Stat()
	return nameErr == nil && err == nil && !os.SameFile(named, held)
}

// IsDeleted is true of a file that somebody has removed. It can still be read, but not by a trainer or a later life.
func (f *File) IsDeleted() bool {
	_, err := os.Stat(f.Name())
	return errors.Is(err, os.ErrNotExist)
}

// Doubt hands a file that has failed a read to its store's Doubted, once. Remove spares it from then on.
func (f *File) Doubt() {
	if !f.aside {
		f.aside = true
		f.store.Doubted(f)
	}
}

// Reopen closes the file, and returns it as a later life would find it. One that has been deleted is written anew from
// what was open. If that fails, it is gone.
func (f *File) Reopen() (*File, error) {
	defer f.Close()
	if !f.IsDeleted() {
		again := f.store.open(f.Name())
		if again.unopened == nil {
			uncache(again.File)
		}
		return again, nil
	}
	if err := os.MkdirAll(filepath.Dir(f.Name()), 0o700); err != nil {
		return nil, err
	}
	file, err := movable.OpenFile(f.Name(), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600) // by its name, which says where it came from
	if err != nil {
		return nil, err
	}
	again := &File{File: file, Snapshot: f.Snapshot, Layout: f.Layout, Origin: f.Origin, Sketch: f.Sketch, store: f.store, path: f.path, unopened: f.unopened}
	if err = again.prepare(); err == nil {
		_, err = again.fill(io.NewSectionReader(f.File, 0, f.size()))
	}
	if err != nil {
		again.Remove()
		return nil, err
	}
	return again, nil
}

// SetAside closes the file and moves it to a folder from which nothing is removed. It returns where the file now is.
// Remove spares it from then on, even if it could not be moved.
func (f *File) SetAside(dir string) (string, error) {
	f.aside = true
	path := filepath.Join(dir, filepath.Base(f.Name()))
	f.Close()
	if err := errors.Join(os.MkdirAll(dir, 0o700), os.Rename(f.Name(), path)); err != nil {
		return f.Name(), err
	}
	return path, syncNewDir(dir)
}

// Remove deletes the file in the background. A trainer that has it open can go on reading.
func (f *File) Remove() {
	if !f.aside {
		go f.remove()
	}
}

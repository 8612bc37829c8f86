// Package checkpointstore keeps snapshots of a stage's state on disk, whole or half fetched.
//
// A file's name says which snapshot it should be, but after a restart nothing is believed of it unless its digest
// agrees. Until a file is sealed, each chunk's checksum follows the snapshot's last byte. So a fetch that lost
// power knows which chunks reached the disk, though it never synced.
package checkpointstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/quick"
	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
	"github.com/commonweal/swarmweave/internal/storage/quota"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

const (
	nameFormat    = "stage-%d-step-%d-bytes-%d-%x-history-%x-"
	bitsFormat    = "%dbit-" // follows it in the name of an archive's quantized result
	checksumBytes = 4
	// A snapshot has 1 TB at most.
	mostBytes = 1 << 40
)

// A Store is the folder that holds the snapshots. It is made when the first arrives.
type Store struct {
	Dir   string
	Quota *quota.Quota
}

// A File is one snapshot. It reads as a vector: zeros fill its last value.
type File struct {
	*os.File
	Snapshot *pb.Snapshot
	Layout   vector.Layout
	aside    bool
}

// Contents are the chunks that a file was found to have.
type Contents struct {
	Fingerprint vector.Fingerprint
	Chunks      vector.Set
	Sealed      bool
}

func newFile(file *os.File, snapshot *pb.Snapshot) *File {
	layout := vector.LayoutOfBytes(int64(snapshot.SizeBytes), vector.ChunkValues, quantize.Bits(snapshot.ResultBits))
	return &File{File: file, Snapshot: snapshot, Layout: layout}
}

func isValid(s *pb.Snapshot) bool {
	return s.SizeBytes > 0 && s.SizeBytes <= mostBytes && len(s.Digest) == len(vector.Digest{}) &&
		(s.ResultBits == 0 || quantize.Bits(s.ResultBits).Valid())
}

// named returns the snapshot that a file should be. A name without a history is still a snapshot's, and only the
// ledger can say what it is worth.
func named(entry os.DirEntry) *pb.Snapshot {
	s := &pb.Snapshot{}
	if _, err := fmt.Sscanf(entry.Name(), nameFormat+bitsFormat, &s.Stage, &s.Step, &s.SizeBytes, &s.Digest, &s.History, &s.ResultBits); err != nil {
		s.ResultBits = 0
	}
	return s
}

// List names the snapshots, and touches no file.
func (v Store) List() (snapshots []*pb.Snapshot) {
	entries, _ := os.ReadDir(v.Dir) // there is no folder until the first arrives
	for _, entry := range entries {
		if s := named(entry); isValid(s) {
			snapshots = append(snapshots, s)
		}
	}
	return snapshots
}

// Files opens all snapshots, and removes anything else.
func (v Store) Files() (files []*File) {
	entries, _ := os.ReadDir(v.Dir) // what cannot be read is fetched again
	for _, entry := range entries {
		path, s := filepath.Join(v.Dir, entry.Name()), named(entry)
		if !isValid(s) {
			os.Remove(path)
		} else if file, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
			f := newFile(file, s)
			s.Sketch, files = f.readSketch(), append(files, f)
		}
	}
	return files
}

// Create returns an empty file for a snapshot.
func (v Store) Create(s *pb.Snapshot) (*File, error) {
	if !isValid(s) {
		return nil, fmt.Errorf("a state has 1 byte to 1 TB, not %d bytes", s.SizeBytes)
	}
	if err := os.MkdirAll(v.Dir, 0o700); err != nil {
		return nil, err
	}
	name := fmt.Sprintf(nameFormat, s.Stage, s.Step, s.SizeBytes, s.Digest, s.History)
	if s.ResultBits != 0 {
		name += fmt.Sprintf(bitsFormat, s.ResultBits)
	}
	file, err := os.CreateTemp(v.Dir, name)
	if err != nil {
		return nil, err
	}
	f := newFile(file, s)
	if err := errors.Join(f.writeSketch(), v.Quota.Grow(file, f.size()+int64(checksumBytes*f.Layout.Chunks()))); err != nil {
		f.Remove()
		return nil, err
	}
	return f, nil
}

// Save copies a trainer's file, and returns once the copy would survive a loss of power.
func (v Store) Save(input *os.File, sizeBytes int64, at *pb.Mark, sketch *pb.Sketch) (*File, Contents, error) {
	defer quick.Hurry()()
	source := newFile(input, &pb.Snapshot{Stage: at.Stage, Step: at.Step, History: at.History, SizeBytes: uint64(sizeBytes), Sketch: sketch})
	scanned, err := vector.Scan(source, source.Layout, func(int, []byte) error { return nil })
	if err != nil {
		return nil, Contents{}, err
	}
	digest := scanned.Digest()
	source.Snapshot.Digest = digest[:]
	f, err := v.Create(source.Snapshot)
	if err != nil {
		return nil, Contents{}, err
	}
	contents, err := f.fill(input)
	if err != nil {
		f.Remove()
		return nil, Contents{}, err
	}
	return f, contents, nil
}

// fill copies a whole snapshot into an empty file, seals it, and reads it back.
func (f *File) fill(input *os.File) (Contents, error) {
	if _, err := io.Copy(f.File, io.LimitReader(input, f.size())); err != nil {
		return Contents{}, err
	}
	if err := f.Seal(); err != nil {
		return Contents{}, err
	}
	contents := f.Inspect()
	if contents.Fingerprint.Digest() != vector.Digest(f.Snapshot.Digest) {
		return Contents{}, errors.New("the copy differs from the input, which must not change until the reply")
	}
	return contents, nil
}

func (f *File) size() int64 { return int64(f.Snapshot.SizeBytes) }

// ReadAt reads the snapshot, and zeros past its end.
func (f *File) ReadAt(b []byte, offset int64) (int, error) {
	within := min(int64(len(b)), f.size()-offset)
	clear(b[within:])
	_, err := f.File.ReadAt(b[:within], offset)
	return len(b), err
}

// WriteAt writes one chunk of an unsealed file.
func (f *File) WriteAt(chunk []byte, offset int64) (int, error) {
	if _, err := f.File.WriteAt(chunk[:min(int64(len(chunk)), f.size()-offset)], offset); err != nil {
		return 0, err
	}
	index := offset / f.Layout.Offset(1) // the size of a whole chunk
	_, err := f.File.WriteAt(binary.LittleEndian.AppendUint32(nil, vector.Checksum(chunk)), f.size()+checksumBytes*index)
	return len(chunk), err
}

// Seal makes a whole file the snapshot and no more, and returns once it would survive a loss of power.
func (f *File) Seal() error {
	return errors.Join(f.Truncate(f.size()), f.Sync(), syncNewDir(filepath.Dir(f.Name())))
}

// syncNewDir syncs a folder, and the one above, in which it may just have been made.
func syncNewDir(dir string) error {
	return errors.Join(atomicfile.SyncDir(dir), atomicfile.SyncDir(filepath.Dir(dir)))
}

// Inspect reads the whole file. Only the digest can tell whether a file with every chunk is right.
func (f *File) Inspect() Contents {
	defer quick.Hurry()()
	checksums := make([]byte, checksumBytes*f.Layout.Chunks())
	read, _ := f.File.ReadAt(checksums, f.size()) // a short read leaves zeros, which fit no chunk
	info, err := f.Stat()
	sealed := read == 0 && (err != nil || info.Size() > 0) // an empty one has only just been made
	var mu sync.Mutex
	var chunks vector.Set
	fingerprint, _ := vector.Scan(f, f.Layout, func(chunk int, data []byte) error { // a failed read leaves chunks out
		if sealed || vector.Checksum(data) == binary.LittleEndian.Uint32(checksums[checksumBytes*chunk:]) {
			mu.Lock()
			defer mu.Unlock()
			chunks.Add(chunk)
		}
		return nil
	})
	return Contents{fingerprint, chunks, sealed}
}

// IsDamaged reads a sealed file anew, by its name and from the disk itself, as a later life would find it.
func (f *File) IsDamaged() bool {
	file, err := os.Open(f.Name())
	if err != nil {
		return errors.Is(err, os.ErrNotExist) // other errors say nothing of its bytes
	}
	defer file.Close()
	uncache(file)
	return newFile(file, f.Snapshot).Inspect().Fingerprint.Digest() != vector.Digest(f.Snapshot.Digest)
}

// SetAside closes the file and moves it to a folder from which nothing is removed. It returns where the file now is.
// Remove spares it from then on, even if it could not be moved.
func (f *File) SetAside(dir string) (string, error) {
	f.aside = true
	path := filepath.Join(dir, filepath.Base(f.Name()))
	if err := errors.Join(f.Close(), os.MkdirAll(dir, 0o700), os.Rename(f.Name(), path)); err != nil {
		return f.Name(), err
	}
	return path, syncNewDir(dir)
}

// Remove deletes the file in the background. A trainer that has it open can go on reading.
func (f *File) Remove() {
	if !f.aside {
		quick.Discard(f.File)
		f.ForgetSketch()
	}
}

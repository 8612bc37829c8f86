package resultstore

import (
	"io"
	"io/fs"

	"github.com/commonweal/swarmweave/internal/quick"
)

// No trainer reads a coded result's file, so it needs no name, and no disk unless it is to be kept.

// inMemory returns nil if the result does not fit the store's memory, or the system has no such files.
func (s *Store) inMemory(prefix string, sizeBytes int64) *File {
	if s.heldBytes.Load()+sizeBytes > s.MemoryBytes {
		return nil
	}
	file := quick.MemoryFile(prefix, sizeBytes)
	if file == nil {
		return nil
	}
	s.heldBytes.Add(sizeBytes)
	return &File{File: quick.File{File: file}, prefix: prefix, heldBytes: sizeBytes}
}

// ReadAt may be called while the file moves to the disk.
func (f *File) ReadAt(b []byte, offset int64) (int, error) {
	f.handle.RLock()
	defer f.handle.RUnlock()
	return f.File.ReadAt(b, offset)
}

// Name changes with such a move.
func (f *File) Name() string {
	f.handle.RLock()
	defer f.handle.RUnlock()
	return f.File.Name()
}

// Stat may be called during one too.
func (f *File) Stat() (fs.FileInfo, error) {
	f.handle.RLock()
	defer f.handle.RUnlock()
	return f.File.Stat()
}

// WriteAt waits for such a move, which would miss the bytes.
func (f *File) WriteAt(b []byte, offset int64) (int, error) {
	f.moving.RLock()
	defer f.moving.RUnlock()
	return f.File.WriteAt(b, offset)
}

func (f *File) moveToDisk() error {
	f.moving.Lock()
	defer f.moving.Unlock()
	if f.heldBytes == 0 {
		return nil
	}
	onDisk, err := create(f.store.dir, f.prefix, f.heldBytes, f.store.Quota)
	if err != nil {
		return err
	}
	if _, err := io.Copy(onDisk.File.File, io.NewSectionReader(f.File.File, 0, f.heldBytes)); err != nil {
		onDisk.Remove()
		return err
	}
	f.handle.Lock()
	defer f.handle.Unlock()
	f.leaveMemory()
	f.File = onDisk.File
	return nil
}

// leaveMemory closes the file if it is in memory, and reports whether it was.
func (f *File) leaveMemory() bool {
	if f.heldBytes == 0 {
		return false
	}
	f.store.heldBytes.Add(-f.heldBytes)
	f.heldBytes = 0
	go f.Close()
	return true
}

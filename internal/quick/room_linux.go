package quick

import (
	"sync"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Room returns memory for one large copy, which the caller frees. It is nil if that would take over half of what the
// machine can spare. Its pages are huge, so it fills several times as fast as the heap or a MemoryFile.
func Room(sizeBytes int64) (room []byte, free func()) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, func() {}
	}
	if memory, err := proc.Meminfo(); err != nil || memory.MemAvailableBytes == nil || uint64(sizeBytes) > *memory.MemAvailableBytes/2 {
		return nil, func() {}
	}
	if room, err = unix.Mmap(-1, 0, int(sizeBytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON); err != nil {
		return nil, func() {}
	}
	_ = unix.Madvise(room, unix.MADV_HUGEPAGE) // small ones are only slower
	var clearing sync.WaitGroup
	clearing.Go(func() { _ = unix.Madvise(room, unix.MADV_POPULATE_WRITE) }) // ahead of the copy, which otherwise does that too
	return room, func() {
		clearing.Wait()
		_ = unix.Munmap(room) // it fails only a second time
	}
}

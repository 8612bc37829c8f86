package shared

import (
	"errors"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// MostBytes bounds a Memory.
const MostBytes int64 = 4 << 30

// New makes a Memory for another process to Map.
func New() (*Memory, error) {
	fd, err := unix.MemfdCreate("swarmweave-tasks", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fd), "shared memory")
	_, err = unix.FcntlInt(file.Fd(), unix.F_ADD_SEALS, unix.F_SEAL_SHRINK)
	if err = errors.Join(err, file.Truncate(MostBytes)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	m, err := Map(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	m.File = file
	return m, nil
}

// Map takes only a file whose pages cannot be taken away, as to touch a missing one would end this process.
func Map(file *os.File) (*Memory, error) {
	fd := int(file.Fd())
	var system unix.Statfs_t
	seals, err := unix.FcntlInt(uintptr(fd), unix.F_GET_SEALS, 0)
	if errors.Join(err, unix.Fstatfs(fd, &system)) != nil || seals&unix.F_SEAL_SHRINK == 0 || system.Type != unix.TMPFS_MAGIC {
		return nil, errors.New("it is no memfd with the seal F_SEAL_SHRINK")
	}
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data, err := unix.Mmap(fd, 0, int(min(info.Size(), MostBytes)), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	_ = unix.Madvise(data, unix.MADV_DONTDUMP) // or a crash would write gigabytes of zeros
	return &Memory{data: data}, nil
}

// Close ends this process's use of it.
func (m *Memory) Close() {
	_ = unix.Munmap(m.data) // it fails only a second time
	m.data = nil
	if m.File != nil {
		m.File.Close()
	}
}

// Attach sends a file's descriptor, with a space that may begin a line of JSON.
func Attach(socket *net.UnixConn, file *os.File) error {
	_, _, err := socket.WriteMsgUnix([]byte(" "), unix.UnixRights(int(file.Fd())), nil)
	return err
}

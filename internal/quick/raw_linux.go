//go:build linux && (amd64 || arm64)

package quick

import (
	"io"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// call makes a system call on a buffer without telling the scheduler, and again if a signal interrupts it.
func call(trap, fd uintptr, b []byte, offset int64) (int, syscall.Errno) {
	for {
		n, _, errno := syscall.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)), uintptr(offset), 0, 0)
		if errno == 0 {
			return int(n), 0
		} else if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

type conn struct {
	net.Conn
	raw syscall.RawConn
}

// Conn returns a connection whose Read and Write are quick.
func Conn(c net.Conn) net.Conn {
	if tcp, ok := c.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			return conn{c, raw}
		}
	}
	return c
}

func (c conn) Read(b []byte) (n int, err error) {
	var errno syscall.Errno
	err = c.raw.Read(func(fd uintptr) bool {
		n, errno = call(syscall.SYS_READ, fd, b, 0)
		return errno != syscall.EAGAIN
	})
	if err == nil && errno == 0 && n == 0 && len(b) > 0 {
		return 0, io.EOF
	}
	return n, either(err, errno)
}

func (c conn) Write(b []byte) (written int, err error) {
	var errno syscall.Errno
	err = c.raw.Write(func(fd uintptr) bool {
		for errno = 0; errno == 0 && written < len(b); {
			var n int
			n, errno = call(syscall.SYS_WRITE, fd, b[written:], 0)
			written += n
		}
		return errno != syscall.EAGAIN
	})
	return written, either(err, errno)
}

func pread(f *os.File, b []byte, offset int64) bool {
	return transfer(syscall.SYS_PREAD64, f, b, offset)
}

func pwrite(f *os.File, b []byte, offset int64) bool {
	return transfer(syscall.SYS_PWRITE64, f, b, offset)
}

// transfer reports whether one small call did it all. Anything else is left to the ordinary way.
func transfer(trap uintptr, f *os.File, b []byte, offset int64) bool {
	const smallBytes = 64 << 10 // a coded chunk's values
	raw, err := f.SyscallConn()
	n := -1
	if err == nil && len(b) <= smallBytes {
		_ = raw.Control(func(fd uintptr) { n, _ = call(trap, fd, b, offset) })
	}
	return n == len(b)
}

func either(err error, errno syscall.Errno) error {
	if err == nil && errno != 0 {
		return errno
	}
	return err
}

func newFileAlarm(ring func()) *Alarm {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil
	}
	file := os.NewFile(uintptr(fd), "alarm")
	raw, _ := file.SyscallConn() // it fails only for a nil file
	go func() {
		// The file need not be read: each expiry wakes this, until the file is closed.
		_ = raw.Read(func(uintptr) bool {
			ring()
			return false
		})
	}()
	return &Alarm{Stop: func() { file.Close() }, arm: func(after time.Duration) {
		when := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(after))}
		_, _, _ = syscall.RawSyscall6(syscall.SYS_TIMERFD_SETTIME, uintptr(fd), 0, uintptr(unsafe.Pointer(&when)), 0, 0, 0)
	}}
}

// TCPInfo asks the kernel about a connection.
func TCPInfo(fd int) (*unix.TCPInfo, error) {
	info, size := new(unix.TCPInfo), uint32(unix.SizeofTCPInfo)
	_, _, errno := syscall.RawSyscall6(syscall.SYS_GETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, unix.TCP_INFO,
		uintptr(unsafe.Pointer(info)), uintptr(unsafe.Pointer(&size)), 0)
	return info, either(nil, errno)
}

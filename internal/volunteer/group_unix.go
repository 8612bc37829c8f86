//go:build unix

package volunteer

import (
	"os"
	"syscall"
)

// A script has a process group of its own, so that its shell and its data loaders end with it.

func interrupt(leader *os.Process) error { return syscall.Kill(-leader.Pid, syscall.SIGINT) }

func killGroup(leader *os.Process) { _ = syscall.Kill(-leader.Pid, syscall.SIGKILL) } // it is usually empty

package volunteer

import (
	"os"
	"syscall"
)

// On Windows a script is killed and not interrupted, and its children are left to themselves.

func ownGroup() *syscall.SysProcAttr { return nil }

func interrupt(leader *os.Process) error { return leader.Kill() }

func tether(*os.Process, string) (end func()) { return func() {} }

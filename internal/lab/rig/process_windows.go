package rig

import (
	"os"
	"syscall"
)

// Windows has no such signals. It runs only the demo, which has no faults.
const (
	pauseSignal  = syscall.Signal(0)
	resumeSignal = syscall.Signal(0)
)

func ownGroup() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{CreationFlags: syscall.CREATE_NEW_PROCESS_GROUP}
}

func signalGroup(leader *os.Process, signal syscall.Signal) error { return leader.Signal(signal) }

func favour(int) {}

//go:build unix

package rig

import (
	"os"
	"syscall"
)

const (
	pauseSignal  = syscall.SIGSTOP
	resumeSignal = syscall.SIGCONT
)

func ownGroup() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func signalGroup(leader *os.Process, signal syscall.Signal) error {
	if err := leader.Signal(syscall.Signal(0)); err != nil { // once it is gone, its ID may be another's
		return err
	}
	return syscall.Kill(-leader.Pid, signal)
}

// favour lets a process group run ahead of the peers, where that is allowed. A real coordinator has a machine
// of its own, and does not queue behind 640 volunteers for a core.
func favour(pid int) { _ = syscall.Setpriority(syscall.PRIO_PGRP, pid, -10) }

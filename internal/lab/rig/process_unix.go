//go:build unix

package rig

import "syscall"

const (
	pauseSignal  = syscall.SIGSTOP
	resumeSignal = syscall.SIGCONT
)

func ownGroup() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// favour lets a process group run ahead of the peers, where that is allowed. A real coordinator has a machine
// of its own, and does not queue behind 640 volunteers for a core.
func favour(pid int) { _ = syscall.Setpriority(syscall.PRIO_PGRP, pid, -10) }

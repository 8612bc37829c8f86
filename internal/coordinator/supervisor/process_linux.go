package supervisor

import "syscall"

// dieWithParent makes SIGKILL end both processes, even if they are paused.
func dieWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }

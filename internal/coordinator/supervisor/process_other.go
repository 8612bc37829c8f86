//go:build !linux

package supervisor

import "syscall"

// dieWithParent has nothing to ask for here. The worker of a killed parent stops because its input ends.
func dieWithParent() *syscall.SysProcAttr { return nil }

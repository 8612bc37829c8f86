//go:build unix

package volunteer

import (
	"os"
	"os/exec"
	"syscall"
)

// A script has a process group of its own, so that its shell and its data loaders end with it.

func interrupt(leader *os.Process) error { return syscall.Kill(-leader.Pid, syscall.SIGINT) }

// tether puts a shell into the group, which kills it once this process is gone, however that ended. Call end when the script has.
func tether(leader *os.Process) (end func()) {
	watcher := exec.Command("/bin/sh", "-c", `trap "" HUP INT TERM; read line; kill -s KILL 0`)
	watcher.Env, watcher.SysProcAttr = []string{}, &syscall.SysProcAttr{Setpgid: true, Pgid: leader.Pid}
	if _, err := watcher.StdinPipe(); err == nil {
		_ = watcher.Start() // a container that has no shell ends with this process anyway
	}
	return func() {
		_ = syscall.Kill(-leader.Pid, syscall.SIGKILL)
		_ = watcher.Wait()
	}
}

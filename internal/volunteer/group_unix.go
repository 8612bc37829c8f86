//go:build unix

package volunteer

import (
	"os"
	"os/exec"
	"syscall"
)

// A script has a process group of its own, so that its shell and its data loaders end with it.

func interrupt(leader *os.Process) error { return syscall.Kill(-leader.Pid, syscall.SIGINT) }

// reaper also kills what has left the group, as torchrun's workers do. It knows them by the mark that they inherit, where /proc shows that.
const reaper = `trap "" HUP INT TERM
read line
for found in $(grep -lsF "$1" /proc/[0-9]*/environ); do
	found=${found#/proc/}
	kill -s KILL "${found%/environ}"
done
kill -s KILL 0`

// tether puts a shell into the group, which kills it once this process is gone, however that ended. Call end when the script has.
func tether(leader *os.Process, mark string) (end func()) {
	watcher := exec.Command("/bin/sh", "-c", reaper, "sh", mark)
	watcher.Env, watcher.SysProcAttr = []string{}, &syscall.SysProcAttr{Setpgid: true, Pgid: leader.Pid}
	line, err := watcher.StdinPipe()
	if err == nil {
		err = watcher.Start() // a container that has no shell ends with this process anyway
	}
	return func() {
		if err == nil {
			_ = line.Close()
			_ = watcher.Process.Signal(syscall.SIGCONT) // the group may have been paused
			_ = watcher.Wait()
		}
		_ = syscall.Kill(-leader.Pid, syscall.SIGKILL)
	}
}

// Package supervisor runs a program's work in a child process, the worker, and starts that again after a crash that a
// new start mends. Go lets nobody recover from a panic in another's goroutine, or from a stack overflow in any.
package supervisor

import (
	"bufio"
	"context"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"
)

const (
	// Signalled plus a signal's number is the exit code of a worker that the signal ended, as in a shell.
	Signalled = 128
	// crashCode is the exit code of a Go program that has crashed.
	crashCode = 2
	// restartInterval keeps a worker that crashes at once from taking a whole core.
	restartInterval = time.Second
)

// A Job says how to start a worker, and when to do so again.
type Job struct {
	// Command makes a worker, which must stop when its standard input ends.
	Command func(restarted bool) *exec.Cmd
	// Recoverable is asked about each crash, with Go's report of it, if there is one. If it says yes, it has told the
	// user why, and the report is not shown.
	Recoverable func(report string) bool
	// Stderr gets what the worker prints there. It must not block, or the worker would.
	Stderr io.Writer
}

// Run returns the exit code of the last worker. When ctx ends, the worker is asked to stop.
func (j Job) Run(ctx context.Context) (exitCode int, err error) {
	runtime.LockOSThread() // Linux kills the worker when the thread that started it ends.
	defer runtime.UnlockOSThread()
	for restarted := false; ; restarted = true {
		rested := time.After(restartInterval)
		state, report, err := j.runOnce(ctx, j.Command(restarted))
		if err != nil {
			return 0, err
		}
		if crashed := !state.Exited() || state.ExitCode() == crashCode; !crashed || !j.Recoverable(report) {
			_, _ = io.WriteString(j.Stderr, report) // There is nowhere else to complain.
			return exitCodeOf(state), nil
		}
		select {
		case <-rested:
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			return 0, nil
		}
	}
}

func (j Job) runOnce(ctx context.Context, worker *exec.Cmd) (state *os.ProcessState, report string, err error) {
	worker.SysProcAttr = dieWithParent()
	stdin, err := worker.StdinPipe()
	if err != nil {
		return nil, "", err
	}
	stderr, err := worker.StderrPipe()
	if err != nil {
		return nil, "", err
	}
	if err := worker.Start(); err != nil {
		return nil, "", err
	}
	defer context.AfterFunc(ctx, func() { _ = stdin.Close() })()
	defer forwardQuit(worker.Process)()
	report = copyUntilCrash(j.Stderr, stderr)
	if err := worker.Wait(); worker.ProcessState == nil {
		return nil, "", err
	}
	return worker.ProcessState, report, nil
}

// forwardQuit makes SIGQUIT show the worker's goroutines instead of ours.
func forwardQuit(worker *os.Process) (stop func()) {
	quit := make(chan os.Signal, 1)
	signal.Notify(quit, syscall.SIGQUIT)
	go func() {
		for received := range quit {
			_ = worker.Signal(received) // It may have ended.
		}
	}()
	return func() {
		signal.Stop(quit)
		close(quit)
	}
}

// reportOpenings are the ways in which Go begins to report a crash.
var reportOpenings = []string{"panic: ", "fatal error: ", "unexpected fault address ", "runtime: "}

// copyUntilCrash passes lines on until the report of a crash begins, and returns all the rest.
func copyUntilCrash(to io.Writer, from io.Reader) (report string) {
	lines := bufio.NewReader(from)
	for {
		line, err := lines.ReadString('\n')
		if slices.ContainsFunc(reportOpenings, func(opening string) bool { return strings.HasPrefix(line, opening) }) {
			rest, _ := io.ReadAll(lines) // An error ends it too.
			return line + string(rest)
		}
		_, _ = io.WriteString(to, line)
		if err != nil { // A log that cannot be written must not hold the worker up.
			return ""
		}
	}
}

func exitCodeOf(state *os.ProcessState) int {
	if status, ok := state.Sys().(syscall.WaitStatus); ok && status.Signaled() {
		return Signalled + int(status.Signal())
	}
	return state.ExitCode()
}

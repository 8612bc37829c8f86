package volunteer

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"time"
)

// goodbyeTakes is how long a script has to end after it is interrupted, in which it may still save a state.
const goodbyeTakes = 30 * time.Second

// markVariable begins the variable by which a script's processes are known.
const markVariable = "STARTED_BY_SWARMWEAVE="

// A Script is a trainer in a process of its own.
type Script struct {
	Command []string
	Env     []string
	Dir     string
	// Output gets all that it prints, in whole lines.
	Output io.Writer
}

// ForPeer returns the script as the trainer of a peer. It takes the absolute path of the folder with that one's socket.
func (s Script) ForPeer(dir string) Script {
	s.Env = append(slices.Clip(s.Env), "SWARMWEAVE_PEER_DIR="+dir, "PYTHONUNBUFFERED=1")
	return s
}

// Run interrupts the script when ctx ends, as Ctrl-C would. None of its processes is left when it returns.
func (s Script) Run(ctx context.Context) error {
	runtime.LockOSThread() // Linux kills the script when the thread that started it ends.
	defer runtime.UnlockOSThread()
	output := &lines{to: s.Output}
	defer output.flush()
	cmd := exec.CommandContext(ctx, s.Command[0], s.Command[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr, cmd.WaitDelay, cmd.SysProcAttr = s.Env, output, output, goodbyeTakes, ownGroup()
	mark := markVariable + rand.Text()
	cmd.Env = append(cmd.Environ(), mark)
	cmd.Dir, cmd.Cancel = s.Dir, func() error { return interrupt(cmd.Process) }
	if err := cmd.Start(); err != nil {
		return err
	}
	end := sync.OnceFunc(tether(cmd.Process, mark))
	defer end()
	defer context.AfterFunc(ctx, func() {
		if cause, is := errors.AsType[recalled](context.Cause(ctx)); is {
			time.AfterFunc(hurriedEnd-time.Since(cause.at), end)
		}
	})()
	if err := cmd.Wait(); err != nil && !errors.Is(err, exec.ErrWaitDelay) { // it only left a child behind
		output.flush()
		return exit{err, output.complaint}
	}
	return nil
}

// An exit is a script's failure, with what it has said of that.
type exit struct {
	error
	complaint string
}

func (e exit) Unwrap() error { return e.error }

// An error's line begins as Python's, the ready trainer's or uv's do. Other output is never reported.
var errorLine = regexp.MustCompile(`^(\[rank\d+\]: )?([\w.]*(Error|Exception)\b|swarmweave(-train|\.[\w.]+):|(\S+: )?error:|\s*×)`)

// lines keeps a script's half-written line from running into the peer's log. Of a progress bar, which is redrawn
// after a carriage return, it passes on the last drawing.
type lines struct {
	to      io.Writer
	partial []byte
	// complaint is the last error's line, with the next few if they are indented. One long before the end is not its cause.
	complaint  string
	linesSince int
	isWhole    bool
}

func (l *lines) Write(text []byte) (int, error) {
	const longestLine = 64 << 10
	for piece := range bytes.Lines(text) {
		l.partial = append(l.partial, piece...)
		l.partial = l.partial[1+bytes.LastIndexByte(bytes.TrimRight(l.partial, "\r\n"), '\r'):]
		if bytes.HasSuffix(piece, []byte("\n")) || len(l.partial) > longestLine {
			l.flush()
		}
	}
	return len(text), nil
}

func (l *lines) flush() {
	if len(l.partial) > 0 {
		l.listen(l.partial[:min(len(l.partial), 2048)])
		_, _ = l.to.Write(append(bytes.TrimRight(l.partial, "\r\n"), '\n')) // a log that fails must not end the script
		l.partial = nil
	}
}

func (l *lines) listen(line []byte) {
	const mostContinued, mostLinesSince = 3, 40
	switch l.linesSince++; {
	case errorLine.Match(line):
		l.complaint, l.linesSince, l.isWhole = string(line), 0, false
	case l.linesSince > mostLinesSince:
		l.complaint = ""
	case l.complaint != "" && !l.isWhole && l.linesSince <= mostContinued && line[0] == ' ':
		l.complaint += string(line)
	default:
		l.isWhole = true
	}
}

package terminal

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/term"

	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/trainer"
)

// A Line is the last one of a terminal, which is redrawn in place. What is written to it scrolls by above.
type Line struct {
	to    io.Writer
	width func() int // in columns

	mu    sync.Mutex
	shown []rune
}

// LineOf returns nil unless the file is a terminal. A peer that a script or a trainer has started, or that runs in
// the background, shares that terminal with others, and draws nothing.
func LineOf(file *os.File) *Line {
	if !term.IsTerminal(int(file.Fd())) || !term.IsTerminal(int(os.Stdin.Fd())) {
		return nil
	}
	return &Line{to: file, width: func() int {
		const usualWidth = 80
		if !inForeground(file) {
			return 0
		}
		width, _, _ := term.GetSize(int(file.Fd()))
		return cmp.Or(max(0, width), usualWidth)
	}}
}

func (l *Line) Write(text []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, err := fmt.Fprint(l.to, l.blank(), string(text), string(l.shown)); err != nil {
		return 0, err
	}
	return len(text), nil
}

// blank uses no escape codes, which some consoles would print.
func (l *Line) blank() string {
	if len(l.shown) == 0 {
		return ""
	}
	return "\r" + strings.Repeat(" ", len(l.shown)) + "\r"
}

func (l *Line) show(text string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	runes := []rune(text)
	runes = runes[:min(len(runes), max(0, l.width()-1))] // one that wrapped could not be redrawn
	if string(runes) != string(l.shown) {
		fmt.Fprint(l.to, l.blank(), string(runes))
		l.shown = runes
	}
}

// Follow shows a peer's stage, share and progress until ctx ends.
func (l *Line) Follow(ctx context.Context, look func() (Machine, error)) {
	const busy, idle = 250 * time.Millisecond, time.Second
	defer l.show("")
	for wait := busy; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		}
		status, err := look()
		wait = idle
		if status.HandedIn {
			wait = busy
		}
		switch {
		case err != nil:
			l.show("joining the run")
		case !status.Joined:
			l.show(activity(status.Status))
		default:
			rank := ""
			if c := status.Credit; c != nil {
				rank = fmt.Sprintf("#%d, %s | ", c.Rank, observe.Compact(c.Weight))
			}
			l.show(fmt.Sprintf("%sstage %d | step %d | share %s | %s | %s up, %s down Mbit/s | steps given: %d", rank,
				status.Stage, status.Step, percent(status.Share), activity(status.Status), observe.Figure(status.UpMbit), observe.Figure(status.DownMbit), status.CountedSteps))
		}
	}
}

func activity(s trainer.Status) string {
	const barWidth, stalledAfterS = 20, 30 * 60
	switch {
	case s.Resting != "":
		return s.Resting
	case !s.Connected && !s.Joined: // nobody conducts a run that has no recipe yet
		return "waiting for the run's first trainer, or for a coordinator"
	case !s.Connected:
		return "looking for a coordinator"
	case !s.Joined && s.Dropped == "":
		return "waiting for a seat"
	case s.Stopped:
		return "the run has ended"
	case s.Paused:
		return "paused by the organiser"
	case s.TrainerAwayS > stalledAfterS && s.Idled == "":
		return "stalled: the script has made no call for " + observe.Duration(s.TrainerAwayS) + "; if it hangs, `kill` it, and `volunteer` starts it again"
	case s.Unfit != "":
		return "idled: " + s.Unfit
	case s.Dropped != "":
		return "sitting out: " + observe.Printable(s.Dropped)
	case s.Idled != "":
		return "idled: " + observe.Printable(s.Idled)
	case s.HandedIn:
		done := min(barWidth, max(0, int(s.Progress*barWidth)))
		return fmt.Sprintf("[%s%s] %3.0f%%", strings.Repeat("#", done), strings.Repeat(".", barWidth-done), 100*s.Progress)
	case !s.Ready:
		return "measuring the link"
	}
	return "waiting for the trainer"
}

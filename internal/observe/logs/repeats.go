package logs

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"
)

// A line is logged at most mostRepeats times in the window that begins with its first.
const (
	mostRepeats = 5
	window      = 5 * time.Second
)

// subjectKeys say what a line is about. The same message about another subject is no repeat.
var subjectKeys = []string{"stage", "step", "peer", "version"}

type limiter struct {
	slog.Handler
	*counts
}

type counts struct {
	mu     sync.Mutex
	byLine map[string]int
}

// LimitRepeats leaves out the lines that come too often. When their window ends, it says how many there were.
func LimitRepeats(next slog.Handler) slog.Handler {
	return limiter{next, &counts{byLine: map[string]int{}}}
}

func (l limiter) WithAttrs(attrs []slog.Attr) slog.Handler {
	return limiter{l.Handler.WithAttrs(attrs), l.counts}
}

func (l limiter) WithGroup(name string) slog.Handler {
	return limiter{l.Handler.WithGroup(name), l.counts}
}

func (l limiter) Handle(ctx context.Context, record slog.Record) error {
	line := record.Message
	for attr := range record.Attrs {
		if slices.Contains(subjectKeys, attr.Key) {
			line += " " + attr.String()
		}
	}
	count := l.add(line)
	if count == 1 {
		time.AfterFunc(window, func() {
			if omitted := l.remove(line) - mostRepeats; omitted > 0 {
				slog.New(l.Handler).Log(ctx, record.Level, "left out repeats of a line", "line", line, "repeats", omitted)
			}
		})
	}
	if count > mostRepeats {
		return nil
	}
	return l.Handler.Handle(ctx, record)
}

func (c *counts) add(line string) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.byLine[line]++
	return c.byLine[line]
}

func (c *counts) remove(line string) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer delete(c.byLine, line)
	return c.byLine[line]
}

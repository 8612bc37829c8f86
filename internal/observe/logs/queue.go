// Package logs keeps a log from harming the program that writes it. A Queue never makes a writer wait, and a
// handler from LimitRepeats keeps one line from drowning the others.
package logs

import (
	"bytes"
	"io"
	"sync"
	"time"
)

const (
	// mostWaitingBytes is some 5,000 lines.
	mostWaitingBytes = 1 << 20
	flushPatience    = 2 * time.Second
)

// A Queue passes lines on in the background. While too many wait, it drops the new ones.
type Queue struct {
	to       io.Writer
	noteLoss func(lines int)

	mu      sync.Mutex
	waiting []byte
	dropped int
	drained chan struct{} // nil unless a goroutine is writing, which closes it
}

// NewQueue calls noteLoss at each gap, once the log takes lines again. That should write to it directly.
func NewQueue(to io.Writer, noteLoss func(lines int)) *Queue {
	return &Queue{to: to, noteLoss: noteLoss}
}

// Write takes whole lines. It neither waits nor fails.
func (q *Queue) Write(text []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) < mostWaitingBytes {
		q.waiting = append(q.waiting, text...)
	} else {
		q.dropped += linesIn(text)
	}
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
	return len(text), nil
}

func (q *Queue) drain() {
	for text, dropped := q.take(0); text != nil; text, dropped = q.take(dropped) {
		if written, err := q.to.Write(text); err != nil {
			dropped += linesIn(text[written:])
		} else if dropped > 0 {
			q.noteLoss(dropped)
			dropped = 0
		}
	}
}

// take empties the queue, and adds a loss that is still untold to its own. If there is no text, draining is over.
func (q *Queue) take(untold int) (text []byte, dropped int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.dropped += untold; q.waiting == nil {
		close(q.drained)
		q.drained = nil
		return nil, 0
	}
	text, dropped, q.waiting, q.dropped = q.waiting, q.dropped, nil, 0
	return text, dropped
}

// Flush is for a program that is about to exit. It does not wait long for a log that nobody reads.
func (q *Queue) Flush() {
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(flushPatience):
		}
	}
}

func linesIn(text []byte) int { return bytes.Count(text, []byte("\n")) }

package trainer

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"math"
	"net"
	"slices"
	"sync"
	"time"
)

// A line is one call's connection. A task is read, done and answered.
type line struct {
	read   func() *message
	do     func(*message, Pass)
	answer func(*message)

	conn    net.Conn
	writing sync.Mutex
}

// A message is a reply. If that is a task, it has its input, and later its answer.
type message struct {
	Reply
	err           error
	head          Answer
	input, output []byte
	readIn        time.Duration
}

// messages keeps the inputs' buffers from task to task.
var messages = sync.Pool{New: func() any { return new(message) }}

func newLine(conn net.Conn) *line {
	incoming := bufio.NewReader(conn)
	l := &line{read: func() *message { return readMessage(incoming) }, do: (*message).do, conn: conn}
	l.answer = func(m *message) {
		m.head.Bytes = len(m.output)
		l.write(m.head, m.output)
		messages.Put(m)
	}
	return l
}

// write ignores errors, because a peer that refuses an answer says why in its next reply.
func (l *line) write(head Answer, output []byte) {
	header, _ := json.Marshal(head)
	l.writing.Lock()
	defer l.writing.Unlock()
	_, _ = (&net.Buffers{append(header, '\n'), output}).WriteTo(l.conn)
}

// beat says that the trainer is alive, until ctx ends.
func (l *line) beat(ctx context.Context) {
	ticker := time.NewTicker(AliveEvery)
	defer ticker.Stop()
	for ctx.Err() == nil {
		l.write(Answer{Alive: true}, nil)
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
	}
}

// next returns the next reply that is not a task, and does the tasks before it.
func (l *line) next(pass Pass) (Reply, error) {
	for {
		m := l.read()
		if m.err != nil || m.Task == nil || pass == nil {
			return m.Reply, m.err
		}
		l.do(m, pass)
		l.answer(m)
	}
}

// workAhead has the line read and answer beside the passes, and tell the peer so.
func (l *line) workAhead(device sync.Locker, hangUp func()) (stop func()) {
	const mostTasks = 12 // that a peer gives ahead
	var beside sync.WaitGroup
	read, answer, inbox, outbox := l.read, l.answer, make(chan *message, mostTasks), make(chan *message, mostTasks)
	beside.Go(func() {
		defer close(inbox)
		for ok := true; ok; {
			m := read()
			ok = m.err == nil
			inbox <- m
		}
	})
	beside.Go(func() {
		for m := range outbox {
			answer(m)
		}
	})
	l.read, l.answer = func() *message { return <-inbox }, func(m *message) { outbox <- m }
	l.do = func(m *message, pass Pass) {
		device.Lock()
		defer device.Unlock()
		began := time.Now()
		m.do(pass)
		m.input = append(m.input[:0], m.output...) // the next pass may write over the output
		m.output, m.head.TookS, m.head.BesideS = m.input, time.Since(began).Seconds(), 2*m.readIn.Seconds()
	}
	return func() {
		hangUp()
		close(outbox)
		for range inbox {
			continue
		}
		beside.Wait()
	}
}

func readMessage(incoming *bufio.Reader) *message {
	text, err := incoming.ReadBytes('\n')
	began, m := time.Now(), messages.Get().(*message)
	if *m = (message{input: m.input, err: err}); err == nil {
		m.err = json.Unmarshal(text, &m.Reply)
	}
	if m.err == nil && m.Task != nil {
		m.input = slices.Grow(m.input[:0], m.Task.Bytes)[:m.Task.Bytes]
		_, m.err = io.ReadFull(incoming, m.input)
	}
	m.readIn = time.Since(began)
	return m
}

func (m *message) do(pass Pass) {
	m.Task.Measured = func(size float64) {
		if m.head.InputSize = size; !(size <= math.MaxFloat32) { // JSON has no NaN and no infinity
			m.head.InputSize = math.MaxFloat32
		}
	}
	m.Task.Lose = func() { m.head.Lost = true }
	m.Task.Repeatable = func() { m.head.Repeatable = true }
	m.Task.RejectInput = func() { m.head.BadInput = true }
	m.Task.Refuse = func() { m.head.Refused = true }
	m.Task.Weightless = func() { m.head.Weightless = true }
	m.Task.Code = func(tensors ...Coded) { m.head.Coded = slices.Clone(tensors) }
	m.output = pass(m.Event, *m.Task, m.input)
}

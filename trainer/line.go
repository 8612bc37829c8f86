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
	buffer        []byte // for one of those that is in no room
	room          Room   // for the output, unless it is empty
	rooms         *rooms
	readIn        time.Duration
}

// messages keeps the buffers from task to task.
var messages = sync.Pool{New: func() any { return new(message) }}

func newLine(conn net.Conn, rooms *rooms) *line {
	incoming := bufio.NewReader(conn)
	l := &line{read: func() *message { return readMessage(incoming, rooms) }, do: (*message).do, conn: conn}
	l.answer = func(m *message) {
		m.head.Bytes, m.head.Lent = len(m.output), rooms.lend()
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
	var beside sync.WaitGroup
	read, answer, inbox, outbox := l.read, l.answer, make(chan *message, MostTasksAhead), make(chan *message, MostTasksAhead)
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
		m.ownOutput() // the next pass may write over it
		m.head.TookS, m.head.BesideS = time.Since(began).Seconds(), 2*m.readIn.Seconds()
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

func readMessage(incoming *bufio.Reader, rooms *rooms) *message {
	text, err := incoming.ReadBytes('\n')
	began, m := time.Now(), messages.Get().(*message)
	*m = (message{buffer: m.buffer, rooms: rooms, err: err})
	if err == nil {
		m.err = json.Unmarshal(text, &m.Reply)
	}
	if m.err == nil && m.Task != nil {
		m.err = m.readInput(incoming)
	}
	m.readIn = time.Since(began)
	return m
}

func (m *message) readInput(incoming *bufio.Reader) (err error) {
	if m.input, err = m.rooms.receive(m.Task); err != nil || m.Task.Room != nil {
		return err
	}
	m.buffer = slices.Grow(m.buffer[:0], m.Task.Bytes)[:m.Task.Bytes]
	m.input = m.buffer
	_, err = io.ReadFull(incoming, m.input)
	return err
}

// outputRoom is Task.Output.
func (m *message) outputRoom(count int) []byte {
	m.rooms.free(m.room)
	m.room = m.rooms.take(count)
	if m.room.Bytes == 0 {
		return make([]byte, count)
	}
	return m.rooms.bytes(m.room)[:count]
}

// shareOutput moves the output into a room if there is one, and frees the input's.
func (m *message) shareOutput() {
	if room := m.rooms.bytes(m.room); len(m.output) == 0 || len(room) == 0 || &room[0] != &m.output[0] {
		other := m.room
		m.room = m.rooms.take(len(m.output))
		copy(m.rooms.bytes(m.room), m.output)
		if m.room.Bytes == 0 && (m.Task.Room != nil || other.Bytes > 0) {
			m.ownOutput() // it may be a part of either room
		}
		m.rooms.free(other)
	}
	if m.room.Bytes > 0 {
		m.head.Room, m.output = &Room{m.room.At, len(m.output)}, nil
	}
	if m.Task.Room != nil {
		m.rooms.free(*m.Task.Room)
	}
}

func (m *message) ownOutput() {
	m.buffer = append(m.buffer[:0], m.output...)
	m.output = m.buffer
}

func (m *message) do(pass Pass) {
	m.Task.Measured = func(size float64) {
		m.head.InputSize = size
		if !(size <= math.MaxFloat32) { // JSON has no NaN and no infinity
			m.head.InputSize = math.MaxFloat32
		}
	}
	m.Task.Lose = func() { m.head.Lost = true }
	m.Task.Repeatable = func() { m.head.Repeatable = true }
	m.Task.RejectInput = func() { m.head.BadInput = true }
	m.Task.Refuse = func() { m.head.Refused = true }
	m.Task.Weightless = func() { m.head.Weightless = true }
	m.Task.Code = func(tensors ...Coded) { m.head.Coded = slices.Clone(tensors) }
	m.Task.Output = m.outputRoom
	task := *m.Task
	task.Bytes = len(m.input)
	m.output = pass(m.Event, task, m.input)
	m.shareOutput()
}

package peer

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/commonweal/swarmweave/internal/peer/core"
	"github.com/commonweal/swarmweave/internal/pipeline/activation"
	"github.com/commonweal/swarmweave/trainer"
)

// A trainer gives and gets plain values. Between peers they travel as coded parcels, and the station sees only those.

// A coderKit is too large to make for each task.
type coderKit struct {
	activation.Coder
	plain []byte
}

var coderKits = sync.Pool{New: func() any { return new(coderKit) }}

// decodeTask begins to decode a task's parcel, and returns what gives the trainer both. Call that once.
func (w *workbench) decodeTask(event string, task trainer.Task, parcel []byte) (write func()) {
	kit := coderKits.Get().(*coderKit)
	decoded := sync.OnceValue(func() []byte {
		return w.rooms.fill(&task, len(parcel) > 0, func(room []byte) []byte {
			if room == nil {
				kit.plain = kit.decode(kit.plain, parcel, task)
				return kit.plain
			}
			return kit.decode(room, parcel, task)
		})
	})
	w.running.Go(func() { decoded() })
	return func() {
		defer coderKits.Put(kit)
		rest := decoded()
		task.Bytes = len(rest)
		w.emit(trainer.Reply{Event: event, Task: &task})
		if len(rest) > 0 {
			_, _ = w.conn.Write(rest) // listen notices a trainer that has gone
		}
	}
}

func (kit *coderKit) decode(room, parcel []byte, task trainer.Task) []byte {
	plain, err := kit.Decode(room, parcel, activation.MostPlainBytes(task.MostBytes))
	if err != nil {
		return []byte(err.Error()) // the trainer gives this up, as it does any bytes that it cannot use
	}
	return plain
}

type answer struct {
	core.Answer
	err error
}

// readAnswer reads the trainer's next answer, and begins to code its output. An error means that the trainer has hung up.
// There is none if the line only says that the trainer is alive.
func (w *workbench) readAnswer(lines *bufio.Reader) (coded func() answer, err error) {
	line, err := lines.ReadSlice('\n')
	if err != nil {
		return nil, err
	}
	var head trainer.Answer
	if err = json.Unmarshal(line, &head); err == nil && head.Alive {
		return nil, nil
	}
	w.mu.Lock()
	usualBytes := w.core.Station.Pipeline().RoomBytes()
	w.mu.Unlock()
	a, mostBytes := answer{Answer: core.Answer{Answer: head, At: time.Now()}}, usualBytes
	if len(head.Coded) > 0 {
		mostBytes = activation.MostPlainBytes(usualBytes)
	}
	w.rooms.borrow(head.Lent)
	if err != nil || head.Bytes < 0 || head.Bytes > mostBytes || (head.Room != nil && (head.Bytes > 0 || head.Room.Bytes > mostBytes)) {
		a.err = failure(trainer.CodeBadInput, "a task's answer is {\"bytes\": N} and then N bytes, at most %d in this run: see docs/local-api.md", mostBytes)
		return func() answer { return a }, nil
	}
	kit := coderKits.Get().(*coderKit)
	kit.plain = slices.Grow(kit.plain[:0], head.Bytes)[:head.Bytes]
	if _, err := io.ReadFull(lines, kit.plain); err != nil {
		return nil, err
	}
	coded = sync.OnceValue(func() answer {
		defer coderKits.Put(kit)
		encode := func(plain []byte) (err error) {
			a.Output, err = kit.Encode(plain, head.Coded, rand.Uint64(), activation.MostBytes(usualBytes))
			return err
		}
		if head.Room == nil {
			a.err = encode(kit.plain)
		} else {
			a.err = w.rooms.read(*head.Room, encode)
		}
		if a.err != nil {
			a.err = failure(trainer.CodeBadInput, "a task's answer is refused, as %v: see docs/local-api.md", a.err)
		}
		return a
	})
	w.running.Go(func() { coded() })
	return coded, nil
}

// nextAnswer waits for as long as it takes: the swarm works around a slow trainer.
func (w *workbench) nextAnswer(ctx context.Context) answer {
	select {
	case coded := <-w.answers:
		return coded()
	case <-ctx.Done():
		return answer{err: ctx.Err()}
	}
}

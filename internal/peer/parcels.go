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

// decodeTask returns what gives the trainer a task, with what its parcel stands for. Call that once.
func (w *workbench) decodeTask(event string, task trainer.Task, parcel []byte) (write func()) {
	kit := coderKits.Get().(*coderKit)
	var err error
	if kit.plain, err = kit.Decode(kit.plain, parcel, activation.MostPlainBytes(task.MostBytes)); err != nil {
		kit.plain = []byte(err.Error()) // the trainer gives this up, as it does any bytes that it cannot use
	}
	task.Bytes = len(kit.plain)
	return func() {
		defer coderKits.Put(kit)
		w.emit(trainer.Reply{Event: event, Task: &task})
		_, _ = w.conn.Write(kit.plain) // listen notices a trainer that has gone
	}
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
	if err != nil || head.Bytes < 0 || head.Bytes > mostBytes {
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
		if a.Output, a.err = kit.Encode(kit.plain, head.Coded, rand.Uint64(), activation.MostBytes(usualBytes)); a.err != nil {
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

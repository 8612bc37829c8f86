package peer

import (
	"bufio"
	"encoding/json"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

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

// writeTask gives the trainer a task, with what its parcel stands for.
func (w *workbench) writeTask(event string, task trainer.Task, parcel []byte) (err error) {
	kit := coderKits.Get().(*coderKit)
	defer coderKits.Put(kit)
	if kit.plain, err = kit.Decode(kit.plain, parcel, activation.MostPlainBytes(task.MostBytes)); err != nil {
		kit.plain = []byte(err.Error()) // the trainer gives this up, as it does any bytes that it cannot use
	}
	task.Bytes = len(kit.plain)
	w.emit(trainer.Reply{Event: event, Task: &task})
	_, err = w.conn.Write(kit.plain)
	return err
}

// readAnswer returns the trainer's next answer, with its output as a parcel. Its own error means that the trainer has hung up.
func (w *workbench) readAnswer(lines *bufio.Reader) (answer, error) {
	line, err := lines.ReadSlice('\n')
	if err != nil {
		return answer{}, err
	}
	w.mu.Lock()
	usualBytes := int(w.station.Course().GetPipeline().GetActivationBytes())
	w.mu.Unlock()
	var head trainer.Answer
	err = json.Unmarshal(line, &head)
	a, mostBytes := answer{at: time.Now(), size: head.InputSize}, usualBytes
	if len(head.Coded) > 0 {
		mostBytes = activation.MostPlainBytes(usualBytes)
	}
	if err != nil || head.Bytes < 0 || head.Bytes > mostBytes {
		a.err = failure(trainer.CodeBadInput, "a task's answer is {\"bytes\": N} and then N bytes, at most %d in this run: see docs/local-api.md", mostBytes)
		return a, nil
	}
	kit := coderKits.Get().(*coderKit)
	defer coderKits.Put(kit)
	kit.plain = slices.Grow(kit.plain[:0], head.Bytes)[:head.Bytes]
	if _, err := io.ReadFull(lines, kit.plain); err != nil {
		return a, err
	}
	if a.output, err = kit.Encode(kit.plain, head.Coded, rand.Uint64(), activation.MostBytes(usualBytes)); err != nil {
		a.err = failure(trainer.CodeBadInput, "a task's answer is refused, as %v: see docs/local-api.md", err)
	}
	return a, nil
}

package peer

import (
	"bufio"
	"context"
	"net"
	"os"
	"sync"
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/observe/view"
	"github.com/commonweal/swarmweave/internal/peer/core"
	"github.com/commonweal/swarmweave/internal/pipeline/station"
	"github.com/commonweal/swarmweave/internal/quick"
	"github.com/commonweal/swarmweave/trainer"
)

// One core decodes too few large inputs for a quick trainer, so some more are decoded beside the one that it waits for.
const decodedAhead = 1

// A workbench is a call in which the trainer does tasks.
type workbench struct {
	*call
	answers chan func() answer // each waits until its output is coded
	rooms   *rooms

	// These are nil until the first task.
	given   chan struct{} // one for each that is unanswered
	decoded chan func()   // each waits until its input is decoded, and writes it
	stop    func()

	// inputBytes and outputBytes count parcels, as they cross the links.
	inputBytes, outputBytes uint64
}

// work serves a trial or a pipeline request. It cancels the call when the trainer hangs up. The file is the request's, or nil.
func (c *call) work(hangUp context.CancelFunc, file *os.File) (trainer.Reply, error) {
	w := &workbench{call: c, answers: make(chan func() answer, 1), rooms: c.openRooms(file)}
	defer w.rooms.close()
	c.running.Go(func() {
		defer hangUp()
		w.listen()
	})
	// A trainer that stops reading must not keep the peer from stopping.
	defer context.AfterFunc(c.ctx, func() { c.conn.SetWriteDeadline(time.Now().Add(core.GoodbyeTakes)) })()
	if c.Op == trainer.OpTrial {
		return trainer.Reply{}, w.trial()
	}
	if err := c.checkTrainer(); err != nil {
		return trainer.Reply{}, err
	}
	c.bench = w
	end := c.drive()
	if w.stop != nil {
		w.stop()
	}
	if end.Err != nil {
		return trainer.Reply{}, end.Err
	}
	tally := end.Tally
	if len(tally.Lost) > 0 {
		c.log.Info("microbatches were lost", "step", c.Step, "finished", tally.Finished, "lost", len(tally.Lost))
	}
	return trainer.Reply{Tally: &trainer.Tally{Finished: tally.Finished, Lost: tally.Lost, InputBytes: w.inputBytes, OutputBytes: w.outputBytes}}, nil
}

// listen reads the trainer's answers until it hangs up.
func (w *workbench) listen() {
	const longestLineBytes = 16 << 10
	for lines := bufio.NewReaderSize(w.rest, longestLineBytes); ; {
		a, err := w.readAnswer(lines)
		if err != nil {
			return
		}
		if a == nil {
			w.tell(func(time.Time) { w.core.Station.Alive() })
			continue
		}
		select {
		case w.answers <- a:
		case <-w.ctx.Done():
			return
		}
	}
}

func (w *workbench) trial() error {
	a := answer{Answer: core.Answer{At: w.began}}
	if !w.Idle {
		w.decodeTask(trainer.EventTrial, trainer.Task{}, nil)()
		a = w.nextAnswer(w.ctx)
	}
	if a.err == nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.core.Station.Trial(a.At.Sub(w.began))
	}
	return a.err
}

var taskEvents = [...]string{station.Forward: trainer.EventForward, station.Backward: trainer.EventBackward, station.Loss: trainer.EventLoss}

// give returns once the task is on its way to the trainer.
func (w *workbench) give(task core.Compute) {
	if w.stop == nil {
		w.start(task.Pipeline.GetActivationBytes())
	}
	w.given <- struct{}{}
	w.inputBytes += uint64(len(task.Input))
	w.decoded <- w.decodeTask(taskEvents[task.Pass], trainer.Task{
		Plan: task.Plan, Stage: task.Stage, Stages: task.Stages, Ring: task.Ring, Microbatch: task.Microbatch, Forget: task.Forget, MostBytes: task.MostBytes,
		MostSize: task.MostSize, Step: w.Step, Repeat: task.Repeat, Before: controls.MicrobatchesBefore(task.Pipeline, w.Step), Place: view.Place(task.Pipeline.GetPlace()),
	}, task.Input)
}

// askFor has the trainer make a contribution, once it has read the tasks before.
func (w *workbench) askFor(asked core.Notify) {
	event := trainer.Reply{Event: asked.Event, Serial: asked.Serial, Tally: &trainer.Tally{Finished: asked.Tally.Finished}}
	w.decoded <- func() { w.emit(event) }
}

// start has tasks written and answers collected, until stop.
func (w *workbench) start(activationBytes uint32) {
	var working sync.WaitGroup
	ctx, cancel := context.WithCancel(w.ctx)
	relax := w.makeRoom(activationBytes)
	w.given, w.decoded = make(chan struct{}, w.flow.MostTasks()), make(chan func(), decodedAhead)
	working.Go(func() { w.collect(ctx) })
	working.Go(func() {
		for write := range w.decoded {
			write()
		}
	})
	w.stop = func() {
		close(w.decoded)
		close(w.given)
		cancel()
		working.Wait()
		relax()
	}
}

// makeRoom prepares for large activations. Coding them takes about a core, and frames must not wait for that.
func (w *workbench) makeRoom(activationBytes uint32) (done func()) {
	const largeBytes = 1 << 19
	if activationBytes < largeBytes {
		return func() {}
	}
	if conn, ok := w.conn.(*net.UnixConn); ok {
		_ = conn.SetWriteBuffer(2 * largeBytes) // without, it is only slower
	}
	return quick.Hurry()
}

// collect gives the core an answer for each task that is given.
func (w *workbench) collect(ctx context.Context) {
	for range w.given {
		a := w.nextAnswer(ctx)
		w.tell(func(now time.Time) {
			if a.err != nil {
				w.flow.Abandon(now, a.err)
				return
			}
			w.outputBytes += uint64(len(a.Output))
			w.flow.Answer(now, a.Answer)
		})
		ring(w.taskBell(w.Step))
		if a.err != nil {
			return
		}
	}
}

func (p *Peer) taskBell(step uint64) chan struct{} { return p.taskBells[step%uint64(len(p.taskBells))] }

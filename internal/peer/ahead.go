package peer

import (
	"context"
	"math"
	"net"
	"sync"
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pipeline/station"
	"github.com/commonweal/swarmweave/internal/quick"
	"github.com/commonweal/swarmweave/trainer"
)

// A trainer that copies beside its computing is given tasks ahead, so that it never waits for an input or an output to
// be coded. It gets no more than that takes, since a task that it has cannot go to a quicker peer.
func (w *workbench) mostTasks() int { return 12 * max(1, int(w.Trainers)) }

var taskEvents = [...]string{station.Forward: trainer.EventForward, station.Backward: trainer.EventBackward, station.Loss: trainer.EventLoss}

func (w *workbench) doTasks() error {
	defer w.makeRoom()()
	var collecting sync.WaitGroup
	defer collecting.Wait()
	ctx, stop := context.WithCancel(w.ctx)
	defer stop()
	given := make(chan struct{}, w.mostTasks())
	collecting.Go(func() { w.collect(ctx, given) })
	defer close(given)
	decoded := make(chan func()) // the next input is decoded while the trainer reads this one
	collecting.Go(func() {
		for write := range decoded {
			write()
		}
	})
	defer close(decoded)
	for {
		task, mostBytes, err := w.nextTask()
		if err != nil || task == nil {
			return err
		}
		given <- struct{}{}
		w.inputBytes += uint64(len(task.Input))
		decoded <- w.decodeTask(taskEvents[task.Pass], trainer.Task{
			Plan: task.Plan, Stage: task.Stage, Stages: task.Stages, Ring: task.Ring, Microbatch: task.Microbatch, Forget: task.Forget, MostBytes: mostBytes,
			MostSize: task.MostSize, Step: w.Step, Repeat: task.Repeat, Before: controls.MicrobatchesBefore(task.Pipeline, w.Step),
		}, task.Input)
	}
}

// makeRoom prepares for large activations. Coding them takes about a core, and frames must not wait for that.
func (w *workbench) makeRoom() (done func()) {
	const largeBytes = 1 << 19
	w.mu.Lock()
	isLarge := w.shift.Course().GetPipeline().GetActivationBytes() >= largeBytes
	w.mu.Unlock()
	if !isLarge {
		return func() {}
	}
	if conn, ok := w.conn.(*net.UnixConn); ok {
		_ = conn.SetWriteBuffer(2 * largeBytes) // without, it is only slower
	}
	return quick.Hurry()
}

// nextTask returns nil once the trainer has answered its last.
func (w *workbench) nextTask() (task *station.Task, mostBytes int, err error) {
	err = w.awaitOr(w.taskBells[w.Step%2], func(now time.Time) (bool, error) {
		switch {
		case w.refusal != nil:
			return false, w.refusal
		case w.shift.IsVoid() && w.unanswered == 0:
			return false, w.void()
		}
		if task, mostBytes = w.shift.Task(now), w.station.Course().GetPipeline().RoomBytes(); task != nil {
			w.unanswered++
		}
		return task != nil || (w.unanswered == 0 && w.isPiped()), nil
	})
	return task, mostBytes, err
}

// collect gives the station an answer for each task that is given.
func (w *workbench) collect(ctx context.Context, given <-chan struct{}) {
	for range given {
		a := w.nextAnswer(ctx)
		w.mu.Lock()
		if w.refusal = a.err; a.err == nil {
			w.take(a)
		}
		w.mu.Unlock()
		if ring(w.taskBells[w.Step%2]); a.err != nil {
			return
		}
	}
}

func (w *workbench) take(a answer) {
	w.unanswered, w.outputBytes = w.unanswered-1, w.outputBytes+uint64(len(a.parcel))
	w.station.MostTasks = w.tasksFor(a)
	w.shift.Measured(a.InputSize)
	w.shift.Added(a.Lost, a.Weightless)
	w.shift.Took(time.Duration(min(max(0, a.TookS), time.Since(w.began).Seconds()) * float64(time.Second)))
	if w.shift.Done(time.Now(), a.parcel); w.shift.Course().GetStage() == 0 && w.shift.IsEmpty() {
		ring(w.reportBell) // the step may be waiting for just this
	}
	w.settleStation()
}

// tasksFor is how many tasks keep the trainer busy. An input is taken to need as long as this output has.
func (w *workbench) tasksFor(a answer) int {
	const memory, margin = 0.8, 1.5 // outputs leave in bursts, after each check of the weights
	if a.BesideS <= 0 || a.TookS <= 0 {
		return 1
	}
	w.tookS, w.besideS = memory*w.tookS+min(a.TookS, 1e6), memory*w.besideS+a.BesideS+2*time.Since(a.at).Seconds()
	return int(min(float64(w.mostTasks()), 1+math.Ceil(margin*w.besideS/w.tookS)))
}

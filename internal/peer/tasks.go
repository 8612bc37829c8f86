package peer

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline/station"
	"github.com/commonweal/swarmweave/trainer"
)

// A workbench is a call in which the trainer does tasks.
type workbench struct {
	*call
	conn    net.Conn
	answers chan answer
	// inputBytes and outputBytes count parcels, as they cross the links.
	inputBytes, outputBytes uint64
}

type answer struct {
	output []byte
	size   float64 // of the input
	at     time.Time
	err    error
}

// work serves a trial or a pipeline request. It cancels the call when the trainer hangs up.
func (c *call) work(conn net.Conn, hangUp context.CancelFunc) (trainer.Reply, error) {
	w := &workbench{call: c, conn: conn, answers: make(chan answer)}
	c.running.Go(func() {
		defer hangUp()
		w.listen()
	})
	// A trainer that stops reading must not keep the peer from stopping.
	defer context.AfterFunc(c.ctx, func() { conn.SetWriteDeadline(time.Now().Add(goodbyeTakes)) })()
	if c.Op == trainer.OpTrial {
		return trainer.Reply{}, w.trial()
	}
	tally, err := w.pipeline()
	if err != nil {
		return trainer.Reply{}, err
	}
	if len(tally.Lost) > 0 {
		c.log.Info("microbatches were lost", "step", c.Step, "finished", tally.Finished, "lost", len(tally.Lost))
	}
	return trainer.Reply{Tally: &trainer.Tally{Finished: tally.Finished, Lost: tally.Lost, Early: tally.Early, InputBytes: w.inputBytes, OutputBytes: w.outputBytes}}, nil
}

// listen reads the trainer's answers until it hangs up.
func (w *workbench) listen() {
	for lines := bufio.NewReader(w.conn); ; {
		a, err := w.readAnswer(lines)
		if err != nil {
			return
		}
		select {
		case w.answers <- a:
		case <-w.ctx.Done():
			return
		}
	}
}

// ask gives the trainer a task, and waits for as long as it takes: the swarm works around a slow one.
func (w *workbench) ask(event string, task trainer.Task, input []byte) answer {
	if err := w.writeTask(event, task, input); err != nil {
		return answer{err: fmt.Errorf("give the trainer its task: %w", err)}
	}
	select {
	case a := <-w.answers:
		w.inputBytes, w.outputBytes = w.inputBytes+uint64(len(input)), w.outputBytes+uint64(len(a.output))
		return a
	case <-w.ctx.Done():
		return answer{err: w.ctx.Err()}
	}
}

func (w *workbench) trial() error {
	a := answer{at: w.began}
	if !w.Idle {
		a = w.ask(trainer.EventTrial, trainer.Task{}, nil)
	}
	if a.err == nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.station.Trial(a.at.Sub(w.began))
	}
	return a.err
}

func (w *workbench) pipeline() (station.Tally, error) {
	if err := w.checkTrainer(); err != nil {
		return station.Tally{}, err
	}
	w.meetTrainer()
	if _, err := w.awaitStep(); err != nil {
		return station.Tally{}, err
	}
	if err := w.clearState(); err != nil {
		return station.Tally{}, err
	}
	if w.Idle {
		if err := w.awaitPipeline(); err != nil {
			return station.Tally{}, err
		}
		return station.Tally{}, w.showLate()
	}
	if seated, err := w.sit(); !seated {
		return station.Tally{}, err
	}
	err := w.doTasks()
	w.mu.Lock()
	defer w.mu.Unlock()
	tally := w.station.Rise()
	w.settleStation()
	return tally, err
}

// sit waits for the step's course and puts the trainer at the station, unless the microbatches are over by then.
func (w *workbench) sit() (seated bool, err error) {
	err = w.await(func(now time.Time) (bool, error) {
		course := w.station.Course()
		if course.GetStep() != w.Step || w.isPiped() {
			return w.isPiped(), w.checkPipelined()
		}
		if w.State != nil && w.State.Stage != int(course.Stage) {
			return false, failure(trainer.CodeStale, "this peer has been moved, and is now in stage %d: catch up, and ask again", course.Stage)
		}
		if course.Sketched && sketchOf(w.Sketch) == nil {
			return false, failure(trainer.CodeBadRequest, "this stage's trainers send sketches of their weights: send yours with `pipeline` too, as with `average`")
		}
		if seated = w.station.Sit(now, w.State != nil); !seated {
			return false, failure(trainer.CodeUnavailable, "another trainer works on this peer's microbatches: stop it, or give this one a peer of its own")
		}
		w.station.Show(sketchOf(w.Sketch))
		ring(w.reportBell)
		w.settleStation()
		return true, nil
	})
	return seated, err
}

// showLate is for a trainer that has found its state changed amid the microbatches. It waits until the conductor has the sketch,
// as the trainer's next request would replace it.
func (w *workbench) showLate() error {
	sketch := sketchOf(w.Sketch)
	if sketch == nil {
		return nil
	}
	var shownIn *pb.Course
	return w.await(func(time.Time) (bool, error) {
		course := w.station.Course()
		if w.member.IsPast(w.Step) || course.GetStep() > w.Step {
			return true, nil
		}
		if course.GetStep() == w.Step && shownIn == nil {
			shownIn = course
			w.station.Show(sketch)
			ring(w.reportBell)
		}
		return shownIn != nil && (w.station.IsCleared() || course.Plan != shownIn.Plan), nil
	})
}

func (w *workbench) doTasks() error {
	for {
		var task *station.Task
		var mostBytes int
		err := w.awaitOr(w.taskBell, func(now time.Time) (bool, error) {
			if w.station.IsVoid() {
				return false, failure(trainer.CodeStale, "a new plan has taken over step %d: throw its gradient away, catch up, and ask again", w.Step)
			}
			task, mostBytes = w.station.Task(now), int(w.station.Course().GetPipeline().GetActivationBytes())
			return task != nil || w.isPiped(), nil
		})
		if err != nil || task == nil {
			return err
		}
		event := [...]string{station.Forward: trainer.EventForward, station.Backward: trainer.EventBackward, station.Loss: trainer.EventLoss}[task.Pass]
		a := w.ask(event, trainer.Task{
			Plan: task.Plan, Stage: task.Stage, Stages: task.Stages, Ring: task.Ring, Microbatch: task.Microbatch, Forget: task.Forget, MostBytes: mostBytes,
			MostSize: task.MostSize,
		}, task.Input)
		if a.err != nil {
			return a.err
		}
		w.mu.Lock()
		w.station.Measured(a.size)
		if w.station.Done(a.at, a.output); task.Stage == 0 && w.station.IsEmpty() {
			ring(w.reportBell) // the step may be waiting for just this
		}
		w.settleStation()
		w.mu.Unlock()
	}
}

// isPiped reports whether the microbatches of the call's step are over.
func (c *call) isPiped() bool { return c.station.IsPiped(c.Step, c.member) }

func (c *call) checkPipelined() error {
	if !c.member.Schedule().Pipelined {
		return failure(trainer.CodeBadRequest, "this run has no microbatches: only average, or create a run with --microbatches")
	}
	return nil
}

// awaitPipeline waits for the end of the step's microbatches. A hand-in must: unless the peer was released, it would start the round's deadline.
func (c *call) awaitPipeline() error {
	return c.await(func(now time.Time) (bool, error) {
		if !c.member.Schedule().Pipelined || c.isPiped() {
			return true, nil
		}
		c.station.Await(now, c.Step)
		c.settleStation()
		return false, nil
	})
}

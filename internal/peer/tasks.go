package peer

import (
	"bufio"
	"context"
	"net"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline"
	"github.com/commonweal/swarmweave/internal/pipeline/station"
	"github.com/commonweal/swarmweave/trainer"
)

// A workbench is a call in which the trainer does tasks.
type workbench struct {
	*call
	conn    net.Conn
	answers chan func() answer // each waits until its output is coded
	// Under the peer's lock:
	unanswered     int
	refusal        error          // of an answer
	tookS, besideS float64        // of the last few tasks
	shift          *station.Shift // once the trainer has sat down
	// inputBytes and outputBytes count parcels, as they cross the links.
	inputBytes, outputBytes uint64
}

// work serves a trial or a pipeline request. It cancels the call when the trainer hangs up.
func (c *call) work(conn net.Conn, hangUp context.CancelFunc) (trainer.Reply, error) {
	w := &workbench{call: c, conn: conn, answers: make(chan func() answer, 1)}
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

func (w *workbench) trial() error {
	a := answer{at: w.began}
	if !w.Idle {
		w.decodeTask(trainer.EventTrial, trainer.Task{}, nil)()
		a = w.nextAnswer(w.ctx)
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
	tally := w.shift.Rise()
	w.settleStation()
	return tally, err
}

// sit waits for the step's course and puts the trainer at the station, unless the microbatches are over by then.
func (w *workbench) sit() (seated bool, err error) {
	err = w.await(func(now time.Time) (bool, error) {
		shift := w.station.At(w.Step)
		if shift == nil || w.member.IsPast(w.Step) {
			return w.isPiped(), w.checkPipelined()
		}
		course := shift.Course()
		switch admission := shift.Admit(now, position(w.State)); {
		case admission == station.NotYet:
			return false, nil
		case admission == station.Behind:
			return false, failure(trainer.CodeStale, "step %d is computed on the state after step %d: catch up, and ask again", w.Step, w.Step-1)
		case admission == station.TooLate || w.isPiped():
			w.settleStation()
			return true, nil
		case admission == station.Moved:
			return false, failure(trainer.CodeStale, "this peer has been moved, and is now in stage %d: catch up, and ask again", course.Stage)
		}
		if course.Sketched && sketchOf(w.Sketch) == nil {
			return false, failure(trainer.CodeBadRequest, "this stage's trainers send sketches of their weights: send yours with `pipeline` too, as with `average`")
		}
		if seated = shift.Sit(now, station.Sitter{HasState: w.State != nil, Repeats: w.Repeats}); !seated {
			return false, failure(trainer.CodeUnavailable, "another trainer works on this peer's microbatches: stop it, or give this one a peer of its own")
		}
		w.shift, w.tasked[w.Step%2] = shift, &pb.Position{Stage: course.Stage, Step: w.Step}
		shift.Show(sketchOf(w.Sketch))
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
		shift := w.station.At(w.Step)
		if w.member.IsPast(w.Step) || w.station.Open().Course().GetStep() > w.Step {
			return true, nil
		}
		if shift == nil {
			return false, nil
		}
		if shownIn == nil {
			shownIn = shift.Course()
			shift.Show(sketch)
			ring(w.reportBell)
		}
		return shift.IsCleared() || pipeline.KeyOf(shift.Course()) != pipeline.KeyOf(shownIn), nil
	})
}

func (c *call) void() error {
	return failure(trainer.CodeStale, "the microbatches of step %d are done anew, after a new plan, an abort, or this peer's silence: "+
		"throw its gradient away, catch up, and ask again", c.Step)
}

// isPiped reports whether the microbatches of the call's step are over.
func (c *call) isPiped() bool { return c.station.IsPiped(c.Step, c.member) }

func (c *call) checkPipelined() error {
	if !c.member.Schedule().Pipelined {
		return failure(trainer.CodeBadRequest, "this run has no microbatches: only average, or create a run with --microbatches")
	}
	if course := c.station.Course(); course != nil && !course.Pipeline.Overlap && c.State != nil && c.State.Step+1 != c.Step {
		return failure(trainer.CodeBadRequest, "without overlap, step %d cannot be computed on the state after step %d: catch up first", c.Step, c.State.Step)
	}
	return nil
}

// awaitPipeline waits for the end of the step's microbatches. A hand-in must: unless the peer was released, it would start the round's deadline.
func (c *call) awaitPipeline() error {
	return c.await(func(now time.Time) (bool, error) {
		if c.Weight > 0 && !c.member.IsPast(c.Step) && c.member.HandedIn(c.Step) == 0 && c.station.Disowns(c.Step) {
			return false, c.void()
		}
		if !c.member.Schedule().Pipelined || c.station.MayHandIn(c.Step, c.member) {
			return true, nil
		}
		c.station.Await(now, c.Step)
		c.settleStation()
		return false, nil
	})
}

package peer

import (
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/observe/view"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/quick"
	"github.com/commonweal/swarmweave/internal/transport/caller"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/trainer"
)

// average hands the trainer's vector in, and waits for the step's outcome.
func (c *call) average() (trainer.Reply, error) {
	c.meetTrainer()
	if missed, err := c.awaitSeat(); err != nil {
		return trainer.Reply{}, err
	} else if missed != nil {
		if err := c.checkMissed(missed.Stage); err != nil {
			return trainer.Reply{}, err
		}
		return trainer.Reply{Receipt: view.Receipt(missed)}, c.leftOut(missed)
	}
	if err := c.clearState(); err != nil {
		return trainer.Reply{}, err
	}
	layout, err := c.awaitStep()
	if err != nil {
		return trainer.Reply{}, err
	}
	if err := c.checkStageless(); err != nil {
		return trainer.Reply{}, err
	}
	if err := c.awaitPipeline(); err != nil {
		return trainer.Reply{}, err
	}
	if err := c.awaitHold(); err != nil {
		return trainer.Reply{}, err
	}
	handIn, err := c.handIn(layout)
	if err != nil {
		return trainer.Reply{}, err
	}
	reply, err := c.awaitOutcome(handIn)
	reply.Given = c.given
	return reply, err
}

// awaitSeat waits until the peer has a schedule. For a joiner that can take a whole step, so it ends early,
// with the receipt, if the call's step has been committed without this peer.
func (c *call) awaitSeat() (missed *pb.Receipt, err error) {
	for missed == nil && err == nil {
		var waiting *pb.Position
		seated := false
		err = c.await(func(time.Time) (bool, error) {
			s := c.member.Schedule()
			seated, waiting = s != nil && (c.voidEpoch == 0 || s.Epoch > c.voidEpoch), c.waiting
			return seated || c.Step <= waiting.GetStep(), nil
		})
		if err != nil || seated {
			return nil, err
		}
		missed, err = c.readOutcome(waiting.GetStage(), c.Step)
	}
	if isTooOld(err) || (err == nil && (missed.Aborted != "" || c.memberOf(missed) != nil)) {
		return nil, nil // awaitOutcome will say what became of the step
	}
	return missed, err
}

// handIn gives the trainer's vector to the member, and returns the name of the hand-in that stands.
func (c *call) handIn(layout vector.Layout) (string, error) {
	if missed, stale := c.miss(); missed {
		return "", stale
	}
	if gone := c.checkCaller(); gone != nil {
		return "", gone // before a preview can cost the stage a retry
	}
	c.mu.Lock()
	inspector := c.member.Inspector()
	c.held.trimDecoded(layout, decodedResults)
	c.mu.Unlock()
	begun := time.Now()
	file, input, endPreview, err := c.inspect(inspector, layout)
	if err == nil {
		c.fileNames(input.HandIn)
	}
	input.Sketch, input.Loss, input.Trains = sketchOf(c.Sketch), c.Loss, c.State != nil
	if gone := c.checkCaller(); gone != nil && file != nil {
		defer file.Close()
		c.mu.Lock()
		defer c.mu.Unlock()
		endPreview()
		c.settle()
		return "", gone
	}
	c.mu.Lock()
	now := time.Now()
	if layout.Bits == 0 {
		begun = now // only a target counts the inspection's time
	}
	stale := c.bind()
	if stale != nil {
		err = nil // its length may have been right for the stage that the peer has left
	}
	if err != nil {
		c.member.Refuse(now, c.Step, err)
	} else if stale == nil && c.member.HandIn(begun, c.Step, input) && file != nil {
		c.inputs[c.Step], file = file, nil
		c.sender.Start(now, c.member.FrameBytes())
	}
	endPreview()
	stands := c.member.HandedIn(c.Step)
	c.settle()
	c.mu.Unlock()
	ring(c.reportBell)
	if file != nil {
		file.Close()
	}
	if err != nil {
		return "", failure(trainer.CodeBadInput, "%v", err)
	}
	if stands == 0 || stale != nil {
		return "", stale // or else the step is over
	}
	c.given = identity.FormatID(input.HandIn)
	c.emit(trainer.Reply{Event: trainer.EventAccepted, HandIn: identity.FormatID(stands), Given: c.given})
	return identity.FormatID(stands), nil
}

// miss reports whether the step has been decided already. Its input is then not read, which would keep the outcome
// from the trainer for as long as that takes.
func (c *call) miss() (missed bool, stale error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.member.IsPast(c.Step) || c.member.HandedIn(c.Step) != 0 {
		return false, nil
	}
	if stale = c.bind(); stale == nil {
		c.member.HandIn(time.Now(), c.Step, member.Input{Contribution: allreduce.Contribution{Weight: c.Weight}}) // the conductor learns that the trainer is back
	}
	c.settle()
	ring(c.reportBell)
	return true, stale
}

// inspect reads the trainer's vector. Call endPreview with the lock held, before the file is closed.
func (c *call) inspect(inspector member.Inspector, layout vector.Layout) (file *os.File, input member.Input, endPreview func(), err error) {
	defer quick.Hurry()()
	if endPreview = func() {}; c.Weight <= 0 {
		input, err = inspector.Open(nil, 0, c.Weight, 0)
		return nil, input, endPreview, err
	}
	file, sizeBytes, err := caller.OpenInput(c.Input)
	if err != nil {
		return nil, input, endPreview, fmt.Errorf("cannot read the input %q (%w): give the absolute path of a file of float32 values", c.Input, err)
	}
	if input, err = inspector.Open(quick.File{File: file}, sizeBytes, c.Weight, max(rand.Uint64(), allreduce.NoData+1)); err == nil {
		endPreview = c.preview(input, layout)
		input, err = inspector.Finish(input)
	}
	return file, input, endPreview, err
}

// preview has an input's parts leave before its inspection is over. With a target it waits in case that is at once:
// if the input then fails, it costs the stage a retry.
func (c *call) preview(input member.Input, layout vector.Layout) (end func()) {
	var patience time.Duration
	if layout.Bits != 0 {
		patience = 20 * time.Millisecond
	}
	ended := false
	timer := time.AfterFunc(patience, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if !ended && c.mayPreview() && c.member.Preview(c.Step, input) {
			c.sender.Start(time.Now(), c.member.FrameBytes())
			c.settle()
		}
	})
	return func() {
		timer.Stop()
		ended = true
		c.member.EndPreview(input)
	}
}

// mayPreview comes before the hand-in is bound.
func (c *call) mayPreview() bool {
	if c.State == nil && c.Stage != nil {
		c.state.NoteFactor(c.Step, c.LearningRateFactor)
		return c.state.BindStage(c.Step, *c.Stage)
	}
	return c.stale() == nil
}

// stale is the error for a hand-in that was computed for another stage than the peer has in that step, or nil.
func (c *call) stale() error {
	if at := c.basis(); c.Op != trainer.OpAverage || at == nil || !c.state.IsStale(at) {
		return nil
	}
	return movedTo(c.member.Schedule().Stage, "this peer has been moved, its state has come into doubt, or its local steps had another factor. It is now in")
}

func movedTo(stage uint32, words string) error {
	return failure(trainer.CodeStale, "%s stage %d: catch up, and compute the step again", words, stage)
}

// bind ties a hand-in to the stage that it was computed for, so that no other stage can count it.
func (c *call) bind() error {
	c.state.NoteFactor(c.Step, c.LearningRateFactor)
	if c.State != nil {
		if c.state.Bind(time.Now(), c.trainer()) {
			return nil
		}
	} else if c.Stage == nil || c.state.BindStage(c.Step, *c.Stage) {
		return nil
	}
	return c.stale()
}

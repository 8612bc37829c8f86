package peer

import (
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/observe/view"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/quick"
	"github.com/commonweal/swarmweave/internal/storage/resultstore"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
	"github.com/commonweal/swarmweave/trainer"
)

const fetchPatience = 20 * time.Second

// result waits for the outcome of a step, whether or not this peer was in it.
func (c *call) result() (trainer.Reply, error) {
	if _, err := c.awaitStep(); err != nil {
		return trainer.Reply{}, err
	}
	return c.awaitOutcome("")
}

// awaitOutcome replies with the step's receipt and its result. It takes the name of the call's hand-in, if it made one.
func (c *call) awaitOutcome(handIn string) (trainer.Reply, error) {
	reply := trainer.Reply{HandIn: handIn}
	receipt, err := c.awaitReceipt()
	if err != nil {
		return reply, err
	}
	if c.State != nil && receipt.Rollback() != nil { // shown an abort, the trainer would keep the steps that are given up
		return reply, failure(trainer.CodeStale, "%s: catch up", receipt.Aborted)
	}
	if err := c.checkStageOf(receipt.Stage); err != nil {
		return reply, err
	}
	if !c.mayApply(receipt) {
		return reply, errOtherEdition
	}
	reply.Receipt = view.Receipt(receipt)
	switch me := c.memberOf(receipt); {
	case me != nil:
		reply.HandIn, reply.Counted = identity.FormatID(me.HandIn), c.namesIn(me.HandIn)
	case receipt.Aborted != "":
		return reply, failure(trainer.CodeAborted, "step %d was aborted: %s", c.Step, receipt.Aborted)
	case c.Op == trainer.OpAverage:
		return reply, c.leftOut(receipt)
	}
	reply.Result, err = c.awaitResult(receipt)
	if c.State != nil && err == nil {
		c.askForSave(&reply, receipt)
	}
	return reply, err
}

// memberOf is nil if the receipt does not count this peer.
func (p *Peer) memberOf(receipt *pb.Receipt) *pb.Receipt_Member {
	for _, counted := range receipt.Members {
		if counted.Id == p.credentials.ID {
			return counted
		}
	}
	return nil
}

// checkStageOf refuses a hand-in that was computed for another stage than the one that has its step for this peer.
func (c *call) checkStageOf(stage uint32) error {
	meant := c.Stage
	if c.State != nil {
		meant = new(uint32(c.State.Stage))
	}
	if c.Op != trainer.OpAverage || meant == nil || *meant == stage {
		return nil
	}
	return movedTo(stage, "this peer has been moved to")
}

// leftOut says why a committed receipt does not count this peer.
func (c *call) leftOut(receipt *pb.Receipt) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	why := "it joined after the step had begun"
	if c.rest != nil {
		why = whyIdled
	}
	if i := slices.IndexFunc(receipt.Dropped, func(d *pb.Drop) bool { return d.Id == c.credentials.ID }); i >= 0 {
		why = receipt.Dropped[i].Detail
	}
	return failure(trainer.CodeDropped, "step %d was averaged without this peer: %s. Ask for the step's result to keep up", c.Step, why)
}

// awaitReceipt waits for the step's receipt. One that the peer missed is read from the ledger.
func (c *call) awaitReceipt() (*pb.Receipt, error) {
	for toldHolding := false; ; {
		var receipt *pb.Receipt
		var stage uint32
		missed, holding := false, false
		err := c.await(func(time.Time) (bool, error) {
			if o := c.member.Outcome(c.Step); o != nil {
				receipt = o.Receipt
			}
			s := c.member.Schedule()
			stage, missed, holding = s.Stage, c.member.IsPast(c.Step), !toldHolding && c.holding != nil && s.Step == c.Step
			return receipt != nil || missed || holding, c.stale()
		})
		switch {
		case err != nil || receipt != nil:
			return receipt, err
		case holding:
			toldHolding = true
			c.emit(trainer.Reply{Event: trainer.EventHolding})
		default:
			if err := c.decideMissed(stage, c.Step); isTooOld(err) {
				return nil, c.gone("the ledger no longer keeps its receipt")
			} else if err != nil {
				return nil, err
			}
		}
	}
}

// awaitResult returns the path of the committed average, once it is here and reads back as it was written.
func (c *call) awaitResult(receipt *pb.Receipt) (string, error) {
	for {
		var result *member.Result
		var reading member.Reading
		err := c.await(func(now time.Time) (bool, error) {
			var err error
			if result, err = c.fetch(now); result != nil {
				reading = result.Reading()
				c.member.Lend(now, result)
			}
			return result != nil, err
		})
		if err != nil {
			return "", err
		}
		if path, err := c.deliver(receipt, result, reading); path != "" || err != nil {
			return path, err
		}
	}
}

// fetch returns the step's result if it is here, and otherwise asks others for it.
func (c *call) fetch(now time.Time) (*member.Result, error) {
	holders, stalled := c.member.Fetch(now, c.Step)
	outcome := c.member.Outcome(c.Step)
	if outcome != nil && outcome.Result() != nil {
		return outcome.Result(), nil
	}
	c.connect(now, holders)
	switch refusal := c.results.Quota.Refused(); {
	case outcome != nil && min(stalled, now.Sub(c.began)) <= fetchPatience: // a holder may be back since the last call gave up
		return nil, nil
	case c.member.IsGone(c.Step):
		return nil, c.gone("peers no longer keep its result")
	case refusal != nil:
		return nil, failure(trainer.CodeUnavailable, "step %d is committed, but this peer has no room for its result (%v); make room, and ask again", c.Step, refusal.Err)
	}
	return nil, failure(trainer.CodeUnavailable, "step %d is committed, but no peer that still keeps its result answers; ask again, or carry on from a newer step", c.Step)
}

// gone tells the trainer that asking again is of no use. One that has a state needs no particular result.
func (c *call) gone(why string) error {
	if c.State != nil {
		return failure(trainer.CodeStale, "step %d is too long ago, and %s: catch up", c.Step, why)
	}
	return failure(trainer.CodeGone, "step %d is too long ago, and %s: take newer weights from another trainer, and carry on from their step. "+
		"A trainer that sends its state is given those by catch_up", c.Step, why)
}

// deliver returns the path of a result as float32 values, or "" if the result must be fetched again.
func (c *call) deliver(receipt *pb.Receipt, result *member.Result, reading member.Reading) (string, error) {
	if me := c.memberOf(receipt); me == nil || me.Unconfirmed { // or else the commit has waited for what this peer measured
		bounds, err := c.awaitBounds()
		if err != nil {
			return "", err
		}
		if damaged, squares := measure(receipt, reading); !c.passes(result, damaged) {
			return "", nil
		} else if checkNorm(receipt, bounds, squares) != nil {
			return c.deliverZeros(receipt, squares)
		}
	}
	// A snapshot may have the same bytes as a result, but its file comes and goes by other rules, and may be longer.
	file, isResult := result.File.(*resultstore.File)
	if !c.Checks || !isResult || !allreduce.LayoutOf(receipt, vector.ChunkValues).IsPlain() || isDeleted(file) {
		return c.decode(receipt, result, reading)
	}
	defer quick.Hurry()()
	var damaged []int
	if c.sum, damaged = reading.Sum(); !c.passes(result, damaged) {
		return "", nil
	}
	return file.Name(), nil
}

// checkNorm says why no honest member would have let a result commit, or is nil. It goes by the result's bytes and the
// run's settings alone, so every peer finds the same.
func checkNorm(receipt *pb.Receipt, bounds *pb.Bounds, squares float64) error {
	noise := 0.0
	if bits := quantize.Bits(receipt.ResultBits); bits != 0 { // an excerpt does not show how coarsely every member sent
		noise = bits.Coarsest().Noise() + 2*bits.Noise()
	}
	return allreduce.CheckNorm(bounds, noise, squares)
}

func measure(receipt *pb.Receipt, reading member.Reading) (damaged []int, squares float64) {
	defer quick.Hurry()()
	return reading.Measure(allreduce.LayoutOf(receipt, vector.ChunkValues), allreduce.ResultCoder(receipt))
}

func (c *call) awaitBounds() (bounds *pb.Bounds, err error) {
	err = c.await(func(time.Time) (bool, error) {
		if c.archivist != nil {
			bounds = c.archivist.settings.GetBounds()
			return c.archivist.settings != nil, nil
		}
		s := c.member.Schedule()
		if s != nil {
			bounds = s.Bounds
		}
		return s != nil, nil
	})
	return bounds, err
}

// deliverZeros gets the stage past a result that no trainer may have. Its members could as well have handed in zeros.
func (c *call) deliverZeros(receipt *pb.Receipt, squares float64) (string, error) {
	layout := allreduce.LayoutOf(receipt, vector.ChunkValues)
	file, err := c.newScratch(layout.Plain().Bytes())
	if err != nil {
		return "", c.cannotDecode(receipt, err)
	}
	notice := fmt.Sprintf("the average of step %d has the norm %.4g, so every trainer is given zeros in its place. "+
		"Its members were broken or hostile: the organiser should revoke them", receipt.Step, math.Sqrt(squares))
	c.log.Warn(notice)
	c.emit(trainer.Reply{Event: trainer.EventNotice, Notice: notice})
	c.sum, c.zeros = 0, true
	return c.keepDecoded(file, receipt)
}

// isDeleted is true of a file that the volunteer has removed or replaced. The peer has it open still, but a trainer needs a name.
func isDeleted(file *resultstore.File) bool {
	named, err := os.Stat(file.Name())
	held, _ := file.Stat()
	return err != nil || !os.SameFile(named, held)
}

func audit(reading member.Reading) (damaged []int) {
	defer quick.Hurry()()
	return reading.Audit()
}

// passes takes the outcome of an audit, and has any damaged chunks fetched again.
func (c *call) passes(result *member.Result, damaged []int) bool {
	if len(damaged) > 0 {
		c.log.Warn("the disk damaged a file; fetching it again", "chunks", len(damaged))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, chunk := range damaged {
		result.Forget(chunk)
	}
	return len(damaged) == 0
}

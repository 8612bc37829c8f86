package core

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
	"github.com/commonweal/swarmweave/trainer"
)

// FetchPatience is how long a call waits for a result of which nothing arrives.
const FetchPatience = 20 * time.Second

// A lookup is what a call has learnt of its step's outcome, and not yet heeded.
type lookup struct {
	receipt       *pb.Receipt
	isTooOld      bool
	isToldHolding bool
}

func (l *lookup) take() (receipt *pb.Receipt, isTooOld bool) {
	receipt, isTooOld, l.receipt, l.isTooOld = l.receipt, l.isTooOld, nil, false
	return receipt, isTooOld
}

// Read takes the answer to a ReadReceipt: the receipt, or nil if the ledger no longer keeps it.
func (c *Call) Read(receipt *pb.Receipt) {
	c.lookup.receipt, c.lookup.isTooOld = receipt, receipt == nil
}

// awaitReceipt lasts until the step is decided. A receipt that the peer missed is read from the ledger.
func (c *Call) awaitReceipt(now time.Time) Action {
	missed, isTooOld := c.lookup.take()
	if isTooOld {
		return c.finish(c.gone("the ledger no longer keeps its receipt"))
	}
	if missed != nil {
		c.core.Decide(missed)
		c.core.Station.Steer(now, 0, nil)
		c.core.settleStation()
	}
	if err := c.stale(); err != nil {
		return c.finish(err)
	}
	m := c.core.Member
	switch outcome := m.Outcome(c.Step); {
	case outcome != nil:
		return c.heedReceipt(outcome.Receipt)
	case c.core.holding != nil && m.Schedule().Step == c.Step && !c.lookup.isToldHolding:
		c.lookup.isToldHolding = true
		return Notify{Event: trainer.EventHolding}
	case m.IsPast(c.Step):
		return ReadReceipt{m.Schedule().Stage, c.Step}
	}
	return Wait{}
}

// heedReceipt ends the call, unless the trainer is to have the step's result.
func (c *Call) heedReceipt(receipt *pb.Receipt) Action {
	if c.At != nil && receipt.Rollback() != nil { // shown an abort, the trainer would keep the steps that are given up
		return c.finish(Failure(trainer.CodeStale, "%s: catch up", receipt.Aborted))
	}
	if err := c.checkStage(receipt.Stage); err != nil {
		return c.finish(err)
	}
	if c.At != nil && !c.held.IsOf(receipt.Edition) {
		return c.finish(errOtherEdition)
	}
	c.outcome.Receipt = receipt
	switch me := c.core.memberOf(receipt); {
	case me != nil:
		c.outcome.HandIn, c.outcome.IsCounted = me.HandIn, true
	case receipt.Aborted != "":
		return c.finish(Failure(trainer.CodeAborted, "step %d was aborted: %s", c.Step, receipt.Aborted))
	case c.Op == trainer.OpAverage:
		return c.finish(c.leftOut(receipt))
	}
	return nil
}

// followsTasks reports whether the call asks for a pipeline's result as its trainer, and so stands where an average would.
func (c *Call) followsTasks() bool {
	s := c.core.Member.Schedule()
	return c.Op == trainer.OpResult && s != nil && s.Pipelined && c.At != nil && c.At.Step+1 == c.Step
}

// noteTrainer takes the word of such a call, as its trainer may have contributed nothing.
func (c *Call) noteTrainer(now time.Time) Action {
	if c.followsTasks() && !c.held.Bind(now, c.Trainer) {
		c.outcome.Receipt = nil
		return c.finish(movedTo(c.core.Member.Schedule().Stage, "this peer has been moved, or its state has come into doubt. It is now in"))
	}
	return nil
}

// leftOut says why a committed receipt does not count this peer.
func (c *Call) leftOut(receipt *pb.Receipt) error {
	why := "it joined after the step had begun"
	if c.core.Rests() {
		why = whyIdled
	}
	if i := slices.IndexFunc(receipt.Dropped, func(d *pb.Drop) bool { return d.Id == c.core.config.ID }); i >= 0 {
		why = receipt.Dropped[i].Detail
	}
	return Failure(trainer.CodeDropped, "step %d was averaged without this peer: %s. Ask for the step's result to keep up", c.Step, why)
}

// awaitResult asks others for the committed average until it is here. It lasts until that has been delivered.
func (c *Call) awaitResult(now time.Time) Action {
	m := c.core.Member
	holders, stalled := m.Fetch(now, c.Step)
	outcome := m.Outcome(c.Step)
	if outcome != nil && outcome.Result() != nil {
		m.Lend(now, outcome.Result())
		return c.deliver(c.outcome.Receipt, outcome.Result(), outcome.Result().Reading())
	}
	c.core.Connect(now, holders)
	if outcome != nil && min(stalled, now.Sub(c.began)) <= FetchPatience { // a holder may be back since the last call gave up
		return Wait{}
	}
	if m.IsGone(c.Step) {
		return c.finish(c.gone("peers no longer keep its result"))
	}
	if err := c.core.host.NoRoom(); err != nil {
		return c.finish(Failure(trainer.CodeUnavailable, "step %d is committed, but this peer has no room for its result (%v); make room, and ask again", c.Step, err))
	}
	return c.finish(Failure(trainer.CodeUnavailable, "step %d is committed, but no peer that still keeps its result answers; ask again, or carry on from a newer step", c.Step))
}

// gone tells the trainer that asking again is of no use. One that has a state needs no particular result.
func (c *Call) gone(why string) error {
	if c.At != nil {
		return Failure(trainer.CodeStale, "step %d is too long ago, and %s: catch up", c.Step, why)
	}
	return Failure(trainer.CodeGone, "step %d is too long ago, and %s: take newer weights from another trainer, and carry on from their step. "+
		"A trainer that sends its state is given those by catch_up", c.Step, why)
}

// deliver waits while a result has to be held to bounds that the peer has yet to learn.
func (c *Call) deliver(receipt *pb.Receipt, result *member.Result, reading member.Reading) Action {
	me := c.core.memberOf(receipt)
	d := Deliver{Receipt: receipt, Result: result, Reading: reading, chunkValues: c.core.config.ChunkValues, isVouched: me != nil && !me.Unconfirmed}
	switch archive, s := c.core.archive, c.core.Member.Schedule(); {
	case d.isVouched:
	case archive != nil && archive.Settings != nil:
		d.bounds = archive.Settings.Bounds
	case archive == nil && s != nil:
		d.bounds = s.Bounds
	default:
		return Wait{}
	}
	return d
}

// Measure reads a result through, unless this peer has before the commit, and needs no lock. If it is out of bounds, no honest
// member would have let it commit, and the trainer is to get zeros in its place. That goes by the result's bytes and the run's
// settings alone, so every peer finds the same.
func (d Deliver) Measure() (damaged []int, squares float64, isOutOfBounds bool) {
	if d.isVouched {
		return nil, 0, false
	}
	damaged, squares = d.Reading.Measure(allreduce.LayoutOf(d.Receipt, d.chunkValues), allreduce.ResultCoder(d.Receipt))
	noise := 0.0
	if bits := quantize.Bits(d.Receipt.ResultBits); bits != 0 { // an excerpt does not show how coarsely every member sent
		noise = bits.Coarsest().Noise() + 2*bits.Noise()
	}
	return damaged, squares, len(damaged) == 0 && allreduce.CheckNorm(d.bounds, noise, squares) != nil
}

// Delivered says that the trainer can have the result of a Deliver.
func (c *Call) Delivered(now time.Time, d Deliver) { c.due = c.tell(now, d.Receipt) }

// tell ends a call with a step's outcome, and asks for the state that comes of it if that is wanted.
func (c *Call) tell(now time.Time, receipt *pb.Receipt) Action {
	c.outcome.Receipt = receipt
	if c.At != nil || c.Op == trainer.OpCatchUp {
		c.outcome.Save, c.outcome.SaveMayWait = c.held.Told(now, receipt)
	}
	return c.finish(nil)
}

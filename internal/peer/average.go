package peer

import (
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/peer/core"
	"github.com/commonweal/swarmweave/internal/quick"
	"github.com/commonweal/swarmweave/internal/transport/caller"
)

// handIn inspects the trainer's vector, and offers it to the core.
func (c *call) handIn(asked core.Inspect) error {
	if gone := c.checkCaller(); gone != nil {
		return gone // before a preview can cost the stage a retry
	}
	c.tell(func(time.Time) { c.held.trimDecoded(asked.Layout, decodedResults) })
	file, input, refusal := c.inspect(asked)
	if refusal == nil {
		c.fileNames(input.HandIn, asked.Inspector.Folds())
	}
	gone := c.checkCaller()
	c.tell(func(now time.Time) {
		if gone != nil && file != nil {
			c.flow.Abandon(now, gone)
			return
		}
		if isTaken := c.flow.Offer(now, input, refusal); isTaken && file != nil {
			c.inputs[c.Step], file = append(c.inputs[c.Step], file), nil
		}
	})
	if file != nil {
		file.Close()
	}
	return nil
}

// inspect reads the trainer's vector. Its file must stay open until the core has been offered it, or the call is abandoned.
func (c *call) inspect(asked core.Inspect) (*os.File, member.Input, error) {
	defer quick.Hurry()()
	if c.Weight <= 0 {
		input, err := asked.Inspector.Open(nil, 0, c.Weight, 0)
		return nil, input, err
	}
	file, sizeBytes, err := caller.OpenInput(c.Input)
	if err != nil {
		return nil, member.Input{}, fmt.Errorf("cannot read the input %q (%w): give the absolute path of a file of float32 values", c.Input, err)
	}
	opened, err := asked.Inspector.Open(quick.File{File: file}, sizeBytes, c.Weight, max(rand.Uint64(), allreduce.NoData+1))
	if err != nil {
		return file, opened, err
	}
	// With a target a preview waits in case the inspection is over at once: if the input then fails, it costs the stage a retry.
	var patience time.Duration
	if asked.Layout.Bits != 0 {
		patience = 20 * time.Millisecond
	}
	defer time.AfterFunc(patience, func() { c.tell(func(now time.Time) { c.flow.Preview(now, opened) }) }).Stop()
	input, err := asked.Inspector.Finish(opened)
	return file, input, err
}

package peer

import (
	"fmt"
	"math"
	"os"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer/core"
	"github.com/commonweal/swarmweave/internal/quick"
	"github.com/commonweal/swarmweave/internal/storage/resultstore"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/trainer"
)

// deliver has the reply name a result as float32 values, unless that must be fetched again.
func (c *call) deliver(d core.Deliver) error {
	path, err := c.pathOf(d)
	if path != "" {
		c.reply.Result = path
		c.tell(func(now time.Time) { c.flow.Delivered(now, d) })
	}
	return err
}

// pathOf is "" if the result is damaged.
func (c *call) pathOf(d core.Deliver) (string, error) {
	defer quick.Hurry()()
	damaged, squares, isOutOfBounds := d.Measure()
	if !c.passes(d.Result, damaged) {
		return "", nil
	} else if isOutOfBounds {
		return c.deliverZeros(d.Receipt, squares)
	}
	// A snapshot may have the same bytes as a result, but its file comes and goes by other rules, and may be longer.
	file, isResult := d.Result.File.(*resultstore.File)
	if !c.Checks || !isResult || !allreduce.LayoutOf(d.Receipt, vector.ChunkValues).IsPlain() || isDeleted(file) {
		return c.decode(d.Receipt, d.Result, d.Reading)
	}
	c.sum, damaged = d.Reading.Sum()
	if !c.passes(d.Result, damaged) {
		return "", nil
	}
	return file.Name(), nil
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

// passes takes the outcome of an audit, and has any damaged chunks fetched again.
func (c *call) passes(result *member.Result, damaged []int) bool {
	if len(damaged) > 0 {
		c.log.Warn("the disk damaged a file; fetching it again", "chunks", len(damaged))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return core.Passes(result, damaged)
}

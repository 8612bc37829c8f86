package peer

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/quick"
	"github.com/commonweal/swarmweave/internal/storage/resultstore"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/trainer"
)

// Results are kept as they travel. Only the last few that trainers were given are also kept decoded.
// A large one goes as soon as the next is begun.
const decodedResults, decodedBudgetBytes = 3, 4 << 30

type decodedResult struct {
	scratch
	step uint64
	// toApply is false if it was asked for by its step. Whoever did that may be another than the trainer, and slower.
	toApply bool
}

// decode is deliver for a result whose own file will not do, as when it is coded.
func (c *call) decode(receipt *pb.Receipt, result *member.Result, reading member.Reading) (string, error) {
	defer quick.Hurry()()
	layout := allreduce.LayoutOf(receipt, vector.ChunkValues)
	if output := c.openOutput(layout); output != nil {
		defer output.Close()
		if passed, err := c.decodeInto(output, receipt, result, reading); !passed {
			return "", err
		}
		return c.Output, nil
	}
	var ready *member.Decoding
	err := c.await(func(now time.Time) bool {
		if result.AwaitsCheck(now) {
			return false
		}
		ready = result.TakeDecoding(receipt)
		return true
	})
	if err != nil {
		return "", err
	}
	if ready != nil && !c.Checks {
		ready.File.Remove()
	} else if ready != nil && ready.IsStillSound(time.Now()) {
		c.sum = ready.Sum()
		return c.keepDecoded(ready.File.(*resultstore.File), receipt)
	} else if ready != nil {
		c.log.Warn("the disk damaged a decoded result; decoding it again")
		ready.File.Remove()
	}
	file, err := c.newScratch(layout.Plain().Bytes())
	if err != nil {
		return "", c.cannotDecode(receipt, err)
	}
	if passed, err := c.decodeInto(file, receipt, result, reading); !passed {
		file.Remove()
		return "", err
	}
	return c.keepDecoded(file, receipt)
}

func (c *call) decodeInto(file io.WriterAt, receipt *pb.Receipt, result *member.Result, reading member.Reading) (passed bool, _ error) {
	output := &summer{WriterAt: file}
	damaged, err := reading.Decode(allreduce.LayoutOf(receipt, vector.ChunkValues), allreduce.ResultCoder(receipt), output)
	c.sum = output.sum.Load()
	return c.passes(result, damaged) && err == nil, c.cannotDecode(receipt, err)
}

// openOutput is nil if the result is not coded, or if the trainer has named no file that will do, as when it has been
// moved to a stage of another size.
func (c *call) openOutput(layout vector.Layout) (output *os.File) {
	if layout.IsPlain() {
		return nil
	}
	if info, err := os.Stat(c.Output); err == nil && filepath.IsAbs(c.Output) && info.Mode().IsRegular() && info.Size() == layout.Plain().Bytes() {
		output, _ = os.OpenFile(c.Output, os.O_WRONLY, 0)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.member.DecodeLate(output != nil || !c.Checks)
	return output
}

// A summer takes the vector.Sum of what is written through it.
type summer struct {
	io.WriterAt
	sum atomic.Uint64
}

func (s *summer) WriteAt(data []byte, offset int64) (int, error) {
	s.sum.Add(vector.Sum(data, int(offset/vector.ValueBytes)))
	return s.WriterAt.WriteAt(data, offset)
}

// keepDecoded makes room among the decoded results for one more, and returns its path.
func (c *call) keepDecoded(file scratch, receipt *pb.Receipt) (string, error) {
	if err := seal(file); err != nil {
		return "", c.cannotDecode(receipt, err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held.trimDecoded(allreduce.LayoutOf(receipt, vector.ChunkValues), decodedResults-1)
	c.held.decoded = append(c.held.decoded, decodedResult{file, receipt.Step, c.Op != trainer.OpResult || c.State != nil})
	return file.Name(), nil
}

// dropApplied removes the decoded results that the trainer's state contains, which leaves their room for its snapshot.
func (c *call) dropApplied() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held.decoded = slices.DeleteFunc(c.held.decoded, func(d decodedResult) bool {
		applied := d.toApply && c.State != nil && d.step <= c.State.Step
		if applied {
			d.Remove()
		}
		return applied
	})
}

// trimDecoded keeps no more than so many decoded results, within the budget. A trainer that has one open can go on reading.
func (h *holdings) trimDecoded(layout vector.Layout, most int) {
	for len(h.decoded) > most || int64(len(h.decoded))*layout.Plain().Bytes() > decodedBudgetBytes {
		h.decoded[0].Remove()
		h.decoded = h.decoded[1:]
	}
}

func (c *call) cannotDecode(receipt *pb.Receipt, err error) error {
	if err == nil {
		return nil
	}
	return failure(trainer.CodeUnavailable, "cannot write the result of step %d in %s (%v): %s, and ask again", receipt.Step, c.results.Dir(), err, remedyFor(err))
}

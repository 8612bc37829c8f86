package peer

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint/replica"
	"github.com/commonweal/swarmweave/internal/quick"
	"github.com/commonweal/swarmweave/internal/transport/caller"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
	"github.com/commonweal/swarmweave/trainer"
)

// A trainer gets only bytes that were checked after they were last on a disk. One that Checks does that itself, by a
// sum. For any other the peer checks them on their way into sealed memory: journal/581-checked-bytes.md.

// A scratch is a file that exists only for a trainer to read.
type scratch interface {
	io.WriterAt
	Name() string
	Remove()
}

func formatSum(sum uint64) string { return fmt.Sprintf("%016x", sum) }

func (c *call) newScratch(sizeBytes int64) (scratch, error) {
	if c.Checks {
		return c.results.NewScratch(sizeBytes)
	}
	return caller.NewCopy(sizeBytes)
}

// seal ends the writing of a scratch. If that fails, the scratch is removed.
func seal(file scratch) error {
	if inMemory, ok := file.(*caller.Copy); ok {
		return inMemory.Seal()
	}
	return nil
}

// deliverState returns the path from which a trainer may load a state's file, and notes its sum. It is "" if that is damaged.
func (c *call) deliverState(path string, leg replica.Leg, reading member.Reading) (string, error) {
	defer quick.Hurry()()
	if c.Checks {
		var damaged []int
		c.sum, damaged = reading.Sum()
		if info, err := os.Stat(path); err == nil && len(damaged) == 0 && info.Size() != int64(leg.File.SizeBytes) {
			damaged = []int{0} // the trainer reads to the end. Whole again, the file is sealed anew.
		}
		if !c.passes(leg.Result, damaged) {
			return "", nil
		}
		return path, nil
	}
	sizeBytes := int64(leg.File.SizeBytes)
	file, err := caller.NewCopy(sizeBytes)
	if err != nil {
		return "", cannotLend(err)
	}
	output := &summer{WriterAt: file}
	damaged, err := reading.Decode(vector.LayoutOfBytes(sizeBytes, vector.ChunkValues, 0, quantize.Span{}), quantize.Plain, output)
	if !c.passes(leg.Result, damaged) || err != nil {
		file.Remove()
		return "", cannotLend(err)
	}
	c.sum = output.sum.Load()
	return c.sealState(file)
}

// deliverWeights is the same for the organiser's weights, whose sum was taken as they arrived.
func (c *call) deliverWeights() (string, error) {
	if c.Checks {
		return c.held.weightsPath, nil
	}
	weights, sizeBytes, err := caller.OpenInput(c.held.weightsPath)
	if err != nil {
		return "", cannotLend(err)
	}
	defer weights.Close()
	file, err := caller.NewCopy(sizeBytes)
	if err != nil {
		return "", cannotLend(err)
	}
	var read vector.Summer
	if _, err = io.Copy(io.NewOffsetWriter(file, 0), io.TeeReader(weights, &read)); err == nil && read.Sum() != c.sum {
		err = errors.New("the disk has damaged " + c.held.weightsPath)
	}
	if err != nil {
		file.Remove()
		return "", cannotLend(err)
	}
	return c.sealState(file)
}

func (c *call) sealState(file *caller.Copy) (string, error) {
	if err := file.Seal(); err != nil {
		return "", cannotLend(err)
	}
	c.lendState(file)
	return file.Name(), nil
}

// lendState keeps a copy of a state in place of the last, which its trainer has loaded once it asks again. It may be nil.
func (c *call) lendState(file scratch) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held.lentState != nil {
		c.held.lentState.Remove()
	}
	c.held.lentState = file
}

func cannotLend(err error) error {
	if err == nil {
		return nil
	}
	return failure(trainer.CodeUnavailable, "cannot copy the state for the trainer (%v): check the disk and the free memory, and ask again", err)
}

package team

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/commonweal/swarmweave/internal/quick"
	"github.com/commonweal/swarmweave/internal/transport/caller"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
	"github.com/commonweal/swarmweave/trainer"
)

// combine gives a joint request one file in place of the trainers', with the weighted mean of their inputs. It may need none.
func (c *team) combine(v *verdict) (*os.File, *trainer.Error) {
	request, calls := &v.request, v.calls
	givers := slices.DeleteFunc(slices.Clone(calls), func(one *call) bool { return !one.handsIn() || one.Weight == 0 })
	inputs, sizeBytes, err := openInputs(givers)
	for _, input := range inputs {
		defer input.Close()
	}
	if err != nil {
		return nil, &trainer.Error{Code: trainer.CodeBadInput, Message: fmt.Sprint("an input of this machine's trainers is refused: ", err)}
	}
	for _, one := range calls {
		sizeBytes = cmp.Or(sizeBytes, one.outputBytes())
	}
	request.Input, request.Output = "", ""
	if request.Weight, request.Loss = totals(givers); sizeBytes == 0 {
		request.Names = namesOf(calls)
		return nil, nil
	}
	file := c.vectors.take(sizeBytes)
	spoilt, err := writeMean(file, sizeBytes, inputs, givers)
	if err == nil && !v.isWhole && len(spoilt) > 0 && len(spoilt) < len(givers) { // or else the peer refuses the mean
		for _, i := range slices.Backward(spoilt) {
			givers[i].leftOut = true
			givers[i].Tell(trainer.Reply{Event: trainer.EventNotice, Notice: "this trainer's values have a NaN or an infinity, so they are left out"})
			inputs, givers = slices.Delete(inputs, i, i+1), slices.Delete(givers, i, i+1)
		}
		request.Weight, request.Loss = totals(givers)
		_, err = writeMean(file, sizeBytes, inputs, givers)
	}
	if err != nil {
		c.vectors.keep(file)
		return nil, &trainer.Error{Code: trainer.CodeUnavailable, Message: fmt.Sprintf("cannot average this machine's trainers (%v): ask again", err)}
	}
	request.Names = namesOf(calls)
	path := pathOf(file)
	if len(givers) > 0 {
		request.Input = path
	}
	if request.Op != trainer.OpContribute && slices.ContainsFunc(calls, func(one *call) bool { return one.Output != "" }) {
		request.Output = path
	}
	return file, nil
}

// namesOf lists those of the inputs that are in the machine's.
func namesOf(calls []*call) (names []string) {
	for _, one := range calls {
		if !one.leftOut {
			names = append(names, one.Names...)
		}
	}
	return names
}

func pathOf(file *os.File) string { return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), file.Fd()) }

// outputBytes is 0 unless the trainer has named a file for its result.
func (c *call) outputBytes() int64 {
	if info, err := os.Stat(c.Output); err == nil && filepath.IsAbs(c.Output) && info.Mode().IsRegular() {
		return info.Size()
	}
	return 0
}

// fillOutputs copies a decoded result to each trainer that has named a file of its size.
func fillOutputs(result *os.File, calls []*call) error {
	info, err := result.Stat()
	if err != nil {
		return err
	}
	var copies errgroup.Group
	for _, one := range calls {
		if one.outputBytes() == info.Size() {
			copies.Go(func() error { return one.fill(io.NewSectionReader(result, 0, info.Size())) })
		}
	}
	return copies.Wait()
}

func (c *call) fill(result io.Reader) error {
	output, err := os.OpenFile(c.Output, os.O_WRONLY, 0)
	if err != nil {
		return nil //nolint:nilerr // as with a peer, the reply then names another file
	}
	defer output.Close()
	if isOver := caller.Check(c.Conn) != nil; isOver { // so its descriptor's path may be another file's by now
		return nil
	}
	c.isFilled = true
	_, err = io.CopyBuffer(struct{ io.Writer }{output}, result, newRoom()())
	return err
}

func openInputs(givers []*call) (inputs []*os.File, sizeBytes int64, _ error) {
	for i, one := range givers {
		input, size, err := caller.OpenInput(one.Input)
		if err != nil {
			return inputs, 0, err
		}
		if inputs = append(inputs, input); one.Weight < 0 || (i > 0 && size != sizeBytes) {
			return inputs, 0, errors.New("their lengths must be the same, and no weight negative")
		}
		sizeBytes = size
	}
	return inputs, sizeBytes, nil
}

// totals has the mean loss of those that tell one.
func totals(givers []*call) (weight float64, loss *float32) {
	var losses, lossWeight float64
	for _, one := range givers {
		if weight += one.Weight; one.Loss != nil {
			losses, lossWeight = losses+one.Weight*float64(*one.Loss), lossWeight+one.Weight
			loss = new(float32(losses / lossWeight))
		}
	}
	return weight, loss
}

type workspace struct {
	mean          quantize.Mean
	chunk, before []byte
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// writeMean returns the indices of the inputs that are not finite.
func writeMean(to *os.File, sizeBytes int64, inputs []*os.File, givers []*call) (spoilt []int, _ error) {
	if to == nil {
		return nil, errors.New("the system gives no file in memory")
	}
	if len(givers) == 0 {
		return nil, nil
	}
	defer quick.Hurry()()
	var differ atomic.Bool
	isSpoilt := make([]atomic.Bool, len(inputs))
	layout := vector.Layout{Values: int(sizeBytes / vector.ValueBytes), ChunkValues: 4 * vector.ChunkValues}
	err := vector.EachChunk(layout, func(_ *vector.Decoder, chunk int) error {
		w := workspaces.Get().(*workspace)
		defer workspaces.Put(w)
		w.mean.Reset(0, layout.Length(chunk))
		for i, input := range inputs {
			w.chunk, w.before = slices.Grow(w.before[:0], layout.Size(chunk))[:layout.Size(chunk)], w.chunk
			if _, err := input.ReadAt(w.chunk, layout.Offset(chunk)); err != nil {
				return err
			}
			if !quantize.Plain.IsFinite(w.chunk, 0, layout.Length(chunk)) {
				isSpoilt[i].Store(true)
			}
			if w.mean.Add(quantize.Plain, w.chunk, givers[i].Weight); i > 0 && !bytes.Equal(w.chunk, w.before) {
				differ.Store(true)
			}
		}
		_, err := to.WriteAt(w.mean.Append(w.chunk[:0], quantize.Plain), layout.Offset(chunk))
		return err
	})
	if len(givers) > 1 && givers[0].State != nil && !differ.Load() {
		givers[0].Tell(trainer.Reply{Event: trainer.EventNotice, Notice: "this machine's trainers compute the same gradients: give each its own samples"})
	}
	for i, one := range givers {
		if err = cmp.Or(err, caller.Check(one.Conn)); isSpoilt[i].Load() {
			spoilt = append(spoilt, i)
		}
	}
	return spoilt, err
}

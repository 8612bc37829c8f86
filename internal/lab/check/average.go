package check

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/blake3"

	"github.com/commonweal/swarmweave/internal/lab/history"
)

// This file follows "What a receipt fixes" in docs/coding.md, and nothing else. No vector is ever
// whole in memory: each block is made from its seed, used and forgotten.

const (
	chunkBytes  = 16384
	digestBytes = 32
	blockValues = history.BlockValues
	// A hand-in is named by the first digits of its digest.
	handInDigits = 16
	// weightlessHandIn stands for the input that a weight of 0 does not need.
	weightlessHandIn = "0000000000000001"
)

// An input is one member's vector: one hand-in, or several that its peer has folded together.
type input struct {
	folded []history.Event
	weight float64
	group  int
}

func inputOf(folded []history.Event) input {
	in := input{folded: folded}
	for _, e := range folded {
		in.weight += e.Weight
	}
	return in
}

// fill makes an input's values in the block that was last sought. Each fold rounds to float32.
func (w *workspace) fill(block []byte, in input) {
	w.inputs.Fill(block, in.folded[0].Vector())
	weight := in.folded[0].Weight
	for _, e := range in.folded[1:] {
		w.folding = mean{}
		w.folding.add(block, weight)
		w.inputs.Fill(block, e.Vector())
		w.folding.add(block, e.Weight)
		w.folding.store(block)
		weight += e.Weight
	}
}

func (r *round) handInOf(in input) string {
	if in.weight == 0 {
		return weightlessHandIn
	}
	digest := digestOf(r.Work.Values(), func(w *workspace, offset, size uint64) []byte {
		r.inputs.Seek(&w.inputs, r.step, offset/4)
		w.fill(w.block[:size], in)
		return w.block[:size]
	})
	return digest[:handInDigits]
}

// average returns the digest and the result hash of the inputs' average. One must have weight.
func (r *round) average(inputs []input) (digest, hash string) {
	groups, values := groupsOf(inputs), r.Work.Values()
	hashes := make([]uint64, (values+blockValues-1)/blockValues)
	digest = digestOf(values, func(w *workspace, offset, size uint64) []byte {
		block := w.block[:size]
		r.inputs.Seek(&w.inputs, r.step, offset/4)
		w.averageBlock(block, groups)
		hashes[offset/history.BlockBytes] = history.HashBlock(block)
		return block
	})
	return digest, history.JoinHashes(hashes)
}

// groupsOf returns the inputs that have weight, by ascending group, each group in the receipt's order.
func groupsOf(inputs []input) [][]input {
	inputs = slices.DeleteFunc(slices.Clone(inputs), func(in input) bool { return in.weight == 0 })
	slices.SortStableFunc(inputs, func(a, b input) int { return cmp.Compare(a.group, b.group) })
	var groups [][]input
	for i, in := range inputs {
		if i == 0 || in.group != inputs[i-1].group {
			groups = append(groups, nil)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], in)
	}
	return groups
}

// A workspace is one worker's memory.
type workspace struct {
	block                 [history.BlockBytes]byte
	inputs                history.Block
	folding, group, stage mean
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

func (w *workspace) averageBlock(block []byte, groups [][]input) {
	w.stage = mean{}
	for _, members := range groups {
		w.group = mean{}
		for _, m := range members {
			w.fill(block, m)
			w.group.add(block, m.weight)
		}
		w.group.store(block)
		if len(groups) == 1 {
			return
		}
		w.stage.add(block, w.group.total)
	}
	w.stage.store(block)
}

// A mean is the weighted mean of some blocks, in the making.
type mean struct {
	sums  [blockValues]float64
	total float64
}

func (m *mean) add(block []byte, weight float64) {
	sums := m.sums[:len(block)/4]
	for i := range sums {
		value := math.Float32frombits(binary.LittleEndian.Uint32(block[4*i : 4*i+4]))
		sums[i] += float64(weight * float64(value)) // the outer conversion forbids a fused multiply-add
	}
	m.total += weight
}

func (m *mean) store(block []byte) {
	for i, sum := range m.sums[:len(block)/4] {
		binary.LittleEndian.PutUint32(block[4*i:], math.Float32bits(float32(sum/m.total)))
	}
}

// digestOf returns the digest of the vector whose blocks makeBlock makes, on all cores at once.
func digestOf(values uint64, makeBlock func(w *workspace, offset, size uint64) []byte) string {
	size := 4 * values
	hashes := make([]byte, (size+chunkBytes-1)/chunkBytes*digestBytes)
	inParallel(int((values+blockValues-1)/blockValues), runtime.GOMAXPROCS(0), func(i int) {
		w := workspaces.Get().(*workspace)
		defer workspaces.Put(w)
		offset := uint64(i) * history.BlockBytes
		for chunk := range slices.Chunk(makeBlock(w, offset, min(history.BlockBytes, size-offset)), chunkBytes) {
			hash := blake3.Sum256(chunk)
			copy(hashes[offset/chunkBytes*digestBytes:], hash[:])
			offset += chunkBytes
		}
	})
	return fmt.Sprintf("%x", blake3.Sum256(hashes))
}

// inParallel calls do for each number below n, on so many workers.
func inParallel(n, workers int, do func(i int)) {
	var taken atomic.Int64
	var group sync.WaitGroup
	for range min(n, workers) {
		group.Go(func() {
			for i := int(taken.Add(1)); i <= n; i = int(taken.Add(1)) {
				do(i - 1)
			}
		})
	}
	group.Wait()
}

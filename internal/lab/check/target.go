package check

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"runtime"
	"slices"
	"strconv"
	"sync"

	"github.com/zeebo/blake3"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/reference"
	"github.com/commonweal/swarmweave/trainer"
)

// With a target, the receipt says how each member's vector was coded, and package reference does the arithmetic.

// A Precision is what a target cost one round.
type Precision struct {
	// Bits is by member: the mean for each value that it sent, without the scales.
	Bits       map[string]Figure `json:"bits"`
	ResultBits float64           `json:"result_bits"`
	// Error is the squared distance of the committed average from the exact one, over the exact one's squared norm.
	Error float64 `json:"error"`
	// RunError is the mean of that figure for each run of values by itself, weighted by the run's length.
	RunError float64 `json:"run_error"`
}

func precisionOf(bits int, rate float64) int {
	if rate > 0 {
		return reference.RateBase + int(16*rate)
	}
	return bits
}

func codingsOf(receipt *trainer.Receipt, values uint64) *reference.Receipt {
	codings := &reference.Receipt{
		Step: receipt.Step, Stage: uint64(receipt.Stage), ResultBits: precisionOf(receipt.ResultBits, receipt.ResultRate),
		Values: int(values), ChunkValues: reference.ChunkValues,
	}
	for _, m := range receipt.Members {
		id, _ := strconv.ParseUint(m.ID, 16, 64) // a trainer has this ID, or the member is false
		member := reference.Member{ID: id, Group: m.Group, Weight: m.Weight}
		for _, r := range m.Coding {
			member.Coding = append(member.Coding, reference.Range{FromTurn: r.FromTurn, Bits: precisionOf(r.Bits, r.Rate)})
		}
		codings.Members = append(codings.Members, member)
	}
	return codings
}

// codedAverage is average for a run with a target. The inputs are those of the receipt's members, in order.
func (r *round) codedAverage(inputs []input) (digest, hash string, _ error) {
	codings := codingsOf(r.receipt, r.Work.Values())
	codings.HasTarget, codings.Exact = r.Work.TargetS > 0, reference.Span{From: int(r.Work.TensorValues()), To: int(r.Work.Values())}
	if err := codings.Validate(); err != nil {
		return "", "", err
	}
	type summary struct {
		chunkHashes    []byte
		hash           uint64
		squares, error float64
	}
	runs := newRunErrors(r.inputs.RunEnds())
	blocks := make([]summary, (codings.Values+blockValues-1)/blockValues)
	inParallel(len(blocks), runtime.GOMAXPROCS(0), func(i int) {
		w := workspaces.Get().(*workspace)
		defer workspaces.Put(w)
		first := i * blockValues
		length := min(blockValues, codings.Values-first)
		r.inputs.Seek(&w.inputs, r.step, uint64(first))
		piece := codings.Result(first, length, func(member int) []byte {
			w.fill(w.block[:4*length], inputs[member])
			return w.block[:4*length]
		})
		blocks[i] = summary{hash: history.HashBlock(piece.Plain), squares: piece.Squares, error: piece.Error}
		runs.add(uint64(first), piece)
		for _, chunk := range piece.Chunks {
			chunkHash := blake3.Sum256(chunk)
			blocks[i].chunkHashes = append(blocks[i].chunkHashes, chunkHash[:]...)
		}
	})

	var whole summary
	var hashes []uint64
	for _, block := range blocks {
		whole.chunkHashes, hashes = append(whole.chunkHashes, block.chunkHashes...), append(hashes, block.hash)
		whole.squares, whole.error = whole.squares+block.squares, whole.error+block.error
	}
	r.precision = &Precision{Bits: map[string]Figure{}, ResultBits: reference.Nominal(codings.ResultBits), Error: whole.error / whole.squares, RunError: runs.mean()}
	for i, m := range codings.Members {
		if m.Weight > 0 {
			r.precision.Bits[r.receipt.Members[i].Name] = Figure(codings.MeanBits(m))
		}
	}
	return fmt.Sprintf("%x", blake3.Sum256(whole.chunkHashes)), history.JoinHashes(hashes), nil
}

// runErrors sums up a result's error for each run of values, so that small ones count as much as large ones.
type runErrors struct {
	mu              sync.Mutex
	ends            []uint64
	squares, errors []float64
}

func newRunErrors(ends []uint64) *runErrors {
	return &runErrors{ends: ends, squares: make([]float64, len(ends)), errors: make([]float64, len(ends))}
}

func (all *runErrors) add(first uint64, piece reference.Piece) {
	all.mu.Lock()
	defer all.mu.Unlock()
	run, _ := slices.BinarySearch(all.ends, first+1)
	for i, want := range piece.Exact {
		if first+uint64(i) == all.ends[run] {
			run++
		}
		miss := float64(math.Float32frombits(binary.LittleEndian.Uint32(piece.Plain[4*i:]))) - want
		all.squares[run], all.errors[run] = all.squares[run]+want*want, all.errors[run]+miss*miss
	}
}

func (all *runErrors) mean() float64 {
	sum, from := 0.0, uint64(0)
	for run, end := range all.ends {
		sum, from = sum+float64(end-from)*all.errors[run]/cmp.Or(all.squares[run], 1), end
	}
	return sum / float64(from)
}

// resultMB is the size of the round's result, without its scales.
func (r *round) resultMB() float64 {
	switch {
	case !r.Work.IsLossy():
		return r.Work.VectorMB
	case r.committed():
		return r.Work.VectorMB * cmp.Or(r.receipt.ResultRate, float64(r.receipt.ResultBits)) / reference.Lossless
	}
	return r.Work.VectorMB * leastResultBits / reference.Lossless
}

func (p *Precision) summary() string {
	if p == nil || len(p.Bits) == 0 {
		return ""
	}
	var bits []Figure
	for _, b := range p.Bits {
		bits = append(bits, b)
	}
	return fmt.Sprintf("  sent %s to %s bits, result %.3g, error %.4f (%.4f by runs)", slices.Min(bits), slices.Max(bits), p.ResultBits, p.Error, p.RunError)
}

package member

import (
	"io"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
	work "github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/step/message"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// In a pipeline a peer may contribute to a step again, with microbatches that another has lost. It folds that contribution
// into its last hand-in, and the two travel as one in that one's place. This takes no more bytes than a second vector would,
// and a round still has one vector from each machine: journal/640-folding-contributions.md.

// A Share is a contribution to the step that an entry has opened.
type Share struct {
	Entry uint64
	work.Contribution
}

// A makeup has the contributions that are folded into a hand-in, the newest last. Only a pipeline's have any.
type makeup struct {
	entry         uint64
	contributions []*pb.Contribution
}

func (m makeup) newest() *pb.Contribution { return m.contributions[len(m.contributions)-1] }

func (m makeup) isOfSeatOf(other makeup) bool {
	return len(m.contributions) > 0 && len(other.contributions) > 0 && m.entry == other.entry && m.newest().Seat == other.newest().Seat
}

// Of returns the inspector of a contribution. Its input has the seat's earlier ones folded in, so those must have been handed in.
func (i Inspector) Of(share Share) Inspector {
	i.makeup = makeup{share.Entry, []*pb.Contribution{message.FromContribution(share.Contribution)}}
	for _, last := range i.made {
		if last.makeup.isOfSeatOf(i.makeup) {
			i.earlier = last
		}
	}
	i.makeup.contributions = slices.Concat(i.earlier.makeup.contributions, i.makeup.contributions)
	return i
}

// Folds reports whether the input will have an earlier contribution in it.
func (i Inspector) Folds() bool { return len(i.makeup.contributions) > 1 }

// A fold reads as the weighted mean of a hand-in and a further vector.
type fold struct {
	earlier Input
	added   io.ReaderAt
	weight  float64
}

// ReadAt takes whole chunks.
func (f fold) ReadAt(data []byte, offset int64) (int, error) {
	if _, err := f.added.ReadAt(data, offset); err != nil {
		return 0, err
	}
	layout, total := f.earlier.layout, f.earlier.Weight+f.weight
	buffer, values := make([]byte, layout.Size(0)), make([]float32, layout.Length(0))
	for chunk, rest := int(offset/int64(layout.Size(0))), data; len(rest) > 0; chunk++ {
		was, ok := f.earlier.read(chunk, buffer[:0])
		if !ok {
			return 0, errInputChanged
		}
		values = vector.Floats(values, rest[:len(was)])
		for i, value := range quantize.FloatsOf(was) {
			// The conversions keep a compiler from fusing, so that a checker on any machine gets these bits.
			values[i] = float32((float64(f.earlier.Weight*float64(value)) + float64(f.weight*float64(values[i]))) / total)
		}
		rest = rest[copy(rest, quantize.BytesOf(values)):]
	}
	return len(data), nil
}

// follows reports whether an input may take the place of a step's last hand-in. Only a contribution that is new may.
func (h *handIn) follows(last *handIn) bool {
	if h.makeup.isOfSeatOf(last.makeup) {
		return h.makeup.newest().Serial > last.makeup.newest().Serial
	}
	return len(h.makeup.contributions) > 0
}

// foldLoss makes the loss of the newest contribution that of them all.
func (h *handIn) foldLoss(last *handIn) {
	switch {
	case !h.makeup.isOfSeatOf(last.makeup) || last.Loss == nil || last.Weight == 0:
	case h.Loss == nil:
		h.Loss = last.Loss
	default:
		h.Loss = new(float32((last.Weight*float64(*last.Loss) + h.makeup.newest().Weight*float64(*h.Loss)) / h.Weight))
	}
}

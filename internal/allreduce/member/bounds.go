package member

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// A hostile member would not check itself, so each peer checks what the others send.

// isUnauthorised reports whether a mean or a result comes from a member that has no say over that chunk. Only its owners
// have, until it changes hands: then whoever holds it may pass it on. So may the stand-in that the conductor names.
func (s *step) isUnauthorised(seat int, f wire.Frame) bool {
	for group := range s.Owners {
		if s.Owner(group, int(f.Chunk)) == seat && (f.Kind == wire.Result || group == int(f.Group)) {
			return false
		}
	}
	return !s.Moved.Has(int(f.Chunk)) && (f.Kind != wire.Result || !s.stream(seat).standsIn)
}

// squares has the sum of each chunk's squares, for the chunks of one vector that were seen.
type squares map[int]float64

func (s *step) boundsNorms() bool { return s.Bounds.GetNorm() > 0 }

// measuresResult is true in a pipeline too, whose receipts have the norm of the results, in any training run,
// and in a coded one.
func (s *step) measuresResult() bool {
	isAtRate := func(c allreduce.Coding) bool { return c.At(0).IsRate() }
	return s.boundsNorms() || s.Pipelined || s.Guarded || s.Layout.Bits.IsRate() || (s.Layout.IsPlain() && slices.ContainsFunc(s.Codings, isAtRate))
}

// note keeps the first sum that it is given for a chunk.
func (of *squares) note(chunk int, sum float64) {
	if *of == nil {
		*of = squares{}
	}
	if _, seen := (*of)[chunk]; !seen {
		(*of)[chunk] = sum
	}
}

// distortions are by chunk, for those of one vector that were coded at a rate.
type distortions map[int]quantize.Distortion

// note keeps that of a chunk's latest coding.
func (of *distortions) note(chunk int, r ruler, data []byte) {
	if !r.coder.Bits.IsRate() {
		return
	}
	if *of == nil {
		*of = distortions{}
	}
	(*of)[chunk] = r.distortion(data)
}

// atMost bounds the squared error of the chunks that were seen, among so many.
func (of *distortions) atMost(chunks int) (bound float64, seen vector.Set) {
	var sum quantize.Distortion
	for chunk := range chunks {
		if one, has := (*of)[chunk]; has {
			sum.Add(one)
			seen.Add(chunk)
		}
	}
	return sum.AtMost(), seen
}

// measureMeans notes what the groups' means have added to a chunk of the result, if this peer has them all.
func (s *step) measureMeans(chunk int) {
	var sum quantize.Distortion
	total := 0.0
	for _, held := range s.means {
		total += held.Weight
	}
	for group, held := range s.means {
		if !s.HasMembers(group) || (held.Known() && held.Weight == 0) {
			continue
		}
		if !held.chunks.Has(chunk) {
			return
		}
		mean, ok := s.store.Get(meanKey(group, chunk))
		if !ok {
			return
		}
		sum.AddScaled(s.rulerOf(chunk, s.MeanCoder(group)).distortion(mean), held.Weight/total)
	}
	if s.meansErrors == nil {
		s.meansErrors = distortions{}
	}
	s.meansErrors[chunk] = sum
}

// reportErrors does not wait for the result, as the peer may not live to see it.
func (s *step) reportErrors(p *pb.Progress) {
	if chunks := s.Layout.Chunks(); len(s.ownErrors) == chunks {
		bound, _ := s.ownErrors.atMost(chunks)
		p.PartError = &bound
	}
	if len(s.meansErrors) > 0 {
		bound, seen := s.meansErrors.atMost(s.Layout.Chunks())
		p.MeansError, p.MeansChunks = bound, seen.Append(nil)
	}
}

// A ruler is all that it takes to measure a chunk. It needs no lock.
type ruler struct {
	coder         quantize.Coding
	first, length int
}

func (s *step) rulerOf(chunk int, coder quantize.Coding) ruler {
	return ruler{coder, s.Layout.Start(chunk), s.Layout.Length(chunk)}
}

func (r ruler) decode(on *bench, data []byte) []float32 {
	on.values = slices.Grow(on.values[:0], r.length)[:r.length]
	r.coder.Decode(on.values, data, r.first)
	return on.values
}

// measure sums a chunk's squares.
func (r ruler) measure(on *bench, data []byte) float64 {
	if r.coder.Bits != quantize.Lossless {
		data = quantize.BytesOf(r.decode(on, data))
	}
	return r.measurePlain(data)
}

func (r ruler) measurePlain(plain []byte) float64 {
	return vector.Squares(plain, r.first, r.coder.Exact)
}

func (r ruler) distortion(data []byte) quantize.Distortion {
	return r.coder.Distortion(data, r.first, r.length)
}

// measureResult is for a chunk that has just been added, and so has mostly been decoded already.
func (s *step) measureResult(chunk int, data []byte, u *unpacking) {
	ruler := s.rulerOf(chunk, allreduce.ResultCoder(s))
	s.result.errors.note(chunk, ruler, data)
	if s.Layout.Bits.IsRate() && s.MeanCoder(0) != allreduce.ResultCoder(s) {
		s.measureMeans(chunk)
	}
	switch d := s.result.decoding; {
	case u != nil && (u.decodes || u.measures):
		s.resultSquares.note(chunk, u.squares)
	case d != nil:
		s.resultSquares.note(chunk, ruler.measurePlain(d.last))
	default:
		s.resultSquares.note(chunk, ruler.measure(&s.bench, data))
	}
}

// measureParts shows whose part has spoiled a mean, in a run that does not measure them all.
func (s *step) measureParts(group, chunk int) {
	for _, seat := range s.Members[group] {
		if s.parts[seat].Weight == 0 {
			continue
		}
		if part, ok := s.part(seat, chunk, s.scratch); ok {
			s.parts[seat].squares.note(chunk, s.rulerOf(chunk, s.PartCoder(seat, chunk)).measure(&s.bench, part))
		}
	}
}

// norms are reported with a whole result. They cover only the chunks that this peer now owns, so none counts twice.
// Without a bound they are only of the chunks that are not finite, but for the result of a pipeline or a training run.
func (s *step) norms() *pb.Norms {
	if !s.measuresResult() && len(s.resultSquares) == 0 {
		return nil
	}
	t := &pb.Norms{}
	if s.boundsNorms() || slices.ContainsFunc(s.parts, func(p pile) bool { return len(p.squares) > 0 }) {
		t.PartSquares = make([]float64, len(s.Seats))
		for _, duty := range s.dutyOrder {
			for _, seat := range s.Members[duty.group] {
				t.PartSquares[seat] += s.parts[seat].squares[duty.chunk]
			}
		}
	}
	if s.result != nil {
		t.ResultError, _ = s.result.errors.atMost(s.Layout.Chunks())
	}
	largest := 0.0
	for chunk := range s.Layout.Chunks() {
		sum := s.resultSquares[chunk]
		t.ResultSquares += sum
		if largest >= 0 && !(sum <= largest) { // the first NaN stands
			largest, t.LargestChunk = sum, uint32(chunk)
		}
	}
	return t
}

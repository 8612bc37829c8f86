package member

import (
	"math/rand/v2"
	"slices"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/guard"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// In a training run owners measure the members' parts, and members measure the owners' results. But for the norms, each draws
// its own chunks and tells nobody which, so a liar cannot be right in just those.

const (
	// One chunk in so many is measured, but about so many of each owner's at least, and at most.
	mostSample                         = 32
	sampledOneIn                       = 32
	leastOwnedSample, leastOtherSample = 16, 4
)

// A sample is what a peer has measured in the open attempt.
type sample struct {
	guard.Meter
	secret uint64
	shares map[guard.Share]int // their chunks in this peer's group, or nil if not yet counted under this schedule
	values [2][]float32

	drawn     []uint32
	residuals []float32
	sketched  vector.Digest // the result of which those are
}

// has draws from a number of chunks.
func (s *sample) has(chunk, of, least int) bool {
	return rand.NewPCG(s.secret, uint64(chunk)).Uint64()%uint64(max(1, of)) < uint64(max(least, min(of/sampledOneIn, mostSample)))
}

func (s *step) buffer(which, chunk int) []float32 {
	s.sample.values[which] = slices.Grow(s.sample.values[which][:0], s.Layout.ChunkValues)
	return s.sample.values[which][:s.Layout.Length(chunk)]
}

// decodeGradient fills values with a chunk's, but for the exact ones, which are no gradient, and of which the guard sees nothing.
func (s *step) decodeGradient(values []float32, coder quantize.Coding, chunk int, data []byte) bool {
	ok := coder.Decode(values, data, s.Layout.Start(chunk))
	clear(s.Layout.Exact.Of(values, s.Layout.Start(chunk)))
	return ok
}

// sampleParts is for a chunk that this peer has just reduced.
func (s *step) sampleParts(group, chunk int) {
	if !s.Guarded || !s.sample.has(chunk, len(s.dutyOrder), leastOwnedSample) {
		return
	}
	s.sample.AddParts(func(yield func(int, []float32) bool) {
		values := s.buffer(0, chunk)
		for _, seat := range s.Members[group] {
			if s.parts[seat].Weight == 0 {
				continue
			}
			part, ok := s.part(seat, chunk, s.scratch)
			if ok && s.decodeGradient(values, s.PartCoder(seat, chunk), chunk, part) && !yield(seat, values) {
				return
			}
		}
	})
}

// sampleResult is for a chunk that has just been added to the result.
func (s *step) sampleResult(chunk int, data []byte) {
	if !s.Guarded || !s.hasOwnValues() {
		return
	}
	group := s.GroupOf(s.me)
	share := guard.Share{Owner: s.Owner(group, chunk), IsMoved: s.Moved.Has(chunk)}
	if share.Owner < 0 || share.Owner == s.me {
		return
	}
	if s.sample.shares == nil {
		s.sample.shares = map[guard.Share]int{}
		for _, slice := range s.Owners[group] {
			for owned := slice.From; owned < slice.To; owned++ {
				s.sample.shares[guard.Share{Owner: slice.Owner, IsMoved: s.Moved.Has(owned)}]++
			}
		}
	}
	if !s.sample.has(chunk, s.sample.shares[share], leastOtherSample) {
		return
	}
	s.plain = slices.Grow(s.plain[:0], s.input.layout.Size(chunk))
	plain, ok := s.input.read(chunk, s.plain)
	own, result := s.buffer(0, chunk), s.buffer(1, chunk)
	if ok && s.decodeGradient(own, quantize.Plain, chunk, plain) && s.decodeGradient(result, allreduce.ResultCoder(s), chunk, data) {
		s.sample.AddResult(share, own, result)
	}
}

func (s *step) measures() *pb.Measures {
	if !s.Guarded {
		return nil
	}
	measures := s.sample.Measures()
	if s.result.whole() && s.hasOwnValues() {
		drawn := guard.Draw(s.result.digest, s.Layout.Chunks(), slices.Concat(s.Owners...))
		if s.sample.sketched != s.result.digest || !slices.Equal(drawn, s.sample.drawn) {
			s.sample.sketched, s.sample.drawn, s.sample.residuals = s.result.digest, drawn, s.residuals(drawn)
		}
		measures.Drawn, measures.Residuals = s.sample.drawn, s.sample.residuals
	}
	return measures
}

func (s *step) hasOwnValues() bool { return s.IsMember(s.me) && s.input != nil && s.input.Weight > 0 }

// residuals codes this member's parts of the chunks that the digest draws once more. It is nil if any cannot be read.
func (s *step) residuals(drawn []uint32) (residuals []float32) {
	for _, number := range drawn {
		chunk := int(number)
		own, result := s.buffer(0, chunk), s.buffer(1, chunk)
		data, ok := s.ownPart(chunk, s.scratch[:0])
		if !ok || !s.decodeGradient(own, s.PartCoder(s.me, chunk), chunk, data) {
			return nil
		}
		if data, ok = s.result.read(chunk, s.scratch[:0]); !ok || !s.decodeGradient(result, allreduce.ResultCoder(s), chunk, data) {
			return nil
		}
		if residuals, ok = guard.AppendResidual(residuals, s.result.digest, own, result); !ok {
			return nil
		}
	}
	return residuals
}

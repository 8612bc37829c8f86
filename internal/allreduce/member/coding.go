package member

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

// In a run with a target, the schedule says how every part, mean and result is coded, and it may change its word in
// mid-round. One rule keeps the average right: all that a member holds is coded as its schedule says. It takes no
// frame that is coded otherwise, and forgets what a new schedule codes otherwise. So the digest that it reports under
// a schedule follows from that schedule's codings, which are the receipt's.

func (s *step) isQuantized() bool { return s.Layout.Bits != 0 }

// FrameBytes is the size of the first parts that the member sends. It must have a schedule.
func (m *Member) FrameBytes() int {
	_, sizeBytes := m.step.shape(m.step.me, &wire.Frame{Kind: wire.Part, Weight: 1})
	return sizeBytes
}

// shape is the Coding and the size that the schedule gives a frame from some seat. The frame has a chunk and a kind.
func (s *step) shape(from int, f *wire.Frame) (coding uint64, sizeBytes int) {
	chunk := int(f.Chunk)
	switch {
	case f.Kind != wire.Result && f.Weight == 0:
		if f.Kind == wire.Mean {
			coding = s.CodingsOf(chunk)
		}
		return coding, 0
	case !s.isQuantized():
		return 0, s.Layout.Size(chunk)
	case f.Kind == wire.Result:
		return s.CodingsOf(chunk), s.Layout.Size(chunk)
	case f.Kind == wire.Mean:
		return s.CodingsOf(chunk), s.Layout.In(s.MeanCoder(int(f.Group)).Bits).Size(chunk)
	case f.Kind == wire.Copy:
		from = int(f.Group)
	}
	if from >= len(s.Seats) {
		return 0, -1
	}
	bits := s.Codings[from].At(s.TurnOf(chunk))
	return uint64(bits), s.Layout.In(bits).Size(chunk)
}

// recode forgets what the last schedule coded otherwise, and that it was ever sent.
func (s *step) recode(old *allreduce.Schedule) {
	var recoded vector.Set
	for seat, was := range old.Codings {
		if slices.Equal(was, s.Codings[seat]) {
			continue
		}
		var changed vector.Set
		for chunk := range s.Layout.Chunks() {
			if turn := s.TurnOf(chunk); was.At(turn) != s.Codings[seat].At(turn) {
				changed.Add(chunk)
			}
		}
		s.forgetParts(seat, changed)
		if seat == s.me {
			s.recodedOwn, s.ownErrors = changed, nil
		}
		if s.IsMember(seat) && old.Lists(seat) {
			recoded.AddAll(changed)
		}
	}
	if old.CodingsTag() != s.CodingsTag() && old.SameAttempt(s.Schedule) { // perhaps of a member that an excerpt leaves out
		for chunk := range s.Layout.Chunks() {
			if old.CodingsOf(chunk) != s.CodingsOf(chunk) {
				recoded.Add(chunk)
			}
		}
	}
	if len(recoded) > 0 {
		s.forgetSums(recoded)
		s.recoded = recoded
	}
	if r := s.result; r != nil {
		r.tag = allreduce.CodedTag(r.membership, s.CodingsTag())
	}
}

func (s *step) forgetParts(seat int, chunks vector.Set) {
	for chunk := range s.parts[seat].chunks.Intersect(chunks).All() {
		s.store.Delete(Key{seat, chunk})
	}
	s.parts[seat].forget(chunks)
	for _, stream := range s.streams {
		if stream == nil {
			continue
		}
		stream.copied[seat].RemoveAll(chunks)
		if seat == s.me {
			stream.parts.RemoveAll(chunks)
		}
	}
}

func (p *pile) forget(chunks vector.Set) {
	p.chunks.RemoveAll(chunks)
	for chunk := range p.squares {
		if chunks.Has(chunk) {
			delete(p.squares, chunk)
		}
	}
}

// forgetSums forgets some chunks' means and results.
func (s *step) forgetSums(chunks vector.Set) {
	for group := range s.means {
		s.means[group].forget(chunks)
	}
	for _, d := range s.drafts {
		d.corrections.RemoveAll(chunks)
	}
	for _, stream := range s.streams {
		if stream != nil {
			stream.results.RemoveAll(chunks)
			for _, sent := range stream.means {
				sent.RemoveAll(chunks)
			}
		}
	}
	switch r := s.result; {
	case r == nil:
	case r.digest != vector.Digest{}:
		// It may have been reported, and an earlier leader may yet commit it, so its file must stay as it is.
		s.member.cache.retire(r, false)
		s.result, s.resultSquares = nil, nil
		for seat, stream := range s.streams {
			if stream != nil {
				s.tellOf(seat, wire.Lost, wire.OnlySums)
			}
		}
	default:
		for chunk := range chunks.All() {
			r.Forget(chunk)
		}
	}
}

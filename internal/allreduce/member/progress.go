package member

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// progress is what the conductor is told of the open attempt.
func (s *step) progress() *pb.Progress {
	p := &pb.Progress{ResultsMissing: uint32(s.Layout.Chunks()), Conflict: s.conflict, PartsFull: s.partsFull}
	if len(s.mirroredFirst) > 0 && s.isMirror() {
		p.MirroredSeats = s.mirroredFirst.Append(nil)
	}
	s.reportErrors(p)
	if r := s.result; r != nil {
		p.Tag, p.ResultsMissing = r.tag, uint32(r.missing)
		if r.whole() {
			p.Digest, p.DigestAgain, p.OnDisk, p.DiskFailed = slices.Clone(r.digest[:]), r.digestAgain, r.OnDisk, r.syncFailed
		}
		if r.whole() || (!s.IsMember(s.me) && !slices.ContainsFunc(s.dutyOrder, func(t task) bool { return !r.have.Has(t.chunk) })) {
			p.Norms, p.Measures = s.norms(), s.measures()
		}
	}
	for seat, stream := range s.streams {
		if stream == nil || !s.Works(seat) {
			continue
		}
		parts, results := s.unsent(stream)
		meansMissing, resultsMissing := s.awaited(stream)
		partsMissing, copiesMissing := s.partsMissing(seat), s.copiesMissing(stream)
		if parts+results+stream.copiesWaiting()+partsMissing+copiesMissing+meansMissing+resultsMissing > 0 {
			p.Flows = append(p.Flows, &pb.Progress_Flow{
				Seat: uint32(seat), PartsUnsent: uint32(parts), PartsMissing: uint32(partsMissing), MeansMissing: uint32(meansMissing),
				ResultsUnsent: uint32(results), ResultsMissing: uint32(resultsMissing),
				CopiesUnsent: uint32(stream.copiesWaiting()), CopiesMissing: uint32(copiesMissing),
			})
		}
	}
	if missing := s.partsMissing(s.me); missing > 0 && s.input == nil {
		p.Flows = append(p.Flows, &pb.Progress_Flow{Seat: uint32(s.me), PartsMissing: uint32(missing)})
	}
	return p
}

// partsMissing counts the chunks that this owner cannot finish for want of a member's part.
func (s *step) partsMissing(seat int) int {
	group, held := s.GroupOf(seat), s.parts[seat]
	if !s.IsMember(seat) || (held.Known() && held.Weight == 0) {
		return 0
	}
	return s.duty[group].CountWithout(held.chunks, s.means[group].chunks, s.finished())
}

// unsent counts the chunks that the neighbour is still owed, ready or not.
func (s *step) unsent(stream *stream) (parts, results int) {
	if own := s.parts[s.me]; s.IsMember(s.me) && (!own.Known() || own.Weight > 0) {
		parts = stream.theirs.CountWithout(stream.parts, stream.results) + stream.ownCopies.CountWithout(stream.parts, stream.results)
	}
	for group, duty := range s.duty {
		if group == s.GroupOf(stream.seat) {
			results += duty.CountWithout(stream.results)
		} else {
			results += duty.Intersect(stream.shared).CountWithout(stream.results, stream.means[group])
		}
	}
	return parts, results
}

// awaited counts the chunks that have yet to come from the neighbour, other than its parts.
func (s *step) awaited(stream *stream) (means, results int) {
	for group, chunks := range stream.theirMeans {
		means += chunks.CountWithout(s.means[group].chunks, s.finished())
	}
	return means, stream.theirs.CountWithout(s.finished())
}

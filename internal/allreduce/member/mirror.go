package member

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

// An owner passes parts on to a second peer, the chunks' mirror, which takes the chunks over if the owner fails.
// It always sends its own parts, which would otherwise never leave it. The conductor says whose else to copy.
// Copies only save time: whatever a mirror lacks is sent again, or its sender is dropped.

// A mirroring is what one neighbour and this peer mirror for each other.
type mirroring struct {
	given, taken []allreduce.Slice  // this peer's chunks that the neighbour mirrors, and the reverse
	firstCopies  []Key              // the parts that wait to be copied: those of the seats that the conductor named,
	otherCopies  []Key              // and the rest
	copied       map[int]vector.Set // by seat: what has been queued or sent
}

// routeMirrors works out who mirrors what for this peer, and for whom it does.
func (s *step) routeMirrors() {
	s.mirrorDuty, s.mirrorStreams = make([]vector.Set, len(s.Owners)), nil
	for _, piece := range allreduce.Overlay(slices.Concat(s.Owners...), slices.Concat(s.Mirrors...)) {
		switch {
		case piece.Mirror == allreduce.NoMirror || piece.Mirror == piece.Owner:
		case piece.Owner == s.me:
			stream := s.stream(piece.Mirror)
			stream.given = append(stream.given, piece.Slice)
			if len(stream.given) == 1 {
				s.mirrorStreams = append(s.mirrorStreams, stream)
			}
			if piece.Group == s.GroupOf(s.me) && s.IsMember(s.me) {
				stream.ownCopies.AddRange(piece.From, piece.To)
			}
		case piece.Mirror == s.me:
			stream := s.stream(piece.Owner)
			stream.taken = append(stream.taken, piece.Slice)
			s.mirrorDuty[piece.Group].AddRange(piece.From, piece.To)
			if piece.Group == s.GroupOf(piece.Owner) && s.IsMember(piece.Owner) {
				stream.theirCopies.AddRange(piece.From, piece.To)
			}
		}
	}
}

// mirror takes the conductor's word for whose parts to copy. No seat is ever taken off.
func (s *step) mirror(first vector.Set, all bool) {
	if first.CountWithout(s.mirroredFirst) == 0 && (s.mirrorsAll || !all) {
		return
	}
	s.mirroredFirst.AddAll(first)
	s.mirrorsAll = s.mirrorsAll || all
	for _, stream := range s.mirrorStreams {
		stream.unqueueCopies()
		s.queueCopies(stream)
	}
}

func (s *step) isMirror() bool {
	return slices.ContainsFunc(s.mirrorDuty, func(duty vector.Set) bool { return len(duty) > 0 })
}

func (s *step) isMirrored(seat int) bool { return s.mirrorsAll || s.mirroredFirst.Has(seat) }

func (m *mirroring) copiesWaiting() int { return len(m.firstCopies) + len(m.otherCopies) }

func (m *mirroring) nextCopy() (part Key) {
	queue := &m.firstCopies
	if len(*queue) == 0 {
		queue = &m.otherCopies
	}
	part, *queue = (*queue)[0], (*queue)[1:]
	return part
}

// queueCopies queues the parts here that a mirror should have, and has not been given.
func (s *step) queueCopies(stream *stream) {
	for _, slice := range stream.given {
		for _, seat := range s.Members[slice.Group] {
			for chunk := slice.From; s.isMirrored(seat) && chunk < slice.To; chunk++ {
				s.queueCopy(stream, Key{seat, chunk})
			}
		}
	}
}

func (s *step) queueCopy(stream *stream, part Key) {
	if part.Source == stream.seat || !s.parts[part.Source].chunks.Has(part.Chunk) || stream.copied[part.Source].Has(part.Chunk) {
		return
	}
	addTo(&stream.copied, part.Source, part.Chunk)
	s.member.stirred = true
	if s.mirroredFirst.Has(part.Source) {
		stream.firstCopies = append(stream.firstCopies, part)
	} else {
		stream.otherCopies = append(stream.otherCopies, part)
	}
}

// unqueueCopies forgets the copies that are still waiting, as they may now be due elsewhere.
func (m *mirroring) unqueueCopies() {
	for m.copiesWaiting() > 0 {
		part := m.nextCopy()
		m.copied[part.Source].Remove(part.Chunk)
	}
}

// forgetSent has a seat's parts sent anew, as owners and mirrors throw away those of a hand-in that does not count.
func (s *step) forgetSent(seat int) {
	if seat == s.me {
		s.ownErrors = nil
	}
	for _, stream := range s.streams {
		if stream == nil {
			continue
		}
		delete(stream.copied, seat)
		if seat == s.me {
			stream.parts, stream.previewed, stream.abstained = nil, nil, false
		}
	}
}

// offerToMirror passes on a part that has just arrived.
func (s *step) offerToMirror(part Key) {
	for _, stream := range s.mirrorStreams {
		if s.isMirrored(part.Source) && holds(stream.given, s.GroupOf(part.Source), part.Chunk) {
			s.queueCopy(stream, part)
		}
	}
}

func holds(list []allreduce.Slice, group, chunk int) bool {
	return slices.ContainsFunc(list, func(s allreduce.Slice) bool { return s.Group == group && s.From <= chunk && chunk < s.To })
}

func (s *step) copyFrame(part Key, buffer []byte) (wire.Frame, bool) {
	held := s.parts[part.Source]
	if !held.chunks.Has(part.Chunk) {
		return wire.Frame{}, false // the schedule has since named another hand-in
	}
	data, ok := s.store.Get(part)
	return wire.Frame{
		Kind: wire.Copy, Group: uint32(part.Source), Chunk: uint32(part.Chunk), Name: held.HandIn, Weight: held.Weight,
		Payload: append(buffer, data...)[len(buffer):], Checksum: vector.Checksum(data),
	}, ok
}

// receiveCopy keeps a part from the chunk's owner. No other peer may speak for the part's sender.
func (s *step) receiveCopy(stream *stream, f wire.Frame) {
	source, chunk := int(f.Group), int(f.Chunk)
	switch {
	case source >= len(s.Seats) || source == s.me || f.Weight == 0 || s.refusesCopies:
	case !holds(stream.taken, s.GroupOf(source), chunk):
		s.member.keepEarly(s.Seats[stream.seat].Id, f) // the next schedule may bear it out
	default:
		s.receivePart(source, chunk, f)
	}
}

// put stores a part or a mean. If there is no room, the copies make way for it, and no more are taken.
func (s *step) put(key Key, data []byte, checksum uint32) (stored bool) {
	err := s.store.Put(key, data, checksum)
	if err != nil && !s.refusesCopies && s.isMirror() {
		s.refusesCopies = true
		for _, stream := range s.streams {
			if stream != nil {
				s.discardCopies(stream)
			}
		}
		err = s.store.Put(key, data, checksum)
	}
	return !s.failed(err)
}

// discardCopies deletes what this peer has as one owner's mirror.
func (s *step) discardCopies(owner *stream) {
	for _, slice := range owner.taken {
		for seat := range s.parts {
			for chunk := slice.From; s.GroupOf(seat) == slice.Group && chunk < slice.To; chunk++ {
				s.parts[seat].chunks.Remove(chunk)
				s.store.Delete(Key{seat, chunk})
			}
		}
	}
}

// distrustRefused forgets the copies from owners that were put out as broken or hostile.
func (s *step) distrustRefused() {
	for seat, stream := range s.streams {
		if stream != nil && allreduce.IsDistrusted(s.Seats[seat]) {
			s.discardCopies(stream)
		}
	}
}

// copiesMissing counts the chunks of a seat's that this mirror could not finish, if it had to take them over.
func (s *step) copiesMissing(stream *stream) int {
	wanted, held := stream.theirCopies, s.parts[stream.seat]
	if s.mirroredFirst.Has(stream.seat) {
		wanted = s.mirrorDuty[s.GroupOf(stream.seat)]
	}
	if !s.IsMember(stream.seat) || (held.Known() && held.Weight == 0) {
		return 0
	}
	return wanted.CountWithout(held.chunks, s.finished())
}

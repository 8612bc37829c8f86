package member

import (
	"time"

	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

// next takes the neighbour's next frame from its queues.
func (s *step) next(now time.Time, stream *stream, buffer []byte) (f wire.Frame, ok bool) {
	for !ok && s.canSend(stream) {
		switch {
		case s.isPartsTurn(stream):
			f, ok = s.partFrame(stream, buffer)
		case len(stream.replyQueue) > 0:
			f, ok = s.replyFrame(stream, stream.replyQueue[0], buffer)
			stream.replyQueue = stream.replyQueue[1:]
		case len(stream.standInQueue) == 0:
			f, ok = s.copyFrame(stream.nextCopy(), buffer)
		default:
			last := len(stream.standInQueue) - 1
			if chunk := stream.standInQueue[last]; !stream.results.Has(chunk) {
				f, ok = s.resultFrame(stream, chunk, buffer)
			}
			stream.standInQueue = stream.standInQueue[:last]
		}
	}
	if ok {
		f.Plan, f.Stage, f.Step, f.Attempt = s.Plan, s.Stage, s.Step, s.Attempt
		f.Coding, _ = s.shape(s.me, &f)
	}
	if ok && f.Kind == wire.Result {
		s.shorten(stream, &f)
	}
	if ok && f.Kind != wire.Copy {
		stream.sentAt = now
	}
	return f, ok
}

// isPartsTurn keeps the parts somewhat ahead of the replies, which cannot exist before them.
// In a retry, or if time is short, they go first: their sender is not safe without them, and must not be made late by
// its duties as an owner.
func (s *step) isPartsTurn(stream *stream) bool {
	const lead = 0.1
	if isReady := s.hasPartReady(stream); !isReady || len(stream.replyQueue) == 0 || s.Attempt > 1 || s.partsFirst {
		return isReady
	}
	return s.TurnOf(stream.partQueue[0]) < s.TurnOf(stream.replyQueue[0].chunk)+lead
}

func (s *step) partFrame(stream *stream, buffer []byte) (wire.Frame, bool) {
	chunk, coded := s.nextPart(stream)
	if s.input == nil {
		return s.previewFrame(stream, chunk, buffer)
	}
	f := wire.Frame{Kind: wire.Part, Chunk: uint32(chunk), Name: s.input.HandIn, Weight: s.input.Weight}
	switch {
	case stream.has(chunk):
		return f, false
	case s.finished().Has(chunk) && s.Moved.Has(chunk):
		// The chunk has a new owner. The same bytes can spare it the work, and a dead member's part.
		return s.resultFrame(stream, chunk, buffer)
	case coded != nil:
		s.noteCoded(coded.ownChunk, coded.part, coded.ok)
		if coded.ok {
			stream.parts.Add(chunk)
		}
		f.Payload, f.Checksum = append(buffer, coded.part...)[len(buffer):], coded.checksum
		return f, coded.ok
	}
	part, ok := s.ownPart(chunk, buffer)
	if ok {
		stream.parts.Add(chunk)
		f.Payload = part
		if s.isQuantized() {
			f.Checksum = vector.Checksum(part)
		} else {
			f.Checksum = s.input.seals.checksum(chunk)
		}
	}
	return f, ok
}

func (s *step) replyFrame(stream *stream, t task, buffer []byte) (wire.Frame, bool) {
	held, sent := s.means[t.group], stream.means[t.group]
	switch {
	case stream.results.Has(t.chunk):
		return wire.Frame{}, false
	case sent.Has(t.chunk) && t.group != s.GroupOf(stream.seat):
		return wire.Frame{}, false
	case s.finished().Has(t.chunk):
		return s.resultFrame(stream, t.chunk, buffer)
	case sent.Has(t.chunk) || !held.chunks.Has(t.chunk) || !stream.shared.Has(t.chunk):
		return wire.Frame{}, false
	}
	mean, ok := s.groupMean(t.group, t.chunk)
	if !ok {
		return wire.Frame{}, false
	}
	addTo(&stream.means, t.group, t.chunk)
	return wire.Frame{
		Kind: wire.Mean, Group: uint32(t.group), Chunk: uint32(t.chunk), Name: held.HandIn, Weight: held.Weight,
		Payload: append(buffer, mean...)[len(buffer):], Checksum: vector.Checksum(mean),
	}, true
}

func (s *step) resultFrame(stream *stream, chunk int, buffer []byte) (wire.Frame, bool) {
	data, ok := s.result.chunk(chunk, buffer)
	if !ok {
		return wire.Frame{}, false
	}
	stream.results.Add(chunk)
	return wire.Frame{
		Kind: wire.Result, Chunk: uint32(chunk), Name: s.result.membership, Payload: data, Checksum: s.result.fingerprint.Checksum(chunk),
	}, true
}

package member

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// An ownChunk is all that it takes to code one of this peer's parts.
type ownChunk struct {
	input *handIn
	chunk int
	first int
	coder quantize.Coding
}

func (s *step) ownChunk(chunk int) ownChunk {
	return ownChunk{s.input, chunk, s.Layout.Start(chunk), s.PartCoder(s.me, chunk)}
}

// code appends the part to buffer, as it travels, and returns it. It needs no lock.
func (o ownChunk) code(b *bench, buffer []byte) ([]byte, bool) {
	if o.coder.Bits == quantize.Lossless {
		return o.input.read(o.chunk, buffer)
	}
	b.plain = slices.Grow(b.plain, o.input.layout.Size(o.chunk))
	plain, ok := o.input.read(o.chunk, b.plain)
	if !ok {
		return nil, false
	}
	return o.coder.Encode(buffer, quantize.FloatsOf(plain), o.first)[len(buffer):], true
}

// noteCoded takes the outcome of that.
func (s *step) noteCoded(o ownChunk, part []byte, ok bool) {
	if ok {
		s.ownErrors.note(o.chunk, s.rulerOf(o.chunk, o.coder), part)
	} else {
		o.input.refused = errInputChanged.Error()
	}
}

// ownPart appends a chunk of this peer's contribution to buffer, coded as it travels, and returns it.
func (s *step) ownPart(chunk int, buffer []byte) ([]byte, bool) {
	own := s.ownChunk(chunk)
	part, ok := own.code(&s.bench, buffer)
	s.noteCoded(own, part, ok)
	return part, ok
}

// Jobs code about so many parts ahead of their sending, and some for each owner. That is 15 ms of a link of 1 Gbit/s.
const aheadChunks, leastAheadChunks = 384, 4

// A codedAhead is one of those.
type codedAhead struct {
	ownChunk
	member     *Member
	part       []byte
	checksum   uint32
	ok, isDone bool
}

func (c *codedAhead) run(j *Job) {
	c.part, c.ok = c.code(&j.bench, nil)
	c.checksum = vector.Checksum(c.part)
}

func (c *codedAhead) end() { c.isDone, c.member.stirred = true, true }

// takeOwnParts goes round the neighbours, so that none waits for all of another's.
func (s *step) takeOwnParts(j *Job) {
	if !s.mayCodeMore {
		return
	}
	var waiting []*stream
	for _, stream := range s.streams {
		if s.input != nil && stream != nil && len(stream.partQueue) > 0 {
			waiting = append(waiting, stream)
		}
	}
	slices.SortStableFunc(waiting, func(a, b *stream) int { return a.partsAhead - b.partsAhead })
	depth := max(leastAheadChunks, aheadChunks/max(1, len(waiting)))
	for s.mayCodeMore && !j.isFull() {
		s.mayCodeMore = false
		for _, stream := range waiting {
			if stream.partsAhead < min(depth, len(stream.partQueue)) {
				s.mayCodeMore = true
				s.codeAhead(j, stream)
			}
		}
	}
}

func (s *step) codeAhead(j *Job, stream *stream) {
	if j.isFull() {
		return
	}
	chunk := stream.partQueue[stream.partsAhead]
	stream.partsAhead++
	if s.ahead[chunk] == nil && !stream.has(chunk) {
		s.ahead[chunk] = &codedAhead{ownChunk: s.ownChunk(chunk), member: s.member}
		j.add(s.ahead[chunk], 2)
	}
	s.member.stirred = s.member.stirred || stream.partsAhead == 1 // it may have needed no coding
}

// hasPartReady reports whether the neighbour's next part can leave.
func (s *step) hasPartReady(stream *stream) bool {
	if len(stream.partQueue) == 0 || s.input == nil || !s.delegates {
		return len(stream.partQueue) > 0
	}
	next := s.ahead[stream.partQueue[0]]
	return stream.partsAhead > 0 && (next == nil || next.isDone)
}

// nextPart takes a chunk off the neighbour's queue, and returns it with its coding if a job has made that.
func (s *step) nextPart(stream *stream) (chunk int, coded *codedAhead) {
	chunk, stream.partQueue = stream.partQueue[0], stream.partQueue[1:]
	coded = s.ahead[chunk]
	if stream.partsAhead > 0 {
		delete(s.ahead, chunk)
		stream.partsAhead, s.mayCodeMore = stream.partsAhead-1, true
	}
	return chunk, coded
}

package member

import (
	"sync/atomic"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

// To read a vector takes a while, in which a slow uplink would idle: a tenth of a second for 50 MB on a busy machine,
// and many seconds for gigabytes. So parts leave under an alias while their vector is still being inspected. The
// conductor hears of the hand-in only once it has passed, and commits none that it has not heard of.
//
// In a run with a target the alias is the hand-in's name for good, and its parts are like any others. Otherwise a
// hand-in is named by its hash. Owners then set the previews aside until they are told that name.

// seals has each chunk's checksum from whoever read it first, the inspection or the sending, so that both see the same
// values. Zero is for a chunk that nobody has read.
type seals []atomic.Uint64

func (s seals) agree(chunk int, data []byte) bool {
	seal := 1<<32 | uint64(vector.Checksum(data))
	return s[chunk].CompareAndSwap(0, seal) || s[chunk].Load() == seal
}

// checksum is that of a chunk which has been read.
func (s seals) checksum(chunk int) uint32 { return uint32(s[chunk].Load()) }

// Preview starts to send an input that is open, unless the step is not, or has a hand-in or a preview already.
// If it reports true, call EndPreview, after HandIn if the input has passed.
func (m *Member) Preview(step uint64, input Input) bool {
	s := m.open()
	if s == nil || s.Step != step || s.preview != nil || s.parts[s.me].Known() || m.HandedIn(step) != 0 || input.layout != s.Layout.Plain() {
		return false
	}
	s.preview = &handIn{Input: input}
	s.contribute()
	return true
}

// EndPreview stops sending an input, unless it has been handed in. With a target, owners that have some of it will
// report a conflict with the next, as they would after a restart.
func (m *Member) EndPreview(input Input) {
	s := m.open()
	if s == nil || s.preview == nil || s.preview.Contribution != input.Contribution {
		return
	}
	for _, stream := range s.streams {
		if stream != nil {
			stream.previewed = nil
		}
	}
	s.preview = nil
	if s.parts[s.me].Contribution == input.Contribution && m.HandedIn(s.Step) != input.HandIn {
		s.parts[s.me] = pile{}
		for _, stream := range s.streams {
			if stream != nil {
				stream.parts = nil
			}
		}
	}
	s.contribute()
}

// isPreviewing reports whether what this peer has to send are previews.
func (s *step) isPreviewing() bool { return s.preview != nil && !s.parts[s.me].Known() }

func (s *step) previewFrame(stream *stream, chunk int, buffer []byte) (wire.Frame, bool) {
	if stream.previewed.Has(chunk) {
		return wire.Frame{}, false
	}
	part, ok := s.preview.read(chunk, buffer)
	if ok {
		stream.previewed.Add(chunk)
	}
	return wire.Frame{
		Kind: wire.Preview, Chunk: uint32(chunk), Name: s.preview.alias, Payload: part, Checksum: s.preview.seals.checksum(chunk),
	}, ok
}

// namePreviews tells the owners whose parts the previews were, once their input is the one that counts.
func (s *step) namePreviews() {
	if s.input == nil || s.preview == nil || s.input.alias != s.preview.alias {
		return
	}
	for _, stream := range s.streams {
		if stream != nil && stream.previewed != nil {
			s.member.post(s.Seats[stream.seat].Id, wire.Frame{
				Kind: wire.Alias, Plan: s.Plan, Stage: s.Stage, Step: s.Step, Name: s.input.HandIn, Weight: s.input.Weight, Coding: s.input.alias,
			})
			stream.parts.AddAll(stream.previewed)
			stream.previewed = nil
		}
	}
}

// previews are what a neighbour has sent under its latest alias.
type previews struct {
	alias  uint64
	named  allreduce.Contribution // once the neighbour has said
	chunks vector.Set             // in the part store, until then
}

func previewKey(seat, chunk int) Key { return Key{seat, -1 - chunk} }

// previewsOf forgets the previews of any other alias, whose input has failed or whose peer has restarted.
func (s *step) previewsOf(stream *stream, alias uint64) *previews {
	if stream.previews.alias != alias {
		for chunk := range stream.previews.chunks.All() {
			s.store.Delete(previewKey(stream.seat, chunk))
		}
		stream.previews = previews{alias: alias}
	}
	return &stream.previews
}

func (s *step) receivePreview(stream *stream, f wire.Frame) {
	switch p, chunk := s.previewsOf(stream, f.Name), int(f.Chunk); {
	case p.named.Known(): // it came on a slower lane than the name
		f.Name, f.Weight = p.named.HandIn, p.named.Weight
		s.receivePart(stream.seat, chunk, f)
	case s.put(previewKey(stream.seat, chunk), f.Payload, f.Checksum):
		p.chunks.Add(chunk)
	}
}

// receiveAlias makes parts of the previews. Any that are lost are asked for again, as other parts are.
func (s *step) receiveAlias(stream *stream, f wire.Frame) {
	p := s.previewsOf(stream, f.Coding)
	p.named = allreduce.Contribution{HandIn: f.Name, Weight: f.Weight}
	for chunk := range p.chunks.All() {
		data, ok := s.store.Get(previewKey(stream.seat, chunk))
		f.Payload, f.Checksum = append(s.scratch[:0], data...), vector.Checksum(data)
		s.scratch = f.Payload
		s.store.Delete(previewKey(stream.seat, chunk))
		if ok {
			s.receivePart(stream.seat, chunk, f)
		} else {
			s.tell(stream.seat, wire.Lost)
		}
	}
	p.chunks = nil
}

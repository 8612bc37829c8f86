package member

import (
	"io"
	"sync/atomic"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/vector"
)

// To read a vector of gigabytes takes many seconds, in which a slow uplink would idle. So in a run with a target, parts
// may leave while their vector is still being inspected. The conductor hears of the hand-in only once it has passed,
// and commits none that it has not heard of.

// seals has each chunk's checksum from whoever read it first, the inspection or the sending, so that both see the same
// values. Zero is for a chunk that nobody has read.
type seals []atomic.Uint64

func (s seals) agree(chunk int, data []byte) bool {
	seal := 1<<32 | uint64(vector.Checksum(data))
	return s[chunk].CompareAndSwap(0, seal) || s[chunk].Load() == seal
}

// Open returns an input that may be previewed, and that Finish inspects. Its name cannot be the hash of data that is
// yet to be read, so the caller gives one that no other hand-in has. It is for a run with a target, and a weight above 0.
func (i Inspector) Open(data io.ReaderAt, sizeBytes int64, weight float64, name uint64) (Input, error) {
	if err := allreduce.CheckWeight(i.bounds, weight); err != nil {
		return Input{}, err
	}
	from := source{layout: i.layout, reader: data, seals: make(seals, i.layout.Chunks())}
	return Input{Contribution: allreduce.Contribution{HandIn: name, Weight: weight}, source: from}, i.checkSize(sizeBytes)
}

// Finish is Inspect for an input that is open.
func (i Inspector) Finish(input Input) (Input, error) {
	squares := make([]float64, i.layout.Chunks())
	err := vector.Visit(input.reader, i.layout, func(chunk int, data []byte) error {
		if !input.seals.agree(chunk, data) {
			return errInputChanged
		}
		return i.checkValues(chunk, data, squares)
	})
	if err != nil {
		return Input{}, err
	}
	return i.checkNorm(input, squares)
}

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

// EndPreview stops sending an input, unless it has been handed in. Owners that have some of it will report a conflict
// with the next, as they would after a restart.
func (m *Member) EndPreview(input Input) {
	s := m.open()
	if s == nil || s.preview == nil || s.preview.Contribution != input.Contribution {
		return
	}
	if s.preview = nil; s.parts[s.me].Contribution == input.Contribution && m.HandedIn(s.Step) != input.HandIn {
		s.parts[s.me] = pile{}
		for _, stream := range s.streams {
			if stream != nil {
				stream.parts = nil
			}
		}
	}
	s.contribute()
}

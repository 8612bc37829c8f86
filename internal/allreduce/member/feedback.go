package member

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

// Feedback carries what a lossy codec rounded off one contribution into the next. Only a receipt changes it, so
// attempts, drops, aborts and repeated hand-ins leave it alone. It dies with the process: losing it costs one
// rounding, whereas one read from an old disk could count twice.
type feedback struct {
	// The rest of the last hand-in that a receipt counted, and that receipt's stage.
	settled *scratch
	stage   uint32
	// The rest of a hand-in whose receipt has yet to be seen.
	pending      *scratch
	step, handIn uint64
}

// due is the feedback to add to a hand-in, or nil. One for a step before the pending one's gets none, as that has it.
func (f *feedback) due(step uint64, stage uint32) *scratch {
	if stage != f.stage || (f.pending != nil && f.step != step) {
		return nil
	}
	return f.settled
}

// propose takes the rest of a hand-in that stands.
func (f *feedback) propose(step uint64, input Input) {
	if input.rest == nil || (f.pending != nil && f.step > step) {
		input.rest.remove()
		return
	}
	f.pending.remove()
	f.pending, f.step, f.handIn = input.rest, step, input.HandIn
}

// settleFeedback keeps the pending rest if its receipt counts its hand-in, confirmed or not.
func (m *Member) settleFeedback() {
	f := &m.feedback
	outcome := m.Outcome(f.step)
	if f.pending == nil || outcome == nil {
		return
	}
	if slices.ContainsFunc(outcome.Receipt.Members, func(counted *pb.Receipt_Member) bool {
		return counted.GetId() == m.id && counted.GetHandIn() == f.handIn
	}) {
		f.settled, f.pending, f.stage = f.pending, f.settled, outcome.Receipt.Stage
	}
	f.pending.remove()
	f.pending = nil
}

// AwaitedReceipt names the earlier step on whose receipt the feedback for a step depends, or is 0.
func (m *Member) AwaitedReceipt(step uint64) uint64 {
	if f := &m.feedback; f.pending != nil && f.step < step {
		return f.step
	}
	return 0
}

// ForgetFeedback is for when the awaited receipt cannot be had.
func (m *Member) ForgetFeedback() {
	m.feedback.settled.remove()
	m.feedback.pending.remove()
	m.feedback = feedback{}
}

// encode makes a coded copy of a trainer's vector, and its rest.
func (i Inspector) encode(data io.ReaderAt, weight float64, squares []float64) (Input, error) {
	coded, err := newScratch(i.storage, i.layout)
	if err != nil {
		return Input{}, err
	}
	rest, err := newScratch(i.storage, i.layout)
	if err == nil {
		err = vector.Recode(i.layout, func(recoder *vector.Recoder, chunk int) error {
			codes, lost, err := recoder.Encode(data, chunk, i.feedback.chunk(chunk, recoder.Buffer()))
			if err != nil {
				return err
			}
			// A refusal leaves the feedback as it is, so one that was caused by the feedback would recur for ever.
			squares[chunk] = recoder.InputSquares(chunk)
			return cmp.Or(coded.write(chunk, codes), rest.write(chunk, lost))
		})
	}
	input := newInput(coded.source, weight)
	if input.coded, input.rest = coded, rest; err != nil {
		input.Discard()
		return Input{}, err
	}
	return input, nil
}

// A scratch is a coded vector that the member wrote for itself. A nil one is all zeros.
type scratch struct {
	source
	file File
}

func newScratch(storage Storage, layout vector.Layout) (*scratch, error) {
	file, err := storage.NewScratch(layout.Bytes())
	if err != nil {
		return nil, noRoom(err)
	}
	return &scratch{source{layout: layout, reader: file, fingerprint: vector.NewFingerprint(layout)}, file}, nil
}

func (s *scratch) write(chunk int, data []byte) error {
	if _, err := s.file.WriteAt(data, s.layout.Offset(chunk)); err != nil {
		return noRoom(err)
	}
	s.fingerprint.Add(chunk, data)
	return nil
}

func noRoom(err error) error {
	return fmt.Errorf("cannot store the coded input (%w): free some space on the peer's disk", err)
}

// chunk is nil if the disk has damaged it.
func (s *scratch) chunk(chunk int, buffer []byte) []byte {
	if s != nil {
		if data, ok := s.read(chunk, buffer); ok {
			return data
		}
	}
	return nil
}

func (s *scratch) remove() {
	if s != nil {
		s.file.Remove()
	}
}

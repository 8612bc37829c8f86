package member

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"sync/atomic"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// An Input is a trainer's contribution that has passed inspection.
type Input struct {
	allreduce.Contribution
	source
	alias  uint64 // its name while it was being inspected
	norm   float32
	makeup makeup
	// Sketch is of the state on which it was computed. It may be nil.
	Sketch *pb.Sketch
	Loss   *float32   // likewise
	Course *pb.Course // likewise
	// Trains says that it is a gradient.
	Trains bool
}

// An Inspector prepares one hand-in.
type Inspector struct {
	// Chunks counts those that it has checked, unless it is nil.
	Chunks *atomic.Uint64

	layout    vector.Layout
	exact     quantize.Span
	quantizes bool
	bounds    *pb.Bounds

	made    []Input // the last for each step
	earlier Input   // that into which this one is folded
	makeup  makeup
}

// Inspector returns the one for the member's stage. It must have a schedule.
func (m *Member) Inspector() Inspector {
	i := Inspector{layout: m.step.Layout.Plain(), exact: m.step.Layout.Exact, quantizes: m.step.isQuantized(), bounds: m.step.Bounds}
	for _, h := range m.handIns {
		i.made = append(i.made, h.Input)
	}
	return i
}

// Open returns an input that may be previewed, and that Finish inspects. Its name cannot be the hash of data that is
// yet to be read, so the caller gives an alias that no other hand-in has. With weight 0 it needs no data, and is finished.
func (i Inspector) Open(data io.ReaderAt, sizeBytes int64, weight float64, alias uint64) (Input, error) {
	total := i.earlier.Weight + weight
	if err := cmp.Or(allreduce.CheckWeight(i.bounds, weight), allreduce.CheckWeight(i.bounds, total)); err != nil {
		return Input{}, err
	}
	if weight == 0 {
		same := i.earlier
		same.HandIn, same.makeup = cmp.Or(same.HandIn, allreduce.NoData), i.makeup
		return same, nil
	}
	if i.earlier.Weight > 0 {
		data = fold{i.earlier, data, weight}
	}
	from := source{layout: i.layout, reader: data, seals: make(seals, i.layout.Chunks())}
	return Input{Contribution: allreduce.Contribution{HandIn: alias, Weight: total}, source: from, alias: alias, makeup: i.makeup}, i.checkSize(sizeBytes)
}

// Finish checks an input that is open. With a target its alias stays its name, and otherwise its hash takes over.
// It reads the whole vector, so call it without a lock.
func (i Inspector) Finish(input Input) (Input, error) {
	squares, fingerprint := make([]float64, i.layout.Chunks()), vector.NewFingerprint(i.layout)
	err := vector.Visit(input.reader, i.layout, func(chunk int, data []byte) error {
		if !input.seals.agree(chunk, data) {
			return errInputChanged
		}
		if i.Chunks != nil {
			i.Chunks.Add(1)
		}
		if !i.quantizes {
			fingerprint.Add(chunk, data)
		}
		return i.checkValues(chunk, data, squares)
	})
	if err != nil {
		return Input{}, err
	}
	if !i.quantizes {
		input.HandIn = fingerprint.Digest().Short()
	}
	return i.checkNorm(input, squares)
}

// checkNorm takes the sum of each chunk's squares.
func (i Inspector) checkNorm(input Input, squares []float64) (Input, error) {
	sum := 0.0
	for _, ofChunk := range squares {
		sum += ofChunk
	}
	// The owners check this too, but that costs the stage a retry.
	if err := allreduce.CheckNorm(i.bounds, 0, sum); err != nil {
		return Input{}, err
	}
	input.norm = float32(min(math.Sqrt(sum), math.MaxFloat32))
	return input, nil
}

func (i Inspector) checkSize(sizeBytes int64) error {
	if plainBytes := i.layout.Plain().Bytes(); sizeBytes != plainBytes {
		return fmt.Errorf("the input has %d bytes, but this run averages %d float32 values (%d bytes): check that the model is the run's",
			sizeBytes, i.layout.Values, plainBytes)
	}
	return nil
}

// checkValues takes a chunk of float32 values, and notes the sum of their squares.
func (i Inspector) checkValues(chunk int, data []byte, squares []float64) error {
	const advice = "skip this step, or hand it in with weight 0"
	squares[chunk] = vector.Squares(data, i.layout.Start(chunk), i.exact)
	switch {
	case !(squares[chunk] <= math.MaxFloat64):
		return fmt.Errorf("value %d is NaN or infinite: %s", i.layout.Start(chunk)+vector.FirstNonFinite(data), advice)
	case i.quantizes && squares[chunk] >= quantize.MaxValue*quantize.MaxValue:
		return fmt.Errorf("the values from %d on are too large to be coded: %s", i.layout.Start(chunk), advice)
	}
	return nil
}

// A handIn is what the trainer gave for one step: an input, or a reason why there is none.
type handIn struct {
	Input
	at      time.Time
	refused string
	before  *handIn // in a pipeline, the one that it is to replace
}

var (
	errInputChanged = errors.New("the input changed after it was handed in: leave it alone until the reply")
	errOtherStage   = errors.New("the input has another stage's length: this peer has been moved")
)

// MeetTrainer notes that a trainer uses this peer, so that the stage may expect hand-ins from it.
func (m *Member) MeetTrainer() { m.hasTrainer = true }

// HandIn gives the member its contribution to a step, and reports whether it was taken. The first one stands,
// unless a further Share follows. The member reads the input until the step is decided or the schedule has moved past it.
func (m *Member) HandIn(now time.Time, step uint64, input Input) bool {
	h := &handIn{Input: input, at: now}
	if last := m.handIns[step]; last != nil && last.Known() {
		if !h.follows(last) {
			return false
		}
		h.before = last
		h.foldLoss(last)
	}
	if s := m.step; m.IsPast(step) || (s != nil && s.Step == step && !s.IsMember(s.me)) {
		m.missedStep, m.missedAt, m.missedWeight = step, now, input.Weight
	}
	if m.IsPast(step) {
		return false
	}
	m.handIns[step] = h
	if s := m.open(); s != nil && s.Step == step {
		s.contribute()
	}
	return true
}

// Refuse tells the stage not to wait for this peer in a step, unless it has handed in already.
func (m *Member) Refuse(now time.Time, step uint64, why error) {
	if m.handIns[step] == nil && !m.IsPast(step) {
		m.handIns[step] = &handIn{at: now, refused: why.Error()}
	}
}

// HasRefused reports whether the trainer's input for a step was refused, so that another may still be taken.
func (m *Member) HasRefused(step uint64) bool {
	return m.handIns[step] != nil && !m.handIns[step].Known()
}

// HandedIn returns the last hand-in that was taken for an undecided step, or 0.
func (m *Member) HandedIn(step uint64) uint64 {
	if h := m.handIns[step]; h != nil {
		return h.HandIn
	}
	return 0
}

// IsPast reports whether the step is known to be decided.
func (m *Member) IsPast(step uint64) bool {
	return m.step != nil && (step < m.step.Step || (step == m.step.Step && m.step.over))
}

func (m *Member) forgetHandIns() {
	for step := range m.handIns {
		if step < m.step.Step {
			m.Withdraw(step)
		}
	}
}

// Withdraw forgets a step's hand-in. To take one back, call it before the step's schedule is followed.
func (m *Member) Withdraw(step uint64) { delete(m.handIns, step) }

package sim

import (
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/lab/reference"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

// Any story can be told with a target. Links then fall in the attrition story, besides the deaths.

const withTarget = "+target"

// WithTarget is the same story, in a run whose members send as finely as their links allow.
func (s Story) WithTarget() Story { return s + withTarget }

// Flags are those with which `swarmweave lab sim` tells the story.
func (s Story) Flags() string {
	return "--story " + strings.ReplaceAll(string(s), "+", " --")
}

// A TargetTally counts what only the stories with a target have.
type TargetTally struct {
	// Falls are of links in the attrition story. Mixed counts the commits whose members sent at different precisions,
	// Recoded the members that changed theirs within a round, and Coarsened the results that lost bits within one.
	Falls, Mixed, Recoded, Coarsened int
	// Corrections are the chunks of second results that travelled as such.
	Corrections int
}

func (t *TargetTally) add(other TargetTally) {
	t.Falls += other.Falls
	t.Corrections += other.Corrections
	t.Mixed += other.Mixed
	t.Recoded += other.Recoded
	t.Coarsened += other.Coarsened
}

// chunked lays out a vector of no values yet. With a target it is the coarsest result's layout.
func (w *world) chunked() vector.Layout {
	if w.hasTarget {
		return vector.Layout{ChunkValues: w.chunkValues}.Quantized(allreduce.LeastResultBits)
	}
	return vector.Layout{ChunkValues: w.chunkValues}
}

// bulkValues is how many float32 values a link moves in the time of a chunk. Activations and states are sized by it.
func (w *world) bulkValues() int {
	if w.hasTarget {
		return w.layout.In(allreduce.LeastPartBits).Size(0) / vector.ValueBytes
	}
	return w.chunkValues
}

// chooseTarget picks one that may be anything from out of reach to ample for no loss.
func (w *world) chooseTarget() time.Duration {
	switch w.story {
	case Attrition, Gigabytes:
		return w.attrition.floor
	case Rough, Dips:
		return w.roughFloor
	default:
		return pick[time.Duration](w.dice, 300, 600, 1000, 2000) * time.Millisecond
	}
}

// Under a target, the slowest uplink of the attrition story needs this share of it for 1 bit a value.
const slowestTakes = 0.8

// Their downlinks have the room for a result of 4 bits.
var targetMixes = []mix{
	{"homes and fibre", []volunteer{
		{up: 1, down: 10, behindNAT: true}, {up: 40, down: 40}, {up: 2, down: 20, behindNAT: true}, {up: 5, down: 30},
		{up: 10, down: 10}, {up: 2, down: 20, behindNAT: true}, {up: 4, down: 20, late: 0.45}, {up: 50, down: 50},
	}},
	{"modest owners", []volunteer{{up: 1, down: 5, behindNAT: true}, {up: 15, down: 15}, {up: 3, down: 20}, {up: 15, down: 15}}},
	{"all alike", []volunteer{{up: 12, down: 12}}},
}

// resultSize is that of the least result, in vectors as the slowest uplink sends them.
func (w *world) resultSize() float64 {
	if w.hasTarget {
		return float64(w.layout.Bytes()) / float64(w.layout.In(allreduce.LeastPartBits).Bytes())
	}
	return 1
}

// fall slows one link for good, but leaves it able to move its vector at 1 bit a value, and the result at 4.
func (w *world) fall() {
	m := pick(w.dice, w.living()...)
	was, share := m.kind, pick(w.dice, 0.05, 0.3, 0.6)
	if w.chance(0.7) {
		m.kind.up = min(was.up, max(1/(1-was.late), share*was.up))
	}
	if m.kind == was || w.chance(0.3) {
		m.kind.down = min(was.down, max(w.resultSize(), share*was.down))
	}
	if !w.canAverage(w.eligible(), mostStrain) {
		m.kind = was
		return
	}
	w.tally.Faults++
	w.tally.Falls++
	w.judge.disturbances = append(w.judge.disturbances, span{w.now, w.now})
	w.say("FAULT", "%s falls from %v to %v", m.name, was, m.kind)
	w.connect(m)
}

// codedAverage works out the result that a receipt with a target fixes.
func (j *judge) codedAverage(r *pb.Receipt) reference.Piece {
	layout := j.w.layoutOf(r.Stage)
	codings := reference.Receipt{
		Step: r.Step, Stage: uint64(r.Stage), Values: layout.Values, ChunkValues: layout.ChunkValues, ResultBits: int(r.ResultBits), HasTarget: !j.w.hasNoise,
		Exact: reference.Span(j.w.extraOf(r.Stage)),
	}
	for _, m := range r.Members {
		coded := reference.Member{ID: m.Id, Group: int(m.Group), Weight: m.Weight}
		for _, next := range m.Coding {
			coded.Coding = append(coded.Coding, reference.Range{FromTurn: next.FromTurn, Bits: int(next.Bits)})
		}
		codings.Members = append(codings.Members, coded)
	}
	if err := codings.Validate(); err != nil {
		j.violate(rightAverage, "the receipt of step %d fixes no result: %v", r.Step, err)
	}
	if j.countCodings(r, codings.Members); j.w.hasNoise {
		j.checkNoise(r)
	}
	return codings.Result(0, layout.Values, func(i int) []byte { return j.handInOf(r, r.Members[i]).data })
}

func (j *judge) countCodings(r *pb.Receipt, members []reference.Member) {
	t := &j.w.tally
	if slices.ContainsFunc(members, func(m reference.Member) bool { return m.Coding[0] != members[0].Coding[0] }) {
		t.Mixed++
	}
	for _, m := range members {
		t.Recoded += min(1, len(m.Coding)-1)
	}
	if reference.Nominal(int(r.ResultBits)) < j.finestResult[stepKey{r.Stage, r.Step}] {
		t.Coarsened++
	}
}

// squaresOf sums those of a result's values, as a trainer gets them.
func squaresOf(plain []byte) (sum float64) {
	for value := range slices.Chunk(plain, 4) {
		sum += math.Pow(float64(math.Float32frombits(binary.LittleEndian.Uint32(value))), 2)
	}
	return sum
}

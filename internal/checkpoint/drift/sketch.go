// Package drift tells replicas that only round differently from those that have diverged. It is pure.
//
// A trainer sends a sketch of its state with each hand-in and each checkpoint. Package alarm compares those of one step,
// and a replica compares its own with a checkpoint's.
package drift

import (
	"errors"
	"fmt"
	"math"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/trainer"
)

// A sketch goes into every report and receipt, so it must stay small.
const (
	mostParts     = 8
	mostValues    = 256
	mostNameBytes = 32
)

// DriftedBeyond is the share of a tolerance that rounding takes many steps to reach.
const DriftedBeyond = 1.0 / 8

// A Gap is the distance between two sketches, in the part where it is largest.
type Gap struct {
	Part string
	// Distance is relative to the part's size, and Tolerances is the same as a multiple of the part's tolerance.
	Distance, Tolerances float64
}

// Diverged reports whether the gap is more than rounding explains.
func (g Gap) Diverged() bool { return g.Tolerances > 1 }

// Drifted reports whether rounding has added up to so much that the replica should reload. That leaves it
// plenty of steps in which to fetch a checkpoint before it would be refused.
func (g Gap) Drifted() bool { return g.Tolerances > DriftedBeyond }

// None reports whether the states are the same. Any other gap may be a small mishap, which looks just like rounding.
func (g Gap) None() bool { return g.Distance == 0 }

func (g Gap) String() string {
	if math.IsInf(g.Distance, 1) {
		return "its sketch has other parts"
	}
	return fmt.Sprintf("%q differs by %.2g of its size", g.Part, g.Distance)
}

// SketchOf is nil for a trainer that sends none.
func SketchOf(parts []trainer.SketchPart) *pb.Sketch {
	if len(parts) == 0 {
		return nil
	}
	sketch := &pb.Sketch{}
	for _, part := range parts {
		sketch.Parts = append(sketch.Parts, &pb.Sketch_Part{Name: part.Name, Tolerance: part.Tolerance, Values: part.Values})
	}
	return sketch
}

// Check says why a sketch cannot be compared, or is nil.
func Check(s *pb.Sketch) error {
	values := 0
	for _, part := range s.GetParts() {
		if len(part.GetValues()) == 0 || len(part.Name) > mostNameBytes || !(part.Tolerance >= 0 && part.Tolerance < 1) {
			return fmt.Errorf("each part of a sketch needs values, a name of at most %d bytes, and a tolerance from 0 to below 1", mostNameBytes)
		}
		for _, value := range part.Values {
			if math.IsNaN(float64(value)) || math.IsInf(float64(value), 0) {
				return errors.New("a sketch's values must be finite")
			}
		}
		values += len(part.Values)
	}
	if values == 0 || values > mostValues || len(s.Parts) > mostParts {
		return fmt.Errorf("a sketch has 1 to %d parts, and at most %d values in all", mostParts, mostValues)
	}
	return nil
}

// Between measures two sketches that pass Check. Those of different makes are infinitely far apart.
func Between(a, b *pb.Sketch) (widest Gap) {
	incomparable := Gap{Distance: math.Inf(1), Tolerances: math.Inf(1)}
	if len(a.Parts) != len(b.Parts) {
		return incomparable
	}
	for i, p := range a.Parts {
		q := b.Parts[i]
		if p.Name != q.Name || p.Tolerance != q.Tolerance || len(p.Values) != len(q.Values) {
			return incomparable
		}
		if d := distance(p.Values, q.Values); d > 0 && d/float64(p.Tolerance) > widest.Tolerances {
			widest = Gap{p.Name, d, d / float64(p.Tolerance)}
		}
	}
	return widest
}

// distance is Euclidean, and relative to the longer vector.
func distance(a, b []float32) float64 {
	var apart, aSquares, bSquares float64
	for i := range a {
		x, y := float64(a[i]), float64(b[i])
		apart, aSquares, bSquares = apart+(x-y)*(x-y), aSquares+x*x, bSquares+y*y
	}
	if apart == 0 {
		return 0
	}
	return math.Sqrt(apart / max(aSquares, bSquares))
}

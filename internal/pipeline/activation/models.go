package activation

import (
	"math"
	"slices"
	"sync"
)

// Both ends know how likely each symbol is, from three things: the shape of the tensor's values, the class of the channel's size,
// and the dither. That matters in a channel of less than a step, whose count is little but its dither.
// The tables must be the same on all processors, so they are made without a library's functions or a fused multiply-add.

const (
	// Frequencies add up to so many slots.
	slotBits = 11
	slots    = 1 << slotBits
	// Classes are half an octave apart, from a size of so many steps.
	classCount, leastSize = 24, 1.0 / 32
	// The first so many classes have a table for each quarter of the dither's magnitude.
	smallClasses, quarters = 11, 4
	tableCount             = smallClasses*quarters + classCount - smallClasses
	// isRare marks the entry of a symbol that has no slot. It is sent as an escape, and then by itself.
	isRare = 1 << 31
)

// A model has the tables of one shape.
type model struct {
	// bySymbol has a symbol's frequency in the low 12 bits, and its first slot in the next 12.
	bySymbol [tableCount << 8]uint32
	// bySlot has the frequency, the slot's place among its symbol's, and that symbol in the top 8 bits.
	bySlot [tableCount << slotBits]uint32
}

// The shapes are Student's t with 63, 15, 7 and 3 degrees of freedom: from normal values to heavy tails.
var models = sync.OnceValue(func() []*model { return []*model{newModel(5), newModel(3), newModel(2), newModel(1)} })

// tablesOf returns a class's first table, and the mask of the dither's quarter that is added to that.
func tablesOf(class int32) (first, mask int32) {
	if class < smallClasses {
		return class * quarters, quarters - 1
	}
	return class + smallClasses*(quarters-1), 0
}

// classOf takes the mean square root of a channel's magnitudes, in steps. Unlike their deviation, that shrugs off a few vast tokens.
func classOf(meanRoot float32) byte {
	return byte(min(max(0, math.Round(2*math.Log2(float64(meanRoot*meanRoot)/leastSize))), classCount-1))
}

func newModel(squarings int) *model {
	m, shape, size := new(model), newShape(squarings), leastSize
	for class := range int32(classCount) {
		first, mask := tablesOf(class)
		for quarter := range mask + 1 {
			span := 0.5 / float64(mask+1)
			m.fill(int(first+quarter), shape.chances(size, float64(float64(quarter)*span), span))
		}
		size *= math.Sqrt2
	}
	return m
}

// fill shares a table's slots out among the symbols.
func (m *model) fill(table int, chances [escape]float64) {
	var frequencies [escape + 1]int
	rest, used := 1.0, 0
	for symbol, chance := range chances {
		frequencies[symbol] = int(float64(chance*slots) + 0.6)
		if frequencies[symbol] > 0 {
			rest, used = rest-chance, used+frequencies[symbol]
		}
	}
	frequencies[escape] = max(1, int(float64(rest*slots)+0.5))
	for used += frequencies[escape]; used != slots; { // the commonest symbols lose least by a slot
		by := min(max(slots-used, -1), 1)
		frequencies[slices.Index(frequencies[:], slices.Max(frequencies[:]))] += by
		used += by
	}
	start := 0
	for symbol, frequency := range slices.Backward(frequencies[:]) {
		m.bySymbol[table<<8|symbol] = uint32(frequency | start<<12)
		if frequency == 0 || symbol == escape {
			m.bySymbol[table<<8|symbol] = uint32(frequencies[escape]) | isRare
		}
		for place := range frequency {
			m.bySlot[table<<slotBits|(start+place)] = uint32(frequency|place<<12) | uint32(symbol)<<24
		}
		start += frequency
	}
}

// A shape is a symmetric distribution, as its weight between 0 and each of many points.
type shape struct {
	within [shapePoints + 1]float64
	size   float64 // the square of its mean square root, in points
}

const shapePoints, pointsPerUnit = 4096, 64

// newShape has a density of 1 + x²/n, to the power of -(n+1)/2, which takes so many squarings.
func newShape(squarings int) *shape {
	s, freedom, roots := new(shape), float64(int(2)<<squarings-1), 0.0
	for i := range shapePoints {
		at := float64(i) + 0.5
		density := 1 / (1 + at*at/(freedom*pointsPerUnit*pointsPerUnit))
		for range squarings {
			density = float64(density * density)
		}
		s.within[i+1], roots = s.within[i]+density, roots+float64(density*math.Sqrt(at))
	}
	meanRoot := roots / s.within[shapePoints]
	s.size = meanRoot * meanRoot
	return s
}

// below is the chance of a value under x times the shape's size, less a half.
func (s *shape) below(x float64) float64 {
	at := min(float64(math.Abs(x)*s.size), shapePoints-1)
	i := int(at)
	weight := s.within[i] + float64((at-float64(i))*(s.within[i+1]-s.within[i]))
	return math.Copysign(weight/(s.within[shapePoints]+s.within[shapePoints]), x)
}

// chances are the symbols', for values of some size and a dither within a span.
func (s *shape) chances(size, leastDither, span float64) (chances [escape]float64) {
	const tries = 8
	for symbol := range chances {
		for try := range tries {
			middle := float64(unzigzag(uint32(symbol))) - leastDither - float64(span*(float64(try)+0.5)/tries)
			chances[symbol] += float64((s.below((middle+0.5)/size) - s.below((middle-0.5)/size)) / tries)
		}
	}
	return chances
}

package quantize

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"sync"
)

// Each value keeps the precision of its own neighbourhood. They are cut into segments of
// like size, rounded to each segment's step with a dither that the decoder takes out again, and entropy coded.
// The steps are as fine as will fit the rate's bytes.

const (
	// sheetValues are coded together, and share their bytes. That is one chunk.
	sheetValues = 16384
	// sheetBytes are added to each sheet's, so that even the shortest has room for its head.
	sheetBytes = 64
	// A short sheet has the bytes of so many more blocks, as its frequencies take as many as a long one's.
	spareBlocks = 3
	// With fewer numbers, a step that made use of every byte would depend on their dithers, and so bias them.
	fewNumbers = 2048
	quietNaN   = 0x7fc00000

	rateBase = 64
	// MinRate and MaxRate are 0.75 and 7 bits a value. Each precision between them has a sixteenth more than the last.
	MinRate Bits = rateBase + 12
	MaxRate Bits = rateBase + 112
	// OneBit and FourBits are the rates of those names.
	OneBit, FourBits Bits = rateBase + 16, rateBase + 64
)

// Rates lists them all, the coarsest first.
var Rates = func() (all []Bits) {
	for rate := MinRate; rate <= MaxRate; rate++ {
		all = append(all, rate)
	}
	return all
}()

// Rate is the precision with so many bits a value, which must be sixteenths.
func Rate(bits float64) Bits { return rateBase + Bits(16*bits) }

// IsRate is false of Lossless, and of whole bits.
func (b Bits) IsRate() bool { return b >= MinRate && b <= MaxRate }

// Nominal is the bits a value as people are told them: without the scales of blocks, or the heads of sheets.
func (b Bits) Nominal() float64 {
	if b.IsRate() {
		return float64(b-rateBase) / 16
	}
	return float64(b)
}

// A Distortion is the sum of some values' squared errors, as it varies with the dithers.
type Distortion struct{ mean, variance float64 }

// Add takes in that of other values.
func (d *Distortion) Add(other Distortion) {
	d.mean, d.variance = d.mean+other.mean, d.variance+other.variance
}

// AddScaled is Add for values that have since been multiplied by a factor.
func (d *Distortion) AddScaled(other Distortion, factor float64) {
	square := factor * factor
	d.Add(Distortion{square * other.mean, square * square * other.variance})
}

// AtMost allows five standard deviations for chance, which matters where few values have most of the error.
func (d *Distortion) AtMost() float64 { return d.mean + 5*math.Sqrt(d.variance) }

// Distortion is for so many values that were coded at a rate. Their steps tell, so it decodes nothing.
func (c Coding) Distortion(data []byte, first, length int) (sum Distortion) {
	coded, _, _ := c.split(data, first, length)
	c.Bits.eachSheet(coded, func(s *sheet, coded []byte, at int) {
		if !s.read(coded) {
			return
		}
		for _, g := range s.segments {
			exact := c.Exact.Within(first+at+g.from, g.to-g.from)
			count, each := float64(g.to-g.from-exact.Len()), float64(g.step)*float64(g.step)/12
			sum.Add(Distortion{count * each, 2 * count * each * each}) // as of normal errors, for several codings' are added up
		}
	})
	return sum
}

// A sheet is one chunk between its values and its bytes.
type sheet struct {
	key      uint32 // of the dither
	segments []segment
	numbers  numbers
	sums     [sheetValues / groupValues]float32
	values   [sheetValues]float32
	guesses  [sheetValues]byte
}

var sheets = sync.Pool{New: func() any { return new(sheet) }}

// newSheet's outcome goes back into the pool after use.
func newSheet(rate Bits) *sheet {
	s := sheets.Get().(*sheet)
	s.numbers.smallBits = min(max(int(rate.Nominal()+1.5), 5), 7) // large numbers are slow, and small ones lengthen the head
	return s
}

func (r Rotation) key(first int) uint32 { return uint32(mix(uint64(r) + golden*uint64(first+1))) }

// encode fills coded, which has the size of the values at the rate.
func (s *sheet) encode(coded []byte, values []float32, rate Bits, key uint32) {
	clear(coded)
	s.key = key
	if !s.cut(values, len(coded)/16-3) {
		return // a sheet without segments is not sound
	}
	s.search(values, rate, len(coded))
	s.appendTo(coded[:0])
}

// search rounds the values about as finely as will fit. A coarseness is in 64ths of an octave, and one more saves about a
// 64th of a bit a value. That is a poor guide where the head counts, so no move is long, or goes back beyond what has fitted.
func (s *sheet) search(values []float32, rate Bits, sizeBytes int) {
	coarseness, fitted := firstCoarseness(int(rate-rateBase)), math.MaxInt
	for misses, fits := 0, 0; ; {
		s.round(values, coarseness)
		spare := sizeBytes - s.headBytes() - s.numbers.measure()
		switch by := 512 * spare / max(fewNumbers, s.numbers.count); {
		case spare < 0:
			coarseness, misses = min(fitted, coarseness+min(64, (2-by)*(1+misses/2))), misses+1
		case by < 2 || fits == 3 || coarseness == fitted || s.numbers.count < fewNumbers:
			return
		default:
			coarseness, fitted, fits = coarseness-min(by-1, 256), coarseness, fits+1
		}
	}
}

// firstCoarseness suits normal values at so many sixteenths of a bit.
func firstCoarseness(sixteenths int) int { return 154 - 4*sixteenths + 6500/(sixteenths*sixteenths+16) }

// round sets the steps and the numbers.
func (s *sheet) round(values []float32, coarseness int) {
	s.numbers.reset()
	for i := range s.segments {
		g := &s.segments[i]
		g.step = g.stepAt(coarseness)
		if g.step == 0 {
			continue
		}
		some, tokens, inverse := values[g.from:g.to], s.numbers.extend(g.to-g.from), 1/g.step
		roundSmall(tokens, some, inverse, s.seed(g.from), s.numbers.small())
		for at := 0; ; at++ {
			skipped := bytes.IndexByte(tokens[at:], s.numbers.small())
			at += skipped
			if skipped < 0 {
				break
			}
			tokens[at] = s.numbers.split(numberOf(some[at], inverse, ditherOf(s.seed(g.from+at))))
		}
	}
}

// decode fills values, with NaNs if coded is not sound.
func (s *sheet) decode(values []float32, coded []byte) {
	if !s.read(coded) {
		for i := range values {
			values[i] = math.Float32frombits(quietNaN)
		}
		return
	}
	s.numbers.decode()
	rest, end := s.numbers.tokens[:], 0
	for _, g := range s.segments {
		some := values[end:min(g.to, len(values))]
		end += len(some)
		if g.step == 0 {
			clear(some)
			continue
		}
		tokens := rest[:len(some)]
		restoreSmall(some, tokens, g.step, s.seed(g.from))
		for at := s.numbers.nextLarge(tokens, 0); at < len(tokens); at = s.numbers.nextLarge(tokens, at+1) {
			some[at] = valueOf(s.numbers.join(tokens[at]), g.step, ditherOf(s.seed(g.from+at)))
		}
		rest = rest[len(some):]
	}
	clear(values[end:])
}

func (s *sheet) headBytes() int { return 6 + 4*len(s.segments) }

// appendTo takes a sheet whose numbers have been measured.
func (s *sheet) appendTo(b []byte) []byte {
	b = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint32(b, s.key), uint16(len(s.segments)))
	for _, g := range s.segments {
		b = binary.LittleEndian.AppendUint32(b, math.Float32bits(g.step)|uint32(g.to-g.from))
	}
	return s.numbers.appendTo(b)
}

// read takes in all but the numbers themselves, and reports whether the sheet is sound.
func (s *sheet) read(coded []byte) bool {
	if len(coded) < 6 {
		return false
	}
	segments := int(binary.LittleEndian.Uint16(coded[4:]))
	if segments == 0 || len(coded) < 6+4*segments {
		return false
	}
	s.key, s.segments = binary.LittleEndian.Uint32(coded), s.segments[:0]
	end, count := 0, 0
	for field := range slices.Chunk(coded[6:6+4*segments], 4) {
		both := binary.LittleEndian.Uint32(field)
		g := segment{from: end, to: end + int(uint16(both)), step: math.Float32frombits(both &^ math.MaxUint16)}
		if g.to > sheetValues || both>>16 > math.Float32bits(maxStep)>>16 {
			return false
		}
		s.segments, end = append(s.segments, g), g.to
		if g.step > 0 {
			count += g.to - g.from
		}
	}
	return s.numbers.read(coded[s.headBytes():], count)
}

const ditherStride, ditherFactor = 0x9e3779b9, 0x85ebca6b

func (s *sheet) seed(at int) uint32 { return s.key + uint32(at)*ditherStride }

// ditherOf is spread evenly from -1/2 to 1/2.
func ditherOf(seed uint32) float32 {
	return float32(float32(int32((seed^seed>>16)*ditherFactor)>>8) * 0x1p-24)
}

// rounder leaves a float32 that is added to it no bits for a fraction.
const rounder = 0x1.8p23

// numberOf rounds a value to whole steps. The dither's sign is taken out, which tells the entropy coder most of what the
// dither says about the outcome, and then the integers are numbered 0, -1, 1, -2 and so on.
func numberOf(value, inverse, dither float32) uint32 {
	// Each conversion rounds, and forbids a fused multiply-add.
	steps := int32(math.Float32bits(float32(float32(value*inverse)+dither)+rounder) - math.Float32bits(rounder))
	minus := int32(math.Float32bits(dither)) >> 31
	return zigzag(steps ^ minus - minus)
}

// valueOf undoes numberOf, with an error that is spread evenly over one step, whatever the value.
func valueOf(number uint32, step, dither float32) float32 {
	minus := int32(math.Float32bits(dither)) >> 31
	return float32(float32(unzigzag(number)^minus-minus)-dither) * step
}

func zigzag(n int32) uint32   { return uint32(n<<1 ^ n>>31) }
func unzigzag(z uint32) int32 { return int32(z>>1) ^ -int32(z&1) }

// rateNoises is by precision. They were measured on normal values, at every quarter of a bit.
var rateNoises = func() (noises [MaxRate + 1]float64) {
	measured := [...]float64{
		1.38, 0.655, 0.375, 0.233, 0.153, 0.102, 0.0700, 0.0485, 0.0339, 0.0236, 0.0166, 0.0117, 0.00830, 0.00585,
		0.00411, 0.00291, 0.00207, 0.00147, 0.00105, 0.000753, 0.000538, 0.000385, 0.000275, 0.000194, 0.000138, 0.0000980,
	}
	for i := range MaxRate - MinRate + 1 {
		below, above := measured[i/4], measured[(i+3)/4]
		noises[MinRate+i] = below * math.Pow(above/below, float64(i%4)/4)
	}
	return noises
}()

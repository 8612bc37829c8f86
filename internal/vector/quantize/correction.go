package quantize

import "math"

// Two vectors that are nearly alike, and have one coding, differ in few of their numbers. A correction is the new sheet
// without its padding, but with each number less what the old value would get. It loses nothing, so it changes how bytes
// travel and never what they are.

// CorrectionShare is about how large a correction is beside what it corrects, if the two vectors' squared distance is
// some share of their squared norm.
func (b Bits) CorrectionShare(distance float64) float64 {
	if !b.IsRate() {
		return 1
	}
	// This is the entropy of a normal change that is rounded to steps whose noise is the precision's.
	entropy := math.Log2(1 + math.Sqrt(2*math.Pi*math.E*distance/(12*b.Noise())))
	const share = 0.95 // as the rounding is the same both times
	return min(1, (share*entropy+b.PerValue()-b.Nominal())/b.PerValue())
}

// AppendCorrection appends what turns one coded chunk of so many values into another. The precision must be a rate.
// The exact values follow as they are.
func (c Coding) AppendCorrection(buffer, from, to []byte, first, length int) []byte {
	s := newSheet(c.Bits)
	defer sheets.Put(s)
	end := len(to) - c.ExactBytes(first, length)
	if !s.shift(from[:end], to[:end], -1) {
		return append(buffer, to...) // which is no shorter, and so is not sent
	}
	return append(s.appendTo(buffer), to[end:]...)
}

// Correct changes such a chunk in place. It reports false, and leaves it alone, if the correction does not suit it.
func (c Coding) Correct(data, correction []byte, first, length int) bool {
	s := newSheet(c.Bits)
	defer sheets.Put(s)
	coded, exact, ok := c.split(data, first, length)
	end := len(correction) - len(exact)
	if !ok || !c.Bits.IsRate() || end < 0 || !s.shift(coded, correction[:end], +1) {
		return false
	}
	clear(coded)
	s.appendTo(coded[:0])
	copy(exact, correction[end:])
	return true
}

// shift reads a sheet, and adds or subtracts the numbers that an old one's values have at its steps.
// It reports whether the outcome can be coded in the old one's size.
func (s *sheet) shift(old, coded []byte, sign int32) bool {
	s.decode(s.values[:], old)
	if !s.read(coded) {
		return false
	}
	n := &s.numbers
	n.decode()
	n.reset()
	for _, g := range s.segments {
		if g.step == 0 {
			continue
		}
		values, tokens, guesses, inverse := s.values[g.from:g.to], n.extend(g.to-g.from), s.guesses[g.from:g.to], 1/g.step
		if !(largest(values)*inverse <= 0x1p20) { // processors round such numbers in different ways
			clear(values)
		}
		roundSmall(guesses, values, inverse, s.seed(g.from), n.small())
		for at, token := range tokens {
			guess := uint32(guesses[at])
			if guess == uint32(n.small()) {
				guess = numberOf(values[at], inverse, ditherOf(s.seed(g.from+at)))
			}
			number := zigzag(unzigzag(n.join(token)) + sign*unzigzag(guess))
			if number >= 1<<numberBits {
				return false
			}
			tokens[at] = n.split(number)
		}
	}
	return s.headBytes()+n.measure() <= len(old)
}

package quantize

// A correction to a sheet is the new sheet without its padding, but with each number less what the old value would get.

func (b Bits) appendSheetCorrection(buffer, from, to []byte) []byte {
	s := newSheet(b)
	defer sheets.Put(s)
	if !s.shift(from, to, -1) {
		return append(buffer, to...) // which is no shorter, and so is not sent
	}
	return s.appendTo(buffer)
}

func (b Bits) correctSheet(coded, correction []byte) bool {
	s := newSheet(b)
	defer sheets.Put(s)
	if !s.shift(coded, correction, +1) {
		return false
	}
	clear(coded)
	s.appendTo(coded[:0])
	return true
}

// shift reads a sheet, and adds or subtracts the numbers that an old one's values have at its steps.
// It reports whether the outcome can be coded in the old one's size.
func (s *sheet) shift(old, coded []byte, sign int32) bool {
	if s.decode(s.values[:], old); !s.read(coded) {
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

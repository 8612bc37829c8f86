// Package reference is the judges' own arithmetic for rounds with a target. It follows docs/coding.md and
// docs/protocol.md, and shares no code with the product.
package reference

import (
	"encoding/binary"
	"math"
	"math/big"
)

const (
	// BlockValues is how many values are rotated together.
	BlockValues = 128
	// Lossless is the bits of a float32.
	Lossless = 32
)

// A Coding is the bits of each value, and the rotation.
type Coding struct {
	Bits     int
	Rotation uint64
}

const golden = 0x9e3779b97f4a7c15

func mix(z uint64) uint64 {
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

// Rotation is that which some numbers name.
func Rotation(names ...uint64) (r uint64) {
	for _, name := range names {
		r = mix(r + golden + name)
	}
	return r
}

// Apply replaces values by what is left of them after coding and decoding. They are those of a vector from first on,
// which begins a block, and at a rate are one chunk. Unless coded is nil, the bytes that travel are appended to it.
func (c Coding) Apply(values []float32, first int, coded *[]byte) {
	if c.Bits == Lossless {
		if coded != nil {
			*coded = appendFloats(*coded, values)
		}
		return
	}
	if c.Bits > RateBase {
		c.applyRate(values, first, coded)
		return
	}
	var b block
	for at := 0; at < len(values); at += BlockValues {
		var x [BlockValues]float32
		copy(x[:], values[at:])
		b.drawSigns(c.Rotation, uint64(first+at)/BlockValues)
		b.encode(&x, c.Bits)
		if coded != nil {
			*coded = b.appendTo(*coded, c.Bits)
		}
		b.decode(&x)
		copy(values[at:], x[:])
	}
}

// A block is coded, but not yet packed into bytes. Its names are those of docs/coding.md.
type block struct {
	a, b  [2]uint64
	scale uint16
	index [BlockValues]uint8
	q     integers
}

func (b *block) drawSigns(rotation, n uint64) {
	word := func(j uint64) uint64 { return mix(rotation + (4*n+j+1)*golden) }
	b.a, b.b = [2]uint64{word(0), word(1)}, [2]uint64{word(2), word(3)}
}

func (b *block) encode(x *[BlockValues]float32, bits int) {
	const exponentField, notANumber = 0x7f800000, 0x7fc0
	largest := uint32(0)
	for _, value := range x {
		largest = max(largest, math.Float32bits(value)&exponentField)
	}
	e := int(largest >> 23)
	if e >= 247 {
		b.blank(notANumber, bits)
		return
	}
	k := min(127, 146-e)
	y, n, power := &b.q, int64(0), math.Ldexp(1, k)
	for i, value := range x {
		u := int64(float64(value) * power)
		y[i], n = int32(u), n+u*u
	}
	if n == 0 {
		b.blank(0, bits)
		return
	}
	y.flip(b.a)
	y.hadamard()
	y.turn(1)
	y.flip(b.b)
	y.hadamard()

	g, p := float32(256/math.Sqrt(128*float64(n))), int64(0)
	l, indexOf := levels[bits], &indexes[bits]
	for i, rotated := range y {
		sign := rotated>>31 | 1
		size := sign * rotated
		b.index[i] = indexOf[min(cells-1, uint32(float32(size)*g))]
		level := l[b.index[i]]
		b.q[i], p = sign*level, p+int64(size)*int64(level)
	}
	b.scale = 0x8000 | uint16((math.Float32bits(float32(math.Ldexp(float64(n)/float64(p), 18-k)))+uint32(mix(b.a[0])>>48))>>16)
}

// blank makes the block whose planes are all zeros.
func (b *block) blank(scale uint16, bits int) {
	b.scale = scale
	for i := range b.q {
		b.index[i], b.q[i] = 0, levels[bits][0]
	}
}

func (b *block) appendTo(coded []byte, bits int) []byte {
	var planes [8][BlockValues / 8]byte
	for i, index := range b.index {
		planes[0][i/8] |= byte(uint32(b.q[i])>>31) << (i % 8)
		for plane := 1; plane < bits; plane++ {
			planes[plane][i/8] |= index >> (bits - 1 - plane) & 1 << (i % 8)
		}
	}
	coded = binary.LittleEndian.AppendUint16(coded, b.scale)
	for _, plane := range planes[:bits] {
		coded = append(coded, plane[:]...)
	}
	return coded
}

func (b *block) decode(x *[BlockValues]float32) {
	w := b.q
	w.hadamard()
	w.flip(b.b)
	if b.scale >= 0x8000 {
		w.turn(-1)
	}
	w.hadamard()
	w.flip(b.a)
	unit := 0x1p-18 * float64(math.Float32frombits(uint32(b.scale&0x7fff)<<16))
	for i, whole := range &w {
		x[i] = float32(float64(whole) * unit) // the product is exact, so this rounds once
	}
}

type integers [BlockValues]int32

// flip negates the values whose bits are set.
func (v *integers) flip(words [2]uint64) {
	for i := range BlockValues / 4 {
		four, signs := (*[4]int32)(v[4*i:]), &signsOf[words[i/16]>>(i%16*4)&15]
		four[0], four[1], four[2], four[3] = four[0]*signs[0], four[1]*signs[1], four[2]*signs[2], four[3]*signs[3]
	}
}

var signsOf = func() (table [16][4]int32) {
	for bits := range table {
		for i := range 4 {
			table[bits][i] = 1 - 2*int32(bits>>i&1)
		}
	}
	return table
}()

var cosines, sines = func() (c, d [BlockValues / 2]int64) {
	for i := range c {
		c[i] = int64(mix(uint64(i)+1) >> 40)
		d[i] = new(big.Int).Sqrt(big.NewInt(1<<48 - c[i]*c[i])).Int64()
	}
	return c, d
}()

// turn is T with 1, and T' with -1.
func (v *integers) turn(sign int64) {
	for i, c := range &cosines {
		d, low, high := sign*sines[i], int64(v[i]), int64(v[i+64])
		v[i], v[i+64] = int32((c*low+d*high+1<<23)>>24), int32((c*high-d*low+1<<23)>>24)
	}
}

// hadamard multiplies by the matrix of order 128, which is the Kronecker product of those of orders 8, 8 and 2.
// Each pass also transposes, so that the next finds its eight values side by side.
func (v *integers) hadamard() {
	var once, twice integers
	eights(&once, v)
	eights(&twice, &once)
	for i := range BlockValues / 2 {
		v[i], v[i+64] = twice[2*i]+twice[2*i+1], twice[2*i]-twice[2*i+1]
	}
}

func eights(to, from *integers) {
	for i := range BlockValues / 8 {
		x := (*[8]int32)(from[8*i:])
		a, b, c, d := fours(x[0], x[1], x[2], x[3])
		e, f, g, h := fours(x[4], x[5], x[6], x[7])
		to[i], to[i+16], to[i+32], to[i+48] = a+e, b+f, c+g, d+h
		to[i+64], to[i+80], to[i+96], to[i+112] = a-e, b-f, c-g, d-h
	}
}

func fours(a, b, c, d int32) (_, _, _, _ int32) {
	a, b, c, d = a+b, a-b, c+d, c-d
	return a + c, b + d, a - c, b - d
}

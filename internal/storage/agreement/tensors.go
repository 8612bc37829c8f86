package agreement

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/commonweal/swarmweave/internal/storage/firstweights"
	"github.com/commonweal/swarmweave/internal/storage/safetensors"
)

const (
	blockBytes = 1 << 18
	// Half of a step's move tells a skipped or repeated update from rounding.
	shareOfMove = 0.5
	// One value may be this many times as far off as they all are on average. Otherwise a liar could spend
	// a large tensor's whole allowance on it.
	outlier = 8
	// A tensor whose move is not known gets this many times the floor.
	unknownMove = 8
)

// floors are the relative distances that are allowed however little a step moves: see journal/134-agreement.md.
var floors = map[string]float64{"F64": 4e-6, "F32": 4e-6, "F16": 2e-3, "BF16": 1.6e-2}

func (n notes) compareTensors(own, theirs safetensors.Tensor) error {
	floor, isFloat := floors[own.Type]
	switch isStatistic := n.Statistics[own.Name]; {
	case isStatistic && !isFloat:
		return nil
	case n.Frozen[own.Name] || !isFloat:
		return compareBytes(own.Data, theirs.Data)
	}
	move, isKnown := n.Moves[own.Name]
	if !isKnown {
		floor *= unknownMove
	}
	if n.Coarse[own.Name] {
		floor = max(floor, floors["F16"])
	}
	d := distance{valueFloor: outlier * floor}
	if err := d.measure(own, theirs); err != nil || n.Statistics[own.Name] {
		return err
	}
	return d.judge(max(shareOfMove*move, floor*d.mean(d.ownSquares)))
}

// A distance is what one pass finds of two tensors.
type distance struct {
	valueFloor          float64
	count               int
	ownSquares, squares float64
	// widest is the largest difference that the value's own size does not explain.
	widest               float64
	ownLeast, theirLeast float64
}

func (d *distance) measure(own, theirs safetensors.Tensor) error {
	decode, width := decoder(own.Type)
	return eachBlock(own.Data, theirs.Data, func(a, b []byte) error {
		for i := 0; i+width <= len(a); i += width {
			x, y := decode(a[i:]), decode(b[i:])
			apart := math.Abs(x - y)
			if !(apart <= math.MaxFloat64) {
				if !bytes.Equal(a[i:i+width], b[i:i+width]) {
					return errors.New("has a value that is not finite")
				}
				continue // both scripts mark it so
			}
			d.add(x, y, apart)
		}
		return nil
	})
}

func (d *distance) add(own, theirs, apart float64) {
	d.count, d.ownSquares, d.squares = d.count+1, d.ownSquares+own*own, d.squares+apart*apart
	if apart > d.widest && apart > d.valueFloor*math.Abs(own) {
		d.widest = apart
	}
	if own < d.ownLeast || theirs < d.theirLeast {
		d.ownLeast, d.theirLeast = min(d.ownLeast, own), min(d.theirLeast, theirs)
	}
}

func (d *distance) mean(squares float64) float64 {
	return math.Sqrt(squares / float64(max(1, d.count)))
}

func (d *distance) judge(allowed float64) error {
	switch apart := d.mean(d.squares); {
	case apart > allowed:
		return fmt.Errorf("is %.2g apart, where rounding explains %.2g", apart, allowed)
	case d.widest > outlier*allowed:
		return fmt.Errorf("has a value that is %.2g apart, where rounding explains %.2g", d.widest, outlier*allowed)
	case d.theirLeast < 0 && d.ownLeast == 0: // an optimizer may take its root
		return errors.New("has a negative value in only one")
	}
	return nil
}

func decoder(inFile string) (decode func([]byte) float64, width int) {
	switch inFile {
	case "F64":
		return func(b []byte) float64 { return math.Float64frombits(binary.LittleEndian.Uint64(b)) }, 8
	case "F32":
		return func(b []byte) float64 { return float64(math.Float32frombits(binary.LittleEndian.Uint32(b))) }, 4
	}
	narrow, width := firstweights.Decoder(inFile)
	return func(b []byte) float64 { return float64(narrow(b)) }, width
}

func compareBytes(own, theirs *io.SectionReader) error {
	unequal := errors.New("must be equal, and is not")
	if own.Size() != theirs.Size() {
		return unequal
	}
	return eachBlock(own, theirs, func(a, b []byte) error {
		if !bytes.Equal(a, b) {
			return unequal
		}
		return nil
	})
}

// eachBlock reads two sections of one size side by side.
func eachBlock(own, theirs *io.SectionReader, visit func(a, b []byte) error) error {
	size := own.Size()
	a, b := make([]byte, min(blockBytes, size)), make([]byte, min(blockBytes, size))
	for offset := int64(0); offset < size; offset += blockBytes {
		n := min(blockBytes, size-offset)
		_, ownErr := io.ReadFull(io.NewSectionReader(own, offset, n), a[:n])
		_, theirErr := io.ReadFull(io.NewSectionReader(theirs, offset, n), b[:n])
		if err := errors.Join(ownErr, theirErr, visit(a[:n], b[:n])); err != nil {
			return err
		}
	}
	return nil
}

package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"sync"

	"github.com/cespare/xxhash/v2"
)

// BlockBytes is the unit in which vectors are made and hashed. It fits a core's cache.
const BlockBytes = 256 << 10

var blocks = sync.Pool{New: func() any { return new([BlockBytes]byte) }}

// InputSeed names the vector of one peer and step. A restarted trainer computes another
// gradient for the same step: give it another try.
func InputSeed(scenarioSeed uint64, peer string, step uint64, try int) uint64 {
	return xxhash.Sum64(fmt.Appendf(nil, "%d %s %d %d", scenarioSeed, peer, step, try))
}

// FillInput fills dst with a seed's vector, as little-endian float32 values, from byte offset on.
// The offset must be a multiple of 8. Values have either sign, and magnitudes from 2^-31 to 2.
func FillInput(dst []byte, seed, offset uint64) {
	state := seed + offset/8*stride
	for ; len(dst) >= 8; dst = dst[8:] {
		binary.LittleEndian.PutUint64(dst, twoValues(state))
		state += stride
	}
	if len(dst) > 0 {
		copy(dst, binary.LittleEndian.AppendUint64(nil, twoValues(state)))
	}
}

// The constants of the wyrand generator, whose state is a plain counter.
const (
	stride   = 0xa0761d6478bd642f
	scramble = 0xe7037ed1a0b428db
)

func draw(state uint64) uint64 {
	high, low := bits.Mul64(state, state^scramble)
	return high ^ low
}

// twoValues leaves random each value's sign, its fraction and the low five bits of its exponent.
func twoValues(state uint64) uint64 { return draw(state)&0x8fffffff_8fffffff | 0x30000000_30000000 }

// HashResult returns the ResultHash of a result file. It is several times cheaper than a
// receipt's digest, so trainers take little from the machine that is being timed.
func HashResult(file io.Reader) (string, error) {
	block := blocks.Get().(*[BlockBytes]byte)
	defer blocks.Put(block)

	var hashes []uint64
	for {
		n, err := io.ReadFull(file, block[:])
		if errors.Is(err, io.EOF) {
			return JoinHashes(hashes), nil
		}
		if err != nil && !errors.Is(err, io.ErrUnexpectedEOF) {
			return "", err
		}
		hashes = append(hashes, HashBlock(block[:n]))
	}
}

// HashBlock hashes one block of a result: BlockBytes of it, or all that is left.
func HashBlock(block []byte) uint64 { return xxhash.Sum64(block) }

// JoinHashes makes a ResultHash of the hashes of all blocks, in order.
func JoinHashes(hashes []uint64) string {
	var all []byte
	for _, hash := range hashes {
		all = binary.LittleEndian.AppendUint64(all, hash)
	}
	return fmt.Sprintf("%016x", xxhash.Sum64(all))
}

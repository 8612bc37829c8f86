package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/bits"
	"os"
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

// twoValues leaves random each value's sign, its fraction and the low five bits of its exponent.
func twoValues(state uint64) uint64 {
	high, low := bits.Mul64(state, state^scramble)
	return (high^low)&0x8fffffff_8fffffff | 0x30000000_30000000
}

// WriteInput puts a seed's vector in the file at path. A poison other than 0 replaces one of its values.
// It writes over the file's old pages, which on a memory-backed disk is faster than new ones.
func WriteInput(path string, seed, values uint64, poison float32) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	block := blocks.Get().(*[BlockBytes]byte)
	defer blocks.Put(block)

	size := 4 * values
	err = file.Truncate(int64(size))
	for offset := uint64(0); offset < size && err == nil; offset += BlockBytes {
		part := block[:min(BlockBytes, size-offset)]
		FillInput(part, seed, offset)
		_, err = file.Write(part)
	}
	if poison != 0 && err == nil {
		value := binary.LittleEndian.AppendUint32(nil, math.Float32bits(poison))
		_, err = file.WriteAt(value, int64(4*(seed%values)))
	}
	return errors.Join(err, file.Close())
}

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

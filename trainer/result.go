package trainer

import (
	"encoding/binary"
	"fmt"
)

// Holds reports whether the bytes that were read from a reply's Result are the average. If not, the disk has
// damaged them since the reply: ask for the step's result again.
func (r Reply) Holds(result []byte) bool {
	const valueBytes, blockValues = 4, 1024
	var sum uint64
	for i := range len(result) / valueBytes {
		sum += uint64(binary.LittleEndian.Uint32(result[i*valueBytes:])) * uint64(2*(i/blockValues)+1)
	}
	return fmt.Sprintf("%016x", sum) == r.ResultSum
}

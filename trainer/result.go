package trainer

import (
	"encoding/binary"
	"fmt"
)

// Holds reports whether the bytes that were read from a reply's Result are the average. If not, the disk has
// damaged them since the reply: ask for the step's result again.
func (r Reply) Holds(result []byte) bool { return sumOf(result) == r.ResultSum }

// Holds is the same for the bytes that were read from a state's Path. If they are damaged, catch up again.
func (s State) Holds(state []byte) bool { return sumOf(state) == s.Sum }

func sumOf(data []byte) string {
	const valueBytes, blockValues = 4, 1024
	var sum uint64
	for i := 0; len(data) > 0; i++ {
		var value [valueBytes]byte
		data = data[copy(value[:], data):]
		sum += uint64(binary.LittleEndian.Uint32(value[:])) * uint64(2*(i/blockValues)+1)
	}
	return fmt.Sprintf("%016x", sum)
}

package vector

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/trainer"
)

func TestASumIsTheClientsHoweverItsBytesArrive(t *testing.T) {
	for _, size := range []int{0, 3, 4096, 20001} {
		data := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data) // it never fails
		for _, piece := range []int{1, 7, 5000} {
			var s Summer
			for some := range slices.Chunk(data, piece) {
				_, _ = s.Write(some) // likewise
			}
			state := trainer.State{Sum: fmt.Sprintf("%016x", s.Sum())}
			if !state.Holds(data) || state.Holds(append(slices.Clone(data), 1)) {
				t.Errorf("%d bytes in pieces of %d have the sum %s", size, piece, state.Sum)
			}
		}
	}
}

package sim

import (
	"math/rand/v2"
	"strconv"
	"strings"
)

const retaken = "+retake="

// Retake is the same story with the same swarm and the same planned faults, in which all later dice fall anew. Retake 0 is the
// story itself. A change to the protocol has them fall anew too, so a bug that a seed has lost often shows in one of its retakes.
// It must be the last thing that is added to a story.
func (s Story) Retake(n uint64) Story {
	if n == 0 {
		return s
	}
	return s + retaken + Story(strconv.FormatUint(n, 10))
}

func (s Story) cutRetake() (Story, uint64) {
	plain, number, _ := strings.Cut(string(s), retaken)
	n, _ := strconv.ParseUint(number, 10, 64) // 0 if it has none
	return Story(plain), n
}

func (w *world) retake(seed, n uint64) {
	if n > 0 {
		*w.Rand = *rand.New(rand.NewPCG(seed, n<<32))
	}
}

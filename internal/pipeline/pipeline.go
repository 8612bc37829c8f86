// Package pipeline takes a step's microbatches through the stages and back. It does no I/O
// and reads no clock: events go in, actions come out.
//
// Package step says who computes which microbatch. Package station is a peer's side around that, and packages crew, ways and
// outcome are the leader's. This package has what both sides use.
//
// A model whose end shares weights with its start keeps both in the first stage, and its stages make a ring: a
// microbatch goes on from the last stage to the first, which computes the loss and sends the gradient back.
package pipeline

import (
	"math"

	"github.com/commonweal/swarmweave/internal/pb"
)

// RelayedBytes is what all the senders that share a relay may have on their way through it.
const RelayedBytes = 32 << 20

// IsPositive reports whether a figure from another machine can be divided by.
func IsPositive(figure float32) bool { return figure > 0 && figure <= math.MaxFloat32 }

// Capacity returns the microbatches a second that a peer can carry while its computer and its link work side by
// side, and the time that one microbatch spends on the two. The link is in bytes a second.
func Capacity(settings *pb.Pipeline, stage, stages int, computeS, link float64) (rate, serviceS float64) {
	const leastS = 1e-4
	boundaries := min(stage, 1) + min(stages-1-stage, 1)
	if settings.Ring {
		boundaries = 2
	}
	linkS := float64(boundaries) * float64(settings.ActivationBytes) / link
	return 1 / max(computeS, linkS, leastS), max(computeS+linkS, leastS)
}

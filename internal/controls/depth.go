package controls

import (
	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// Depth is how many steps of a pipeline may be open at some level. Each trainer chooses how many of them it asks for.
func Depth(overlaps bool, level int) int {
	switch {
	case !overlaps:
		return 1
	case level < wire.Level11:
		return 2
	}
	return step.MostDepth
}

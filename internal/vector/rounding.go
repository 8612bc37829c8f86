package vector

// A Rounding chooses between the two Int8 codes nearest to each value. It has a threshold for each, of 1<<32.
type Rounding struct{ first, stride uint32 }

// Nearest is for contributions, whose errors are fed back.
var Nearest = Rounding{first: 1 << 31}

// Irrational parts of 1<<32, whose multiples spread evenly and independently.
const (
	perValue     = 3144134277 // of √3
	perGroupStep = 2654435769 // of the golden ratio
	perStageStep = 1779033703 // of √2
)

// GroupDither rounds a group's mean, from the value with the given index on. Only a chunk's owner knows the error
// of that, so it cannot be fed back. Instead the thresholds move with the step, and the errors cancel over time.
func GroupDither(step uint64, index int) Rounding {
	return Rounding{uint32(step)*perGroupStep + uint32(index)*perValue, perValue}
}

// StageDither is GroupDither for the mean of several groups.
func StageDither(step uint64, index int) Rounding {
	return Rounding{uint32(step)*perStageStep + uint32(index)*perValue, perValue}
}

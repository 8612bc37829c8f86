package openfiles

import "math"

// Limit is how many this process may have.
func Limit() uint64 { return math.MaxUint64 }

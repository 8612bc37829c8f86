//go:build unix

package openfiles

import (
	"math"
	"syscall"
)

// Limit is how many this process may have. Go has raised it as far as it goes.
func Limit() uint64 {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxUint64
	}
	return limit.Cur
}

// Package openfiles tells a process that has run out of descriptors from one whose disk is full.
package openfiles

import (
	"errors"
	"os"
	"syscall"
)

// Remedy is what a person can do about it.
const Remedy = "raise the limit on open files (ulimit -n, or LimitNOFILE for a service)"

// Enough is what a peer may need in a large run, with a connection to every other.
const Enough = 4096

// AreToBlame reports whether an error came of having too many.
func AreToBlame(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// AreNearlySpent reports whether this process can open only a few more.
func AreNearlySpent() bool {
	const few = 16
	open, err := os.ReadDir("/dev/fd")
	return AreToBlame(err) || uint64(len(open))+few > Limit()
}

//go:build !linux

package quick

import "os"

// MemoryFile is nil, as the system has no such files.
func MemoryFile(string, int64) *os.File { return nil }

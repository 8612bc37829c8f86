//go:build !linux && !darwin

package local

import "os"

// userAt cannot tell here, so only the folder's permissions guard the socket.
func userAt(uintptr) (int, error) { return os.Geteuid(), nil }

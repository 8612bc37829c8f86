//go:build !linux

package gatehouse

import "os"

// Only Linux sends descriptors.
func isOpenFor(*os.File, int) bool { return false }

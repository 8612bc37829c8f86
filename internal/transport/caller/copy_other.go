//go:build !linux

package caller

import (
	"errors"
	"net"
)

// NewCopy fails, as only Linux has files in memory that another process can open by a name.
func NewCopy(int64) (*Copy, error) { return nil, errors.ErrUnsupported }

// Seal is never reached.
func (c *Copy) Seal() error { return c.Truncate(c.sizeBytes) }

func seesOurFiles(net.Conn) bool { return false }

func isOnDisk(string) bool { return true }

//go:build !linux

package shared

import (
	"errors"
	"net"
	"os"
)

// New fails.
func New() (*Memory, error) { return nil, errors.ErrUnsupported }

// Map fails.
func Map(*os.File) (*Memory, error) { return nil, errors.ErrUnsupported }

// Close has nothing to do.
func (*Memory) Close() {}

// Attach fails.
func Attach(*net.UnixConn, *os.File) error { return errors.ErrUnsupported }

package doctor

import (
	"errors"
	"syscall"
)

func limitSegments(syscall.RawConn, int) error { return errors.ErrUnsupported }

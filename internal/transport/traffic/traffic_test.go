package traffic

import (
	"errors"
	"io"
	"net"
	"testing"
)

func TestNothingMovesBeyondTheCeiling(t *testing.T) {
	defer ceiling.Store(0)
	near, far := net.Pipe()
	defer near.Close()
	go func() { _, _ = io.Copy(io.Discard, far) }()
	conn := Counted(near)
	for range 2 {
		Allow(10 * (packetBytes + overheadBytes))
		writes := -1
		for err := error(nil); err == nil && writes < 100; writes++ {
			_, err = conn.Write(make([]byte, packetBytes))
		}
		if _, err := conn.Read(make([]byte, 1)); writes != 10 || !errors.Is(err, ErrCeiling) {
			t.Errorf("%d writes passed, and a read gives %v", writes, err)
		}
	}
}

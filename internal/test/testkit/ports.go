package testkit

import (
	"fmt"
	"math/rand/v2"
	"net"
	"testing"
)

// CoordinatorAddress reserves a coordinator's ports on loopback until the test ends. They are below those that
// the system hands out, so that they are still free after a restart.
func CoordinatorAddress(t testing.TB) string {
	for {
		// Holding the last port of four keeps other tests off the first three, even those of other processes.
		port := 10000 + 4*rand.IntN(5000)
		lock, err := listen(port + 3)
		if err != nil {
			continue
		}
		t.Cleanup(func() { lock.Close() })
		if isFree(port) && isFree(port+1) && isFree(port+2) {
			return fmt.Sprint("127.0.0.1:", port)
		}
	}
}

func listen(port int) (net.Listener, error) { return net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)) }

func isFree(port int) bool {
	listener, err := listen(port)
	if err == nil {
		listener.Close()
	}
	return err == nil
}

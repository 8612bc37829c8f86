package link

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestARestartLeavesTheKernelWithTheKindItHad(t *testing.T) {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	conn := testkit.Must(net.Dial("tcp", listener.Addr().String()))
	defer conn.Close()
	inKernel := func() (name string) {
		control(conn, func(fd int) { name = testkit.Must(unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION)) })
		return name
	}
	c, now := tune(conn), time.Now()
	for _, change := range []func(){func() {}, func() { c.use(false) }, func() { c.use(true) }} {
		change()
		before := inKernel()
		now = now.Add(2 * restartEvery)
		c.restart(now)
		if after := inKernel(); after != before || (c.reno && after != "reno") {
			t.Errorf("it had %s and has %s, and believes %+v", before, after, c)
		}
	}
}

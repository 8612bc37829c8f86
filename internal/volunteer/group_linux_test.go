package volunteer

import (
	"net"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestAWorkerWithItsOwnSessionEndsWithItsScript(t *testing.T) {
	listener := testkit.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()
	const launcher = `import socket, subprocess, sys
line = socket.create_connection(("127.0.0.1", sys.argv[1]))
subprocess.Popen("cat", stdin=line, stdout=line, stderr=line, start_new_session=True)`
	port := strconv.Itoa(listener.Addr().(*net.TCPAddr).Port)
	testkit.Check(t, Script{Command: []string{"python3", "-c", launcher, port}, Env: os.Environ(), Output: t.Output()}.Run(t.Context()))
	line := testkit.Must(listener.Accept())
	defer line.Close() // this ends the worker
	testkit.Check(t, line.SetDeadline(time.Now().Add(testkit.Patience)))
	_, _ = line.Write([]byte{1})
	if n, _ := line.Read(make([]byte, 1)); n > 0 {
		t.Error("the worker still answers")
	}
}

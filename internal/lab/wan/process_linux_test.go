package wan

import (
	"net"
	"syscall"
	"testing"
	"time"
)

func TestStalledRelayOwnsUpToEveryPacket(t *testing.T) {
	const packets = 10_000 // more than the device can queue
	n := start(t, Config{
		Hosts: []Host{{Reachable: true}, {Reachable: true}},
		Delay: func(int, int) time.Duration { return 100 * time.Millisecond },
	})
	var conn net.PacketConn
	must(0, n.PowerOn(1))(t)
	must(0, n.Do(0, func() (err error) {
		conn, err = net.ListenPacket("udp4", ":0")
		return err
	}))(t)
	defer func() { _ = conn.Close() }()

	must(0, n.process.Process.Signal(syscall.SIGSTOP))(t)
	must(syscall.Wait4(n.process.Process.Pid, nil, syscall.WUNTRACED, nil))(t)
	for range packets {
		_, _ = conn.WriteTo([]byte{0}, &net.UDPAddr{IP: n.Addr(1).AsSlice(), Port: 9})
	}
	time.Sleep(10 * time.Millisecond)
	must(0, n.process.Process.Signal(syscall.SIGCONT))(t)

	for deadline := time.Now().Add(patience); n.Lateness().Late < packets; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("of %d packets held up or lost, it counted %+v", packets, n.Lateness())
		}
	}
}

func TestDeadRelayIsReported(t *testing.T) {
	n, err := Start(pair())
	if err != nil {
		t.Skip(err)
	}
	must(0, n.process.Process.Kill())(t)
	if n.Close() == nil || n.Lateness().Percent() <= 1 {
		t.Error("the run would have passed for a good one")
	}
}

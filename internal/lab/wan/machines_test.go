package wan

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// twoMachines starts a network of two hosts, one on each. Its tunnels go by way of detour.
func twoMachines(t testing.TB, c Config, detour func(address string) string) (first, second *Network) {
	t.Helper()
	c.Hosts[1].Machine = 1
	addresses := [2]string{testkit.CoordinatorAddress(t), testkit.CoordinatorAddress(t)}
	other := c
	c.Machines = []string{addresses[0], detour(addresses[1])}
	other.Machine, other.Machines = 1, []string{detour(addresses[0]), addresses[1]}
	started := make(chan error, 1)
	go func() {
		time.Sleep(silence) // so that the two clocks differ
		var err error
		second, err = Start(other)
		started <- err
	}()
	first = start(t, c)
	err := <-started
	return first, adopt(t, second, err)
}

func direct(address string) string { return address }

// slowly returns a detour that holds everything for at least 20 ms.
func slowly(t *testing.T) func(string) string {
	return func(address string) string {
		l := must(net.Listen("tcp", "127.0.0.1:0"))(t)
		t.Cleanup(func() { _ = l.Close() })
		go func() {
			for in, err := l.Accept(); err == nil; in, err = l.Accept() {
				if out, err := net.Dial("tcp", address); err == nil {
					_, _ = io.Copy(slowWriter{out}, in)
					_ = out.Close()
				}
				_ = in.Close()
			}
		}()
		return l.Addr().String()
	}
}

type slowWriter struct{ io.Writer }

func (w slowWriter) Write(b []byte) (int, error) {
	time.Sleep(20 * time.Millisecond)
	return w.Writer.Write(b)
}

func TestTunnelSlowerThanThePathIsLate(t *testing.T) {
	first, second := twoMachines(t, pair(), slowly(t))
	connect(t, first, 0, listen(t, second, 1))
	if l := second.Lateness(); l.Percent() <= 1 {
		t.Errorf("20 ms on a path without delay went unnoticed: %+v", l)
	}
}

// BenchmarkTunnel shows the round trip of a 20 ms path between two machines, then what one flow gets of 700 Mbit/s.
func BenchmarkTunnel(b *testing.B) {
	host := Host{UpMbit: 700, DownMbit: 700, Reachable: true}
	c := Config{Hosts: []Host{host, host}, Delay: func(int, int) time.Duration { return 10 * time.Millisecond }}
	first, second := twoMachines(b, c, direct)
	near, far := connect(b, first, 0, listen(b, second, 1))
	const pings = 50
	began := time.Now()
	for range pings {
		expectIntact(b, near, far, 1)
		expectIntact(b, far, near, 1)
	}
	roundTrip := time.Since(began) / pings

	go func() { _, _ = io.Copy(io.Discard, far) }()
	block := make([]byte, 1e6)
	for b.Loop() {
		must(near.Write(block))(b)
	}
	l := second.Lateness()
	b.ReportMetric(roundTrip.Seconds()*1e3, "round-trip-ms")
	b.ReportMetric(float64(b.N)*8/b.Elapsed().Seconds(), "Mbit/s")
	b.ReportMetric(100*float64(l.Late)/float64(l.Packets), "%late")
}

func TestTwoMachines(t *testing.T) {
	c := pair()
	c.Delay = func(int, int) time.Duration { return 20 * time.Millisecond }
	first, second := twoMachines(t, c, direct)
	a, b := connect(t, first, 0, listen(t, second, 1))
	for _, way := range [][2]net.Conn{{a, b}, {b, a}} {
		began := time.Now()
		expectIntact(t, way[0], way[1], 1)
		if took := time.Since(began); took < 10*time.Millisecond {
			t.Errorf("a 20 ms path took %v", took)
		}
		expectIntact(t, way[0], way[1], 2e6)
	}
	if err := first.Do(1, func() error { return nil }); err == nil {
		t.Error("a host ran on the wrong machine")
	}
}

package wan

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"
)

const (
	patience = 30 * time.Second       // for what must happen
	silence  = 300 * time.Millisecond // for what must not
)

func must[T any](v T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return v
	}
}

func start(t testing.TB, c Config) *Network {
	t.Helper()
	n, err := Start(c)
	return adopt(t, n, err)
}

func adopt(t testing.TB, n *Network, err error) *Network {
	t.Helper()
	if errors.Is(err, ErrUnavailable) {
		t.Skip(err)
	}
	must(n, err)(t)
	t.Cleanup(func() {
		if err := n.Close(); err != nil {
			t.Error(err)
		}
	})
	return n
}

func pair() Config {
	return Config{Hosts: []Host{
		{Name: "a", UpMbit: 500, DownMbit: 500, Reachable: true},
		{Name: "b", UpMbit: 500, DownMbit: 50, Reachable: true},
	}}
}

func listen(t testing.TB, n *Network, host int) net.Listener {
	t.Helper()
	var l net.Listener
	err := n.Do(host, func() (err error) {
		l, err = net.Listen("tcp4", n.Addr(host).String()+":0")
		return err
	})
	must(l, err)(t)
	t.Cleanup(func() { _ = l.Close() })
	return l
}

func dial(n *Network, host int, l net.Listener, timeout time.Duration) (conn net.Conn, err error) {
	err = n.Do(host, func() error {
		conn, err = net.DialTimeout("tcp4", l.Addr().String(), timeout)
		return err
	})
	return conn, err
}

func connect(t testing.TB, n *Network, host int, l net.Listener) (near, far net.Conn) {
	t.Helper()
	near = must(dial(n, host, l, patience))(t)
	far = must(l.Accept())(t)
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	return near, far
}

func expectIntact(t testing.TB, from, to net.Conn, size int) {
	t.Helper()
	sent, got := make([]byte, size), make([]byte, size)
	_, _ = rand.Read(sent)
	go func() { _, _ = from.Write(sent) }()
	_ = to.SetReadDeadline(time.Now().Add(patience))
	must(io.ReadFull(to, got))(t)
	if !bytes.Equal(sent, got) {
		t.Fatal("the bytes changed on the way")
	}
}

func expectSilence(t *testing.T, conn net.Conn) {
	t.Helper()
	_ = conn.SetReadDeadline(time.Now().Add(silence))
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("heard something (error: %v)", err)
	}
}

func TestBytesSurviveSplittingAndLoss(t *testing.T) {
	c := pair()
	c.LossPercent = 0.5
	n := start(t, c)
	a, b := connect(t, n, 0, listen(t, n, 1))
	expectIntact(t, a, b, 3e6)
	expectIntact(t, b, a, 3e6)
	if sent, packets := n.Usage(0).SentBytes, n.Lateness().Packets; sent < 3_000_000*1500/1448 || packets < 6_000_000/1448 {
		t.Errorf("counted only %d bytes and %d packets", sent, packets)
	}
}

func TestNATAdmitsOnlyReplies(t *testing.T) {
	c := pair()
	c.Hosts[0].Reachable = false
	n := start(t, c)
	a, b := connect(t, n, 0, listen(t, n, 1))
	expectIntact(t, b, a, 1000)
	var timeout net.Error
	if _, err := dial(n, 1, listen(t, n, 0), silence); !errors.As(err, &timeout) || !timeout.Timeout() {
		t.Fatalf("dialling in gave %v, want a timeout", err)
	}
}

func TestARenumberedHostIsKnownOnlyByItsNewAddress(t *testing.T) {
	n := start(t, pair())
	open := listen(t, n, 0)
	a, b := connect(t, n, 1, open)
	n.Renumber(0)
	must(a.Write([]byte{1}))(t)
	expectSilence(t, b)

	near, far := connect(t, n, 0, listen(t, n, 1))
	expectIntact(t, far, near, 100_000)
	seen := far.RemoteAddr().(*net.TCPAddr).IP
	if seen.Equal(n.Addr(0).AsSlice()) {
		t.Fatalf("it still calls from %v", seen)
	}
	if err := n.Do(1, func() error {
		conn, err := net.DialTCP("tcp4", nil, &net.TCPAddr{IP: seen, Port: open.Addr().(*net.TCPAddr).Port})
		if err == nil {
			err = conn.Close()
		}
		return err
	}); err != nil {
		t.Errorf("its port is not open at the new address: %v", err)
	}
}

func TestCutLastsUntilEveryHeal(t *testing.T) {
	n := start(t, pair())
	a, b := connect(t, n, 0, listen(t, n, 1))
	healFirst, healSecond := n.Cut([]int{0}, []int{1}, true), n.Cut([]int{1}, []int{0}, false)
	healSecond()
	healSecond()
	expectIntact(t, b, a, 1)
	must(a.Write([]byte{1}))(t)
	expectSilence(t, b)
	healFirst()
	_ = b.SetReadDeadline(time.Now().Add(patience))
	must(b.Read(make([]byte, 1)))(t)
}

func TestPowerOffSaysNoGoodbye(t *testing.T) {
	n := start(t, pair())
	l := listen(t, n, 1)
	a, b := connect(t, n, 0, l)
	n.PowerOff(0)
	_ = a.Close()
	if err := n.Do(0, func() error { return nil }); err == nil {
		t.Error("a host ran while off")
	}
	must(0, n.PowerOn(0))(t)
	expectSilence(t, b)

	again, accepted := connect(t, n, 0, l)
	expectIntact(t, again, accepted, 1000)
	// Only when spoken to does the new kernel say that it knows no such connection.
	must(b.Write([]byte{1}))(t)
	_ = b.SetReadDeadline(time.Now().Add(patience))
	if _, err := b.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the old connection gave %v, want a reset", err)
	}
}

func TestProcessRunsOnItsHost(t *testing.T) {
	n := start(t, pair())
	var out strings.Builder
	cmd := exec.Command("cat", "/proc/self/net/fib_trie")
	cmd.Stdout = &out
	must(0, errors.Join(n.Start(1, cmd), cmd.Wait()))(t)
	if s := out.String(); !strings.Contains(s, n.Addr(1).String()) || !strings.Contains(s, "127.0.0.1") {
		t.Errorf("the process has these addresses:\n%s", s)
	}
}

func TestImpossibleConfigsAreRefused(t *testing.T) {
	for want, spoil := range map[string]func(*Config){
		"hosts":             func(c *Config) { c.Hosts = nil },
		"MTU":               func(c *Config) { c.MTU = 100 },
		"loss":              func(c *Config) { c.LossPercent = 101 },
		"index":             func(c *Config) { c.Machine = 1 },
		"on a machine":      func(c *Config) { c.Hosts[0].Machine = 1 },
		"declare that link": func(c *Config) { c.Hosts[0].SharedLink = "campus" },
		"spans machines": func(c *Config) {
			c.Machines, c.SharedLinks = []string{"a:1", "b:1"}, map[string]SharedLink{"campus": {}}
			c.Hosts = []Host{{SharedLink: "campus"}, {SharedLink: "campus", Machine: 1}}
		},
	} {
		c := pair()
		spoil(&c)
		if _, err := Start(c); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error about %q", err, want)
		}
	}
}

package backlog

import (
	"fmt"
	"net"
	"net/netip"
	"testing"
	"time"
)

type visitor struct {
	net.Conn
	from   string
	closed bool
}

func (v *visitor) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr(v.from), 1))
}

func (v *visitor) Close() error {
	v.closed = true
	return nil
}

func TestAFloodFromOneHomeKeepsNobodyElseOut(t *testing.T) {
	l, now := New(8), time.Now()
	var flood []*visitor
	pour := func() {
		for range 100 {
			flood = append(flood, &visitor{from: fmt.Sprintf("2001:db8::%x", len(flood))})
			l.Enter(now, flood[len(flood)-1])
		}
	}
	pour()
	honest := &visitor{from: "192.0.2.1"}
	l.Enter(now, honest)
	pour()
	now = now.Add(time.Hour)
	pour()
	open := 0
	for _, v := range flood {
		if !v.closed {
			open++
		}
	}
	if honest.closed || open != 7 {
		t.Errorf("the honest one was closed: %v; %d of the flood are open", honest.closed, open)
	}
}

func TestAStampedeLetsHandshakesFinish(t *testing.T) {
	l, now := New(2), time.Now()
	first, second := &visitor{from: "192.0.2.1"}, &visitor{from: "192.0.2.2"}
	l.Enter(now, first)
	l.Enter(now.Add(grace/2), second)
	if l.Enter(now.Add(grace/2), &visitor{from: "192.0.2.3"}) || first.closed {
		t.Error("a newcomer cut a handshake short")
	}
	if !l.Enter(now.Add(grace), &visitor{from: "192.0.2.3"}) || !first.closed || second.closed {
		t.Error("the one that had lingered did not give way")
	}
	l.Leave(first)
	l.Leave(second)
	l.Leave(second)
	if l.room != 1 {
		t.Errorf("there is room for %d", l.room)
	}
}

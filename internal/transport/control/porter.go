package control

import (
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/credentials"

	"github.com/commonweal/swarmweave/internal/transport/backlog"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// A porter does the server's handshakes, and keeps count of who is in.
type porter struct {
	credentials.TransportCredentials
	own   *identity.Credentials
	lobby *backlog.Backlog

	mu      sync.Mutex
	callers map[identity.ID]*Caller
}

func (p *porter) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	if !p.lobby.Enter(time.Now(), raw) {
		return nil, nil, errors.New("too many strangers")
	}
	conn, info, err := p.TransportCredentials.ServerHandshake(raw)
	var who identity.Party
	if err == nil {
		who, err = p.own.Who(info.(credentials.TLSInfo).State)
	}
	if err != nil {
		p.lobby.Leave(raw)
		return nil, nil, err
	}
	if who.Role == identity.Stranger {
		time.AfterFunc(strangerStays, func() { raw.Close() })
		return visit{conn, io.LimitReader(conn, mostStrangerBytes), func() { p.lobby.Leave(raw) }}, pass{newCaller(who), raw}, nil
	}
	p.lobby.Leave(raw)
	return visit{conn, conn, func() { p.release(who.ID, raw) }}, pass{p.admit(who, raw), raw}, nil
}

func newCaller(who identity.Party) *Caller {
	return &Caller{Party: who, callRate: rate.NewLimiter(callsPerS, callsPerS), reportRate: rate.NewLimiter(reportBytesPerS, reportBytesPerS)}
}

// admit makes room by closing the key's oldest connection, which after a sleep or a change of address is dead.
func (p *porter) admit(who identity.Party, conn net.Conn) *Caller {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.callers[who.ID] == nil {
		p.callers[who.ID] = newCaller(who)
	}
	c := p.callers[who.ID]
	if c.conns = append(c.conns, conn); len(c.conns) > mostConnections {
		c.conns[0].Close()
		c.conns = c.conns[1:]
	}
	return c
}

func (p *porter) release(id identity.ID, conn net.Conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if c := p.callers[id]; c != nil {
		if c.conns = slices.DeleteFunc(c.conns, func(other net.Conn) bool { return other == conn }); len(c.conns) == 0 {
			delete(p.callers, id)
		}
	}
}

// A visit is a connection that tells when it ends.
type visit struct {
	net.Conn
	reader io.Reader
	ended  func()
}

func (v visit) Read(b []byte) (int, error) { return v.reader.Read(b) }

func (v visit) Close() error {
	defer v.ended()
	return v.Conn.Close()
}

package control

import (
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/credentials"

	"github.com/commonweal/swarmweave/internal/transport/backlog"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/switchboard"
)

// A porter does the server's handshakes, and keeps count of who is in.
type porter struct {
	credentials.TransportCredentials
	own        *identity.Credentials
	lobby      *backlog.Backlog
	colleagues *colleagues
	board      *switchboard.Board

	mu      sync.Mutex
	callers map[identity.ID]*Caller
	barred  map[identity.ID]bool
}

func (p *porter) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	if !p.lobby.Enter(time.Now(), raw) {
		return nil, nil, errors.New("too many strangers")
	}
	rationed := backlog.Ration(raw)
	polite := &backlog.Polite{Conn: rationed}
	conn, info, err := p.TransportCredentials.ServerHandshake(polite)
	polite.Leave()
	var who identity.Party
	if err == nil {
		who, err = p.own.Who(info.(credentials.TLSInfo).State)
	}
	if err != nil {
		p.lobby.Leave(raw)
		return nil, nil, err
	}
	if info.(credentials.TLSInfo).State.NegotiatedProtocol == switchboard.Protocol {
		return nil, nil, p.putThrough(who, conn, raw)
	}
	caller, admitted := p.admit(who, raw)
	if !admitted {
		rationed.Add(strangerBytes)
		time.AfterFunc(strangerStays, func() { raw.Close() })
		return visit{conn, func() { p.lobby.Leave(raw) }}, pass{caller, raw}, nil
	}
	rationed.Trust()
	p.lobby.Leave(raw)
	conn = visit{conn, func() { p.release(caller, raw) }}
	if who.Role == identity.Coordinator {
		p.colleagues.take(conn, pass{caller, raw})
		return nil, nil, credentials.ErrConnDispatched
	}
	return conn, pass{caller, raw}, nil
}

// putThrough leaves a connection in the lobby until the switchboard has read its request.
func (p *porter) putThrough(who identity.Party, conn, raw net.Conn) error {
	defer p.lobby.Leave(raw)
	p.mu.Lock()
	isBarred := p.barred[who.ID]
	p.mu.Unlock()
	if p.board == nil || who.Role != identity.Peer || isBarred {
		return errors.New("the switchboard is for the run's peers")
	}
	p.board.Take(who.ID, conn, raw)
	return credentials.ErrConnDispatched
}

func newCaller(who identity.Party) *Caller {
	return &Caller{
		Party: who, callRate: rate.NewLimiter(callsPerS, callsPerS), dialRate: rate.NewLimiter(rate.Every(time.Minute/dialsPerMinute), dialsPerMinute),
		reportRate: rate.NewLimiter(bytesPerS, bytesPerS), requestRate: rate.NewLimiter(bytesPerS, bytesPerS),
	}
}

// admit leaves strangers and revoked keys in the lobby. For any other it makes room by closing the key's oldest
// connection, which after a sleep or a change of address is dead.
func (p *porter) admit(who identity.Party, conn net.Conn) (c *Caller, admitted bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if who.Role == identity.Stranger || p.barred[who.ID] {
		c = newCaller(who)
		c.revoked = p.barred[who.ID]
		return c, false
	}
	if p.callers[who.ID] == nil {
		p.callers[who.ID] = newCaller(who)
	}
	c = p.callers[who.ID]
	c.conns = append(c.conns, conn)
	if len(c.conns) > mostConnections {
		c.conns[0].Close()
		c.conns = c.conns[1:]
	}
	return c, true
}

// release keeps a key's limits beyond its last connection, or dialling again would renew them.
func (p *porter) release(c *Caller, conn net.Conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	c.conns = slices.DeleteFunc(c.conns, func(other net.Conn) bool { return other == conn })
	if c.forget == nil {
		c.forget = time.AfterFunc(limitsLast, func() {
			p.mu.Lock()
			defer p.mu.Unlock()
			if len(c.conns) == 0 && p.callers[c.ID] == c {
				delete(p.callers, c.ID)
			}
		})
	}
	c.forget.Reset(limitsLast)
}

func (p *porter) bar(id identity.ID) {
	if p.board != nil {
		p.board.Bar(id)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.barred[id] = true
	if p.callers[id] != nil {
		for _, conn := range p.callers[id].conns {
			conn.Close()
		}
	}
}

// A visit is a connection that tells when it ends.
type visit struct {
	net.Conn
	ended func()
}

func (v visit) Read(b []byte) (int, error) {
	n, err := v.Conn.Read(b)
	if errors.Is(err, backlog.ErrTalkative) {
		time.Sleep(HeartbeatEvery) // so that a revoked peer whose first report is large still reads its refusal
	}
	return n, err
}

func (v visit) Close() error {
	defer v.ended()
	return v.Conn.Close()
}

package switchboard

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-reuseport"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/backlog"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/link"
)

// A request takes a dial, a handshake and the callee's ring.
const requestTimeout = ringsFor + 2*time.Second

// A Phone is a peer's end.
type Phone struct {
	Credentials *identity.Credentials
	// Source is as for link.Dial.
	Source net.IP
	// Boards lists the coordinators that are up.
	Boards func() []string

	canMeet, cannotMeet atomic.Bool // by the last trial, if there has been one
}

// Relay returns a connection to a peer through a coordinator.
func (p *Phone) Relay(ctx context.Context, to uint64) (net.Conn, error) {
	conn, _, err := p.ask(ctx, p.anyBoard(), request{askRelay, to}, link.Dial, true)
	return conn, err
}

// Meet returns a direct connection to a peer that is behind a router which allows that.
func (p *Phone) Meet(ctx context.Context, to uint64) (net.Conn, error) {
	if p.cannotMeet.Load() {
		return nil, errNotMet
	}
	return p.meet(ctx, p.anyBoard(), request{askMeet, to})
}

// Answer returns the connection for which a coordinator has rung.
func (p *Phone) Answer(ctx context.Context, board string, ring *pb.Ring) (net.Conn, error) {
	if !ring.ToMeet {
		conn, _, err := p.ask(ctx, board, request{askAnswer, ring.Number}, link.Dial, false)
		return conn, err
	}
	if !p.canMeet.Load() {
		return nil, errNotMet
	}
	return p.meet(ctx, board, request{askAnswer, ring.Number})
}

// TryMeeting finds out whether other peers can meet this one.
func (p *Phone) TryMeeting(ctx context.Context) bool {
	conn, err := p.meet(ctx, p.anyBoard(), request{Kind: askTrial})
	if err == nil {
		conn.Close()
	}
	if ctx.Err() == nil {
		p.canMeet.Store(err == nil)
		p.cannotMeet.Store(err != nil)
	}
	return err == nil
}

// anyBoard spreads the load, and gives a call that has failed another chance at its next try.
func (p *Phone) anyBoard() string {
	if boards := p.Boards(); len(boards) > 0 {
		return boards[rand.N(len(boards))]
	}
	return ""
}

type dialer func(ctx context.Context, source net.IP, address string) (net.Conn, error)

// ask returns the bare connection. A callee whose bytes are passed on gets no place, as TLS might read on into them.
func (p *Phone) ask(ctx context.Context, board string, asked request, dial dialer, wantsPlace bool) (net.Conn, netip.AddrPort, error) {
	if board == "" {
		return nil, netip.AddrPort{}, errors.New("no coordinator is up")
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	conn, err := dial(ctx, p.Source, board)
	if err != nil {
		return nil, netip.AddrPort{}, err
	}
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	config := p.Credentials.DialCoordinator()
	config.NextProtos = []string{Protocol}
	secure := tls.Client(backlog.Ration(conn), config)
	var told place
	if err = write(secure, asked); err == nil && wantsPlace {
		err = read(secure, &told)
	}
	if !stop() || err != nil {
		conn.Close()
		return nil, netip.AddrPort{}, errors.Join(err, ctx.Err())
	}
	return conn, told.addrPort(), nil
}

// meet dials the other end from the port that the board has just seen. It listens there too, for a router that lets the other end in first.
func (p *Phone) meet(ctx context.Context, board string, asked request) (net.Conn, error) {
	toBoard, other, err := p.ask(ctx, board, asked, link.DialToShare, true)
	if err != nil {
		return nil, err
	}
	defer toBoard.Close()
	own := addrPortOf(toBoard.LocalAddr())
	if asked.Kind == askTrial { // a coordinator may not know its own outside address
		other = netip.AddrPortFrom(addrPortOf(toBoard.RemoteAddr()).Addr(), other.Port())
	}
	ctx, cancel := context.WithTimeout(ctx, meetWithin)
	defer cancel()
	accepted := make(chan net.Conn, 1)
	go func() {
		defer close(accepted)
		if conn := acceptFrom(ctx, own, other); conn != nil {
			accepted <- conn
			cancel()
		}
	}()
	conn, err := dialUntilMet(ctx, own, other)
	cancel()
	if incoming := <-accepted; incoming != nil { // the same two ports cannot have both
		return incoming, nil
	}
	return conn, err
}

func acceptFrom(ctx context.Context, own, other netip.AddrPort) net.Conn {
	listener, err := reuseport.Listen("tcp", own.String())
	if err != nil {
		return nil
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for {
		conn, err := listener.Accept()
		if err != nil {
			return nil
		}
		if addrPortOf(conn.RemoteAddr()) == other {
			return conn
		}
		conn.Close()
	}
}

package switchboard

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/openfiles"
	"github.com/commonweal/swarmweave/internal/transport/link"
)

const (
	// What one key may ask for. An honest one calls each peer of its group once, or once for each lane.
	mostCallsOfPair, mostCallsOfKey = 10, 1024
	callsPerS, callsAtOnce          = 20, 256
	mostCalls                       = 1 << 14

	// Lanes ping every few seconds.
	idleAfter = 15 * time.Second
	// Pairs take turns of this size. What waits in the kernel delays a pair's pings too, so that is kept short as well.
	turnBytes, queueBytes = 8 << 10, 256 << 10
)

// A Board is a coordinator's end.
type Board struct {
	ctx   context.Context
	ring  func(callee uint64, ring *pb.Ring) (isHere bool)
	limit *rate.Limiter // of the bytes that it passes on

	mu      sync.Mutex
	room    uint64 // for more calls
	callers map[uint64]*caller
	ringing map[uint64]ringing // by the ring's number
}

type caller struct {
	ctx    context.Context // ends if it is revoked
	bar    context.CancelFunc
	rate   *rate.Limiter
	calls  int
	callee map[uint64]int // how many of them are to each
	turn   sync.Mutex     // so that a key with many calls has no larger share of the limit
}

type ringing struct {
	callee   uint64
	answered chan end
}

// An end is a peer's connection to the board, with its TLS and without.
type end struct{ secure, raw net.Conn }

// NewBoard passes on so many bytes a second in all, until ctx ends. With 0 it connects nobody.
func NewBoard(ctx context.Context, bytesPerS float64, ring func(callee uint64, ring *pb.Ring) (isHere bool)) *Board {
	const burstS = 0.05
	b := &Board{
		ctx: ctx, ring: ring, limit: rate.NewLimiter(rate.Limit(bytesPerS), max(turnBytes, int(min(burstS*bytesPerS, 1e9)))),
		callers: map[uint64]*caller{}, ringing: map[uint64]ringing{},
	}
	if bytesPerS > 0 {
		b.room = min(mostCalls, openfiles.Limit()/4) // half of the descriptors stay with the ledger and the lines
	}
	return b
}

// Take reads the request of a peer that has shaken hands, and serves it in the background.
func (b *Board) Take(id uint64, secure, raw net.Conn) {
	var asked request
	switch err := read(secure, &asked); {
	case err == nil && asked.Kind == askAnswer && b.answer(id, asked.Number, end{secure, raw}):
	case err == nil && asked.Kind != askAnswer && b.begin(id, asked.Number):
		go func() {
			defer b.finish(id, asked.Number)
			defer raw.Close()
			b.serve(id, asked, end{secure, raw})
		}()
	default:
		raw.Close()
	}
}

// Bar ends a revoked key's calls.
func (b *Board) Bar(id uint64) { b.caller(id).bar() }

func (b *Board) caller(id uint64) *caller {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.callers[id] == nil {
		c := &caller{rate: rate.NewLimiter(callsPerS, callsAtOnce), callee: map[uint64]int{}}
		c.ctx, c.bar = context.WithCancel(b.ctx)
		b.callers[id] = c
	}
	return b.callers[id]
}

func (b *Board) begin(id, callee uint64) bool {
	c := b.caller(id)
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.room == 0 || c.calls >= mostCallsOfKey || c.callee[callee] >= mostCallsOfPair || !c.rate.Allow() {
		return false
	}
	b.room, c.calls, c.callee[callee] = b.room-1, c.calls+1, c.callee[callee]+1
	return true
}

func (b *Board) finish(id, callee uint64) {
	c := b.caller(id)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.room, c.calls, c.callee[callee] = b.room+1, c.calls-1, c.callee[callee]-1
	if c.callee[callee] == 0 {
		delete(c.callee, callee)
	}
}

func (b *Board) serve(id uint64, asked request, near end) {
	c := b.caller(id)
	if asked.Kind == askTrial {
		tryMeeting(c.ctx, near)
		return
	}
	far, ok := b.summon(c.ctx, asked.Number, asked.Kind == askMeet)
	if !ok {
		return
	}
	defer far.raw.Close()
	if asked.Kind == askMeet {
		introduce(c.ctx, near, far)
	} else if write(near.secure, place{}) == nil {
		b.splice(c, near.raw, far.raw)
	}
}

// summon rings a peer, and waits for it to dial in.
func (b *Board) summon(ctx context.Context, callee uint64, toMeet bool) (far end, ok bool) {
	number, answered := rand.Uint64(), make(chan end, 1)
	b.mu.Lock()
	b.ringing[number] = ringing{callee, answered}
	b.mu.Unlock()
	if b.ring(callee, &pb.Ring{Number: number, ToMeet: toMeet}) {
		select {
		case far = <-answered:
			return far, true
		case <-ctx.Done():
		case <-time.After(ringsFor):
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.ringing, number)
	if len(answered) > 0 {
		(<-answered).raw.Close()
	}
	return far, false
}

func (b *Board) answer(id, number uint64, far end) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	r, rings := b.ringing[number]
	if !rings || r.callee != id {
		return false
	}
	delete(b.ringing, number)
	r.answered <- far
	return true
}

// introduce names no address but the ones from which the two have just called, and an inside one to no outsider.
// The call counts against its key for as long as they may be dialling.
func introduce(ctx context.Context, near, far end) {
	nearAt, farAt := addrPortOf(near.raw.RemoteAddr()), addrPortOf(far.raw.RemoteAddr())
	if link.IsInside(nearAt.Addr()) == link.IsInside(farAt.Addr()) && write(near.secure, placeOf(farAt)) == nil && write(far.secure, placeOf(nearAt)) == nil {
		select {
		case <-ctx.Done():
		case <-time.After(meetWithin):
		}
	}
}

// tryMeeting plays the other peer, from a port to which this one has never sent. It does not listen there, so they meet
// only if the peer's router gives that connection the same outside port as the one to the board.
func tryMeeting(ctx context.Context, near end) {
	listener, err := net.Listen("tcp", netip.AddrPortFrom(addrPortOf(near.raw.LocalAddr()).Addr(), 0).String())
	if err != nil {
		return
	}
	free := addrPortOf(listener.Addr())
	listener.Close()
	if write(near.secure, placeOf(free)) != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, meetWithin)
	defer cancel()
	if conn, err := dialUntilMet(ctx, free, addrPortOf(near.raw.RemoteAddr())); err == nil {
		conn.Close()
	}
}

// splice passes bytes both ways until either end hangs up.
func (b *Board) splice(c *caller, near, far net.Conn) {
	ctx, hangUp := context.WithCancel(c.ctx)
	defer hangUp()
	idle := time.AfterFunc(idleAfter, hangUp)
	defer idle.Stop()
	pour := func(to, from net.Conn) {
		defer hangUp()
		if tcp, ok := from.(*net.TCPConn); ok {
			_ = tcp.SetReadBuffer(queueBytes) // or else it is larger
		}
		for buffer := make([]byte, turnBytes); ; idle.Reset(idleAfter) {
			n, err := from.Read(buffer)
			if err != nil || b.awaitTurn(ctx, c, n) != nil {
				return
			}
			if _, err := to.Write(buffer[:n]); err != nil {
				return
			}
		}
	}
	go pour(near, far)
	go pour(far, near)
	<-ctx.Done()
}

func (b *Board) awaitTurn(ctx context.Context, c *caller, bytes int) error {
	c.turn.Lock()
	defer c.turn.Unlock()
	return b.limit.WaitN(ctx, bytes)
}

package span

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"net/rpc/jsonrpc"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/rig"
	"github.com/commonweal/swarmweave/internal/lab/wait"
)

// An Obeyer is a rig, here or on another machine.
type Obeyer interface {
	Obey(context.Context, rig.Order) (rig.Statuses, error)
}

// An Outbox keeps a follower's events until the leader takes them.
type Outbox struct {
	filled  chan struct{}
	mu      sync.Mutex
	parcels []Parcel
}

// NewOutbox returns an empty one.
func NewOutbox() *Outbox { return &Outbox{filled: make(chan struct{}, 1)} }

// Record adds an event. It never waits for the leader.
func (o *Outbox) Record(event history.Event) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.parcels = append(o.parcels, Parcel{Event: event, Receipt: event.Receipt})
	select {
	case o.filled <- struct{}{}:
	default:
	}
}

// take waits a moment for the first event.
func (o *Outbox) take() []Parcel {
	select {
	case <-o.filled:
	case <-time.After(200 * time.Millisecond):
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	parcels := append([]Parcel{}, o.parcels...) // JSON-RPC takes null for a failure
	o.parcels = nil
	return parcels
}

// Follow obeys the leader until the run ends.
func (m Machines) Follow(ctx context.Context, fingerprint string, own Obeyer, outbox *Outbox) error {
	conn, err := m.dialLeader(ctx)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	f := &follower{ctx: ctx, hello: Hello{m.Index, fingerprint}, own: own, outbox: outbox}
	server := rpc.NewServer()
	if err := server.RegisterName("Follower", f); err != nil {
		return err
	}
	server.ServeCodec(jsonrpc.NewServerCodec(conn))
	if !f.dismissed.Load() {
		return errors.Join(ctx.Err(), errors.New("the run stopped early: the machine with --host-index 0 says why"))
	}
	return nil
}

func (m Machines) dialLeader(ctx context.Context) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(m.Hosts[0], strconv.Itoa(m.Port)))
		if err == nil {
			return conn, nil
		}
		if !wait.For(ctx, 200*time.Millisecond) {
			return nil, fmt.Errorf("reach the leader (start the same command with --host-index 0 on %s): %w", m.Hosts[0], err)
		}
	}
}

// A follower's methods are all that the leader can ask.
type follower struct {
	ctx       context.Context
	hello     Hello
	own       Obeyer
	outbox    *Outbox
	dismissed atomic.Bool
}

func (f *follower) Hello(_ Nothing, hello *Hello) error {
	*hello = f.hello
	return nil
}

func (f *follower) Now(_ Nothing, nowS *float64) error {
	*nowS = history.NowS()
	return nil
}

func (f *follower) Obey(order rig.Order, statuses *rig.Statuses) error {
	answer, err := f.own.Obey(f.ctx, order)
	if answer != nil {
		*statuses = answer
	}
	return err
}

func (f *follower) Events(_ Nothing, parcels *[]Parcel) error {
	*parcels = f.outbox.take()
	return nil
}

func (f *follower) Dismiss(Nothing, *Nothing) error {
	f.dismissed.Store(true)
	return nil
}

package control

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/link"
)

const (
	// SeekAfter this long without an order: reports go to the other coordinators too, in case one can relay them.
	SeekAfter = 1200 * time.Millisecond
	// RedialAfter this long without a heartbeat on a line.
	RedialAfter        = 4 * HeartbeatEvery
	redialPause        = 300 * time.Millisecond
	longestRedialPause = 5 * time.Second
	greetAgainAfter    = time.Second
)

// Lines are a peer's standing streams to all coordinators. Whichever of them comes to conduct can speak
// at once, so a failover costs no dialling.
type Lines struct {
	// Refused gets an error if a coordinator will not have this peer.
	Refused chan error
	// Told rings when News has something new.
	Told chan struct{}
	// Rings are the calls of other peers.
	Rings chan Ring

	ctx         context.Context
	source      net.IP
	credentials *identity.Credentials
	invited     []string
	obey        func(*pb.Order)
	running     *sync.WaitGroup
	// obeying keeps an order that one line has accepted from being overtaken by that of another.
	obeying sync.Mutex

	mu        sync.Mutex
	all       map[string]*line
	current   *line   // where the conductor's orders come from
	rank      pb.Rank // of the last order that was obeyed
	relayed   bool
	orderedAt time.Time
	news      News
	movedTo   string
}

type line struct {
	address string
	reports *Mailbox[pb.Report]
	hangUp  context.CancelFunc

	client       pb.CoordinatorClient // nil while the line is down
	conn         net.Conn
	roundTrip    time.Duration
	whereabouts  string
	coordinators []string // as it has last told
	greeted      uint64   // the epoch of the last hello
	heardAt      time.Time
	triedAt      time.Time
	greetedAt    time.Time
}

// NewLines dials the coordinators of an invite, and passes the conductor's orders to obey until ctx ends.
// The source is as for DialFrom.
func NewLines(ctx context.Context, running *sync.WaitGroup, source net.IP, credentials *identity.Credentials, invited []string, obey func(*pb.Order)) *Lines {
	l := &Lines{
		Refused: make(chan error, 1), Told: make(chan struct{}, 1), Rings: make(chan Ring, mostRings),
		ctx: ctx, source: source, credentials: credentials, invited: invited, obey: obey, running: running, all: map[string]*line{},
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.keep(invited)
	return l
}

// keep has a line to each of these coordinators and to those of the invite, and to no others.
func (l *Lines) keep(addresses []string) {
	for _, address := range addresses {
		if l.all[address] == nil {
			ctx, hangUp := context.WithCancel(l.ctx)
			line := &line{address: address, reports: NewMailbox(MergeReports), hangUp: hangUp}
			l.all[address] = line
			l.running.Go(func() { l.hold(ctx, line) })
		}
	}
	for address, line := range l.all {
		if !slices.Contains(addresses, address) && !slices.Contains(l.invited, address) {
			line.hangUp()
			delete(l.all, address)
		}
	}
}

// hold keeps one line up. While orders come on another, it tries more seldom the longer it has been down, or ten thousand
// peers would each dial a dead coordinator three times a second.
func (l *Lines) hold(ctx context.Context, line *line) {
	downSince := time.Now()
	for {
		if wasUp := l.lose(line, l.attend(ctx, line)); wasUp {
			downSince = time.Now()
		}
		retryAt := time.Now().Add(rand.N(1 + min(time.Since(downSince), longestRedialPause)))
		for waits := true; waits; waits = time.Now().Before(retryAt) && l.isServed() {
			select {
			case <-ctx.Done():
				return
			case <-time.After(redialPause):
			}
		}
	}
}

// isServed reports whether a conductor's orders come straight to this peer.
func (l *Lines) isServed() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.current != nil && l.current.client != nil && !l.relayed && time.Since(l.orderedAt) < SeekAfter
}

// lose marks a line as down, and passes on any reason that dialling again will not mend.
func (l *Lines) lose(line *line, err error) (wasUp bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	wasUp, line.client = line.client != nil, nil
	switch why := status.Convert(err); why.Code() {
	case codes.Unimplemented:
		if l.news.Mismatch == "" {
			l.news.Mismatch = fmt.Sprintf("%s: %s", line.address, why.Message())
			l.tell()
		}
	case codes.PermissionDenied, codes.FailedPrecondition:
		select {
		case l.Refused <- fmt.Errorf("the coordinator at %s refuses this peer: %s", line.address, why.Message()):
		default:
		}
	}
	return wasUp
}

// attend dials a line, and takes its orders until it breaks or goes quiet.
func (l *Lines) attend(ctx context.Context, line *line) error {
	conn, err := dialWatched(l.source, line.address, l.credentials.DialCoordinator(), func(conn net.Conn, took time.Duration) {
		l.mu.Lock()
		defer l.mu.Unlock()
		line.conn, line.roundTrip = conn, took
	}, inTurn())
	if err != nil {
		return err
	}
	defer conn.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.NewTimer(RedialAfter / 2)
	l.running.Go(func() {
		defer cancel()
		l.watch(ctx, line, watchdog)
	})

	client := pb.NewCoordinatorClient(conn)
	stream, err := client.Attend(metadata.AppendToOutgoingContext(ctx, shorthandHeader, "1"))
	if err != nil {
		return err
	}
	l.running.Go(func() { _ = line.reports.Drain(ctx, stream.Send) }) // Recv reports the same failure
	for shorthand := new(reader); ; {
		order, err := stream.Recv()
		if err == nil {
			err = shorthand.spellOut(order)
		}
		if err != nil {
			return err
		}
		watchdog.Reset(RedialAfter / 2)
		l.take(line, client, order)
	}
}

func (l *Lines) take(line *line, client pb.CoordinatorClient, order *pb.Order) {
	if order.Epoch != 0 {
		l.obeying.Lock()
		defer l.obeying.Unlock()
	}
	if l.accept(line, client, order) {
		l.obey(order)
	}
}

// watch returns when a line has gone quiet: its watchdog has fired twice, and not one packet has come in between.
// A coordinator that only repeats its packets waits for acknowledgements, as those in the queue of an uplink that has
// fallen. They need one trip through that queue, and a new line would need four.
func (l *Lines) watch(ctx context.Context, line *line, watchdog *time.Timer) {
	var firedAt time.Time
	for before := uint32(0); ; watchdog.Reset(RedialAfter / 2) {
		select {
		case <-ctx.Done():
			return
		case <-watchdog.C:
		}
		l.mu.Lock()
		packets, heardAt := link.PacketsIn(line.conn), line.heardAt
		l.mu.Unlock()
		if packets == before && firedAt.After(heardAt) {
			return
		}
		before, firedAt = packets, time.Now()
	}
}

// accept reports whether an order is a conductor's, and no later one has overtaken it.
func (l *Lines) accept(line *line, client pb.CoordinatorClient, order *pb.Order) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	line.client, line.heardAt = client, time.Now()
	l.note(line, order)
	if order.Epoch != 0 && !l.rank.Admit(order) {
		return false
	}
	if order.Epoch != 0 {
		l.current, l.relayed, l.orderedAt = line, order.Relayed, time.Now()
	}
	if len(order.Coordinators) > 0 {
		line.coordinators = order.Coordinators
	}
	// A coordinator tells of a change once, and may come to conduct only later.
	if len(line.coordinators) > 0 && (line == l.current || l.current == nil && len(order.Coordinators) > 0) && !slices.Equal(line.coordinators, l.news.Coordinators) {
		l.keep(line.coordinators)
		l.news.Coordinators = line.coordinators
		l.tell()
	}
	return order.Epoch != 0
}

// Send gives a report to the conductor, and to another coordinator while the way to it is in doubt.
//
// A hello with a schedule is large, and a new conductor gets one from every peer at once. So Send takes it out of
// the report unless the conductor has had time to answer the last, and then sends it only the way that orders come.
func (l *Lines) Send(report *pb.Report) {
	l.mu.Lock()
	defer l.mu.Unlock()
	seeking := l.relayed || time.Since(l.orderedAt) > SeekAfter
	if report.Hello.GetSchedule().GetExcerpt() != nil { // only a whole one is of use
		report.Hello.Schedule = nil
	} else if whole := report.Hello.GetSchedule(); whole != nil {
		report.Hello.Schedule = &pb.Schedule{Sealed: whole.Sealed}
	}
	if report.Hello.GetSchedule() != nil && l.current != nil {
		if c := l.current; c.greeted != l.rank.Epoch || time.Since(c.greetedAt) > greetAgainAfter {
			c.greeted, c.greetedAt, seeking = l.rank.Epoch, time.Now(), false
		} else {
			report.Hello = nil
		}
	}
	var other *line
	if seeking {
		other = l.longestUntried()
	}
	for _, line := range l.all {
		if l.current == nil || line == l.current || line == other {
			line.reports.Put(report)
			line.triedAt = time.Now()
		}
	}
}

// longestUntried takes the other lines that are up in turn. If ten thousand peers that have lost their conductor
// tried all at once, the next would be swamped before it began.
func (l *Lines) longestUntried() (longest *line) {
	for _, line := range l.all {
		if line != l.current && line.client != nil && (longest == nil || line.triedAt.Before(longest.triedAt)) {
			longest = line
		}
	}
	return longest
}

// Client returns a coordinator that is up, the conducting one if possible, or nil.
func (l *Lines) Client() pb.CoordinatorClient {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.current != nil && l.current.client != nil && time.Since(l.orderedAt) < SeekAfter {
		return l.current.client
	}
	for _, line := range l.all {
		if line.client != nil {
			return line.client
		}
	}
	return nil
}

// Clients returns all the coordinators that are up.
func (l *Lines) Clients() (clients []pb.CoordinatorClient) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, line := range l.all {
		if line.client != nil {
			clients = append(clients, line.client)
		}
	}
	return clients
}

// Up lists the coordinators that have been heard lately.
func (l *Lines) Up() (addresses []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for address, line := range l.all {
		if line.client != nil && time.Since(line.heardAt) < 2*HeartbeatEvery {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// LastOrderAt is when a conductor was last heard.
func (l *Lines) LastOrderAt() time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.orderedAt
}

// LastHeardAt is when any coordinator was, on a line that is still kept.
func (l *Lines) LastHeardAt() (at time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, line := range l.all {
		if line.heardAt.After(at) {
			at = line.heardAt
		}
	}
	return at
}

// RoundTripsUs has the shortest round trip to each coordinator.
func (l *Lines) RoundTripsUs() map[string]uint32 {
	l.mu.Lock()
	defer l.mu.Unlock()
	roundTrips := map[string]uint32{}
	for address, line := range l.all {
		if seen, ok := link.RoundTrip(line.conn); ok {
			line.roundTrip = min(line.roundTrip, seen)
		}
		if line.roundTrip > 0 {
			roundTrips[address] = uint32(line.roundTrip.Microseconds())
		}
	}
	return roundTrips
}

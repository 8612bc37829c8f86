package control

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/identity"
	"github.com/commonweal/swarmweave/internal/link"
	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// SeekAfter this long without an order: reports go to the other coordinators too, in case one can relay them.
	SeekAfter = 1200 * time.Millisecond
	// RedialAfter this long without a heartbeat on a line.
	RedialAfter = 4 * HeartbeatEvery
	// In a larger stage, only about this many peers show a new conductor their schedule.
	enoughWitnesses = 128
	greetAgainAfter = time.Second
)

// Lines are a peer's standing streams to all coordinators. Whichever of them comes to conduct can speak
// at once, so a failover costs no dialling.
type Lines struct {
	// Refused gets an error if a coordinator will not have this peer.
	Refused chan error
	// Told rings when News has something new.
	Told chan struct{}

	ctx         context.Context
	credentials *identity.Credentials
	invited     []string
	obey        func(*pb.Order)
	running     *sync.WaitGroup

	mu        sync.Mutex
	all       map[string]*line
	current   *line // where the conductor's orders come from
	epoch     uint64
	relayed   bool
	orderedAt time.Time
	news      News
	movedTo   string
}

// News is what any coordinator may tell a peer, whether or not it conducts.
type News struct {
	Coordinators []string
	Revoked      []identity.ID
	// Moves counts the times that a coordinator has seen the peer come back from another address.
	Moves int
	// BeyondNAT is a coordinator that sees the peer under another address than its own, or nil.
	BeyondNAT net.IP
	// Mismatch is set once a coordinator has said that it is too old for this peer.
	Mismatch string
	// HistoryLost is set once a conductor has said that the ledger lacks a step which this peer has seen.
	HistoryLost bool
}

type line struct {
	address string
	reports *Mailbox[pb.Report]
	hangUp  context.CancelFunc

	client      pb.CoordinatorClient // nil while the line is down
	conn        net.Conn
	roundTrip   time.Duration
	whereabouts string
	greeted     uint64 // the epoch of the last hello
	triedAt     time.Time
	greetedAt   time.Time
}

// NewLines dials the coordinators of an invite, and passes the conductor's orders to obey until ctx ends.
func NewLines(ctx context.Context, running *sync.WaitGroup, credentials *identity.Credentials, invited []string, obey func(*pb.Order)) *Lines {
	l := &Lines{Refused: make(chan error, 1), Told: make(chan struct{}, 1), ctx: ctx, credentials: credentials, invited: invited, obey: obey, running: running, all: map[string]*line{}}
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

// hold keeps one line up.
func (l *Lines) hold(ctx context.Context, line *line) {
	for {
		err := l.attend(ctx, line)
		l.mu.Lock()
		if line.client = nil; status.Code(err) == codes.Unimplemented && l.news.Mismatch == "" {
			l.news.Mismatch = fmt.Sprintf("%s: %s", line.address, status.Convert(err).Message())
			l.tell()
		}
		l.mu.Unlock()
		if code := status.Code(err); code == codes.PermissionDenied || code == codes.FailedPrecondition {
			select {
			case l.Refused <- fmt.Errorf("the coordinator at %s refuses this peer: %s", line.address, status.Convert(err).Message()):
			default:
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(300 * time.Millisecond):
		}
	}
}

func (l *Lines) attend(ctx context.Context, line *line) error {
	conn, err := Dial(line.address, l.credentials.DialCoordinator(), func(conn net.Conn, took time.Duration) {
		l.mu.Lock()
		defer l.mu.Unlock()
		line.conn, line.roundTrip = conn, took
	})
	if err != nil {
		return err
	}
	defer conn.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(RedialAfter, cancel)
	defer watchdog.Stop()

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
		watchdog.Reset(RedialAfter)
		if l.accept(line, client, order) {
			l.obey(order)
		}
	}
}

// accept reports whether an order is from the newest conductor that this peer knows of.
func (l *Lines) accept(line *line, client pb.CoordinatorClient, order *pb.Order) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	line.client = client
	l.note(line, order)
	if order.Epoch != 0 && order.Epoch < l.epoch {
		return false
	}
	if len(order.Coordinators) > 0 && (line == l.current || l.current == nil) {
		l.keep(order.Coordinators)
		l.news.Coordinators = order.Coordinators
		l.tell()
	}
	if order.Epoch == 0 {
		return false
	}
	l.current, l.epoch, l.relayed, l.orderedAt = line, order.Epoch, order.Relayed, time.Now()
	return true
}

func (l *Lines) note(line *line, order *pb.Order) {
	if len(order.Revoked) > len(l.news.Revoked) {
		l.news.Revoked = order.Revoked
		l.tell()
	}
	if order.HistoryLost { // its epoch may have gone back with the ledger
		l.news.HistoryLost = true
		l.tell()
	}
	if order.SeenAs == "" {
		return
	}
	own, far := line.conn.LocalAddr().(*net.TCPAddr).IP, line.conn.RemoteAddr().(*net.TCPAddr).IP
	if seen := net.ParseIP(order.SeenAs); !seen.Equal(own) && !own.IsLoopback() {
		l.news.BeyondNAT = far
	} else if far.Equal(l.news.BeyondNAT) {
		l.news.BeyondNAT = nil
	}
	// Either may change alone: the machine's own address in the home, or the home's.
	whereabouts := own.String() + " as " + order.SeenAs
	if line.whereabouts != "" && line.whereabouts != whereabouts && l.movedTo != whereabouts {
		l.news.Moves, l.movedTo = l.news.Moves+1, whereabouts
		l.tell()
	}
	line.whereabouts = whereabouts
}

func (l *Lines) tell() {
	select {
	case l.Told <- struct{}{}:
	default:
	}
}

// News returns all that the coordinators have told.
func (l *Lines) News() News {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.news
}

// Send gives a report to the conductor, and to another coordinator while the way to it is in doubt.
//
// A hello with a schedule is large, and a new conductor gets one from every peer at once. So Send takes it out of
// the report unless the conductor has had time to answer the last, and then sends it only the way that orders come.
func (l *Lines) Send(report *pb.Report) {
	l.mu.Lock()
	defer l.mu.Unlock()
	seeking := l.relayed || time.Since(l.orderedAt) > SeekAfter
	if seats := len(report.Hello.GetSchedule().GetSeats()); seats > enoughWitnesses && l.credentials.ID%uint64(seats) >= enoughWitnesses {
		report.Hello.Schedule = nil
	}
	if report.Hello.GetSchedule() != nil && l.current != nil {
		if c := l.current; c.greeted != l.epoch || time.Since(c.greetedAt) > greetAgainAfter {
			c.greeted, c.greetedAt, seeking = l.epoch, time.Now(), false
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

// MergeReports keeps the hello of a report that was never sent, if its schedule is still the one followed.
func MergeReports(older, newer *pb.Report) *pb.Report {
	if older.Hello.GetSchedule() == nil || newer.Hello != nil || older.Epoch != newer.Epoch || older.Serial != newer.Serial {
		return newer
	}
	merged := proto.CloneOf(newer) // other lines may be sending it
	merged.Hello = older.Hello
	return merged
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

// LastOrderAt is when a conductor was last heard.
func (l *Lines) LastOrderAt() time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.orderedAt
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

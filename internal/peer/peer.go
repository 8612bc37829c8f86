// Package peer is the volunteer's daemon. It drives package member with real sockets, files and time.
package peer

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"github.com/commonweal/swarmweave/internal/control"
	"github.com/commonweal/swarmweave/internal/history"
	"github.com/commonweal/swarmweave/internal/identity"
	"github.com/commonweal/swarmweave/internal/link"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/round"
	"github.com/commonweal/swarmweave/internal/round/member"
	"github.com/commonweal/swarmweave/internal/shelf"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/wire"
)

// Config is what a volunteer chooses. Rates are in bytes a second.
type Config struct {
	Invite identity.Invite
	Dir    string
	Name   string
	Port   int
	// AskRouter lets a peer behind NAT ask its router to forward a port.
	AskRouter bool
	// Declared is a first guess at the link, or nil. Zero means that the peer will not aggregate.
	Declared           *float32
	UpLimit, DownLimit float32
	// MemoryBytes bounds the chunks kept for others; the rest goes to disk.
	MemoryBytes int64
	// DiskBytes bounds the peer's folder, unless it is 0.
	DiskBytes int64
	// StageMemoryBytes is what the machine has for a stage's weights and gradient, or 0 for enough.
	StageMemoryBytes uint64
	Log              *slog.Logger
}

// A Peer is one running volunteer.
type Peer struct {
	config      Config
	log         *slog.Logger
	credentials *identity.Credentials
	port        int
	life        uint64
	shelf       *shelf.Shelf
	mesh        *link.Mesh
	lines       *control.Lines
	running     sync.WaitGroup

	pumpBell, reportBell, movedBell chan struct{}
	unfit                           chan error // why the peer cannot take part in this run

	mu      sync.Mutex
	member  *member.Member
	changed chan struct{} // closed and replaced when a trainer's call may have news
	sender  sender
	reporter
	piping
	coding

	pace      *pb.Pace
	pacedAt   time.Time
	waiting   *pb.Position // the stage that it will have, while it has no seat
	address   string
	addresses map[uint64]string    // of peers seen in schedules
	fetching  map[uint64]time.Time // the holders that were asked for a result, and when last
	flushedIn map[uint64]uint64    // by neighbour: the last step
	inputs    map[uint64]*os.File  // by step
	holding   *member.Result
	keeping   *member.Result
	state     holdings
	seen      history.Witness
	stranded  bool // the ledger has lost a step that it has seen
}

// Run is a peer from its start until ctx ends, when it leaves politely.
func Run(ctx context.Context, config Config) error {
	if err := os.MkdirAll(config.Dir, 0o700); err != nil {
		return fmt.Errorf("make the peer's folder (choose another with --dir): %w", err)
	}
	api, err := listenLocally(config.Dir)
	if err != nil {
		return err
	}
	defer api.Close()
	listener, err := net.Listen("tcp", ":"+strconv.Itoa(config.Port))
	if err != nil {
		return fmt.Errorf("cannot listen on port %d (stop what uses it, or choose another with --port): %w", config.Port, err)
	}
	defer listener.Close()
	results, kept, err := shelf.Open(filepath.Join(config.Dir, "results"))
	if err != nil {
		return fmt.Errorf("open the peer's results (choose another folder with --dir): %w", err)
	}
	defer results.Close()
	credentials, err := Enrol(ctx, config)
	if err != nil || ctx.Err() != nil {
		return err
	}
	return newPeer(config, credentials, results, listener.Addr().(*net.TCPAddr).Port).run(ctx, api, listener, kept)
}

func newPeer(config Config, credentials *identity.Credentials, results *shelf.Shelf, port int) *Peer {
	p := &Peer{
		config: config, log: config.Log, credentials: credentials, port: port,
		life: rand.Uint64() | 1, shelf: results,
		pumpBell: make(chan struct{}, 1), reportBell: make(chan struct{}, 1), movedBell: make(chan struct{}, 1),
		changed: make(chan struct{}), unfit: make(chan error, 1),
		addresses: map[uint64]string{}, fetching: map[uint64]time.Time{}, flushedIn: map[uint64]uint64{}, inputs: map[uint64]*os.File{},
	}
	p.member = member.New(credentials.ID, vector.ChunkValues, storage{results, config.MemoryBytes})
	p.limitDisk()
	p.piping = newPiping(credentials.ID, p.life)
	p.station.Limit(config.UpLimit, config.DownLimit)
	return p
}

func (p *Peer) run(ctx context.Context, api, listener net.Listener, kept []*shelf.File) (err error) {
	p.log.Info("started", "id", identity.FormatID(p.credentials.ID), "name", p.credentials.Name, "port", p.port)
	snapshots := p.openVault()

	// The work outlives ctx by a moment, to say goodbye.
	work, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	p.mesh = link.New(work, p.credentials, p)
	p.mesh.Limit(p.config.UpLimit, p.config.DownLimit)
	p.lines = control.NewLines(work, &p.running, p.credentials, p.knownCoordinators(), p.obey)
	p.running.Go(func() { p.mesh.Serve(listener) })
	p.running.Go(func() { p.restore(work, kept) })
	p.running.Go(func() { p.checkVault(work, snapshots) })
	p.running.Go(func() { p.pump(work) })
	p.running.Go(func() { p.tickStation(work) })
	p.running.Go(func() { p.report(work) })
	p.running.Go(func() { p.heedNews(work) })
	p.running.Go(func() { p.learnAddress(work) })
	p.running.Go(func() { p.serve(work, api) })

	select {
	case <-ctx.Done():
		p.leave()
	case err = <-p.unfit:
		p.leave()
	case err = <-p.lines.Refused:
	}
	stop()
	p.running.Wait()
	return err
}

// ring wakes a goroutine, or leaves word for it.
func ring(bell chan struct{}) {
	select {
	case bell <- struct{}{}:
	default:
	}
}

// sleep waits, and reports whether ctx is still live.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// Receive takes a frame from the mesh.
func (p *Peer) Receive(from uint64, f wire.Frame) {
	if f.Kind.IsPipeline() {
		p.receiveMicrobatch(from, f)
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	p.sender.received(now, len(f.Payload))
	p.member.Receive(now, from, f)
	if f.Kind == wire.Kept {
		if p.member.Has(f.Step, f.Name) {
			p.announce()
		}
	}
	p.settle()
}

// Lost hears from the mesh that a connection broke.
func (p *Peer) Lost(neighbour uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.member.Lost(neighbour)
	p.settle()
}

// Writable hears from the mesh that a connection has room again.
func (p *Peer) Writable() { ring(p.pumpBell) }

// settle does what the member's last event calls for.
func (p *Peer) settle() {
	for _, letter := range p.member.Letters() {
		p.mesh.Post(letter.To, letter.Frame)
	}
	if p.member.Stirred() {
		ring(p.pumpBell)
	}
	if result := p.member.Holding(); result != p.holding {
		p.holding = result
		ring(p.reportBell)
		p.announce()
	}
	if r := p.holding; r != nil && p.pace.GetKeeper() && !r.OnDisk && !r.DiskFailed && p.keeping != r {
		p.keeping = r
		p.running.Go(func() { p.keep(r) })
	}
}

// announce wakes the trainers' calls.
func (p *Peer) announce() {
	close(p.changed)
	p.changed = make(chan struct{})
}

// obey takes an order from the conductor.
func (p *Peer) obey(order *pb.Order) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if order.HistoryLost || p.stranded {
		return
	}
	now := time.Now()
	if order.Introduce != p.introduce || order.Epoch != p.epoch {
		p.introduce, p.epoch = order.Introduce, order.Epoch
		ring(p.reportBell)
	}
	p.heed(order)
	p.waiting = order.Waiting
	if order.Receipt != nil {
		p.decide(order.Receipt)
	}
	followed := order.Schedule != nil && p.member.Follow(now, order.Schedule)
	if followed {
		p.noteSchedule()
	}
	if s := p.member.Schedule(); s != nil && order.Pace != nil && order.Epoch == s.Epoch && order.Pace.Serial == s.Serial {
		if order.Pace.Busy && !p.pace.GetBusy() {
			ring(p.reportBell)
		}
		p.flush(s, order.Pace)
		p.pace, p.pacedAt = order.Pace, now
		mine, _ := s.Seat(p.credentials.ID)
		p.sender.follow(now, s, mine, order.Pace)
		p.member.StandIn(now, order.Pace)
		ring(p.pumpBell)
	}
	p.steer(now, order)
	if followed {
		p.mesh.Tend(now, p.wishes(now))
	}
	p.settle()
}

// flush drops the connections that the new pace says to, once in a step.
func (p *Peer) flush(s *round.Schedule, pace *pb.Pace) {
	for _, flow := range pace.Flows {
		if flow.Flush && int(flow.Seat) < len(s.Seats) && p.flushedIn[s.Seats[flow.Seat].Id] != s.Step {
			p.flushedIn[s.Seats[flow.Seat].Id] = s.Step
			p.mesh.Reset(s.Seats[flow.Seat].Id)
		}
	}
}

func (p *Peer) decide(receipt *pb.Receipt) {
	p.seen.Note(history.MarkOf(receipt))
	if p.member.Outcome(receipt.Step) == nil {
		p.member.Decide(receipt)
		p.announce()
	}
}

// noteSchedule tidies up after the member has moved to a new schedule.
func (p *Peer) noteSchedule() {
	const mostAddresses = 4096
	s := p.member.Schedule()
	p.checkDisk(s.Layout)
	if len(p.addresses) > mostAddresses {
		clear(p.addresses)
		clear(p.flushedIn)
	}
	for _, seat := range s.Seats {
		p.addresses[seat.Id] = seat.Address
	}
	for step, input := range p.inputs {
		if step < s.Step {
			go input.Close() // the last close of a large file is slow
			delete(p.inputs, step)
		}
	}
	ring(p.reportBell)
	p.announce()
}

// wishes lists the connections that this peer needs, or would in a repair.
func (p *Peer) wishes(now time.Time) map[uint64]link.Wish {
	// In a stage up to this size, all that may own stay connected, as a repair can make any two co-owners.
	const meshedSeats = 128
	me := p.credentials.ID
	wishes := map[uint64]link.Wish{}
	for id, askedAt := range p.fetching {
		if wishes[id] = (link.Wish{Address: p.addresses[id]}); now.Sub(askedAt) > time.Second {
			delete(p.fetching, id)
		}
	}
	s := p.member.Schedule()
	if s == nil {
		return wishes
	}
	defer p.wishForNeighbours(wishes)
	mine, _ := s.Seat(me)
	open := s.Seats[mine].Address != ""
	wish := func(seat *pb.Seat) link.Wish { return link.Wish{Address: seat.Address, Defer: open && seat.Id < me} }
	isAway := func(seat *pb.Seat) bool {
		return seat.Drop.GetReason() == pb.Drop_REASON_SILENT || seat.Drop.GetReason() == pb.Drop_REASON_LEFT
	}
	// Nobody dials a peer that is away. If it waited for them to, it would report a cut on its return.
	dialled := open && !isAway(s.Seats[mine])
	for i, seat := range s.Seats {
		sameGroup := s.GroupOf(i) == s.GroupOf(mine) && (dialled || seat.Address != "")
		if i != mine && !isAway(seat) && (sameGroup || (open && seat.Address != "" && len(s.Seats) <= meshedSeats)) {
			wishes[seat.Id] = wish(seat)
		}
	}
	if p.pace.GetSerial() == s.Serial {
		for _, flow := range p.pace.Flows {
			if int(flow.Seat) < len(s.Seats) {
				w := wish(s.Seats[flow.Seat])
				w.Lanes, w.PlannedRate, w.Watch = int(flow.Lanes), float64(flow.Rate), p.pace.Busy
				if p.pace.Estimate.GetMeasured() && p.sender.rates > 0 {
					w.Rate = p.sender.uplink * float64(flow.Rate) / p.sender.rates // as in a repair, which fills the uplink
				}
				wishes[s.Seats[flow.Seat].Id] = w
			}
		}
	}
	return wishes
}

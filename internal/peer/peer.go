// Package peer is the volunteer's daemon. It gives package core real sockets, files and time, and decides nothing of a step itself.
//
// Three things move it: the conductor's orders (shell.go), other peers' frames (mesh.go) and a trainer's calls (call.go).
// Each takes one lock, and tells the core. What takes time is done without the lock.
package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/bandwidth/pacing"
	"github.com/commonweal/swarmweave/internal/budget"
	"github.com/commonweal/swarmweave/internal/computer"
	"github.com/commonweal/swarmweave/internal/exporter"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer/core"
	"github.com/commonweal/swarmweave/internal/release"
	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
	"github.com/commonweal/swarmweave/internal/storage/parcelstore"
	"github.com/commonweal/swarmweave/internal/storage/partstore"
	"github.com/commonweal/swarmweave/internal/storage/resultstore"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/link"
	"github.com/commonweal/swarmweave/internal/transport/switchboard"
	"github.com/commonweal/swarmweave/internal/vector"
)

// Config is what a volunteer chooses. Rates are in bytes a second.
type Config struct {
	Invite identity.Invite
	// Authority makes the peer an archive, with no ticket in its invite. Any other archive has identity.ArchiveName for its Name.
	Authority *identity.Authority
	// Script, in an archive, runs the training script once, for the socket in a folder. It is nil in one that only stores.
	Script func(ctx context.Context, dir string) error
	// TrustedStep is that of a volunteers' checkpoint up to which the organiser does without the archive's audit.
	TrustedStep uint64
	// HistoryBytes bounds an archive's older checkpoints. If it is nil, the disk's room does.
	HistoryBytes *uint64
	// Exporter is nil unless this is an archive that exports on a schedule.
	Exporter *exporter.Exporter
	Dir      string
	Name     string
	Port     int
	// Bind, unless it is nil, is the only address of the machine that the peer uses.
	Bind net.IP
	// Announce has the HOST:PORTs from which a provider forwards to Port.
	Announce []string
	// AskRouter lets a peer behind NAT ask its router to forward a port.
	AskRouter bool
	// Declared is a first guess at the link, or nil. Zero means that the peer will not aggregate.
	Declared           *float32
	UpLimit, DownLimit float32
	// NoTrainer is for a peer that only aggregates.
	NoTrainer bool
	// Launches says that its trainers are started from the run's published code.
	Launches bool
	// GiveWay leaves most of the uplink to other traffic, when there is any.
	GiveWay bool
	// MemoryBytes bounds all that is held or relayed for others. Parts go to disk before they have filled it.
	MemoryBytes int64
	// DiskBytes bounds the peer's folder, unless it is 0.
	DiskBytes int64
	// StageMemoryBytes is what the machine has for a stage's weights and gradient, or 0 for enough.
	StageMemoryBytes uint64
	// WrapParts, unless it is nil, stands between the member and each store of the chunks that it owns.
	WrapParts func(member.PartStore, *member.Member) member.PartStore
	// Handle may be nil.
	Handle *Handle
	Log    *slog.Logger
}

// A Peer is one running volunteer.
type Peer struct {
	config      Config
	log         *slog.Logger
	credentials *identity.Credentials
	port        int
	results     *resultstore.Store
	stash       *parcelstore.Store
	mesh        *link.Mesh
	lines       *control.Lines
	phone       *switchboard.Phone
	archivist   *archivist // nil for a volunteer
	running     sync.WaitGroup
	unread      atomic.Int32    // files that are being read, or could not be
	working     context.Context // ends all that is running

	pumpBell, jobBell, reportBell, clockBell, movedBell chan struct{}
	taskBells                                           [step.MostDepth]chan struct{} // wake the trainer's calls, one for each open step
	unfit                                               chan error                    // why the peer cannot take part in this run
	// traced is closed once the states of an earlier life have been traced in the ledger. They are then checked against their digests.
	traced chan struct{}

	mu      sync.Mutex // guards all that follows
	core    *core.Core
	member  *member.Member // the core's
	changed chan struct{}  // closed and replaced when a trainer's call may have news
	reporter

	proof     []byte                // a coordinator's seal on the core's address
	detour    string                // the way to the peer if there is no address, once that is known
	addresses map[uint64]string     // of peers seen in schedules
	fetching  map[uint64]time.Time  // the holders that were asked for a result, and when last
	inputs    map[uint64][]*os.File // by step
	state     *holdings
	dossier   dossier
}

// Run is a peer from its start until ctx ends, when it leaves politely.
func Run(ctx context.Context, config Config) error {
	if err := os.MkdirAll(config.Dir, 0o700); err != nil {
		return fmt.Errorf("make the peer's folder (choose another with --dir): %w", err)
	}
	unlock, err := lockFolder(config.Dir)
	if err != nil {
		return err
	}
	defer unlock()
	api, err := listenLocally(config.Dir)
	if err != nil {
		return err
	}
	defer api.Close()
	listener, err := net.Listen("tcp", (&net.TCPAddr{IP: config.Bind, Port: config.Port}).String())
	if errors.Is(err, syscall.EADDRNOTAVAIL) {
		return fmt.Errorf("this machine does not have the address %s: give --bind one that it has", config.Bind)
	}
	if err != nil {
		return fmt.Errorf("cannot listen on port %d (stop what uses it, or choose another with --port): %w", config.Port, err)
	}
	defer listener.Close()
	results, kept, err := openResults(config)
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

func newPeer(config Config, credentials *identity.Credentials, results *resultstore.Store, port int) *Peer {
	bell := func() chan struct{} { return make(chan struct{}, 1) }
	p := &Peer{
		config: config, log: config.Log, credentials: credentials, port: port, results: results,
		pumpBell: bell(), jobBell: bell(), reportBell: bell(), clockBell: bell(), movedBell: bell(), taskBells: [...]chan struct{}{bell(), bell(), bell()},
		changed: make(chan struct{}), unfit: make(chan error, 1),
		addresses: map[uint64]string{}, fetching: map[uint64]time.Time{}, inputs: map[uint64][]*os.File{},
	}
	memory := budget.New(cmp.Or(config.MemoryBytes, budget.DefaultBytes))
	p.makeCore(wrapped{storage{results, partstore.Within(memory, memory.SpareBytes()*3/8)}, p})
	p.member.HoldWithin(memory)
	p.member.Delegate(delegation)
	p.core.Station.HoldWithin(memory)
	p.stash = parcelstore.New(results.Dir(), p.spareDiskBytes)
	p.core.Station.StashIn(p.stash)
	p.limitDisk()
	if config.isArchive() {
		p.archivist = p.newArchivist()
	}
	return p
}

func (p *Peer) makeCore(storage member.Storage) {
	config := p.config
	p.core = core.New(core.Config{
		ID: p.credentials.ID, Life: rand.Uint64() | 1, ChunkValues: vector.ChunkValues, Storage: storage, Links: shell{p}, Lines: shell{p}, Host: shell{p},
		Folder: config.Dir, DiskLimitBytes: uint64(config.DiskBytes), Launches: config.Launches, Filler: filler, Log: config.Log,
		Computer: computer.This(p.credentials.Run()),
		Hello: &pb.Hello{
			Version: release.Version, Declared: config.Declared, UpLimit: config.UpLimit, DownLimit: config.DownLimit,
			StageMemoryBytes: config.StageMemoryBytes, NoTrainer: config.NoTrainer,
		},
	})
	p.member = p.core.Member
	p.core.Sender.Limit, p.core.Sender.Uplink = float64(config.UpLimit), pacing.Uplink{Yields: config.GiveWay, FrameBytes: len(filler), CanDrip: true}
}

func (p *Peer) run(ctx context.Context, api, listener net.Listener, kept []*resultstore.File) (err error) {
	p.log.Info("started", "id", identity.FormatID(p.credentials.ID), "name", p.credentials.Name, "port", p.port)
	snapshots := p.openSnapshots()
	if err := errors.Join(p.state.store.Check(), p.archivist.checkFolder()); err != nil {
		return fmt.Errorf("cannot tell what this peer has saved (check its disk): %w", err)
	}
	atomicfile.Sweep(p.state.weightsPath)
	p.openDossier()
	earlierSteps := slices.Clone(p.dossier.steps)

	// The work outlives ctx by a moment, to say goodbye.
	work, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	p.working = work
	p.mesh = link.New(work, p.credentials, p)
	p.mesh.Source = p.config.Bind
	p.mesh.Limit(p.config.UpLimit, p.config.DownLimit)
	p.mu.Lock() // no order is obeyed before the mesh is whole
	p.lines = control.NewLines(work, &p.running, p.config.Bind, p.credentials, p.knownCoordinators(), p.obey)
	p.phone = &switchboard.Phone{Credentials: p.credentials, Source: p.config.Bind, Boards: p.lines.Up}
	p.mesh.Switchboard = p.phone
	p.mu.Unlock()
	p.noteReading(true) // before anybody can ask for a result
	p.running.Go(func() { p.mesh.Serve(listener) })
	p.running.Go(func() {
		p.restore(work, kept)
		if p.archivist == nil { // which has files of its own to read
			p.noteReading(false)
		}
	})

	p.running.Go(func() { p.fileDossier(work) })
	p.running.Go(func() { p.retrace(work, earlierSteps) })
	p.running.Go(func() { p.checkSnapshots(work, snapshots) })
	p.running.Go(func() { p.watchDisk(work) })
	p.running.Go(func() { p.keepScrubbing(work) })
	p.running.Go(func() { p.pump(work) })
	p.running.Go(func() { p.runCrew(work) })
	p.running.Go(func() { p.tickStation(work) })
	p.running.Go(func() { p.stash.Run(work, p.unstashed) })
	p.running.Go(func() { p.report(work) })
	p.running.Go(func() { p.heedNews(work) })
	p.running.Go(func() { p.keepBans(work) })
	p.running.Go(func() { p.keepCredit(work) })
	p.running.Go(func() { p.keepCopy(work) })
	p.running.Go(func() { p.learnAddress(work) })
	p.running.Go(func() { p.answerRings(work) })
	p.running.Go(func() { p.serve(work, api, p.state) })
	p.running.Go(func() { p.state.keep(work) })
	if p.archivist != nil {
		p.running.Go(func() { p.archivist.keep(work) })
	}
	if handle := p.config.Handle; handle != nil {
		handle.peer.Store(p)
		defer handle.peer.Store(nil)
	}

	select {
	case <-ctx.Done():
		err = p.part()
		p.leave()
	case err = <-p.unfit:
		p.leave()
	case err = <-p.lines.Refused:
	}
	stop()
	p.running.Wait()
	return err
}

// quit has the peer leave, and exit with an error.
func (p *Peer) quit(why error) {
	select {
	case p.unfit <- why:
	default:
	}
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

// tell gives the core something, under the lock.
func (p *Peer) tell(do func(now time.Time)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	do(time.Now())
}

// announce wakes the trainers' calls.
func (p *Peer) announce() {
	close(p.changed)
	p.changed = make(chan struct{})
}

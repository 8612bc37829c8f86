package ledger

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/commonweal/swarmweave/internal/transport/backlog"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// A door is the ledger's port. It answers other coordinators' questions whether or not its member runs, and passes
// etcd's own traffic on when it does. Only holders of the run's authority get through its TLS.
type door struct {
	caller
	sweeper
	folder *folder
	log    *slog.Logger
	http   *http.Server
	// electionTicks is a field so that tests can have members that never lose patience.
	electionTicks int

	changingMembers sync.Mutex
	saving          sync.Mutex
	// sending is shared by those who send the running member's database.
	sending sync.RWMutex

	mu      sync.RWMutex
	server  *etcdserver.EtcdServer // Nil while the member is stopped.
	raft    http.Handler
	stopped report // What the log holds, while the member is stopped.
	unfit   error  // Why it holds nothing.

	quarantined sync.Map // The damage, by member.

	sentry atomic.Pointer[sentry] // Nil until the member has caught up.

	knownMu sync.Mutex
	known   []string // Addresses at which there may be a coordinator.
}

const (
	reportPath   = "/ledger/report"
	fencePath    = "/ledger/fence"
	knockPath    = "/ledger/knock"
	admitPath    = "/ledger/admit"
	pulsePath    = "/ledger/pulse"
	promotePath  = "/ledger/promote"
	retirePath   = "/ledger/retire"
	databasePath = "/ledger/database"
	logPath      = "/ledger/log"
	backupPath   = "/ledger/backup"

	fromHeader    = "Swarmweave-From"
	memberHeader  = "Swarmweave-Member"
	clusterHeader = "Swarmweave-Cluster"
)

func openDoor(f *folder, config Config) (*door, error) {
	if err := f.save(); err != nil {
		return nil, err
	}
	caller, err := newCaller(f)
	if err != nil {
		return nil, err
	}
	secure, err := f.tlsInfo().ServerConfig()
	if err != nil {
		return nil, err
	}
	tcp, err := net.Listen("tcp", listenAddress(cmp.Or(config.listenAt, shiftPort(f.address, 1))))
	if err != nil {
		return nil, fmt.Errorf("the ledger needs the port after the coordinator's (%w): "+
			"stop what uses it, which may be this coordinator, or choose another --address", err)
	}

	d := &door{caller: caller, folder: f, log: config.Log, electionTicks: electionTicks, known: f.coordinators}
	undoInstall(f.dataDir())
	d.stopMember()
	listener := porch{tcp, backlog.New(mostStrangers)}
	d.http = &http.Server{
		Handler: d.routes(), ConnState: listener.note,
		ReadHeaderTimeout: time.Minute, IdleTimeout: time.Minute,
		ErrorLog: slog.NewLogLogger(d.log.Handler(), slog.LevelDebug),
	}
	go func() { _ = d.http.Serve(tls.NewListener(listener, secure)) }() // It ends at close.
	return d, nil
}

// listenAddress is every interface, as the address may be a router's, unless that is meant for this machine alone.
func listenAddress(address string) string {
	if host, port, _ := net.SplitHostPort(address); host != "localhost" && !net.ParseIP(host).IsLoopback() {
		return ":" + port
	}
	return address
}

func (d *door) routes() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST "+knockPath, d.handle(func(http.ResponseWriter, *http.Request) error { return nil }))
	mux.Handle("POST "+reportPath, d.handle(d.serveReport))
	mux.Handle("POST "+fencePath, d.handle(d.serveFence))
	mux.Handle("POST "+admitPath, d.handle(d.serveAdmit))
	mux.Handle("POST "+pulsePath, d.handle(d.servePulses))
	mux.Handle("POST "+promotePath, d.handle(d.servePromote))
	mux.Handle("POST "+retirePath, d.handle(d.serveRetire))
	mux.Handle("POST "+databasePath, d.handle(d.serveDatabase))
	mux.Handle("POST "+logPath, d.handle(d.serveLog))
	mux.Handle("POST "+backupPath, d.handle(d.serveBackup))
	mux.HandleFunc(rafthttp.RaftSnapshotPrefix, d.serveSnapshot)
	mux.HandleFunc("/", d.serveRaft)
	return mux
}

func (d *door) close() {
	_ = d.http.Close()
	d.client.CloseIdleConnections()
	if server := d.member(); server != nil {
		server.HardStop()
	}
}

func (d *door) member() *etcdserver.EtcdServer {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.server
}

func (d *door) startMember() (*etcdserver.EtcdServer, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := awaitLog(d.folder.dataDir()); err != nil {
		return nil, err
	}
	config := memberConfig(d.folder.dataDir(), d.folder.address, d.log)
	config.PeerTLSInfo, config.ElectionTicks = d.folder.tlsInfo(), d.electionTicks
	server, err := etcdserver.NewServer(config)
	if err != nil {
		return nil, err
	}
	server.Start()
	d.server, d.raft = server, etcdhttp.NewPeerHandler(config.Logger, server)
	return server, nil
}

// stopMember stops the member if it runs, and reads what its log holds. A damaged copy counts as none.
func (d *door) stopMember() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.server != nil {
		d.server.HardStop()
		d.server, d.raft = nil, nil
	}
	if d.stopped, d.unfit = reportStopped(d.folder.dataDir(), d.folder.address); d.unfit != nil {
		if _, err := os.Stat(d.folder.dataDir()); err == nil && !d.folder.alone {
			d.log.Warn("this folder's ledger will be replaced by another coordinator's; check the disk", "error", d.unfit)
		}
		d.stopped = report{Address: d.folder.address}
	}
}

// hearOf notes coordinators' addresses, and returns all that are known.
func (d *door) hearOf(addresses ...string) []string {
	d.knownMu.Lock()
	defer d.knownMu.Unlock()
	d.known = union(d.known, addresses)
	return d.known
}

// remember saves these as the run's coordinators, for invites and for the next start.
func (d *door) remember(addresses []string) {
	d.saving.Lock()
	defer d.saving.Unlock()
	if err := d.folder.remember(addresses); err != nil {
		d.log.Warn("new invites may lack a coordinator", "error", err)
	}
}

// handle refuses a caller that speaks another protocol, notes the address of any other, and sends it serve's error.
func (d *door) handle(serve func(http.ResponseWriter, *http.Request) error) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		from := request.Header.Get(fromHeader)
		err := checkAddress(from)
		if theirs := wire.ParseVersions(request.UserAgent()); !wire.Spoken.Meets(theirs) {
			err = fmt.Errorf("%v and %v have no protocol in common: upgrade the older coordinator", wire.Spoken, theirs)
		}
		if err == nil {
			d.hearOf(from)
			err = serve(w, request)
		}
		if errors.Is(err, errMadeForOne) {
			w.WriteHeader(http.StatusForbidden)
		} else if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	}
}

// serveRaft lets a caller wait a while for the member to start. Refused at once, etcd calls back 20 times a second,
// each time with a handshake.
func (d *door) serveRaft(w http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithTimeout(request.Context(), patience)
	defer cancel()
	for {
		d.mu.RLock()
		raft := d.raft
		d.mu.RUnlock()
		if raft != nil {
			raft.ServeHTTP(w, request)
			return
		}
		if pause(ctx, tick) != nil {
			http.Error(w, errMemberStopped.Error(), http.StatusServiceUnavailable)
			return
		}
	}
}

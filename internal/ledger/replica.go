package ledger

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/commonweal/swarmweave/internal/transport/backlog"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// A replica is a coordinator's etcd member and the port in front of it. It answers other coordinators' questions whether or not its member runs, and passes
// etcd's own traffic on when it does. Only holders of the run's authority get through its TLS.
type replica struct {
	isVouchedFor bool // as Config.UpToDate
	regroups     bool // as Config.Continues: the run stands meanwhile, so it looks nothing over twice
	caller
	drainer
	folder *folder
	log    *slog.Logger
	http   *http.Server
	// electionTicks is a field so that tests can have members that never lose patience.
	electionTicks int

	changingMembers sync.Mutex
	caughtUpAt      map[types.ID]time.Time // When learners last asked for a vote. The lock above guards it.
	saving          sync.Mutex
	unsaved         bool // The folder has changed, and saving that has failed.
	// sending is shared by those who send the running member's database.
	sending sync.RWMutex

	mu      sync.RWMutex
	server  *etcdserver.EtcdServer // Nil while the member is stopped.
	raft    http.Handler
	stopped report // What the log holds, while the member is stopped.
	unfit   error  // Why it holds nothing.
	memory  memory

	generation atomic.Uint64 // That of the log, or zero.
	starts     atomic.Uint64 // How often the member has been started.

	serves atomic.Bool // See Condition.

	quarantined sync.Map // The damage, by member.

	monitor atomic.Pointer[monitor] // Nil until the member has caught up.

	knownMu sync.Mutex
	known   []string // Addresses at which there may be a coordinator.

	misfit      atomic.Pointer[error]  // Why one of another version was refused, since that was last logged.
	summoner    atomic.Pointer[string] // The last restored founder to call.
	foundLedger bool                   // Another has answered that it holds one. Only rejoin uses it.
}

const (
	reportPath    = "/ledger/report"
	fencePath     = "/ledger/fence"
	announcePath  = "/ledger/announce"
	summonPath    = "/ledger/summon"
	admitPath     = "/ledger/admit"
	vouchPath     = "/ledger/vouch"
	collatePath   = "/ledger/collate"
	heartbeatPath = "/ledger/heartbeat"
	promotePath   = "/ledger/promote"
	retirePath    = "/ledger/retire"
	databasePath  = "/ledger/database"
	logPath       = "/ledger/log"
	backupPath    = "/ledger/backup"

	fromHeader       = "Swarmweave-From"
	memberHeader     = "Swarmweave-Member"
	clusterHeader    = "Swarmweave-Cluster"
	generationHeader = "Swarmweave-Generation"
)

func openReplica(f *folder, config Config) (*replica, error) {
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

	rep := &replica{caller: caller, folder: f, log: config.Log, electionTicks: electionTicks, known: f.coordinators, caughtUpAt: map[types.ID]time.Time{}}
	rep.memory = recall(config.MemoryDir, f)
	undoEarlierBuildsInstall(f.dataDir())
	rep.settleInstall()
	rep.stopMember()
	listener := limitedListener{tcp, secure, backlog.New(mostStrangers)}
	rep.http = &http.Server{
		Handler: rep.routes(), ConnState: listener.note,
		ReadHeaderTimeout: time.Minute, IdleTimeout: time.Minute,
		ErrorLog: slog.NewLogLogger(rep.log.Handler(), slog.LevelDebug),
	}
	go func() { _ = rep.http.Serve(listener) }() // It ends at close.
	return rep, nil
}

// listenAddress is every interface, as the address may be a router's, unless that is meant for this machine alone.
func listenAddress(address string) string {
	if _, port, _ := net.SplitHostPort(address); !IsLoopback(address) {
		return ":" + port
	}
	return address
}

func (rep *replica) routes() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST "+announcePath, rep.handle(func(w http.ResponseWriter, _ *http.Request) error {
		_, err := io.WriteString(w, rep.from)
		return err
	}))
	mux.HandleFunc("POST "+summonPath, rep.serveSummons)
	mux.Handle("POST "+reportPath, rep.handle(rep.serveReport))
	mux.Handle("POST "+fencePath, rep.handle(rep.serveFence))
	mux.Handle("POST "+admitPath, rep.handle(rep.serveAdmit))
	mux.Handle("POST "+vouchPath, rep.handle(rep.serveVouch))
	mux.Handle("POST "+collatePath, rep.handle(rep.serveCollation))
	mux.Handle("POST "+heartbeatPath, rep.handle(rep.serveHeartbeats))
	mux.Handle("POST "+promotePath, rep.handle(rep.servePromote))
	mux.Handle("POST "+retirePath, rep.handle(rep.serveRetire))
	mux.Handle("POST "+databasePath, rep.handle(rep.serveDatabase))
	mux.Handle("POST "+logPath, rep.handle(rep.serveLog))
	mux.Handle("POST "+backupPath, rep.handle(rep.serveBackup))
	mux.HandleFunc(rafthttp.RaftSnapshotPrefix, rep.serveSnapshot)
	mux.HandleFunc("/", rep.serveRaft)
	return mux
}

func (rep *replica) close() {
	_ = rep.http.Close()
	rep.client.CloseIdleConnections()
	if server := rep.member(); server != nil {
		server.HardStop()
		if rep.damageOf(server) == nil {
			rep.memory.leave(rep.folder, server)
		}
	}
}

func (rep *replica) member() *etcdserver.EtcdServer {
	rep.mu.RLock()
	defer rep.mu.RUnlock()
	return rep.server
}

func (rep *replica) serverConfig() config.ServerConfig {
	config := memberConfig(rep.folder.dataDir(), rep.folder.address, rep.log)
	config.PeerTLSInfo, config.ElectionTicks = mute(rep.folder.tlsInfo()), rep.electionTicks
	return config
}

func (rep *replica) startMember() (*etcdserver.EtcdServer, error) {
	rep.mu.Lock()
	defer rep.mu.Unlock()
	if err := awaitLog(rep.folder.dataDir()); err != nil {
		return nil, err
	}
	config := rep.serverConfig()
	rep.starts.Add(1)
	server, err := etcdserver.NewServer(config)
	if err != nil {
		return nil, err
	}
	boundConnections(server)
	server.Start()
	rep.server, rep.raft = server, etcdhttp.NewPeerHandler(config.Logger, server)
	return server, nil
}

// stopMember stops the member if it runs, and reads what its log holds. A damaged copy counts as none.
func (rep *replica) stopMember() {
	rep.mu.Lock()
	defer rep.mu.Unlock()
	if rep.server != nil {
		rep.server.HardStop()
		rep.memory.logs = []string{rep.memory.nameOfStopped(rep.folder, rep.server)}
		rep.server, rep.raft = nil, nil
	}
	if rep.stopped, rep.unfit = reportStopped(rep.folder.dataDir(), rep.folder.address); rep.unfit != nil {
		if rep.folder.hasLedger() && !rep.folder.alone {
			rep.log.Warn("this folder's ledger will be replaced by another coordinator's; check the disk", "error", rep.unfit)
		}
		rep.stopped = report{Address: rep.folder.address}
	}
	rep.stopped.Copied = rep.folder.isCopy()
	rep.stopped.Remembered = rep.memory.bearsOut(rep.folder, rep.stopped)
	rep.generation.Store(rep.stopped.End.Generation)
	rep.voters.Store(new(rep.stopped.addresses()))
	if len(rep.stopped.Voters) > 1 {
		rep.formed.Store(rep.stopped.End.Generation)
	} else {
		rep.formed.Store(0)
	}
}

// hearOf notes coordinators' addresses, and returns all that are known.
func (rep *replica) hearOf(addresses ...string) []string {
	rep.knownMu.Lock()
	defer rep.knownMu.Unlock()
	rep.known = union(rep.known, addresses)
	return rep.known
}

// remember saves these as the run's coordinators, for invites and for the next start.
func (rep *replica) remember(addresses []string) {
	err := rep.changeFolder(func(f *folder) {
		if !slices.Equal(f.coordinators, addresses) {
			f.coordinators = addresses
		}
	})
	if err != nil {
		rep.log.Warn("new invites may lack a coordinator", "error", err)
	}
}

// changeFolder saves what change makes of the folder. If that fails, the change holds, and the next call saves it.
func (rep *replica) changeFolder(change func(*folder)) error {
	rep.saving.Lock()
	defer rep.saving.Unlock()
	before := rep.folder.saved()
	if change(rep.folder); !rep.unsaved && reflect.DeepEqual(before, rep.folder.saved()) {
		return nil
	}
	err := rep.folder.save()
	rep.unsaved = err != nil
	return err
}

// handle refuses a caller that speaks another protocol, notes the address of any other, and sends it serve's error.
func (rep *replica) handle(serve func(http.ResponseWriter, *http.Request) error) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		from := request.Header.Get(fromHeader)
		err := CheckAddress(from)
		if theirs := wire.ParseVersions(request.UserAgent()); !wire.Spoken.Meets(theirs) {
			err = fmt.Errorf("%v and %v have no protocol in common: upgrade the older coordinator", wire.Spoken, theirs)
			rep.misfit.Store(new(fmt.Errorf("%s is up, but %w", from, err)))
		}
		if err == nil {
			rep.hearOf(from)
			rep.hearOfGeneration(from, generationOf(request))
			err = serve(w, request)
		}
		if err != nil {
			http.Error(w, err.Error(), statusOf(err))
		}
	}
}

// serveRaft lets a caller wait a while for the member to start. Refused at once, etcd calls back 20 times a second,
// each time with a handshake.
func (rep *replica) serveRaft(w http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithTimeout(request.Context(), callTimeout)
	defer cancel()
	for {
		rep.mu.RLock()
		raft := rep.raft
		rep.mu.RUnlock()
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

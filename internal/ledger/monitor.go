package ledger

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/commonweal/swarmweave/internal/storage/quota"
)

// A monitor drives the detector: it trades heartbeats with the other coordinators, and has the member stand when the detector says.
// A replica has none until its member has caught up, so until then it neither stands nor adds to anyone's majority.
type monitor struct {
	replica *replica
	server  *etcdserver.EtcdServer
	began   time.Time
	// hung is set while a probe of the disk is overdue.
	hung    atomic.Bool
	outlook quota.Outlook

	mu       sync.Mutex
	detector *detector
}

// monitorLeader returns when ctx ends.
func (rep *replica) monitorLeader(ctx context.Context, server *etcdserver.EtcdServer) {
	m := &monitor{replica: rep, server: server, began: time.Now(), detector: newDetector(rep.from)}
	rep.monitor.Store(m)
	var lines sync.WaitGroup
	var listening sync.Map
	defer lines.Wait()
	lines.Go(func() { m.probeDisk(ctx) })
	for pause(ctx, tick/2) == nil {
		voters := slices.Collect(maps.Keys(votersAmong(server.Cluster().Members())))
		for _, address := range voters {
			if _, busy := listening.LoadOrStore(address, true); !busy && address != rep.from {
				lines.Go(func() {
					m.listen(ctx, address)
					_ = pause(ctx, announceInterval)
					listening.Delete(address)
				})
			}
		}
		m.look(ctx, raftView{server.Term(), leaderOf(server), voters})
	}
}

func (m *monitor) with(use func(d *detector, now time.Duration)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	use(m.detector, time.Since(m.began))
}

func (m *monitor) look(ctx context.Context, believed raftView) {
	var suspects, succeeds bool
	m.with(func(d *detector, now time.Duration) { suspects, succeeds = d.tick(now, believed), d.succeeds() })
	if suspects { // etcd does not tell where its log ends.
		if log, err := readLog(m.replica.folder.dataDir()); err == nil {
			m.with(func(d *detector, _ time.Duration) { d.suspect(log.End) })
		}
	}
	if succeeds {
		m.replica.log.Info("no coordinator hears the leader; standing in its place", "leader", believed.leader)
		// This is how a leader hands over: it spares the pre-vote. Raft ignores it once the election term has moved on.
		self := uint64(m.server.MemberID())
		_ = m.server.Process(ctx, &raftpb.Message{Type: new(raftpb.MsgTimeoutNow), From: &self, To: &self, Term: &believed.electionTerm})
	}
}

// listen takes one coordinator's heartbeats until the line breaks, or goes quiet: a machine that loses power closes nothing.
func (m *monitor) listen(ctx context.Context, address string) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	quiet := time.AfterFunc(callTimeout, hangUp)
	defer quiet.Stop()
	response, err := m.replica.call(ctx, address, heartbeatPath)
	if err != nil {
		return
	}
	defer response.Body.Close()
	for heartbeats, first := json.NewDecoder(response.Body), true; ; first = false {
		var p heartbeat
		if heartbeats.Decode(&p) != nil || p.From != address { // Its name may lead to its successor by now.
			return
		}
		quiet.Reset(callTimeout)
		m.with(func(d *detector, now time.Duration) { d.hear(now, address, p, first) })
	}
}

func (rep *replica) serveHeartbeats(w http.ResponseWriter, request *http.Request) error {
	m := rep.monitor.Load()
	if m == nil {
		return errMemberStopped
	}
	for ticks := time.Tick(tick); !stopping(m.server); <-ticks {
		var p heartbeat
		m.with(func(d *detector, now time.Duration) { p = d.heartbeatFor(now, request.Header.Get(fromHeader)) })
		p.Hung, p.Condition = m.hung.Load(), m.condition()
		if json.NewEncoder(w).Encode(p) != nil || http.NewResponseController(w).Flush() != nil {
			break
		}
	}
	return nil
}

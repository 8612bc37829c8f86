package ledger

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3/raftpb"
)

// A sentry keeps a vigil: it trades pulses with the other coordinators, and has the member stand when the vigil says.
// A door has none until its member has caught up, so until then it neither stands nor adds to anyone's majority.
type sentry struct {
	door   *door
	server *etcdserver.EtcdServer
	began  time.Time

	mu    sync.Mutex
	vigil *vigil
}

// keepVigil returns when ctx ends.
func (d *door) keepVigil(ctx context.Context, server *etcdserver.EtcdServer) {
	s := &sentry{door: d, server: server, began: time.Now(), vigil: newVigil(d.from)}
	d.sentry.Store(s)
	var lines sync.WaitGroup
	var listening sync.Map
	defer lines.Wait()
	for pause(ctx, tick/2) == nil {
		voters := slices.Collect(maps.Keys(votersAmong(server.Cluster().Members())))
		for _, address := range voters {
			if _, busy := listening.LoadOrStore(address, true); !busy && address != d.from {
				lines.Go(func() {
					s.listen(ctx, address)
					_ = pause(ctx, knockInterval)
					listening.Delete(address)
				})
			}
		}
		s.look(ctx, standing{server.Term(), leaderOf(server), voters})
	}
}

func (s *sentry) with(use func(v *vigil, now time.Duration)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	use(s.vigil, time.Since(s.began))
}

func (s *sentry) look(ctx context.Context, believed standing) {
	var doubts, succeeds bool
	s.with(func(v *vigil, now time.Duration) { doubts, succeeds = v.tick(now, believed), v.succeeds() })
	if doubts { // etcd does not tell where its log ends.
		if log, err := readLog(s.door.folder.dataDir()); err == nil {
			s.with(func(v *vigil, _ time.Duration) { v.raiseDoubt(log.End) })
		}
	}
	if succeeds {
		s.door.log.Info("no coordinator hears the leader; standing in its place", "leader", believed.leader)
		// This is how a leader hands over: it spares the pre-vote. Raft ignores it once the election term has moved on.
		self := uint64(s.server.MemberID())
		_ = s.server.Process(ctx, &raftpb.Message{Type: new(raftpb.MsgTimeoutNow), From: &self, To: &self, Term: &believed.electionTerm})
	}
}

// listen takes one coordinator's pulses until the line breaks, or goes quiet: a machine that loses power closes nothing.
func (s *sentry) listen(ctx context.Context, address string) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	quiet := time.AfterFunc(patience, hangUp)
	defer quiet.Stop()
	response, err := s.door.call(ctx, address, pulsePath)
	if err != nil {
		return
	}
	defer response.Body.Close()
	for pulses, first := json.NewDecoder(response.Body), true; ; first = false {
		var p pulse
		if pulses.Decode(&p) != nil {
			return
		}
		quiet.Reset(patience)
		s.with(func(v *vigil, now time.Duration) { v.hear(now, address, p, first) })
	}
}

func (d *door) servePulses(w http.ResponseWriter, request *http.Request) error {
	s := d.sentry.Load()
	if s == nil {
		return errMemberStopped
	}
	for ticks := time.Tick(tick); !stopping(s.server); <-ticks {
		var p pulse
		s.with(func(v *vigil, now time.Duration) { p = v.pulseFor(now, request.Header.Get(fromHeader)) })
		if json.NewEncoder(w).Encode(p) != nil || http.NewResponseController(w).Flush() != nil {
			break
		}
	}
	return nil
}

package ledger

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"strconv"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
)

func (rep *replica) serveReport(w http.ResponseWriter, _ *http.Request) error {
	report, err := rep.report()
	if err != nil {
		return err
	}
	return json.NewEncoder(w).Encode(report)
}

func (rep *replica) report() (report, error) {
	rep.mu.RLock()
	defer rep.mu.RUnlock()
	if rep.server == nil {
		return rep.stopped, nil
	}
	if r := reportRunning(rep.server, rep.from); r.Leader != "" {
		return r, nil
	}
	applied := rep.server.AppliedIndex()
	log, err := readLog(rep.folder.dataDir())
	if err != nil {
		return report{}, err
	}
	r, err := log.report(rep.folder.address, rep.server.Cluster().Members(), applied)
	r.Running, r.Remembered = true, log.End.Index >= applied
	return r, err
}

func reportRunning(server *etcdserver.EtcdServer, address string) report {
	cluster := clusterID(server.Cluster().ID())
	return report{
		Address: address, Leader: leaderOf(server), Cluster: cluster,
		End: position{Generation: cluster.generation()}, Voters: votersAmong(server.Cluster().Members()),
	}
}

// serveAdmit gives the caller a new identity, without a vote, in place of any that it had, and sends it the database.
func (rep *replica) serveAdmit(w http.ResponseWriter, request *http.Request) error {
	if err := rep.checkSuccession(generationOf(request)); err != nil {
		return err
	}
	if err := rep.gatherVouchers(request.Context(), request.Header.Get(fromHeader)); err != nil {
		return err
	}
	learner := newMember(request.Header.Get(fromHeader))
	learner.IsLearner = true
	// The caller's member is stopped, so the majority that changeMembers finds is one without it.
	server, err := rep.changeMembers(request.Context(), request.Header.Get(fromHeader), func(ctx context.Context, server *etcdserver.EtcdServer, caller *membership.Member) error {
		if err := cmp.Or(rep.checkWelcome(ctx, server, addressOf(learner)), rep.checkRelease(ctx, server, request.UserAgent())); err != nil {
			return err
		}
		if caller != nil && !caller.IsLearner && len(votersAmong(server.Cluster().Members())) <= 2 {
			return errors.New("the caller is one of two voters, and still runs: see that only one coordinator has its --address")
		}
		if caller != nil {
			if _, err := server.RemoveMember(ctx, uint64(caller.ID)); err != nil {
				return err
			}
		}
		_, err := server.AddMember(ctx, *learner)
		return err
	})
	if err != nil {
		return err
	}
	rep.remember(addressesOf(server.Cluster().Members()))
	w.Header().Set(memberHeader, learner.ID.String())
	w.Header().Set(clusterHeader, server.Cluster().ID().String())
	return rep.sendDatabase(request.Context(), w, server)
}

// servePromote gives its vote to a caller that has caught up.
func (rep *replica) servePromote(_ http.ResponseWriter, request *http.Request) error {
	_, err := rep.changeMembers(request.Context(), request.Header.Get(fromHeader), func(ctx context.Context, server *etcdserver.EtcdServer, caller *membership.Member) error {
		if caller == nil || !caller.IsLearner {
			return nil
		}
		due, err := rep.dueForVotes(ctx, server, caller)
		for _, learner := range due {
			if _, err := server.PromoteMember(ctx, uint64(learner)); err != nil {
				return err
			}
			rep.log.Info("gave a coordinator its vote", "member", learner)
		}
		return err
	})
	return err
}

type memberChange func(ctx context.Context, leader *etcdserver.EtcdServer, caller *membership.Member) error

// changeMembers makes one change at a time, because raft silently drops one that comes while another is under way.
func (rep *replica) changeMembers(asking context.Context, from string, change memberChange) (*etcdserver.EtcdServer, error) {
	rep.changingMembers.Lock()
	defer rep.changingMembers.Unlock()
	server := rep.member()
	if server == nil || leaderOf(server) != rep.from || from == rep.from {
		return nil, errors.New("this coordinator does not lead, or has the caller's --address")
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(asking), callTimeout)
	defer cancel()
	go rep.cancelIfDeposed(ctx, server, cancel)
	// Go on only if a majority follows, and the caller still waits. From then on, finish even if it dies.
	if err := errors.Join(rep.confirm(ctx, server), asking.Err()); err != nil {
		return nil, err
	}
	for _, member := range server.Cluster().Members() {
		if addressOf(member) == from {
			return server, change(ctx, server, member)
		}
	}
	return server, change(ctx, server, nil)
}

// A leader without a majority soon steps down. Then the one who waits for it had better compare logs.
func (rep *replica) cancelIfDeposed(ctx context.Context, server *etcdserver.EtcdServer, cancel func()) {
	for pause(ctx, tick) == nil {
		if leaderOf(server) != rep.from {
			cancel()
		}
	}
}

// serveDatabase and serveLog let a coordinator copy this one's disk when nobody leads.
func (rep *replica) serveDatabase(w http.ResponseWriter, request *http.Request) error {
	rep.mu.RLock()
	server, starts := rep.server, rep.starts.Load()
	var file *os.File
	var err error
	if server == nil {
		file, err = openDatabase(rep.folder.dataDir())
	}
	rep.mu.RUnlock()
	if server != nil {
		return rep.sendDatabase(request.Context(), w, server)
	}
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.Stat()
	if err == nil {
		send(w, size.Size(), bufio.NewReaderSize(untouched{file, rep, starts}, 256<<10))
	}
	return err
}

// An untouched database can be read until its member starts. So a slow caller does not keep that waiting, but asks again.
type untouched struct {
	file    *os.File
	replica *replica
	starts  uint64
}

func (u untouched) Read(b []byte) (int, error) {
	n, err := u.file.Read(b)
	if u.replica.starts.Load() != u.starts {
		return 0, errors.New("the member has started")
	}
	return n, err
}

func (rep *replica) serveLog(w http.ResponseWriter, _ *http.Request) error {
	log, err := readLog(rep.folder.dataDir())
	if err != nil {
		return err
	}
	return json.NewEncoder(w).Encode(log)
}

// serveBackup sends a database that holds everything confirmed so far.
func (rep *replica) serveBackup(w http.ResponseWriter, request *http.Request) error {
	server := rep.member()
	if server == nil {
		return errMemberStopped
	}
	if err := rep.confirm(request.Context(), server); err != nil {
		return err
	}
	if err := rep.checkFormed(request.Context(), server); err != nil {
		return err
	}
	return rep.sendDatabase(request.Context(), w, server)
}

func (rep *replica) sendDatabase(ctx context.Context, w http.ResponseWriter, server *etcdserver.EtcdServer) error {
	rep.sending.RLock()
	defer rep.sending.RUnlock()
	return rep.withVerified(ctx, server, func(snapshot backend.Snapshot, _ *contents) { send(w, snapshot.Size(), snapshot) })
}

// send states the length first. That is how the caller notices a failure, for which it is too late to send an error.
func send(w http.ResponseWriter, length int64, data io.WriterTo) {
	w.Header().Set("Content-Length", strconv.FormatInt(length, 10))
	_, _ = data.WriteTo(w)
}

package ledger

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// discoveryWait is how long a member whose log knows no other voter listens for an announcement before it starts.
	discoveryWait = 4 * announceInterval
	// stallLimit is how long a started member may go without a leader before it stops and looks again.
	stallLimit = 8 * time.Second
	// logInterval spaces out the reminders of what a coordinator waits for.
	logInterval = 10 * time.Second
)

// rejoin returns the member once it has caught up and votes. Each attempt begins with the member stopped and relies
// on nothing that an earlier one did, so it may be killed anywhere.
func (rep *replica) rejoin(ctx context.Context, force bool) (*etcdserver.EtcdServer, error) {
	if len(rep.stopped.Voters) == 1 && !rep.regroups {
		for began := time.Now(); len(rep.hearOf(rep.from)) == 1 && time.Since(began) < discoveryWait; {
			if err := pause(ctx, tick); err != nil {
				return nil, err
			}
		}
	}
	nextLog := time.Now().Add(callTimeout)
	waiting := func(reason error) {
		if time.Now().After(nextLog) {
			if misfit := rep.misfit.Swap(nil); misfit != nil { // It would pass for one that is down.
				reason = *misfit
			}
			rep.log.Warn("waiting for the other coordinators", "reason", reason)
			nextLog = time.Now().Add(logInterval)
		}
	}
	for began, verified := time.Now(), time.Now(); ; {
		if time.Since(verified) > stallLimit { // The others may be waiting to copy a disk that has gone bad since.
			rep.stopMember()
			verified = time.Now()
		}
		if rep.unfit != nil && rep.folder.alone {
			return nil, fmt.Errorf("cannot use %s (%w), and the run has no other coordinator to copy it from: check the disk, keep "+
				"this folder, and use `swarmweave restore` with a backup and another --dir", rep.folder.dataDir(), rep.unfit)
		}
		server, err := rep.start(ctx, force, time.Since(began) < stallLimit)
		if err == nil {
			if err = rep.catchUp(ctx, server, force, waiting); err == nil {
				return server, nil
			}
			rep.stopMember()
		}
		if errors.Is(err, errMadeForOne) || errors.Is(err, errDismissed) {
			return nil, err
		}
		waiting(err)
		rest := 2 * tick
		if errors.Is(err, errContradicted) {
			rest = electionTicks * tick // Each try has every coordinator read its whole ledger.
		}
		if pause(ctx, rest) != nil {
			return nil, fmt.Errorf("stopped waiting for the other coordinators (%w): %w", ctx.Err(), err)
		}
	}
}

// start starts the member in whichever way is safe now, or says why none is. A patient one waits out an election.
func (rep *replica) start(ctx context.Context, force, patient bool) (*etcdserver.EtcdServer, error) {
	leader, resumption, err := rep.decide(ctx, force, patient)
	switch {
	case err != nil:
		return nil, err
	case leader != "":
		return rep.startAfresh(ctx, leader)
	}
	return rep.resume(ctx, resumption)
}

// decide returns a leader to join, or else how to resume without one.
func (rep *replica) decide(ctx context.Context, force, patient bool) (string, resumption, error) {
	asked := rep.hearOf(rep.stopped.addresses()...)
	leader, reports := rep.survey(ctx, asked)
	if leader != nil || slices.ContainsFunc(reports, func(r report) bool { return r.Member != 0 }) {
		rep.foundLedger = true
	}
	if leader != nil {
		if rep.stopped.outgrew(*leader) {
			return "", resumption{}, fmt.Errorf("%s leads on a disk that is older than this one: if this lasts, stop it, or restart it "+
				"without --force; or to give up this copy, move %s away and start again", leader.Address, rep.folder.dataDir())
		}
		return leader.Address, resumption{}, rep.checkGeneration(*leader, force)
	}
	for _, r := range reports {
		if r.Leader != "" {
			rep.hearOf(r.Leader)
			return "", resumption{}, fmt.Errorf("%s follows %s, which does not answer: check that this coordinator can reach the "+
				"port after that one", r.Address, r.Leader)
		}
		rep.hearOf(r.addresses()...)
	}
	if !patient {
		rep.heedSummons()
	}
	if len(rep.hearOf()) > len(asked) {
		return "", resumption{}, errors.New("there are more coordinators to ask")
	}
	// Resuming would upset their election. But they may never hold one, if they cannot reach each other.
	if patient && electing(reports) {
		return "", resumption{}, errors.New("the others are electing a leader")
	}
	given := noWord
	if force {
		given = forced
	} else if rep.isVouchedFor {
		given = vouched
	}
	r, err := compareLogs(rep.stopped, reports, given)
	if err == nil && len(r.silent) > 0 {
		r, err = compareLogs(rep.stopped, rep.fence(ctx, reports, r.electionTerm), given)
	}
	if err == nil {
		err = rep.checkGeneration(r.best, force)
	}
	return "", r, err
}

// startAfresh trusts nothing on this disk: it takes a new identity and a copy of the leader's database.
func (rep *replica) startAfresh(ctx context.Context, leader string) (*etcdserver.EtcdServer, error) {
	response, err := rep.call(ctx, leader, admitPath)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	member, memberErr := types.IDFromString(response.Header.Get(memberHeader))
	cluster, clusterErr := types.IDFromString(response.Header.Get(clusterHeader))
	if err := errors.Join(memberErr, clusterErr); err != nil {
		return nil, err
	}
	if err := rep.install(leader, seed{member: member, cluster: clusterID(cluster), database: response.Body}); err != nil {
		return nil, err
	}
	return rep.startMember()
}

// resume starts the member under its old identity, with the best log.
func (rep *replica) resume(ctx context.Context, r resumption) (*etcdserver.EtcdServer, error) {
	if r.best.Address != rep.from || r.best.Member != r.member {
		if err := rep.copyBest(ctx, r); err != nil {
			return nil, err
		}
	}
	if !rep.regroups || rep.member() != nil {
		rep.stopMember() // It may have waited for long since it last looked.
	}
	if rep.unfit != nil {
		return nil, rep.unfit
	}
	if err := rep.vetOwn(ctx, r); err != nil {
		return nil, err
	}
	if len(r.best.Voters) == 1 && (!r.best.Cluster.madeForOne() || rep.folder.grows) {
		if err := rep.foundAgain(); err != nil {
			return nil, fmt.Errorf("cannot rewrite %s (%w): check the disk and its free space", rep.folder.dataDir(), err)
		}
	}
	err := amendLog(rep.folder.dataDir(), func(state *raftpb.HardState, _ position) {
		state.Term, state.Vote = new(max(state.GetTerm()+1, r.electionTerm)), nil
	})
	if err != nil {
		return nil, fmt.Errorf("cannot resume from %s (%w): check the disk and its free space", rep.folder.dataDir(), err)
	}
	rep.log.Info("compared logs with the other coordinators; resuming")
	return rep.startMember()
}

// foundAgain gives a lone founder a new cluster ID. Its log is the only one that starts without being compared, so
// others may have joined since, and be out of reach for now. They must not take it for the member that they knew.
func (rep *replica) foundAgain() error {
	log, err := readLog(rep.folder.dataDir())
	if err != nil {
		return err
	}
	cluster := log.Cluster.foundAgain()
	if relabel(rep.folder.dataDir(), log, cluster) == nil {
		rep.mu.Lock()
		defer rep.mu.Unlock()
		rep.stopped.Cluster = cluster
		return nil
	}
	rep.settleInstall()
	defer rep.stopMember() // It reads the log again.
	database, err := os.Open(log.databasePath(rep.folder.dataDir()))
	if err != nil {
		return err
	}
	defer database.Close()
	defer rep.settleInstall()
	sameLog := func(backend.Backend) (raftLog, error) { return log, nil }
	return seed{member: log.Member, cluster: cluster, database: database, prepare: sameLog}.install(rep.folder.dataDir())
}

// copyBest keeps this member's own database if it can, and else takes one that the others bear out.
func (rep *replica) copyBest(ctx context.Context, r resumption) error {
	log, err := rep.fetchLog(ctx, r)
	if err != nil {
		return err
	}
	own, c, err := verifyStopped(rep.folder.dataDir())
	if err == nil && own.Member == r.member && own.Cluster == r.best.Cluster && log.goesOnFrom(c.applied, c.appliedTerm) {
		database, err := os.Open(own.databasePath(rep.folder.dataDir()))
		if err != nil {
			return err
		}
		defer database.Close()
		sameLog := func(backend.Backend) (raftLog, error) { return log, nil }
		return rep.install(r.best.Address, seed{member: r.member, cluster: r.best.Cluster, database: database, prepare: sameLog})
	}
	source, err := rep.oldestContinued(ctx, r, log)
	if err != nil {
		return err
	}
	response, err := rep.call(ctx, source, databasePath)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	vet := func(c *contents) (err error) {
		if err := rep.vetCopy(ctx, r, source, c); err != nil {
			return err
		}
		// The log is fetched again, so that it reaches at least as far as the database.
		if log, err = rep.fetchLog(ctx, r); err == nil && source != r.best.Address && !log.goesOnFrom(c.applied, c.appliedTerm) {
			err = errors.New("the best log no longer continues it")
		}
		return err
	}
	newLog := func(backend.Backend) (raftLog, error) { return log, nil }
	return rep.install(source, seed{member: r.member, cluster: r.best.Cluster, database: response.Body, vet: vet, prepare: newLog})
}

func (rep *replica) fetchLog(ctx context.Context, r resumption) (log raftLog, err error) {
	response, err := rep.call(ctx, r.best.Address, logPath)
	if err != nil {
		return raftLog{}, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&log)
	if err == nil && (log.Member != r.best.Member || log.Cluster != r.best.Cluster || log.End.compare(r.best.End) < 0) {
		err = errors.New("its log has changed since it was compared")
	}
	log.State = &raftpb.HardState{Term: new(max(log.State.GetTerm(), r.electionTerm))}
	return log, err
}

func (rep *replica) install(source string, s seed) error {
	defer rep.stopMember() // It reads the log again, which may have changed even after a failure.
	defer rep.settleInstall()
	switch err := s.install(rep.folder.dataDir()); {
	case errors.Is(err, errContradicted):
		return err
	case errors.Is(err, ErrDamaged):
		return fmt.Errorf("refused the copy from %s (%w): if this lasts, check both disks", source, err)
	case err != nil:
		return fmt.Errorf("copying the ledger from %s (%w): if this lasts, check this disk's free space", source, err)
	}
	rep.log.Info("copied the ledger", "from", source)
	return rep.changeFolder(func(f *folder) { f.alone, f.grows = s.cluster.madeForOne(), false })
}

// catchUp waits until the member holds all that is confirmed. Only then does a learner ask for a vote.
// While it has a leader it never gives up, because starting over would only add to whatever load slows it.
func (rep *replica) catchUp(ctx context.Context, server *etcdserver.EtcdServer, force bool, waiting func(error)) error {
	for led := time.Now(); ; {
		err := rep.becomeVoter(ctx, server)
		if err != nil {
			err = fmt.Errorf("not yet caught up (%w): if this lasts, check that the coordinators reach each other's ports", err)
		} else if !force {
			err = rep.checkFormed(ctx, server)
		}
		if err == nil || errors.Is(err, errOutgrown) {
			return err
		}
		waiting(err)
		if time.Since(led) > electionTicks*tick {
			if isLed, hasStopped := rep.isLed(ctx, server); isLed {
				led = time.Now()
			} else if hasStopped { // It cannot start again while this one says that it leads.
				return err
			}
		}
		if time.Since(led) > stallLimit || stopping(server) || pause(ctx, tick/2) != nil {
			return err
		}
	}
}

// isLed asks the leader in the case of a learner, which holds no elections, and so never notices that its leader is gone.
func (rep *replica) isLed(ctx context.Context, server *etcdserver.EtcdServer) (isLed, hasStopped bool) {
	own := reportRunning(server, rep.from)
	if _, votes := own.Voters[rep.from]; votes || own.Leader == "" {
		return own.Leader != "", false
	}
	leader, others := rep.survey(ctx, []string{own.Leader})
	// One of two voters that has lost the other is as good as stopped: they must both resume, and cannot while a learner names a leader.
	hasStopped = len(others) > 0 && others[0].Leader == "" && (!others[0].Running || len(own.Voters) == 2)
	return leader != nil && leader.Cluster == own.Cluster, hasStopped
}

func (rep *replica) becomeVoter(ctx context.Context, server *etcdserver.EtcdServer) error {
	leader := leaderOf(server)
	if leader == "" {
		return errors.New("no leader")
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if err := rep.confirm(ctx, server); err != nil {
		return err
	}
	if self := server.Cluster().Member(server.MemberID()); self != nil && !self.IsLearner {
		return nil
	}
	response, err := rep.call(ctx, leader, promotePath)
	if err != nil {
		return err
	}
	return errors.Join(errors.New("not yet a voter"), response.Body.Close())
}

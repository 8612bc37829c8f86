package ledger

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func wantNoneRevoked(t *testing.T, nodes ...*node) {
	t.Helper()
	for _, n := range nodes {
		if revoked := testkit.Must(n.Revoked(within(t, longWait))); len(revoked) > 0 {
			t.Errorf("%s has a record that only one had", n.Address())
		}
	}
}

func TestTwoEqualCopiesOutvoteTheirLeader(t *testing.T) {
	t.Parallel()
	nodes := newRun(t, 3)
	leader, others, term := lead(nodes)
	commit(t, term, 0, 3)
	leader.diverge()
	commit(t, term, 3, 4)
	if settle(t, func(ctx context.Context) error { return leader.prune(ctx, defaultRetention) }) == nil {
		t.Fatal("it has told the others that they are wrong")
	}
	leader.reopen()
	_, _, term = lead(nodes)
	commit(t, term, 4, 5)
	wantSteps(t, 5, others...)
	wantNoneRevoked(t, nodes...)
}

// After an outage, the one that differs has the best log.
func TestTheBestLogDoesNotBringItsDatabase(t *testing.T) {
	t.Parallel()
	nodes := newRun(t, 3)
	leader, others, term := lead(nodes)
	commit(t, term, 0, 3)
	wantSteps(t, 3, nodes...)
	leader.diverge()
	others[0].kill()
	commit(t, term, 3, 4)
	others[1].kill()
	_ = term.Commit(within(t, 10*tick), receipt(0, 4, 1)) // It reaches no other log.
	leader.kill()

	// By hand, so that nobody is elected and then copied.
	best := leader.openReplica()
	rep := others[0].openReplica()
	testkit.Check(t, rep.copyBest(t.Context(), resumption{member: rep.stopped.Member, best: best.stopped}))
	if rep.stopped.End != best.stopped.End {
		t.Fatalf("its log ends at %v, not %v", rep.stopped.End, best.stopped.End)
	}
	rep.close()
	others[0].config.Dir = restoredAlone(others[0])
	open(others[0])
	wantNoneRevoked(t, others[0])
	testkit.Must(others[0].Receipt(t.Context(), 0, 3))
}

// After an outage, the one that differs has the best log, and the third has an empty disk. Two would then outvote the sound one.
func TestAnEmptyDiskTakesNoDatabaseThatAnotherCoordinatorContradicts(t *testing.T) {
	t.Parallel()
	nodes := newRun(t, 3)
	leader, others, term := lead(nodes)
	commit(t, term, 0, 3)
	leader.diverge()
	commit(t, term, 3, 4)
	wantSteps(t, 4, nodes...)
	for _, n := range nodes {
		n.kill()
	}

	best, emptied := leader.openReplica(), others[0]
	others[1].openReplica()
	emptied.config.Dir = t.TempDir()
	rep := emptied.openReplica()
	eventually(t, "a copy, or a refusal", func() bool {
		err := rep.copyBest(t.Context(), resumption{member: best.stopped.Voters[rep.from], best: best.stopped})
		return err == nil || errors.Is(err, errContradicted)
	})
	copied, _ := checksumsIn(emptied.dataDir()) // After a refusal there is none.
	if _, has := copied["revoked/0000000000000007"]; has {
		t.Error("it has copied a record that only one had")
	}
}

// With whole starts. One against one, nobody may answer until the organiser has said which is right.
func TestTwoLedgersThatDifferAfterAnOutageWaitForTheOrganiser(t *testing.T) {
	t.Parallel()
	nodes := newRun(t, 3)
	faulty, others, term := lead(nodes)
	commit(t, term, 0, 3)
	faulty.diverge()
	commit(t, term, 3, 4)
	wantSteps(t, 4, nodes...)
	for _, n := range nodes {
		n.kill()
	}
	others[0].config.Dir = t.TempDir()
	for _, n := range nodes {
		n.begin()
	}
	time.Sleep(callTimeout + electionTicks*tick)
	for _, n := range nodes {
		if len(n.opened) > 0 {
			t.Fatal(n.config.Address, " answers")
		}
	}
	for _, n := range nodes {
		n.kill()
		n.config.Force = true
	}
	testkit.Check(t, os.Rename(faulty.dataDir(), filepath.Join(t.TempDir(), "ledger")))
	open(nodes...)
	wantSteps(t, 4, nodes...)
	wantNoneRevoked(t, nodes...)
}

// The sound database ends before the other went wrong, so the two cannot be told apart. But the log continues it.
func TestAnEmptyDiskTakesTheOldestDatabaseThatTheBestLogContinues(t *testing.T) {
	t.Parallel()
	nodes := newRun(t, 3)
	faulty, others, term := lead(nodes)
	commit(t, term, 0, 3)
	wantSteps(t, 3, nodes...)
	others[1].kill()
	faulty.diverge()
	commit(t, term, 3, 5)
	faulty.kill()
	emptied := others[0]
	emptied.kill()

	best := faulty.openReplica()
	others[1].openReplica()
	emptied.config.Dir = t.TempDir()
	rep := emptied.openReplica()
	testkit.Check(t, rep.copyBest(t.Context(), resumption{member: best.stopped.Voters[rep.from], best: best.stopped}))
	rep.close()
	emptied.config.Dir = restoredAlone(emptied)
	open(emptied)
	wantNoneRevoked(t, emptied)
	wantSteps(t, 5, emptied)
}

// It has the best log, so it could be elected, and would answer from its own records.
func TestALedgerThatTwoContradictDoesNotResume(t *testing.T) {
	t.Parallel()
	nodes := newRun(t, 3)
	faulty, _, term := lead(nodes)
	commit(t, term, 0, 3)
	faulty.diverge()
	commit(t, term, 3, 4)
	wantSteps(t, 4, nodes...)
	for _, n := range nodes {
		n.kill()
	}
	open(nodes...)
	wantSteps(t, 4, nodes...)
	wantNoneRevoked(t, nodes...)
}

func restoredAlone(n *node) (dir string) {
	dir = n.t.TempDir()
	testkit.Check(n.t, Restore(backUp(n), dir, n.config.Address, 1))
	return dir
}

func TestEtcdsCopyIsRefusedIfAnotherCoordinatorContradictsIt(t *testing.T) {
	t.Parallel()
	leader, others, term := lead(newRun(t, 3))
	commit(t, term, 0, 3)
	leader.diverge()
	commit(t, term, 3, 4)
	message := testkit.Must(proto.Marshal(&raftpb.Message{}))
	body := bytes.NewBuffer(append(binary.BigEndian.AppendUint64(nil, uint64(len(message))), message...))
	snapshot := leader.server.Backend().Snapshot()
	testkit.Must(snapshot.WriteTo(body))
	testkit.Check(t, snapshot.Close())
	eventually(t, "it refused", func() bool {
		answer := httptest.NewRecorder()
		others[0].replica.routes().ServeHTTP(answer, httptest.NewRequest(http.MethodPost, rafthttp.RaftSnapshotPrefix, bytes.NewReader(body.Bytes())))
		return strings.Contains(answer.Body.String(), "differ")
	})
}

// loseLastTransaction leaves a stopped node's database consistent in itself.
func (n *node) loseLastTransaction() {
	database := testkit.Must(bolt.Open(n.databasePath(), 0o600, nil))
	testkit.Check(n.t, errors.Join(database.Update(func(tx *bolt.Tx) error {
		keys := tx.Bucket(schema.Key.Name())
		name, _ := keys.Cursor().Last()
		for last := mvcc.BytesToRev(name).Main; mvcc.BytesToRev(name).Main == last; name, _ = keys.Cursor().Last() {
			testkit.Check(n.t, keys.Delete(name))
		}
		return nil
	}), database.Close()))
}

// Its log has no transaction after its snapshot, against which to hold the database's last.
func TestAStoppedMemberMissesItsLastTransaction(t *testing.T) {
	t.Parallel()
	for name, stopped := range map[string]func(t *testing.T) *node{
		"after a copy": func(t *testing.T) *node {
			_, others, term := lead(newRun(t, 3))
			commit(t, term, 0, 3)
			others[0].kill()
			open(others[0])
			others[0].kill()
			return others[0]
		},
		"after a restore": func(t *testing.T) *node {
			n := stoppedLedger(t)
			n.config.Dir = restoredAlone(n)
			return n
		},
		"after a snapshot of its own": func(t *testing.T) *node {
			n, _, term := lead(newRun(t, 1))
			commit(t, term, 0, 3)
			n.kill()
			n.noteSnapshotAtEnd()
			return n
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := stopped(t)
			_, _, err := verifyStopped(n.dataDir())
			testkit.Check(t, err)
			n.loseLastTransaction()
			_, _, err = verifyStopped(n.dataDir())
			wantError(t, err, ErrDamaged)
		})
	}
}

func (n *node) noteSnapshotAtEnd() {
	log, voters := n.appliedLog(), &raftpb.ConfState{}
	for _, member := range testkit.Must(reportStopped(n.dataDir(), n.config.Address)).Voters {
		voters.Voters = append(voters.Voters, uint64(member))
	}
	file := testkit.Must(wal.Open(zap.NewNop(), datadir.ToWALDir(n.dataDir()), log.Snapshot))
	_, _, _, err := file.ReadAll()
	testkit.Check(n.t, errors.Join(err,
		file.SaveSnapshot(&walpb.Snapshot{Index: &log.End.Index, Term: &log.End.Term, ConfState: voters}),
		file.Save(&raftpb.HardState{Term: log.State.Term, Commit: &log.End.Index}, nil), file.Close()))
}

// Nobody can bear out the newest records, and the old disk's revision has been compacted away. That is no contradiction.
func TestTheOnlyCopyOfTheNewestRecordsIsTakenAfterAnOutage(t *testing.T) {
	t.Parallel()
	nodes := newRun(t, 3)
	best, others, term := lead(nodes)
	commit(t, term, 0, 3)
	wantSteps(t, 3, nodes...)
	others[1].kill()
	commit(t, term, 3, 5)
	testkit.Check(t, settle(t, func(ctx context.Context) error { return best.prune(ctx, defaultRetention) }))
	commit(t, term, 5, 6)
	wantSteps(t, 6, best)
	best.kill()
	others[0].kill()
	best.noteSnapshotAtEnd()
	others[0].config.Dir = t.TempDir()
	open(nodes...)
	wantSteps(t, 6, nodes...)
}

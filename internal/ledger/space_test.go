package ledger

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/test/testkit/smalldisk"
)

func putNumber(key string, n uint64) []clientv3.Op {
	return []clientv3.Op{clientv3.OpPut(key, fmt.Sprintf("%016x", n))}
}

// A disk that fills up cuts the log's last record short, and mending that takes room.
func TestAFullDiskIsNotCalledDamage(t *testing.T) {
	t.Parallel()
	n, _, term := lead(newRun(t, 1))
	commit(t, term, 0, 3)
	n.kill()
	disk := smalldisk.New(t, 64<<20)
	testkit.Check(t, os.CopyFS(filepath.Join(disk, "run"), os.DirFS(n.config.Dir)))
	n.config.Dir = filepath.Join(disk, "run")
	path := testkit.Must(filepath.Glob(filepath.Join(datadir.ToWALDir(n.dataDir()), "*.wal")))[0]
	data := testkit.Must(os.ReadFile(path))
	binary.LittleEndian.PutUint64(data[(len(bytes.TrimRight(data, "\x00"))+7)&^7:], 2048)
	testkit.Check(t, os.WriteFile(path, data, 0o600))
	spare := filepath.Join(disk, "spare")
	testkit.Check(t, os.WriteFile(spare, make([]byte, 1<<20), 0o600))
	free := smalldisk.Fill(t, disk)
	testkit.Check(t, os.Remove(spare))

	rep := n.openReplica()
	_, err := rep.start(t.Context(), false, false)
	if text := fmt.Sprint(err); !strings.Contains(text, "free space") || strings.Contains(text, "empty") || strings.Contains(text, "damaged") {
		t.Errorf("about the only copy of the ledger and of the run's key, it says: %v", err)
	}
	rep.close()
	free()
	open(n)
	wantSteps(t, 3, n)
	n.kill()
}

// etcd raises this alarm when a database reaches its quota, and then refuses every write as it applies it.
func TestALedgerThatWasOnceFullIsNotDamaged(t *testing.T) {
	t.Parallel()
	n, _, term := lead(newRun(t, 1))
	commit(t, term, 0, 3)
	testkit.Must(n.server.Alarm(t.Context(), &etcdserverpb.AlarmRequest{
		Action: etcdserverpb.AlarmRequest_ACTIVATE, MemberID: uint64(n.server.MemberID()), Alarm: etcdserverpb.AlarmType_NOSPACE}))
	wantError(t, term.Commit(t.Context(), receipt(0, 3, 1)), records.ErrUnknown)
	n.kill()
	backUp(n)
	open(n)
	_, _, term = lead([]*node{n})
	commit(t, term, 3, 4)
	wantSteps(t, 4, n)
	if n.server.Cfg.QuotaBackendBytes >= 0 {
		t.Error("it can happen again")
	}
}

func seating(peers ...uint64) *pb.Plan_Stage {
	return &pb.Plan_Stage{Groups: []*pb.Plan_Group{{Peers: peers}}}
}

func TestAStageThatHasYetToBeginKeepsItsPlan(t *testing.T) {
	t.Parallel()
	l, _, term := lead(newRun(t, 1))
	for step := uint64(1); step <= 8; step++ {
		testkit.Check(t, storePlan(t, term, &pb.Plan{Version: step, FirstStep: step, Stages: []*pb.Plan_Stage{seating(1), seating(2)}}))
		testkit.Check(t, storeReceipt(t, term, receipt(0, step, step)))
	}
	keep := records.Retention{ReceiptsPerStage: 2, ReceiptBytes: 1 << 20, NewestPlans: 1}
	testkit.Check(t, settle(t, func(ctx context.Context) error { return l.Prune(ctx, keep) }))
	for step := uint64(1); step <= 8; step++ {
		testkit.Check(t, storeReceipt(t, term, receipt(1, step, step)))
	}
}

// It runs alone, so that what is allocated meanwhile is its own. Go counts that whether or not it is collected.
func TestRecoveryDoesNotHoldTheLedgerInMemory(t *testing.T) {
	n, _, term := lead(newRun(t, 1))
	commit(t, term, 0, 0)
	for step := range uint64(32) {
		testkit.Check(t, storeReceipt(t, term, &pb.Receipt{Step: step, Plan: 1, Digest: make([]byte, 512<<10)}))
	}
	backup := backUp(n)
	n.kill()
	n.config.Dir = t.TempDir()
	testkit.Check(t, Restore(backup, n.config.Dir, n.config.Address, 3))
	rep := n.openReplica()
	defer func(rate int) { runtime.MemProfileRate = rate }(runtime.MemProfileRate)
	runtime.MemProfileRate = 512 << 10 // Anything far larger is sure to be noted.
	before := hugeAllocations()
	testkit.Check(t, rep.foundAgain())
	response, err := rep.call(t.Context(), rep.from, databasePath)
	testkit.Check(t, err)
	defer response.Body.Close()
	testkit.Must(io.Copy(io.Discard, response.Body))
	if count := hugeAllocations() - before; count > 0 {
		t.Errorf("the whole database was in memory %d times", count)
	}
}

func hugeAllocations() (count int64) {
	runtime.GC()
	runtime.GC()
	size, _ := runtime.MemProfile(nil, true)
	profile := make([]runtime.MemProfileRecord, size+1000)
	size, _ = runtime.MemProfile(profile, true)
	for _, r := range profile[:size] {
		if r.AllocObjects > 0 && r.AllocBytes/r.AllocObjects >= 16<<20 {
			count += r.AllocObjects
		}
	}
	return count
}

// appliedLog returns as much of a stopped node's log as its database has applied.
func (n *node) appliedLog() raftLog {
	log, c, err := verifyStopped(n.dataDir())
	testkit.Check(n.t, err)
	log.End.Index, log.End.Term, log.Entries = c.applied, c.appliedTerm, log.Entries[:c.applied-log.Snapshot.GetIndex()]
	return log
}

// crashedFollower stops a run of three that has 6 steps. A follower's log is then written again, by write.
func crashedFollower(t *testing.T, write func(file *wal.WAL, log raftLog)) {
	nodes := newRun(t, 3)
	_, others, term := lead(nodes)
	commit(t, term, 0, 6)
	wantSteps(t, 6, nodes...)
	n := others[0]
	n.kill()
	for _, n := range nodes {
		n.kill()
	}
	dir, log := datadir.ToWALDir(n.dataDir()), n.appliedLog()
	old := testkit.Must(wal.OpenForRead(zap.NewNop(), dir, log.Snapshot))
	header, _, _, err := old.ReadAll()
	testkit.Check(t, err)
	old.Close()
	testkit.Check(t, os.RemoveAll(dir))
	file := testkit.Must(wal.Create(zap.NewNop(), dir, header))
	testkit.Check(t, file.SaveSnapshot(log.Snapshot))
	write(file, log)
	testkit.Check(t, file.Close())

	if own, err := reportStopped(n.dataDir(), n.config.Address); err != nil || own.End != log.End {
		t.Fatalf("its log ends at %v, not %v: %v", own.End, log.End, err)
	}
	// It must be able to start from its own disk, as it does when its log is the best.
	rep := n.openReplica()
	testkit.Must(rep.resume(t.Context(), resumption{member: rep.stopped.Member, best: rep.stopped}))
	rep.close()
	open(nodes...)
	wantSteps(t, 6, nodes...)
}

// A follower notes its own snapshot from one goroutine, and the one that its leader sends from another.
func TestSnapshotsThatWereNotedOutOfOrderAreNoDamage(t *testing.T) {
	t.Parallel()
	crashedFollower(t, func(file *wal.WAL, log raftLog) {
		own, members := log.Entries[0], &raftpb.ConfState{}
		for id := range log.membersAtEnd(log.Snapshot.ConfState) {
			members.Voters = append(members.Voters, id)
		}
		testkit.Check(t, file.Save(&raftpb.HardState{Term: log.State.Term, Commit: own.Index}, log.Entries[:1]))
		testkit.Check(t, file.SaveSnapshot(&walpb.Snapshot{Index: &log.End.Index, Term: &log.End.Term, ConfState: members}))
		testkit.Check(t, file.SaveSnapshot(&walpb.Snapshot{Index: own.Index, Term: own.Term, ConfState: log.Snapshot.ConfState}))
		testkit.Check(t, file.Save(&raftpb.HardState{Term: log.State.Term, Commit: &log.End.Index}, nil))
	})
}

// A follower applies what is confirmed while it writes that to its log, and a full disk may refuse only the log.
func TestADatabaseThatIsAheadOfItsLogIsNoDamage(t *testing.T) {
	t.Parallel()
	crashedFollower(t, func(file *wal.WAL, log raftLog) {
		written := log.Entries[:slices.IndexFunc(log.Entries, func(e *raftpb.Entry) bool { return bytes.Contains(e.Data, []byte("digest of 4")) })]
		testkit.Check(t, file.Save(&raftpb.HardState{Term: log.State.Term, Commit: written[len(written)-1].Index}, written))
	})
}

func TestAStepOfTwiceTheLargestRunFitsOneWrite(t *testing.T) {
	t.Parallel()
	_, _, term := lead(newRun(t, 1))
	plan, record, name := &pb.Plan{Version: 1}, &pb.RoundRecord{Number: 1}, strings.Repeat("n", 64)
	var receipts []*pb.Receipt
	for stage := range uint32(8) {
		r, schedule := receipt(stage, 1, 1), &pb.Schedule{Stage: stage}
		var peers []uint64
		for i := range uint32(2500) {
			id := ^uint64(stage<<16 | i)
			peers = append(peers, id)
			r.Members = append(r.Members, &pb.Receipt_Member{Id: id, Name: name, Group: i / 50, HandIn: id, Weight: 8, Loss: new(float32(1))})
			r.Slices = append(r.Slices, &pb.Slice{Owner: id, From: i << 16, To: (i + 1) << 16})
			schedule.Seats = append(schedule.Seats, &pb.Seat{Id: id, Name: name, Group: i / 50, Address: "[2001:db8:1111:2222:3333:4444:5555:6666]:7400"})
		}
		r.FirstSlices, schedule.Slices, schedule.Mirrors = r.Slices, r.Slices, r.Slices
		plan.Stages, receipts = append(plan.Stages, seating(peers...)), append(receipts, r)
		record.Memberships = append(record.Memberships, &pb.Membership{Schedule: schedule})
	}
	testkit.Check(t, storePlan(t, term, plan))
	testkit.Check(t, settle(t, func(ctx context.Context) error { return term.RecordRounds(ctx, record) }))
	testkit.Check(t, settle(t, func(ctx context.Context) error { return term.Commit(ctx, receipts...) }))
}

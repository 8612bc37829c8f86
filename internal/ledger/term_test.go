package ledger

import (
	"context"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/storage/schema"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestCommitRules(t *testing.T) {
	t.Parallel()
	l, _, term := lead(newRun(t, 1))
	ctx := within(t, longWait)
	plan := func(version, firstStep uint64) error {
		return term.StorePlan(ctx, &pb.Plan{Version: version, FirstStep: firstStep})
	}
	commit := func(stage uint32, step, plan uint64) error { return term.Commit(ctx, receipt(stage, step, plan)) }
	rival := receipt(0, 3, 1)
	rival.Aborted = "another outcome"

	for _, step := range []struct {
		what      string
		got, want error
	}{
		{"no plan yet", commit(0, 3, 1), records.ErrConflict},
		{"a version skipped", plan(2, 0), records.ErrConflict},
		{"the first plan", plan(1, 2), nil},
		{"the same plan again", plan(1, 2), nil},
		{"another plan of that version", plan(1, 3), records.ErrConflict},
		{"before the first plan", commit(0, 1, 1), records.ErrConflict},
		{"plan 0", commit(0, 1, 0), records.ErrConflict},
		{"no such stage", commit(8, 3, 1), records.ErrConflict},
		{"a step without a successor", commit(0, math.MaxUint64, 1), records.ErrConflict},
		{"a stage begins anywhere", commit(0, 3, 1), nil},
		{"the same receipt again", commit(0, 3, 1), nil},
		{"another receipt of that step", term.Commit(ctx, rival), records.ErrConflict},
		{"an earlier step", commit(0, 2, 1), records.ErrConflict},
		{"a step skipped", commit(0, 5, 1), records.ErrConflict},
		{"a plan for a decided step", plan(2, 3), records.ErrConflict},
		{"a plan for later", plan(2, 5), nil},
		{"a plan for before the last plan", plan(3, 4), records.ErrConflict},
		{"too new a plan", commit(0, 4, 2), records.ErrConflict},
		{"the old plan, still in force", commit(0, 4, 1), nil},
		{"too old a plan", commit(0, 5, 1), records.ErrConflict},
		{"a plan that supersedes", plan(3, 5), nil},
		{"the superseded plan", commit(0, 5, 2), records.ErrConflict},
		{"a plan not yet stored", commit(0, 5, 4), records.ErrConflict},
		{"the superseding plan", commit(0, 5, 3), nil},
		{"a stage that lags", commit(1, 2, 1), nil},
	} {
		t.Run(step.what, func(t *testing.T) { wantError(t, step.got, step.want) })
	}

	testkit.Must(l.Claim(ctx))
	wantError(t, commit(0, 6, 3), records.ErrDeposed)
	wantError(t, plan(4, 9), records.ErrDeposed)
	testkit.Check(t, commit(0, 5, 3)) // It was stored in time.

	if last := testkit.Must(l.LastReceipt(ctx, 0)); last.Step != 5 || last.Epoch != term.Epoch {
		t.Errorf("the last receipt is %v", last)
	}
	_, err := l.LastReceipt(ctx, 2)
	wantError(t, err, records.ErrUndecided)
	_, err = l.Receipt(ctx, 0, 6)
	wantError(t, err, records.ErrUndecided)
	if receipts, plans := testkit.Must(l.Receipts(ctx, 0, 4)), testkit.Must(l.Plans(ctx, 0)); len(receipts) != 2 || len(plans) != 3 {
		t.Errorf("got %v and %v", receipts, plans)
	}
}

func TestStagesCommitAtOnceAndEachStepOnce(t *testing.T) {
	t.Parallel()
	l, _, term := lead(newRun(t, 1))
	commit(t, term, 0, 0)
	before := l.server.AppliedIndex()
	var wins atomic.Int32
	var all sync.WaitGroup
	for stage := range l.Settings().Stages {
		for attempt := range uint32(3) {
			all.Go(func() {
				if term.Commit(t.Context(), &pb.Receipt{Stage: stage, Plan: 1, Attempt: attempt}) == nil {
					wins.Add(1)
				}
			})
		}
	}
	all.Wait()
	// etcd writes a few entries of its own soon after it starts.
	if entries := l.server.AppliedIndex() - before; wins.Load() != 8 || entries > 24+3 {
		t.Errorf("24 commits to 8 stages: %d won, in %d raft entries", wins.Load(), entries)
	}
}

func TestAMinorityCommitsNothing(t *testing.T) {
	t.Parallel()
	nodes := newRun(t, 3)
	old, others, oldTerm := lead(nodes)
	commit(t, oldTerm, 0, 3)
	old.server.PauseSending()
	stale := receipt(0, 3, 1)
	stale.Digest = []byte("stale")
	wantError(t, oldTerm.Commit(within(t, longWait), stale), records.ErrUnknown)
	_, err := old.Receipt(within(t, 100*time.Millisecond), 0, 0)
	wantError(t, err, records.ErrUnknown)

	_, _, term := lead(others)
	old.server.ResumeSending()
	wantSteps(t, 3, old)
	wantError(t, storeReceipt(t, oldTerm, stale), records.ErrDeposed)
	_, err = old.Claim(t.Context())
	wantError(t, err, records.ErrDeposed)
	commit(t, term, 3, 4)
	wantSteps(t, 4, nodes...)
}

func TestTheStoreStaysBounded(t *testing.T) {
	t.Parallel()
	l, _, term := lead(newRun(t, 1))
	keep := retention{Retention: records.Retention{ReceiptsPerStage: 10, ReceiptBytes: 8 * 450_000, NewestPlans: 1}}
	maintain := func(ctx context.Context) error { return l.maintain(ctx, keep) }
	// A plan begins at every fourth step, and supersedes one that never comes into force.
	var version uint64
	for step := range uint64(60) {
		for i := 0; i < 2 && step%4 == 0; i++ {
			version++
			testkit.Check(t, storePlan(t, term, &pb.Plan{Version: version, FirstStep: step}))
		}
		large := receipt(1, step, version)
		large.Digest = make([]byte, 100_000)
		testkit.Check(t, storeReceipt(t, term, receipt(0, step, version)))
		testkit.Check(t, storeReceipt(t, term, large))
		if step == 30 || step == 59 {
			testkit.Check(t, settle(t, maintain))
		}
	}
	testkit.Check(t, settle(t, maintain))

	ctx := within(t, longWait)
	if byCount, byBytes := len(testkit.Must(l.Receipts(ctx, 0, 0))), len(testkit.Must(l.Receipts(ctx, 1, 0))); byCount != 10 || byBytes != 4 {
		t.Errorf("kept %d small receipts and %d large", byCount, byBytes)
	}
	var versions []uint64
	for _, plan := range testkit.Must(l.Plans(ctx, 0)) {
		versions = append(versions, plan.Version)
	}
	if !slices.Equal(versions, []uint64{26, 28, 30}) {
		t.Errorf("kept plans %v", versions)
	}
	if size := l.server.Backend().Size(); size > 1_500_000 {
		t.Errorf("the database takes %d bytes for 0.4 MB of receipts", size)
	}
	_, err := l.Receipt(ctx, 0, 49)
	wantError(t, err, records.ErrPruned)
	wantError(t, storeReceipt(t, term, receipt(0, 49, 26)), records.ErrConflict)
	testkit.Check(t, storeReceipt(t, term, receipt(0, 60, 30)))
	testkit.Check(t, storeReceipt(t, term, receipt(2, 51, 26))) // A kept plan can still be used.
	testkit.Check(t, storePlan(t, term, &pb.Plan{Version: 31, FirstStep: 61}))
}

func TestContributionsOutlastTheirReceipts(t *testing.T) {
	t.Parallel()
	l, _, term := lead(newRun(t, 1))
	keep := retention{Retention: records.Retention{ReceiptsPerStage: 2, ReceiptBytes: 1 << 20, NewestPlans: 1}}
	testkit.Check(t, storePlan(t, term, &pb.Plan{Version: 1}))
	for step := uint64(1); step <= 10; step++ {
		for stage := range uint32(2) {
			r := receipt(stage, step, 1)
			r.Members = []*pb.Receipt_Member{{Id: 1, Name: "ada", Weight: 3}}
			r.Slices = []*pb.Slice{{Owner: 1, To: 1}, {Owner: 2, From: 1, To: 4}}
			testkit.Check(t, storeReceipt(t, term, r))
		}
		if step%4 == 0 {
			testkit.Check(t, settle(t, func(ctx context.Context) error { return l.maintain(ctx, keep) }))
		}
	}
	got := &pb.Account{Lines: testkit.Must(l.Contributions(within(t, longWait)))}
	want := &pb.Account{Lines: []*pb.Account_Line{{Id: 1, Name: "ada", Steps: 20, Weight: 60, Aggregated: 5}, {Id: 2, Aggregated: 15}}}
	if !proto.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestAbortsDoNotPushOutTheReceiptsOfTheLastCommits(t *testing.T) {
	for name, keep := range map[string]records.Retention{
		"by their number": {ReceiptsPerStage: 3, ReceiptBytes: 1 << 30},
		"by their size":   {ReceiptsPerStage: 100, ReceiptBytes: 8 * 40_000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l, _, term := lead(newRun(t, 1))
			testkit.Check(t, storePlan(t, term, &pb.Plan{Version: 1}))
			const firstCommit, lastStep = 0, 22
			for step := range uint64(lastStep + 1) {
				r := receipt(0, step, 1)
				if r.History = step; step > 1 && step < lastStep {
					r.Digest, r.Aborted, r.Dropped = nil, "nobody came", []*pb.Drop{{Id: 1, Detail: strings.Repeat("x", 5000)}}
				}
				testkit.Check(t, storeReceipt(t, term, r))
				if step%11 == 0 {
					testkit.Check(t, settle(t, func(ctx context.Context) error { return l.maintain(ctx, retention{Retention: keep}) }))
				}
			}
			kept, sizeBytes := testkit.Must(l.Receipts(within(t, longWait), 0, 0)), 0
			for i, r := range kept {
				if sizeBytes += proto.Size(r); r.History != firstCommit+uint64(i) || (r.Aborted == "") == (r.Digest == nil) {
					t.Fatalf("receipt %d of those kept is of step %d, with the history %d", i, r.Step, r.History)
				}
			}
			if len(kept) != lastStep+1 || sizeBytes > 40_000 {
				t.Errorf("it keeps %d receipts, of %d bytes", len(kept), sizeBytes)
			}
		})
	}
}

func TestCallsDuringAndAfterCloseFailCleanly(t *testing.T) {
	t.Parallel()
	n, _, term := lead(newRun(t, 1))
	commit(t, term, 0, 1)
	l, ctx := n.Ledger, within(t, longWait)
	var callers sync.WaitGroup
	for _, call := range []func() error{
		func() error { _, err := l.LastReceipt(ctx, 0); return err },
		func() error { _, err := l.Claim(ctx); return err },
		func() error { return l.maintain(ctx, defaultRetention) },
		func() error { return l.WatchRevoked(ctx, nil) },
	} {
		callers.Go(func() {
			for call() == nil {
				time.Sleep(time.Millisecond)
			}
		})
	}
	time.Sleep(2 * tick)
	l.Close()
	callers.Wait()
	wantError(t, term.Commit(ctx, receipt(0, 1, 1)), records.ErrUnknown)
	testkit.Check(t, ctx.Err())
}

// Shrinking the file holds up every write until all who read it have finished.
func TestASlowCopyDoesNotHoldUpMaintenanceOrCommits(t *testing.T) {
	t.Parallel()
	l, _, term := lead(newRun(t, 1))
	ctx, keep := within(t, longWait), retention{Retention: records.Retention{ReceiptsPerStage: 1, ReceiptBytes: 1 << 20, NewestPlans: 1}}
	commit(t, term, 0, 0)
	for step := range uint64(10) {
		testkit.Check(t, term.Commit(ctx, &pb.Receipt{Step: step, Plan: 1, Digest: make([]byte, 100_000)}))
	}
	testkit.Check(t, l.prune(ctx, keep))
	for range 2 {
		schema.CreateMetaBucket(l.server.Backend().BatchTx())
		l.server.Backend().ForceCommit()
	}

	reader, writer := io.Pipe()
	defer reader.Close()
	go l.replica.serveBackup(pipedResponse{httptest.NewRecorder(), writer}, httptest.NewRequest(http.MethodPost, backupPath, nil)) //nolint:errcheck // It is cut off.
	testkit.Must(reader.Read(make([]byte, 1)))
	maintained := make(chan error, 1)
	go func() { maintained <- l.maintain(ctx, keep) }()
	select {
	case err := <-maintained:
		testkit.Check(t, err)
	case <-ctx.Done():
		t.Error("maintenance waits for the copy")
	}
	testkit.Check(t, term.Commit(t.Context(), receipt(0, 10, 1)))
}

type pipedResponse struct {
	http.ResponseWriter
	body io.Writer
}

func (r pipedResponse) Write(data []byte) (int, error) { return r.body.Write(data) }

func TestReceiptsThatGoTogetherAreAllStoredOrNone(t *testing.T) {
	t.Parallel()
	l, _, term := lead(newRun(t, 1))
	ctx := within(t, longWait)
	testkit.Check(t, term.StorePlan(ctx, &pb.Plan{Version: 1}))
	testkit.Check(t, term.Commit(ctx, receipt(0, 1, 1), receipt(1, 1, 1)))
	testkit.Check(t, term.Commit(ctx, receipt(0, 1, 1), receipt(1, 1, 1)))
	testkit.Check(t, term.Commit(ctx, receipt(1, 2, 1)))

	wantError(t, term.Commit(ctx, receipt(0, 2, 1), receipt(1, 2, 1)), records.ErrConflict)
	wantError(t, term.Commit(ctx, receipt(0, 2, 1), receipt(1, 3, 1)), records.ErrConflict)
	longest := make([]*pb.Receipt, 1024) // etcd must not find it too long, though this run lacks its stages
	for stage := range longest {
		longest[stage] = receipt(uint32(stage), 2, 1)
	}
	wantError(t, term.Commit(ctx, longest...), records.ErrConflict)
	_, err := l.Receipt(ctx, 0, 2)
	wantError(t, err, records.ErrUndecided)
}

func TestAPlanThatBeginsSoonerInAStageIsTheOnlyOneInForceThere(t *testing.T) {
	t.Parallel()
	const newcomer, lagging = 7, 1
	l, _, term := lead(newRun(t, 1))
	ctx := within(t, longWait)
	sooner := func(version, step uint64) *pb.Plan {
		stages := []*pb.Plan_Stage{{}, {Groups: []*pb.Plan_Group{{Peers: []uint64{newcomer}}}}}
		return &pb.Plan{Version: version, FirstStep: 50, StageFirstSteps: []uint64{50, step}, Stages: stages}
	}
	wantError(t, storePlan(t, term, &pb.Plan{Version: 1, FirstStep: 1}), nil)
	wantError(t, storeReceipt(t, term, receipt(lagging, 1, 1)), nil)
	wantError(t, storePlan(t, term, sooner(2, 1)), records.ErrConflict)
	wantError(t, storePlan(t, term, sooner(2, 3)), nil)
	for version := range uint64(3) { // these supersede it from step 50
		wantError(t, storePlan(t, term, &pb.Plan{Version: 3 + version, FirstStep: 50}), nil)
	}
	wantError(t, storeReceipt(t, term, receipt(lagging, 2, 2)), records.ErrConflict)
	wantError(t, storeReceipt(t, term, receipt(lagging, 2, 1)), nil)
	wantError(t, storeReceipt(t, term, receipt(lagging, 3, 1)), records.ErrConflict)
	wantError(t, l.Prune(ctx, records.Retention{ReceiptsPerStage: 10, ReceiptBytes: 1 << 20, NewestPlans: 1}), nil)

	term = testkit.Must(l.Claim(ctx))
	if plans, _, err := term.Inheritance(ctx); err != nil || len(plans) != 3 || plans[1].Version != 2 {
		t.Fatalf("the next leader inherits %v (%v)", plans, err)
	}
	wantError(t, storeReceipt(t, term, receipt(lagging, 3, 1)), records.ErrConflict)
	wantError(t, storeReceipt(t, term, receipt(lagging, 3, 5)), records.ErrConflict)
	wantError(t, storeReceipt(t, term, receipt(lagging, 3, 2)), nil)
	wantError(t, storeReceipt(t, term, receipt(0, 3, 2)), records.ErrConflict)
	wantError(t, storeReceipt(t, term, receipt(0, 3, 1)), nil)
	for step, wantSeated := range map[uint64]bool{2: false, 3: true, 49: true, 50: false} {
		if stage, seated, err := l.StageOf(ctx, newcomer, step); err != nil || seated != wantSeated || (seated && stage != lagging) {
			t.Errorf("at step %d the newcomer has stage %d, and is seated: %v (%v)", step, stage, seated, err)
		}
	}
}

func TestNoReceiptIsStoredWithAPeerThatWasRevokedFirst(t *testing.T) {
	t.Parallel()
	l, _, term := lead(newRun(t, 1))
	ctx := within(t, longWait)
	with := func(step, member, owner uint64) *pb.Receipt {
		r := receipt(0, step, 1)
		r.Members, r.Slices = []*pb.Receipt_Member{{Id: member}}, []*pb.Slice{{Owner: owner}}
		return r
	}
	wantError(t, storePlan(t, term, &pb.Plan{Version: 1, FirstStep: 1}), nil)
	wantError(t, storeReceipt(t, term, with(1, 7, 7)), nil)
	wantError(t, l.Revoke(ctx, 7), nil)
	wantError(t, storeReceipt(t, term, with(1, 7, 7)), nil) // it is stored already
	wantError(t, storeReceipt(t, term, with(2, 7, 8)), records.ErrConflict)
	wantError(t, storeReceipt(t, term, with(2, 8, 7)), records.ErrConflict)
	wantError(t, storeReceipt(t, term, with(2, 8, 8)), nil)
}

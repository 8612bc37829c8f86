package ledger

import (
	"context"
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func checkpointOf(step uint64, digest string, settled bool) *pb.Checkpoint {
	return &pb.Checkpoint{Step: step, Settled: settled, Files: []*pb.Checkpoint_File{{Digest: []byte(digest)}}}
}

func wantCheckpoints(t *testing.T, got []*pb.Checkpoint, want ...*pb.Checkpoint) {
	t.Helper()
	if !slices.EqualFunc(got, want, func(a, b *pb.Checkpoint) bool { return proto.Equal(a, b) }) {
		t.Errorf("the ledger has %v, want %v", got, want)
	}
}

func TestOnlyTheLeaderStoresACheckpointAndASettledOneStands(t *testing.T) {
	t.Parallel()
	l, _, old := lead(newRun(t, 1))
	ctx := within(t, longWait)
	commit(t, old, 0, 4)
	settled, later := checkpointOf(2, "two keys'", true), checkpointOf(3, "one key's", false)
	testkit.Check(t, old.StoreCheckpoint(ctx, later))
	testkit.Check(t, old.StoreCheckpoint(ctx, checkpointOf(2, "one key's", false)))
	testkit.Check(t, old.StoreCheckpoint(ctx, settled))
	testkit.Check(t, old.StoreCheckpoint(ctx, settled)) // as after an unknown outcome
	wantError(t, old.StoreCheckpoint(ctx, checkpointOf(2, "one key's", false)), records.ErrConflict)
	wantError(t, old.StoreCheckpoint(ctx, checkpointOf(2, "others'", true)), records.ErrConflict)
	wantError(t, old.StoreCheckpoint(ctx, checkpointOf(4, "of an open step", true)), records.ErrConflict)

	term := testkit.Must(l.Claim(ctx))
	wantError(t, old.StoreCheckpoint(ctx, checkpointOf(1, "late", true)), records.ErrDeposed)
	wantError(t, old.ForgetCheckpoint(ctx, settled), records.ErrDeposed)
	testkit.Check(t, term.ForgetCheckpoint(ctx, checkpointOf(2, "one key's", false))) // it comes late
	wantCheckpoints(t, testkit.Must(term.Checkpoints(ctx)), settled, later)
	wantCheckpoints(t, testkit.Must(l.Checkpoints(ctx, 3)), later)
	testkit.Check(t, term.ForgetCheckpoint(ctx, settled))
	wantCheckpoints(t, testkit.Must(l.Checkpoints(ctx, 0)), later)
}

func TestCheckpointsOutlastPruningAndARestore(t *testing.T) {
	t.Parallel()
	l, _, term := lead(newRun(t, 1))
	ctx, record, backup := within(t, longWait), checkpointOf(1, "old", true), filepath.Join(t.TempDir(), "backup")
	commit(t, term, 0, 6)
	testkit.Check(t, term.StoreCheckpoint(ctx, record))
	keep := retention{Retention: records.Retention{ReceiptsPerStage: 2, ReceiptBytes: 1 << 20, NewestPlans: 1}}
	testkit.Check(t, settle(t, func(ctx context.Context) error { return l.maintain(ctx, keep) }))
	testkit.Must(Backup(ctx, l.config.Dir, backup))
	l.kill()
	l.config.Dir = t.TempDir()
	testkit.Check(t, Restore(backup, l.config.Dir, l.config.Address, 1))
	open(l)
	_, _, term = lead([]*node{l})
	wantCheckpoints(t, testkit.Must(term.Checkpoints(ctx)), record)
	wantError(t, term.StoreCheckpoint(ctx, checkpointOf(1, "new", true)), records.ErrConflict)
}

func TestReceiptsAreKeptSinceTheOlderSettledCheckpoint(t *testing.T) {
	t.Parallel()
	l, _, term := lead(newRun(t, 1))
	ctx, keep := within(t, longWait), retention{Retention: records.Retention{ReceiptsPerStage: 2, ReceiptBytes: 1 << 20, NewestPlans: 1}}
	testkit.Check(t, storePlan(t, term, &pb.Plan{Version: 1}))
	for step := range uint64(10) {
		stateful := receipt(0, step, 1)
		stateful.Stateful = true
		testkit.Check(t, storeReceipt(t, term, stateful))
	}
	for _, c := range []struct {
		record *pb.Checkpoint
		from   uint64
	}{{checkpointOf(3, "", true), 0}, {checkpointOf(5, "", false), 0}, {checkpointOf(7, "", true), 3}} {
		testkit.Check(t, term.StoreCheckpoint(ctx, c.record))
		testkit.Check(t, settle(t, func(ctx context.Context) error { return l.maintain(ctx, keep) }))
		if from := testkit.Must(l.Receipts(ctx, 0, 0))[0].Step; from != c.from {
			t.Errorf("after %v, they are kept from step %d", c.record, from)
		}
	}
}

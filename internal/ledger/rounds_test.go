package ledger

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestOnlyTheLeaderRecordsRoundsAndAReceiptReplacesTheRecord(t *testing.T) {
	t.Parallel()
	l, _, old := lead(newRun(t, 1))
	ctx := within(t, longWait)
	record := func(number uint64, stages ...uint32) *pb.RoundRecord {
		r := &pb.RoundRecord{Number: number, Clocks: []*pb.Clock{{ElapsedMs: uint32(number)}}}
		for _, stage := range stages {
			r.Memberships = append(r.Memberships, &pb.Membership{Schedule: &pb.Schedule{Stage: stage}, Closed: true})
		}
		return r
	}
	testkit.Check(t, old.RecordRounds(ctx, record(1, 0, 1)))
	testkit.Check(t, old.RecordRounds(ctx, record(2)))
	testkit.Check(t, old.RecordRounds(ctx, record(1, 2))) // a repeat that was overtaken
	commit(t, old, 0, 1)

	term := testkit.Must(l.Claim(ctx))
	wantError(t, old.RecordRounds(ctx, record(3, 3)), records.ErrDeposed)
	want := record(2, 1)
	want.Number = 0
	if got := testkit.Must(term.Rounds(ctx)); !proto.Equal(got, want) {
		t.Errorf("the successor finds %v", got)
	}
	testkit.Check(t, term.RecordRounds(ctx, record(1)))
	if got := testkit.Must(term.Rounds(ctx)); got.Clocks[0].ElapsedMs != 1 {
		t.Errorf("its own first record is not stored: %v", got)
	}
}

func TestEntriesFollowEachOtherAndComeWithTheirReceipts(t *testing.T) {
	t.Parallel()
	l, _, old := lead(newRun(t, 1))
	ctx := within(t, longWait)
	commit(t, old, 0, 1)
	entry := func(number uint64) *pb.Entry { return &pb.Entry{Number: number} }
	testkit.Check(t, old.Enter(ctx, entry(1), 1))
	testkit.Check(t, old.Enter(ctx, entry(1), 1)) // a repeat
	wantError(t, old.Enter(ctx, entry(3), 1), records.ErrConflict)
	wantError(t, old.Enter(ctx, entry(2), 2, &pb.Receipt{Step: 1, Plan: 7}), records.ErrConflict)
	testkit.Check(t, old.Enter(ctx, entry(2), 1))
	wantError(t, old.Enter(ctx, entry(2), 2, &pb.Receipt{Step: 1, Plan: 1}), records.ErrConflict)
	testkit.Check(t, old.Enter(ctx, entry(3), 2, &pb.Receipt{Step: 1, Plan: 1}))
	wantError(t, old.Enter(ctx, entry(1), 1), records.ErrConflict) // one that lands after it was deleted

	term := testkit.Must(l.Claim(ctx))
	wantError(t, old.Enter(ctx, entry(4), 4), records.ErrDeposed)
	_, last, err := term.Inheritance(ctx)
	if got := testkit.Must(term.Entries(ctx)); len(got) != 2 || got[0].Number != 2 || err != nil || last[0].GetStep() != 1 {
		t.Errorf("the successor finds %v and %v: %v", got, last, err)
	}
}

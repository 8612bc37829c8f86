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

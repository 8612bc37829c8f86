package ledger

import (
	"encoding/json"
	"fmt"
	"testing"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"pgregory.net/rapid"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// Entry 10 is confirmed on some majority. One disk may then be anything older. Whoever happens to answer, no member
// starts without that entry; and if all answer, every member starts.
func TestNoMemberResumesWithoutWhatWasConfirmed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		count := rapid.IntRange(2, 7).Draw(t, "voters")
		voters, reports := map[string]types.ID{}, make([]report, count)
		for i := range reports {
			index := rapid.Uint64Range(10, 12)
			if i > count/2 {
				index = rapid.Uint64Range(1, 12)
			}
			reports[i] = report{fmt.Sprint(i), "", false, types.ID(i + 1), position{1, 2, index.Draw(t, "index")}, 2, voters, nil, 0, false, false}
			voters[reports[i].Address] = reports[i].Member
		}
		switch bad := &reports[rapid.IntRange(0, count-1).Draw(t, "bad")]; rapid.IntRange(0, 2).Draw(t, "disk") {
		case 0:
			*bad = report{Address: bad.Address}
		case 1:
			bad.End.Index = rapid.Uint64Range(1, bad.End.Index).Draw(t, "rolled back to")
		case 2:
			*bad = report{bad.Address, "", false, 99, position{1, 1, 1}, 1, map[string]types.ID{bad.Address: 99, "another": 98}, nil, 0, false, false}
		}
		answered := rapid.Permutation(reports).Draw(t, "order")[:rapid.IntRange(1, count).Draw(t, "answers")]
		newcomer := report{Address: "newcomer"}

		start, err := compareLogs(answered[0], append(answered[1:], newcomer), noWord)
		if err == nil && (start.best.End.Index < 10 || start.electionTerm <= 2 || start.member != voters[answered[0].Address]) {
			t.Fatalf("resumed with %+v", start)
		}
		if err != nil && len(answered) == count {
			t.Fatal(err)
		}
	})
}

func TestALogFromBeforeAnyoneJoinedGivesWayHoweverLateItEnds(t *testing.T) {
	founder := report{"a:1", "", false, 1, position{1, 8, 12}, 8, map[string]types.ID{"a:1": 1}, nil, 0, false, false}
	joiner := report{"b:1", "", false, 2, position{1, 2, 9}, 2, map[string]types.ID{"a:1": 1, "b:1": 2}, nil, 0, false, false}
	for _, both := range [][]report{{founder, joiner}, {joiner, founder}} {
		if start := testkit.Must(compareLogs(both[0], both[1:], noWord)); start.best.Address != joiner.Address {
			t.Errorf("%s resumed with %+v", both[0].Address, start)
		}
	}
	if founder.End.Generation++; joiner.outgrew(founder) {
		t.Error("a restored log was taken for an old one")
	}
}

func TestVouchingCountsNoDiskThatHasLostItsLog(t *testing.T) {
	voters := map[string]types.ID{"a:1": 1, "b:1": 2, "c:1": 3}
	laggard := report{Address: "a:1", Member: 1, End: position{1, 2, 3}, Voters: voters}
	damaged, moved := report{Address: "b:1"}, report{Address: "b:1", Member: 2, End: position{1, 2, 9}, Voters: voters, Copied: true}
	for _, both := range [][]report{{laggard, damaged}, {damaged, laggard}} {
		if _, err := compareLogs(both[0], both[1:], vouched); err == nil {
			t.Errorf("%s goes on without the only other log that has all", both[0].Address)
		}
		testkit.Must(compareLogs(both[0], both[1:], forced))
	}
	testkit.Must(compareLogs(laggard, []report{moved}, vouched))
}

func FuzzReport(f *testing.F) {
	own := report{"a:1", "", false, 1, position{1, 2, 3}, 2, map[string]types.ID{"a:1": 1, "b:1": 2}, nil, 0, false, false}
	f.Add(testkit.Must(json.Marshal(report{"b:1", "", false, 2, position{1, 2, 4}, 2, own.Voters, nil, 0, false, false})))
	f.Fuzz(func(t *testing.T, data []byte) {
		other, err := decodeReport(data)
		if err != nil {
			return
		}
		if start, err := compareLogs(own, []report{other}, noWord); err == nil && start.best.End.compare(own.End) < 0 {
			t.Error("it would replace its log with a shorter one")
		}
	})
}

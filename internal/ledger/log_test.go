package ledger

import (
	"encoding/json"
	"testing"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// FuzzLog is the log that another coordinator sends, and the changes of members in it.
func FuzzLog(f *testing.F) {
	change := testkit.Must(proto.Marshal(&raftpb.ConfChange{NodeId: new(uint64(7)), Context: testkit.Must(json.Marshal(newMember("a:1")))}))
	f.Add(testkit.Must(json.Marshal(raftLog{Member: 7, State: &raftpb.HardState{}, Entries: []*raftpb.Entry{{}}})), change)
	f.Fuzz(func(_ *testing.T, text, change []byte) {
		var log raftLog
		if json.Unmarshal(text, &log) == nil {
			log.Entries = append(log.Entries, &raftpb.Entry{Type: new(raftpb.EntryConfChange), Data: change})
			_, _ = log.report("a:1", nil, 0) // It may refuse, but not crash.
		}
	})
}

// Of five, a proposed to remove e and was cut off. The others went on, and b, d and e confirmed more. Then b's disk was
// rolled back. By a's log, three of four would be enough to compare, and a, b and c have none of that.
func TestAnUnconfirmedRemovalDoesNotShrinkTheComparison(t *testing.T) {
	var members []*membership.Member
	for _, address := range []string{"a:1", "b:1", "c:1", "d:1", "e:1"} {
		members = append(members, newMember(address))
	}
	reportOf := func(i int, end position, applied uint64, entries ...*raftpb.Entry) report {
		return testkit.Must(raftLog{Member: members[i].ID, End: end, Entries: entries}.report(addressOf(members[i]), members, applied))
	}
	removal := &raftpb.Entry{Index: new(uint64(10)), Type: new(raftpb.EntryConfChange), Data: testkit.Must(proto.Marshal(
		&raftpb.ConfChange{Type: new(raftpb.ConfChangeRemoveNode), NodeId: new(uint64(members[4].ID))}))}
	a, others := reportOf(0, position{1, 2, 10}, 9, removal), []report{reportOf(1, position{1, 2, 9}, 9), reportOf(2, position{1, 2, 9}, 9)}

	if _, err := compareLogs(a, others, noWord); err == nil {
		t.Error("three of five were enough")
	}
	if start := testkit.Must(compareLogs(a, append(others, reportOf(3, position{1, 3, 20}, 20)), noWord)); start.best.Address != "d:1" {
		t.Errorf("resumed with %+v", start)
	}
	testkit.Must(compareLogs(reportOf(0, a.End, 10, removal), others, noWord)) // Once it is confirmed, three of four are enough.
}

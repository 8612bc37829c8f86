package archive

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

func TestAStateInReserveCountsOnlyOnceNobodyHasOfferedAnotherForLong(t *testing.T) {
	a, now := New(member.New(1, 1, shelfStorage{}), 1, &roomy{}), time.Unix(1e9, 0)
	reserved, other := checkpoint.Vouched(named('r', 10, false), true), checkpoint.Vouched(named('o', 12, false), true)
	for _, c := range []struct {
		when    string
		advices int
		gap     time.Duration
		offered []*pb.Source
		isLast  bool
	}{
		{"while another is offered", 60, time.Second, []*pb.Source{{Snapshot: other}}, false},
		{"in a pause of the savers", 15, time.Second, nil, false},
		{"after a long pause of the archive", 1, time.Hour, nil, false},
		{"once the savers are back", 1, time.Second, []*pb.Source{{Snapshot: other}}, false},
		{"in their second pause", 15, time.Second, nil, false},
		{"once they are long gone", 5, time.Second, nil, true},
	} {
		for range c.advices {
			now = now.Add(c.gap)
			a.Heed(now, []*pb.ArchiveAdvice{{Advice: &pb.Advice{Goal: &pb.Position{Step: 12}, Sketched: true, Sources: c.offered}}})
		}
		if isNeedless, isLast := a.WeighReserve(reserved); isNeedless || isLast != c.isLast {
			t.Errorf("%s, that it is needless is %v, and that it counts is %v", c.when, isNeedless, isLast)
		}
	}
	a.Add(a.Hold(Snapshot, other, noFile{}, vector.NewFingerprint(a.layout(other)), nil))
	if isNeedless, isLast := a.WeighReserve(reserved); !isNeedless || isLast {
		t.Error("it is kept beside a later state")
	}
}

package keepers

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestKeepersAreReachableAtSeveralSitesAndTakeTurns(t *testing.T) {
	members := []Member{
		{Seat: 0, Site: 1, Up: 100, Reachable: true, Asked: true},
		{Seat: 1, Site: 1, Up: 90, Reachable: true},
		{Seat: 2, Site: 2, Up: 30, Reachable: true},
		{Seat: 3, Site: 3, Up: 1000, Holds: true},
		{Seat: 4, Site: 4, Up: 100, Reachable: true, Turns: 1},
	}
	if got := Appoint(members, false); !slices.Equal(got, []int{2, 1, 4}) {
		t.Errorf("it asks %v", got)
	}
	if got := Appoint(members, true); !slices.Equal(got, []int{3}) {
		t.Errorf("while only disks are lacking, it asks %v", got)
	}
}

func TestAnArchiveCountsUntilItsGoodbyeOrRevocation(t *testing.T) {
	now, a := time.Unix(1e9, 0), NewArchives(1, []uint64{7, 8})
	a.Hear(now, 9, &pb.Report{Number: 1, Archive: &pb.ArchiveReport{Trouble: &pb.DiskTrouble{WriteError: "full"}}})
	if got := a.Counted(); !slices.Equal(got, []uint64{7, 8, 9}) {
		t.Errorf("of two silent ones and a full one, it counts %v", got)
	}
	a.Revoke(7)
	a.Hear(now, 8, &pb.Report{Number: 1, Leaving: true, Archive: &pb.ArchiveReport{}})
	if got := a.Counted(); !slices.Equal(got, []uint64{9}) {
		t.Errorf("it still counts %v", got)
	}
}

func TestAResultIsOfferedOnceAndOnlyIfItsStageHasAState(t *testing.T) {
	now, a := time.Unix(1e9, 0), NewArchives(1, []uint64{9})
	result := &pb.Source{Snapshot: &pb.Snapshot{Step: 1, Digest: []byte("sum")}}
	if why := a.Deposit(now, Stage{}, result); why != "" || a.TakeNews(0, 1) {
		t.Errorf("a plain average waits, as %s", why)
	}
	for _, isNews := range []bool{true, false} {
		if a.Deposit(now, Stage{HasStart: true}, result) == "" || a.TakeNews(0, 1) != isNews {
			t.Error("the offer is not news just once")
		}
	}
}

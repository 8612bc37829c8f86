package keepers

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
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

func TestOneDiskWaitsLongerForAnArchiveThanTwo(t *testing.T) {
	now, result := time.Unix(1e9, 0), &pb.Snapshot{Step: 1, Digest: []byte("sum")}
	for members, overdue := range map[int]Wait{1: Waits, 2: GoesWithout} {
		a := NewArchives([]*pb.Receipt{nil})
		c := Commit{Receipt: &pb.Receipt{Step: 1, Digest: result.Digest, Members: make([]*pb.Receipt_Member, members)}, Source: &pb.Source{Snapshot: result}, HasStart: true}
		got := []Wait{a.Await(now, c)}
		a.Hear(now, 9, &pb.Report{Number: 1, Archive: &pb.ArchiveReport{Stages: []*pb.Standing{{}}}})
		got = append(got, a.Await(now, c))
		if !a.TakeNews(0, 1) || a.TakeNews(0, 1) {
			t.Error("the offer is not news just once")
		}
		c.PastDeadline = true
		got = append(got, a.Await(now.Add(commit.QuietAfter), c))
		a.Hear(now, 9, &pb.Report{Number: 2, Archive: &pb.ArchiveReport{Deposits: []*pb.Snapshot{result}}})
		if got = append(got, a.Await(now, c)); !slices.Equal(got, []Wait{GoesWithout, Waits, overdue, Deposited}) {
			t.Errorf("with %d members: %v", members, got)
		}
	}
}

package rest

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// stageOf has five peers, of which the last three rest.
func stageOf() Stage {
	plan := &pb.Plan{Version: 1, Idled: []uint64{2, 3, 4}}
	s := Stage{Step: 8, Plan: plan, Newest: plan, Begun: true}
	for id := range uint64(5) {
		s.Seats = append(s.Seats, Seat{Repose: &Repose{}, ID: id, Home: true, Stays: true, Present: true, Able: true, Measured: true, Member: id < 2})
	}
	return s
}

func TestAStageThatIsShortOfReplicasWakesThePeerWithTheNewestState(t *testing.T) {
	s, now := stageOf(), time.Unix(1e9, 0)
	s.Seats[2].Up.Likely, s.Seats[3].Reached = 1e9, 7
	if first, second := s.Tend(now).Woken, s.Tend(now).Woken; !slices.Equal(first, []int{3}) || len(second) > 0 {
		t.Errorf("it wakes %v, and then %v", first, second)
	}
}

func TestSleepersAreProbedOneAtATimeAndEverMoreSeldom(t *testing.T) {
	s, probes := stageOf(), 0
	s.Over = true // so nobody is woken
	for second := range int64(3600) {
		news := s.Tend(time.Unix(1e9+second, 0))
		if probes += len(news.Measured); len(news.ToProbe) > 1 {
			t.Fatalf("it probes %v at once", news.ToProbe)
		}
	}
	if probes != 3*4 { // after 0, 4, 20 and 50 minutes
		t.Errorf("three sleepers had %d probes in an hour", probes)
	}
}

func TestAmongPeersWithNoStateTheFastestDownlinkIsWoken(t *testing.T) {
	s := stageOf()
	s.Seats[2].Up.Likely, s.Seats[2].Down.Likely, s.Seats[4].Up.Likely, s.Seats[4].Down.Likely = 10, 10, 5, 30
	if woken := s.Tend(time.Unix(1e9, 0)).Woken; !slices.Equal(woken, []int{4}) {
		t.Errorf("it wakes %v", woken)
	}
}

func TestARunStaysFinishedThroughAnAbortButNotThroughACommitOrARewind(t *testing.T) {
	members := []*pb.Receipt_Member{{Id: 1}}
	finisher := Trainer{Repose: &Repose{}, Report: &pb.Report{Standing: &pb.Standing{Finishing: true, Trainer: &pb.Position{Step: 6}}}}
	for next, want := range map[*pb.Receipt]bool{
		{Step: 7, Aborted: "a latecomer has come"}: true, {Step: 7, Members: members}: false,
		{Step: 7, Aborted: "rewound", Rollbacks: []*pb.Rollback{{AtStep: 7, ToStep: 2}}}: false,
	} {
		var e Ending
		e.Watch([]*pb.Receipt{{Step: 6, Members: members}}, []Trainer{finisher})
		if e.Watch([]*pb.Receipt{next}, nil); e.IsFinished() != want {
			t.Errorf("after %v it is finished: %v", next, !want)
		}
	}
}

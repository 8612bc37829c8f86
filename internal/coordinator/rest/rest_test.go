package rest

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth"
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

func TestAProbeGoesOnWhileItMayShowMore(t *testing.T) {
	fast, fallen := bandwidth.Link{Proven: 1e7, Likely: 1e7}, bandwidth.Link{Likely: 1e5, Limited: true}
	for name, c := range map[string]struct {
		seat  func(*Seat)
		wantS int64
	}{
		"a fast newcomer":          {func(s *Seat) { s.Measured, s.Up = false, fast }, 3},
		"one that is still rising": {func(s *Seat) { s.Measured, s.Up, s.Rising = false, fast, true }, 13},
		"a sleeper":                {func(s *Seat) { s.Up, s.Down, s.Up.Full = fast, fast, true }, 5},
		"one whose downlink fell":  {func(s *Seat) { s.Up, s.Down, s.Up.Full = fast, fallen, true }, 13},
	} {
		s := stageOf()
		s.Over, s.Seats = true, s.Seats[:3]
		c.seat(&s.Seats[2])
		var tookS int64
		for tookS < 60 && len(s.Tend(time.Unix(1e9+tookS, 0)).Measured) == 0 {
			tookS++
		}
		if tookS != c.wantS {
			t.Errorf("%s is probed for %d s, want %d", name, tookS, c.wantS)
		}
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

package crew_test

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint/alarm"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline/crew"
	"github.com/commonweal/swarmweave/internal/step"
)

// muster has one stage of three peers, 1 to 3, whose trainers are ready and need a second.
func muster(settings *pb.Pipeline, change func([]crew.Peer)) crew.Roster {
	c, peers := crew.New(step.Key{Step: 29, Base: 28}, 0, []uint64{1, 2, 3}), make([]crew.Peer, 3)
	for i := range peers {
		work := &pb.WorkReport{ComputeS: 1, Asks: []*pb.Ask{{Step: 29, Serves: true}}}
		peers[i] = crew.Peer{Worker: step.Worker{Peer: uint64(i + 1), Incarnation: 1}, Form: &crew.Form{}, Work: work, Link: 1e6}
	}
	change(peers)
	for _, p := range peers {
		c.Hear(p.Peer, p.Work)
	}
	return crew.Muster(time.Unix(1e9, 0), []*crew.Crew{c}, [][]crew.Peer{peers}, crew.Terms{Pipeline: settings, Stages: 1, IsOldest: true, Grace: time.Second, LongestGrace: time.Minute})
}

func TestWhoWorksAndAtWhichRate(t *testing.T) {
	strike := func(p crew.Peer, steps ...uint64) {
		for _, number := range steps {
			p.Judge(number, step.Absence)
		}
	}
	for name, c := range map[string]struct {
		change func(p []crew.Peer)
		rates  []float64
	}{
		"its own word":                {func(p []crew.Peer) { p[0].Work.Rate = 4 }, []float64{4, 1, 1}},
		"one that was never timed":    {func(p []crew.Peer) { p[0].Work.ComputeS, p[1].Work.ComputeS = 0, 1000 }, []float64{1, 0.001, 1}},
		"a spare":                     {func(p []crew.Peer) { p[0].IsSpare = true }, []float64{0, 1, 1}},
		"a spare that is left alone":  {func(p []crew.Peer) { p[0].IsSpare, p[1].IsOff, p[2].Hindrance = true, true, "no memory" }, []float64{1, 0, 0}},
		"the least probation":         {func(p []crew.Peer) { p[0].Probation, p[1].Probation, p[2].IsOff = 4, 2, true }, []float64{0, 1, 0}},
		"weights that are outvoted":   {func(p []crew.Peer) { p[0].Finding, p[1].Probation, p[2].Probation = alarm.Outvoted, 2, 2 }, []float64{0, 1, 1}},
		"those, and nobody else":      {func(p []crew.Peer) { p[0].Finding, p[1].IsOff, p[2].IsOff = alarm.Outvoted, true, true }, []float64{1, 0, 0}},
		"one fault in two open steps": {func(p []crew.Peer) { strike(p[0], 26); p[0].Forgive(27); strike(p[0], 27) }, []float64{1, 1, 1}},
		"the main worker's third":     {func(p []crew.Peer) { p[0].Work.Rate = 4; strike(p[0], 25, 26, 27) }, []float64{4, 1, 1}},
		"and its fourth":              {func(p []crew.Peer) { p[0].Work.Rate = 4; strike(p[0], 24, 25, 26, 27) }, []float64{0, 1, 1}},
		"one fence, two, and old two": {func(p []crew.Peer) { strike(p[0], 28); strike(p[1], 26, 27); strike(p[2], 25, 26) }, []float64{1, 0, 1}},
	} {
		var rates []float64
		for _, candidate := range muster(&pb.Pipeline{}, c.change).Stages[0] {
			if candidate.IsExcused || candidate.IsReserve {
				candidate.Rate = 0
			}
			rates = append(rates, candidate.Rate)
		}
		if !slices.Equal(rates, c.rates) {
			t.Errorf("%s: the rates are %v", name, rates)
		}
	}
}

func TestAFrozenTrainerIsShownBeforeItIsFenced(t *testing.T) {
	var peers []crew.Peer
	muster(&pb.Pipeline{}, func(p []crew.Peer) {
		peers, p[0].IsSeated, p[0].Work.OverdueS, p[1].Work.OverdueS = p, true, 3.1, 2.9
		p[2].Work.ComputeS, p[2].Work.OverdueS = 0, 100
	})
	for i, p := range peers {
		if why := p.WhyIdle(time.Unix(1e9+3, 0)); (why != "") != (i == 0) || p.WhyIdle(time.Unix(1e9+2, 0)) != "" {
			t.Errorf("peer %d is idle as %q", p.Peer, why)
		}
	}
}

func TestEqualSharesGoAtTheSlowestRate(t *testing.T) {
	if r := muster(&pb.Pipeline{EqualMicrobatches: true}, func(p []crew.Peer) { p[0].Work.Rate, p[1].Work.Rate = 4, 0.5 }); r.Rate != 1.5 {
		t.Errorf("the roster is %v", r)
	}
}

func TestNoBenchLastsLongerThanSixteenSteps(t *testing.T) {
	for last, works := range map[uint64]bool{12: true, 13: false} {
		r := muster(&pb.Pipeline{}, func(p []crew.Peer) {
			for range 100 {
				p[0].Judge(last, step.Refusal)
			}
		})
		if r.Stages[0][0].IsReserve == works {
			t.Errorf("after step %d, the roster is %v", last, r)
		}
	}
}

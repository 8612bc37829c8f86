package conductor

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
	"github.com/commonweal/swarmweave/internal/allreduce/pacer"
	"github.com/commonweal/swarmweave/internal/pb"
)

// overloadedOwner has twelve equal peers. The first has all their parts, and has yet to send any result.
func overloadedOwner(t *testing.T) *script {
	s := newScript(t, slices.Repeat([]float32{5 * slowLink}, 12)...)
	s.play(time.Second, waiting)
	s.route(s.now, forecast.Layout{{Slice: allreduce.Slice{To: scriptedChunks}, Mirror: forecast.Nobody}})
	for _, f := range s.pacer.Flows {
		f.PartsSent, f.PartsMissing, f.ResultsSent = f.Parts, 0, 0
	}
	situation := s.situation(s.now)
	s.outlook = situation.Forecast(situation.Layout)
	return s
}

func TestAFewMembersGetALongDownloadFirst(t *testing.T) {
	s := overloadedOwner(t)
	s.setPace(s.now)
	ahead := 0
	for _, f := range s.seats[0].flows {
		if f.Rate > 2*s.pacer.Between(0, 11).Rate {
			ahead++
		}
	}
	if ahead != pacer.HeadStartsAtOnce {
		t.Errorf("%d members have a head start", ahead)
	}
}

func TestAMemberThatOwnsNothingStandsInForAnOverloadedOwner(t *testing.T) {
	const holder = 1
	s := overloadedOwner(t)
	for _, seat := range s.seats {
		seat.progress, seat.trafficAt, seat.traffic = waitingFor(0), s.now, &pb.Traffic{}
	}
	s.seats[holder].progress = s.holding(holder)
	s.setPace(s.now.Add(-pacer.StandInAfter))
	s.setPace(s.now)
	if !slices.ContainsFunc(s.seats[holder].pace.Flows, func(f *pb.Pace_Flow) bool {
		return f.Seat == 11 && f.Rate > 0 && slices.Equal(f.StandInFor, []uint32{0})
	}) {
		t.Errorf("its pace is %v", s.seats[holder].pace)
	}
}

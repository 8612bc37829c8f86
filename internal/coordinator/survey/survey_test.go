package survey

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth/estimator"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/placement"
)

func TestAPeerCountsAsJustMovedBeforeItSaysThatItHasItsNewState(t *testing.T) {
	for stage, want := range []bool{false, true} {
		p := Peer{Report: &pb.Report{Standing: &pb.Standing{Trainer: &pb.Position{Stage: uint32(stage)}}}}
		if placed := p.placed(figures{}, estimator.New(time.Time{}), Run{}); placed.JustMoved != want {
			t.Errorf("with a state of stage %d, the planner is shown %+v", stage, placed)
		}
	}
}

func TestAPipelinesJoinerStaysWhileItFetchesItsFirstState(t *testing.T) {
	joiner := Peer{Pursued: &pb.Position{Step: 9}}
	if placed := joiner.placed(figures{}, estimator.New(time.Time{}), Run{Pipelined: true, Begun: true}); !placed.JustMoved {
		t.Errorf("the planner is shown %+v", placed)
	}
}

func TestASiteThatSplitsLeavesItsNameWithMostOfItsPeers(t *testing.T) {
	const first, forgotten = 5 << 33, 4
	s := Survey{swarm: placement.Swarm{Peers: []placement.Peer{{ID: first}, {ID: 2, Site: 1}, {ID: 3, Site: 1}, {ID: forgotten, Site: 1}}}}
	if got := s.Sites(map[uint64]int{first: 7, 2: 7, 3: 7}); !slices.Equal(got, []Sited{{first, 5}, {2, 7}, {3, 7}}) {
		t.Errorf("the sites are %v", got)
	}
}

func TestAMeasuredPeerThatSaysItsUplinkWasFullMayRest(t *testing.T) {
	for _, wasFull := range []bool{false, true} {
		links := estimator.New(time.Time{})
		links.Hear(time.Time{}, 1, &pb.Traffic{IntervalUs: 250_000, Uplink: &pb.Traffic_Uplink{WasFull: wasFull}})
		if placed := (Peer{ID: 1, Measured: true}).placed(figures{}, links, Run{}); placed.Unfilled == wasFull {
			t.Errorf("it was full: %t, and the planner is shown %+v", wasFull, placed)
		}
	}
}

package routes

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestADetourOutlastsItsNeedUntilTheRoundEnds(t *testing.T) {
	relay := Relay{Rate: 1e6}
	hidden := Peer{Detour: &Detour{}, Report: &pb.Report{Detour: "relay"}, Up: 1e6, Willing: true, Ready: true, Step: 4, Started: true}
	open := Peer{Detour: &Detour{}, Report: &pb.Report{Address: "there"}, Up: 1e6, Willing: true, Ready: true}
	relay.OpenDetours([]Peer{hidden}, 1)
	if relay.OpenDetours([]Peer{hidden, open}, 1); !hidden.Open {
		t.Error("it is closed in mid-round")
	}
	hidden.Step++
	if relay.OpenDetours([]Peer{hidden, open}, 1); hidden.Open {
		t.Error("it is open in the next step")
	}
}

func TestAHolderDialsEachSeekerOnceAndOnlyAFew(t *testing.T) {
	var seekers, holders Directions
	for i := range uint64(40) {
		seekers.Seek(&pb.Source_Holder{Id: i / 2, Address: "there"}, &pb.Source_Holder{Id: 99}, &holders)
	}
	if len(holders.Calls) != mostCalls || holders.Calls[1].Id != 1 {
		t.Errorf("it is to dial %v", holders.Calls)
	}
}

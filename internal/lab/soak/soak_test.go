package soak_test

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/lab/soak"
)

func TestScenariosAreValidAndRepeat(t *testing.T) {
	for _, peers := range []int{soak.LeastPeers, 17, 64} {
		s := soak.Scenario(peers, 5*time.Minute, 7)
		if !reflect.DeepEqual(s, soak.Scenario(peers, 5*time.Minute, 7)) {
			t.Errorf("%d peers: one seed gave two scenarios", peers)
		}
		if err := s.Validate(); err != nil || len(s.StartingPeers()) != peers {
			t.Errorf("%d peers asked for, %d start: %v", peers, len(s.StartingPeers()), err)
		}
		if soak.AddPipeline(s, 3); s.Validate() != nil {
			t.Errorf("%d peers in a pipeline: %v", peers, s.Validate())
		}
	}
}

func TestHalfAnHourHasManyFaultsOfEveryKindEvenIfRoundsAreSlow(t *testing.T) {
	for seed := range uint64(20) {
		s := soak.Scenario(64, 30*time.Minute, seed)
		s.SetRounds(int(30 * 60 / s.Work.DeadlineS * 1.25))
		actions, onCoordinators := map[scenario.Action]bool{}, map[scenario.Disk]bool{}
		for _, fault := range s.Faults {
			actions[fault.Do] = true
			if strings.HasPrefix(string(fault.Who), "coordinator") && fault.Do == scenario.Kill {
				onCoordinators[fault.Disk] = true
			}
		}
		if err := s.Validate(); err != nil || len(s.Faults) < 200 || len(actions) != 7 || len(onCoordinators) != 3 {
			t.Errorf("seed %d: %d faults, %v, coordinators' disks %v: %v", seed, len(s.Faults), actions, onCoordinators, err)
		}
	}
}

func TestRoughLinesComeOnTopOfTheOtherFaults(t *testing.T) {
	plain, rough := soak.Scenario(17, 5*time.Minute, 7), soak.Scenario(17, 5*time.Minute, 7)
	soak.AddRoughLines(rough)
	added := map[scenario.Action]bool{}
	for _, fault := range rough.Faults[len(plain.Faults):] {
		added[fault.Do] = true
	}
	if err := rough.Validate(); err != nil || len(added) != 2 || !rough.Entries[0].Line.IsRough() ||
		!reflect.DeepEqual(plain.Faults, rough.Faults[:len(plain.Faults)]) {
		t.Errorf("added %v: %v", added, err)
	}
}

func TestAttritionKillsAShareOfThePeersInEveryRound(t *testing.T) {
	names := map[string]bool{}
	for seed := range uint64(6) {
		for _, peers := range []int{soak.LeastPeers, 64} {
			s, deaths := soak.Attrition(peers, 5*time.Minute, seed), map[int]int{}
			if err := s.Validate(); err != nil || len(s.StartingPeers()) != peers {
				t.Errorf("%s has %d of %d peers: %v", s.Name, len(s.StartingPeers()), peers, err)
			}
			for _, fault := range s.Faults {
				if fault.Who == "any" {
					deaths[fault.Round]++
				}
			}
			for round := 1; round <= s.Work.Rounds; round++ {
				if n := deaths[round]; 100*n < 5*peers || 100*(n-1) > 30*peers {
					t.Errorf("%s kills %d of %d peers in round %d", s.Name, n, peers, round)
				}
			}
			names[s.Name] = true
		}
	}
	if len(names) != 6 {
		t.Errorf("six seeds give only %v", names)
	}
}

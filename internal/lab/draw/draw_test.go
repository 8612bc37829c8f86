package draw

import (
	"reflect"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

func TestSwarmsAreValidVariedAndRepeat(t *testing.T) {
	const first, count = 1000, 200 // clear of the seeds that are kept for the final measurement
	seen := map[string]int{}
	for seed := uint64(first); seed < first+count; seed++ {
		text, err := Swarm(seed).Text()
		if err != nil {
			t.Fatal(err)
		}
		s, err := scenario.Parse(text, "")
		if err != nil || !reflect.DeepEqual(s, Swarm(seed)) {
			t.Fatalf("seed %d does not come back from its file: %v\n%s", seed, err, text)
		}
		floorS, err := usual(s).FloorS()
		if err != nil || floorS < 0.99*leastFloorS || floorS > 1.01*mostFloorS {
			t.Errorf("seed %d has a floor of %v s: %v", seed, floorS, err)
		}
		peers := s.Peers()
		for trait, has := range map[string]bool{
			"over 32 peers":   len(peers) > 32,
			"a floor over 10": floorS > 10,
			"path limits":     s.Network.PathMbit != nil,
			"shared links":    s.Network.SharedLinks != nil,
			"large packets":   s.Network.MTU > scenario.DefaultMTU,
			"NAT":             slices.ContainsFunc(peers, func(p scenario.Peer) bool { return !p.Reachable }),
			"rough lines":     slices.ContainsFunc(peers, func(p scenario.Peer) bool { return p.Line.IsRough() }),
		} {
			if seen[trait] += 0; has {
				seen[trait]++
			}
		}
	}
	t.Log(seen)
	for trait, swarms := range seen {
		if swarms < count/5 || swarms > count*4/5 {
			t.Errorf("%d of %d swarms have %s", swarms, count, trait)
		}
	}
}

func TestPipelinesAreValidAndRepeat(t *testing.T) {
	depths := map[int]bool{}
	for seed := uint64(1000); seed < 1100; seed++ {
		depths[Pipeline(seed).Work.Stages] = true
		text, err := Pipeline(seed).Text()
		if err != nil {
			t.Fatal(err)
		}
		if s, err := scenario.Parse(text, ""); err != nil || !reflect.DeepEqual(s, Pipeline(seed)) {
			t.Fatalf("seed %d does not come back from its file: %v\n%s", seed, err, text)
		}
	}
	if len(depths) != 16 {
		t.Errorf("only these numbers of stages are drawn: %v", depths)
	}
}

package conductor

import (
	"slices"
	"testing"
)

func TestAFlowThatStalledIsNoAlibi(t *testing.T) {
	const sender, owner, other = 0, 1, 2
	for stalled, want := range map[bool]int{false: sender, true: owner} {
		s := stageOf(3)
		s.flows = []*flow{
			{ends: ends{sender, owner}, parts: 9, partsSent: 9, missing: 6},
			{ends: ends{other, owner}, parts: 4, partsSent: 4, stalled: stalled},
		}
		if blamed := s.cover([]ends{{sender, owner}}); !slices.Equal(blamed, []int{want}) {
			t.Errorf("the other flow stalled: %v; blamed %v, want %d", stalled, blamed, want)
		}
	}
}

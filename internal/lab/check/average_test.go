package check

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

// BenchmarkStageRound is the arithmetic of checking 80 members of 6.25 MB. Its bytes are the inputs'.
func BenchmarkStageRound(b *testing.B) {
	const members, values = 80, 1_562_500
	s := &scenario.Scenario{Work: scenario.NewWork(4*values/1e6, 1, 1)}
	r := &round{run: &run{Scenario: s, inputs: history.InputsOf(s)}}
	var inputs []input
	for i := range members {
		inputs = append(inputs, input{folded: []history.Event{{Seed: uint64(i)}}, weight: 3, group: i % 2})
	}
	b.SetBytes(members * values * 4)
	for b.Loop() {
		for _, in := range inputs {
			r.handInOf(in)
		}
		r.average(inputs)
	}
}

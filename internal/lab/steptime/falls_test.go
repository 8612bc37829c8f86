package steptime

import (
	"fmt"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

// Stages of four equal workers, whose lines are a quarter full.
const even = `
name: even
network: {sites: [here], rtt_ms: [[40]]}
coordinators: [here]
peers: [{name: peer, count: %d, site: here, up_mbit: 16, down_mbit: 16}]
work: {stages: %d, vector_mb: 0.1, values: gradients, noise: 0.05, overlap: true, deadline_s: 60, rounds: 12,
  microbatches: 400, microbatch_tokens: 2048, activation_values: 26240, compute_s: 0.05}
faults: [%s]
`

func playEven(t *testing.T, stages int, fault string) Result {
	t.Helper()
	s, err := scenario.Parse(fmt.Appendf(nil, even, 4*stages, stages, fault), "")
	if err != nil {
		t.Fatal(err)
	}
	return run(t, Setup{Scenario: s, Depth: 2, IsNeverEstimated: true})
}

// The times are virtual. Without that worker a step would take 1.33 times as long.
func TestAFallThatNobodyIsToldOfCostsLittleMoreThanTheWorkersShare(t *testing.T) {
	t.Parallel()
	for _, stages := range []int{1, 3, 16} {
		calm := playEven(t, stages, "")
		if calm.Moved > 0 {
			t.Errorf("in a calm: %v", calm)
		}
		for _, stage := range []int{0, stages / 2, stages - 1}[:min(3, stages)] {
			for _, fall := range []string{"do: throttle, up_mbit: 0.2", "do: throttle, down_mbit: 0.2", "do: slow, compute: 0.05"} {
				t.Run(fmt.Sprintf("stage %d of %d, %s", stage, stages, fall), func(t *testing.T) {
					t.Parallel()
					r := playEven(t, stages, fmt.Sprintf("{round: 5, at: pipeline, after_s: 2, who: peer-%d, %s}", stage, fall))
					if t.Logf("%v, where a calm step takes %.2f s", r, calm.MeanS()); r.Aborts > 0 || r.MeanS() > 1.6*calm.MeanS() || r.LongestS() > 2.5*calm.MeanS() {
						t.Error("that is too slow")
					}
				})
			}
		}
	}
}

// One worker of the first stage is 50 times as fast as its three fellows, who would need 200 s for a step.
const uneven = `
name: uneven
network: {sites: [here], rtt_ms: [[40]]}
coordinators: [here]
peers: [{name: fast, count: 1, site: here, up_mbit: 100, down_mbit: 100, compute: 50}, {name: slow, count: 3, site: here, up_mbit: 100, down_mbit: 100}]
work: {stages: 1, vector_mb: 0.1, deadline_s: 60, rounds: 8, microbatches: 600, activation_mb: 0.001, compute_s: 1}
faults: [{round: 5, at: pipeline, after_s: 2, who: fast, %s}]
`

func TestAFastWorkersHiccupCostsLittleMoreThanItLasts(t *testing.T) {
	t.Parallel()
	const calmS = 13
	for _, forS := range []float64{1, 2.5, 5, 12, 30} {
		for _, fault := range []string{"do: pause", "do: freeze", "do: slow, compute: 0.5"} {
			s, err := scenario.Parse(fmt.Appendf(nil, uneven, fmt.Sprintf("%s, for_s: %v", fault, forS)), "")
			if err != nil {
				t.Fatal(err)
			}
			r := run(t, Setup{Scenario: s, Depth: 1, IsNeverEstimated: true})
			if lostS := (r.MeanS() - calmS) * float64(len(r.GapsS)); r.Aborts > 0 || lostS > forS+calmS {
				t.Errorf("%s for %v s costs %.1f: %v", fault, forS, lostS, r)
			}
		}
	}
}

// Their lines are the bottleneck, and each carries between a third and all of its rate, anew every few seconds.
const full = `
name: rough
network: {sites: [here], rtt_ms: [[40]]}
coordinators: [here]
peers: [{name: peer, count: 48, site: here, up_mbit: 50, down_mbit: 50, compute: 4}]
work: {stages: 4, vector_mb: 20, values: gradients, noise: 0.05, overlap: true, deadline_s: 60, rounds: 10,
  microbatches: 1500, microbatch_tokens: 2048, activation_values: 419328, compute_s: 0.05}
`

func TestFullLinesThatAreAllRoughMoveFewCells(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse([]byte(full), "")
	if err != nil {
		t.Fatal(err)
	}
	r := run(t, Setup{Scenario: s, Depth: 2, Roughness: 0.67})
	if t.Log(r); float64(r.Moved) > 0.02*r.Cells {
		t.Error("over 2% of the cells have moved")
	}
}

package sim

import "testing"

// Few forgers can author a checkpoint under a false sketch, as any other lie gives them away first.
func TestForgersThatLieOnlyOfTheirSketches(t *testing.T) {
	t.Parallel()
	for seed, told := *firstSeed, 0; told < max(8, *seeds/25); seed++ {
		if f, _ := drawForger(seed); !f.trains || f.falsifies || f.garbles || f.missketches || len(f.lies) != 1 || !f.claims(otherSketch) {
			continue
		}
		if v := Run(seed, nil, Lies).Violation; v != nil {
			t.Fatalf("seed %d fails %v", seed, v)
		}
		told++
	}
}

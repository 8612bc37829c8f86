package sim

import (
	"bytes"
	"flag"
	"testing"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of TestSeeds")
	seeds     = flag.Int("seeds", 200, "how many seeds TestSeeds runs")
)

func TestSeeds(t *testing.T) {
	summary := RunMany(t.Context(), *firstSeed, *seeds, 1)
	for _, failure := range summary.Failures {
		t.Fatalf("seed %d fails %v\nsee how with: swarmweave lab sim --seed %[1]d -v", failure.Seed, failure.Violation)
	}
	if s := summary.Tally; s.Retried == 0 || s.Aborts == 0 || s.Takeovers == 0 || s.Fetched == 0 || s.Plans <= summary.Seeds {
		t.Errorf("the seeds are too tame: %+v", s)
	}
	if s := summary.TrainingTally; min(s.Microbatches, s.Loads, s.Replays, s.Moves, s.Overslept, s.Orphaned) == 0 || s.Ruined > summary.Seeds/20 {
		t.Errorf("the training stories are too tame, or too cruel: %+v", s)
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+uint64(*seeds/10); seed++ {
		var first, second bytes.Buffer
		told := Run(seed, &first)
		Run(seed, &second)
		if !bytes.Equal(first.Bytes(), second.Bytes()) {
			t.Fatalf("seed %d tells two stories: look for a map whose order matters", seed)
		}
		if silent := Run(seed, nil); silent.Tally != told.Tally {
			t.Fatalf("seed %d goes otherwise when nobody listens: %+v, not %+v", seed, silent.Tally, told.Tally)
		}
	}
}

func BenchmarkSeed(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		Run(seed, nil)
	}
}

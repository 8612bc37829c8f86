package bench

import (
	"fmt"
	"slices"
	"strings"

	"github.com/commonweal/swarmweave/internal/lab/check"
)

// A benchmark is a scenario, and the bars that it should meet. A bar of 0 is none.
type benchmark struct {
	name, scenario, about string
	flags                 []string

	medianRatio, p99Ratio, worstOverMedian, firstRatio float64
}

var lossy = []string{"--loss-percent", "0.1"}

var benchmarks = []benchmark{
	{
		name: "volunteers-16", scenario: "volunteers-16", about: "16 peers from 10 Mbit/s to 1 Gbit/s. The slowest uplink sets the floor.",
		medianRatio: 1.10, worstOverMedian: 1.15, firstRatio: 2,
	},
	{
		name: "mixed-64", scenario: "mixed-64", about: "64 peers from 80 Mbit/s up. Nearly every link must be full all round.",
		medianRatio: 1.25, worstOverMedian: 1.15, firstRatio: 2,
	},
	{
		name: "fast-16", scenario: "fast-16", about: "16 peers from 200 Mbit/s up. Rounds are so short that round trips and the commit show.",
		medianRatio: 1.35, worstOverMedian: 1.15, firstRatio: 2,
	},
	{name: "volunteers-16-loss", scenario: "volunteers-16", flags: lossy, about: "The first, with 0.1% loss on every path.", medianRatio: 1.5},
	{name: "mixed-64-loss", scenario: "mixed-64", flags: lossy, about: "The second, with 0.1% loss on every path.", medianRatio: 1.5},
	{
		name: "campus-48", scenario: "campus-48", medianRatio: 0.3,
		about: "Two campuses, each behind one port that the system must find. Summing inside them first beats the flat floor.",
	},
	{
		name: "commonweal-640-small", scenario: "commonweal-640-small", medianRatio: 1.3, p99Ratio: 2,
		about: "The main job with an eighth of the vector: 640 peers in 8 stages, with churn and faults. The plot shows each round's worst stage.",
	},
}

func choose(only []string) ([]benchmark, error) {
	var chosen []benchmark
	var names []string
	for _, b := range benchmarks {
		names = append(names, b.name)
		if len(only) == 0 || slices.Contains(only, b.name) {
			chosen = append(chosen, b)
		}
	}
	if len(chosen) < len(only) {
		return nil, fmt.Errorf("--only names an unknown benchmark: choose from %s", strings.Join(names, ", "))
	}
	return chosen, nil
}

// A bar is a figure of one run, and the most that it may be.
type bar struct {
	name   string
	most   float64
	figure check.Figure
}

func (b benchmark) bars(r run) (bars []bar) {
	for _, bar := range []bar{
		{"median ratio", b.medianRatio, r.FromRound3.Ratio.Median},
		{"p99 ratio", b.p99Ratio, r.FromRound3.Ratio.P99},
		{"worst / median", b.worstOverMedian, r.worstOverMedian()},
		{"round 1 ratio", b.firstRatio, r.firstRatio()},
	} {
		if bar.most > 0 {
			bars = append(bars, bar)
		}
	}
	return bars
}

func (b benchmark) misses(r run) (misses []string) {
	for _, bar := range b.bars(r) {
		if met := float64(bar.figure) <= bar.most; !met { // NaN misses too
			misses = append(misses, bar.name)
		}
	}
	return append(misses, r.Flaws...)
}

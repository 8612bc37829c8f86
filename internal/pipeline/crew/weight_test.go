package crew_test

import (
	"fmt"
	"testing"

	"github.com/commonweal/swarmweave/internal/pipeline/crew"
)

func TestAFalseWeightIsProvedOnlyWhereNobodyElseCouldHaveCausedIt(t *testing.T) {
	// Each worker has two microbatches. Its ID is its stage and its place, from 11 on.
	for name, c := range map[string]struct {
		weights [][]float64
		want    string
	}{
		"doubled":                          {[][]float64{{8, 16}, {8, 8}}, "12 []"},
		"by a little":                      {[][]float64{{8, 8}, {8, 8.001}}, "22 []"},
		"two of them":                      {[][]float64{{16, 8, 24}, {8, 8, 8}}, "11 []13 []"},
		"halved, among three stages":       {[][]float64{{8, 8}, {4, 8}, {8, 8}}, "21 []"},
		"halved, or a short one is hidden": {[][]float64{{8, 4}, {8, 8}}, "12 [11 21 22]"},
		"a short one is hidden":            {[][]float64{{8, 6}, {8, 8}, {6, 8}}, "21 [22]"},
		"doubled beside a short one":       {[][]float64{{8, 6}, {6, 16}, {6, 8}}, "22 [21]"},
		"unequal, and alone in its stage":  {[][]float64{{5, 9}, {28}, {6, 8}}, "21 []"},
		"one against one":                  {[][]float64{{8}, {16}}, "21 [11]"},
	} {
		stages := make([][]crew.Worker, len(c.weights))
		for stage, weights := range c.weights {
			for i, weight := range weights {
				worker := crew.Worker{ID: uint64(10*stage + i + 11), Stage: stage, Weight: weight, Microbatches: 2}
				stages[stage] = append(stages[stage], worker)
			}
		}
		got := ""
		for _, w := range crew.WhoMisweighed(stages) {
			got += fmt.Sprint(w.ID, " ", w.Blame.Others)
		}
		if got != c.want {
			t.Errorf("%s: it blames %q, not %q", name, got, c.want)
		}
	}
}

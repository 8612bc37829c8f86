package bandwidth_test

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/commonweal/swarmweave/internal/bandwidth"
)

const rounding = 1e-6

func drawFlows(t *rapid.T) (capacities []float64, flows []bandwidth.Flow) {
	rate := rapid.Float64Range(8e3, 1e10)
	capacities = rapid.SliceOfN(rate, 1, 8).Draw(t, "capacities")
	flows = rapid.SliceOfN(rapid.Custom(func(t *rapid.T) bandwidth.Flow {
		return bandwidth.Flow{
			Links: rapid.SliceOfNDistinct(rapid.IntRange(0, len(capacities)-1), 1, min(4, len(capacities)), rapid.ID).Draw(t, "links"),
			Bytes: 16384 * float64(rapid.IntRange(0, 300_000).Draw(t, "chunks")),
			Most:  rapid.OneOf(rate, rapid.Just(math.Inf(1))).Draw(t, "most"),
		}
	}), 1, 20).Draw(t, "flows")
	return capacities, flows
}

func TestShareFillsLinksWithoutOverflowing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		capacities, flows := drawFlows(t)
		rates, loads := bandwidth.Share(capacities, flows), make([]float64, len(capacities))
		for i, flow := range flows {
			for _, link := range flow.Links {
				loads[link] += rates[i] / capacities[link]
			}
		}
		if slices.Max(loads) > 1+rounding {
			t.Fatalf("loads %v", loads)
		}
		for i, flow := range flows {
			full := slices.ContainsFunc(flow.Links, func(link int) bool { return loads[link] > 1-rounding })
			if (rates[i] > 0) != (flow.Bytes > 0) || rates[i] > flow.Most*(1+rounding) {
				t.Fatalf("flow %d has the rate %v", i, rates[i])
			} else if flow.Bytes > 0 && !full && rates[i] < flow.Most*(1-rounding) {
				t.Fatalf("flow %d could go faster than %v", i, rates[i])
			}
		}
	})
}

func TestShareEndsTheLastFlowAsEarlyAsPossible(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		capacities, flows := drawFlows(t)
		seconds := make([]float64, len(capacities))
		for _, flow := range flows {
			for _, link := range flow.Links {
				seconds[link] += flow.Bytes / capacities[link]
			}
		}
		earliest, last := slices.Max(seconds), 0.0
		for i, rate := range bandwidth.Share(capacities, flows) {
			if flow := flows[i]; flow.Bytes > 0 {
				earliest, last = max(earliest, flow.Bytes/flow.Most), max(last, flow.Bytes/rate)
			}
		}
		if math.Abs(last-earliest) > rounding*earliest {
			t.Fatalf("the last flow ends at %v s, and could at %v s", last, earliest)
		}
	})
}

func TestShareGivesRatesWhateverTheNumbers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		capacities, flows := drawFlows(t)
		odd := rapid.SampledFrom([]float64{math.NaN(), math.Inf(1), math.Inf(-1), -1, 0, 1e-320, 1e300})
		capacities[0], flows[0].Bytes, flows[len(flows)-1].Most = odd.Draw(t, "capacity"), odd.Draw(t, "bytes"), odd.Draw(t, "most")
		for i, rate := range bandwidth.Share(capacities, flows) {
			if !(rate >= 0) || math.IsInf(rate, 1) {
				t.Fatalf("flow %d has the rate %v", i, rate)
			}
		}
	})
}

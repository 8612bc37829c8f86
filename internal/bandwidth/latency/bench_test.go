package latency

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

var file = flag.String("scenario", "", "a scenario whose sites and coordinators to use")

// BenchmarkInfer spreads 640 peers over a scenario's sites, and reports the errors in percent.
func BenchmarkInfer(b *testing.B) {
	if *file == "" {
		b.Skip("give -scenario FILE")
	}
	s, err := scenario.Load(*file)
	if err != nil {
		b.Fatal(err)
	}
	var coordinators []int
	for _, site := range s.CoordinatorSites {
		coordinators = append(coordinators, s.Network.SiteIndex(site))
	}
	for _, neighbours := range []int{0, 8, 40} {
		b.Run(fmt.Sprint(neighbours, "-neighbours"), func(b *testing.B) {
			w := newWorld(s.Network.RTTMs, 640, coordinators, neighbours)
			var m *Map
			for b.Loop() {
				m = w.infer()
			}
			got := w.score(m)
			b.ReportMetric(100*got.medianError, "median-error")
			b.ReportMetric(100*got.p90Error, "p90-error")
			b.ReportMetric(100*got.parted, "parted")
			b.ReportMetric(float64(slices.Max(m.site)+1), "sites")
		})
	}
}

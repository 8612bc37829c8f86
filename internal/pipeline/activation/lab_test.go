package activation_test

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/pipeline/activation"
	"github.com/commonweal/swarmweave/trainer"
)

func TestTheLabsValuesStayWithinTheirLimitsInFewBits(t *testing.T) {
	for _, c := range []struct {
		rows, tries     int
		limit, mostBits float64
	}{
		{2, 2000, history.MostActivationError, 8.7},
		{51, 2000, history.MostActivationError, 5.2},
		{51, 2000, history.MostBackError, 3.4},
		{512, 100, history.MostActivationError, 4.35},
		{512, 100, history.MostBackError, 2.7},
		{3276, 30, history.MostActivationError, 4.2},
		{3276, 30, history.MostBackError, 2.55},
	} {
		var sender, receiver activation.Coder
		var worst, bits float64
		plain := make([]byte, 4*128*c.rows)
		for try := range uint64(c.tries) {
			values := history.Crossing{ScenarioSeed: try, Boundary: 1}.Activations()
			values.Fill(plain)
			parcel, err := sender.Encode(plain, []trainer.Coded{{Rows: c.rows, Width: 128, Error: c.limit}}, try, len(plain))
			if err != nil {
				t.Fatal(err)
			}
			got, err := receiver.Decode(nil, parcel, len(plain))
			if err != nil {
				t.Fatal(err)
			}
			worst, bits = max(worst, values.Error(got)), bits+32*float64(len(parcel))/float64(len(plain)*c.tries)
		}
		if t.Logf("%d rows: an error of at most %.3g, in %.2f bits", c.rows, worst, bits); worst > c.limit || bits > c.mostBits {
			t.Errorf("want %g and %g bits", c.limit, c.mostBits)
		}
	}
}

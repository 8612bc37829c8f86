package bench

import (
	"fmt"
	"image/color"
	"math"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
)

var colours = map[string]color.Color{Baseline: color.RGBA{0xd9, 0x8c, 0x3f, 0xff}, Now: color.RGBA{0x1f, 0x5f, 0xa8, 0xff}}

// plot draws every run's wait, round by round, over the floor. A round without a result is left out.
func (b benchmark) plot(runs []run, path string) error {
	p := plot.New()
	p.Title.Text, p.X.Label.Text, p.Y.Label.Text = b.name, "round", "wait, s"
	p.X.Tick.Marker = plot.TickerFunc(wholeRounds)
	var floor plotter.XYs
	for i, r := range runs {
		var waits plotter.XYs
		floor = nil
		for round, wait := range r.WaitsS {
			if x := float64(round + 1); !math.IsInf(float64(wait+r.Ratios[round]), 0) {
				waits = append(waits, plotter.XY{X: x, Y: float64(wait)})
				floor = append(floor, plotter.XY{X: x, Y: float64(wait / r.Ratios[round])})
			}
		}
		line, err := plotter.NewLine(waits)
		if err != nil {
			return err
		}
		line.Color, line.Width = colours[r.Build], vg.Points(1.2)
		p.Add(line)
		if i == 0 || runs[i-1].Build != r.Build {
			p.Legend.Add(r.Build, line)
		}
	}
	line, err := plotter.NewLine(floor)
	if err != nil {
		return err
	}
	line.Dashes = []vg.Length{vg.Points(4), vg.Points(3)}
	p.Add(line)
	p.Legend.Add("floor", line)
	p.Legend.Top, p.Y.Min, p.Y.Max = true, 0, p.Y.Max*1.4 // with room for the legend
	return p.Save(18*vg.Centimeter, 8*vg.Centimeter, path)
}

func wholeRounds(first, last float64) (ticks []plot.Tick) {
	for round := first; round <= last; round += math.Ceil(last / 12) {
		ticks = append(ticks, plot.Tick{Value: round, Label: fmt.Sprint(round)})
	}
	return ticks
}

package search

import (
	"encoding/csv"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/placement/matching"
)

var data = flag.String("data", "", "the folder that holds dtfm/")

// The setting of Yuan et al., "Decentralized Training of Foundation Models in Heterogeneous Environments", NeurIPS 2022.
const (
	dtfmStages   = 8
	gradientGB   = 0.65
	activationGB = 0.471249
)

// dtfm is that paper's cost, for stages of equal size. It holds the seconds between each two devices.
type dtfm struct{ averagingS, activationS [][]float64 }

// newDTFM shuffles the devices, each of which stands for the given number of copies.
func newDTFM(delayMs, gbps [][]float64, copies int, seed uint64) dtfm {
	n := len(delayMs) * copies
	devices := rand.New(rand.NewPCG(seed, 0)).Perm(n)
	d := dtfm{make([][]float64, n), make([][]float64, n)}
	for i, a := range devices {
		d.averagingS[i], d.activationS[i] = make([]float64, n), make([]float64, n)
		for j, b := range devices {
			if i != j {
				delayS, rate := delayMs[a/copies][b/copies]/1000, gbps[a/copies][b/copies]
				d.averagingS[i][j] = 2 * (delayS + 8*gradientGB/(float64(n/dtfmStages)*rate))
				d.activationS[i][j] = delayS + 8*activationGB/rate
			}
		}
	}
	return d
}

func (d dtfm) Stage(_ int, devices []int) (slowestS float64) {
	for _, i := range devices {
		sum := 0.0
		for _, j := range devices {
			sum += d.averagingS[i][j]
		}
		slowestS = max(slowestS, sum)
	}
	return slowestS
}

func (d dtfm) Boundary(before, after []int) Boundary {
	_, slowestS := matching.Bottleneck(len(before), len(after), func(l, r int) float64 { return d.activationS[before[l]][after[r]] })
	return Boundary{TakesS: slowestS}
}

func (dtfm) Total(stages []float64, boundaries []Boundary) Cost {
	total := slices.Max(stages)
	for _, b := range boundaries {
		total += 2 * b.TakesS
	}
	return Cost{Seconds: total}
}

func (d dtfm) plan(seed uint64) Result {
	n := len(d.activationS)
	tour := Tour(n, func(a, b int) float64 { return d.activationS[a][b] })
	starts := Starts(tour, func(int) float64 { return 1 }, dtfmStages)
	return Anneal(d, starts, Effort{Tries: 400_000 / n, KeepSizes: true}, seed)[0]
}

// Eight machines of four devices, fast inside and slow between: the best is one machine a stage.
func TestSearchFindsTheMachinesOfADatacenter(t *testing.T) {
	delayMs, gbps := make([][]float64, 32), make([][]float64, 32)
	for i := range gbps {
		delayMs[i], gbps[i] = make([]float64, 32), slices.Repeat([]float64{25}, 32)
		copy(gbps[i][i/4*4:], []float64{100, 100, 100, 100})
	}
	d := newDTFM(delayMs, gbps, 1, 1)
	inLanes := 3*2*8*gradientGB/(4*25) + 2*(6*8*activationGB/100+8*activationGB/25)
	if got := d.plan(1); got.Cost.Seconds > inLanes+1e-9 {
		t.Errorf("got %v, and lanes along the machines cost %.3f", got, inLanes)
	}
}

// BenchmarkDTFM reports the worst total over its shuffles, and fails if that is above the published one.
func BenchmarkDTFM(b *testing.B) {
	if *data == "" {
		b.Skip("give -data FOLDER")
	}
	for _, c := range []struct {
		name   string
		copies int
		toBeat float64
	}{
		{"datacenter", 1, 3.440}, {"spot", 1, 49.504}, {"universities", 1, 16.087},
		{"regional", 1, 34.802}, {"worldwide", 1, 49.218}, {"worldwide", 10, 60.742},
	} {
		b.Run(fmt.Sprint(c.name, "-", 64*c.copies), func(b *testing.B) {
			delayMs, gbps := readMatrix(b, c.name+"_delay_ms.csv"), readMatrix(b, c.name+"_bw_gbps.csv")
			var seed uint64
			var total, slowestS float64
			for b.Loop() {
				seed++
				began := time.Now()
				result := newDTFM(delayMs, gbps, c.copies, seed).plan(seed)
				total, slowestS = max(total, result.Cost.Seconds), max(slowestS, time.Since(began).Seconds())
				if slices.ContainsFunc(result.Layout, func(stage []int) bool { return len(stage) != 8*c.copies }) {
					b.Fatalf("stages differ in size: %v", result.Layout)
				}
			}
			b.ReportMetric(1000*total, "worst-total-ms")
			b.ReportMetric(slowestS, "worst-search-s")
			if total > c.toBeat+0.001 {
				b.Errorf("a total of %.4f is above %.3f", total, c.toBeat)
			}
		})
	}
}

func readMatrix(b *testing.B, name string) [][]float64 {
	file, err := os.Open(filepath.Join(*data, "dtfm", name))
	if err != nil {
		b.Fatal(err)
	}
	defer func() { _ = file.Close() }()
	rows, err := csv.NewReader(file).ReadAll()
	if err != nil {
		b.Fatal(err)
	}
	matrix := make([][]float64, len(rows))
	for i, row := range rows {
		matrix[i] = make([]float64, len(row))
		for j, cell := range row {
			if matrix[i][j], err = strconv.ParseFloat(cell, 64); err != nil {
				b.Fatal(err)
			}
		}
	}
	return matrix
}

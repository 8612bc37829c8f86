package history_test

import (
	"encoding/binary"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

func activations(c history.Crossing, rows int) ([]byte, []float32) {
	data, values := make([]byte, 4*rows*scenario.RowValues), make([]float32, rows*scenario.RowValues)
	c.Activations().Fill(data)
	must(binary.Decode(data, binary.LittleEndian, values))
	return data, values
}

func TestActivationsHaveTheirBoundarysChannelsAndSomeOutliers(t *testing.T) {
	const rows = 20_000
	channelMeans := func(c history.Crossing) (means [scenario.RowValues]float64, outliers int) {
		data, values := activations(c, rows)
		usual, i := history.Size(data), 0
		for row := range slices.Chunk(values, scenario.RowValues) {
			if i++; history.Size(data[(i-1)*4*len(row):i*4*len(row)]) > 20*usual {
				outliers++
				continue
			}
			for channel, value := range row {
				means[channel] += float64(value) / rows
			}
		}
		return means, outliers
	}
	distance := func(a, b [scenario.RowValues]float64) (squares float64) {
		for i := range a {
			squares += (a[i] - b[i]) * (a[i] - b[i]) / float64(len(a))
		}
		return squares
	}
	first, outliers := channelMeans(history.Crossing{Boundary: 1})
	later, _ := channelMeans(history.Crossing{Boundary: 1, Step: 9, Microbatch: 4})
	other, _ := channelMeans(history.Crossing{Boundary: 2})
	if near, far := distance(first, later), distance(first, other); near == 0 || near > 0.01 || far < 1 || outliers < 25 || outliers > 60 {
		t.Errorf("means differ by %.4f at one boundary and %.2f between two, and %d rows are outliers", near, far, outliers)
	}
}

// An error that one outlying row has counts no more than another row's.
func TestAnActivationsErrorIsRelativeToEachRow(t *testing.T) {
	const rows = 2000
	c := history.Crossing{Boundary: 1}
	data, _ := activations(c, rows)
	if got := c.Activations().Error(data); got != 0 {
		t.Errorf("the true values have an error of %v", got)
	}
	for row := range rows {
		lost := slices.Clone(data[:(row+1)*4*scenario.RowValues])
		if last := lost[row*4*scenario.RowValues:]; history.Size(last) > 20*history.Size(data) {
			clear(last)
			if got := c.Activations().Error(lost) * float64(row+1); math.Abs(got-1) > 0.02 {
				t.Errorf("an outlying row that is lost has an error of %v, want about 1", got)
			}
			return
		}
	}
	t.Error("no row is an outlier")
}

func TestForgedActivationsAreTenTimesAsLarge(t *testing.T) {
	c := history.Crossing{Boundary: 1}
	data, _ := activations(c, 100)
	size := history.Size(data)
	if c.Activations().Forge(data); math.Abs(history.Size(data)/size-10) > 0.3 || c.Activations().Error(data) < 1 {
		t.Errorf("the noise is %.2f times as large", history.Size(data)/size)
	}
}

func TestSpreadScalesOnlyAPeersOwnNoiseAndGainEverything(t *testing.T) {
	at := func(gain, spread float32) float64 {
		data := make([]byte, 16)
		blockAt(1, 0).Fill(data, history.Vector{Seed: 7, Gain: gain, Spread: spread})
		return float64(math.Float32frombits(binary.LittleEndian.Uint32(data)))
	}
	noise := at(0, 2) - at(0, 1)
	if noise == 0 || math.Abs((at(0, 4)-at(0, 1))/noise-3) > 1e-4 || math.Abs(at(0, 1)/noise-1) < 1e-3 || math.Abs(at(-10, 0)/at(0, 1)+10) > 1e-5 {
		t.Errorf("got %v, %v, %v and %v", at(0, 1), at(0, 2), at(0, 4), at(-10, 0))
	}
}

func TestAStatesFileIsReadBackOnlyIfItIsWhole(t *testing.T) {
	const stateMB = 0.6
	path, state := filepath.Join(t.TempDir(), "state"), history.FirstState(1, 0)
	if err := state.WriteFile(path, stateMB); err != nil || must(history.ReadState(path, stateMB)) != state {
		t.Fatal("the state does not come back", err)
	}
	data := must(os.ReadFile(path))
	for _, damaged := range [][]byte{nil, data[:len(data)-1], append(slices.Clone(data[:len(data)-1]), ^data[len(data)-1])} {
		if err := os.WriteFile(path, damaged, 0o600); err != nil || must(history.ReadState(path, stateMB)) != history.Damaged {
			t.Errorf("a file of %d bytes passes: %v", len(damaged), err)
		}
	}
}

func BenchmarkActivations(b *testing.B) {
	data, a := make([]byte, 4<<20), history.Crossing{}.Activations()
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		a.Fill(data)
		a.Error(data)
	}
}

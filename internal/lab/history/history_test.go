package history_test

import (
	"bytes"
	"encoding/binary"
	"math"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/trainer"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestEachReceiptIsStoredOnce(t *testing.T) {
	path := filepath.Join(t.TempDir(), history.FileName)
	w := must(history.Create(path))
	var writers sync.WaitGroup
	for i := range uint64(100) {
		writers.Go(func() {
			w.Write(history.Event{Kind: history.Reply, Step: i % 2, Seed: math.MaxUint64, Receipt: &trainer.Receipt{Step: i % 2}})
		})
	}
	writers.Wait()
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	if n := bytes.Count(must(os.ReadFile(path)), []byte(`"members"`)); n != 2 {
		t.Errorf("stored %d receipts, want 2", n)
	}
	events := must(history.Read(path))
	if len(events) != 100 {
		t.Fatalf("read %d events, want 100", len(events))
	}
	for _, e := range events {
		if e.Receipt.Step != e.Step || e.Seed != math.MaxUint64 || e.AtS < events[0].AtS {
			t.Errorf("read %+v", e)
		}
	}
}

func TestInputsAndTheirHash(t *testing.T) {
	const values = history.BlockBytes/4 + 3
	path := filepath.Join(t.TempDir(), "input")
	for _, poison := range []float32{float32(math.NaN()), 0} {
		poisoned := poison != 0
		if err := inputsOf(scenario.Uniform, values).Write(path, 1, history.Vector{Seed: 7}, poison); err != nil {
			t.Fatal(err)
		}
		vector := make([]float32, values)
		must(binary.Decode(must(os.ReadFile(path)), binary.LittleEndian, vector))
		negative, invalid := 0, 0
		for _, x := range vector {
			if x < 0 {
				negative++
			}
			if size := math.Abs(float64(x)); math.IsNaN(size) || size < 0x1p-31 || size >= 2 {
				invalid++
			}
		}
		if (invalid > 0) != poisoned || math.Abs(float64(negative)/values-0.5) > 0.02 {
			t.Errorf("poisoned %v: %d invalid and %d negative values", poisoned, invalid, negative)
		}
	}

	whole, part := must(os.ReadFile(path)), make([]byte, 20)
	if history.FillInput(part, 7, 808); !bytes.Equal(part, whole[808:828]) {
		t.Error("a part differs from the whole")
	}
	want := history.JoinHashes([]uint64{history.HashBlock(whole[:history.BlockBytes]), history.HashBlock(whole[history.BlockBytes:])})
	if got := must(history.HashResult(bytes.NewReader(must(os.ReadFile(path))))); got != want {
		t.Errorf("the file hashes to %s, its blocks to %s", got, want)
	}
}

func BenchmarkFillInput(b *testing.B) {
	block := make([]byte, history.BlockBytes)
	b.SetBytes(history.BlockBytes)
	for b.Loop() {
		history.FillInput(block, 1, 0)
	}
}

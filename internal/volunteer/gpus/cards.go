package gpus

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// A Card is what the driver says of a GPU.
type Card struct {
	Model, Driver    string
	Bytes, FreeBytes uint64
	// Capability is CUDA's compute capability, or 0 if the driver is too old to say.
	Capability float64
}

// Cards describes some GPUs. The error has the driver's own words.
func Cards(ctx context.Context, some []GPU) ([]Card, error) {
	table, err := query(ctx, "--query-gpu=uuid,driver_version,memory.free,name", "--format=csv,noheader,nounits")
	if err != nil {
		return nil, err
	}
	capabilities := ask(ctx, "--query-gpu=uuid,compute_cap", "--format=csv,noheader") // an old driver refuses a whole query for this
	cards := make([]Card, len(some))
	for i, gpu := range some {
		cells := cellsOf(gpu, table, 3)
		freeMiB, err := strconv.ParseUint(cells[1], 10, 64)
		if err != nil {
			freeMiB = gpu.bytes >> 20
		}
		cards[i] = Card{Model: cmp.Or(cells[2], "unnamed GPU"), Driver: cells[0], Bytes: gpu.bytes, FreeBytes: freeMiB << 20}
		cards[i].Capability, _ = strconv.ParseFloat(cellsOf(gpu, capabilities, 1)[0], 64)
	}
	return cards, nil
}

// cellsOf has so many cells after a GPU's UUID. They are empty if it has no such row.
func cellsOf(gpu GPU, table string, count int) []string {
	for row := range strings.Lines(table) {
		if cells := strings.SplitN(strings.TrimSpace(row), ", ", count+1); len(cells) > count && cells[0] == gpu.uuid {
			return cells[1:]
		}
	}
	return make([]string, count)
}

// Models names those of some GPUs, as in "2 × NVIDIA GeForce RTX 3090".
func Models(ctx context.Context, some []GPU) string {
	if len(some) == 0 {
		return ""
	}
	names, table := []string{}, ask(ctx, "--query-gpu=uuid,name", "--format=csv,noheader")
	for _, gpu := range some {
		names = append(names, cmp.Or(cellsOf(gpu, table, 1)[0], "unnamed GPU"))
	}
	slices.Sort(names)
	text := strings.Join(slices.Compact(names), " and ")
	if len(some) > 1 {
		return fmt.Sprint(len(some), " × ", text)
	}
	return text
}

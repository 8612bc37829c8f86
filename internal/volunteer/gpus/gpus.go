// Package gpus finds the machine's NVIDIA GPUs, by their driver's own program.
package gpus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"
)

const visibleVariable = "CUDA_VISIBLE_DEVICES"

// A GPU is one that a trainer may use.
type GPU struct {
	index, uuid string
	slot        string // its index as the driver counts
	bytes       uint64
	// name is what the volunteer calls it, if anything. Only CUDA knows which GPU a number means.
	name string
	// hasSmallSibling says that another was left out, which the trainer must not see.
	hasSmallSibling bool
}

// Find lists those that CUDA_VISIBLE_DEVICES names. Without that it lists all, but for any that seems meant for a display.
func Find(ctx context.Context) []GPU {
	all := parse(ask(ctx, "--query-gpu=index,uuid,memory.total", "--format=csv,noheader,nounits"))
	if visible, isSet := os.LookupEnv(visibleVariable); isSet {
		return named(numbered(all, os.Getenv("CUDA_DEVICE_ORDER")), visible)
	}
	return large(all)
}

// parse leaves out a GPU that tells no memory, as one that shares the host's does.
func parse(table string) (all []GPU) {
	for row := range strings.Lines(strings.ReplaceAll(table, ",", " ")) {
		var gpu GPU
		if _, err := fmt.Sscan(row, &gpu.index, &gpu.uuid, &gpu.bytes); err == nil {
			gpu.slot, gpu.bytes = gpu.index, gpu.bytes<<20
			all = append(all, gpu)
		}
	}
	return all
}

// numbered counts as CUDA does, which by default is the fastest first. The largest is taken for that, so that no memory is guessed too low.
func numbered(all []GPU, order string) []GPU {
	if order == "PCI_BUS_ID" {
		return all
	}
	sorted := slices.SortedStableFunc(slices.Values(all), func(a, b GPU) int { return cmp.Compare(b.bytes, a.bytes) })
	for i := range sorted {
		sorted[i].index = all[i].index
	}
	return sorted
}

// named ends at the first name that is no GPU's, as CUDA does.
func named(all []GPU, visible string) (some []GPU) {
	for name := range strings.SplitSeq(strings.ReplaceAll(visible, " ", ""), ",") {
		at := slices.IndexFunc(all, func(gpu GPU) bool { return name == gpu.index || (name != "" && strings.HasPrefix(gpu.uuid, name)) })
		if at < 0 || slices.ContainsFunc(some, func(gpu GPU) bool { return gpu.uuid == all[at].uuid }) {
			break
		}
		some = append(some, all[at])
		some[len(some)-1].name = name
	}
	return some
}

func large(all []GPU) []GPU {
	var most uint64
	for _, gpu := range all {
		most = max(most, gpu.bytes)
	}
	some := slices.DeleteFunc(all, func(gpu GPU) bool { return gpu.bytes < most/4 })
	for i := range some {
		some[i].hasSmallSibling = len(some) < len(all)
	}
	return some
}

// LeastBytes is the memory of the smallest, or 0 if there is none.
func LeastBytes(some []GPU) (least uint64) {
	for _, gpu := range some {
		least = min(cmp.Or(least, gpu.bytes), gpu.bytes)
	}
	return least
}

// Env gives one of some trainers its share of the GPUs. An only trainer sees what it would anyway, unless one was left out.
func Env(some []GPU, index, trainers int) []string {
	if len(some) == 0 || trainers == 1 && !some[0].hasSmallSibling {
		return nil
	}
	var own []string
	for at := index % len(some); at < len(some); at += trainers {
		own = append(own, cmp.Or(some[at].name, some[at].uuid))
	}
	return []string{visibleVariable + "=" + strings.Join(own, ",")}
}

// ask gives nothing if there is no driver, or no GPU.
func ask(ctx context.Context, arguments ...string) string {
	table, _ := query(ctx, arguments...) // the doctor tells why
	return table
}

func query(ctx context.Context, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	program := exec.CommandContext(ctx, "nvidia-smi", arguments...)
	program.WaitDelay = time.Second
	said, err := program.CombinedOutput()
	if complaint, _, _ := strings.Cut(strings.TrimSpace(string(said)), "\n"); err != nil && complaint != "" {
		return "", errors.New(strings.TrimSpace(complaint))
	} else if err != nil {
		return "", err
	}
	return string(said), nil
}

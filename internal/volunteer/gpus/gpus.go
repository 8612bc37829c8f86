// Package gpus finds the machine's NVIDIA GPUs, by their driver's own program.
package gpus

import (
	"cmp"
	"context"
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
	bytes       uint64
}

// Find lists those that CUDA_VISIBLE_DEVICES names. Without that it lists all, but for any that seems meant for a display.
func Find(ctx context.Context) []GPU {
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	query := exec.CommandContext(ctx, "nvidia-smi", "--query-gpu=index,uuid,memory.total", "--format=csv,noheader,nounits")
	query.WaitDelay = time.Second
	table, err := query.Output()
	if err != nil {
		return nil // there is no driver, or no GPU
	}
	if visible, isSet := os.LookupEnv(visibleVariable); isSet {
		return named(parse(string(table)), visible)
	}
	return large(parse(string(table)))
}

// parse leaves out a GPU that tells no memory, as one that shares the host's does.
func parse(table string) (all []GPU) {
	for row := range strings.Lines(strings.ReplaceAll(table, ",", " ")) {
		var gpu GPU
		if _, err := fmt.Sscan(row, &gpu.index, &gpu.uuid, &gpu.bytes); err == nil {
			gpu.bytes <<= 20
			all = append(all, gpu)
		}
	}
	return all
}

// named ends at the first name that is no GPU's, as CUDA does.
func named(all []GPU, visible string) (some []GPU) {
	for name := range strings.SplitSeq(strings.ReplaceAll(visible, " ", ""), ",") {
		at := slices.IndexFunc(all, func(gpu GPU) bool { return name == gpu.index || (name != "" && strings.HasPrefix(gpu.uuid, name)) })
		if at < 0 || slices.Contains(some, all[at]) {
			break
		}
		some = append(some, all[at])
	}
	return some
}

func large(all []GPU) []GPU {
	var most uint64
	for _, gpu := range all {
		most = max(most, gpu.bytes)
	}
	return slices.DeleteFunc(all, func(gpu GPU) bool { return gpu.bytes < most/4 })
}

// LeastBytes is the memory of the smallest, or 0 if there is none.
func LeastBytes(some []GPU) (least uint64) {
	for _, gpu := range some {
		least = min(cmp.Or(least, gpu.bytes), gpu.bytes)
	}
	return least
}

// Env gives one of some trainers its share of the GPUs. An only trainer sees what it would anyway.
func Env(some []GPU, index, trainers int) []string {
	if len(some) == 0 || trainers == 1 {
		return nil
	}
	var own []string
	for at := index % len(some); at < len(some); at += trainers {
		own = append(own, some[at].uuid)
	}
	return []string{visibleVariable + "=" + strings.Join(own, ",")}
}

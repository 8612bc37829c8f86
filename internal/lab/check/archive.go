package check

import (
	"fmt"
	"slices"

	"github.com/commonweal/swarmweave/internal/lab/history"
)

// archiveBehind counts, for each step, those after the last whose state the archive's files led to in every stage.
func (r *run) archiveBehind() (behind []uint64) {
	for _, e := range r.byKind[history.Archived] {
		if e.Files != nil && r.round(e.Step, e.Stage) != nil {
			behind = append(behind, make([]uint64, max(0, int(e.Step)-len(behind)))...)
			behind[e.Step-1] = max(behind[e.Step-1], e.Step-r.archivedStep(e))
		}
	}
	return behind
}

// archivedStep follows a stage's results from its newest state. Every trainer can make that of step 0.
func (r *run) archivedStep(e history.Event) uint64 {
	step := min(e.Step, slices.Max(append([]uint64{0}, e.Files.States...)))
	for step < e.Step && (slices.Contains(e.Files.Results, step+1) || !r.round(step+1, e.Stage).committed()) {
		step++
	}
	return step
}

func archiveLine(behind []uint64) string {
	if len(behind) == 0 {
		return ""
	}
	sorted := slices.Sorted(slices.Values(behind))
	return fmt.Sprintf("as a step ended the archive lacked %d in the median, and %d at worst\n", sorted[len(sorted)/2], sorted[len(sorted)-1])
}

// A Checkpoint is one that the ledger named at the end.
type Checkpoint struct {
	Round uint64 `json:"round"`
	Stage int    `json:"stage"`
	Basis string `json:"basis"`
}

func (r *run) checkpoints() (all []Checkpoint) {
	for _, e := range r.byKind[history.LedgerCheckpoint] {
		if c := (Checkpoint{e.Step, e.Stage, e.Message}); !slices.Contains(all, c) {
			all = append(all, c)
		}
	}
	return all
}

func checkpointLine(all []Checkpoint) string {
	if len(all) == 0 {
		return ""
	}
	var steps []uint64
	for _, c := range all {
		steps = append(steps, c.Round)
	}
	slices.Sort(steps)
	return fmt.Sprintf("the ledger names checkpoints of the steps %v\n", slices.Compact(steps))
}

package sim

import (
	"bytes"
	"math"
	"slices"
	"strings"

	"github.com/commonweal/swarmweave/internal/pb"
)

// That no step and no export of a production run rests on one machine. No fault excuses that, and no goodbye.

const onTwoMachines Promise = "nothing rests on one machine"

// checkTwoDisks goes by the files that were really synced, whatever the receipt says.
func (j *judge) checkTwoDisks(r *pb.Receipt) {
	machines := map[*machine]bool{}
	for _, c := range j.synced {
		isOfStage := c.archived == nil || c.archived.Stage == r.Stage
		if c.snapshot == nil && c.step == r.Step && isOfStage && (j.rotted[c.file] || bytes.Equal(c.synced, j.averageOf(r))) {
			machines[c.machine] = true
		}
	}
	if j.w.isProduction() && len(machines) < 2 {
		j.violate(onTwoMachines, "step %d of stage %d commits to %d disks", r.Step, r.Stage, len(machines))
	}
}

// computersOf counts the machines that have come to a state by themselves. A forger may say so of any.
func (j *judge) computersOf(state model, f *pb.Checkpoint_File) int {
	machines := map[*machine]bool{}
	for _, c := range j.computations {
		if c.at.Stage == state.at.Stage && c.at.Step == state.at.Step && c.agrees(state) {
			machines[j.w.byID[c.by]] = true
		}
	}
	for _, by := range f.ComputedBy {
		if m := j.w.byID[by.Id]; m.isForger() {
			machines[m] = true
		}
	}
	return len(machines)
}

// checkSeconded holds a state that others may load, or that is offered for export, to two computations and to the truth.
func (j *judge) checkSeconded(what string, step uint64, f *pb.Checkpoint_File) {
	if !j.w.isProduction() || f.Basis == pb.Checkpoint_BASIS_ACCEPTED {
		return
	}
	state := j.authorOf(step, f).model
	if count := j.computersOf(state, f); count < 2 || !j.isTrue(state) {
		j.violate(onTwoMachines, "step %d of stage %d is %s, and %d machines have computed it (it is true: %v)", step, f.Stage, what, count, j.isTrue(state))
	}
}

// checkExport takes the step that an archive offers. Of several files of a stage, it exports the best.
func (j *judge) checkExport(stage uint32, step uint64) {
	var best *named
	for _, n := range j.named[stage] {
		isIt := func(f *file) bool {
			return f.snapshot != nil && f.step == step && bytes.Equal(f.snapshot.Digest, n.Digest)
		}
		if n.step == step && slices.ContainsFunc(j.w.archive.files, isIt) && (best == nil || j.isBetter(n, best)) {
			best = n
		}
	}
	if best != nil {
		j.checkSeconded("offered for export", step, best.Checkpoint_File)
	}
}

func (j *judge) isBetter(n, than *named) bool {
	return n.settled || !than.settled && j.isTrue(j.authorOf(n.step, n.Checkpoint_File).model)
}

// mayBeExported reports whether an ended run owes an export of its last step.
func (j *judge) mayBeExported() bool {
	return !j.w.isProduction() || !j.w.wereAllKilled && j.w.lastComputers >= 2
}

// skipsToHelp reports whether a step is given up by a stage that has too few replicas to commit it, and gets more from a later one.
func (j *judge) skipsToHelp(r *pb.Receipt) bool {
	w, enough := j.w, 2
	if w.archive != nil {
		enough = copiesOnDisk
	}
	working := slices.DeleteFunc(w.awake(r.Stage, r.Step), func(id uint64) bool {
		p := w.running(id)
		return p == nil || p.leaving || r.DropOf(id) != nil
	})
	comes := func(id uint64) bool { return !slices.Contains(w.awake(r.Stage, r.Step), id) }
	isShort := len(working) < enough || w.isProduction() && newestStep(j.settled(r.Stage)) < newestStep(j.present(r.Stage))
	hasWaited := false // as `status` has said, which noteStall judges
	for key := range j.stalls {
		hasWaited = hasWaited || key.stage == r.Stage && key.step > j.lastChange(r.Stage)
	}
	return strings.Contains(r.Aborted, "had too few machines") && hasWaited && isShort && slices.ContainsFunc(w.ledger.placed(int(r.Stage), math.MaxInt64), comes)
}

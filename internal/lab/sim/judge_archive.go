package sim

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// What an archive may claim, and what it must have.

// checkArchive holds what the archive claims against its disk, as it was synced.
func (j *judge) checkArchive(report *pb.ArchiveReport) {
	find := func(stage uint32, step uint64, isState bool) *file {
		for _, f := range j.w.archive.files {
			if !f.removed && f.synced != nil && f.step == step && (f.snapshot != nil) == isState && cmp.Or(f.snapshot, f.archived).Stage == stage &&
				(!isState || step == 0 || len(j.namesOf(f.snapshot)) > 0) {
				return f
			}
		}
		return nil
	}
	for _, at := range report.Deposits {
		if find(at.Stage, at.Step, false) == nil {
			j.violate(stateKept, "the archive claims a deposit for step %d of stage %d, and lacks it", at.Step, at.Stage)
		}
	}
	for stage, standing := range report.Stages {
		if step := report.ExportStep; step != nil && find(uint32(stage), *step, true) == nil {
			j.violate(onlyNamed, "the archive offers an export of step %d, and lacks the named file of stage %d", *step, stage)
		}
		for _, span := range standing.Spans {
			if find(span.Stage, span.FromStep, true) == nil && (span.FromStep > 0 || j.w.recordsFirst) { // every trainer makes the first
				j.violate(stateKept, "the archive claims the state of stage %d after step %d, and lacks it", span.Stage, span.FromStep)
			}
			for step := span.ToStep; step > span.FromStep; step = j.stepBefore(span.Stage, step) {
				if j.averages[stepKey{span.Stage, step}] != nil && find(span.Stage, step, false) == nil {
					j.violate(stateKept, "the archive claims step %d of stage %d, and lacks step %d", span.ToStep, stage, step)
				}
			}
		}
	}
}

// removedFromArchive sees that a settled checkpoint of which it has been told is deleted only for a newer one, even if it is damaged.
func (j *judge) removedFromArchive(f *file) {
	s := f.snapshot
	isSettled := func(n *named) bool { return n.settled }
	isRecorded := func(c *pb.Checkpoint) bool {
		return c.Step == f.step && c.Settled && slices.Contains(j.w.lineOf(s.Stage), c.Files[0].Stage)
	}
	if s == nil || f.synced == nil || f.setAside || j.rollbacks(s.Stage).Undid(f.step) || !slices.ContainsFunc(j.namesOf(s), isSettled) || !slices.ContainsFunc(f.machine.records, isRecorded) {
		return
	}
	isNewer := func(o *file) bool {
		return o.snapshot != nil && o.snapshot.Stage == s.Stage && o.step >= f.step && slices.ContainsFunc(j.namesOf(o.snapshot), isSettled)
	}
	if !slices.ContainsFunc(f.machine.onDisk(), isNewer) {
		j.violate(stateKept, "the archive deletes its newest checkpoint of stage %d, which is of step %d", s.Stage, f.step)
	}
}

// checkDeposit holds that, once the faults are over, a step of one or two members commits before its deadline only what the archive has.
// An archive that lacks the step before may be left behind.
func (j *judge) checkDeposit(r *pb.Receipt) {
	w, took := j.w, time.Duration(r.ElapsedMs)*time.Millisecond
	if w.archive == nil || w.archive.peer == nil || len(r.Members) >= copiesOnDisk || w.now-took < w.calmAt+w.deadline() || took >= w.deadline() {
		return
	}
	has := func(step uint64) bool {
		return slices.ContainsFunc(w.archive.files, func(f *file) bool {
			return f.synced != nil && f.snapshot == nil && f.step == step && bytes.Equal(f.synced, j.averages[stepKey{r.Stage, step}])
		})
	}
	if r.Step > 2 && has(r.Step-2) && has(r.Step-1) && j.leadsTo(r.Stage, r.Step-1, w.archive.onDisk()) && !slices.ContainsFunc(w.archive.files, func(f *file) bool {
		return !f.removed && f.isDeposit && bytes.Equal(f.synced, j.averageOf(r))
	}) {
		j.violate(durable, "step %d of stage %d commits with %d members, and without the archive", r.Step, r.Stage, len(r.Members))
	}
}

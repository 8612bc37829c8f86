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
		if report.ExportStep != nil && j.w.isProduction() {
			j.checkExport(uint32(stage), *report.ExportStep)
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

// checkDeposit holds that a step on fewer than three disks is on the archive's, from when that has had a copy of the stage until it is revoked.
func (j *judge) checkDeposit(r *pb.Receipt) {
	id := j.archivedBy[stepKey{r.Stage, r.Step}]
	if id == 0 || slices.Contains(j.w.revoked, id) {
		return
	}
	if !slices.ContainsFunc(j.synced, func(c copyOnDisk) bool {
		return c.machine == j.w.archive && c.snapshot == nil && c.step == r.Step && (j.rotted[c.file] || bytes.Equal(c.synced, j.averageOf(r)))
	}) {
		j.violate(durable, "step %d of stage %d commits to too few disks, and without the archive", r.Step, r.Stage)
	}
}

// checkDepositIsThere holds that a commit counts on no copy that the archive lost before its conductor can last have heard of it.
func (j *judge) checkDepositIsThere(t *term, r *pb.Receipt) {
	if !slices.ContainsFunc(j.synced, func(c copyOnDisk) bool {
		return c.machine == j.w.archive && c.snapshot == nil && c.step == r.Step && c.archived.Stage == r.Stage &&
			(c.isThere() || j.w.now-max(c.missedAt, t.deafUntil) < silentAfter+time.Second)
	}) {
		j.violate(durable, "step %d of stage %d is written to too few disks, and the archive's copy is long gone", r.Step, r.Stage)
	}
}

// noteArchive takes its report to the conductor in office.
func (j *judge) noteArchive(from *peer, report *pb.ArchiveReport) {
	for stage, standing := range report.GetStages() {
		if j.archiveOf[stage] = 0; slices.ContainsFunc(standing.Spans, func(s *pb.Span) bool { return s.ToStep > 0 }) {
			j.archiveOf[stage] = from.id
		}
	}
}

// noteStall takes a time in which `status` says that a stage waits for the archive. Its round has not begun then.
// The check of progress sees that this ends.
func (j *judge) noteStall(stage uint32, lasts time.Duration) {
	w, key := j.w, stepKey{stage, j.w.ledger.openStep(int(stage))}
	if w.archive == nil && !w.isProduction() {
		j.violate(deadlines, "stage %d waits for an archive, and the run has none", stage)
	}
	lacksState := func(p *peer) bool {
		at := p.trainer.model.at
		return at == nil || at.Stage != stage || at.Step+1 < key.step
	}
	staying := slices.DeleteFunc(w.crew(stage), func(p *peer) bool { return p.leaving || w.isProduction() && lacksState(p) })
	isStranded := w.isProduction() && len(staying) < 2 // a fault has taken its second disk, and the round began before that was known
	if clock := j.clocks[key]; clock != nil && clock.epoch == w.ledger.epoch && w.now-clock.startedAt > 2*lasts && j.isQuiet(w.now-clock.startedAt) && !isStranded {
		j.violate(deadlines, "stage %d begins to wait for the archive %v into its round", stage, w.now-clock.startedAt)
	}
	if len(staying) >= copiesOnDisk && j.isQuiet(w.hardEnd()) && w.now > warmUp && len(w.ledger.receipt(int(stage), key.step-1).GetMembers()) >= copiesOnDisk {
		j.violate(deadlines, "stage %d waits for the archive, though it has three sound disks", stage)
	}
	j.stalls[key] = span{cmp.Or(j.stalls[key].from, w.now-lasts), w.now + lasts}
	delete(j.clocks, key)
	if c := j.stepClock; c != nil && c.step == key.step && w.isProduction() { // no stage is dealt any microbatch meanwhile
		c.held = append(c.held, span{w.now - lasts, w.now + lasts})
	}
}

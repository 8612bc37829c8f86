package keepers

import (
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/assert"
	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/registrar"
	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// SilentAfter is longer than a member's time, as an archive has no seat. It reports twice a second.
	SilentAfter = 5 * time.Second
	// An archive's machine may stall while its script builds a large model.
	scriptStartsWithin = time.Minute
)

// Archives are what one leader has heard of them. Deposit may be called for different stages at once, while nothing else changes.
type Archives struct {
	heard    map[uint64]heard
	revoked  map[uint64]bool
	counted  map[uint64]bool
	deposits []deposit // by stage
}

type heard struct {
	*pb.Report
	at time.Time
}

func (h heard) answers(now time.Time, within time.Duration) bool {
	return h.Report != nil && !h.Leaving && now.Sub(h.at) <= within
}

// NewArchives takes those that the last leader counted.
func NewArchives(stages int, counted []uint64) *Archives {
	a := &Archives{heard: map[uint64]heard{}, revoked: map[uint64]bool{}, counted: map[uint64]bool{}, deposits: make([]deposit, stages)}
	for _, id := range counted {
		a.Expect(id)
	}
	return a
}

// Expect has an archive count before it is heard.
func (a *Archives) Expect(id uint64) { a.counted[id] = true }

// Counted lists, in order, those that have neither said goodbye nor been revoked. They may be silent, or full.
func (a *Archives) Counted() []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(a.counted)), func(id uint64) bool { return !a.counted[id] || a.revoked[id] })
}

// Hear takes a report, unless a later one has overtaken it.
func (a *Archives) Hear(now time.Time, id uint64, report *pb.Report) {
	assert.That(report.Archive != nil, "the report is an archive's")
	if old := a.heard[id]; old.GetLife() != report.Life || old.GetNumber() < report.Number {
		a.heard[id], a.counted[id] = heard{report, now}, !report.Leaving
	}
}

// Revoke makes a key's reports count no longer.
func (a *Archives) Revoke(id uint64) { a.revoked[id] = true }

// Any reports whether one has ever been heard.
func (a *Archives) Any() bool { return len(a.heard) > 0 }

// Heard yields the last reports of the archives that have made one lately, in the order of their IDs.
func (a *Archives) Heard(now time.Time, within time.Duration) iter.Seq2[uint64, *pb.Report] {
	return func(yield func(uint64, *pb.Report) bool) {
		for _, id := range slices.Sorted(maps.Keys(a.heard)) {
			if h := a.heard[id]; h.answers(now, within) && !a.revoked[id] && !yield(id, h.Report) {
				return
			}
		}
	}
}

// StandingIn is nil while an archive reads its disk, or has had no conductor to advise it.
func StandingIn(report *pb.Report, stage int) *pb.Standing {
	if stage >= len(report.GetArchive().GetStages()) {
		return nil
	}
	return report.Archive.Stages[stage]
}

// Standing is StandingIn of an archive's last report.
func (a *Archives) Standing(id uint64, stage int) *pb.Standing {
	return StandingIn(a.heard[id].Report, stage)
}

// Work reports whether any answers, and can write.
func (a *Archives) Work(now time.Time) bool {
	for _, h := range a.heard {
		if h.answers(now, SilentAfter) && h.Archive.Trouble.GetWriteError() == "" {
			return true
		}
	}
	return false
}

// AreCountedOn reports whether any counts.
func (a *Archives) AreCountedOn() bool { return len(a.Counted()) > 0 }

// MayCompute reports whether an archive may be there whose script makes first weights. It takes those that have yet to be heard.
func (a *Archives) MayCompute(now time.Time, expected []uint64) bool {
	for _, report := range a.Heard(now, scriptStartsWithin) {
		if report.Archive.HasScript {
			return true
		}
	}
	return slices.ContainsFunc(expected, func(id uint64) bool { return a.heard[id].Report == nil })
}

// Objection returns the newest of their findings against a stage's states and of one other, which may be nil.
// Theirs lapse once the steps that they are about have been given up.
func (a *Archives) Objection(now time.Time, stage int, undone checkpoint.Rollbacks, newest *pb.Verdict) *pb.Verdict {
	for _, report := range a.Heard(now, SilentAfter) {
		v := StandingIn(report, stage).GetObjection()
		if at := v.GetCompared(); at.GetStep() > newest.GetCompared().GetStep() && !undone.Undid(at.Step) {
			newest = v
		}
	}
	return newest
}

// Glance shows them to those who watch the run.
func (a *Archives) Glance(now time.Time) (all []*pb.ArchiveGlance_Archive) {
	for _, id := range slices.Sorted(maps.Keys(a.heard)) {
		if counted := a.Counted(); a.revoked[id] || (len(counted) > 0 && !slices.Contains(counted, id)) {
			continue // it is barred for good, or has been replaced
		}
		h := a.heard[id]
		archive := &pb.ArchiveGlance_Archive{
			Id: id, Reachable: h.Address != "", Silent: !h.answers(now, SilentAfter), Trouble: h.Archive.Trouble,
			ExportStep: h.Archive.ExportStep, ExportedUpTo: h.Archive.ExportedUpTo, DoubtedStep: h.Archive.DoubtedStep, Exports: h.Archive.Exports,
		}
		for stage, standing := range h.Archive.Stages {
			if step, has := registrar.Reach(standing, uint32(stage)); has {
				archive.Copies = append(archive.Copies, &pb.Position{Stage: uint32(stage), Step: step})
			}
			archive.Spans, archive.Computes = append(archive.Spans, standing.Spans...), archive.Computes || standing.Computes
		}
		all = append(all, archive)
	}
	return all
}

// Package checkpoint has what all who deal with the stages' states share: when two files are one, which steps were given up,
// and from when a stage expects a peer that is behind. It is pure.
//
// A stage's state after a step is checkpoint 0 with the committed results applied in order. The coordinators' side of that is
// in packages registrar and alarm, a peer's in shelf and replica, and the archive's in archiver.
package checkpoint

import (
	"bytes"

	"github.com/commonweal/swarmweave/internal/computer"
	"github.com/commonweal/swarmweave/internal/pb"
)

// LargeBytes is the size of a large state. A smaller one costs too little to be worth sparing.
const LargeBytes = 128 << 20

// Same reports whether two snapshots are one. Either may be nil, which is the same as nothing.
func Same(a, b *pb.Snapshot) bool {
	return a != nil && b != nil && a.Stage == b.Stage && a.Step == b.Step && a.History == b.History &&
		a.SizeBytes == b.SizeBytes && bytes.Equal(a.Digest, b.Digest)
}

// LastIndependent is the step of a stage's newest checkpoint that an archive has computed, and that rests on no volunteer, or 0.
func LastIndependent(records []*pb.Checkpoint, stage uint32, rollbacks Rollbacks) (step uint64) {
	for _, record := range records {
		for _, file := range record.Files {
			if file.Stage == stage && file.Basis == pb.Checkpoint_BASIS_ARCHIVE && file.UnauditedStep == 0 && !rollbacks.Undid(record.Step) {
				step = max(step, record.Step)
			}
		}
	}
	return step
}

// NeedsNoAudit reports whether an archive has computed a checkpoint's file, found it true or begun with it, or the organiser has taken it.
func NeedsNoAudit(footing *pb.Footing, file *pb.Snapshot, basis pb.Checkpoint_Basis) bool {
	return basis == pb.Checkpoint_BASIS_ARCHIVE || basis == pb.Checkpoint_BASIS_MIGRATED || basis == pb.Checkpoint_BASIS_ACCEPTED ||
		Same(file, footing.GetAudited()) || Same(file, footing.GetTrusted())
}

// BearsOut reports whether a checkpoint's file vouches for the steps up to its own. None does that rests on an audit which
// this archive or its author has missed, until the organiser trusts that step.
func BearsOut(footing *pb.Footing, file *pb.Snapshot, basis pb.Checkpoint_Basis, unauditedStep uint64) bool {
	restsOnOthers := unauditedStep > 0 || file.Step > footing.GetAuditedStep() && !NeedsNoAudit(nil, file, basis)
	if missed := footing.GetMissedStep(); missed > 0 && (missed <= file.Step || restsOnOthers) {
		return false
	}
	return Same(file, footing.GetAudited()) || NeedsNoAudit(footing, file, basis) && unauditedStep <= footing.GetUnauditedStep()
}

// RestsOnOneMachine reports whether a production run must not export a state without the organiser's word. It takes the record's
// entry, which may be nil. An audit on another computer is a second machine's computation.
func RestsOnOneMachine(footing *pb.Footing, file *pb.Snapshot, named *pb.Checkpoint_File) bool {
	by := named.GetComputedBy()
	isSeconded := Same(file, footing.GetAudited()) && (len(by) == 0 || !computer.MayBeOne(by[0].Host, footing.GetAuditedOn()))
	return len(by) < 2 && named.GetBasis() != pb.Checkpoint_BASIS_ACCEPTED && !isSeconded
}

// LacksAudit reports whether an archive was to audit a step, and has not. It takes the newest that is borne out.
func LacksAudit(footing *pb.Footing, step, borneOutStep uint64) bool {
	return footing.GetPromised() && step > borneOutStep
}

// FileOf is nil unless the record names a state.
func FileOf(record *pb.Checkpoint, at *pb.Snapshot) *pb.Checkpoint_File {
	for _, file := range record.Files {
		if record.Step == at.Step && file.Stage == at.Stage && bytes.Equal(file.Digest, at.Digest) {
			return file
		}
	}
	return nil
}

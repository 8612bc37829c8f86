package archivestore

import (
	"cmp"
	"fmt"
	"os"
	"slices"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/checkpointstore"
)

// Why a state may not be the run's.
const (
	wasGivenUp     = "its step was given up, or lost in a restore"
	wasUnconfirmed = "an older release archived it, and had found nothing to bear it out"
)

// IsUnaudited reports whether a state, which may be nil, is of the run's history, and in doubt.
func (s *State) IsUnaudited() bool {
	return s != nil && s.Doubt != "" && s.Doubt != wasGivenUp && s.Doubt != wasUnconfirmed
}

// IsGivenUp reports whether a state was set aside as lost, or a receipt has given its step up.
func (s *State) IsGivenUp() bool { return s.Doubt == wasGivenUp }

// doubt takes states of which the newest is first.
func (s Store) doubt(states []*State, objections []*pb.Snapshot, choice Choice) {
	borneOut, isProduction, hasComputed := map[uint32]uint64{}, s.IsProduction(), s.computedStages()
	for _, state := range states {
		if state.Doubt != "" {
			continue
		}
		at := state.Snapshot
		footing, err := s.Footing(at.Stage)
		footing.Promised = footing.Promised || !footing.OnlyStored && hasComputed[at.Stage] // an older release noted no promise
		isObjected := slices.ContainsFunc(objections, func(to *pb.Snapshot) bool { return checkpoint.Same(to, at) })
		isBorneOut := state.Basis == pb.Checkpoint_BASIS_UNSPECIFIED || checkpoint.BearsOut(footing, at, state.Basis, state.UnauditedStep)
		if isBorneOut && (!isObjected || checkpoint.Same(at, footing.Audited)) {
			borneOut[at.Stage] = max(borneOut[at.Stage], at.Step)
		}
		if checkpoint.Same(at, footing.Trusted) || checkpoint.Same(at, footing.Audited) {
			state.UnauditedStep = cmp.Or(state.UnauditedStep, footing.UnauditedStep)
		}
		state.Doubt = checkpoint.Evidence{
			File: at, Disputes: choice.Disputes, Rollbacks: choice.rollbacks(at.Stage), Named: state.named, Footing: footing,
			IsObjected: isObjected, LacksAudit: checkpoint.LacksAudit(footing, at.Step, borneOut[at.Stage]), IsProduction: isProduction,
		}.Doubt()
		if err != nil && !isObjected && (state.Basis != pb.Checkpoint_BASIS_ARCHIVE || state.UnauditedStep > 0) {
			state.Doubt = fmt.Sprintf("the archive cannot read whether it has audited it (%v)", err)
		}
	}
	slices.SortStableFunc(states, newestAndBestFirst)
}

// Disputes are for want of the ledger's. They have every harm that the last receipts or a record tell of, as the folder
// does not know whether the organiser has resumed the run since.
func (s Store) Disputes(last []*pb.Receipt) (all []*pb.Checkpoints_Dispute) {
	add := func(harm *pb.Harm) { all = append(all, checkpoint.Disputes(nil, harm, uint32(len(last)))...) }
	for _, receipt := range last {
		add(receipt.GetGuard().GetHarm())
	}
	records, _ := s.Checkpoints().All() // Choose tells of one that cannot be read
	for _, record := range records {
		for _, file := range record.Files {
			if from := file.Sketch.GetAstrayStep(); from > 0 {
				add(&pb.Harm{Step: record.Step, GoodStep: from - 1, AstrayStage: &file.Stage})
			}
		}
	}
	return all
}

// computedStages are those of which a script has run here, and has left a save.
func (s Store) computedStages() map[uint32]bool {
	stages, folder := map[uint32]bool{}, s.Snapshots()
	folder.ReadOnly = true
	for _, file := range folder.Files() {
		file.Close()
		if file.Origin == checkpointstore.Own {
			_, err := os.Stat(s.ScriptDir(file.Snapshot.Stage))
			stages[file.Snapshot.Stage] = err == nil
		}
	}
	return stages
}

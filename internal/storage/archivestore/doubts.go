package archivestore

import (
	"cmp"
	"fmt"
	"os"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/checkpointstore"
)

// Why a state may not be the run's.
const (
	wasGivenUp     = "its step was given up, or lost in a restore"
	wasUnconfirmed = "an older release archived it, and had found nothing to bear it out"
	wasObjected    = "the archive's own script has computed other weights than the volunteers did"
	wasAlone       = "only one machine has computed it, and a production run needs two (have one more volunteer, or the archive's script beside a volunteer, " +
		"replay that step, and keep the archive running until `swarmweave status` names it)"
)

// IsUnaudited reports whether a state, which may be nil, has failed an audit or lacks one that was promised.
func (s *State) IsUnaudited() bool {
	return s != nil && s.Doubt != "" && s.Doubt != wasGivenUp && s.Doubt != wasUnconfirmed
}

// IsGivenUp reports whether a state was set aside as lost, or a receipt has given its step up.
func (s *State) IsGivenUp() bool { return s.Doubt == wasGivenUp }

// AstrayStep is the first step behind it that two machines have found to be computed on wrong weights, or 0.
func (s *State) AstrayStep() uint64 { return s.named.GetSketch().GetAstrayStep() }

// doubtUnaudited takes states of which the newest is first.
func (s Store) doubtUnaudited(states []*State) {
	borneOut, isProduction, hasComputed := map[uint32]uint64{}, s.IsProduction(), s.computedStages()
	for _, state := range states {
		at := state.Snapshot
		footing, err := s.Footing(at.Stage)
		footing.Promised = footing.Promised || !footing.OnlyStored && hasComputed[at.Stage] // an older release noted no promise
		if state.Doubt == wasObjected && checkpoint.Same(at, footing.Audited) {             // a mended script has borne it out
			state.Doubt = ""
		}
		if state.Doubt != "" {
			continue
		}
		if state.Basis == pb.Checkpoint_BASIS_UNSPECIFIED || checkpoint.BearsOut(footing, at, state.Basis, state.UnauditedStep) {
			borneOut[at.Stage] = max(borneOut[at.Stage], at.Step)
		}
		if checkpoint.Same(at, footing.Trusted) || checkpoint.Same(at, footing.Audited) {
			state.UnauditedStep = cmp.Or(state.UnauditedStep, footing.UnauditedStep)
		}
		switch missed := footing.MissedStep; {
		case err != nil && (state.Basis != pb.Checkpoint_BASIS_ARCHIVE || state.UnauditedStep > 0):
			state.Doubt = fmt.Sprintf("the archive cannot read whether it has audited it (%v)", err)
		case isProduction && checkpoint.RestsOnOneMachine(footing, at, state.named):
			state.Doubt = wasAlone
		case !checkpoint.LacksAudit(footing, at.Step, borneOut[at.Stage]):
		case missed > 0:
			state.Doubt = fmt.Sprintf("the archive could not audit the steps up to %d (if you trust the volunteers for those, start it with --trust-step %[1]d)", missed)
		default:
			state.Doubt = "the archive's script has yet to bear it out (keep the archive running until `swarmweave status` names that step)"
		}
	}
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

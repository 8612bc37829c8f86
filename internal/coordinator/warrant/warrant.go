// Package warrant says whether a step may commit. It is pure, and knows no clock.
//
// Missing evidence is never a yes. A round is asked about when it has a result, and again just before its receipt is written.
// A new condition on a stage's commit is a new clause, and belongs nowhere else. Package step holds a pipeline's stages to one batch.
package warrant

import "github.com/commonweal/swarmweave/internal/pb"

// A Stage is the latest evidence for one stage's commit.
type Stage struct {
	Receipt *pb.Receipt
	// Peers are its seats and its guests.
	Peers []Peer
	// HasRevoked says that one of the peers has been revoked since the result was made.
	HasRevoked bool
	// Shortfall says why the members are too few of the stage, or is nil.
	Shortfall error
	// Archive says why no archive has the result on disk, if one counts for the stage. Otherwise it is empty.
	Archive string
	// HasOldDeposit says that the receipt counts on an archive that has not lately said that it has the result.
	HasOldDeposit bool
	// IsDepositBeside says that no archive has it but on the computer of a peer that does.
	IsDepositBeside bool
	BoundsNorms     bool
	// IsProduction says that no step may rest on one disk.
	IsProduction bool
	Weights      Weights
}

// A Peer is what one machine has shown of the result.
type Peer struct {
	Name             string
	IsMember, IsGone bool
	// Holds says that it has the whole result, and has measured it.
	Holds bool
	// IsAtWork says that it is a replica that is out only for being late or cut off.
	IsAtWork bool
	// Disputes says that it is no longer asked, as it has contradicted the result again and again.
	Disputes bool
	Disk     Disk
}

// An Objection is why a stage may not commit.
type Objection struct {
	Why string
	// IsFinal says that no later evidence can answer it, so the step aborts at once. Otherwise the round goes on until its hard end.
	IsFinal bool
}

// A clause is one condition on a stage. It returns nil if that holds.
type clause func(Stage) *Objection

var clauses = []clause{nobodyIsRevoked, restsOnSoundWeights, hasQuorum, isOnEnoughDisks, isOnTwoMachines, isUndisputed, isMeasuredByAnother}

// Check returns the stage's first objection. It may commit if that is nil.
func Check(stage Stage) *Objection {
	for _, holds := range clauses {
		if objection := holds(stage); objection != nil {
			return objection
		}
	}
	return nil
}

func nobodyIsRevoked(s Stage) *Objection {
	if s.HasRevoked {
		return &Objection{Why: "a peer was revoked, and the result was not made again without it"}
	}
	return nil
}

func hasQuorum(s Stage) *Objection {
	if s.Shortfall != nil {
		return &Objection{Why: s.Shortfall.Error()}
	}
	return nil
}

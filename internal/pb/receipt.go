package pb

import (
	"math"
	"slices"
)

// Rollback returns the rollback that this very step made, or nil.
func (r *Receipt) Rollback() *Rollback {
	if all := r.GetRollbacks(); len(all) > 0 && all[len(all)-1].AtStep == r.Step {
		return all[len(all)-1]
	}
	return nil
}

// Totals are those of the whole stage, also in an excerpt. The loss leaves out what JSON could not carry.
func (r *Receipt) Totals() *Receipt_Totals {
	if r.Whole != nil {
		return r.Whole
	}
	totals := &Receipt_Totals{Members: uint32(len(r.Members))}
	var mean, weight float64
	for _, m := range r.Members {
		totals.Weight += m.Weight
		if loss := float64(m.GetLoss()); m.Loss != nil && m.Weight > 0 && math.Abs(loss) <= math.MaxFloat32 {
			weight += m.Weight
			mean += (loss - mean) * (m.Weight / weight) // a sum of products could overflow
			totals.Loss = &mean
		}
	}
	return totals
}

// Claim is the weight that the member handed in.
func (m *Receipt_Member) Claim() float64 { return max(m.Weight, m.ClaimedWeight) }

// ClaimedWeight is that of all the members that are listed.
func (r *Receipt) ClaimedWeight() (weight float64) {
	for _, m := range r.Members {
		weight += m.Claim()
	}
	return weight
}

// Testimony is the receipt's step, under the receipt's seal.
func (r *Receipt) Testimony() *Testimony {
	return &Testimony{Epoch: r.Epoch, Mark: &Mark{Stage: r.Stage, Step: r.Step, History: r.History}, Seal: r.Seal}
}

// ChangesState is false of a step that has aborted without rolling back. The receipt may be nil.
func (r *Receipt) ChangesState() bool { return r.GetAborted() == "" || r.Rollback() != nil }

// Aborts is how many steps in a row, up to this one, have changed no state.
func (r *Receipt) Aborts() uint64 {
	if r.ChangesState() {
		return 0
	}
	return r.AbortsBefore + 1
}

// OnlySeat returns the peer that had the stage to itself in the last step that changed its state, or 0.
func (r *Receipt) OnlySeat() uint64 {
	switch {
	case !r.ChangesState():
		return r.OnlySeatBefore
	case len(r.GetMembers()) == 1 && len(r.Dropped) == 0:
		return r.Members[0].Id
	}
	return 0
}

// Keepers returns the members that had the result on disk, in the stage's last commit.
func (r *Receipt) Keepers() (ids []uint64) {
	if r.GetAborted() != "" {
		return r.KeepersBefore
	}
	for _, m := range r.GetMembers() {
		if m.OnDisk {
			ids = append(ids, m.Id)
		}
	}
	return ids
}

// IsAgreed reports whether two replicas have borne out the state on which the step was computed.
func (r *Receipt) IsAgreed() bool { return r.GetSketch() != nil && r.LoneVoter == 0 }

// LoneWord returns the sketch of the only replica that was heard in the step, elected or not, or nil.
func (r *Receipt) LoneWord() *Sketch {
	if r.GetLoneVoter() != 0 && r.Sketch != nil {
		return r.Sketch
	}
	return r.GetLoneSketch()
}

// Voids reports whether a tie has taken back the word on which a snapshot rests. Either may be nil.
func (d *Dispute) Voids(s *Snapshot) bool {
	return !s.GetAgreed() && d.TieOver(s.GetStep()) != 0
}

// TieOver names the oldest tie that has taken back a step's states, by the step before which it did. It is 0 if there is none.
func (d *Dispute) TieOver(step uint64) uint64 {
	for _, span := range d.GetEarlier() {
		if span.FromStep <= step && step <= span.ToStep {
			return span.ToStep + 1
		}
	}
	if d.GetAfterStep() < step && step < d.GetBeforeStep() {
		return d.BeforeStep
	}
	return 0
}

// HasForgotten reports whether an archive has noted a tie against a snapshot, of which the dispute says nothing.
// The ledger keeps only the last few, and loses those that came after a backup.
func (d *Dispute) HasForgotten(s *Snapshot) bool {
	isThatTie := func(span *Span) bool { return span.ToStep+1 == s.VoidedBy }
	return !s.Agreed && s.VoidedBy != 0 && s.VoidedBy != d.GetBeforeStep() && !slices.ContainsFunc(d.GetEarlier(), isThatTie)
}

// NextDispute returns a dispute that keeps what this receipt's has taken back, unless that is of a tie which still stands.
func (r *Receipt) NextDispute(afterStep, beforeStep uint64) *Dispute {
	const mostEarlier = 8 // an archive, whose states may be older, notes the others itself
	d := r.GetDispute()
	earlier := d.GetEarlier()
	if len(r.GetTie()) == 0 && d.GetAfterStep()+1 < d.GetBeforeStep() {
		earlier = slices.Concat(earlier[max(0, len(earlier)+1-mostEarlier):], []*Span{{FromStep: d.AfterStep + 1, ToStep: d.BeforeStep - 1}})
	}
	return &Dispute{AfterStep: afterStep, BeforeStep: beforeStep, Earlier: earlier}
}

// LastInherited is the stage's last step that a release without checkpoints has decided, or 0. The receipt may be nil.
func (r *Receipt) LastInherited() uint64 {
	if r != nil && r.InheritedStep != nil {
		return *r.InheritedStep
	}
	return r.GetStep()
}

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

// LastInherited is the stage's last step that a release without checkpoints has decided, or 0. The receipt may be nil.
func (r *Receipt) LastInherited() uint64 {
	if r != nil && r.InheritedStep != nil {
		return *r.InheritedStep
	}
	return r.GetStep()
}

// DropOf says why a peer was left out of the step, or is nil.
func (r *Receipt) DropOf(id uint64) *Drop {
	if i := slices.IndexFunc(r.GetDropped(), func(d *Drop) bool { return d.Id == id }); i >= 0 {
		return r.Dropped[i]
	}
	return nil
}

// Persons has, by key, the person of each member and voter that shares its voice.
func (r *Receipt) Persons() map[uint64]uint64 {
	persons := map[uint64]uint64{}
	for _, member := range r.GetMembers() {
		if member.Person != 0 {
			persons[member.Id] = member.Person
		}
	}
	for _, voter := range r.GetVoters() {
		if voter.Person != 0 {
			persons[voter.Id] = voter.Person
		}
	}
	return persons
}

// Names reports whether a peer was a member, or was dropped.
func (r *Receipt) Names(id uint64) bool {
	return r.DropOf(id) != nil || slices.ContainsFunc(r.GetMembers(), func(m *Receipt_Member) bool { return m.Id == id })
}

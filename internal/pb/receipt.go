package pb

// Rollback returns the rollback that this very step made, or nil.
func (r *Receipt) Rollback() *Rollback {
	if all := r.GetRollbacks(); len(all) > 0 && all[len(all)-1].AtStep == r.Step {
		return all[len(all)-1]
	}
	return nil
}

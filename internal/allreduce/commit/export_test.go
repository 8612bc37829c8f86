package commit

// Anonymous is for the search, which must tell states apart by everything but names and hashes. It returns a member
// without those and without its extra time, which Due shows, and the result that it had.
func (m Member) Anonymous() (Member, Result) {
	result := m.result
	m.ID, m.result.Tag, m.result.Digest, m.extra = 0, 0, Result{}.Digest, 0
	return m, result
}

// Disagreements is the only part of a Round's own state that no other method shows.
func (r *Round) Disagreements() int { return r.disagreements }

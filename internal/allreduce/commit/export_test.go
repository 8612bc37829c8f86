package commit

// These are for the search, which copies rounds and must tell their states apart.

// CopyFrom reuses the round's memory. Reports and pieces are never changed in place, so they may be shared.
func (r *Round) CopyFrom(other *Round) {
	peers := append(r.peers[:0], other.peers...)
	codings := append(r.codings[:0], other.codings...)
	*r = *other
	r.peers, r.codings = peers, codings
}

// Anonymous is all that the round knows of a peer but for names, hashes, times, and what it has reported of parts.
type Anonymous struct {
	State    State
	Presence Presence
	Flags    [14]bool
	HandIn   uint8
}

// Anonymous also returns the result that the peer has reported.
func (r *Round) Anonymous(i int) (Anonymous, Result) {
	p, result := &r.peers[i], r.peers[i].report.Result
	return Anonymous{p.state, p.presence, [...]bool{
		p.terms.Relieved, p.terms.Lagging, p.revoked, p.rejected, p.owing, p.holds, p.unheard,
		p.served && p.state == Dropped, // a member's counts for nothing, as its drop is a retry
		result.Whole, result.OnDisk, result.DiskFailed, result.Conflict, result.Tag != 0, i < r.seats,
	}, uint8(p.HandIn)}, result
}

// Fields lets a test notice that there is more to tell apart.
var Fields = [...]any{Round{}, peer{}}

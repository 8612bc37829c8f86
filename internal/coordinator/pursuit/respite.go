package pursuit

import (
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
)

// A respite is a pause between two of a pipeline's steps, in which a joiner has the links of its stage's few members to itself.
// Microbatches and rounds may else leave it less than the steps add, however fast its own link is. No round is open meanwhile.
type respite struct {
	deadline          time.Duration
	beganAt, gainedAt time.Time
	lackingBytes      uint64
	receivedBytes     uint64 // since it last gained
	creditedBytes     uint64 // since its lag last fell
}

// In deadlines: how long a respite goes on without a gain, and the longest.
const respitePatience, longestRespite = 1, 10

// After so many in vain, a joiner is told which deadline it needs.
const mostVainRespites = 3

// A trail is a span over which a joiner's gain on the steps is measured.
type trail struct {
	since                   time.Time
	lackedBytes, addedBytes uint64
}

// respites are those of a peer in one stage, since it was last a member.
type respites struct {
	trail      trail
	open       *respite
	tried      bool
	vain       int
	leastBytes uint64 // that one has left it lacking, or 0
}

// HasRespite reports whether no step should begin, so that the peer can catch up.
func (p *Pursuit) HasRespite(now time.Time) bool {
	r := p.respites.open
	return r != nil && now.Sub(r.gainedAt) < respitePatience*r.deadline && now.Sub(r.beganAt) < longestRespite*r.deadline
}

// considerRespite begins one if the peer has fetched less than twice what the steps have added. Each in vain doubles the span for that.
func (p *Pursuit) considerRespite(s Step) {
	r, t := &p.respites, &p.respites.trail
	t.addedBytes += s.Lag.ResultBytes
	isPlain := s.Starves && !r.tried
	switch {
	case s.Member:
		*r = respites{}
	case !s.MayPause:
		r.open, *t = nil, trail{}
	case s.Lag.Bytes == 0 || s.Standing.Unattended || s.Lag.IsLinkTooSlow(s.Deadline):
		*t = trail{}
	case r.open != nil || !isPlain && s.EndedAt.Sub(t.since) < s.Deadline/2<<min(r.vain, mostDoublings):
	case isPlain || !t.since.IsZero() && s.Lag.Bytes+t.addedBytes > t.lackedBytes:
		r.open, *t = &respite{deadline: s.Deadline, beganAt: s.EndedAt, gainedAt: s.EndedAt}, trail{}
		r.tried = true
	default:
		*t = trail{since: s.EndedAt, lackedBytes: s.Lag.Bytes}
	}
}

// followRespite counts the bytes that arrive too, as a lag falls only by whole results. Far more than it lacks are no fetch.
func (p *Pursuit) followRespite(now time.Time, s Sight) {
	r, open := &p.respites, p.respites.open
	if open == nil {
		return
	}
	if s.Lag.Bytes < open.lackingBytes {
		open.gainedAt, open.receivedBytes, open.creditedBytes = now, 0, 0
	} else if all := open.creditedBytes + open.receivedBytes; open.receivedBytes > s.Lag.ResultBytes/8 && all <= 2*s.Lag.Bytes {
		open.gainedAt, open.receivedBytes, open.creditedBytes = now, 0, all
	}
	open.lackingBytes = s.Lag.Bytes
	switch {
	case s.Silent:
	case s.Lag.Bytes == 0:
		p.attempts, r.vain = checkpoint.Attempts{}, r.vain+1 // unless it now becomes a member
	case p.HasRespite(now) && !s.Unattended:
		return
	case r.leastBytes == 0 || s.Lag.Bytes < r.leastBytes:
		r.leastBytes = s.Lag.Bytes
	default:
		r.vain++
	}
	r.open = nil
}

package ledger

import (
	"cmp"
	"slices"
	"time"
)

// Raft elects by drawing lots for who stands first, which is slow, and often splits the ballot when round trips are
// long. So followers keep a vigil of their own, and agree on one successor. It decides only who stands, and when:
// the votes are still raft's, and so is the election whenever the vigil is unsure.

const (
	// deadAfter is the least silence for which a leader is replaced: enough for a lost packet to be sent again.
	deadAfter = 700 * time.Millisecond
	// grace spares a new leader, which is busiest as it takes over. So one quick failover cannot set off the next.
	grace = 5 * time.Second
	// A gap in a neighbour's pulses is forgotten after this many times its length, or that of raft's own timeout.
	gapMemory = 30
)

// A pulse is what each coordinator that has caught up tells each other, every tick.
type pulse struct {
	ElectionTerm uint64
	Doubt        *doubt `json:",omitempty"` // Nil while it hears its leader, or has none.
	// Sent is on the sender's clock. Echo is the receiver's latest Sent, plus the time for which it was held.
	Sent, Echo time.Duration
}

// A doubt says that the leader has gone quiet, and how fit its sender is to succeed. It does not change while it
// lasts, so that all compare the same figures.
type doubt struct {
	Address string
	End     position
	// Reach is the round trip to a majority, without the leader.
	Reach time.Duration
}

// fitter puts the longest log first, because nobody refuses it a vote.
func fitter(a, b doubt) int {
	return cmp.Or(b.End.compare(a.End), cmp.Compare(a.Reach, b.Reach), cmp.Compare(a.Address, b.Address))
}

type neighbour struct {
	last                pulse
	heardAt             time.Duration
	silence, longestGap time.Duration
	roundTrip           time.Duration // The least so far, or zero.
}

// patience grows with a neighbour that has been slow of late, or behind a crowded link.
func (n *neighbour) patience() time.Duration { return max(deadAfter, 2*n.longestGap) }

// A standing is what the coordinator's own member believes.
type standing struct {
	electionTerm uint64
	leader       string
	voters       []string
}

// A vigil is one coordinator's watch over the others. It does no I/O. Its times count from any fixed moment.
type vigil struct {
	self       string
	neighbours map[string]*neighbour
	standing
	now, reignBegan time.Duration
	doubt           *doubt
}

func newVigil(self string) *vigil { return &vigil{self: self, neighbours: map[string]*neighbour{}} }

// hear takes a pulse. The first on a line starts afresh, as its sender may have restarted.
func (v *vigil) hear(now time.Duration, from string, p pulse, first bool) {
	if first {
		v.neighbours[from] = &neighbour{}
	}
	n := v.neighbours[from]
	n.last, n.heardAt, n.silence, n.longestGap = p, now, 0, max(n.longestGap, min(n.silence, electionTicks*tick))
	if roundTrip := now - p.Echo; p.Echo > 0 && roundTrip > 0 {
		n.roundTrip = min(roundTrip, cmp.Or(n.roundTrip, roundTrip))
	}
}

func (v *vigil) pulseFor(now time.Duration, to string) pulse {
	p := pulse{ElectionTerm: v.electionTerm, Doubt: v.doubt, Sent: now}
	if n := v.neighbours[to]; n != nil {
		p.Echo = n.last.Sent + now - n.heardAt
	}
	return p
}

// tick lets time pass. It returns true if the coordinator should now call raiseDoubt.
func (v *vigil) tick(now time.Duration, s standing) bool {
	awake := min(now-v.now, 2*tick) // While this process stood still, it could hear nobody.
	for _, n := range v.neighbours {
		n.silence += min(awake, now-n.heardAt)
		n.longestGap = max(0, n.longestGap-awake/gapMemory)
	}
	if s.electionTerm != v.electionTerm || s.leader != v.leader {
		v.reignBegan = now
	}
	v.now, v.standing = now, s

	// Doubts go out early, so that they have arrived when the successor's patience ends.
	leader := v.neighbours[v.leader]
	if leader == nil || leader.heardAt < v.reignBegan+grace || leader.silence < leader.patience()*2/3 {
		v.doubt = nil
		return false
	}
	return v.doubt == nil
}

// raiseDoubt is given the end of the coordinator's own log.
func (v *vigil) raiseDoubt(end position) {
	v.doubt = &doubt{Address: v.self, End: end}
	var roundTrips []time.Duration
	for _, n := range v.fellows() {
		roundTrips = append(roundTrips, n.roundTrip)
	}
	slices.Sort(roundTrips)
	for _, roundTrip := range roundTrips[:min(len(roundTrips), len(v.voters)/2)] {
		v.doubt.Reach = roundTrip
	}
}

// fellows are the other followers that vote and can be heard.
func (v *vigil) fellows() (fellows []*neighbour) {
	for _, address := range v.voters {
		if n := v.neighbours[address]; n != nil && address != v.leader && n.silence < deadAfter {
			fellows = append(fellows, n)
		}
	}
	return fellows
}

// succeeds says whether this coordinator should stand now: a majority has lost the leader, nobody who can be heard
// still hears it, and none of them is fitter.
func (v *vigil) succeeds() bool {
	leader, fellows := v.neighbours[v.leader], v.fellows()
	if v.doubt == nil || leader.silence < leader.patience() || len(fellows) < len(v.voters)/2 || !slices.Contains(v.voters, v.self) {
		return false
	}
	return !slices.ContainsFunc(fellows, func(n *neighbour) bool {
		return n.last.ElectionTerm != v.electionTerm || n.last.Doubt == nil || fitter(*n.last.Doubt, *v.doubt) < 0
	})
}

package ledger

import (
	"cmp"
	"slices"
	"time"
)

// Raft elects by drawing lots for who stands first, which is slow, and often splits the ballot when round trips are
// long. So followers run a failure detector of their own, and agree on one successor. It decides only who stands, and when:
// the votes are still raft's, and so is the election whenever the detector is unsure.

const (
	// deadAfter is the least silence for which a leader is replaced: enough for a lost packet to be sent again.
	deadAfter = 700 * time.Millisecond
	// grace spares a new leader, which is busiest as it takes over. So one quick failover cannot set off the next.
	grace = 5 * time.Second
	// A gap in a neighbour's heartbeats is forgotten after this many times its length, or that of raft's own timeout.
	gapMemory = 30
)

// A heartbeat is what each coordinator that has caught up tells each other, every tick.
type heartbeat struct {
	From         string
	ElectionTerm uint64
	Suspicion    *suspicion `json:",omitempty"` // Nil while it hears its leader, or has none.
	// Hung means that its disk does not answer, so that it can confirm nothing.
	Hung bool `json:",omitempty"`
	Condition
	// Sent is on the sender's clock. Echo is the receiver's latest Sent, plus the time for which it was held.
	Sent, Echo time.Duration
}

// A suspicion says that the leader has gone quiet, and how fit its sender is to succeed. It does not change while it
// lasts, so that all compare the same figures.
type suspicion struct {
	Address string
	End     position
	// Reach is the round trip to a majority, without the leader.
	Reach time.Duration
}

// fitter puts the longest log first, because nobody refuses it a vote.
func fitter(a, b suspicion) int {
	return cmp.Or(b.End.compare(a.End), cmp.Compare(a.Reach, b.Reach), cmp.Compare(a.Address, b.Address))
}

type neighbour struct {
	last                heartbeat
	heardAt             time.Duration
	silence, longestGap time.Duration
	roundTrip           time.Duration // The least so far, or zero.
}

// patience grows with a neighbour that has been slow of late, or behind a crowded link.
func (n *neighbour) patience() time.Duration { return max(deadAfter, 2*n.longestGap) }

// A raftView is what the coordinator's own member believes.
type raftView struct {
	electionTerm uint64
	leader       string
	voters       []string
}

// A detector is one coordinator's watch for a dead leader. It does no I/O. Its times count from any fixed moment.
type detector struct {
	self       string
	neighbours map[string]*neighbour
	raftView
	now, leadershipBegan time.Duration
	suspicion            *suspicion
}

func newDetector(self string) *detector {
	return &detector{self: self, neighbours: map[string]*neighbour{}}
}

// hear takes a heartbeat. The first on a line starts afresh, as its sender may have restarted.
func (d *detector) hear(now time.Duration, from string, p heartbeat, first bool) {
	if first {
		d.neighbours[from] = &neighbour{}
	}
	n := d.neighbours[from]
	n.last, n.heardAt, n.silence, n.longestGap = p, now, 0, max(n.longestGap, min(n.silence, electionTicks*tick))
	if roundTrip := now - p.Echo; p.Echo > 0 && roundTrip > 0 {
		n.roundTrip = min(roundTrip, cmp.Or(n.roundTrip, roundTrip))
	}
}

func (d *detector) heartbeatFor(now time.Duration, to string) heartbeat {
	p := heartbeat{From: d.self, ElectionTerm: d.electionTerm, Suspicion: d.suspicion, Sent: now}
	if n := d.neighbours[to]; n != nil {
		p.Echo = n.last.Sent + now - n.heardAt
	}
	return p
}

// tick lets time pass. It returns true if the coordinator should now call suspect.
func (d *detector) tick(now time.Duration, s raftView) bool {
	awake := min(now-d.now, 2*tick) // While this process stood still, it could hear nobody.
	for _, n := range d.neighbours {
		n.silence += min(awake, now-n.heardAt)
		n.longestGap = max(0, n.longestGap-awake/gapMemory)
	}
	if s.electionTerm != d.electionTerm || s.leader != d.leader {
		d.leadershipBegan = now
	}
	d.now, d.raftView = now, s

	// Suspicions go out early, so that they have arrived when the successor's patience ends.
	leader := d.neighbours[d.leader]
	if leader == nil || leader.heardAt < d.leadershipBegan+grace || leader.silence < leader.patience()*2/3 {
		d.suspicion = nil
		return false
	}
	return d.suspicion == nil
}

// suspect is given the end of the coordinator's own log.
func (d *detector) suspect(end position) {
	d.suspicion = &suspicion{Address: d.self, End: end}
	var roundTrips []time.Duration
	for _, n := range d.followers() {
		roundTrips = append(roundTrips, n.roundTrip)
	}
	slices.Sort(roundTrips)
	for _, roundTrip := range roundTrips[:min(len(roundTrips), len(d.voters)/2)] {
		d.suspicion.Reach = roundTrip
	}
}

// heard are the other voters that can be heard.
func (d *detector) heard() []string {
	return slices.DeleteFunc(slices.Clone(d.voters), func(address string) bool {
		return d.neighbours[address] == nil || d.neighbours[address].silence >= deadAfter
	})
}

// sound are those of them whose disks answer.
func (d *detector) sound() []string {
	return slices.DeleteFunc(d.heard(), func(address string) bool { return d.neighbours[address].last.Hung })
}

// followers are those that are heard, and do not lead.
func (d *detector) followers() (followers []*neighbour) {
	for _, address := range d.heard() {
		if address != d.leader {
			followers = append(followers, d.neighbours[address])
		}
	}
	return followers
}

// succeeds says whether this coordinator should stand now: a majority has lost the leader, nobody who can be heard
// still hears it, and none of them is fitter.
func (d *detector) succeeds() bool {
	leader, followers := d.neighbours[d.leader], d.followers()
	if d.suspicion == nil || leader.silence < leader.patience() || len(followers) < len(d.voters)/2 || !slices.Contains(d.voters, d.self) {
		return false
	}
	return !slices.ContainsFunc(followers, func(n *neighbour) bool {
		return n.last.ElectionTerm != d.electionTerm || n.last.Suspicion == nil || fitter(*n.last.Suspicion, *d.suspicion) < 0
	})
}

// Package commit decides who counts in a round, and when the round commits or aborts. It is pure, and sealed: nothing
// outside it can set a state.
//
// The conductor passes on what it sees (evidence.go), and its planner makes proposals (proposals.go). The Round refuses
// whatever would break a promise, so no policy can:
//
//   - A member leaves the average only for want of its own parts, or for a finding against it. Trouble with owning,
//     downloading or keeping the result never costs it that.
//   - Once every contribution is on two machines the membership is fixed, and once the ledger holds it, closed.
//     Only a real loss of bytes reopens it, or such a finding.
//   - Nobody is waited for past its due time, and the round is decided by its hard end.
//   - A commit names one membership and one digest, which enough members' disks hold.
//
// TestSearch, in search_test.go, tries every order of events on a round of four members: see journal/46-the-search.md.
package commit

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// A State is how far a contribution has come.
type State uint8

// The states, in the order in which a contribution passes through them. The loss of an owner may set it back.
const (
	// Expected has not handed in.
	Expected State = iota
	// Uploading has parts that some owner lacks.
	Uploading
	// Delivered has all its parts with their owners, but some are on one machine only.
	Delivered
	// Safe would survive the loss of any one machine.
	Safe
	// Dropped is not in the average. A guest never is.
	Dropped
)

// A Seat is a peer that may contribute.
type Seat struct {
	ID, Person uint64
	Group      int
}

// A Round is one step of one stage, as one leader sees it. It names peers by index: first the seats, then the guests.
type Round struct {
	plan, step uint64
	attempt    uint32
	peers      []peer
	seats      int
	pieces     []allreduce.Piece  // as last announced
	codings    []allreduce.Coding // by seat, with a target
	resultBits quantize.Bits
	refined    bool // those are what a bound on the noise demands

	deadline        time.Duration
	startedAt       time.Time
	ledAt           time.Time // the leader's last review, or the end of its last pause
	timed, reviewed bool
	fixed           bool // all are safe, so no proposal may change the membership
	closed          bool // and the ledger says so
	retrying        bool
	named           bool // the attempt's first schedule had every hand-in, so no member can pass two off on its owners
	disagreements   int
	split           bool // its results differ, and none has a majority
}

type peer struct {
	Seat
	allreduce.Contribution
	state    State
	presence Presence
	terms    Terms
	grace    time.Duration // beyond the deadline, whatever its terms

	revoked, rejected bool
	disagreed         bool
	disputes          int  // how often its word on the result has stood against the others'
	contradicts       bool // as it has in this attempt, and only it or an owner can be the cause

	report   Report // under the current schedule
	reported bool
	owing    bool // as an owner, it was last seen to lack parts
	served   bool // it has been an owner in this attempt
	holds    bool // it has had the whole result of this attempt
	unheard  bool // it may hold the result that an earlier leader closed on, and has yet to say
}

// New returns a round at its first attempt, in which every seat is expected.
func New(plan, step uint64, deadline time.Duration, seats []Seat) *Round {
	r := &Round{plan: plan, step: step, attempt: 1, peers: make([]peer, len(seats)), seats: len(seats), deadline: deadline}
	for i, seat := range seats {
		r.peers[i].Seat = seat
	}
	return r
}

// Enlist returns a peer's index. One without a seat becomes a guest, which may own and mirror, and nothing else.
func (r *Round) Enlist(id, person uint64) int {
	if i := slices.IndexFunc(r.peers, func(p peer) bool { return p.ID == id }); i >= 0 {
		return i
	}
	r.peers = append(r.peers, peer{Seat: Seat{ID: id, Person: person}, state: Dropped})
	return len(r.peers) - 1
}

// A Peer shows one peer's place in a round.
type Peer struct {
	round *Round
	index int
}

// Peer is good for as long as the round is.
func (r *Round) Peer(i int) Peer { return Peer{r, i} }

// State is as of the last review.
func (p Peer) State() State { return p.round.peers[p.index].state }

// Contribution is its first hand-in.
func (p Peer) Contribution() allreduce.Contribution { return p.round.peers[p.index].Contribution }

// Known reports whether it has handed in.
func (p Peer) Known() bool { return p.Contribution().Known() }

// Weight is 0 until it has handed in.
func (p Peer) Weight() float64 { return p.Contribution().Weight }

// Confirms reports whether it can be named as holding the result, and whether on disk.
func (p Peer) Confirms() (holds, onDisk bool) { return p.round.peers[p.index].confirms() }

// Disputes counts the attempts that its word alone, or that of a minority, has cost.
func (p Peer) Disputes() int { return p.round.peers[p.index].disputes }

// HasDisagreed reports whether it had a whole result in any attempt that was given up for a disagreement.
func (p Peer) HasDisagreed() bool { return p.round.peers[p.index].disagreed }

// Contradicts reports whether it has disputed the attempt that is being given up, by its own fault or by an owner's.
func (p Peer) Contradicts() bool { return p.round.peers[p.index].contradicts }

// IsRejected reports whether a finding keeps it out for the rest of the round.
func (p Peer) IsRejected() bool { return p.round.peers[p.index].rejected }

// Served reports whether it has been an owner in this attempt.
func (p Peer) Served() bool { return p.round.peers[p.index].served }

// Attempt counts from 1.
func (r *Round) Attempt() uint32 { return r.attempt }

// IsSplit reports whether the attempt is being given up for results of which none has a majority.
func (r *Round) IsSplit() bool { return r.split }

// Disagreements counts the attempts that were given up because results differed.
func (r *Round) Disagreements() int { return r.disagreements }

// IsRetrying reports whether the next schedule must be a new attempt.
func (r *Round) IsRetrying() bool { return r.retrying }

// Announce says that a new schedule goes out, with these slices and mirrors. Reports under older ones no longer count.
func (r *Round) Announce(now time.Time, owners, mirrors []allreduce.Slice) {
	retried := r.retrying && r.IsStarted()
	if retried {
		r.attempt++
		r.named = r.knowsHandIns()
	}
	for i := range r.peers {
		p := &r.peers[i]
		owns := slices.ContainsFunc(owners, func(slice allreduce.Slice) bool { return slice.Owner == i })
		p.contradicts = false
		p.report, p.reported, p.owing, p.served = Report{}, false, p.owing && owns, owns || (p.served && !r.retrying)
		if retried && p.state == Delivered {
			r.excuse(p, now) // the last attempt's results may have stood in for parts that it now owes
		}
	}
	r.retrying, r.split, r.pieces = false, false, allreduce.Overlay(owners, mirrors)
}

// retry gives up the attempt's results.
func (r *Round) retry() {
	r.retrying, r.fixed, r.closed = true, false, false
	for i := range r.peers {
		p := &r.peers[i]
		p.holds, p.unheard, p.report.Result = false, false, (Result{})
		if p.state == Safe {
			p.state = Delivered // it may have been safe only as part of those results
		}
	}
}

// Tag names the current membership, and its codings.
func (r *Round) Tag() uint64 {
	var groups []*allreduce.Tag
	for i := range r.peers {
		p := &r.peers[i]
		if p.state == Dropped {
			continue
		}
		for len(groups) <= p.Group {
			groups = append(groups, nil)
		}
		if groups[p.Group] == nil {
			groups[p.Group] = allreduce.NewTag(r.plan, r.step, r.attempt)
		}
		groups[p.Group].Member(p.ID, p.Contribution)
	}
	tag := allreduce.NewTag(r.plan, r.step, r.attempt)
	for _, group := range groups {
		if group != nil {
			tag.Group(group.Sum())
		}
	}
	return allreduce.CodedTag(tag.Sum(), r.codingsTag())
}

// count counts among the members.
func (r *Round) count(counts func(*peer) bool) (count int) {
	for i := range r.peers {
		if p := &r.peers[i]; p.state != Dropped && counts(p) {
			count++
		}
	}
	return count
}

func anyMember(*peer) bool { return true }

// knowsHandIns reports whether every member has named its contribution. Its parts can outrun that news.
func (r *Round) knowsHandIns() bool {
	return r.count(func(p *peer) bool { return p.state == Expected }) == 0
}

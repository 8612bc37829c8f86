// Package commit decides who counts in a round, and when the round commits or aborts. It is pure.
//
// The conductor tells a Round what it sees, and proposes drops and admissions. The Round refuses whatever would break
// a promise, so no policy can:
//
//   - A member leaves the average only for want of its own parts. Trouble with owning or downloading never costs it that,
//     unless the stage is so small that a commit needs its disk.
//   - Once every contribution is on two machines the membership is fixed, and once the ledger holds it, closed.
//     Only a real loss of bytes reopens it.
//   - Nobody is waited for past its deadline, and the round is decided by its hard end.
//   - A commit names one membership and one digest, which enough disks hold.
//
// TestSearch, in search_test.go, tries every order of events on a round of four members: see journal/46-the-search.md.
package commit

import (
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
)

// A State is how far a member's contribution has come.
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
	// Dropped is not in the average.
	Dropped
)

// A Presence is what the failure detector makes of a member.
type Presence uint8

// A quiet member may only have a hiccup, so nothing is taken from it. One that is gone moves no more bytes.
const (
	Present Presence = iota
	Quiet
	Gone
)

// A Member is one peer's place in the round. Only the Round changes it.
type Member struct {
	ID    uint64
	Group int
	allreduce.Contribution
	State    State
	Presence Presence

	lacking bool          // the owners' latest reports say that it is Uploading; it is not just assumed
	lagging bool          // its download is not worth waiting for
	holds   bool          // it has had the whole result of this attempt
	unheard bool          // it may hold the result that an earlier leader closed on, and has yet to say
	result  Result        // as reported under the current schedule
	extra   time.Duration // on top of the deadline
}

// A Round is one step of one stage, as one leader sees it.
type Round struct {
	Plan, Step uint64
	Attempt    uint32
	Members    []Member

	deadline      time.Duration
	startedAt     time.Time
	fixed         bool // all are safe, so no proposal may change the membership
	closed        bool // and the ledger says so
	retrying      bool
	disagreements int
}

// New returns a round at its first attempt, in which every member is expected.
func New(plan, step uint64, deadline time.Duration, members []Member) *Round {
	return &Round{Plan: plan, Step: step, Attempt: 1, Members: members, deadline: deadline}
}

// HandIn names a member's contribution. The first one stands.
func (r *Round) HandIn(i int, c allreduce.Contribution) {
	if m := &r.Members[i]; !m.Known() {
		if m.Contribution = c; m.State == Expected {
			m.State = Uploading
		}
	}
}

// A Status is what the latest reports say of a member.
type Status struct {
	Presence Presence
	// Upload is Uploading, Delivered or Safe. Anything else means that the owners have yet to say.
	Upload State
	// Lagging says that its download is too slow to wait for.
	Lagging bool
}

// Observe takes a member's status.
func (r *Round) Observe(i int, status Status) {
	m := &r.Members[i]
	m.Presence, m.lagging, m.lacking = status.Presence, status.Lagging, status.Upload == Uploading
	if m.State.hasParts() && status.Upload.hasParts() {
		m.State = status.Upload
	}
}

func (s State) hasParts() bool { return s == Uploading || s == Delivered || s == Safe }

// IsFixed reports whether the membership is ready to close, or closed.
func (r *Round) IsFixed() bool { return r.fixed }

// Recorded says that the ledger holds an attempt's fixed membership. Only that closes it, as it now outlives this leader.
func (r *Round) Recorded(attempt uint32) { r.closed = r.closed || (r.fixed && attempt == r.Attempt) }

// IsClosed reports whether the membership would survive any one failure.
func (r *Round) IsClosed() bool { return r.closed }

// IsRetrying reports whether the next schedule must be a new attempt.
func (r *Round) IsRetrying() bool { return r.retrying }

// Announce says that a new schedule goes out. Reports under older ones no longer count.
func (r *Round) Announce() {
	if r.retrying && r.IsStarted() {
		r.Attempt++
	}
	r.retrying = false
	for i := range r.Members {
		r.Members[i].result, r.Members[i].lacking = Result{}, false
	}
}

// retry gives up the attempt's results.
func (r *Round) retry() {
	r.retrying, r.fixed, r.closed = true, false, false
	for i := range r.Members {
		m := &r.Members[i]
		if m.holds, m.unheard, m.result = false, false, (Result{}); m.State == Safe {
			m.State = Delivered // it may have been safe only as part of those results
		}
	}
}

// Tag names the current membership.
func (r *Round) Tag() uint64 {
	var groups []*allreduce.Tag
	for _, m := range r.Members {
		if m.State == Dropped {
			continue
		}
		for len(groups) <= m.Group {
			groups = append(groups, nil)
		}
		if groups[m.Group] == nil {
			groups[m.Group] = allreduce.NewTag(r.Plan, r.Step, r.Attempt)
		}
		groups[m.Group].Member(m.ID, m.Contribution)
	}
	tag := allreduce.NewTag(r.Plan, r.Step, r.Attempt)
	for _, group := range groups {
		if group != nil {
			tag.Group(group.Sum())
		}
	}
	return tag.Sum()
}

// count counts among the members that are in the average.
func (r *Round) count(counts func(*Member) bool) (count int) {
	for i := range r.Members {
		if m := &r.Members[i]; m.State != Dropped && counts(m) {
			count++
		}
	}
	return count
}

// knowsHandIns reports whether every member has named its contribution. Its parts can outrun that news.
func (r *Round) knowsHandIns() bool {
	return r.count(func(m *Member) bool { return m.State == Expected }) == 0
}

func anyMember(*Member) bool { return true }

// A Handover is what a leader leaves behind, so that its successor can go on with the round.
type Handover struct {
	Attempt uint32
	// Members have only their Contribution, and whether they are Dropped.
	Members []Member
	Closed  bool
}

// Resume takes the round over from an earlier leader. Until the owners report, nobody is taken to owe them parts.
func (r *Round) Resume(h Handover) {
	r.Attempt, r.fixed, r.closed = h.Attempt, h.Closed, h.Closed
	for i, was := range h.Members {
		m := &r.Members[i]
		if m.Contribution = was.Contribution; was.State == Dropped {
			m.State = Dropped
		} else if m.Known() {
			m.State = Delivered
		}
		m.unheard = h.Closed
	}
}

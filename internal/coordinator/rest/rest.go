// Package rest looks after the peers that a plan idles: it wakes them, has their links probed, and tells them when the run is over.
//
// Such a peer keeps its seat, so that it can be measured, relay and be woken without a new plan.
// But it is no member, and no receipt names it. Once its link is known it also sleeps: it fetches nothing, and is told little.
package rest

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/allreduce/pacer"
	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/placement"
)

const (
	// A sleeper's uplink is probed after this long, and then four times as seldom each time.
	firstNap, longestNap = time.Minute, 30 * time.Minute
	// A probe that has yet to find the link's limit ends after this long.
	longestAudition = 3 * pacer.ProbeFor
)

// A Repose is one volunteer's rest.
type Repose struct {
	wokenUpTo  uint64 // it works under the plans up to this version, whatever they say
	finishedAt uint64 // the step that its trainer has called its last, or 0
	restedIn   uint64 // the last step of its rest
	nap        time.Duration
	probedAt   time.Time // when its last probe ended
	probingAt  time.Time // when the present one began
}

// IsUnder reports whether the volunteer has no part in the steps of a plan.
func (r *Repose) IsUnder(plan *pb.Plan, id uint64) bool {
	_, idled := slices.BinarySearch(plan.GetIdled(), id)
	return idled && r.wokenUpTo < plan.Version
}

// Wake has the volunteer work under a plan and all before it, whatever they say.
func (r *Repose) Wake(plan *pb.Plan) { r.wokenUpTo = plan.Version }

// IsProbed reports whether its uplink is being measured.
func (r *Repose) IsProbed() bool { return !r.probingAt.IsZero() }

// Outlasts reports whether it has rested in a later step than some one.
func (r *Repose) Outlasts(step uint64) bool { return r.restedIn > step }

// A Stage is one at its open step.
type Stage struct {
	Step         uint64
	Plan, Newest *pb.Plan
	Last         *pb.Receipt
	Seats        []Seat
	Begun, Over  bool // of the run
}

// A Seat is one of its peers, at work or not.
type Seat struct {
	*Repose
	ID       uint64
	Up, Down bandwidth.Link
	Idle     bool   // its trainer takes no microbatches
	Worked   bool   // in the open step
	Reached  uint64 // its trainer's step
	Home     bool   // it follows this stage
	Stays    bool   // the newest plan has it here too
	Present  bool
	Able     bool // to train
	Member   bool
	Measured bool
	Rising   bool // its uplink has just shown more
}

// IsSlowerDown reports whether a sleeper's downlink needs a probe too. Nothing else would ever show that it has recovered.
func (s Seat) IsSlowerDown() bool {
	return s.Measured && s.Down.Limited && s.Down.Likely < placement.NearlyAsFast*s.Up.Likely
}

// News lists seats by their index.
type News struct {
	Woken    []int // as the stage is short of replicas
	ToProbe  []int
	Measured []int
	// WantsPlan says that a newcomer may be worth putting to work.
	WantsPlan bool
}

// Tend moves the seats' reposes on.
func (s Stage) Tend(now time.Time) (news News) {
	s.wakeWanted()
	if !s.Over {
		news.Woken = s.wakeNeeded()
	}
	s.audition(now, &news)
	return news
}

func (s Seat) rests(plan *pb.Plan) bool { return s.IsUnder(plan, s.ID) }

// wakeWanted lets those prepare whom a coming plan has at work here. It also finds those that an earlier conductor woke.
func (s Stage) wakeWanted() {
	for _, seat := range s.Seats {
		if !seat.rests(s.Plan) {
			continue
		}
		seat.restedIn = s.Step
		wasNamed := s.Last.GetPlan() == s.Plan.Version && s.Last.Names(seat.ID)
		isWanted := seat.Stays && !seat.rests(s.Newest)
		if seat.Worked || wasNamed || isWanted {
			seat.Wake(s.Newest)
		}
	}
}

// wakeNeeded keeps as many replicas at work as a result needs disks. Those that have a state come first, and then the
// fastest downlinks: one that rests is too slow to be dealt microbatches, so all that a step waits for is its download.
func (s Stage) wakeNeeded() (woken []int) {
	lacking := commit.Copies
	for i, seat := range s.Seats {
		switch {
		case !seat.Able:
		case seat.rests(s.Plan) || seat.rests(s.Newest):
			woken = append(woken, i)
		case !seat.Idle:
			lacking--
		}
	}
	slices.SortStableFunc(woken, func(i, j int) int {
		a, b := &s.Seats[i], &s.Seats[j]
		return cmp.Or(cmp.Compare(b.Reached, a.Reached), cmp.Compare(b.Down.Likely, a.Down.Likely), cmp.Compare(b.Up.Likely, a.Up.Likely))
	})
	woken = woken[:min(max(0, lacking), len(woken))]
	for _, i := range woken {
		s.Seats[i].Wake(s.Newest)
	}
	return woken
}

// audition probes the uplinks of resting newcomers, and now and then a sleeper's.
func (s Stage) audition(now time.Time, news *News) {
	probing := s.count(Seat.IsProbed)
	for i, seat := range s.Seats {
		switch {
		case !seat.Home:
		case !seat.rests(s.Plan) || !seat.Present:
			seat.probingAt, seat.probedAt, seat.nap = time.Time{}, now, 0
		case !seat.IsProbed():
			isDue := probing == 0 && now.Sub(seat.probedAt) > max(firstNap, seat.nap)
			isNext := !seat.Measured && probing < pacer.ProbesAtOnce
			if s.Begun && (isDue || isNext) {
				seat.probingAt, probing = now, probing+1
			}
		case s.hasShownEnough(seat, now.Sub(seat.probingAt)):
			if !seat.Measured && (s.outdoesWorkers(seat) || !seat.Up.Limited) {
				news.WantsPlan = true
			}
			seat.probingAt, seat.probedAt, seat.nap = time.Time{}, now, min(4*max(firstNap, seat.nap), longestNap)
			news.Measured = append(news.Measured, i)
		default:
			news.ToProbe = append(news.ToProbe, i)
		}
	}
}

func (s Stage) hasShownEnough(seat Seat, probedFor time.Duration) bool {
	isFull := probedFor > pacer.ProbeFor && seat.Up.Full && !seat.IsSlowerDown()
	// Where slow lines work, a fast one outdoes them at once, and would be dealt as little as they.
	isFast := !seat.Measured && s.outdoesWorkers(seat) && probedFor > pacer.ProbeFor/2 && !seat.Rising
	return isFull || isFast || probedFor > longestAudition
}

// outdoesWorkers reports whether a seat's uplink has proven nearly as fast as a quarter of those at work in its stage, and so is worth a plan at once.
func (s Stage) outdoesWorkers(newcomer Seat) bool {
	slower := s.count(func(seat Seat) bool { return seat.Member && placement.NearlyAsFast*seat.Up.Likely < newcomer.Up.Proven })
	return 4*slower > s.count(func(seat Seat) bool { return seat.Member })
}

func (s Stage) count(counts func(Seat) bool) (count int) {
	for _, seat := range s.Seats {
		if counts(seat) {
			count++
		}
	}
	return count
}

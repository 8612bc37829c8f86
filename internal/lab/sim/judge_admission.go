package sim

import (
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/pb"
)

// That absurd contributions are left out, and that a step commits only with enough of its stage.

const (
	nothingAbsurd Promise = "nothing absurd is averaged"
	enoughWeight  Promise = "a step has enough of its stage"
)

// An absurdity is what a broken trainer makes of its hand-in. The zero value is an honest one.
type absurdity struct {
	value  float32 // in place of the first
	weight float64
}

var (
	largeNorm   = absurdity{value: 1e15}
	overflow    = absurdity{value: 1e30}
	largeWeight = absurdity{weight: 1e15}

	absurdInput = fault{"@ hands in absurd gradients", func(w *world, m *machine, until time.Duration) {
		m.habits.absurdity, m.habits.absurdUntil = pick(w.dice, largeNorm, overflow, largeWeight), until
	}}
	slowUplinks = fault{"every uplink is too slow for the deadline", func(w *world, _ *machine, until time.Duration) {
		for _, m := range w.machines {
			m.up.slowRate, m.up.slowUntil = min(m.up.rate, w.trickle(0.2)), until
		}
		w.judge.throttles = append(w.judge.throttles, span{w.now, until})
	}}
)

// spoil returns the weight, and whether it has made the hand-in absurd.
func (a absurdity) spoil(w *world, data []byte, weight float64) (float64, absurdity) {
	switch {
	case weight == 0 || (a.weight > 0 && w.isPipelined()): // there the peer counts the microbatches
		return weight, absurdity{}
	case a.weight > 0:
		return a.weight, a
	}
	binary.LittleEndian.PutUint32(data, math.Float32bits(a.value))
	return weight, a
}

// An offer is one hand-in that a peer took. A restarted peer may have several in a step.
type offer struct {
	allreduce.Contribution
	absurdity
	at    time.Duration
	stage uint32 // in which its peer was seated then
}

// admissions is what the judge keeps for these rules.
type admissions struct {
	offers    map[[2]uint64][]offer      // by peer and step
	schedules map[[2]uint64]*pb.Schedule // the newest, by epoch and stage
	swamped   [mostStages]bool           // an absurd majority has set the stage's scale
	heldAt    map[heldKey]time.Duration
}

func (j *judge) offered(p *peer, step uint64, named allreduce.Contribution, a absurdity, at time.Duration) {
	key := [2]uint64{p.id, step}
	j.offers[key] = append(j.offers[key], offer{named, a, at, p.member.Schedule().GetStage()})
}

func (j *judge) offersOf(id uint64, r *pb.Receipt) []offer { return j.offers[[2]uint64{id, r.Step}] }

func isAbsurd(o offer) bool { return o.absurdity != absurdity{} }

func (j *judge) checkAdmission(r *pb.Receipt) {
	for _, drop := range r.Dropped {
		if strings.Contains(drop.Detail, "absurd") && !slices.ContainsFunc(j.offersOf(drop.Id, r), isAbsurd) {
			j.violate(nobodyLeft, "%s handed in nothing absurd for step %d: %s", j.w.nameOf(drop.Id), r.Step, drop.Detail)
		} else if strings.Contains(drop.Detail, "absurd") {
			j.w.tally.Absurd++
		}
	}
	switch {
	case r.Aborted == "":
		j.checkNothingAbsurd(r)
		j.checkQuorum(r)
	case fellShort(r):
		j.w.tally.Shortfalls++
		j.checkShortfall(r)
	default:
		j.checkBegun(r)
	}
}

func fellShort(r *pb.Receipt) bool { return strings.Contains(r.Aborted, "a step needs half") }

// checkNothingAbsurd lets an absurd hand-in count only where such hand-ins outnumber the honest members.
func (j *judge) checkNothingAbsurd(r *pb.Receipt) {
	honest, absurd, counted := 0, 0, ""
	for _, id := range j.w.awake(r.Stage, r.Step) {
		if slices.ContainsFunc(j.offersOf(id, r), isAbsurd) {
			absurd++
		}
	}
	for _, m := range r.Members {
		for _, o := range j.offersOf(m.Id, r) {
			switch {
			case o.HandIn != m.HandIn || o.Weight == 0:
			case o.absurdity == overflow:
				j.violate(nothingAbsurd, "step %d counts %s, whose norm overflows", r.Step, j.w.nameOf(m.Id))
			case isAbsurd(o):
				counted = j.w.nameOf(m.Id)
			default:
				honest++
			}
		}
	}
	if counted != "" && honest >= absurd && !j.swamped[r.Stage] {
		j.violate(nothingAbsurd, "step %d counts the absurd hand-in of %s beside %d honest ones", r.Step, counted, honest)
	}
	j.swamped[r.Stage] = j.swamped[r.Stage] || counted != ""
}

// A member has a vote for so many steps.
const votingSteps = 8

func (j *judge) hadWeight(id uint64, stage uint32, step uint64) bool {
	return slices.ContainsFunc(j.w.ledger.receipt(int(stage), step).GetMembers(), func(m *pb.Receipt_Member) bool { return m.Id == id && m.Weight > 0 })
}

// surelyVotes reports whether a peer has lately had a weight in the stage's average, and nothing can have struck it off since.
func (j *judge) surelyVotes(id uint64, r *pb.Receipt) bool {
	w := j.w
	if p := w.running(id); w.isEnding || slices.Contains(w.revoked, id) || w.byID[id].gone || (p != nil && p.isForger()) {
		return false
	}
	for step := r.Step; step > 1 && step+votingSteps > r.Step && slices.Contains(w.awake(r.Stage, step), id); step-- {
		if j.hadWeight(id, r.Stage, step-1) {
			return true
		}
		if w.story != Haste && w.ledger.receipt(int(r.Stage), step-1).GetAborted() != "" {
			break // it may have been silent then
		}
	}
	return false
}

// checkQuorum holds the members against the voters that a step goes without. Half of a pipeline's batch will do too.
func (j *judge) checkQuorum(r *pb.Receipt) {
	missing := 0
	for _, d := range r.Dropped {
		hasResigned := slices.Contains([]pb.Drop_Reason{pb.Drop_REASON_LEFT, pb.Drop_REASON_SUSPENDED, pb.Drop_REASON_WRONG_RECIPE, pb.Drop_REASON_RESTING}, d.Reason)
		if !hasResigned && j.surelyVotes(d.Id, r) {
			missing++
		}
	}
	if hasBatch := j.w.isPipelined() && 2*r.LostMicrobatches <= r.Microbatches; len(r.Members) < missing && !hasBatch {
		j.violate(enoughWeight, "step %d commits with %d members, and without %d voters", r.Step, len(r.Members), missing)
	}
}

// checkShortfall sees that such an abort waited for its deadline, and that most of the voters may have been missing.
// Those that were dead at the last abort are no excuse, so the dead cannot stop a run.
func (j *judge) checkShortfall(r *pb.Receipt) {
	last := j.w.ledger.receipt(int(r.Stage), r.Step-1)
	members, missing, firstAt := 0, 0, j.w.now
	for _, id := range j.w.awake(r.Stage, r.Step) {
		wasDead := last.GetAborted() != "" && last.DropOf(id).GetReason() == pb.Drop_REASON_SILENT && j.w.running(id) == nil && len(j.offersOf(id, r)) == 0
		if isOut := r.DropOf(id) != nil; isOut && !wasDead {
			missing++
		} else if !isOut && j.surelyVotes(id, r) {
			members++
		}
	}
	for id := range j.w.byID { // a plan may since have moved the peer that began the round
		if offers := j.offersOf(id, r); len(offers) > 0 && (offers[0].stage == r.Stage || slices.Contains(j.w.awake(r.Stage, r.Step), id)) {
			firstAt = min(firstAt, offers[0].at)
		}
	}
	if members >= missing || j.w.now-firstAt < j.w.deadline() {
		j.violate(enoughWeight, "step %d is aborted after %v, with %d voters and %d missing: %s", r.Step, j.w.now-firstAt, members, missing, r.Aborted)
	}
}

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
	mostTotal [mostStages]float64
	swamped   [mostStages]bool // an absurd majority has set the stage's scale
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
	}
}

func fellShort(r *pb.Receipt) bool { return strings.Contains(r.Aborted, "of the stage's weight") }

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

// checkQuorum holds the members against the hand-ins of the slow, the silent and the cut off, as far as the schedule
// shows that the conductor knew them.
func (j *judge) checkQuorum(r *pb.Receipt) {
	var members, missing int
	var weight, missingWeight float64
	for _, m := range r.Members {
		if m.Weight > 0 {
			members, weight = members+1, weight+m.Claim()
		}
	}
	if s := j.schedules[[2]uint64{r.Epoch, uint64(r.Stage)}]; s.GetStep() == r.Step {
		for _, seat := range s.Seats {
			switch seat.Drop.GetReason() {
			case pb.Drop_REASON_TOO_SLOW, pb.Drop_REASON_SILENT, pb.Drop_REASON_CUT_OFF:
				if seat.Weight > 0 {
					missing, missingWeight = missing+1, missingWeight+seat.Weight
				}
			default:
			}
		}
	}
	most := &j.mostTotal[r.Stage]
	if members < missing && weight < missingWeight && (members == 1 || *most == 0 || 2*weight < *most) {
		j.violate(enoughWeight, "step %d commits with %d members of weight %g, and without %d of weight %g", r.Step, members, weight, missing, missingWeight)
	}
	if *most > 0 {
		weight = min(weight, 2**most)
	}
	*most = max(*most, weight)
}

// checkShortfall sees that such an abort waited for its deadline, and that most of the contributors, with most of the
// weight, were missing.
// Those who have neither handed in nor been in the last average are no excuse, so the dead cannot stop a run.
func (j *judge) checkShortfall(r *pb.Receipt) {
	last := j.w.ledger.receipt(int(r.Stage), r.Step-1)
	members, missing, firstAt := 0, 0, j.w.now
	var weight, missingWeight float64 // at least, and at most
	for _, id := range j.w.awake(r.Stage, r.Step) {
		offers := j.offersOf(id, r)
		if len(offers) > 0 {
			firstAt = min(firstAt, offers[0].at)
		}
		least, most := weightsOf(offers)
		for _, m := range last.GetMembers() {
			if m.Id == id {
				most = max(most, m.Weight)
			}
		}
		switch {
		case !slices.ContainsFunc(r.Dropped, func(d *pb.Drop) bool { return d.Id == id }):
			if !slices.ContainsFunc(offers, func(o offer) bool { return o.Weight == 0 }) {
				members, weight = members+1, weight+least
			}
		case most > 0:
			missing, missingWeight = missing+1, missingWeight+most
		}
	}
	for id := range j.w.byID { // a plan may since have moved the peer that began the round
		if offers := j.offersOf(id, r); len(offers) > 0 && offers[0].stage == r.Stage {
			firstAt = min(firstAt, offers[0].at)
		}
	}
	if members >= missing || weight > missingWeight || j.w.now-firstAt < j.w.deadline() {
		j.violate(enoughWeight, "step %d is aborted after %v, with %d members of weight %g and %d missing of weight %g: %s",
			r.Step, j.w.now-firstAt, members, weight, missing, missingWeight, r.Aborted)
	}
}

func weightsOf(offers []offer) (least, most float64) {
	for i, o := range offers {
		if i == 0 || o.Weight < least {
			least = o.Weight
		}
		most = max(most, o.Weight)
	}
	return least, most
}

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

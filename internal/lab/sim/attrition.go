package sim

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/pb"
)

// The attrition story has the proportions of a real stage: a round takes many times as long as a message, slow
// downlinks need a good part of it for the result, and several peers die in every round.

const (
	// The slowest uplink sends this many chunks a second, as one of 10 Mbit/s does.
	slowestChunksPerS = 80
	// The first round opens when the links have been measured.
	measuredAfter = 16 * time.Second
	// A death is skipped if the survivors would need more than this many floors, as no protocol could make up for that.
	mostStrain = 1.25
)

// A volunteer is one kind of machine. Its rates are in slowest uplinks, and its lateness in floors.
type volunteer struct {
	up, down, late float64
	behindNAT      bool
}

// A mix is the kinds of which a stage is made, in turn.
type mix struct {
	name  string
	kinds []volunteer
}

var (
	rural, dsl   = volunteer{up: 1.2, down: 2}, volunteer{up: 1, down: 4, behindNAT: true}
	cable, busy  = volunteer{up: 2, down: 15}, volunteer{up: 4, down: 20, late: 0.45}
	office, fast = volunteer{up: 5, down: 5}, volunteer{up: 25, down: 25}

	mixes = []mix{
		{"fast owners", []volunteer{dsl, fast, cable, rural, office, busy, dsl, cable}},
		{"modest owners", []volunteer{dsl, office, cable, rural, office, busy, dsl, cable}},
		{"no room for mirrors", []volunteer{{up: 2, down: 2}}},
	}
)

// An attrition is what a seed has chosen for that story.
type attrition struct {
	mix
	floor  time.Duration
	rounds uint64
	// deathShare of the stage dies in each round, most of them within about bunching floors of the uploads' end.
	deathShare, bunching float64
	losesLeaders         bool
}

// chooseAttrition decides the settings, and returns the number of peers.
func (w *world) chooseAttrition() int {
	a := &w.attrition
	*a = attrition{
		mix: pick(w.dice, mixes...), floor: pick[time.Duration](w.dice, 6, 6, 10) * time.Second, rounds: 3,
		deathShare: 0.05 + 0.25*w.Float64(), bunching: pick(w.dice, 0.01, 0.1, 0.1, 0.25), losesLeaders: w.chance(0.3),
	}
	if w.isFickle {
		a.rounds, a.deathShare, a.losesLeaders = 12, a.deathShare/3, false
		a.mix = mix{"owners to choose from", []volunteer{dsl, fast, cable, fast, rural, fast}}
	}
	peers := pick(w.dice, 12, 16, 16, 24)
	w.climate, w.chunkValues = deaths, 128
	if w.hasTarget {
		a.mix, a.deathShare, w.chunkValues = pick(w.dice, targetMixes...), a.deathShare/2, 512
	}
	w.layout = w.chunked()
	w.layout.Values = int(slowestChunksPerS*a.floor.Seconds()) * w.layout.ChunkValues
	groupMax := uint32(pick(w.dice, 64, 64, peers*3/4, 12))
	w.settings = &pb.Settings{
		Values: uint64(w.layout.Values), Stages: 1, GroupMin: min(16, groupMax/2), GroupMax: groupMax,
		DeadlineMs: uint32(w.floors(pick(w.dice, 1.75, 2, 3)).Milliseconds()),
	}
	w.calmAt = measuredAfter // each round with deaths puts it off
	w.say("world", "%s, a floor of %v, and %.0f%% deaths a round", a.name, a.floor, 100*a.deathShare)
	return peers
}

func (w *world) floors(n float64) time.Duration { return time.Duration(n * float64(w.attrition.floor)) }

// newVolunteer adds a machine of one kind.
func (w *world) newVolunteer(kind volunteer) *machine {
	m := w.newMachine()
	m.kind, m.open, m.declared, m.habits.slowness = kind, !kind.behindNAT, nil, w.floors(kind.late)
	m.steadfast = w.isFickle && w.round == 0 && w.chance(0.6)
	w.connect(m)
	return m
}

// connect gives a machine the link of its kind.
func (w *world) connect(m *machine) {
	if w.story == Gigabytes {
		w.settle(m)
		return
	}
	slowest := float64(w.layout.Bytes()) / w.attrition.floor.Seconds()
	if w.hasTarget {
		slowest = float64(w.layout.In(allreduce.LeastPartBits).Bytes()+int64(headBytes*w.layout.Chunks())) / slowestTakes / w.attrition.floor.Seconds()
	}
	m.up.rate, m.down.rate = m.kind.up*slowest, m.kind.down*slowest
}

// planDeaths is called as each round opens. Two in three deaths are bunched, and the others come at any time.
func (w *world) planDeaths() {
	a := &w.attrition
	if w.story == Gigabytes {
		w.planGigabytesFaults()
		return
	}
	if w.round > a.rounds {
		return
	}
	nearTheEnd := func() time.Duration { return w.floors(max(0, 1+a.bunching*w.NormFloat64())) }
	later := func(delay time.Duration, do func()) {
		w.calmAt = max(w.calmAt, w.now+delay+time.Millisecond)
		w.after(delay, do)
	}
	for range int(math.Ceil(a.deathShare * float64(len(w.living())))) {
		later(pick(w.dice, nearTheEnd(), nearTheEnd(), w.upTo(w.floors(2))), w.replaceOne)
	}
	for w.hasTarget && w.chance(0.6) {
		later(w.upTo(a.floor), w.fall)
	}
	if a.losesLeaders && w.chance(0.7) {
		delay, lasts := nearTheEnd(), time.Second/2+w.upTo(3*time.Second)
		w.calmAt = max(w.calmAt, w.now+delay+lasts)
		later(delay, func() { w.strike(election, lasts) })
	}
}

// replaceOne kills a peer without a goodbye, and starts a new one of its kind.
func (w *world) replaceOne() {
	mortal := slices.DeleteFunc(w.living(), func(m *machine) bool { return m.steadfast })
	if len(mortal) == 0 {
		return
	}
	victim := pick(w.dice, mortal...)
	survivors := slices.DeleteFunc(w.eligible(), func(m *machine) bool { return m == victim })
	if !w.canAverage(survivors, mostStrain) {
		w.say("world", "%s is spared, as the stage cannot do without it", victim.name)
		return
	}
	w.replace(victim)
}

func (w *world) kill(victim *machine) {
	w.tally.Faults++
	w.tally.Deaths++
	w.judge.disturbances = append(w.judge.disturbances, span{w.now, w.now})
	victim.gone = true
	victim.stop()
}

func (w *world) replace(victim *machine) {
	w.kill(victim)
	heir := w.newVolunteer(victim.kind)
	heir.newcomerIn = w.round + 1
	w.say("FAULT", "%s dies (%v), and %s takes its place", victim.name, victim.kind, heir.name)
	heir.boot()
}

func (v volunteer) String() string { return fmt.Sprintf("%g up, %g down", v.up, v.down) }

func (w *world) living() []*machine {
	return slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.gone })
}

func (w *world) eligible() []*machine {
	return slices.DeleteFunc(w.living(), func(m *machine) bool { return !m.isEligible(w.round) })
}

// isEligible is as in a scenario: from the second round that opens after the machine has joined.
func (m *machine) isEligible(step uint64) bool { return !m.gone && step > m.newcomerIn }

// canAverage reports whether a butterfly of the machines could end within some floors, and have the disks for its
// result. Of n members, one that owns a share f moves 1 + (n - 2) f vectors each way.
func (w *world) canAverage(machines []*machine, floors float64) bool {
	spare := 0.0
	for _, m := range machines {
		if m.mayOwn() {
			spare += max(0, floors*min(m.kind.up, m.kind.down)-1)
		}
	}
	return len(machines) >= copiesOnDisk && spare >= w.resultSize()*float64(len(machines)-2)
}

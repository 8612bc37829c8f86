package sim

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint/drift"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/lab/forgery"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline/station"
	"github.com/commonweal/swarmweave/internal/vector"
)

// Rogues is a training story whose vectors are like gradients, so that the guard is on. One volunteer turns bad during the
// faults. When they are over it mends its ways, and the organiser reinstates it.
const Rogues Story = "rogues"

const withGuard = "+guard"

// WithGuard is the same training story, with vectors like gradients and the guard on. Everybody is honest, so it must wrong nobody.
func (s Story) WithGuard() Story { return s + withGuard }

const (
	noneWronged Promise = "a gradient counts whole, and no honest peer is left out or suspended"
	rogueKept   Promise = "a bad volunteer is kept out"
)

// A vice is how a rogue is bad.
type vice string

const (
	honest    vice = "is honest"
	scales    vice = "multiplies its gradient by -10"
	swamps    vice = "multiplies its gradient by 100"
	flips     vice = "multiplies its gradient by -1" // as honest data of the other label can
	ruins     vice = "multiplies its gradient by -1, and all losses rise"
	idles     vice = "hands in zeros"
	doubles   vice = "claims twice its weight"
	boasts    vice = "claims 50 times its weight"
	negates   vice = "negates the means of its slices"
	overflows vice = "passes on values of ten times the size"
)

// A RogueTally counts what only that story has.
type RogueTally struct {
	// LeftOut counts hand-ins.
	LeftOut, Suspended, Reinstated, Paused int
}

func (t *RogueTally) add(other RogueTally) {
	t.LeftOut, t.Suspended = t.LeftOut+other.LeftOut, t.Suspended+other.Suspended
	t.Reinstated, t.Paused = t.Reinstated+other.Reinstated, t.Paused+other.Paused
}

type rogue struct {
	machine  *machine
	vice     vice
	fromStep uint64
	// suspensions are those that the ledger has, until they are lifted.
	suspensions          map[uint64]*pb.Suspension
	wasOut               map[uint64]bool
	badSteps             map[uint64]bool
	caught               int    // the steps in which enough others saw it at its vice
	countedIn, countedAs uint64 // the last of those, and its key in that
	wildPasses           map[pass]bool
}

// newRogue is nobody's machine until brewRogue gives it one.
func newRogue(v vice, fromStep uint64) *rogue {
	return &rogue{
		machine: &machine{}, vice: v, fromStep: fromStep,
		suspensions: map[uint64]*pb.Suspension{}, wasOut: map[uint64]bool{}, badSteps: map[uint64]bool{}, wildPasses: map[pass]bool{},
	}
}

// chooseGuarded makes the vector long enough for the guard to measure.
func (w *world) chooseGuarded() {
	w.chunkValues = 256
	w.layout = w.chunked()
	w.layout.Values = 1024 + w.IntN(2048)
}

// chooseRogues overrules what was chosen for a training story, and returns the number of peers.
func (w *world) chooseRogues(seed uint64) int {
	vices := []vice{scales, boasts, negates, overflows, swamps, negates, flips}
	if seed/uint64(len(vices))%2 == 1 {
		vices[0], vices[1], vices[6] = idles, doubles, ruins
	}
	w.rogue = newRogue(vices[seed%uint64(len(vices))], 8+w.Uint64N(4))
	w.chunkValues = 512
	w.layout = w.chunked()
	w.layout.Values = (12 + w.IntN(6)) * w.layout.ChunkValues
	s := w.settings
	s.Values, s.Stages, s.Pipeline, s.GroupMax, s.GroupMin = uint64(w.layout.Values), 1, nil, 64, 16
	if !w.rogue.opposes() && w.chance(0.3) {
		s.GroupMax, s.GroupMin = 4, 1
	}
	w.stateBytes, w.isLong, w.climate = 4*w.bulkValues(), false, pick(w.dice, stormy, stormy, casualties)
	if w.rogue.vice == overflows || w.rogue.vice == doubles || (!w.rogue.opposes() && w.chance(0.25)) {
		s.Stages, s.Pipeline, w.climate = 2, &pb.Pipeline{Microbatches: 20, ActivationBytes: uint32(4 * w.bulkValues())}, stormy
		if w.looksAhead {
			w.chooseAhead(seed)
		}
		return 9
	}
	return 5 + w.IntN(4)
}

func (r *rogue) opposes() bool { return r.vice == flips || r.vice == ruins }

func (w *world) roguesLast() time.Duration {
	if w.rogue.opposes() || w.rogue.vice == doubles {
		return 200 * time.Second
	}
	return 60 * time.Second
}

func (w *world) brewRogue() {
	w.rogue.machine = pick(w.dice, w.machines[1:]...)
	w.rogue.machine.struck = true
	w.say("world", "from step %d, %s %s", w.rogue.fromStep, w.rogue.machine.name, w.rogue.vice)
}

// indulges reports whether a machine is at some vice in a step, and notes that it was.
func (m *machine) indulges(v vice, step uint64) bool {
	r := m.w.rogue
	if r == nil || r.machine != m || r.vice != v || step < r.fromStep || m.w.now >= m.w.calmAt {
		return false
	}
	r.badSteps[step] = true
	return true
}

// plausible makes a gradient of signal, and of the noise that so many samples leave. It returns the weight to claim.
func (m *machine) plausible(data []byte, stage uint32, step uint64, weight float64) float64 {
	if weight == 0 {
		return 0
	}
	if !m.w.isPipelined() {
		weight = float64(int(1) << (m.index % 5))
	}
	factor, common := 1.0, rand.New(rand.NewPCG(step, uint64(stage)))
	switch {
	case m.indulges(scales, step):
		factor = -10
	case m.indulges(swamps, step):
		factor = 100
	case m.indulges(flips, step), m.indulges(ruins, step):
		factor = -1
	case m.indulges(idles, step):
		factor = 0
	case m.w.rogue.vice == honest: // some batches are harder than others
		factor = math.Exp(0.4 * m.w.NormFloat64())
	}
	for i := 0; i < len(data); i += vector.ValueBytes {
		value := factor * (0.15*common.NormFloat64() + m.w.NormFloat64()/math.Sqrt(weight))
		binary.LittleEndian.PutUint32(data[i:], math.Float32bits(float32(value)))
	}
	switch {
	case m.indulges(boasts, step):
		return 50 * weight
	case m.indulges(doubles, step):
		return 2 * weight
	}
	return weight
}

// loss is what every trainer tells, as all have like data.
func (r *rogue) loss() float32 {
	if r.vice == ruins {
		return 3 + 0.2*float32(len(r.badSteps))
	}
	return 3
}

// pauseFor does as package coordinator does. The organiser resumes the run, and puts nobody out.
func (w *world) pauseFor(harm *pb.Harm) {
	w.say("world", "the run is paused for %v", harm)
	if stage := harm.AstrayStage; stage != nil {
		truth, shown := w.judge.modelAfter(*stage, harm.GoodStep), w.ledger.receipt(int(*stage), harm.GoodStep+1).GetSketch()
		if !drift.Between(truth.sketch(), shown).Diverged() {
			w.judge.violate(noneWronged, "the run is paused for %v, though that step was computed on the true state", harm)
		}
	} else if r := w.rogue; r.vice != ruins || !slices.ContainsFunc(harm.Suspects, func(id uint64) bool { return w.byID[id] == r.machine }) {
		w.judge.violate(noneWronged, "the run is paused for %v", harm)
	}
	w.controls = controls.Change{Harm: harm}.After(w.controls)
	w.tally.Paused++
	w.after(time.Second, func() { w.controls = controls.Change{State: pb.Controls_STATE_RUNNING.Enum()}.After(w.controls) })
}

// forged is what a part store gives back. A lying owner's has the means of its slices negated, so all get the same false result.
func (m *machine) forged(key member.Key, data []byte) []byte {
	if m.w.rogue == nil || !forgery.IsMean(key) || m.peer == nil {
		return data
	}
	s := m.peer.member.Schedule()
	if s == nil || !m.indulges(negates, s.Step) || len(m.peer.member.Schedules()) > 1 {
		return data
	}
	return forgery.Negate(key, data, s)
}

// measure has a trainer tell the size of a task's input. The cargo is no numbers, so the world keeps count of which is wild.
func (p *peer) measure(at pass, task station.Task) float64 {
	r := p.w.rogue
	if r == nil {
		return 0
	}
	size, sent := 1+0.2*p.w.Float64(), at
	if sent.stage--; task.Pass == station.Backward {
		sent.stage += 2
	}
	if r.wildPasses[sent] {
		size *= 10
	}
	r.wildPasses[at] = p.indulges(overflows, at.step)
	return size
}

// isExcused reports whether a drop is of the rogue, for a suspension or for the time that it needs to come back from one.
func (r *rogue) isExcused(drop *pb.Drop) bool { return r != nil && r.wasOut[drop.Id] }

func (r *rogue) hasBoasted(m *pb.Receipt_Member, in *pb.Receipt) bool {
	return r != nil && (r.vice == boasts || r.vice == doubles) && r.badSteps[in.Step] && r.machine.name == m.Name
}

// checkGuard holds a stored receipt against the suspensions so far, and those against the rogue's deeds.
func (j *judge) checkGuard(r *pb.Receipt) {
	w, rogue := j.w, j.w.rogue
	if rogue == nil {
		return
	}
	for _, m := range r.Members {
		if s := rogue.suspensions[m.Id]; s != nil && r.Step > s.Step {
			j.violate(rogueKept, "%s counts in step %d, though it is suspended since step %d", m.Name, r.Step, s.Step)
		}
		isIdle := w.isPipelined() && m.Weight == 0
		if !isIdle && !slices.ContainsFunc(j.offersOf(m.Id, r), func(o offer) bool { return o.Weight == m.Weight }) {
			j.violate(noneWronged, "%s counts with weight %g in step %d, which it has not handed in", m.Name, m.Weight, r.Step)
		}
		if m.Id == rogue.machine.id && rogue.badSteps[r.Step] && m.Weight > 0 {
			j.checkRogue(r, m)
		}
	}
	for _, drop := range r.Dropped {
		if isLeftOutAsWild(drop) {
			j.checkLeftOut(r, drop)
		}
	}
	for _, s := range r.Guard.GetSuspensions() {
		if s.Step != r.Step {
			continue
		}
		if m := w.byID[s.Id]; j.misdeeds(m) < 3 {
			j.violate(noneWronged, "%s is suspended in step %d for %v", m.name, r.Step, s.Offence)
		}
		w.say("world", "%s is suspended", s.Name)
		w.tally.Suspended++
		rogue.suspensions[s.Id], rogue.wasOut[s.Id], rogue.caught = s, true, 0
		w.after(max(0, w.calmAt-w.now), func() {
			w.say("world", "the organiser reinstates %s", s.Name)
			delete(rogue.suspensions, s.Id)
			w.controls = controls.Change{Reinstates: []controls.Suspension{{ID: s.Id, Step: s.Step}}}.After(w.controls)
			w.tally.Reinstated++
		})
	}
}

// misdeeds counts the steps in which a machine has done what no honest one does.
func (j *judge) misdeeds(m *machine) (steps int) {
	if rogue := j.w.rogue; m == rogue.machine && !rogue.opposes() && rogue.vice != idles {
		steps = len(rogue.badSteps)
	}
	for key, offers := range j.offers {
		if key[0] == m.id && slices.ContainsFunc(offers, isAbsurd) {
			steps++
		}
	}
	return steps
}

func isLeftOutAsWild(drop *pb.Drop) bool { return strings.Contains(drop.Detail, "is wild") }

// checkLeftOut allows only the rogue's: a gradient of over 25 times the size, one that is large and reversed, or any after three misdeeds.
func (j *judge) checkLeftOut(r *pb.Receipt, drop *pb.Drop) {
	rogue := j.w.rogue
	if isWild := rogue.vice == swamps || rogue.vice == scales || j.misdeeds(rogue.machine) > 3; !isWild || drop.Id != rogue.machine.id || !rogue.badSteps[r.Step] {
		j.violate(noneWronged, "%s is left out of step %d: %s", drop.Name, r.Step, drop.Detail)
	}
	j.w.tally.LeftOut++
}

// checkRogue is for a step that counts the rogue's bad hand-in. Outside storms, only the first reversed one may count, and no wild one.
func (j *judge) checkRogue(r *pb.Receipt, m *pb.Receipt_Member) {
	rogue := j.w.rogue
	weighty := len(slices.DeleteFunc(slices.Clone(r.Members), func(other *pb.Receipt_Member) bool { return other.Weight == 0 }))
	if rogue.vice == idles && weighty > 1 {
		j.checkZerosNamed(r, m)
	}
	if j.w.climate == stormy || weighty < 4 || (rogue.vice != scales && rogue.vice != swamps) {
		return
	}
	if rogue.caught++; rogue.vice == swamps || rogue.caught > 1 {
		j.violate(rogueKept, "%s %s, and counts in step %d, its bad step number %d", m.Name, rogue.vice, r.Step, rogue.caught)
	}
}

// checkZerosNamed is for a step in which the rogue's zeros count beside another's gradient. Three in a row must name it, and every later one.
func (j *judge) checkZerosNamed(r *pb.Receipt, m *pb.Receipt_Member) {
	rogue := j.w.rogue
	if rogue.countedIn+1 != r.Step || rogue.countedAs != m.Id {
		rogue.caught = 0
	}
	rogue.caught, rogue.countedIn, rogue.countedAs = rogue.caught+1, r.Step, m.Id
	isNamed := func(record *pb.Guard_Record) bool {
		return record.Id == m.Id && record.Oddity == pb.Offence_OFFENCE_ZEROS
	}
	if rogue.caught >= 3 && !slices.ContainsFunc(r.Guard.GetRecords(), isNamed) {
		j.violate(rogueKept, "%s has handed in zeros in %d steps up to step %d, and is not named", m.Name, rogue.caught, r.Step)
	}
}

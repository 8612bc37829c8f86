package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

// What each stage's state is after each step, from the receipts alone.

// The ten invariants of checkpoints, and what must happen in the end.
const (
	onlyResults   Promise = "1: only committed results change a state"
	oneRecord     Promise = "2: a checkpoint names its step's states, for good"
	twoAgree      Promise = "3: two computations agree, and the files are on disk"
	appointed     Promise = "4: those who are appointed compute"
	singleWaits   Promise = "5: one machine's checkpoint is not settled at first"
	nobodyWins    Promise = "6: nobody wins a disagreement"
	onlyNamed     Promise = "7: only named bytes are served, loaded or exported"
	stateKept     Promise = "8: two checkpoints and the results since are kept"
	onlyAnAlarm   Promise = "9: a sketch is an alarm"
	organiserOnly Promise = "10: only the organiser gives steps up"
	copyReplaced  Promise = "a copy goes only once its replacement is proved"
	keepComing    Promise = "checkpoints keep coming"
	disksBounded  Promise = "disks stay bounded"
	lastStepKept  Promise = "a run that ends leaves its last step"
)

// An update is an average that is applied to some weights. Each is worked out once, as every check goes back to step 0.
type update struct {
	weights uint64
	average *byte
}

// modelAfter works a stage's state out from the averages that the judge has worked out.
func (j *judge) modelAfter(stage uint32, step uint64) model {
	m, _ := j.follow(j.w.firstModel(stage), step)
	return m
}

// follow applies the results up to a step, if that step descends from the model's.
func (j *judge) follow(m model, step uint64) (model, bool) {
	if step <= m.at.Step {
		return m, step == m.at.Step
	}
	m, descends := j.follow(m, j.stepBefore(m.at.Stage, step))
	average := j.results[stepKey{m.at.Stage, step}]
	if average != nil {
		key := update{m.weights, &average[0]}
		if _, known := j.updated[key]; !known {
			j.updated[key] = m.after(step, average).weights
		}
		m.weights = j.updated[key]
	}
	return m.after(step, nil), descends
}

// stepBefore is the step to whose state a step's receipt is applied.
func (j *judge) stepBefore(stage uint32, step uint64) uint64 {
	if rollback := j.w.ledger.receipt(int(stage), step).Rollback(); rollback != nil {
		return rollback.ToStep
	}
	return step - 1
}

func (j *judge) rollbacks(stage uint32) checkpoint.Rollbacks {
	return j.w.ledger.receipt(int(stage), j.w.ledger.lastStep(stage)).GetRollbacks()
}

// isTrue reports whether a model is its stage's state. So is what follows from a lone machine's error that has been settled.
func (j *judge) isTrue(m model) bool {
	descendsFrom := func(root model) bool {
		truth, descends := j.follow(root, m.at.Step)
		return descends && truth.is(m)
	}
	stage := m.at.Stage
	return m.at.Step <= j.w.ledger.lastStep(stage) && (descendsFrom(j.w.firstModel(stage)) || slices.ContainsFunc(j.adopted[stage], descendsFrom))
}

// looksTrue reports whether a model has the weights that the receipts make. Its sketch shows no more.
func (j *judge) looksTrue(m model) bool {
	return m.weights == j.modelAfter(m.at.Stage, m.at.Step).weights
}

// applies holds that a trainer is given the next receipt of its own stage, and that step's average.
func (j *judge) applies(p *peer, m model, r *pb.Receipt, average []byte) {
	stage := m.at.Stage
	if r.Stage != stage || j.w.ledger.receipt(int(stage), r.Step) == nil || j.stepBefore(stage, r.Step) != m.at.Step {
		j.violate(onlyResults, "%s applies step %d of stage %d to the state of stage %d after step %d", p.name, r.Step, r.Stage, stage, m.at.Step)
	}
	if !bytes.Equal(average, j.results[stepKey{stage, r.Step}]) {
		j.violate(onlyResults, "%s applies bytes that are not the result of step %d of stage %d", p.name, r.Step, stage)
	}
}

// lines lists the stages that share checkpoints.
func (w *world) lines() (lines [][]uint32) {
	for stage := range w.settings.Stages {
		if stage == 0 || !w.isPipelined() {
			lines = append(lines, nil)
		}
		lines[len(lines)-1] = append(lines[len(lines)-1], stage)
	}
	return lines
}

func (w *world) lineOf(stage uint32) []uint32 {
	lines := w.lines()
	return lines[min(int(stage), len(lines)-1)]
}

// A named is one stage's file in a record of the ledger.
type named struct {
	*pb.Checkpoint_File
	step                uint64
	settled             bool
	isLone              bool // some file of its record rests on one machine
	replaced            bool
	decidedAt, storedAt time.Duration
	data                []byte
}

func (n *named) model() model {
	m, _ := undump(&pb.Snapshot{Stage: n.Stage, Step: n.step}, n.data)
	return m
}

func (n *named) isBy(id uint64) bool {
	return slices.ContainsFunc(n.ComputedBy, func(c *pb.Checkpoint_Computer) bool { return c.Id == id })
}

// present lists a stage's checkpoints that stand, and whose steps have not been given up. The oldest comes first.
func (j *judge) present(stage uint32) []*named {
	return slices.DeleteFunc(slices.Clone(j.named[stage]), func(n *named) bool { return n.replaced || j.rollbacks(stage).Undid(n.step) })
}

// settled lists those that anybody may load. Step 0 is not among them.
func (j *judge) settled(stage uint32) []*named {
	return slices.DeleteFunc(j.present(stage), func(n *named) bool { return !n.settled })
}

// floor is the step of the older of the last two.
func (j *judge) floor(stage uint32) uint64 {
	settled := j.settled(stage)
	return newestStep(settled[:max(1, len(settled))-1])
}

func newestStep(checkpoints []*named) uint64 {
	if len(checkpoints) == 0 {
		return 0
	}
	return checkpoints[len(checkpoints)-1].step
}

// namesOf lists the records that have ever named some bytes.
func (j *judge) namesOf(s *pb.Snapshot) []*named {
	return slices.DeleteFunc(slices.Clone(j.named[s.Stage]), func(n *named) bool { return n.step != s.Step || !bytes.Equal(n.Digest, s.Digest) })
}

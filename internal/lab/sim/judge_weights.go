package sim

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline/station"
)

// On which weights a step may rest. It goes by what the trainers really had, in every pass whose output may have reached a sum.

const rightWeights Promise = "no step rests on wrong weights"

// A weighbook has those passes, and who has shown a stage's true state.
type weighbook struct {
	runs map[tryKey][]run
	// witnesses have shown it for a step to the conductor of some epoch, while that could still heed them.
	witnesses map[stepKey][]witness
	sketchers map[stepKey][]*machine
	weighedIn map[stepKey]uint64 // the last epoch that has sent a commit to the ledger
}

// A tryKey is a stage in one try at a step.
type tryKey struct {
	stage            uint32
	step, plan, base uint64
}

// A run is any number of passes of one key on one state. Its model has no position if the run has no states.
type run struct {
	by uint64
	model
}

type witness struct{ id, epoch uint64 }

// ran takes a pass that has an output, be it only a repeat.
func (j *judge) ran(p *peer, s *sitting, task station.Task) {
	key, done := tryKey{uint32(task.Stage) % j.w.settings.Stages, s.step, task.Plan, task.Base}, run{p.id, s.base}
	if !slices.Contains(j.runs[key], done) {
		j.runs[key] = append(j.runs[key], done)
	}
}

// noteSketches takes a report on the open step, in any of whose parts a replica may show its state.
func (j *judge) noteSketches(from *peer, report *pb.Report) {
	key, by := stepKey{report.Stage, report.Step}, witness{from.id, report.Epoch}
	if !j.w.hasState() || report.Step == 1 || slices.Contains(j.witnesses[key], by) {
		return
	}
	shown := []*pb.Sketch{report.HandIn.GetSketch()}
	if at := report.Standing.GetTrainer(); at.GetStep()+1 == report.Step && at.Stage == report.Stage {
		shown = append(shown, report.Standing.Sketch)
	}
	for _, ask := range report.Work.GetAsks() {
		if ask.GetBase()+1 == report.Step && ask.Stage == report.Stage {
			shown = append(shown, ask.Sketch)
		}
	}
	isTrue := func(sketch *pb.Sketch) bool {
		return sketch != nil && !isUnlike(sketch, j.modelAfter(key.stage, key.step-1).sketch())
	}
	if slices.ContainsFunc(shown, isTrue) && j.weighedIn[key] != report.Epoch {
		j.witnesses[key] = append(j.witnesses[key], by)
	}
}

// checkWeights takes a commit as its conductor sends it to the ledger.
func (j *judge) checkWeights(r *pb.Receipt) {
	j.weighedIn[stepKey{r.Stage, r.Step}] = r.Epoch
	j.checkSecond(r)
	for _, done := range j.runs[tryKey{r.Stage, r.Step, r.Plan, r.Key.GetBase()}] {
		if slices.Contains(j.w.revoked, done.by) {
			j.violate(rightWeights, "step %d is written with passes of %s, who is revoked", r.Step, j.w.nameOf(done.by))
		}
		j.checkRun(done, r)
	}
}

// sketched takes any state whose sketch a trainer, or the archive's script, gives its peer.
func (j *judge) sketched(p *peer, m model) {
	key := stepKey{m.at.Stage, m.at.Step + 1}
	if !slices.Contains(j.sketchers[key], p.machine) {
		j.sketchers[key] = append(j.sketchers[key], p.machine)
	}
}

// checkSecond holds that two machines had come to the state of a production step, if trainers send sketches.
func (j *judge) checkSecond(r *pb.Receipt) {
	w, machines := j.w, len(j.sketchers[stepKey{r.Stage, r.Step}])
	if w.isProduction() && w.hasState() && !w.isOpaque && machines < 2 {
		j.violate(onTwoMachines, "step %d of stage %d commits, and %d machines have had its weights", r.Step, r.Stage, machines)
	}
}

// checkRun lets wrong weights count only if nobody has shown the true ones.
func (j *judge) checkRun(done run, r *pb.Receipt) {
	w := j.w
	if done.at == nil || j.looksTrue(done.model) || len(j.adopted[r.Stage]) > 0 {
		return
	}
	judgedIn := r
	if done.at.Step+1 < r.Step {
		judgedIn = w.ledger.receipt(int(r.Stage), done.at.Step+1)
	}
	for _, by := range j.witnesses[stepKey{r.Stage, judgedIn.Step}] {
		if by.id != done.by && by.epoch == judgedIn.Epoch && j.isSound(by.id, judgedIn) && !slices.Contains(w.revoked, by.id) {
			j.violate(rightWeights, "step %d rests on the wrong weights of %s, though %s showed the true ones", r.Step, w.nameOf(done.by), w.nameOf(by.id))
		}
	}
	if w.isProduction() {
		j.violate(onTwoMachines, "step %d of a production run rests on the wrong weights of %s", r.Step, w.nameOf(done.by))
	}
	w.tally.Unopposed = 1
}

package sim

import (
	"bytes"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

// Which bytes may be fetched, served and loaded: invariant 7, and what 5 and 8 say of loads.

// wasFirst reports whether a snapshot is of step 0, and the ledger has ever named it.
func (j *judge) wasFirst(s *pb.Snapshot) bool {
	weights, offered := j.w.offered[string(s.Digest)]
	return s.Step == 0 && offered && slices.Contains(j.w.named[s.Stage], weights)
}

// fetches checks a fetch of a state as it begins.
func (j *judge) fetches(p *peer, s *pb.Snapshot) {
	if len(j.namesOf(s)) == 0 && !j.wasFirst(s) && !j.appointments[appointment{p.id, s.Step, string(s.Digest)}] {
		j.violate(onlyNamed, "%s fetches a state of step %d that no checkpoint names, and that it has not been told to take", p.name, s.Step)
	}
}

// served checks a chunk as it leaves a peer. A save is its own trainer's, unless a checkpoint is being made of that step.
// A volunteer cannot tell that of a stage which it has left.
func (j *judge) served(p *peer, frame wire.Frame) {
	if frame.Kind != wire.Kept || frame.Step == 0 || j.appointments[appointment{step: frame.Step}] {
		return
	}
	for _, f := range p.files {
		if s := f.snapshot; s != nil && f.step == frame.Step && (p.archivist != nil || s.Stage == p.advice.GetGoal().GetStage()) &&
			vector.Digest(s.Digest).Short() == frame.Name && len(j.namesOf(s)) == 0 {
			j.violate(onlyNamed, "%s serves its save of step %d, which nobody was appointed for", p.name, f.step)
		}
	}
}

// loads checks a file as a trainer is given it, and returns its state.
func (j *judge) loads(p *peer, was model, s *pb.Snapshot, f *file) model {
	w := j.w
	w.say(p.name, "loads the state of stage %d after step %d", s.Stage, s.Step)
	w.tally.Loads++
	m, isWhole := undump(s, f.data)
	if !isWhole || f.isDamaged() || !bytes.Equal(f.snapshot.Digest, s.Digest) || f.step != s.Step || f.snapshot.Stage != s.Stage {
		j.violate(onlyNamed, "%s loads a damaged state, or one of another position", p.name)
	}
	if m.lineage = j.newLineage(s.Step); was.at != nil && m.rounded != was.rounded && m.at.Step <= was.at.Step {
		w.tally.Reloads++
	}
	j.checkGivenUp(p, was, m)
	names := j.namesOf(s)
	saves := j.computationsOf(p.id, s.Stage, s.Step)
	own := slices.IndexFunc(saves, func(c computation) bool { return bytes.Equal(c.data, f.data) })
	if very := slices.IndexFunc(saves, func(c computation) bool { return c.file == f }); own >= 0 && very >= 0 {
		own = very // two computations may have the same bytes
	}
	switch {
	case j.wasFirst(s) || slices.ContainsFunc(names, func(n *named) bool { return n.settled || !isOneMachines(n.Basis) || n.isBy(p.id) }):
	case own >= 0:
		m.lineage = saves[own].lineage
	case len(names) > 0:
		j.violate(singleWaits, "%s loads another's checkpoint of step %d, which is not settled", p.name, s.Step)
	default:
		j.violate(onlyNamed, "%s loads a state of step %d that is neither named nor its own", p.name, s.Step)
	}
	m.isBorrowed = p.archivist != nil && j.isBorrowed(s, f.data)
	if m.flaw == forgedFlaw && !p.isForger() && !j.isTrue(m) {
		j.violate(onlyNamed, "%s loads the forged state of step %d", p.name, s.Step)
	}
	return m
}

// isBorrowed reports whether the archive has never come to a file's state from step 0 by itself.
func (j *judge) isBorrowed(s *pb.Snapshot, data []byte) bool {
	isArchive := func(id uint64) bool { return j.w.byID[id] == j.w.archive } // under any of its keys
	return s.Step > 0 && !slices.ContainsFunc(j.computations, func(c computation) bool { return isArchive(c.by) && !c.isBorrowed && bytes.Equal(c.data, data) }) &&
		!slices.ContainsFunc(j.comparisons, func(c comparison) bool {
			return isArchive(c.by) && bytes.Equal(c.digest, s.Digest) && c.own.agrees(c.theirs) && !c.own.isBorrowed
		})
}

func (j *judge) newLineage(step uint64) lineage {
	j.lineages++
	return lineage{number: j.lineages, fromStep: step}
}

// checkGivenUp holds that a trainer goes back from a state of the present history only over results that its disk has.
func (j *judge) checkGivenUp(p *peer, was, loaded model) {
	stage := loaded.at.Stage
	if was.at == nil || was.at.Stage != stage || j.rollbacks(stage).Undid(was.at.Step) {
		return
	}
	for step := was.at.Step; step > loaded.at.Step; step = j.stepBefore(stage, step) {
		average := j.averages[stepKey{stage, step}]
		has := func(f *file) bool {
			return f.step == step && f.snapshot == nil && !f.removed && bytes.Equal(f.data, average)
		}
		if average != nil && !slices.ContainsFunc(p.files, has) {
			j.violate(stateKept, "%s gives up its live state of step %d for that of step %d, and lacks the result of step %d", p.name, was.at.Step, loaded.at.Step, step)
		}
	}
}

package sim

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

const inProduction, onDrawnTerms = "+production", "+drawn"

// InProduction is the same story under terms by which nothing may rest on one machine. Otherwise a run is a trial.
func (s Story) InProduction() Story { return s + inProduction }

// OnDrawnTerms is the same story, in production in a third of its seeds.
func (s Story) OnDrawnTerms() Story { return s + onDrawnTerms }

func (s Story) drawTerms(seed uint64) Story {
	plain, isDrawn := strings.CutSuffix(string(s), onDrawnTerms)
	if isDrawn && rand.NewPCG(seed, 550).Uint64()%3 == 0 {
		return Story(plain).InProduction()
	}
	return Story(plain)
}

func (w *world) isProduction() bool { return w.settings.Terms == pb.Terms_TERMS_PRODUCTION }

// answerCall brings a newcomer when `status` asks for one. Nobody touches the controls.
func (w *world) answerCall(advice string) {
	const spareMachines, takes = 6, 5 * time.Second // the spare ones are for after the faults
	switch {
	case !w.isProduction() || w.finished != nil || !strings.Contains(advice, "add a volunteer"):
	case (w.now >= w.calmAt || w.isScarce) && w.spareMachines() >= 0:
	case w.now >= w.calmAt:
		w.recruit()
	case w.now >= w.recruitedAt+takes && len(w.machines)+spareMachines < fewMachines:
		w.enlist()
	}
}

// answerHalt does what `status` says while an edition waits for a checkpoint that only one machine has computed.
func (w *world) answerHalt(glance *pb.Glance) {
	isLone := func(s *pb.ArchiveGlance_Stage) bool { return isOneMachines(s.Basis) }
	if w.controls.GetComing() != nil && slices.ContainsFunc(glance.GetArchive().GetStages(), isLone) {
		w.answerCall("add a volunteer")
	}
}

// countLastComputers counts the members of each stage's last step that are still there, and an archive's script.
func (w *world) countLastComputers() {
	w.lastComputers = mostMachines
	for stage := range w.settings.Stages {
		last := w.ledger.receipt(int(stage), w.judge.lastChange(stage))
		isMember := func(p *peer) bool {
			return slices.ContainsFunc(last.GetMembers(), func(m *pb.Receipt_Member) bool { return m.Id == p.id })
		}
		count := len(slices.DeleteFunc(w.trainersOf(stage), func(p *peer) bool { return !isMember(p) }))
		if w.archiveComputes() {
			count++
		}
		w.lastComputers = min(w.lastComputers, count)
	}
}

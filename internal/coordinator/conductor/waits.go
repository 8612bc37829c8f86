package conductor

import (
	"cmp"
	"fmt"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/coordinator/keepers"
	"github.com/commonweal/swarmweave/internal/coordinator/warrant"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A round that could only abort for want of other machines does not begin, so that its data is not skipped. This only spares
// aborts: package warrant decides what commits. Any such wait ends by itself when volunteers come.

func (s *stage) isProduction() bool { return controls.IsProduction(s.settings, s.plan.GetControls()) }

func (s *stage) hasState() bool {
	return s.last.GetStateful() || s.has(s.hasFile)
}

// couldCarryOn is false in a production run of a peer that has no state to apply the stage's results to. Its disk would save no step.
func (s *seat) couldCarryOn() bool {
	trains := (s.isMember() && s.hasHandedIn()) || s.last.GetHasTrainer()
	return !s.stage.isProduction() || trains && s.keepsResults() || s.stage.hasFile(s) || !s.stage.hasState()
}

// keepsResults is false if its trainer sends no state, unless an archive copies them. Its peer then has only the latest.
func (s *seat) keepsResults() bool {
	return s.hasStanding() || s.stage.archives.CountFor(s.stage.tickedAt, s.stage.archived(), nil)
}

// mayKeep errs towards yes: a trainer that has been late shows only by its next hand-in that it is back.
func (s *seat) mayKeep(now time.Time) bool {
	isAtWork := s.isThere(now) && !s.isOutFor(pb.Drop_REASON_CATCHING_UP, pb.Drop_REASON_SUSPENDED, pb.Drop_REASON_RESTING)
	return s.disk(now) != warrant.NoDisk || isAtWork && s.couldCarryOn()
}

// awaitMachines notes why the round may not begin, if it has not.
func (s *stage) awaitMachines(now time.Time) {
	s.noteSharers()
	was, needy := s.awaits, s.whyNeedy(now)
	s.awaits = ""
	if !s.started() && !s.has((*seat).Known) {
		s.awaits = needy
	}
	if needy == "" {
		s.waitingSince = time.Time{}
	} else {
		s.waitingSince = cmp.Or(s.waitingSince, now)
	}
	if was == "" && s.awaits != "" {
		s.log.Info("waiting for other machines", "stage", s.index, "step", s.step, "why", s.awaits)
	}
	if was != "" {
		s.awaitedAt = now
	}
}

// whyTooFewDisks is empty if the stage would have enough with so many more peers.
func (s *stage) whyTooFewDisks(now time.Time, more int) string {
	if more+s.count(func(seat *seat) bool { return seat.disk(now) != warrant.NoDisk }) >= commit.Copies {
		return ""
	}
	if why := s.archives.Unready(now, s.archived()); why != "" {
		return "fewer than three of its peers can keep a result, and " + why
	}
	mayKeep := func(seat *seat) bool { return seat.mayKeep(now) }
	computers := s.computersOf(mayKeep)
	disks := more + len(computers)
	isStateless := func(seat *seat) bool { return seat.last.GetHasTrainer() && !seat.couldCarryOn() }
	hasNobody := disks == 0 && !s.has(isStateless) // no hand-in will come, and the stage is given others
	if !s.isProduction() || hasNobody || disks >= warrant.LeastDisks || s.archives.CountFor(now, s.archived(), computers) {
		return ""
	}
	if s.count(mayKeep) > 1 || s.archives.CountFor(now, s.archived(), nil) {
		return "a production run keeps each step on two computers, and all that could keep this one share one: add a volunteer or an archive on another"
	}
	cure := "add a volunteer"
	if s.hasState() || s.archived().HasStart {
		cure += ", or start an archive with `swarmweave archive`"
	}
	if s.has(isStateless) {
		cure += fmt.Sprintf(". The stage has a state, and the trainer of %s sends none", s.nameSome(isStateless))
	}
	if isCatchingUp := func(seat *seat) bool { return seat.isOutFor(pb.Drop_REASON_CATCHING_UP) }; s.has(isCatchingUp) {
		cure = fmt.Sprintf("let %s catch up, or %s", s.nameSome(isCatchingUp), cure)
	}
	return "a production run keeps each step on two disks, and the stage has no second: " + cure
}

// whyStranded is for a production round that has lost a machine after it began. It waits for that one until its deadline.
func (s *stage) whyStranded(now time.Time) string {
	if !s.isProduction() || !s.isOpen() || !s.started() || s.elapsed(now) < keepers.SilentAfter {
		return ""
	}
	return s.whyNeedy(now)
}

// whyUnseconded is empty unless the results that wait for a second computation have reached their bound.
// A pipeline's step that has begun goes on in all stages: see holdsMicrobatches.
func (s *stage) whyUnseconded() string {
	if !s.registrar.AwaitsSecond(s.index) || s.isPiping() {
		return ""
	}
	return fmt.Sprintf("no two machines have agreed on its weights since step %d, and a production run keeps all results until they do: "+
		"add a volunteer, or run the script in the archive", s.registrar.SettledStep(s.index))
}

// holdsMicrobatches reports whether a production pipeline begins no further step, so that the plan which helps can hold for it.
func (s *stage) holdsMicrobatches() bool {
	waits := (s.awaits != "" || s.awaitsSecond()) && !s.isDecided()
	return s.isProduction() && (waits || s.registrar.AwaitsSecond(s.index))
}

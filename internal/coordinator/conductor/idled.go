package conductor

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/placement"
)

// A peer that has sat out this long at least is placed as one without a trainer. Less may be a script's start.
const offWorkAfter = 20 * time.Second

// Without microbatches it must also have taken this many times as long as it usually does.
const slowerBy = 3

// A stage in which nobody has been heard for this long is off work too. Less may be a restart.
const desertedAfter = 10 * time.Second

// A sittingOut is how long the run has gone on while a peer's trainer neither took part, nor was catching up.
type sittingOut struct {
	lasted  time.Duration
	since   uint64 // the foremost stage's step
	step    uint64 // its own stage's
	stage   *stage
	longest time.Duration // since its last hand-in
	usual   time.Duration // between its hand-ins
	// hasFailed says that it has lost its seat in a step, so it is not merely busy.
	hasFailed bool
	idles     bool
	offWork   bool // it idles, or has deserted
}

// noteHandIn is for the end of a step, as a round may be over between two ticks.
func (o *sittingOut) noteHandIn() {
	o.usual, o.longest, o.lasted, o.stage = max(o.longest, o.usual/2), 0, 0, nil
}

// watchTrainers finds the peers that are off work. A pipeline goes on while its step has begun, or is held.
// A trainer has a deadline, unless it is known to have failed, or its stage or a halt waits for it.
func (c *Conductor) watchTrainers(now time.Time) {
	elapsed, foremost := min(now.Sub(c.watchedAt), commit.QuietAfter), uint64(0)
	c.watchedAt = now
	isAtHalt := c.isAtBoundary() // whose checkpoint waits for trainers, as a step does
	if c.isPipelined() && !c.holdsTrainersUp(now) && !isAtHalt {
		return
	}
	for _, s := range c.stages {
		foremost = max(foremost, s.step)
	}
	c.watchSilence(now, elapsed)
	for _, s := range c.stages {
		othersWait, patience := s.isNeedy(now) && s.has((*seat).waitsForStep), s.patienceInNeed()
		for _, seat := range s.seats {
			out := &seat.sitsOut
			if !seat.isHome() {
				continue
			}
			out.lasted += elapsed
			isAtWork := seat.hasTrainerAtWork(now) || (isAtHalt && !seat.last.GetStanding().GetUnattended())
			if seat.rests() || isAtWork || (out.stage != s && !out.offWork) {
				out.lasted, out.since, out.step, out.hasFailed = 0, foremost, s.step, false
			}
			out.hasFailed = out.hasFailed || seat.isFenced()
			out.longest = max(out.longest, out.lasted)
			isAwaited := c.isPipelined() || len(c.stages) > 1 && (isAtHalt || seat.isMissedInAveraging(foremost, othersWait))
			isUrgent := out.hasFailed || othersWait || isAtHalt
			out.idles = isAwaited && (out.lasted > max(s.deadline, offWorkAfter) || isUrgent && (out.idles && out.lasted > 0 || out.lasted > patience))
			offWork := out.idles || seat.hasDeserted(now)
			if offWork != out.offWork {
				c.surveyor.NoteWorkers()
			}
			out.stage, out.offWork = s, offWork
		}
	}
}

// patienceInNeed doubles with each peer that is off work already, or a stage whose state is slow to load would be sent all that can be spared.
func (s *stage) patienceInNeed() time.Duration {
	const mostDoublings = 8
	return offWorkAfter << min(mostDoublings, s.count(func(seat *seat) bool { return seat.sitsOut.offWork }))
}

// isMissedInAveraging reports whether a trainer that may compute for any time has taken too long all the same: its stage cannot go on
// without it, or the others have gone far ahead, or have long waited for its stage.
func (s *seat) isMissedInAveraging(foremost uint64, othersWait bool) bool {
	out, last := s.sitsOut, s.stage.last
	isBehind := placement.IsFarBehind(out.since, foremost) || s.stage.step < foremost && out.lasted > longestComputing
	isLeftBehind := last != nil && isBehind && !s.mayHaveTheOnlyWeights()
	return out.lasted > slowerBy*out.usual && (isLeftBehind || othersWait || s.absent && last.GetAborted() != "")
}

// watchSilence counts a stage's silence only while another is heard, as the fault may else be the conductor's own.
func (c *Conductor) watchSilence(now time.Time, elapsed time.Duration) {
	hearsOne := slices.ContainsFunc(c.stages, func(s *stage) bool { return !s.isSilent(now) })
	for _, s := range c.stages {
		if !s.isSilent(now) {
			s.silentFor = 0
		} else if hearsOne {
			if s.silentFor == 0 && !c.isPipelined() && s.has(func(seat *seat) bool { return seat.last.GetLeaving() }) {
				c.surveyor.NoteWorkers() // it waits for an heir
			}
			s.silentFor += elapsed
		}
	}
}

// hasDeserted reports whether a peer fell silent with its whole stage, which is then given others, and is silent still.
// It keeps its seat. A pipeline has its own rule, as its stages are in step.
func (s *seat) hasDeserted(now time.Time) bool {
	if s.stage.isPipelined() || !s.IsSilent(now) || s.mayHaveTheOnlyWeights() {
		return false
	}
	return s.sitsOut.offWork || commit.SilentAfter+s.stage.silentFor > desertedAfter
}

// mayHaveTheOnlyWeights reports whether the stage has not gone on without a trainer that names no state. Nobody else
// could be given that one's weights, and it could not follow if the stage went far ahead.
func (s *seat) mayHaveTheOnlyWeights() bool {
	return (s.last.GetHasTrainer() || s.handedInFor > 0) && !s.hasStanding() && s.stage.step <= s.sitsOut.step+1
}

func (s *seat) hasTrainerAtWork(now time.Time) bool {
	standing := s.last.GetStanding()
	isNeeded := standing != nil && s.stage.isNeedy(now)
	catchesUp := (s.last.GetFetches() || isNeeded && s.pursuit.Behind) && !standing.GetUnattended()
	if isNeeded && standing.Trainer.GetStep()+1 < s.stage.step { // one that hangs in an update has left its next step's request open
		return catchesUp || standing.Stuck
	}
	return s.hasHandedIn() || s.waitsForStep() || catchesUp || standing.GetStuck()
}

// waitsForStep is also true while its hand-in is held.
func (s *seat) waitsForStep() bool { return s.offer().GetId() != 0 || s.isAsking() }

func (v *volunteer) isAsking() bool {
	return slices.ContainsFunc(v.last.GetWork().GetAsks(), func(ask *pb.Ask) bool { return ask.Serves || ask.Waits })
}

// holdsTrainersUp reports whether a pipeline's step has begun, or trainers wait for it that neither a pause nor a joiner keeps from it.
func (c *Conductor) holdsTrainersUp(now time.Time) bool {
	p := c.oldest()
	isPaused := controls.Halts(p.plan) || slices.ContainsFunc(c.stages, func(s *stage) bool { return s.pausesFor(now) != nil })
	return p.work != nil || (!p.askedAt.IsZero() && !isPaused)
}

// isAway reports whether the seat's trainer is gone or hung, for all that a step can tell. It may come back at any time.
func (s *seat) isAway() bool { return s.sitsOut.lasted > s.stage.deadline/2 }

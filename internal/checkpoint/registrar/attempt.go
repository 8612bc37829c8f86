package registrar

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// A run rests if it has had no commit for this long, and for three steps' time.
	restsAfter = 2 * time.Second
	// A large state is not worth moving for a hitch, or for first steps whose pace is not known yet.
	largeRestsAfter = 30 * time.Second
	// Two of so many replicas agree, though one lies or has had a mishap.
	enoughToAgree = 3
	// The interval of a large state is within these.
	shortestInterval, longestInterval = 4, 256
	// Results of this size take a joiner long enough to be worth a shorter interval, though the state is small.
	heavyResultBytes = 1 << 20
)

// An attempt is the checkpoint that a line is making, or will make when its step comes.
type attempt struct {
	id, step uint64
	// isRetry says that it follows a disagreement, which the last step would only bring again.
	isRetry bool
}

func (l *line) open(step uint64) {
	// Trainers replay once for each name, so it stays the same if the step is tried again.
	for _, s := range l.members {
		if s.check != nil {
			s.overtaken, s.overtakenIn = s.team, l.attempt
		}
		s.part = part{}
	}
	l.attempt = attempt{id: l.chance(l.disagreements, step) | 1, step: step}
}

// interval is longer for a large state, so that checkpoints weigh about as much as the results between them.
// It is a power of two, so stages that are no pipeline still have checkpoints of the same steps.
func (l *line) interval() uint64 {
	var stateBytes, resultBytes uint64
	for _, s := range l.members {
		stateBytes, resultBytes = stateBytes+s.stateBytes(), resultBytes+s.resultBytes()
	}
	within := func(bytes uint64) uint64 {
		return 1 << (bits.Len64(min(max(bytes/resultBytes, shortestInterval), longestInterval)) - 1)
	}
	switch {
	case slices.ContainsFunc(l.members, (*stage).isLarge):
		return within(stateBytes - stateBytes/8) // a joiner also fetches those that come while a checkpoint is made
	case stateBytes > 0 && resultBytes >= heavyResultBytes:
		return min(within(stateBytes), l.config.Interval)
	}
	return l.config.Interval
}

func (l *line) nextRegular() uint64 { return (l.decided()/l.interval() + 1) * l.interval() }

// pass takes the receipt of the line's first stage.
func (l *line) pass(now time.Time, receipt *pb.Receipt) {
	if receipt.ChangesState() {
		l.gaps, l.changedTime = [3]time.Duration{l.gaps[1], l.gaps[2], now.Sub(l.changedTime)}, now
	}
	switch {
	case receipt.Rollback() != nil:
		l.sift()
		l.open(l.nextRegular())
		l.review()
	case receipt.Step == l.step && !receipt.ChangesState(): // no trainer is given a result to save after
		l.open(l.step + 1)
	}
	for _, s := range l.members {
		wanted := s.wanted()
		maps.DeleteFunc(s.receipts, func(step uint64, _ *pb.Receipt) bool { return !slices.Contains(wanted, step) })
	}
}

// stepTakes is a median, as one gap may be a pause.
func (l *line) stepTakes() time.Duration {
	return max(min(l.gaps[0], l.gaps[1]), min(max(l.gaps[0], l.gaps[1]), l.gaps[2]))
}

// rests reports whether no step is to be counted on soon.
func (l *line) rests(now time.Time) bool {
	least := restsAfter
	if slices.ContainsFunc(l.members, (*stage).mayBeLarge) {
		least = largeRestsAfter
	}
	return l.isEnding() || now.Sub(l.changedTime) > max(least, 3*l.stepTakes()) ||
		slices.ContainsFunc(l.members, func(s *stage) bool { return s.isThinning() || s.isOrphaned() || s.isTied() })
}

// isTied reports whether the replicas still differ after a replay, which only a nearer checkpoint may end.
func (s *stage) isTied() bool { return len(s.last.GetTie()) > 0 && s.last.Aborts() > 1 }

// isOrphaned reports whether no volunteer that made the present state answers, though all have had the time to.
func (s *stage) isOrphaned() bool {
	return !s.view.Incomplete && !slices.ContainsFunc(s.peers, func(p *Peer) bool { return !p.Archive && s.hasTrained(p, s.changedAt()) })
}

// IsDeserted is the same for all the volunteers of a stage.
func (r *Registrar) IsDeserted(stage int) bool {
	return !r.view.Incomplete && !slices.ContainsFunc(r.stages[stage].peers, func(p *Peer) bool { return !p.Archive })
}

// isEnding reports whether the last step is the last for some time to come.
func (l *line) isEnding() bool {
	return controls.Halt(l.view.Controls) ||
		slices.ContainsFunc(l.members, func(s *stage) bool { return s.isThinning() && len(s.stayers()) == 0 })
}

// isThinning reports whether a replica is leaving with the present state, and may leave too few, or too few saves, to agree on it.
func (s *stage) isThinning() bool {
	leavers := those(s.peers, func(p *Peer) bool { return p.isLeaving() && s.hasPassed(p, s.changedAt()) })
	takesSave := func(p *Peer) bool { return p.Parting && s.saveOf(p, s.changedAt()) != nil }
	return len(leavers) > 0 && (len(s.stayers()) < enoughToAgree || slices.ContainsFunc(leavers, takesSave))
}

func (p *Peer) isLeaving() bool { return p.Parting || p.Finishing }

// stayers are the volunteers' replicas that go on.
func (s *stage) stayers() []*Peer {
	return those(s.peers, func(p *Peer) bool { return !p.Archive && !p.isLeaving() && s.isNear(p, s.changedAt()) })
}

// hasPassed reports whether a peer has come as far as a step.
func (s *stage) hasPassed(p *Peer, step uint64) bool {
	return (s.hasState(p) && p.Trainer.Step >= step) || s.saveOf(p, step) != nil
}

func (s *stage) hasState(p *Peer) bool {
	return p.Trainer != nil && p.Trainer.Stage == s.index && !s.rollbacks().Undid(p.Trainer.Step)
}

func (l *line) tick(now time.Time) {
	for _, s := range l.members {
		s.heedLateVerdict(now)
		s.hearDissent(now)
	}
	l.tendRewind(now)
	l.accept()
	l.settleBoundary()
	if l.writing != nil || l.rewind.isConfirmed {
		return
	}
	l.withdraw()
	l.breakDeadlock(now)
	if step := l.dueStep(now); step != l.step {
		l.open(step)
	}
	if l.step > l.decided() {
		return
	}
	l.resumes = false
	for _, s := range l.members {
		if file := s.soundFile(l.step); s.file == nil && file != nil {
			s.part = part{file: file, since: now}
		}
		switch s.advance(now) {
		case disagreed:
			l.disagreements++
			l.open(s.retryStep())
			l.isRetry = true
			return
		case hopeless:
			l.inheritedBelow = min(l.inheritedBelow, l.step)
			l.open(l.nextRegular())
			return
		case pending:
		}
	}
	if !slices.ContainsFunc(l.members, func(s *stage) bool { return !s.isSpread(now) }) {
		l.write()
	}
}

// dueStep is the step to appoint. An attempt that is under way yields only to the end, as large files take long to move.
func (l *line) dueStep(now time.Time) uint64 {
	isAhead, missed := l.step > l.decided(), l.decided()/l.interval()*l.interval()
	switch inherited := l.inheritedStep(); {
	case inherited > 0:
		return inherited
	case ((l.isEnding() && !l.isRetry) || (isAhead && l.rests(now))) && l.wantsLast():
		return l.changedAt()
	case l.resumes && missed > l.newest().GetStep() && !l.rollbacks().Undid(missed) && l.isSaved(missed):
		return missed // or leaders that change often would make none
	}
	return l.step
}

func (l *line) isSaved(step uint64) bool {
	return !slices.ContainsFunc(l.members, func(s *stage) bool {
		return !slices.ContainsFunc(s.peers, func(p *Peer) bool { return s.saveOf(p, step) != nil })
	})
}

// wantsLast reports whether the present state can be given a checkpoint, or a better one.
func (l *line) wantsLast() bool {
	return !slices.ContainsFunc(l.members, func(s *stage) bool { return len(s.teams(l.changedAt())) == 0 && s.soundFile(l.changedAt()) == nil })
}

// soundFile is the stage's in a record that a halt or a latecomer is to better for another stage's sake, or nil.
// Those who have loaded it could not compute it again, and no later step will come to stand in.
func (s *stage) soundFile(step uint64) *pb.Checkpoint_File {
	record := s.at(step)
	hasAbsentAuthor := slices.ContainsFunc(s.members, func(other *stage) bool { return other.absentAuthor() != nil })
	if !s.view.AtBoundary && !hasAbsentAuthor || record == nil || record.Settled {
		return nil
	}
	if file := s.fileIn(record); gradeOf(file.Basis) == sound && len(s.source(snapshotOf(step, file)).Holders) > 0 {
		return file
	}
	return nil
}

// retryStep follows a disagreement. Another pair of saves may settle it. Without one, rounding has half as long to add up.
func (s *stage) retryStep() uint64 {
	if slices.ContainsFunc(s.peers, func(p *Peer) bool { return !s.isDrawn(p.id()) && !s.isTriedOut(p) && s.saveOf(p, s.step) != nil }) {
		return s.step
	}
	step := s.newest().GetStep()
	if s.isTied() { // all replay from there, and one machine's later checkpoints may lie beyond where they part
		step = s.settled().GetSnapshot().GetStep()
	}
	for range max(1, s.rollbacks().Results(step, s.step)/2) {
		step = s.rollbacks().Next(step)
	}
	return min(step, s.step)
}

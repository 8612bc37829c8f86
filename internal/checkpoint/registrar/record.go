package registrar

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// A lone member's checkpoints settle sooner if the results that wait for that would weigh more than this.
	mostUnsettledBytes = 8 << 30
	// Lone members that take turns are believed after so many times as long as one is, or their results would pile up for ever.
	mostTurns = 4
	// The ledger keeps the records of about so many files, which one reply can carry, but so many of each line at least,
	// and at most: every witness copies them, and an archive has the files of under a hundred.
	mostFiles, leastRecords, mostRecords = 2048, 16, 256
)

// A grade is how much a checkpoint rests on. A record gives way only to a higher one of its step.
type grade int

const (
	unrecorded grade = iota
	once
	single
	sound
)

func gradeOf(basis pb.Checkpoint_Basis) grade {
	switch basis {
	case pb.Checkpoint_BASIS_ONCE:
		return once
	case pb.Checkpoint_BASIS_SINGLE:
		return single
	default:
		return sound
	}
}

// Weakest returns the basis of a checkpoint's file that rests on least.
func Weakest(record *pb.Checkpoint) pb.Checkpoint_Basis {
	return slices.MinFunc(record.Files, func(a, b *pb.Checkpoint_File) int { return cmp.Compare(gradeOf(a.Basis), gradeOf(b.Basis)) }).Basis
}

// recorded is the grade of what the ledger has of the state after a step. Behind the newest record, only a sound one is
// written, to end a tie, and only past the last that is settled.
func (l *line) recorded(step uint64) grade {
	switch newest := l.newest(); {
	case l.rollbacks().Results(newest.GetStep(), step) > 0:
		return unrecorded
	case step < newest.GetStep() && step > l.members[0].settled().GetSnapshot().GetStep() && slices.ContainsFunc(l.members, (*stage).isTied):
		return single
	case newest == nil || newest.Settled || step < newest.Step:
		return sound
	default:
		return gradeOf(Weakest(newest))
	}
}

// IsAtCheckpoint reports whether an edition may begin on every stage's present state. In a run without states it always may.
func (r *Registrar) IsAtCheckpoint() bool {
	return !slices.ContainsFunc(r.stages, (*stage).mayHaveState) || !slices.ContainsFunc(r.lines, (*line).awaitsCheckpoint)
}

func (s *stage) mayHaveState() bool {
	return s.first != nil || s.last.GetStateful() || s.last.GetStateNamed() || s.last.GetSketched() || s.view.Incomplete || slices.ContainsFunc(s.peers, s.hasState)
}

// awaitsCheckpoint is content with one computation, which is never settled, only in a trial, and if some stage can have no second.
func (l *line) awaitsCheckpoint() bool {
	grade := l.recorded(l.changedAt())
	return grade != sound && (grade != once || l.view.IsProduction || !slices.ContainsFunc(l.members, (*stage).staysOnce))
}

func (s *stage) staysOnce() bool {
	file := s.fileIn(s.newest())
	author := find(s.peers, authorAlone(file))
	return gradeOf(file.Basis) == once && author != nil && (author.CannotReplay || author.Lacking)
}

// newest is nil while there is only checkpoint 0.
func (l *line) newest() *pb.Checkpoint {
	if len(l.present) == 0 {
		return nil
	}
	return l.present[len(l.present)-1]
}

func byStep(record *pb.Checkpoint, step uint64) int { return cmp.Compare(record.Step, step) }

// at returns the present record of a step, or nil.
func (l *line) at(step uint64) *pb.Checkpoint {
	if i, found := slices.BinarySearchFunc(l.present, step, byStep); found {
		return l.present[i]
	}
	return nil
}

func (l *line) insert(record *pb.Checkpoint) {
	if i, found := slices.BinarySearchFunc(l.records, record.Step, byStep); found {
		l.records[i] = record
	} else {
		l.records = slices.Insert(l.records, i, record)
	}
}

func (l *line) sift() {
	l.present = slices.DeleteFunc(slices.Clone(l.records), func(record *pb.Checkpoint) bool { return l.rollbacks().Undid(record.Step) })
}

func (s *stage) fileIn(record *pb.Checkpoint) *pb.Checkpoint_File {
	return record.Files[s.index-s.members[0].index]
}

func snapshotOf(step uint64, file *pb.Checkpoint_File) *pb.Snapshot {
	return &pb.Snapshot{Stage: file.Stage, Step: step, History: file.History, Digest: file.Digest, SizeBytes: file.SizeBytes}
}

// stateBytes goes by the ledger, so no peer can make it up. Until that names a file, it is what two keys have saved at least.
func (s *stage) stateBytes() uint64 {
	if newest := s.newest(); newest != nil {
		return s.fileIn(newest).SizeBytes
	}
	return cmp.Or(s.first.GetSizeBytes(), s.savedBytes)
}

func (s *stage) weighSaves() {
	sizes := []uint64{s.savedBytes, s.savedBytes}
	for _, p := range those(s.peers, func(p *Peer) bool { return len(p.Saves) > 0 && p.Saves[0].Snapshot.GetStage() == s.index }) {
		sizes = append(sizes, p.Saves[0].Snapshot.GetSizeBytes())
	}
	slices.Sort(sizes)
	s.savedBytes = sizes[len(sizes)-2]
}

func (l *line) write() {
	record := &pb.Checkpoint{Step: l.step}
	for _, s := range l.members {
		record.Files = append(record.Files, s.file)
		s.charge(s.file.SizeBytes, append([]uint64{s.checker}, s.asked...))
		s.wear[s.checker] += float64(s.file.SizeBytes)
		if s.copies() < Copies {
			for _, p := range s.lacking() {
				s.blame(p, func(f *fault) { f.lapsed = true })
			}
		}
	}
	l.noteStanding(record)
	weakest := gradeOf(Weakest(record))
	record.Settled = weakest == sound || (weakest == single && !l.view.IsProduction && l.hasLongBeenAlone(record))
	l.store(record)
}

func (l *line) store(record *pb.Checkpoint) {
	l.writing, l.toStore = record, append(l.toStore, record)
}

// hasLongBeenAlone reports whether the keys that a record rests on have each been alone for many steps, and none is disputed.
func (l *line) hasLongBeenAlone(record *pb.Checkpoint) bool {
	if slices.ContainsFunc(l.members, func(s *stage) bool { return len(s.parties) > 1 }) {
		return false
	}
	isOfSameKeys := func(earlier *pb.Checkpoint) bool {
		return slices.EqualFunc(record.Files, earlier.Files, func(f, was *pb.Checkpoint_File) bool {
			return authorAlone(f) == 0 || authorAlone(f) == authorAlone(was)
		})
	}
	return l.hasLasted(l.step, l.config.SettleAfter, isOfSameKeys) || l.hasPiledUp(l.step)
}

// hasLasted reports whether something holds of all records over so many steps before one, or over as many results as may wait.
func (l *line) hasLasted(upTo, steps uint64, holds func(*pb.Checkpoint) bool) bool {
	var resultBytes uint64
	for _, s := range l.members {
		resultBytes = max(resultBytes, s.resultBytes())
	}
	from := upTo
	for i := len(l.present) - 1; i >= 0 && holds(l.present[i]); i-- {
		from = l.present[i].Step
	}
	return l.rollbacks().Results(from, upTo) >= min(steps, max(mostUnsettledBytes/resultBytes, 2*l.interval()))
}

// hasPiledUp reports whether no more results may wait for a settled checkpoint. A trial then settles one, and a production run waits.
func (l *line) hasPiledUp(upTo uint64) bool {
	return l.hasLasted(upTo, mostTurns*l.config.SettleAfter, func(earlier *pb.Checkpoint) bool { return !earlier.Settled })
}

// AwaitsSecond reports whether the run is to wait until a second machine has computed a stage's state.
func (r *Registrar) AwaitsSecond(stage int) bool {
	s := r.stages[stage]
	newest := s.newest()
	return r.view.IsProduction && newest != nil && authorAlone(s.fileIn(newest)) != 0 && s.hasPiledUp(newest.Step)
}

// SettledStep is that of a stage's newest checkpoint that anybody may load.
func (r *Registrar) SettledStep(stage int) uint64 { return lastSettled(r.stages[stage].present) }

// authorAlone is the one key on which a file rests, or 0.
func authorAlone(file *pb.Checkpoint_File) uint64 {
	if gradeOf(file.Basis) == sound {
		return 0
	}
	return file.ComputedBy[0].Id
}

// accept settles a checkpoint that rests on one machine, if the organiser says so.
func (l *line) accept() {
	for _, w := range l.waivers() {
		if record := l.at(w.ToStep); w.Accepts && (!w.Rewinds || l.rewind.isConfirmed) && record != nil && !record.Settled && l.writing == nil {
			record = proto.CloneOf(record)
			for _, file := range record.Files {
				if gradeOf(file.Basis) < sound {
					file.Basis = pb.Checkpoint_BASIS_ACCEPTED
				}
			}
			record.Settled = true
			l.store(record)
		}
	}
}

// settleBoundary takes, in a trial, the organiser's call for an edition as the word for what a lone member has computed twice.
// Steps would settle that, and a halted run makes none. Its basis stays, so archives still audit it.
func (l *line) settleBoundary() {
	mayTake := l.view.AtBoundary && !l.view.Incomplete && !l.view.IsProduction
	if mayTake && l.writing == nil && l.recorded(l.changedAt()) == single && !l.wantsLast() && !slices.ContainsFunc(l.members, (*stage).isContested) {
		record := proto.CloneOf(l.newest())
		record.Settled = true
		l.store(record)
	}
}

// Named says that the ledger holds a record. Only now is any peer told of it.
func (r *Registrar) Named(now time.Time, record *pb.Checkpoint) {
	l := r.lineOf(record)
	l.writing = nil
	l.insert(record)
	l.sift()
	for _, s := range l.members {
		s.acquit(record)
	}
	if record.Step >= l.step {
		for _, s := range l.members {
			s.forgive(now)
		}
		l.open(l.nextRegular())
	}
	l.thin()
	r.review()
}

// forgive clears those who have just agreed, and the archives, which must not be passed over for long.
func (s *stage) forgive(now time.Time) {
	maps.DeleteFunc(s.faults, func(id uint64, f fault) bool {
		p := find(s.peers, id)
		return s.isDrawn(id) || (p != nil && p.Archive && !f.lapsed) || f.step+faultsLast*s.interval() < s.decided()
	})
	for id, f := range s.faults {
		f.news = 0
		s.faults[id] = f
	}
	maps.DeleteFunc(s.ableAt, func(id uint64, at time.Time) bool { return now.Sub(at) > goneAfter && now.Sub(s.bornAt) > goneAfter })
	s.difference = ""
}

// thin keeps the records within their bound. What goes is of steps that were given up, or else leaves the smallest gap
// for its age. A record whose file somebody has, or an archive had when it was last heard, goes last.
func (l *line) thin() {
	if len(l.records) <= min(max(leastRecords, mostFiles/len(l.stages)), mostRecords) {
		return
	}
	held, floor, boundaries := l.members[0].heldSteps(), l.members[0].floor, l.boundarySteps()
	cheapest, least := -1, 0.0
	for i := 1; i < len(l.records)-1; i++ {
		step := l.records[i].Step
		worth := float64(l.records[i+1].Step-l.records[i-1].Step) / float64(l.decided()+1-l.records[i-1].Step)
		switch _, isHeld := slices.BinarySearch(held, step); {
		case l.rollbacks().Undid(step):
			worth = 0
		case slices.Contains(boundaries, step), slices.Contains(l.members[0].best, step):
			worth += 2
		case isHeld || l.members[0].isArchived(step) || step >= floor && l.records[i].Settled:
			worth++
		}
		if cheapest < 0 || worth < least {
			cheapest, least = i, worth
		}
	}
	l.forget(cheapest)
}

func (l *line) forget(index int) {
	l.toDelete = append(l.toDelete, l.records[index])
	l.records = slices.Delete(l.records, index, index+1)
	l.sift()
}

// Package archiver decides what the organiser's archive holds and reports. It does no I/O of its own and reads no clock.
//
// An archive is a custodian of every stage, with a shelf and a replica for each. Beyond that it takes the results of
// small stages before their commit, and keeps older checkpoints, and the ways to the last backup's steps.
package archiver

import (
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/replica"
	"github.com/commonweal/swarmweave/internal/checkpoint/shelf"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A Host is the peer that an archive is part of.
type Host interface {
	// NewStage returns an empty shelf, whose host's Keeps is the archive's, and an archive's replica on it.
	NewStage(index uint32) (*shelf.Shelf, *replica.Replica)
	// NewDeposit returns an empty file to fetch into. Commit names it as its step's result.
	NewDeposit(*pb.Snapshot) (member.File, error)
	Commit(deposit member.File, as *pb.Snapshot, receipt *pb.Receipt) error
	// SetUndoneAside is as a shelf's host's.
	SetUndoneAside(*shelf.Item)
	// Record returns once a checkpoint's record would survive a loss of power. Forget is for one whose files have all gone.
	Record(*pb.Checkpoint) error
	Forget(*pb.Checkpoint)
	// HistoryBytes is the budget for older checkpoints, which take so much now.
	HistoryBytes(heldBytes uint64) uint64
}

// A Disk is what the host knows of its own.
type Disk struct {
	// Full says that a write has lately failed, and Unread that some file cannot be read just now.
	Full, Unread bool
}

// An Archive is not safe for concurrent use, nor for use beside its member.
type Archive struct {
	member      *member.Member
	host        Host
	chunkValues int

	stages    []*Stage
	records   []*pb.Checkpoint
	inherited map[*shelf.Item]bool
	spare     map[*shelf.Item]bool

	isProduction bool
}

// A Stage is the archive's copy of one. Its host ticks the replica, and does the chores, as a volunteer's does.
type Stage struct {
	Shelf   *shelf.Shelf
	Replica *replica.Replica

	advice *pb.ArchiveAdvice // nil until the conductor has spoken
	// isBare says that results from step 1 on are a copy by themselves, as every trainer makes the first weights.
	isBare bool
	// objectedAt is the step of a checkpoint that is unlike what the archive's script has computed, or 0.
	objectedAt uint64
	// historyBytes is what the older checkpoints of the line that begins with it took when they were last thinned.
	historyBytes *uint64
	depository
}

// New returns an archive that holds no file. It takes the records of an earlier life.
func New(m *member.Member, chunkValues int, host Host, records ...*pb.Checkpoint) *Archive {
	return &Archive{member: m, host: host, chunkValues: chunkValues, records: records, inherited: map[*shelf.Item]bool{}}
}

// Stage returns one, and makes it if need be. Restore its files to its shelf before the first Heed.
func (a *Archive) Stage(index uint32) *Stage {
	for int(index) >= len(a.stages) {
		s := &Stage{}
		s.Shelf, s.Replica = a.host.NewStage(uint32(len(a.stages)))
		a.stages = append(a.stages, s)
	}
	return a.stages[index]
}

// Stages is how many the run has, or 0 until the conductor has said.
func (a *Archive) Stages() int { return len(a.advised()) }

func (a *Archive) advised() []*Stage {
	if i := slices.IndexFunc(a.stages, func(s *Stage) bool { return s.advice == nil }); i >= 0 {
		return a.stages[:i]
	}
	return a.stages
}

// IsPipelined reports whether only states of one step make a model, once Stages is known.
func (a *Archive) IsPipelined() bool { return a.stages[0].advice.Pipelined }

// Records are those that its host has stored, and has not been told to forget.
func (a *Archive) Records() []*pb.Checkpoint { return slices.Clone(a.records) }

// Names reports whether one of them names a state.
func (a *Archive) Names(at *pb.Snapshot) bool { return a.named(at) != nil }

// Heed takes the conductor's advice, and decides what may go.
func (a *Archive) Heed(all []*pb.ArchiveAdvice, disk Disk) {
	for index, advice := range all {
		if goal := advice.Advice.GetGoal(); goal == nil || goal.Step < a.Stage(uint32(index)).advice.GetAdvice().GetGoal().GetStep() {
			return // it has been overtaken
		}
	}
	a.isProduction = len(all) > 0 && controls.IsProduction(all[0].Settings, nil)
	for index, advice := range all {
		s := a.stages[index]
		s.advice, s.isBare = advice, s.isBare || advice.MakesFirst
		a.record(advice.Records)
		a.replaceFirst(s)
	}
	a.label()
	a.spare = map[*shelf.Item]bool{}
	lines := a.lines()
	for _, line := range lines {
		if disk.Unread { // it may have had more than it knows
			a.review(line, math.MaxUint64, disk)
			line[0].historyBytes = nil
		} else {
			line[0].historyBytes = new(a.review(line, a.budget(line[0].historyBytes, uint64(len(lines))), disk))
		}
	}
	if !disk.Unread {
		a.forget()
	}
}

// lines groups the stages that share checkpoints.
func (a *Archive) lines() (lines [][]*Stage) {
	if stages := a.advised(); len(stages) > 0 && a.IsPipelined() {
		return [][]*Stage{stages}
	}
	return slices.Collect(slices.Chunk(a.advised(), 1))
}

// budget is one line's equal share. Nothing goes for want of room before it is known how much the line has had.
func (a *Archive) budget(heldBytes *uint64, lines uint64) uint64 {
	if heldBytes == nil {
		return math.MaxUint64
	}
	return a.host.HistoryBytes(*heldBytes*lines) / lines
}

// follow gives the shelf its advice. The results after a step stay. Only its own disk is proof, as it is to outlast all others.
func (s *Stage) follow(keepAfter uint64, proof checkpoint.Proof) {
	advice := proto.CloneOf(s.advice.Advice)
	advice.SafeStep = min(advice.SafeStep, keepAfter)
	advice.ReplacedBelow = append(make([]uint64, advice.Goal.Stage), uint64(proof))
	advice.Goal.Step = max(advice.Goal.Step+1, s.advice.Deposit.GetSnapshot().GetStep()) - 1
	advice.Custodian = s.isBare || len(advice.Checkpoints) > 0 // or else its results would never be of use, nor ever go
	s.Shelf.Heed(advice)
}

// Keeps is for the shelves' hosts.
func (a *Archive) Keeps(item *shelf.Item) bool { return !a.spare[item] }

// replaceFirst sets first weights aside that have given way. A restore may bring them back.
// It waits for a committed step: until then the advice may be older than an offer of the archive's own.
func (a *Archive) replaceFirst(s *Stage) {
	if len(s.Shelf.Results()) == 0 {
		return
	}
	for _, named := range s.advice.Advice.Checkpoints {
		for _, item := range s.states() {
			if first := named.Source.GetSnapshot(); first.GetStep() == 0 && item.Step == 0 && !checkpoint.Same(item.Snapshot, first) {
				a.host.SetUndoneAside(item)
				s.Shelf.Drop(item)
			}
		}
	}
}

// states lists those that are whole and synced, and not of steps that were given up.
func (s *Stage) states() []*shelf.Item {
	return slices.DeleteFunc(s.Shelf.States(), func(item *shelf.Item) bool {
		return s.Shelf.State(item.Snapshot) != item || checkpoint.Rollbacks(s.advice.Advice.Rollbacks).Undid(item.Step)
	})
}

// Report says what the archive has. Its host adds what it knows of its disk.
func (a *Archive) Report(now time.Time) *pb.ArchiveReport {
	report := &pb.ArchiveReport{}
	for index, s := range a.advised() {
		standing := s.Replica.Standing(now)
		standing.Spans, s.objectedAt = s.synced(standing.Spans), standing.Objection.GetCompared().GetStep()
		for _, item := range s.states() {
			if a.inherited[item] {
				standing.Saves = append(standing.Saves, &pb.Save{Snapshot: item.Snapshot, Inherited: true})
			}
		}
		s.reportDeposits(report, standing, uint32(index))
		report.Stages = append(report.Stages, standing)
	}
	for _, m := range a.models(a.advised()) {
		switch {
		case !m.isWhole:
		case a.isInDoubt(m):
			report.DoubtedStep = m.step
		default:
			report.ExportStep, report.ExportedUpTo, report.DoubtedStep = &m.step, math.MaxUint64, 0
		}
	}
	for _, s := range a.advised() {
		report.ExportedUpTo = min(report.ExportedUpTo, s.unchangedUpTo(report.GetExportStep()))
	}
	return report
}

// unchangedUpTo is the last step that is known to leave the state as it was after another.
func (s *Stage) unchangedUpTo(step uint64) uint64 {
	for s.Shelf.Next(step).GetAborted() != "" {
		step = s.Shelf.Next(step).Step
	}
	return step
}

// synced ends each span before the first result that is not yet on the disk itself. It adds that of a bare copy.
func (s *Stage) synced(spans []*pb.Span) []*pb.Span {
	if s.isBare && s.Shelf.Advice().SafeStep == 0 {
		spans = append(spans, s.Shelf.Span(0, math.MaxUint64))
	}
	for _, span := range spans {
		if span.UnsyncedStep > 0 {
			span.ToStep, span.UnsyncedStep = span.UnsyncedStep-1, 0
		}
	}
	return spans
}

// Assess says what the archive still lacks, given the states and results that it has found damaged.
func (a *Archive) Assess(trouble *pb.DiskTrouble, states, results []*pb.Snapshot) {
	for _, line := range a.lines() {
		models := a.models(line)
		for _, s := range line {
			backup := s.advice.BackedUp
			for _, at := range slices.DeleteFunc(slices.Clone(results), s.doesWithout) {
				if at.Step > lastWhole(models, math.MaxUint64, false) {
					trouble.LacksResult = at.Step
				}
				trouble.LacksBackup = trouble.LacksBackup || (backup.GetFromStep() < at.Step && at.Step <= backup.GetToStep())
			}
			for _, at := range slices.DeleteFunc(slices.Clone(states), s.doesWithout) {
				trouble.LacksBackup = trouble.LacksBackup || (backup != nil && at.Step == backup.FromStep)
			}
		}
	}
}

// doesWithout reports whether a file has been replaced, or was never of use to the stage.
func (s *Stage) doesWithout(at *pb.Snapshot) bool {
	isIt := func(item *shelf.Item) bool { return item.Result() != nil && checkpoint.Same(item.Snapshot, at) }
	return at.Stage != s.advice.Advice.Goal.Stage || s.Shelf.Rollbacks().Undid(at.Step) ||
		slices.ContainsFunc(slices.Concat(s.Shelf.States(), s.Shelf.Results()), isIt)
}

// Package archive is the organiser's copy of every stage's state. It does no I/O of its own and reads no clock.
//
// An archive has no trainer, so it cannot apply a result. For each stage it keeps a snapshot and every result since,
// from which any trainer can reach the present. It takes its snapshots of one step in all stages, so that they make
// one model. It only fetches and serves, and only the steps of small stages wait for it.
package archive

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// An older snapshot is kept with the results since for at most this many steps.
const mostResults = 2 * checkpoint.SaveEvery

// A Kind says what a file holds. All kinds are named as snapshots are.
type Kind int

// The kinds.
const (
	Snapshot Kind = iota
	Result
	Deposit   // see deposit.go
	Unvouched // see last.go
)

// Kinds are all of them.
var Kinds = []Kind{Snapshot, Result, Deposit, Unvouched}

// A Host is the peer that an archive is part of.
type Host interface {
	// NewFile returns an empty file to fetch into.
	NewFile(Kind, *pb.Snapshot) (member.File, error)
	// SetAside moves a damaged item's file to where it stays, even when it is then removed.
	SetAside(*Item)
	// SetUndoneAside does the same for a sound item that is no part of the model any more.
	SetUndoneAside(*Item)
	// Commit names a deposit's file as its step's result.
	Commit(file member.File, as *pb.Snapshot) error
	// Vouch records what has become known of a snapshot since it came.
	Vouch(file member.File, as *pb.Snapshot)
}

// An Item is a snapshot or a result in a file, whole or half fetched.
type Item struct {
	*pb.Snapshot
	Kind Kind
	File member.File

	copy    *member.Copy
	holders []*pb.Source_Holder
	askAll  bool // its fetch has stalled, so holders behind NAT are spared no longer
	trial   trial
}

// An Archive is not safe for concurrent use, nor for use beside its member.
type Archive struct {
	member      *member.Member
	host        Host
	chunkValues int

	stages []*stage
	// target is the snapshots of one step that are being gathered, by stage, or nil.
	target []*pb.Source
	// lacksRoom says that the disk has not had ample room since a write failed.
	lacksRoom bool
}

// A stage is the archive's copy of one.
type stage struct {
	advice   *pb.ArchiveAdvice    // nil until the conductor has spoken
	items    []*Item              // whole, and on disk
	fetching [Unvouched + 1]*Item // by kind, but a deposit is in the result's place
	receipt  *pb.Receipt          // the last that was read from the ledger
	// reached is the last step to which the items are known to lead, if there is a snapshot.
	reached uint64
	stuck   bool            // nobody gives the next result
	cramped bool            // or there is no room for it
	full    bool            // some write has lately failed
	aborted map[uint64]bool // the steps that it has passed without a result
	mislaid map[uint64]bool // the steps of snapshots that could not be read, and may come back

	pulse
	origin       origin
	back         mending
	expelled     *expulsion
	patience     checkpoint.Patience
	unawaitedAt  time.Time // when no peer last waited to leave
	depositFails bool      // nobody gives the deposit, or the first snapshot
}

// New returns an archive that holds nothing.
func New(m *member.Member, chunkValues int, host Host) *Archive {
	return &Archive{member: m, host: host, chunkValues: chunkValues}
}

func (a *Archive) stage(index uint32) *stage {
	for int(index) >= len(a.stages) {
		a.stages = append(a.stages, &stage{aborted: map[uint64]bool{}, mislaid: map[uint64]bool{}})
	}
	return a.stages[index]
}

// Stages is how many the run has, or 0 until the conductor has said.
func (a *Archive) Stages() int {
	if i := slices.IndexFunc(a.stages, func(s *stage) bool { return s.advice == nil }); i >= 0 {
		return i
	}
	return len(a.stages)
}

// IsPipelined reports whether only states of one step make a model, once Stages is known.
func (a *Archive) IsPipelined() bool { return a.stages[0].advice.Pipelined }

// Advice is the last that was heeded, once Stages is known.
func (a *Archive) Advice(stage uint32) *pb.Advice { return a.stages[stage].advice.Advice }

func (a *Archive) layout(s *pb.Snapshot) vector.Layout {
	return vector.LayoutOfBytes(int64(s.SizeBytes), a.chunkValues, quantize.Bits(s.ResultBits))
}

// Hold takes a file, which has the given chunks, and serves it once it has all. Add or Drop must follow.
func (a *Archive) Hold(kind Kind, s *pb.Snapshot, file member.File, fingerprint vector.Fingerprint, chunks vector.Set) *Item {
	return &Item{Snapshot: s, Kind: kind, File: file, copy: a.member.AddCopy(s.Step, vector.Digest(s.Digest), file, a.layout(s), fingerprint, chunks)}
}

// Add counts on an item that would survive a loss of power.
func (a *Archive) Add(item *Item) {
	s := a.stage(item.Stage)
	if item.Kind == Snapshot {
		delete(s.mislaid, item.Step)
	}
	if s.items = append(s.items, item); item.Kind == Snapshot && !s.voids(item) {
		s.reached = max(s.reached, item.Step)
	}
}

// Drop removes an item that has not been added.
func (a *Archive) Drop(item *Item) { a.member.DropCopy(item.copy) }

// Reject is Drop for a snapshot that is not to be fetched again, unless it is offered anew.
func (a *Archive) Reject(item *Item) {
	a.Drop(item)
	a.target = nil
}

// Items lists all that the archive counts on. Scrub them, and Condemn any that is not what it should be.
func (a *Archive) Items() (items []*Item) {
	for _, s := range a.stages {
		items = append(items, s.items...)
	}
	return items
}

// Condemn sets a damaged item aside, as it may be the last copy. The archive then lacks it, and so fetches it or a newer one.
func (a *Archive) Condemn(damaged *Item) {
	if s := a.stages[damaged.Stage]; slices.Contains(s.items, damaged) {
		a.host.SetAside(damaged)
		a.Mislay(damaged.Kind, damaged.Snapshot)
		a.discard(s, func(item *Item) bool { return item == damaged })
	}
}

// Assess says what the archive still lacks, given the results that it has found damaged.
func (a *Archive) Assess(trouble *pb.DiskTrouble, damaged []*pb.Snapshot) {
	for index, s := range a.stages[:a.Stages()] {
		for _, result := range damaged {
			if int(result.Stage) == index && result.Step > s.newest().GetStep() && s.find(Result, result.Step) == nil && !s.rollbacks().Undid(result.Step) {
				trouble.LacksResult = result.Step
			}
		}
		backup := s.advice.BackedUp
		leadsThere := func(from *Item) bool {
			return from.Kind == Snapshot && !s.voids(from) && from.Step <= backup.FromStep && backup.ToStep <= s.span(from).ToStep
		}
		if trouble.DamagedFiles > 0 && backup != nil && !slices.ContainsFunc(s.items, leadsThere) && (!s.advice.MakesFirst || !leadsThere(&Item{Snapshot: &pb.Snapshot{}})) {
			trouble.LacksBackup = true
		}
	}
}

// Mislay notes a file that cannot be read. Nothing counts on it, but what is of use only beside it stays.
func (a *Archive) Mislay(kind Kind, unread *pb.Snapshot) {
	if kind == Snapshot {
		a.stage(unread.Stage).mislaid[unread.Step] = true
	}
}

// NoteFull says whether writes have lately failed. The archive then keeps nothing that it could only free by writing more.
func (a *Archive) NoteFull(full bool) {
	for _, s := range a.stages {
		s.full = full
	}
}

// Report says how far each stage's copy goes.
func (a *Archive) Report() *pb.ArchiveReport {
	report := &pb.ArchiveReport{}
	for _, item := range a.Items() {
		if item.copy.Result() == nil { // it failed its checksums when it was served
			a.Condemn(item)
		}
	}
	for index, s := range a.stages {
		standing := &pb.Standing{Stuck: s.stuck, PassedOver: s.patience.PassedOver, First: s.origin.GetFirst().GetSnapshot(), Mending: s.isMending()}
		for _, item := range s.items {
			if item.Kind == Deposit && s.leadsTo(item.Snapshot) {
				report.Deposits = append(report.Deposits, item.Snapshot)
			}
			if item.Kind != Snapshot {
				if item.Kind == Result && s.advice.GetAdvice().GetStalled() && len(standing.Results) < checkpoint.MostResultsTold {
					standing.Results = append(standing.Results, &pb.Position{Stage: item.Stage, Step: item.Step})
				}
				continue
			}
			shown := item.Snapshot
			if s.advice.GetAdvice().GetDispute().HasForgotten(shown) {
				shown = checkpoint.WithSketch(shown, &pb.Sketch{}) // so that the conductor doubts it too
			}
			if standing.Saved = append(standing.Saved, shown); !s.voids(item) {
				standing.Trainer, standing.Spans = &pb.Position{Stage: uint32(index), Step: s.reached}, append(standing.Spans, s.span(item))
			}
		}
		if s.startsBare() {
			standing.Trainer = &pb.Position{Stage: uint32(index), Step: s.reached}
		}
		if item := s.fetching[Snapshot]; item != nil {
			standing.Fetching, standing.FetchedBytes = item.Snapshot, uint64(item.copy.HeldBytes())
		} else if s.expelled != nil {
			standing.Fetching = s.expelled.forged // so that the savers keep that step, and theirs is offered
		}
		if s.depositFails {
			report.FailingDeposits = append(report.FailingDeposits, uint32(index))
		}
		report.Stages, report.Firm = append(report.Stages, standing), append(report.Firm, s.firmSpans(uint32(index))...)
	}
	if step, ok := a.exportStep(); ok {
		report.ExportStep, report.Doubt = &step, a.doubtOf(step)
	}
	return report
}

// Heed takes the conductor's advice, and removes what nobody needs any more.
func (a *Archive) Heed(now time.Time, all []*pb.ArchiveAdvice) {
	if slices.ContainsFunc(all, func(advice *pb.ArchiveAdvice) bool { return advice.Advice.GetGoal() == nil }) {
		return
	}
	for index, advice := range all {
		s := a.stage(uint32(index))
		if s.advice != nil && advice.Advice.Goal.Step < s.goal() {
			return // it has been overtaken
		}
		if s.advice == nil || advice.Advice.Goal.Step > s.goal() {
			s.beat(now)
		}
		if !advice.Awaited || !s.advice.GetAwaited() {
			s.unawaitedAt = now
		}
		was := s.newest()
		if s.advice = advice; s.newest() != was { // a tie has taken one replica's word back, or has ended
			s.reached = s.newest().GetStep()
		}
	}
	for _, s := range a.stages[:a.Stages()] {
		a.noteTies(s)
		a.review(s)
		a.prune(s)
	}
}

// review notes the snapshots for which a second key or replica has spoken, and those whose key has been revoked.
// It sets aside any that a better one replaces.
func (a *Archive) review(s *stage) {
	for _, item := range s.items {
		if item.Kind == Snapshot && !item.Disowned && slices.Contains(s.advice.Revoked, item.GivenBy) {
			item.Snapshot = proto.CloneOf(item.Snapshot)
			item.Disowned = true
			a.host.Vouch(item.File, item.Snapshot)
		}
		if item.Kind == Snapshot && !item.Opposed && slices.ContainsFunc(s.advice.Opposed, func(o *pb.Snapshot) bool { return checkpoint.Same(o, item.Snapshot) }) {
			item.Snapshot = proto.CloneOf(item.Snapshot)
			item.Opposed = true
			a.host.Vouch(item.File, item.Snapshot)
		}
	}
	for _, source := range slices.Concat(s.advice.Twice, s.advice.Advice.Sources) {
		known := source.GetSnapshot()
		for _, item := range s.items {
			if item.Kind == Snapshot && checkpoint.Same(item.Snapshot, known) && ((known.Twice && !item.Twice) || (known.Agreed && !item.Agreed)) {
				noted := checkpoint.Vouched(item.Snapshot, item.Agreed || known.Agreed)
				if known.Agreed && !item.Agreed {
					noted.WordStep = known.WordStep
				}
				noted.Twice, item.Snapshot = item.Twice || known.Twice, noted
				a.host.Vouch(item.File, noted)
				s.reached = max(s.reached, s.newest().GetStep())
			}
		}
	}
	for _, item := range slices.Clone(s.items) {
		if item.Kind == Snapshot && slices.ContainsFunc(s.items, func(other *Item) bool { return s.outdoes(other, item) }) {
			a.host.SetUndoneAside(item)
			a.remove(s, func(other *Item) bool { return other == item })
		}
	}
	// After a restore, a run may begin with other first weights.
	if old, first := s.find(Snapshot, 0), s.advice.First.GetSnapshot(); old != nil && first != nil && s.reached == 0 && !checkpoint.Same(old.Snapshot, first) {
		a.host.SetUndoneAside(old)
		a.remove(s, func(item *Item) bool { return item == old })
	}
}

// outdoes reports whether more speaks for one snapshot than for other bytes of the same step.
func (s *stage) outdoes(item, other *Item) bool {
	if other.Step == 0 && s.mayBeFirst(other.Snapshot) {
		return false // that is for the ledger to say
	}
	return item.Kind == Snapshot && item.Step == other.Step && !checkpoint.Same(item.Snapshot, other.Snapshot) && !s.voids(item) &&
		(s.voids(other) || (item.Twice && !other.Twice) || (checkpoint.IsDisowned(other.Snapshot) && !checkpoint.IsDisowned(item.Snapshot)))
}

// voids reports whether a tie has taken back the word on which a snapshot rests. It stays, but nothing counts on it.
func (s *stage) voids(item *Item) bool {
	dispute := s.advice.GetAdvice().GetDispute()
	return item.Kind == Snapshot && (dispute.Voids(item.Snapshot) || dispute.HasForgotten(item.Snapshot))
}

// noteTies records on each snapshot which tie has taken it back. Only that tie can give it back.
func (a *Archive) noteTies(s *stage) {
	dispute := s.advice.Advice.Dispute
	for _, item := range s.items {
		if tie := dispute.TieOver(item.Step); item.Kind == Snapshot && !item.Agreed && item.VoidedBy != tie && !dispute.HasForgotten(item.Snapshot) {
			item.Snapshot = proto.CloneOf(item.Snapshot)
			item.VoidedBy = tie
			a.host.Vouch(item.File, item.Snapshot)
		}
	}
}

// prune keeps the snapshots that are in use, make the newest model, or are the last for which two keys or two replicas
// have spoken, or the last from another key than the newest or the last agreed is. It keeps the results since the oldest in use.
func (a *Archive) prune(s *stage) {
	a.discard(s, func(item *Item) bool {
		undone := s.rollbacks().Undid(item.Step)
		if undone {
			a.host.SetUndoneAside(item)
		}
		return undone
	})
	if s.rollbacks().Undid(s.reached) {
		s.reached = s.newest().GetStep()
	}
	maps.DeleteFunc(s.mislaid, func(step uint64, _ bool) bool { return s.rollbacks().Undid(step) })
	exportStep, _ := a.exportStep()
	newest := s.newest()
	neededFrom, agreed, twice := newest.GetStep(), s.newestThat((*pb.Snapshot).GetAgreed), s.newestThat((*pb.Snapshot).GetTwice)
	isPinned, another := s.pinned(), []*pb.Snapshot{s.fallBack(newest), s.fallBack(agreed)}
	checkedFrom, isChecked := s.wayBack(newest)
	givenUpBefore, held := s.givenUpBefore(), len(s.items)
	if s.full { // the newer state that would end the way back has no room
		isChecked = isChecked && s.isNear(checkedFrom, s.goal(), newest.GetSizeBytes())
	}
	a.remove(s, func(item *Item) bool {
		if item.Kind != Snapshot || item.Step >= newest.GetStep() || (isChecked && checkedFrom == 0 && item.Step == 0) {
			return false
		}
		if !slices.ContainsFunc(s.advice.Advice.Spare, func(spare *pb.Snapshot) bool { return checkpoint.Same(spare, item.Snapshot) }) {
			if !s.isOnlyCommon(item) && item.Step >= givenUpBefore {
				neededFrom = min(neededFrom, item.Step)
			}
			return false
		}
		isKept := item.Snapshot == agreed || item.Snapshot == twice || slices.Contains(another, item.Snapshot) || isPinned(item.Step) || (item.Step > exportStep && a.mayMakeModel(item.Step))
		return !isKept && item.Step != exportStep && (a.target == nil || item.Step != a.target[0].Snapshot.Step)
	})
	if len(a.stages) > 1 && exportStep > 0 && exportStep+mostResults >= newest.GetStep() {
		neededFrom = min(neededFrom, exportStep) // a pipeline may roll back to any step since
	}
	if isChecked && givenUpBefore == 0 {
		neededFrom = min(neededFrom, checkedFrom)
	}
	left := a.remove(s, func(item *Item) bool { return item.Kind == Result && item.Step <= neededFrom && !isPinned(item.Step) })
	s.back.isFreed = s.back.isFreed || (givenUpBefore > 0 && left < held)
	a.remove(s, func(item *Item) bool { return item.Kind == Deposit && item.Step <= s.reached })
	for _, item := range slices.Clone(s.items) {
		if item.Kind == Unvouched && s.outlives(item) {
			a.remove(s, func(other *Item) bool { return other == item })
		}
	}
	maps.DeleteFunc(s.aborted, func(step uint64, _ bool) bool { return step <= neededFrom && !isPinned(step) })
}

// fallBack returns the last state up to one that does not rest on its giver's word. A later giver may only have gone on from that one's bytes.
func (s *stage) fallBack(from *pb.Snapshot) *pb.Snapshot {
	return s.newestThat(func(o *pb.Snapshot) bool {
		return from != nil && o.Step <= from.Step && (o.Twice || (o.GivenBy != from.GivenBy && !o.Disowned))
	})
}

// wayBack returns the step from which a state would be recomputed to check one replica's word, if that is near enough.
// The first weights count as agreed. Two replicas may have agreed for a while after the archive's last state of theirs.
func (s *stage) wayBack(to *pb.Snapshot) (from uint64, ok bool) {
	agreed := s.newestThat((*pb.Snapshot).GetAgreed)
	return agreed.GetStep(), (agreed != nil || s.advice.Advice.Sketched) && s.isNear(agreed.GetStep(), to.GetStep(), to.GetSizeBytes())
}

// isNear reports whether a state of some size is worth all the results between two steps.
func (s *stage) isNear(from, to, sizeBytes uint64) bool {
	return sizeBytes < checkpoint.LargeBytes && s.rollbacks().Results(from, to) <= checkpoint.RecomputedSteps+mostResults
}

// isOnlyCommon reports whether a snapshot stays just because stages that are no pipeline have no later step in common.
// Nobody goes on from it, so the results since are of no use.
func (s *stage) isOnlyCommon(item *Item) bool {
	newest := s.newest()
	previous := s.newestThat(func(o *pb.Snapshot) bool { return o.Step < newest.Step }) // which mends the newest
	return !s.advice.Pipelined && item.Step == s.advice.Common.GetSnapshot().GetStep() && item.Step < previous.GetStep() &&
		item.Step+checkpoint.RecomputedSteps < s.reached
}

// backups are the steps at which the last backup may end, and any that are being made.
// Most of those have failed, so on a full disk only the newest counts.
func (s *stage) backups() []*pb.Span {
	reserved := s.advice.BackingUp
	if s.full {
		reserved = reserved[max(len(reserved), 1)-1:]
	}
	if s.advice.BackedUp == nil {
		return reserved
	}
	return append(slices.Clip(reserved), s.advice.BackedUp)
}

// pinned tells the steps from whose items the run could go on if one of its backups were restored.
func (s *stage) pinned() func(step uint64) bool {
	var ways []*pb.Span
	for _, backup := range s.backups() {
		ways = append(ways, s.wayTo(backup))
	}
	return func(step uint64) bool {
		return slices.ContainsFunc(ways, func(way *pb.Span) bool { return way.FromStep <= step && step <= way.ToStep })
	}
}

// wayTo begins with the last snapshot up to a backup that is not in doubt, if there is one.
// A later tie may take one replica's word back, so it begins with the last agreed state instead, if that is near.
func (s *stage) wayTo(backup *pb.Span) *pb.Span {
	var start, doubted, sizeBytes uint64
	for _, item := range s.items {
		if item.Kind == Snapshot {
			sizeBytes = max(sizeBytes, item.SizeBytes)
		}
		switch {
		case item.Kind != Snapshot || item.Step > backup.GetFromStep():
		case s.voids(item) || checkpoint.IsDisowned(item.Snapshot):
			doubted = max(doubted, item.Step)
		default:
			start = max(start, item.Step)
		}
	}
	if start == 0 {
		for step := range s.mislaid {
			if step <= backup.GetFromStep() {
				start = max(start, step)
			}
		}
	}
	if s.find(Snapshot, 0) == nil {
		start = cmp.Or(start, doubted) // with neither, its state may be too old to trace until the backup is restored
	}
	for step := range s.mislaid { // which may be the firm one
		if s.advice.Advice.GetSketched() && step < start && backup.GetFromStep() <= step+firmSteps {
			start = step
		}
	}
	agreed := s.newestThat(func(o *pb.Snapshot) bool { return o.Agreed && o.Step <= backup.GetFromStep() }).GetStep()
	if s.advice.Advice.GetSketched() && s.isNear(agreed, backup.GetFromStep(), sizeBytes) {
		start = min(start, agreed)
	}
	firm := s.newestThat(func(o *pb.Snapshot) bool { return isFirm(o) && o.Step <= backup.GetFromStep() })
	if s.advice.Advice.GetSketched() && (firm != nil || s.advice.MakesFirst) && backup.GetFromStep() <= firm.GetStep()+firmSteps {
		start = min(start, firm.GetStep())
	}
	return &pb.Span{FromStep: start, ToStep: backup.GetToStep()}
}

// mayMakeModel reports whether every stage would have a snapshot of a step, if those that are mislaid came back.
func (a *Archive) mayMakeModel(step uint64) bool {
	return !slices.ContainsFunc(a.stages[:a.Stages()], func(s *stage) bool { return s.find(Snapshot, step) == nil && !s.mislaid[step] })
}

// discard removes items on which the copy may have counted, so that how far it goes must be found out again.
func (a *Archive) discard(s *stage, doomed func(*Item) bool) {
	if before := len(s.items); a.remove(s, doomed) < before {
		s.reached = s.newest().GetStep()
	}
}

// remove returns how many items are left.
func (a *Archive) remove(s *stage, doomed func(*Item) bool) int {
	s.items = slices.DeleteFunc(s.items, func(item *Item) bool {
		if !doomed(item) {
			return false
		}
		a.Drop(item)
		return true
	})
	return len(s.items)
}

// exportStep is the newest step of which every stage has a snapshot. First weights are no model.
func (a *Archive) exportStep() (step uint64, ok bool) {
	if a.Stages() == 0 {
		return 0, false
	}
	for _, item := range a.stages[0].items {
		lacks := func(s *stage) bool { return s.find(Snapshot, item.Step) == nil }
		if item.Step > step && !slices.ContainsFunc(a.stages[:a.Stages()], lacks) {
			step, ok = item.Step, true
		}
	}
	return step, ok
}

// doubtOf is nil if an export would take the newest model.
func (a *Archive) doubtOf(newest uint64) *pb.ExportDoubt {
	doubt := &pb.ExportDoubt{}
	for _, item := range a.stages[0].items {
		lacks := func(s *stage) bool {
			return s.newestThat(func(o *pb.Snapshot) bool {
				return o.Step == item.Step && !checkpoint.IsDisowned(o) && (o.Agreed || !o.Opposed)
			}) == nil
		}
		if item.Kind == Snapshot && item.Step > doubt.GetSoundStep() && !slices.ContainsFunc(a.stages[:a.Stages()], lacks) {
			doubt.SoundStep = new(item.Step)
		}
	}
	if doubt.GetSoundStep() == newest {
		return nil
	}
	return doubt
}

// span says which states a snapshot leads to.
func (s *stage) span(from *Item) *pb.Span {
	rollbacks := checkpoint.Rollbacks(s.advice.GetAdvice().GetRollbacks())
	return rollbacks.Span(from.Snapshot, func(step uint64) bool { return s.aborted[step] || s.find(Result, step) != nil })
}

func (s *stage) goal() uint64 { return s.advice.Advice.Goal.Step }

func (s *stage) rollbacks() checkpoint.Rollbacks { return s.advice.Advice.Rollbacks }

func (s *stage) find(kind Kind, step uint64) *Item {
	if i := slices.IndexFunc(s.items, func(item *Item) bool { return item.Kind == kind && item.Step == step && !s.voids(item) }); i >= 0 {
		return s.items[i]
	}
	return nil
}

// newest is nil if the stage has no snapshot to count on.
func (s *stage) newest() *pb.Snapshot { return s.newestThat(checkpoint.IsVouched) }

func (s *stage) newestThat(fits func(*pb.Snapshot) bool) (newest *pb.Snapshot) {
	for _, item := range s.items {
		if item.Kind == Snapshot && item.Step >= newest.GetStep() && !s.voids(item) && fits(item.Snapshot) {
			newest = item.Snapshot
		}
	}
	return newest
}

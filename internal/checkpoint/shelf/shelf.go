// Package shelf is what one disk has of a stage: files of its state, and the results that lead on from them. It fetches,
// serves and deletes them as the conductor's advice says. It does no I/O of its own and reads no clock.
//
// A volunteer has one shelf, which follows it from stage to stage. An archive has one for each stage.
package shelf

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

// A Host is the peer that a shelf is part of.
type Host interface {
	// NewState and NewResult return an empty file to fetch into.
	NewState(*pb.Snapshot) (member.File, error)
	NewResult(*pb.Snapshot, *pb.Receipt) (member.File, error)
	// CanReach reports whether there is a connection to a peer, or an address to dial.
	CanReach(id uint64) bool
	// Keeps reports whether a whole item must stay, though the run no longer needs it.
	Keeps(*Item) bool
	// SetUndoneAside moves the file of a step that was given up to where it stays, even when it is then removed.
	SetUndoneAside(*Item)
}

// An Item is a state or a result in a file, whole or half fetched.
type Item struct {
	*pb.Snapshot
	File member.File
	// Save is set if this peer's trainer has computed these bytes.
	Save *pb.Save
	// Named is set once a checkpoint has named them in this life.
	Named *pb.Named

	copy     *member.Copy
	dropped  bool
	sealed   bool
	disowned bool
	// As they were when it was last wanted.
	wantedAt  time.Time
	heldBytes int64
	stalled   time.Duration
}

// Result is the item's vector, or nil while that is not whole.
func (i *Item) Result() *member.Result { return i.copy.Result() }

// IsDropped reports whether the shelf has let the item go.
func (i *Item) IsDropped() bool { return i.dropped }

// IsResult tells a step's result from a state.
func (i *Item) IsResult() bool { return i.copy.IsReplayed }

// HeldBytes is about how much of the item is here.
func (i *Item) HeldBytes() int64 { return i.copy.HeldBytes() }

func (i *Item) isKept() bool { return i.sealed && i.Result() != nil }

// isWrong is true of a save that is no copy of its step at all.
func (i *Item) isWrong() bool { return i.disowned && i.Save == nil && i.Named == nil }

// A place is a stage after a step.
type place struct {
	stage uint32
	step  uint64
}

func placeOf(s *pb.Snapshot) place { return place{s.Stage, s.Step} }

func byPlace(a, b place) int {
	return cmp.Or(cmp.Compare(a.step, b.step), cmp.Compare(a.stage, b.stage))
}

// A Shelf is not safe for concurrent use, nor for use beside its member.
type Shelf struct {
	// Yields says that a commit waits for this link, so large states, and results that a held checkpoint covers, are not fetched meanwhile.
	Yields bool

	member      *member.Member
	host        Host
	chunkValues int
	advice      *pb.Advice

	states   []*Item
	results  map[place]*Item
	receipts map[place]*pb.Receipt
	failedAt map[obstacle]time.Time
	prunedAt map[place]time.Time // when the ledger last said that it no longer keeps a receipt

	pinnedAfter uint64
	pinned      []*Item
	back        wayBack
	reading     bool
	hurriedAt   time.Time // when a trainer last waited for a state
	fullUntil   time.Time
	readsAt     time.Time // no other Read is due before
	chores      Chores
}

// New returns an empty shelf.
func New(m *member.Member, chunkValues int, host Host) *Shelf {
	return &Shelf{
		member: m, host: host, chunkValues: chunkValues, pinnedAfter: math.MaxUint64,
		results: map[place]*Item{}, receipts: map[place]*pb.Receipt{}, failedAt: map[obstacle]time.Time{}, prunedAt: map[place]time.Time{},
	}
}

// Advice is the last that was heeded, or nil.
func (s *Shelf) Advice() *pb.Advice { return s.advice }

// Heed takes advice that has a goal. It must come before the member follows the same order's schedule.
func (s *Shelf) Heed(advice *pb.Advice) {
	s.advice = advice
	s.Pin(s.pinnedAfter, s.pinned...)
	s.label()
}

// NoteReading says whether the files of an earlier life are still being read. Meanwhile nothing counts as lost.
func (s *Shelf) NoteReading(reading bool) {
	s.reading = reading
	s.member.NoteReading(reading)
}

// NoteFull says that the disk has just refused a file.
func (s *Shelf) NoteFull(now time.Time) { s.fullUntil = now.Add(fullFor) }

// Pin keeps some files, and the results after a step, until the next call.
func (s *Shelf) Pin(after uint64, files ...*Item) {
	s.pinnedAfter, s.pinned = after, files
	s.member.KeepAfter(s.keepAfter())
	if s.advice.GetLarge() && !s.advice.Custodian {
		s.member.KeepUnsyncedAfter(after)
	}
}

func (s *Shelf) keepAfter() uint64 {
	return min(s.advice.GetSafeStep(), s.wayBackAfter(), s.pinnedAfter)
}

func (s *Shelf) layout(of *pb.Snapshot) vector.Layout {
	return allreduce.LayoutOfFile(of, s.chunkValues)
}

// Hold takes a state's file, which has the given chunks. Add, Resume or Drop must follow.
func (s *Shelf) Hold(of *pb.Snapshot, file member.File, fingerprint vector.Fingerprint, chunks vector.Set) *Item {
	item := s.hold(of, file, s.layout(of), fingerprint, chunks)
	item.copy.Index()
	return item
}

func (s *Shelf) hold(of *pb.Snapshot, file member.File, layout vector.Layout, fingerprint vector.Fingerprint, chunks vector.Set) *Item {
	c := s.member.AddCopy(of.Step, vector.Digest(of.Digest), file, layout, fingerprint, chunks)
	c.IsPrivate = true
	return &Item{Snapshot: of, File: file, copy: c}
}

// Add shelves a whole state that would survive a loss of power. The save is nil unless this peer's trainer has computed it.
// Of two saves of one step, the first stands.
func (s *Shelf) Add(added *Item, save *pb.Save) {
	if s.Saved(added.Stage, added.Step) == nil || added.Step == 0 {
		added.Save = save
	}
	added.sealed = true
	added.copy.EndSync(true)
	switch twin := s.find(added.Snapshot); {
	case twin == nil:
	case twin.isKept() && !twin.isWrong():
		twin.Save = cmp.Or(twin.Save, added.Save)
		s.Drop(added)
		return
	default:
		s.Drop(twin)
	}
	s.states = append(s.states, added)
	s.label()
}

// Resume shelves a state that an earlier life left unsealed. Its fetch goes on if it is wanted again.
func (s *Shelf) Resume(begun *Item) {
	if s.find(begun.Snapshot) != nil {
		s.Drop(begun)
		return
	}
	s.states = append(s.states, begun)
	s.label()
}

// AddResult shelves a result that the host has by other means, whole and synced. It replaces any other of its step.
func (s *Shelf) AddResult(of *pb.Snapshot, file member.File, fingerprint vector.Fingerprint, chunks vector.Set) *Item {
	item := s.shelveResult(s.hold(of, file, s.layout(of), fingerprint, chunks))
	item.sealed = true
	item.copy.EndSync(true)
	return item
}

func (s *Shelf) shelveResult(item *Item) *Item {
	if other := s.results[placeOf(item.Snapshot)]; other != nil {
		s.Drop(other)
	}
	item.copy.IsReplayed, item.copy.IsPrivate = true, false
	s.results[placeOf(item.Snapshot)] = item
	return item
}

// Drop removes an item and its file.
func (s *Shelf) Drop(item *Item) {
	s.states = slices.DeleteFunc(s.states, func(other *Item) bool { return other == item })
	if at := placeOf(item.Snapshot); s.results[at] == item {
		delete(s.results, at)
	}
	s.member.DropCopy(item.copy)
	item.dropped = true
}

// Discard takes a save that is not to count as one. It stays if it is this disk's only copy of a checkpoint's bytes.
func (s *Shelf) Discard(save *Item) {
	if save.Result() != nil && slices.ContainsFunc(s.named(), func(n *pb.Named) bool { return checkpoint.Same(n.GetSource().GetSnapshot(), save.Snapshot) }) {
		s.Add(save, nil)
	} else {
		s.Drop(save)
	}
}

// Disown forgets that the trainer has computed its stage's states, as it goes back to a checkpoint's file of a step,
// so those that nothing names go. The fault may be older than that step, so only bytes that anybody may load stay its own.
func (s *Shelf) Disown(step uint64, file *Item) {
	for _, item := range s.Saves() {
		if item == file || item.Step == 0 || item.Step <= step && item.Named.GetSettled() {
			continue
		}
		item.Save, item.disowned = nil, true
	}
}

func (s *Shelf) find(wanted *pb.Snapshot) *Item {
	return first(s.states, func(i *Item) bool { return checkpoint.Same(i.Snapshot, wanted) })
}

func first(items []*Item, fits func(*Item) bool) *Item {
	if i := slices.IndexFunc(items, fits); i >= 0 {
		return items[i]
	}
	return nil
}

func (s *Shelf) statesThat(fit func(*Item) bool) []*Item {
	return slices.DeleteFunc(slices.Clone(s.states), func(i *Item) bool { return !fit(i) })
}

// State returns a state that is whole and synced, or nil.
func (s *Shelf) State(wanted *pb.Snapshot) *Item {
	return first(s.states, func(i *Item) bool { return i.isKept() && checkpoint.Same(i.Snapshot, wanted) })
}

// Saved returns the trainer's own save of a step, or nil.
func (s *Shelf) Saved(stage uint32, step uint64) *Item {
	return first(s.states, func(i *Item) bool { return i.Save != nil && i.isKept() && placeOf(i.Snapshot) == place{stage, step} })
}

// Saves lists the trainer's own saves of the stage's present history.
func (s *Shelf) Saves() []*Item {
	return s.statesThat(func(i *Item) bool { return i.Save != nil && i.isKept() && s.isPresent(i) })
}

// FormerSaves lists those of the stages that the peer has been moved from.
func (s *Shelf) FormerSaves() []*Item {
	return s.statesThat(func(i *Item) bool { return i.Save != nil && i.isKept() && i.Step > 0 && !s.isOfStage(i) })
}

// States lists all states, whole or not.
func (s *Shelf) States() []*Item { return slices.Clone(s.states) }

// Results lists the results that the shelf has fetched or been given, whole or not, in order of step.
func (s *Shelf) Results() (items []*Item) {
	for _, at := range slices.SortedFunc(maps.Keys(s.results), byPlace) {
		items = append(items, s.results[at])
	}
	return items
}

// Rollbacks are those of the goal's stage.
func (s *Shelf) Rollbacks() checkpoint.Rollbacks { return s.advice.GetRollbacks() }

func (s *Shelf) isOfStage(i *Item) bool { return s.advice == nil || i.Stage == s.advice.Goal.Stage }

func (s *Shelf) isPresent(i *Item) bool { return s.isOfStage(i) && !s.Rollbacks().Undid(i.Step) }

// Report says what the disk has.
func (s *Shelf) Report(now time.Time, standing *pb.Standing) {
	standing.Full = now.Before(s.fullUntil)
	s.back.report(standing)
	if s.advice.GetCustodian() {
		standing.Lacking = !s.FailedAt(s.NewestStep(), s.advice.Goal.Step, false).IsZero()
	}
	var wantedAt time.Time
	for _, item := range s.states {
		switch {
		case item.isKept() && s.isOffered(item):
			standing.Saved = append(standing.Saved, item.Snapshot)
		case !item.sealed && !item.wantedAt.Before(wantedAt):
			wantedAt, standing.Fetching, standing.FetchedBytes = item.wantedAt, item.Snapshot, uint64(item.HeldBytes())
		}
	}
	for _, item := range s.heldCheckpoints() {
		standing.Spans = append(standing.Spans, s.Span(item.Step, math.MaxUint64))
	}
	if s.advice.GetHeldBack() != nil {
		standing.HeldBack = s.Span(s.custodyFrom(), s.Floor())
	}
}

// Synced lists the results on this disk, the newest first.
func (s *Shelf) Synced() []*pb.Standing_Result {
	all := s.member.Synced()
	for _, item := range s.Results() {
		if r := item.Result(); r != nil && r.OnDisk {
			all = append(all, &pb.Standing_Result{Step: item.Step, ShortDigest: vector.Digest(item.Digest).Short()})
		}
	}
	slices.SortStableFunc(all, func(a, b *pb.Standing_Result) int { return cmp.Compare(b.Step, a.Step) })
	return all
}

func (s *Shelf) heldCheckpoints() []*Item {
	return s.statesThat(func(i *Item) bool { return i.Named != nil && i.isKept() && s.isPresent(i) })
}

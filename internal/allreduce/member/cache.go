package member

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

const (
	// Every peer keeps the last few results.
	recentSteps = 2
	// A keeper keeps those that it put on disk for longer, so that a peer which was away can catch up: the 64 that
	// are promised, and half as many again, since the run goes on while they are fetched.
	keptSteps       = 96
	keptBudgetBytes = 2 << 30
	// A member that was counted, and may lack the result, needs that and all later ones if its trainer has no state.
	// They are kept for this long, within the same budget. Each is an open file.
	owedSteps = 1000
	// So many of the newest that are owed stay whatever their age. Not all can, as the dead look like the absent.
	mostOwed = 8
)

// A cache is the results of past attempts and steps: the ones held, served and fetched.
type cache struct {
	member   *Member
	results  []*Result
	outcomes map[uint64]*Outcome
	wanted   map[uint64][]*request // by the peer that asked
	owed     map[uint64]uint64     // by such a member: the first step that it may lack
	passed   map[uint64]uint64     // by any trainer of the last receipts: a step whose result it is known to have had

	sharing       sharing
	copies        []*Copy
	inflow        inflow
	trickle       trickle
	keepAfter     uint64 // the results of later steps stay, however old
	unsyncedAfter uint64 // but only if they are synced, or later than this too
	keepsRestored bool
	decodesLate   bool
	budgetBytes   int64    // for the results that are kept for others
	owedBytes     int64    // for the newest that are owed, or 0 for no bound
	followed      []uint64 // the last few steps that the member was in
	lent          *Result  // the last that a trainer was given, while it may have yet to open it
	lentAt        time.Time
}

// An Outcome is a decided step.
type Outcome struct {
	Receipt *pb.Receipt
	result  *Result
	fetch   *fetch
}

// Result is the committed average, or nil while it is not here.
func (o *Outcome) Result() *Result {
	if r := o.result; r != nil && r.matches(o.Receipt) {
		return r
	}
	return nil
}

// retire takes a result that no attempt works on any more. A whole one may have been reported, and so
// may be committed yet; a partial one is worth keeping only if its attempt was the step's last.
func (a *cache) retire(r *Result, last bool) {
	switch {
	case r == nil:
	case last:
		a.results = append(a.results, r)
	case r.whole() || r.isSpoilt():
		r.dropDecoding()
		a.results = append(a.results, r)
	default:
		r.discard()
	}
}

// Restore adds a result from an earlier life. Nothing vouches for it but its digest.
func (m *Member) Restore(step uint64, file File, layout vector.Layout, fingerprint vector.Fingerprint) {
	r := &Result{File: file, OnDisk: true, restored: true, source: source{layout: layout, reader: file, fingerprint: fingerprint}, step: step, digest: fingerprint.Digest()}
	for chunk := range layout.Chunks() {
		r.have.Add(chunk)
	}
	m.cache.results = append(m.cache.results, r)
	if o := m.cache.outcomes[step]; o != nil && o.Result() == nil && r.matches(o.Receipt) {
		o.result = r
	}
}

// Decide tells the member a step's stored receipt.
func (m *Member) Decide(receipt *pb.Receipt) {
	a := &m.cache
	if a.outcomes[receipt.Step] != nil {
		return
	}
	if s := m.open(); s != nil && s.Step == receipt.Step {
		s.end()
	}
	outcome := &Outcome{Receipt: receipt}
	a.outcomes[receipt.Step] = outcome
	a.noteOwed(receipt)
	a.notePassed(receipt)
	for _, r := range a.results {
		if r.step == receipt.Step && (r.matches(receipt) || (outcome.result == nil && !r.whole() && r.tag == receipt.Tag)) {
			outcome.result = r
		}
	}
	// One from an earlier life waits to be pruned: it may be the copy that was synced, and have been damaged or misread.
	a.remove(func(r *Result) bool {
		return r.step == receipt.Step && r != outcome.result && !r.restored && !bytes.Equal(r.digest[:], receipt.Digest)
	})
}

// Recall takes a receipt of an earlier life, to learn who is still owed a result.
func (m *Member) Recall(receipt *pb.Receipt) { m.cache.noteOwed(receipt) }

func (a *cache) noteOwed(receipt *pb.Receipt) {
	for _, member := range receipt.Members {
		switch id := member.GetId(); {
		case receipt.Step < a.owed[id]:
		case member.GetUnasked() && !receipt.Stateful:
			a.owed[id] = cmp.Or(a.owed[id], receipt.Step)
		case member.GetUnconfirmed() && !receipt.Stateful:
			a.owed[id] = receipt.Step
		default:
			delete(a.owed, id)
		}
	}
}

func (a *cache) notePassed(receipt *pb.Receipt) {
	if a.passed == nil {
		a.passed = map[uint64]uint64{}
	}
	oldest := receipt.Step - min(receipt.Step, keptSteps)
	maps.DeleteFunc(a.passed, func(_, step uint64) bool { return step < oldest })
	for _, drop := range receipt.Dropped {
		a.passed[drop.GetId()] = max(a.passed[drop.GetId()], oldest)
	}
	for _, member := range receipt.Members {
		step := receipt.Step
		if member.GetUnasked() {
			step = oldest
		} else if member.GetUnconfirmed() {
			step--
		}
		a.passed[member.GetId()] = max(a.passed[member.GetId()], step)
	}
	if int(receipt.Totals().Members) > len(receipt.Members) {
		a.passed[0] = oldest // for those that an excerpt leaves out
	}
}

// spareUpTo is the last step whose result a full disk may give up. Without a state, only a trainer that has yet to come could miss it.
func (a *cache) spareUpTo() uint64 {
	if a.keepAfter != math.MaxUint64 {
		return a.keepAfter
	}
	if len(a.passed) == 0 || slices.ContainsFunc(a.results, func(r *Result) bool { return r.restored }) { // an earlier life may have known others
		return 0
	}
	return slices.Min(slices.Collect(maps.Values(a.passed)))
}

// ForgetOwed gives up the results that are kept only for members that are away, as the disk is short of room.
func (m *Member) ForgetOwed() { clear(m.cache.owed) }

// stepsToKeep is how far back from a step a keeper's results should reach.
func (a *cache) stepsToKeep(now uint64) uint64 {
	steps := uint64(keptSteps)
	for _, step := range a.owed {
		if age := now - min(now, step); age <= owedSteps {
			steps = max(steps, age)
		}
	}
	return steps
}

// Outcome returns what the member knows of a decided step, or nil.
func (m *Member) Outcome(step uint64) *Outcome { return m.cache.outcomes[step] }

// Find returns the whole result or copy that has a step and a digest, or nil.
func (m *Member) Find(step uint64, digest []byte) *Result {
	return m.cache.find(func(r *Result) bool { return r.step == step && r.whole() && bytes.Equal(r.digest[:], digest) })
}

// FindOwn is Find without the copies.
func (m *Member) FindOwn(step uint64, digest []byte) *Result {
	for _, r := range slices.Backward(m.cache.results) {
		if r.step == step && r.whole() && bytes.Equal(r.digest[:], digest) {
			return r
		}
	}
	return nil
}

// Synced lists the results of its own steps, in this life or an earlier one, that are on its disk.
func (m *Member) Synced() (all []*pb.Standing_Result) {
	for _, r := range m.cache.results {
		if r.OnDisk {
			all = append(all, &pb.Standing_Result{Step: r.step, ShortDigest: r.digest.Short()})
		}
	}
	return all
}

// Has is Find for the name that a vector, or an index, has on the wire.
func (m *Member) Has(step, name uint64) bool {
	named := func(r *Result) bool { return r.step == step && r.whole() && r.digest.Short() == name }
	return m.cache.find(named) != nil || slices.ContainsFunc(m.cache.copies, func(c *Copy) bool { return c.index != nil && named(c.index.result) })
}

func (a *cache) find(wanted func(*Result) bool) *Result {
	if i := slices.IndexFunc(a.results, wanted); i >= 0 {
		return a.results[i]
	}
	for _, c := range a.copies {
		if !c.IsPrivate && wanted(c.result) {
			return c.result
		}
	}
	return nil
}

// KeepAfter has the member keep the results of all later steps, however old: a stage's state depends on them.
func (m *Member) KeepAfter(step uint64) { m.cache.keepAfter, m.cache.unsyncedAfter = step, 0 }

// KeepUnsyncedAfter narrows the last KeepAfter for the results that were never put on disk, on which nobody counts.
func (m *Member) KeepUnsyncedAfter(step uint64) { m.cache.unsyncedAfter = step }

// KeepRestored says whether the results of an earlier life all stay, as it is not known yet whether a state depends on them.
func (m *Member) KeepRestored(all bool) { m.cache.keepsRestored = all }

// DecodeLate says whether the trainer has its results decoded into a file of its own, so that no Decoding is of use.
func (m *Member) DecodeLate(late bool) { m.cache.decodesLate = late }

// KeepWithin has the member keep fewer old results for others, if they would take more than this.
func (m *Member) KeepWithin(budgetBytes int64) {
	m.cache.budgetBytes, m.cache.owedBytes = min(budgetBytes, keptBudgetBytes), max(1, budgetBytes/2)
}

// Lend keeps a result that a trainer is about to be given. A peer that wakes up goes through many steps in a moment.
func (m *Member) Lend(now time.Time, r *Result) { m.cache.lent, m.cache.lentAt = r, now }

const lentFor = 10 * time.Second

// prune bounds the cache. A result that is being fetched, or was lately, stays. So do those of the member's
// own last steps: after a move to a stage that is ahead they look old, but its trainer has yet to read them.
func (a *cache) prune() {
	now := a.member.step.Step
	if !slices.Contains(a.followed, now) {
		a.followed = append(a.followed[max(0, len(a.followed)-recentSteps):], now)
	}
	owed := slices.Compact(slices.Sorted(maps.Values(a.owed)))
	fit := cmp.Or(a.owedBytes, math.MaxInt64) / max(1, a.member.step.Layout.Plain().Bytes())
	owed = owed[max(0, len(owed)-int(min(mostOwed, fit))):]
	maps.DeleteFunc(a.owed, func(_, step uint64) bool { return step+owedSteps < now && !slices.Contains(owed, step) })
	asKeeper := int64(a.stepsToKeep(now))
	a.remove(func(r *Result) bool {
		if r.step+1 < now {
			r.dropDecoding() // no trainer has come for it
		}
		if a.isPinned(r) {
			return false
		}
		if r.OnDisk || r.wasOnDisk {
			return !slices.Contains(owed, r.step) && !a.keeps(r.step, max(recentSteps, min(asKeeper, a.budgetBytes/r.layout.Bytes())))
		}
		return !a.keeps(r.step, recentSteps) || r.step <= a.unsyncedAfter && !r.syncing && !a.isRecent(r.step, recentSteps)
	})
	maps.DeleteFunc(a.outcomes, func(step uint64, o *Outcome) bool { return o.result == nil && !a.keeps(step, recentSteps) })
}

// keeps reports whether a step is among the last so many, or its result must stay however old it is.
func (a *cache) keeps(step uint64, steps int64) bool {
	return step > a.keepAfter || a.isRecent(step, steps)
}

func (a *cache) isRecent(step uint64, steps int64) bool {
	now, o := a.member.step.Step, a.outcomes[step]
	return step+uint64(steps) >= now || slices.Contains(a.followed, step) ||
		(o != nil && o.fetch != nil && o.fetch.wantedInStep+recentSteps >= now)
}

func (a *cache) isPinned(r *Result) bool { return r == a.lent || (r.restored && a.keepsRestored) }

// A disk should have room for so many more vectors and states: for a round, and for the next saves.
const roomVectors, roomStates = 16, 2

// RoomBytes is what should stay free on the disk.
func (m *Member) RoomBytes() int64 {
	if m.step == nil {
		return 0
	}
	return roomVectors*m.step.Layout.Plain().Bytes() + roomStates*m.cache.largestCopyBytes()
}

// MakeRoom gives up the oldest two results that a safe state contains, or that every trainer has had, if the disk is short of room.
func (m *Member) MakeRoom(freeBytes uint64) {
	a := &m.cache
	if m.step == nil {
		return
	}
	upTo := a.spareUpTo()
	spare := slices.DeleteFunc(slices.Clone(a.results), func(r *Result) bool { return a.isPinned(r) || r.step > upTo || a.isRecent(r.step, recentSteps) })
	var spareBytes int64
	for _, r := range spare {
		spareBytes += r.layout.Bytes()
	}
	roomBytes := roomVectors * m.step.Layout.Plain().Bytes()
	// Light ones go only if a state can then fit, as a joiner needs those that follow the one that it fetches.
	if stateBytes := a.largestCopyBytes(); spareBytes > stateBytes/2 {
		roomBytes += roomStates * stateBytes
	} else if freeBytes >= uint64(stateBytes-spareBytes) {
		roomBytes += stateBytes
	}
	if freeBytes < uint64(roomBytes) {
		slices.SortFunc(spare, func(a, b *Result) int { return cmp.Compare(a.step, b.step) })
		a.remove(func(r *Result) bool { return slices.Contains(spare[:min(2, len(spare))], r) })
	}
}

func (a *cache) largestCopyBytes() (most int64) {
	for _, c := range a.copies {
		if c.result.whole() { // until then its size is a claim
			most = max(most, c.result.layout.Bytes())
		}
	}
	return most
}

func (a *cache) remove(doomed func(*Result) bool) {
	a.results = slices.DeleteFunc(a.results, func(r *Result) bool {
		if !doomed(r) {
			return false
		}
		if o := a.outcomes[r.step]; o != nil && o.result == r {
			o.result = nil
		}
		if !slices.ContainsFunc(a.copies, func(c *Copy) bool { return c.result == r }) {
			r.discard()
		}
		return true
	})
}

func (a *cache) receive(now time.Time, from uint64, f wire.Frame) {
	if vector.Checksum(f.Payload) != f.Checksum {
		return
	}
	if f.Kind == wire.Want {
		a.takeRequest(now, from, f)
		return
	}
	from, fetching := cmp.Or(f.From, from), a.fetching(f.Step, f.Name)
	if f.Kind == wire.Kept {
		a.trickle.note(now, from, f.Step, slices.ContainsFunc(fetching, func(o *Outcome) bool { return o.result != nil && !o.result.have.Has(int(f.Chunk)) }))
	}
	for _, o := range fetching {
		a.takeAnswer(now, o, from, f)
	}
}

func (a *cache) tick(now time.Time) {
	if now.Sub(a.lentAt) > lentFor {
		a.lent = nil
	}
	maps.DeleteFunc(a.wanted, func(_ uint64, requests []*request) bool {
		return now.Sub(requests[len(requests)-1].madeAt) > requestLease
	})
	for _, step := range slices.Sorted(maps.Keys(a.outcomes)) {
		if o := a.outcomes[step]; o.fetch != nil && o.Result() == nil {
			a.ask(now, o)
		}
	}
}

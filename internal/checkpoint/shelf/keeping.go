package shelf

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// mostUnnamed is how many states stay that no checkpoint names.
	mostUnnamed = 2
	// A fetch that nobody has wanted for idleAfter is stopped, and a file that nobody has asked for in servedFor may go.
	idleAfter, servedFor = time.Second, 5 * time.Second
	fullFor              = 10 * time.Second
	// What could not be had is tried again after this long, even if there is another way.
	forgivenAfter = 10 * time.Minute
)

// Chores are what a shelf needs its host to do.
type Chores struct {
	// Asked are the peers to connect to. Then post the member's letters.
	Asked []uint64
	// Read is nil, or the receipts to read from the ledger, all at once. Then call Learn.
	Read *Read
	// Seal has items that have arrived whole. Sync each, and call Sealed.
	Seal []*Item
	// Sync has results of the member's own steps. Sync each, and call its EndSync.
	Sync []*member.Result
}

// Tick does what the advice asks of this disk, and returns the chores of that and of all fetches since the last call.
// Call it a few times a second, and whenever a fetch may have ended.
func (s *Shelf) Tick(now time.Time) Chores {
	maps.DeleteFunc(s.failedAt, func(_ obstacle, at time.Time) bool { return now.Sub(at) > forgivenAfter })
	if s.advice != nil && !s.reading {
		s.stock(now)
		s.sweep(now)
	}
	for _, item := range slices.Concat(s.states, s.Results()) {
		switch r := item.Result(); {
		case r != nil && r.BeginSync():
			s.chores.Seal = append(s.chores.Seal, item)
		case r == nil && item.sealed && !item.IsResult():
			s.Drop(item) // a read has failed, so its host reads the file anew
		case r == nil && now.Sub(item.wantedAt) > idleAfter:
			s.member.StopFetching(item.copy)
		}
	}
	chores := s.chores
	s.chores = Chores{}
	return chores
}

// Sealed takes whether an item has been synced. A result is of use to the trainer even if not.
func (s *Shelf) Sealed(now time.Time, item *Item, ok bool) {
	if item.copy.EndSync(ok); ok || item.dropped { // which has closed its file
		item.sealed = true
		return
	}
	if s.NoteFull(now); !item.IsResult() {
		s.Drop(item)
	}
}

// sources lists the files that the advice names for this disk, the most urgent first.
func (s *Shelf) sources(withCheckpoints bool) []*pb.Source {
	sources := []*pb.Source{s.advice.GetAppointment().GetCheck(), s.advice.GetTake()}
	for _, named := range slices.Backward(s.advice.GetCheckpoints()) {
		if withCheckpoints {
			sources = append(sources, named.Source)
		}
	}
	return slices.DeleteFunc(sources, func(source *pb.Source) bool { return source.GetSnapshot() == nil })
}

// Holders lists all peers that the advice names, with their addresses.
func (s *Shelf) Holders() []*pb.Source_Holder {
	holders := slices.Clone(s.advice.GetCustodians())
	for _, source := range s.sources(true) {
		holders = append(holders, source.Holders...)
	}
	return holders
}

func (s *Shelf) isListed(item *Item) bool {
	return slices.ContainsFunc(s.sources(true), func(source *pb.Source) bool { return checkpoint.Same(source.Snapshot, item.Snapshot) })
}

// isOffered reports whether a state is there for anybody who is sent to it. Only the conductor can tell
// whether first weights are named, or a state of another stage.
func (s *Shelf) isOffered(item *Item) bool {
	return item.Save == nil || item.Named != nil || item.Step == 0 || !s.isOfStage(item) || s.isListed(item)
}

func (s *Shelf) isAppointed(item *Item) bool {
	return item.Save != nil && s.isOfStage(item) && item.Step == s.advice.GetAppointment().GetStep()
}

// label notes what the advice says of each state.
func (s *Shelf) label() {
	for _, named := range s.advice.GetCheckpoints() {
		if item := s.find(named.GetSource().GetSnapshot()); item != nil {
			item.Named = named
		}
	}
	for _, item := range s.states {
		item.copy.IsPrivate = !s.isOffered(item) && !s.isAppointed(item)
	}
}

// stock fetches what this disk is to have whether or not a trainer needs it. Whatever fails is tried at the next tick.
func (s *Shelf) stock(now time.Time) {
	sources := s.sources(s.advice.Custodian)
	// A link that is slower than the checkpoints come would never finish one, if each newer one went first.
	if i := slices.IndexFunc(sources, s.isHalfFetched); i >= 0 {
		sources = slices.Insert(sources, 0, sources[i])
	}
	if s.trails() {
		sources = nil
	}
	for _, source := range sources {
		if item, err := s.fetchState(now, source); item == nil && err == nil {
			break // one at a time, unless it is not to be had
		}
	}
	for _, item := range s.heldCheckpoints() {
		if s.isListed(item) {
			s.receiptAfter(now, s.Reach(item.Step, s.advice.Goal.Step)) // or else its span would end there
		}
	}
	if s.advice.Custodian {
		s.stockResults(now)
	}
}

// trails reports whether a custodian is a few results behind, or a commit waits for one. Those go before a large state.
// One that is far behind needs the state.
func (s *Shelf) trails() bool {
	const mostSteps = 8
	from, goal := s.NewestStep(), s.advice.Goal.Step
	if !s.advice.Large || !s.advice.Custodian {
		return false
	}
	behind := s.Rollbacks().Results(s.Reach(from, goal), goal)
	return (behind > 1 || s.Yields) && behind <= mostSteps && s.FailedAt(from, goal, true).IsZero()
}

func (s *Shelf) isHalfFetched(source *pb.Source) bool {
	item := s.find(source.Snapshot)
	return item != nil && item.Result() == nil && 2*uint64(item.HeldBytes()) >= item.SizeBytes
}

// stockResults begins with those since the newest checkpoint, which are all that there is of their steps.
func (s *Shelf) stockResults(now time.Time) {
	upTo := s.advice.Goal.Step
	if o := s.member.Outcome(upTo); o != nil && o.Receipt.Stage == s.advice.Goal.Stage && o.Receipt.Aborted == "" && o.Result() == nil {
		asked, _ := s.member.Fetch(now, upTo) // most of it may have come with the round
		s.chores.Asked, upTo = append(s.chores.Asked, asked...), upTo-1
	}
	starts := []uint64{s.Floor()}
	for _, named := range s.advice.Checkpoints {
		starts = append(starts, named.GetSource().GetSnapshot().GetStep())
	}
	for _, from := range slices.Backward(starts) {
		if reached, err := s.FetchResults(now, from, upTo); reached < upTo && err == nil {
			break
		}
		if s.Yields && slices.ContainsFunc(s.heldCheckpoints(), func(i *Item) bool { return i.Step == from && i.Named.Settled }) {
			break
		}
		upTo = from
	}
	s.chores.Sync = append(s.chores.Sync, s.member.BeginSyncsAfter(s.Floor())...)
}

func (s *Shelf) floor(stage uint32) uint64 {
	if floors := s.advice.GetFloors(); int(stage) < len(floors) {
		return floors[stage]
	}
	return 0
}

// Floor is the step of the older settled checkpoint of the goal's stage.
func (s *Shelf) Floor() uint64 { return s.floor(s.advice.GetGoal().GetStage()) }

// sweep removes what newer checkpoints have made spare, and sets aside what is of steps that were given up.
func (s *Shelf) sweep(now time.Time) {
	for _, item := range slices.Concat(s.states, s.Results()) {
		if s.isOfStage(item) && !s.isPresent(item) && item.Result() != nil && !slices.Contains(s.pinned, item) {
			s.host.SetUndoneAside(item)
			s.Drop(item)
		}
	}
	spare := slices.DeleteFunc(s.Results(), func(i *Item) bool {
		return i.Step > s.keepAfter() || (!s.isOfStage(i) && i.Step > s.floor(i.Stage)) // the conductor may not know that it was ever there
	})
	for _, item := range slices.Concat(spare, s.spareStates(now)) {
		if item.Result() == nil || !s.host.Keeps(item) {
			s.Drop(item)
		}
	}
	maps.DeleteFunc(s.receipts, func(at place, _ *pb.Receipt) bool { return at.step < s.keepAfter() })
}

// NewestStep is that of the last checkpoint in the advice.
func (s *Shelf) NewestStep() (step uint64) {
	for _, named := range s.advice.Checkpoints {
		step = max(step, named.GetSource().GetSnapshot().GetStep())
	}
	return step
}

// isSuperseded reports whether a save is large, and a restart could as well begin with a checkpoint of this disk.
func (s *Shelf) isSuperseded(save *Item) bool {
	return s.advice.Large && slices.ContainsFunc(s.heldCheckpoints(), func(i *Item) bool { return i.Named.Settled && i.Step >= save.Step })
}

func (s *Shelf) spareStates(now time.Time) (spare []*Item) {
	room := mostUnnamed - len(s.statesThat(func(i *Item) bool { return s.isAppointed(i) && !s.isListed(i) }))
	for _, item := range slices.SortedStableFunc(slices.Values(s.states), func(a, b *Item) int { return cmp.Compare(b.Step, a.Step) }) {
		switch {
		case s.isListed(item), s.isAppointed(item), slices.Contains(s.pinned, item), now.Sub(item.wantedAt) <= idleAfter:
		case !item.sealed, item.Step < s.floor(item.Stage):
			spare = append(spare, item)
		case item.Step == 0, !s.isOfStage(item), item.Named != nil && item.Step > s.NewestStep(): // this advice cannot tell
		case item.Save != nil && room > 0 && !s.isSuperseded(item):
			room--
		default:
			spare = append(spare, item)
		}
	}
	// Over a slow link one fetch outlasts several checkpoints, so the oldest file that somebody is still taking stays.
	for i, item := range slices.Backward(spare) {
		if item.isKept() && now.Sub(item.Result().AskedAt) < servedFor {
			return slices.Delete(spare, i, i+1)
		}
	}
	return spare
}

package shelf

import (
	"maps"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// A fetch that nobody has wanted for this long is stopped.
	idleAfter = time.Second
	fullFor   = 10 * time.Second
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
	// ReadBack is nil, or files to audit. Then call EndReadBack.
	ReadBack *ReadBack
}

// Tick does what the advice asks of this disk, and returns the chores of that and of all fetches since the last call.
// Call it a few times a second, and whenever a fetch may have ended.
func (s *Shelf) Tick(now time.Time) Chores {
	maps.DeleteFunc(s.failedAt, func(_ obstacle, at time.Time) bool { return now.Sub(at) > forgivenAfter })
	maps.DeleteFunc(s.prunedAt, func(_ place, at time.Time) bool { return now.Sub(at) > readTakes })
	if s.advice != nil && !s.reading {
		s.proveWayBack(now)
		s.stock(now)
		s.sweep(now)
	}
	for _, item := range slices.Concat(s.states, s.Results()) {
		if item.copy.TakeRefusal() {
			s.NoteFull(now) // a file takes its room only as it is written
		}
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
	item.copy.EndSync(ok)
	if ok || item.dropped { // which has closed its file
		item.sealed = true
		return
	}
	s.NoteFull(now)
	if !item.IsResult() {
		s.Drop(item)
	}
}

func (s *Shelf) named() []*pb.Named {
	return slices.Concat(s.advice.GetBoundaries(), s.advice.GetCheckpoints())
}

// sources lists the files that the advice names for this disk, the most urgent first.
func (s *Shelf) sources(withCheckpoints bool) []*pb.Source {
	sources := []*pb.Source{s.advice.GetAppointment().GetCheck(), s.advice.GetTake()}
	for _, named := range slices.Backward(s.named()) {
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

// label notes what the advice says of each state. First weights that have given way begin no span any more.
func (s *Shelf) label() {
	for _, named := range s.named() {
		file := named.GetSource().GetSnapshot()
		for _, item := range s.states {
			if checkpoint.Same(item.Snapshot, file) {
				item.Named = named
			} else if file != nil && item.Step == 0 && placeOf(item.Snapshot) == placeOf(file) {
				item.Named = nil
			}
		}
	}
	for _, item := range s.states {
		item.copy.IsPrivate = !s.isOffered(item) && !s.isAppointed(item)
	}
}

// stock fetches what this disk is to have whether or not a trainer needs it. Whatever fails is tried at the next tick.
func (s *Shelf) stock(now time.Time) {
	sources := slices.DeleteFunc(s.sources(s.advice.Custodian), func(source *pb.Source) bool {
		return source.Snapshot.Step < s.Floor() && len(source.Holders) == 0 // it may be lost, and yet be named for good
	})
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
	for _, from := range slices.Backward(s.starts()) {
		s.receiptAfter(now, s.Reach(from, s.advice.Goal.Step)) // or else its span would end there
	}
	if s.advice.Custodian {
		s.stockResults(now)
		s.syncResults(now, s.custodyFrom())
	}
}

// starts are the steps, in order, from which this disk may lead on. The results after an older checkpoint have gone.
func (s *Shelf) starts() (steps []uint64) {
	for _, item := range s.heldCheckpoints() {
		if item.Step >= s.keepAfter() {
			steps = append(steps, item.Step)
		}
	}
	if s.advice.HeldBack != nil {
		steps = append(steps, s.custodyFrom())
	}
	slices.Sort(steps)
	return steps
}

// IsBare reports whether the advice names no start that anybody may load, so that every trainer makes the first weights.
func (s *Shelf) IsBare() bool {
	return s.advice != nil && s.Floor() == 0 && !slices.ContainsFunc(s.advice.Checkpoints, (*pb.Named).GetSettled)
}

// custodyFrom is the step after which custodians keep every result.
func (s *Shelf) custodyFrom() uint64 {
	if held := s.advice.HeldBack; held != nil {
		return held.FromStep
	}
	return s.Floor()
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
			return
		}
		if s.Yields && slices.ContainsFunc(s.heldCheckpoints(), func(i *Item) bool { return i.Step == from && i.Named.Settled }) {
			return
		}
		upTo = from
	}
	if held := s.advice.HeldBack; held != nil {
		_, _ = s.FetchResults(now, held.FromStep, held.ToStep)
	}
}

func (s *Shelf) floor(stage uint32) uint64 { return ofStage(s.advice.GetFloors(), stage) }

// Floor is the step of the oldest checkpoint that the goal's stage keeps.
func (s *Shelf) Floor() uint64 { return s.floor(s.advice.GetGoal().GetStage()) }

// NewestStep is that of the last checkpoint in the advice.
func (s *Shelf) NewestStep() (step uint64) {
	for _, named := range s.advice.Checkpoints {
		step = max(step, named.GetSource().GetSnapshot().GetStep())
	}
	return step
}

package archive

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

const (
	// A snapshot that its holders still report, but do not send, is given up after this long.
	giveUpAfter = 20 * time.Second
	// A stage is at rest once it has stood for this much more than twice the shorter of its last two steps.
	restsAfter = time.Second
	// A lone replica that waits to leave is kept this long for the results that check its state.
	partingWaits = vouchingTakes + member.StuckAfter
)

// Work is what the peer must do for one stage's copy.
type Work struct {
	// Asked are the holders to connect to, before the member's letters are posted.
	Asked []*pb.Source_Holder
	// Seal has the items that have arrived whole. Sync each, and then Add or Drop it.
	Seal []*Item
	// Read is a step whose receipt should be given to Learn or Miss, or 0.
	Read uint64
	// Try is an unvouched state to probe for as long as it IsOnTrial, or nil. EndTrial must follow.
	Try *Item
	// Freed says that room has been made, so that earlier failed writes say nothing of the next.
	Freed bool
	// AskFirst says to ask the ledger about the stage's first weights, and call LearnFirst if it answers.
	AskFirst bool
}

// Next takes one stage's copy as far as it can go now. Fetches go on only while it is called.
// An error is the host's, and the work is to be done all the same.
func (a *Archive) Next(now time.Time, index uint32) (work Work, err error) {
	s := a.stages[index]
	for kind, item := range s.fetching {
		if item != nil && item.copy.Result() != nil && (item.Kind != Snapshot || (!s.skipsBackup(item.Snapshot) && !s.skipsWayBack(now, item.Snapshot))) {
			if work.Seal, s.fetching[kind] = append(work.Seal, item), nil; item.Kind == Snapshot {
				s.patience.End()
			}
		}
	}
	if item := s.back.item; item != nil && item.copy.Result() != nil {
		work.Seal, s.back.item = append(work.Seal, item), nil
	}
	if len(work.Seal) > 0 {
		return work, nil
	}
	s.depositFails, s.back.reading, work.AskFirst = false, false, s.asksFirst(now)
	work.Try = s.beginTrial()
	snapshotErr, resultErr := a.fetchSnapshot(now, index, &work), a.fetchResult(now, s, &work)
	s.cramped = resultErr != nil
	err = errors.Join(snapshotErr, resultErr, a.fetchUnvouched(now, s, &work), a.mend(now, s, &work))
	return work, err
}

// Learn takes the receipt that a Read has found.
func (a *Archive) Learn(receipt *pb.Receipt) {
	s := a.stages[receipt.Stage]
	if receipt.Step <= s.reached {
		s.back.receipt = receipt
	} else {
		s.receipt = receipt
	}
	if receipt.Aborted != "" && receipt.Rollback() == nil {
		s.aborted[receipt.Step] = true
	}
}

// Miss says that the ledger no longer has the receipt that a Read asked for. A newer snapshot then bridges the gap.
func (a *Archive) Miss(stage uint32) {
	if s := a.stages[stage]; s.back.reading {
		_, s.back.missed = s.lacksOnWayBack()
	} else {
		s.stuck = true
	}
}

// resultOf names the result of a commit.
func (a *Archive) resultOf(r *pb.Receipt) *pb.Snapshot {
	layout := allreduce.LayoutOf(r, a.chunkValues)
	return &pb.Snapshot{Stage: r.Stage, Step: r.Step, Digest: r.Digest, SizeBytes: uint64(layout.Bytes()), History: r.History, ResultBits: uint32(layout.Bits)}
}

// fetchResult moves on past the steps that need nothing, and asks for the result of the first that does.
func (a *Archive) fetchResult(now time.Time, s *stage, work *Work) error {
	step, wanted := s.advance()
	if !wanted {
		s.stuck = false
		return a.fetchDeposit(now, s, work)
	}
	if s.receipt.GetStep() != step {
		work.Read = step
		return nil
	}
	named := a.resultOf(s.receipt)
	if deposit := s.deposit(named); deposit != nil {
		if err := a.commit(deposit, named); err != nil {
			return err
		}
		return a.fetchResult(now, s, work)
	}
	if item := s.fetching[Result]; item != nil && !item.has(named) {
		a.abandon(s, Result)
	}
	if s.fetching[Result] == nil {
		if err := a.begin(s, Result, named); err != nil {
			return err
		}
	}
	s.fetching[Result].holders = s.advice.Peers
	s.stuck = a.ask(now, s.fetching[Result], work) > member.StuckAfter
	return nil
}

// advance returns the first decided step whose result may be needed and is not here.
func (s *stage) advance() (step uint64, wanted bool) {
	for s.hasStart() && s.reached < s.decided() {
		step = s.rollbacks().Next(s.reached)
		if back := s.receipt.Rollback(); back.GetAtStep() == step && back.ToStep != s.reached {
			break // the advice is older than the receipt, and the next will say that this copy leads nowhere
		}
		aborted := step > s.reached+1 || (s.receipt.GetStep() == step && s.receipt.Aborted != "")
		if !aborted && s.find(Result, step) == nil {
			return step, true
		}
		s.reached = step
	}
	return 0, false
}

func (a *Archive) fetchSnapshot(now time.Time, index uint32, work *Work) error {
	s := a.stages[index]
	if s.fetching[Snapshot] == nil {
		source := a.chooseSnapshot(now, index)
		if source == nil || !s.lacks(source.Snapshot) {
			return nil
		}
		if err := a.begin(s, Snapshot, source.Snapshot); err != nil {
			a.target, s.patience.PassedOver = nil, source.Snapshot.GivenBy // the size is that key's word
			return err
		}
		s.fetching[Snapshot].holders = source.Holders
	} else if s.fetching[Snapshot].copy.Result() != nil {
		return nil // it waits for the results before it
	}
	item, patience := s.fetching[Snapshot], member.StuckAfter
	for _, source := range slices.Concat(s.advice.Twice, s.advice.Replayed, s.advice.Advice.Sources) {
		if checkpoint.Same(source.Snapshot, item.Snapshot) {
			item.holders, patience = source.Holders, giveUpAfter
		}
	}
	stalled := a.ask(now, item, work)
	s.depositFails = !s.hasStart() && stalled > member.StuckAfter
	s.patience.Look(now, item.Snapshot, uint64(item.copy.HeldBytes()))
	if stalled > patience || (item.GivenBy != 0 && item.GivenBy == s.patience.PassedOver && !s.isOffered(item.Snapshot)) {
		a.abandon(s, Snapshot)
		a.target = nil
	}
	return nil
}

func (s *stage) isOffered(at *pb.Snapshot) bool {
	all := slices.Concat(s.advice.Twice, s.advice.Advice.Sources, s.advice.Last, []*pb.Source{s.advice.Common, s.advice.Parting, s.advice.First})
	return slices.ContainsFunc(all, func(source *pb.Source) bool { return checkpoint.Same(source.GetSnapshot(), at) })
}

// chooseSnapshot returns the next that a stage should fetch, or nil. All stages begin a target together, as holders
// keep a snapshot only while somebody fetches it. A stage takes one of its own only where no target serves it.
func (a *Archive) chooseSnapshot(now time.Time, index uint32) *pb.Source {
	s := a.stages[index]
	if source, due := s.replacement(now); due {
		return source
	}
	for _, twice := range s.advice.Twice {
		if held := s.find(Snapshot, twice.Snapshot.GetStep()); held != nil && held.Step == s.newest().GetStep() && s.lacks(twice.Snapshot) {
			return twice
		}
	}
	if parting := s.advice.Parting; parting.GetSnapshot().GetStep() > s.newest().GetStep() {
		return parting // its holders wait for nothing else
	}
	if a.target != nil && s.advice.Advice.Dispute.Voids(a.target[index].Snapshot) {
		a.target = nil
	}
	if step, ok := a.exportStep(); ok && a.target != nil && step >= a.target[0].Snapshot.Step {
		a.target = nil
	}
	if common := a.dueCommon(now); a.target == nil && common != nil {
		if slices.ContainsFunc(a.stages, func(s *stage) bool { return s.fetching[Snapshot] != nil }) {
			return nil
		}
		a.target = common
	}
	if a.target != nil && s.find(Snapshot, a.target[index].Snapshot.Step) == nil {
		return a.target[index]
	}
	for _, source := range s.advice.Advice.Sources {
		if s.needs(source.Snapshot) {
			return source
		}
	}
	if first := s.advice.First; first.GetSnapshot() != nil && s.newest() == nil {
		return first
	}
	return cmp.Or(s.borneOut(), s.dueLast(now, true), s.dueFirst())
}

// skipsBackup reports whether a snapshot would take the copy past results that a backup needs, and that peers still give.
// The state of those who part cannot wait for that.
func (s *stage) skipsBackup(offered *pb.Snapshot) bool {
	return s.newest() != nil && !s.stuck && s.advice.Parting == nil && offered.Step > s.reached &&
		slices.ContainsFunc(s.backups(), func(backup *pb.Span) bool { return backup.FromStep < offered.Step && s.reached < backup.ToStep })
}

// skipsWayBack is skipsBackup for the results by which one replica's word is checked. Those who part wait only a moment.
func (s *stage) skipsWayBack(now time.Time, offered *pb.Snapshot) bool {
	if _, ok := s.wayBack(offered); !ok || offered.Agreed || !s.advice.Advice.Sketched || !s.hasStart() || s.stuck || s.cramped {
		return false
	}
	return s.reached < offered.Step && offered.Step <= s.decided() && (s.advice.Parting == nil || now.Sub(s.unawaitedAt) < partingWaits)
}

func (s *stage) lacks(wanted *pb.Snapshot) bool {
	return !slices.ContainsFunc(s.items, func(item *Item) bool { return item.Kind == Snapshot && checkpoint.Same(item.Snapshot, wanted) })
}

// dueCommon returns the newest snapshots of one step, if it is time for another model.
func (a *Archive) dueCommon(now time.Time) (common []*pb.Source) {
	for _, s := range a.stages[:a.Stages()] {
		source := s.advice.Common
		if !isLasting(source.GetSnapshot()) || (common != nil && source.Snapshot.Step != common[0].Snapshot.Step) {
			return nil
		}
		common = append(common, source)
	}
	step, rests := common[0].Snapshot.Step, a.stages[0].rests(now)
	have, ok := a.exportStep()
	isDisowned := func(s *stage) bool { return checkpoint.IsDisowned(s.find(Snapshot, have).Snapshot) }
	if ok && (step <= have || (step < have+checkpoint.SaveEvery && !rests && !slices.ContainsFunc(a.stages[:a.Stages()], isDisowned))) {
		return nil
	}
	return common
}

// needs reports whether a snapshot is the only way on, or the cheaper, or ends a log that has grown too long.
func (s *stage) needs(offered *pb.Snapshot) bool {
	newest := s.newest()
	if !isLasting(offered) || newest.GetStep() == 0 {
		return isLasting(offered)
	}
	skippedBytes := s.rollbacks().Results(s.reached, offered.Step) * s.advice.Advice.ResultBytes
	return (s.stuck && offered.Step > s.reached) || skippedBytes > offered.SizeBytes || offered.Step >= newest.Step+2*checkpoint.SaveEvery
}

// isLasting reports whether a snapshot is sure to be the stage's. The archive's copy will vouch for it, so the stage
// must have done so first. One of step 0 may be replaced before the run begins, so see first.go for those.
func isLasting(s *pb.Snapshot) bool { return s.GetStep() > 0 && checkpoint.IsVouched(s) }

func (a *Archive) newItem(kind Kind, wanted *pb.Snapshot) (*Item, error) {
	wanted = proto.CloneOf(wanted)
	wanted.VoidedBy, wanted.Alike, wanted.Opposed = 0, false, false // on nobody else's word
	wanted.Compare = wanted.Compare || (kind == Snapshot && isUnchecked(wanted))
	file, err := a.host.NewFile(kind, wanted)
	if err != nil {
		return nil, err
	}
	return a.Hold(kind, wanted, file, vector.NewFingerprint(a.layout(wanted)), nil), nil
}

func (a *Archive) begin(s *stage, kind Kind, wanted *pb.Snapshot) error {
	if s.back.item != nil && s.back.item.has(wanted) {
		a.abandonMending(s)
	}
	item, err := a.newItem(kind, wanted)
	if err != nil {
		return err
	}
	if kind == Deposit {
		kind = Result
	}
	s.fetching[kind] = item
	return nil
}

func (a *Archive) abandon(s *stage, kind Kind) {
	a.Drop(s.fetching[kind])
	s.fetching[kind] = nil
}

// ask keeps an item's fetch going, and returns how long it has been since a chunk came.
func (a *Archive) ask(now time.Time, item *Item, work *Work) time.Duration {
	var ids []uint64
	for _, holder := range item.holders {
		if holder.Address != "" || item.holders[0].Address == "" || item.askAll { // those behind NAT dial the archive
			ids = append(ids, holder.Id)
		}
	}
	asked, stalled := a.member.FetchCopy(now, item.copy, ids)
	item.askAll = item.askAll || stalled > member.StuckAfter/2
	for _, holder := range item.holders {
		if slices.Contains(asked, holder.Id) {
			work.Asked = append(work.Asked, holder)
		}
	}
	return stalled
}

package checkpoint

import (
	"cmp"
	"maps"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// SafeCopies is how many disks must have a snapshot that contains a step before it is safe.
	SafeCopies = 3
	// A digest is trusted over any newer one once this many peers vouch for it.
	vouchers = 2
	// A peer that is further behind its stage than this is not counted on to save.
	laggardSteps = 3
)

// A Peer is what the conductor knows of one that has a standing.
type Peer struct {
	ID   uint64
	Name string
	// Address is empty if nothing can dial the peer.
	Address string
	// Relay is then an owner that the peer has dialled, or nil.
	Relay *pb.Source_Holder
	Up    float64
	// Stage is where it is placed, or -1.
	Stage int
	// HasOnlySeat is of that stage's open step. The peers of a later plan cannot come in before that has ended.
	HasOnlySeat bool
	// SeatedIn has the stages in which it is known to have had a seat, and CountedIn the last step that it was a member of.
	SeatedIn  []int
	CountedIn *pb.Position
	Revoked   bool
	Silent    bool
	// A silent peer may have said that it leaves, or nothing at all to this conductor.
	HasLeft, IsUnheard bool
	// IsLongGone is of one that has been silent for longer than a pause or a restart takes.
	IsLongGone bool
	Archive    bool
	Standing   *pb.Standing
	// Heirlooms count as a member's bytes if it has them: see heirs.go.
	Heirlooms []*pb.Snapshot
}

// A Census says who holds what. The zero value is that of a run without state.
type Census struct {
	peers    []Peer
	stages   []stock
	fetching []*pb.Snapshot
	compared []*pb.Snapshot // by an archive that has them, and so needs only other bytes of their steps
	parting  []uint64
	stalled  bool
	mayDrift bool
	// asked and findings are probes, by peer.
	asked, findings map[uint64][]*pb.Probe
}

// A stock is the snapshots of one stage.
type stock struct {
	largeBytes  uint64
	sizeBytes   uint64 // of its state
	stage       int
	placed      int
	held        []holding
	sources     []*pb.Source // each with all its holders, the best first
	ranks       map[*pb.Source]int
	uncheckable map[*pb.Source]bool
	withheld    []*pb.Snapshot
	membersHave uint64       // the last step that a late member who answers has
	agreed      *pb.Source   // the newest that rests on two replicas' word, if it is worth recomputing from
	doubted     []*pb.Source // by any of their holders
	copied      *pb.Snapshot // the oldest word on which a copier still rests
	offer       *pb.Source
	newest      *pb.Source
	safeStep    uint64 // enough disks have a snapshot that contains it, and a record that vouches for that
	twiceStep   uint64 // the same on two disks at least, as one key may lie
	votedStep   uint64 // the safe step, if this census's vote is as good as a record
	decided     uint64
	changedAt   uint64 // the last step that changed the state, as far as is known
	tied        bool
	sketched    bool
	dispute     *pb.Dispute
	disputed    uint64 // the last step in which replicas differed and none won
	agreedStep  uint64
	drifting    bool   // a replica waits for a fresh snapshot
	absent      []Peer // placed there and silent, though they may come back
	hasSilent   bool   // a peer that is placed there
	awaited     bool   // somebody needs results from before the safe step
	rollbacks   Rollbacks
	common      *pb.Source // of a step that all stages have
	isCommonDue bool       // an archive may yet fetch that, and compare it
	parting     *pb.Source // the newest that would leave with the detained
	detained    []uint64
	handingOver []uint64 // those who have a state that a newcomer is still getting
	reach

	bases map[uint64]*pb.Snapshot // by newcomer. It is nil for the first weights.

	members       map[uint64]bool // by the last receipt
	idle          map[uint64]bool // those of them that had no weight
	trained       []uint64        // by the last receipt, if it is of an abort
	memberMayGoOn bool            // and so come to the stage's state
	mayRecompute  bool            // the stuck survivor of a tie has a later state to try
}

// Take counts the snapshots of peers that can be heard. Last has each stage's last receipt, or nil.
func Take(peers []Peer, last []*pb.Receipt) Census {
	return TakeSparing(LargeBytes, false, peers, last)
}

// TakeSparing is Take, with the size from which a state counts as large, and whether the run has several stages that pass no microbatches.
func TakeSparing(largeBytes uint64, mayDrift bool, peers []Peer, last []*pb.Receipt) Census {
	c := Census{mayDrift: mayDrift, peers: peers, stages: make([]stock, len(last))}
	slices.SortFunc(peers, func(a, b Peer) int {
		return cmp.Or(cmp.Compare(dialable(b.Address), dialable(a.Address)), cmp.Compare(b.Up, a.Up), cmp.Compare(a.ID, b.ID))
	})
	for _, p := range peers {
		for _, at := range []*pb.Snapshot{p.Standing.Fetching, p.Standing.Probe.GetSnapshot()} { // an archive may have two comparisons open
			if p.Archive && at.GetCompare() && slices.ContainsFunc(p.Standing.Saved, func(o *pb.Snapshot) bool { return Same(o, at) }) {
				c.compared = append(c.compared, at)
			} else if at != nil { // also while it is silent: it may be restarting
				c.fetching = append(c.fetching, at)
			}
		}
		if p.Standing.Parting {
			c.parting = append(c.parting, p.ID)
		}
	}
	for stage := range c.stages {
		c.stages[stage] = takeStock(peers, stage, last[stage], largeBytes)
	}
	c.chooseCommon()
	c.hearProbes(last)
	c.stalled = c.isStalled()
	return c
}

func takeStock(peers []Peer, stage int, last *pb.Receipt, largeBytes uint64) (s stock) {
	s.largeBytes, s.agreedStep = largeBytes, last.GetAgreedStep()
	s.stage, s.decided, s.rollbacks, s.reach = stage, last.GetStep(), last.GetRollbacks(), takeReach(peers, stage, last)
	s.changedAt, s.sketched, s.disputed = s.decided-min(s.decided, last.Aborts()), last.GetSketched(), last.GetDisputedStep()
	for _, p := range peers {
		if p.Stage == stage {
			s.placed, s.hasSilent = s.placed+1, s.hasSilent || p.Silent
			s.drifting = s.drifting || (p.Standing.Drifted && !p.Silent)
			if p.Silent && !p.Revoked && !p.HasLeft {
				s.absent = append(s.absent, p)
			}
		}
	}
	s.tied, s.dispute = len(last.GetTie()) > 0, s.narrow(peers, last)
	s.members, s.trained, s.copied = membersOf(last), last.GetTrainedBefore(), s.oldestCopy(peers)
	s.idle = map[uint64]bool{}
	for _, m := range last.GetMembers() {
		s.idle[m.Id] = m.Weight == 0
	}
	held := s.holdings(peers)
	copies := max(1, min(SafeCopies, s.placed-s.countLaggards(peers, stage, last)))
	s.safeStep, s.twiceStep = s.safeOn(held, copies), s.safeOn(held, max(vouchers, copies)) // before the vote, which no disk records
	if s.changedAt == 0 {                                                                   // until somebody has trained, only the first weights may be copied, so nothing replaces them
		s.safeStep, s.twiceStep = 0, 0
	}
	s.vouchByVote(held, last)
	s.vouchByWord(held, peers, last)
	for _, h := range held {
		s.add(h.Snapshot, h.holder)
	}
	s.held, s.memberMayGoOn = held, s.anyMemberMayGoOn(peers, last)
	s.rank(held, peers, last)
	s.votedStep, s.sizeBytes = s.safeOn(held, copies), credibleBytes(held)
	s.discountHeldBack()
	s.noteBases(peers)
	s.noteUncheckable()
	s.withhold(peers)
	s.shun(archivesForgers(peers), peers)
	for _, p := range peers {
		if p.Archive {
			s.passOver(p.Standing.PassedOver)
		}
	}
	s.awaited = isAnyBehind(peers, stage, s.safeStep)
	s.choose()
	s.detain(held, peers)
	s.noteHandOver(peers)
	for _, source := range s.sources {
		if at := source.Snapshot; s.leadsOn(at) {
			s.spans = append(s.spans, &pb.Span{Stage: at.Stage, FromStep: at.Step, ToStep: at.Step})
		}
	}
	return s
}

// credibleBytes is the largest size that two keys list, or that the only one does.
func credibleBytes(held []holding) uint64 {
	largestOf := map[uint64]uint64{} // by holder
	for _, h := range held {
		largestOf[h.holder.ID] = max(largestOf[h.holder.ID], h.SizeBytes)
	}
	if sizes := slices.Sorted(maps.Values(largestOf)); len(sizes) > 0 {
		return sizes[max(0, len(sizes)-vouchers)]
	}
	return 0
}

// safeOn returns the last step that is in a vouched snapshot on enough disks. A key without a seat in the stage has no say.
func (s *stock) safeOn(held []holding, copies int) uint64 {
	newestOf := map[uint64]uint64{} // by holder
	for _, h := range held {
		if IsVouched(h.Snapshot) && !IsDisowned(h.Snapshot) && (h.holder.Archive || s.hasSeated(h.holder)) {
			newestOf[h.holder.ID] = max(newestOf[h.holder.ID], h.Step)
		}
	}
	if newest := slices.Sorted(maps.Values(newestOf)); len(newest) >= copies {
		return newest[len(newest)-copies]
	}
	return 0
}

// countLaggards counts the peers that answer, but which the steps have left behind. Their trainers may hang for good,
// and the others' disks would fill with the results that wait for them to save.
func (s *stock) countLaggards(peers []Peer, stage int, last *pb.Receipt) (count int) {
	dropped := map[uint64]bool{}
	for _, d := range last.GetDropped() {
		dropped[d.Id] = true
	}
	var front uint64
	for _, p := range peers {
		if p.Stage == stage && !p.Silent {
			front = min(max(front, p.furthest(stage, s.rollbacks)), s.decided)
		}
	}
	for _, p := range peers {
		if p.Stage == stage && !p.Silent && dropped[p.ID] && s.rollbacks.Results(p.furthest(stage, s.rollbacks), front) > laggardSteps {
			count++
		}
	}
	return count
}

// NonSaver names a peer of a small stage for whose snapshot the others keep their results, though it is long overdue, if there is one.
func (c Census) NonSaver(stage uint32) string {
	s := c.stock(stage)
	if s.placed > SafeCopies || s.rollbacks.Results(s.safeStep, s.newest.GetSnapshot().GetStep()) <= laggardSteps {
		return ""
	}
	for _, p := range c.peers {
		isLater := func(saved *pb.Snapshot) bool { return saved.Stage == stage && saved.Step > s.safeStep }
		if p.Stage == int(stage) && !p.Silent && !slices.ContainsFunc(p.Standing.Saved, isLater) {
			return p.Name
		}
	}
	return ""
}

// furthest returns the last standing step of a stage that the peer's trainer or any of its snapshots has, or 0.
func (p Peer) furthest(stage int, rollbacks Rollbacks) (step uint64) {
	if at := p.Standing.Trainer; at != nil && int(at.Stage) == stage && !rollbacks.Undid(at.Step) {
		step = at.Step
	}
	for _, saved := range p.Standing.Saved {
		if int(saved.Stage) == stage && !rollbacks.Undid(saved.Step) {
			step = max(step, saved.Step)
		}
	}
	return step
}

// choose picks the snapshot to offer, and the newest, which a peer gets if that one is of no use to it.
// One that nothing vouches for may be a diverged replica's. It is never offered, even if the stage must then wait.
func (s *stock) choose() {
	var borneOut uint64
	for _, source := range s.sources {
		if source.Snapshot.Close {
			borneOut = max(borneOut, source.Snapshot.Step)
		}
	}
	for _, source := range s.sources {
		if !IsVouched(source.Snapshot) {
			continue
		}
		s.furthest = max(s.furthest, source.Snapshot.Step) // even if it is not offered yet, so that no rollback is either
		if s.isHeldBack(source) {
			continue
		}
		// An older one may need results that are gone.
		if source.Snapshot.Step >= s.safeStep && (s.offer == nil || s.isBetterOffer(source, s.offer, borneOut)) {
			s.offer = source
		}
		if s.newest == nil || cmp.Or(cmp.Compare(source.Snapshot.Step, s.newest.Snapshot.Step), s.compareTrust(source, s.newest)) > 0 {
			s.newest = source
		}
		if at := source.Snapshot; s.sketched && IsAgreed(at) && s.keepsResultsSince(source) &&
			(at.Step == 0 || s.isCredible(source)) && (s.agreed == nil || s.isBetterOffer(source, s.agreed, 0)) {
			s.agreed = source
		}
	}
}

// keepsResultsSince reports whether the present state can be recomputed from a snapshot. Results that go with a large one
// are kept only until a later step is safe and nobody is behind it, and are too heavy to fetch many of.
// A member that has given up the snapshot has given up those too.
func (s *stock) keepsResultsSince(source *pb.Source) bool {
	at := source.Snapshot
	results := s.rollbacks.Results(at.Step, s.changedAt)
	if at.SizeBytes >= s.largeBytes {
		isMember := func(h *pb.Source_Holder) bool { return s.members[h.Id] }
		return (at.Step >= s.safeStep || s.awaited) && results <= SaveEvery && slices.ContainsFunc(source.Holders, isMember)
	}
	return results <= RecomputedSteps
}

// isBetterOffer puts a doubted snapshot last, however many hold it, or the refused would load it again and again.
// Nor do more holders make up for a long replay, in which rounding adds up, if a receipt has borne a later step out.
func (s *stock) isBetterOffer(source, than *pb.Source, borneOut uint64) bool {
	if doubted := slices.Contains(s.doubted, than); doubted != slices.Contains(s.doubted, source) {
		return doubted
	}
	if isOld := than.Snapshot.Step+SaveEvery < borneOut; isOld != (source.Snapshot.Step+SaveEvery < borneOut) {
		return isOld
	}
	return s.compareTrust(source, than) > 0
}

// dialable ranks a peer that has an address above one that has none.
func dialable(address string) int { return min(len(address), 1) }

func (s *stock) compareTrust(a, b *pb.Source) int {
	return cmp.Or(
		cmp.Compare(s.ranks[a], s.ranks[b]),
		cmp.Compare(s.comparability(a), s.comparability(b)),
		cmp.Compare(dialable(a.Holders[0].Address), dialable(b.Holders[0].Address)),
		cmp.Compare(a.Snapshot.Step, b.Snapshot.Step),
		s.compareWork(a, b),
		cmp.Compare(closeness(a.Snapshot), closeness(b.Snapshot)),
		cmp.Compare(s.presence(a), s.presence(b)),
		cmp.Compare(len(a.Holders), len(b.Holders)))
}

// compareWork puts an idle member's own bytes last, as they have old running statistics.
func (s *stock) compareWork(a, b *pb.Source) int {
	work := func(source *pb.Source) int {
		if s.idle[source.Snapshot.GivenBy] && !source.Snapshot.Twice {
			return 0
		}
		return 1
	}
	return cmp.Compare(work(a), work(b))
}

// presence puts last the bytes of a peer that sat the last step out, as its running statistics may be old too.
func (s *stock) presence(source *pb.Source) int {
	if _, isMember := s.idle[source.Snapshot.GivenBy]; isMember || source.Snapshot.Twice {
		return 1
	}
	return 0
}

// comparability puts one key's bytes last if too few others have saved that step for a probe to tell.
func (s *stock) comparability(source *pb.Source) int {
	if s.uncheckable[source] {
		return 0
	}
	return 1
}

// closeness ranks a snapshot that is close to the stage's reference above one that may have drifted.
func closeness(s *pb.Snapshot) int {
	if s.Close {
		return 1
	}
	return 0
}

func (s *stock) add(snapshot *pb.Snapshot, holder Peer) {
	source := s.find(snapshot)
	if source == nil {
		source = &pb.Source{Snapshot: snapshot}
		s.sources = append(s.sources, source)
	}
	switch was := source.Snapshot; { // what vouches for one copy vouches for all
	case !IsVouched(snapshot):
	case !IsVouched(was):
		source.Snapshot = snapshot
	case (snapshot.Agreed && !was.Agreed) || (snapshot.Close && !was.Close):
		source.Snapshot = Vouched(was, was.Agreed || snapshot.Agreed)
		if source.Snapshot.Close = was.Close || snapshot.Close; !was.Agreed {
			source.Snapshot.WordStep = snapshot.WordStep
		}
	}
	if isDoubted(snapshot) {
		s.doubted = append(s.doubted, source)
	}
	source.Holders = append(source.Holders, holder.holder())
}

func (s *stock) find(snapshot *pb.Snapshot) *pb.Source {
	if i := slices.IndexFunc(s.sources, func(source *pb.Source) bool { return Same(source.Snapshot, snapshot) }); i >= 0 {
		return s.sources[i]
	}
	return nil
}

func (c Census) stock(stage uint32) *stock {
	if int(stage) < len(c.stages) {
		return &c.stages[stage]
	}
	return &stock{}
}

// leavesBehind reports whether a peer has no way to a state that others of its stage have: its best way needs a result
// that nobody gives it, or begins with its trainer's own first weights though the ledger names others.
func (c Census) leavesBehind(standing *pb.Standing, way Way, stage uint32) bool {
	furthest := c.stock(stage).furthest
	if way.Start == Scratch && standing.First != nil && standing.First.Stage == stage {
		return furthest > 0
	}
	return way.isBlocked(standing) && furthest >= c.stock(stage).decided
}

// AwaitsReplicas reports whether all who can be heard are far behind their stage, and a silent peer may not be.
// Nobody should set out then: the way is much shorter once that peer is back, and rounding adds up on a long one.
func (c Census) AwaitsReplicas(stage uint32) bool {
	s := c.stock(stage)
	return s.hasSilent && s.rollbacks.Results(s.furthest, s.decided) > 2*SaveEvery
}

// LargestBytes is the size of the largest stage's state, or 0 if none has been saved.
func (c Census) LargestBytes() (largest uint64) {
	for _, s := range c.stages {
		largest = max(largest, s.sizeBytes)
	}
	return largest
}

// Holders says, for the planner, which stage each peer holds a snapshot of that still leads to the present.
// Of several it names the one with the fewest holders. It is nil if nothing has been saved.
func (c Census) Holders() (holders map[uint64]int) {
	counts := make([]int, len(c.stages))
	for stage, s := range c.stages {
		var ids []uint64
		for _, source := range s.sources {
			step := source.Snapshot.Step
			leadsOn := step >= s.safeStep && !slices.ContainsFunc(s.stuckAt, func(at uint64) bool { return step <= at })
			for _, holder := range source.Holders {
				if leadsOn && !slices.Contains(ids, holder.Id) {
					ids = append(ids, holder.Id)
				}
			}
		}
		counts[stage] = len(ids)
		for _, id := range ids {
			if holders == nil {
				holders = map[uint64]int{}
			}
			if other, twice := holders[id]; !twice || counts[stage] < counts[other] {
				holders[id] = stage
			}
		}
	}
	return holders
}

package conductor

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/coordinator/keepers"
	"github.com/commonweal/swarmweave/internal/pb"
)

// deposit offers a result to the archives, and says why it must wait for them, or is empty. It notes in the commitment if one has it.
func (s *stage) deposit(now time.Time, commitment *pb.Receipt) string {
	if !s.isDecided() { // a verdict has other readers
		commitment.Deposited = s.archives.Have(now, commitment)
	}
	if commitment.Deposited {
		return ""
	}
	return s.archives.Deposit(now, s.archived(), s.sourceOf(commitment))
}

func (s *stage) archived() keepers.Stage {
	return keepers.Stage{Index: s.index, Last: s.last, HasStart: s.registrar.HasStart(s.index) || s.makesFirst()}
}

// offer is the deposit of the open step, or nil.
func (s *stage) offer() *pb.Source { return s.archives.Offer(s.index, s.step) }

func (s *stage) makesFirst() bool {
	return s.has(func(seat *seat) bool { return seat.last.GetStanding().GetMakesFirst() })
}

func (s *stage) sourceOf(r *pb.Receipt) *pb.Source {
	source := &pb.Source{Snapshot: allreduce.SnapshotOf(r, s.chunkValues)}
	for _, member := range r.Members {
		if !member.Unconfirmed {
			source.Holders = append(source.Holders, &pb.Source_Holder{Id: member.Id, Address: s.seatOf[member.Id].address()})
		}
	}
	sortHolders(source)
	return source
}

// sortHolders puts those first that can be dialled.
func sortHolders(source *pb.Source) {
	slices.SortStableFunc(source.Holders, func(a, b *pb.Source_Holder) int { return cmp.Compare(min(len(b.Address), 1), min(len(a.Address), 1)) })
}

// offerDeposits tells the archives at once of any that are new. It reads all stages, so none may be at work meanwhile.
func (c *Conductor) offerDeposits(now time.Time) {
	isNews := false
	for _, s := range c.stages {
		isNews = c.archives.TakeNews(s.index, s.step) || isNews
	}
	if !isNews {
		return
	}
	for id := range c.archives.Heard(now, commit.SilentAfter) {
		c.orderArchive(id)
	}
}

// hearDeposits ends the rounds that may only have waited for an archive's word.
func (c *Conductor) hearDeposits(now time.Time) {
	for _, s := range c.stages {
		if s.offer() != nil && s.isOpen() {
			s.decide(now)
		}
	}
}

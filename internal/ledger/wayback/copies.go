package wayback

import (
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A Source is one state of the witnessed records: the ledger's own, or a witness's copy.
type Source struct {
	Stamp *pb.Stamp
	// Reached is how far the steps had gone under that stamp, or 0 if nobody knows.
	Reached  uint64
	Credence *pb.Credence
	Controls *pb.Controls
	Records  map[string][]byte
}

// Ranked has the newest first, and the ledger's own before its equals.
//
// An old disk that has passed its roll call counts revisions that another branch has used. On one branch, stamps and steps rise
// together. So a source with a lower stamp and more steps has trained on after the two parted, and is the newer.
func Ranked(own *Source, copies []*Source) []*Source {
	ranked := slices.SortedStableFunc(slices.Values(append([]*Source{own}, copies...)), func(a, b *Source) int { return b.Stamp.Compare(a.Stamp) })
	newest, lineage := ranked[0], ranked[0].Stamp.Lineage
	if newest.Reached == 0 {
		return ranked
	}
	alike := 0
	for alike < len(ranked) && ranked[alike].Stamp.Lineage == lineage {
		alike++
	}
	slices.SortStableFunc(ranked[:alike], func(a, b *Source) int { return cmp.Compare(b.Reached, a.Reached) })
	return ranked
}

// Learnt is the ledger's credence with all that the sources say of archives, and the newest of pardons and recoveries.
func Learnt(own *pb.Credence, ranked []*Source) *pb.Credence {
	c, told := proto.CloneOf(own), ranked[0].Credence
	c.PardonedBelow, c.PardonedPlan, c.DoubtfulFrom, c.Pardons = told.PardonedBelow, told.PardonedPlan, told.DoubtfulFrom, told.Pardons
	c.RecoveredAt, c.Taken = told.RecoveredAt, told.Taken
	c.Doubt.Stamp, c.Doubt.Reached = ranked[0].Stamp, ranked[0].Reached
	for _, source := range ranked {
		c.Archives = append(c.Archives, source.Credence.Archives...)
		if source.Stamp.Compare(c.Doubt.Stamp) > 0 { // that other branch has been had too
			c.Doubt.Stamp = source.Stamp
		}
	}
	c.Archives = slices.Compact(slices.Sorted(slices.Values(c.Archives)))
	return c
}

// PlansUpTo is the last version at which a source's plans are still the run's.
func (s *Source) PlansUpTo(c *pb.Credence) uint64 {
	pardons := Pardons(c)
	next := 1 + slices.IndexFunc(pardons, func(p *pb.Pardon) bool { return p.Epoch == s.Credence.PardonedBelow })
	switch {
	case next == 0 && s.Credence.PardonedBelow > 0: // it is of a branch that the run has left altogether
		return 0
	case next == len(pardons):
		return math.MaxUint64
	}
	return slices.MinFunc(pardons[next:], func(a, b *pb.Pardon) int { return cmp.Compare(a.Plan, b.Plan) }).Plan
}

// A Choice is what the run goes on from.
type Choice struct {
	Base     *Source
	Controls *pb.Controls
}

// Choose takes the newest source, unless an earlier recovery went on without a witness that has now come with more, before any
// step was decided. It notes those in the credence. The epoch is that of the newest step that the ledger will have.
func Choose(c *pb.Credence, ranked []*Source, epoch uint64) Choice {
	base := ranked[0]
	for _, late := range ranked[1:] {
		if !isBypassed(c, late) {
			continue
		}
		if epoch < nextLineage(c, late.Stamp.Lineage) && base == ranked[0] {
			base = late
		}
		c.Taken = withTaken(c.Taken, late.Stamp)
	}
	choice := Choice{Base: base, Controls: base.Controls}
	for _, other := range ranked {
		if other.Credence.PardonedBelow == c.PardonedBelow {
			choice.Controls = withLater(choice.Controls, other.Controls)
		}
	}
	if newest := ranked[0].Controls; base != ranked[0] && choice.Controls.Version <= newest.Version { // plans and peers go by the version
		choice.Controls = proto.CloneOf(choice.Controls)
		choice.Controls.Version = newest.Version + 1
	}
	return choice
}

// isBypassed reports whether a source is of an earlier lineage that no pardon has ended, and newer than any that has been had of it.
func isBypassed(c *pb.Credence, s *Source) bool {
	covers := func(had *pb.Testimony) bool {
		return had.Stamp.Lineage == s.Stamp.Lineage && had.Stamp.Revision >= s.Stamp.Revision
	}
	return s.Stamp.Lineage < c.Doubt.Stamp.Lineage && s.Credence.PardonedBelow == c.PardonedBelow && len(c.Taken) > 0 && !slices.ContainsFunc(c.Taken, covers)
}

// nextLineage is the epoch from which the run has gone on without the rest of a lineage.
func nextLineage(c *pb.Credence, lineage uint64) uint64 {
	for _, had := range c.Taken {
		if had.Stamp.Lineage > lineage {
			return had.Stamp.Lineage
		}
	}
	return c.Doubt.Stamp.Lineage
}

// withTaken replaces that of its lineage, and keeps them in order.
func withTaken(taken []*pb.Testimony, stamp *pb.Stamp) []*pb.Testimony {
	taken = slices.DeleteFunc(slices.Clone(taken), func(t *pb.Testimony) bool { return t.Stamp.Lineage == stamp.Lineage })
	taken = append(taken, &pb.Testimony{Stamp: stamp})
	slices.SortFunc(taken, func(a, b *pb.Testimony) int { return a.Stamp.Compare(b.Stamp) })
	return taken
}

// HasHad reports whether a ledger in doubt has had a copy with some stamp, or a newer one.
func HasHad(c *pb.Credence, stamp *pb.Stamp) bool {
	for _, had := range withTaken(c.Taken, c.Doubt.Stamp) {
		if had.Stamp.Lineage == stamp.Lineage {
			return had.Stamp.Revision >= stamp.Revision
		}
	}
	return stamp.Lineage < c.Doubt.Stamp.Lineage
}

// Recovered is the credence once witnesses have made the ledger whole. It proves nothing of the disks.
func Recovered(c *pb.Credence, epoch uint64) *pb.Credence {
	c = proto.CloneOf(c)
	c.Taken, c.RecoveredAt = withTaken(c.Taken, c.Doubt.Stamp), epoch
	c.Doubt, c.Lacks, c.RecoveringFrom, c.Era, c.BorneOutBy = nil, nil, nil, 0, nil
	return c
}

// Furthest keeps, of some testimonies, those that no other implies, without their seals. It leaves out nil, and what has been given up.
// A pardon that is learnt of later may end an epoch, so it keeps one of each kind for each.
func Furthest(c *pb.Credence, all []*pb.Testimony) (kept []*pb.Testimony) {
	type kind struct {
		epoch, lineage uint64
		stage          int64
	}
	pardons, places := Pardons(c), map[kind]int{}
	for _, t := range all {
		of := kind{t.GetEpoch(), t.GetStamp().GetLineage(), -1}
		if t.GetMark() != nil {
			if of.stage = int64(t.Mark.Stage); judge(pardons, t.Epoch, t.Mark.Stage, t.Mark.Step) != stands {
				continue
			}
		} else if t == nil || t.Epoch < c.PardonedBelow {
			continue
		}
		if _, has := places[of]; !has {
			places[of], kept = len(kept), append(kept, &pb.Testimony{Epoch: t.Epoch})
		}
		sum := kept[places[of]]
		sum.Plan, sum.Revoked, sum.Dealt = max(sum.Plan, t.Plan), max(sum.Revoked, t.Revoked), max(sum.Dealt, t.Dealt)
		sum.ControlsVersion, sum.Dates = max(sum.ControlsVersion, t.ControlsVersion), Latest(sum.Dates, t.Dates)
		if t.Mark.GetStep() > sum.Mark.GetStep() {
			sum.Mark = t.Mark
		}
		if t.Stamp.Compare(sum.Stamp) > 0 {
			sum.Stamp = t.Stamp
		}
	}
	return kept
}

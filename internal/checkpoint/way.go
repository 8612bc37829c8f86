// Package checkpoint decides what is done about the stages' states: which snapshot can be trusted, what must be kept,
// how a peer gets from where it is to where its stage is, and from when the stage expects it. It is pure.
//
// A stage's state after a step follows from any earlier state and the results committed since. So an old
// snapshot is only further from the goal, as long as rounding cannot add up on the way to more than sketches allow.
package checkpoint

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// Same reports whether two snapshots are one. Either may be nil, which is the same as nothing.
func Same(a, b *pb.Snapshot) bool {
	return a != nil && b != nil && a.Stage == b.Stage && a.Step == b.Step && a.History == b.History &&
		a.SizeBytes == b.SizeBytes && bytes.Equal(a.Digest, b.Digest)
}

// A Start is where a way begins.
type Start int

// The starts.
const (
	// Trainer is the state that the trainer has.
	Trainer Start = iota
	// Disk is a snapshot that the peer has saved or fetched.
	Disk
	// Holders is a snapshot that the peer must fetch.
	Holders
	// Scratch is the state before step 1, which the trainer must make.
	Scratch
)

// A Way leads to the goal: from a start, through the results of all later steps.
type Way struct {
	Start Start
	// Source is set for Disk and Holders.
	Source *pb.Source
	// Step is the last that the start contains, and Bytes all that must be downloaded.
	Step, Bytes uint64
}

// isBlocked reports whether the way leads through a result that nobody gives the peer.
func (w Way) isBlocked(standing *pb.Standing) bool {
	return standing.Stuck && w.Step <= standing.Trainer.GetStep()
}

// IsCopy reports whether the way begins with a state that rests on another replica's word alone.
func (w Way) IsCopy() bool {
	return w.Source != nil && (w.Start == Holders || w.Source.Snapshot.Copied) && !IsAgreed(w.Source.Snapshot)
}

// Cheapest returns the way that downloads least. The peer follows it, and the conductor judges the peer by it.
// But a state that rests on one replica's word is not copied if it can be recomputed.
//
// It is asked again after every step. A link that brings results faster than the stage makes them keeps to the
// snapshot that it began. A slower one moves on to newer snapshots, and so its way never grows much longer than one.
func Cheapest(standing *pb.Standing, advice *pb.Advice) Way {
	goal, rollbacks := advice.Goal, Rollbacks(advice.Rollbacks)
	var ways []Way
	add := func(start Start, source *pb.Source, stage uint32, step, bytes uint64) {
		if stage == goal.Stage && !rollbacks.Undid(step) {
			ways = append(ways, Way{start, source, step, bytes + rollbacks.Results(step, goal.Step)*advice.ResultBytes})
		}
	}
	isFalseStart := func(s *pb.Snapshot) bool { return s.Step == 0 && standing.First != nil && !Same(s, standing.First) }
	if at := standing.Trainer; at != nil {
		add(Trainer, nil, at.Stage, at.Step, 0)
	}
	for _, saved := range standing.Saved {
		offered := slices.ContainsFunc(advice.Sources, func(source *pb.Source) bool { return Same(source.Snapshot, saved) })
		if ((IsVouched(saved) && !advice.Dispute.Voids(saved)) || offered) && !isFalseStart(saved) {
			add(Disk, &pb.Source{Snapshot: saved}, saved.Stage, saved.Step, 0)
		}
	}
	for _, source := range advice.Sources {
		if source.Snapshot == nil || isFalseStart(source.Snapshot) {
			continue
		}
		missing := source.Snapshot.SizeBytes
		if Same(source.Snapshot, standing.Fetching) {
			missing -= min(missing, standing.FetchedBytes)
		}
		add(Holders, source, source.Snapshot.Stage, source.Snapshot.Step, missing)
	}
	mayRecompute := advice.Sketched && standing.MakesFirst && advice.SaveEvery == 0 && goal.Step <= RecomputedSteps
	if len(ways) == 0 || (mayRecompute && !slices.ContainsFunc(ways, func(way Way) bool { return !way.IsCopy() })) {
		add(Scratch, nil, goal.Stage, 0, 0)
	}
	stuck := func(way Way) bool { return way.isBlocked(standing) }
	if open := slices.DeleteFunc(slices.Clone(ways), stuck); len(open) > 0 {
		ways = open
	}
	isLong := func(way Way) bool { return rollbacks.Results(way.Step, goal.Step) > RecomputedSteps }
	if advice.Sketched && slices.ContainsFunc(ways, func(way Way) bool { return !way.IsCopy() && !isLong(way) }) {
		ways = slices.DeleteFunc(ways, Way.IsCopy)
	}
	// A fetch takes a moment to get going, so it is given up only for a clear gain.
	price := func(way Way) uint64 {
		if way.Start == Holders && standing.Fetching != nil && !Same(way.Source.Snapshot, standing.Fetching) {
			return way.Bytes + way.Source.Snapshot.SizeBytes/2
		}
		return way.Bytes
	}
	return slices.MinFunc(ways, func(a, b Way) int { return cmp.Compare(price(a), price(b)) })
}

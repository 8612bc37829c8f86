package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/shelf"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A start is where a way begins.
type start int

const (
	held    start = iota // the state that the trainer has
	saved                // one that it has saved
	named                // a checkpoint, on this disk or on others
	scratch              // the state before step 1, which it must make
)

// A way leads from a start through the results of later steps.
type way struct {
	start  start
	step   uint64
	source *pb.Source // of what is saved or named
	named  *pb.Named
	file   *shelf.Item // only of a save that is on no shelf
}

// isSound reports whether anybody may load a file. Its record is not settled if another stage's rests on one machine.
func isSound(n *pb.Named) bool {
	return n.GetSettled() || n.GetBasis() == pb.Checkpoint_BASIS_TWO_KEYS || n.GetBasis() == pb.Checkpoint_BASIS_ARCHIVE
}

func (w way) isUnsettled() bool { return w.start == named && !isSound(w.named) }

// isOwn reports whether the way rests on no other peer's computation.
func (w way) isOwn() bool { return w.start != named || w.named.Own || w.step == 0 }

// saves lists those of the trainer's that nothing speaks against.
func (r *Replica) saves() []*shelf.Item {
	return slices.DeleteFunc(r.shelf.Saves(), func(i *shelf.Item) bool { return r.awaitsReplay() || r.hasGivenWay(i.Snapshot) })
}

func (r *Replica) fromSaves() (ways []way) {
	for _, item := range r.saves() {
		ways = append(ways, way{start: saved, step: item.Step, source: &pb.Source{Snapshot: item.Snapshot}})
	}
	return ways
}

// fromCheckpoints has those that this replica may load. One that it has begun to fetch counts even when newer ones have pushed it out.
func (r *Replica) fromCheckpoints() (ways []way) {
	all := slices.Clone(r.shelf.Advice().Checkpoints)
	for _, item := range r.shelf.States() {
		if item.Named != nil && item.Stage == r.goal().Stage && item.Step > 0 { // first weights may have given way
			all = append(all, item.Named)
		}
	}
	for _, n := range all {
		s := n.GetSource().GetSnapshot()
		isLost := s.GetStep() == 0 && len(n.GetSource().GetHolders()) == 0 && r.shelf.State(s) == nil
		if (isSound(n) || n.Own) && !isLost && !r.hasGivenWay(s) && !r.shelf.Rollbacks().Undid(s.Step) {
			ways = append(ways, way{start: named, step: s.Step, source: n.Source, named: n})
		}
	}
	if r.goalOrigin().GetUnrecorded() && r.shelf.Floor() == 0 {
		ways = append(ways, way{start: scratch})
	}
	return ways
}

// HasStateOnDisk reports whether a new trainer could come to the stage's state with nothing but this disk.
func (r *Replica) HasStateOnDisk() bool {
	end := r.goal().GetStep()
	return r.inUse && r.goal() != nil && slices.ContainsFunc(r.fromCheckpoints(), func(w way) bool {
		file := r.shelf.State(w.source.GetSnapshot())
		isHere := w.start == scratch || file != nil && file.Result() != nil
		return isHere && !w.isUnsettled() && !r.crossesEdition(w) && r.shelf.Reach(w.step, end) >= end
	})
}

func (r *Replica) fromFirst() way {
	if first := r.goalOrigin().GetFirst(); first != nil {
		return way{start: named, source: &pb.Source{Snapshot: first.Snapshot}, named: &pb.Named{Settled: true}}
	}
	return way{start: scratch}
}

// cheapest returns the way that the trainer takes to a step.
func (r *Replica) cheapest(end uint64) way {
	step, isLive := r.live()
	if isLive && (step >= end || step < r.journey.resumeAt && r.shelf.Reach(step, step+1) > step) {
		return way{start: held, step: step}
	}
	ways := r.resuming(append(r.fromSaves(), r.fromCheckpoints()...))
	if isLive {
		// A live state is given up only for a later one.
		ways = append([]way{{start: held, step: step}}, slices.DeleteFunc(ways, func(w way) bool { return w.step <= step })...)
	}
	ways = slices.DeleteFunc(ways, func(w way) bool { return w.step > end })
	if len(ways) == 0 {
		return way{start: scratch}
	}
	return r.best(prefer(ways, func(w way) bool { return !r.isOverruled(w) }), end)
}

// isOverruled reports whether a way begins with a volunteer's save of a step to whose checkpoint the stage has gone back.
// Other bytes may have an error that no sketch shows, so they will do only while the checkpoint is not to be had.
func (r *Replica) isOverruled(w way) bool {
	if w.start != saved || r.isArchive || !slices.ContainsFunc(r.shelf.Rollbacks(), func(back *pb.Rollback) bool { return back.ToStep == w.step }) {
		return false
	}
	return r.shelf.FailedAt(w.step, w.step, false).IsZero() && slices.ContainsFunc(r.fromCheckpoints(), func(c way) bool {
		return c.start == named && c.step == w.step && !checkpoint.Same(c.source.Snapshot, w.source.GetSnapshot())
	})
}

// mayResume reports whether a trainer may be given a state, which may be this replica's word alone. That holds only once the
// results that lead to it are here: others could not check it past one that is lost, and only the organiser may then accept it.
// But a step that had no other member, or is from before checkpoints, can have no other witness.
func (r *Replica) mayResume(now time.Time, w way) (bool, error) {
	var settled uint64
	for _, n := range r.shelf.Advice().Checkpoints {
		if n.Settled {
			settled = n.Source.Snapshot.Step
		}
	}
	if r.isArchive || w.step <= settled {
		return true, nil
	}
	reached, err := r.shelf.FetchResults(now, settled, w.step)
	lacked := r.shelf.Next(reached) // or nil, if it is too old to be kept
	hadCompany := lacked != nil && lacked.InheritedStep != nil && lacked.Totals().Members > 1
	return reached >= w.step || err != nil && !hadCompany, err
}

// best returns the way that downloads least, among those that were stuck longest ago, or never.
//
// It is asked again and again. A link that brings results faster than the stage makes them keeps to the checkpoint that
// it began. A slower one moves on to newer ones, and so its way never grows much longer than one.
func (r *Replica) best(ways []way, end uint64) way {
	if r.isArchive && !r.journey.isAdrift {
		ways = prefer(ways, func(w way) bool { return w.isOwn() || checkpoint.Same(w.source.Snapshot, r.footing.GetTrusted()) })
	}
	return slices.MinFunc(ways, func(a, b way) int {
		return cmp.Or(
			r.shelf.FailedAt(a.step, end, a.start != named).Compare(r.shelf.FailedAt(b.step, end, b.start != named)),
			cmp.Compare(r.relaunches(a), r.relaunches(b)),
			cmp.Compare(r.price(a, end), r.price(b, end)))
	})
}

// prefer leaves out the ways that do not fit, unless none does.
func prefer(ways []way, fits func(way) bool) []way {
	if fitting := slices.DeleteFunc(slices.Clone(ways), func(w way) bool { return !fits(w) }); len(fitting) > 0 {
		return fitting
	}
	return ways
}

func (r *Replica) price(w way, end uint64) uint64 {
	sizeBytes := w.source.GetSnapshot().GetSizeBytes()
	price, penalty := sizeBytes, uint64(0)
	for _, item := range r.shelf.States() {
		if checkpoint.Same(item.Snapshot, w.source.GetSnapshot()) {
			price, sizeBytes, penalty = price-min(price, uint64(item.HeldBytes())), 0, 0
		} else if item.Result() == nil {
			penalty = sizeBytes / 2 // a fetch takes a moment to get going, so it is given up only for a clear gain
		}
	}
	return price + penalty + r.shelf.Rollbacks().Results(w.step, end)*max(1, r.shelf.Advice().ResultBytes)
}

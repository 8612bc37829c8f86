package checkpoint

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// The peers are given this long to say what their disks can make, once they are told of a stall.
	countingTakes = 2 * time.Second
	// A result that a peer lists is given this long to reach a stuck trainer. The list may be wrong, or a lie.
	listedArrivesIn = 20 * time.Second
	// The ledger is asked for this many receipts at a time.
	mostUnread = 64
	// The organiser is shown this many of the peers that a stage waits for.
	mostAwaited = 8
	// A claim that comes in the midst of a stall has its own time. A key could otherwise make one after another.
	mostClaims = 4
)

// Losses are the stages whose trainers cannot reach their states. The zero value has none.
//
// Silence is not loss, so no timer gives up a step. A stage waits until its peers are back, or the organiser
// waives the steps, or everybody who had them has been revoked or has itself said that it lacks them.
type Losses struct {
	// Pipelined stages roll back together.
	Pipelined bool
	byStage   map[int]*loss
	watched   []watch // by stage
}

// A watch is what one conductor has seen of a stage. Only of the steps that it saw decided does it know every holder:
// no receipt names an archive, or a peer that came after it.
type watch struct {
	fromStep uint64
	away     map[uint64]absentee // which outlasts the conductor's own memory of a volunteer
}

type absentee struct {
	name string
	step uint64
}

// note remembers how far the silent had come, for as long as the archives have less.
func (w *watch) note(peers []Peer, s *stock) {
	for _, p := range peers {
		if !p.Silent {
			delete(w.away, p.ID)
			continue
		}
		step := p.furthest(s.stage, s.rollbacks)
		if at := p.Standing.Fetching; at != nil && int(at.Stage) == s.stage {
			step = max(step, at.Step)
		}
		if step > w.away[p.ID].step {
			w.away[p.ID] = absentee{p.Name, step}
		}
	}
	maps.DeleteFunc(w.away, func(_ uint64, a absentee) bool {
		return a.step+recentSteps < s.archived || s.rollbacks.Undid(a.step)
	})
}

type loss struct {
	step             uint64 // beyond which nobody can get
	decided          uint64
	since, claimedAt time.Time
	listedAt         time.Time // when the result that is needed next first was
	isClaimed        bool
	claims           int
	// What the receipts after that step show. Some earlier ones are read too, for their members, and as a pipeline may have to go further back.
	readAfter  uint64
	aborted    map[uint64]bool
	read       map[uint64]bool
	holders    map[uint64]string // the names of those who may have had a later step
	lastCommit uint64
	incomplete bool // some are too old to be kept

	shown     *pb.ArchiveGlance_Loss // nil while it may be no loss
	isCertain bool
}

// Watch notes the stages that a new census finds stalled.
func (l *Losses) Watch(now time.Time, census Census, archives *Archives, revoked map[uint64]bool, deadline time.Duration) {
	before := l.byStage
	l.byStage = map[int]*loss{}
	for stage := range census.stages {
		s := &census.stages[stage]
		if stage == len(l.watched) {
			l.watched = append(l.watched, watch{s.decided, map[uint64]absentee{}})
		}
		watched := &l.watched[stage]
		watched.note(census.peers, s)
		step, stalls := s.stallsAt()
		if !stalls {
			continue
		}
		lost := before[stage]
		if lost == nil || lost.step != step || lost.decided < s.changedAt {
			lost = &loss{step: step, since: now, claimedAt: now, readAfter: step, read: map[uint64]bool{}, aborted: map[uint64]bool{}, holders: map[uint64]string{}}
			lost.readAfter -= min(step, recentSteps)
		}
		l.byStage[stage], lost.decided, lost.shown, lost.isCertain = lost, s.decided, nil, false
		// A trainer that claims a later step has been asked to save it. It may be dead, or only computing.
		// Nor is its word taken while the silent, who could contradict it, have their seats.
		isNewClaim := s.furthest > step && !lost.isClaimed && lost.claims < mostClaims
		if lost.isClaimed = s.furthest > step; isNewClaim {
			lost.claims++
		}
		if s.hasSilent || isNewClaim {
			lost.claimedAt = now
		}
		isOnItsWay := lost.awaitsListed(now, s)
		if s.furthest > step && now.Sub(lost.claimedAt) < 2*deadline {
			continue
		}
		shown := &pb.ArchiveGlance_Loss{At: &pb.Position{Stage: uint32(stage), Step: step}, AllStages: l.Pipelined, Tied: s.tied}
		shown.Unvouched = slices.ContainsFunc(s.sources, func(o *pb.Source) bool { return o.Snapshot.Step > step })
		awaited := lost.awaited(census, stage, watched.away, revoked)
		lost.shown, shown.Awaited, shown.AwaitedCount = shown, awaited[:min(len(awaited), mostAwaited)], uint32(len(awaited))

		shown.Counting = now.Sub(lost.since) < countingTakes || len(lost.unread()) > 0 || archives.areCounting(now, stage, step+1) ||
			archives.haveResult(now, stage, step+1) || isOnItsWay
		together := census.stages[stage : stage+1]
		if l.Pipelined {
			together = census.stages
			for other := range together {
				shown.Counting = shown.Counting || archives.areCounting(now, other, step)
			}
		}
		if to, found := census.commonStep(together, step, lost.aborted); found && !shown.Counting {
			shown.Waiver = &pb.Waiver{Stage: uint32(stage), ToStep: to, LastStep: max(lost.lastCommit, step+1), StalledAtMs: uint64(lost.since.UnixMilli())}
			if lost.incomplete && lost.lastCommit == 0 { // only aborts are kept
				shown.Waiver.LastStep = max(s.changedAt, step+1)
			}
			knowsAll := watched.fromStep <= step && !lost.incomplete
			lost.isCertain = to == step && to > 0 && knowsAll && len(awaited) == 0 && !shown.Unvouched && archives.allLack(now, stage)
		}
	}
}

// awaitsListed reports whether somebody who answers has the result that the stuck trainers need, and it may yet reach them.
// They hear of a holder in another stage only once they are stuck.
func (l *loss) awaitsListed(now time.Time, s *stock) bool {
	if len(s.stuckAt) == 0 || !s.results[l.step+1] {
		return false
	}
	if l.listedAt.IsZero() {
		l.listedAt = now
	}
	return now.Sub(l.listedAt) < listedArrivesIn
}

// awaited lists the names of the peers that may have a later step. One has said that it has none if it answers, is
// stuck at the lost step itself, and has saved nothing later, nor any file that it cannot read.
func (l *loss) awaited(census Census, stage int, away map[uint64]absentee, revoked map[uint64]bool) (names []string) {
	holders := maps.Clone(l.holders)
	for id, a := range away {
		if a.step > l.step {
			holders[id] = a.name
		}
	}
	for _, p := range census.peers {
		switch furthest := p.furthest(stage, census.stages[stage].rollbacks); {
		case p.Archive:
		case furthest > l.step:
			holders[p.ID] = p.Name
		case !p.Silent && p.Standing.Stuck && !p.Standing.Unread && p.Stage == stage && p.Standing.Trainer.GetStep() == l.step:
			delete(holders, p.ID)
		}
	}
	for id, name := range holders {
		if !revoked[id] {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func (l *loss) unread() (steps []uint64) {
	for step := l.decided; step > l.readAfter && len(steps) < mostUnread; step-- {
		if !l.read[step] {
			steps = append(steps, step)
		}
	}
	return steps
}

// Unread lists receipts that should be read from the ledger, and given to Learn or Miss.
func (l *Losses) Unread() (all []*pb.Position) {
	for _, stage := range slices.Sorted(maps.Keys(l.byStage)) {
		if lost := l.byStage[stage]; lost.shown != nil {
			for _, step := range lost.unread() {
				all = append(all, &pb.Position{Stage: uint32(stage), Step: step})
			}
		}
	}
	return all
}

// Learn takes a receipt that was unread. Any seat that was there may have had that step's state, member or not.
// It reports whether the step is one that somebody can still reach.
func (l *Losses) Learn(r *pb.Receipt, rollbacks Rollbacks) (isReached bool) {
	lost := l.byStage[int(r.Stage)]
	if lost == nil {
		return false
	}
	if lost.read[r.Step] = true; r.Step <= lost.step {
		lost.aborted[r.Step] = r.Aborted != "" && r.Rollback() == nil
		return !rollbacks.Undid(r.Step)
	}
	if rollbacks.Undid(r.Step) {
		return false
	}
	if r.Aborted == "" {
		lost.lastCommit = max(lost.lastCommit, r.Step)
	}
	for _, m := range r.Members {
		lost.holders[m.Id] = m.Name
	}
	for _, d := range r.Dropped {
		if d.Reason > pb.Drop_REASON_LEFT {
			lost.holders[d.Id] = d.Name
		}
	}
	return false
}

// Miss says that the ledger no longer has a receipt that was unread, nor any before it.
func (l *Losses) Miss(at *pb.Position) {
	if lost := l.byStage[int(at.Stage)]; lost != nil {
		lost.readAfter, lost.incomplete = max(lost.readAfter, at.Step), lost.incomplete || at.Step > lost.step
	}
}

// Rollback returns the one that a stage's open step should make, or nil, and whether the organiser has asked for it.
func (l *Losses) Rollback(last *pb.Receipt, waivers []*pb.Waiver) (_ *pb.Rollback, waived bool) {
	lost := l.byStage[int(last.GetStage())]
	if last == nil || lost == nil || lost.decided != last.Step || lost.shown.GetWaiver() == nil {
		return nil, false
	}
	waived = slices.ContainsFunc(waivers, func(w *pb.Waiver) bool { return proto.Equal(w, lost.shown.Waiver) })
	if !waived && !lost.isCertain {
		return nil, false
	}
	return &pb.Rollback{ToStep: lost.shown.Waiver.ToStep, AtStep: last.Step + 1}, waived
}

// Glance shows the losses to the organiser.
func (l *Losses) Glance() (all []*pb.ArchiveGlance_Loss) {
	for _, stage := range slices.Sorted(maps.Keys(l.byStage)) {
		if shown := l.byStage[stage].shown; shown != nil {
			all = append(all, shown)
		}
	}
	return all
}

package checkpoint

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// An archive reports twice a second. Nothing waits for it, so it is given longer than a member.
const archiveSilentAfter = 5 * time.Second

// Archives are what the conductor knows of the run's archives, and of the stages that need them.
// The zero value has heard of none.
type Archives struct {
	heard  map[uint64]heardArchive
	losses map[int]loss // by stage
	inUse  bool
	since  time.Time // of the first census
}

type heardArchive struct {
	*pb.Report
	at time.Time
}

func (h heardArchive) isSilent(now time.Time) bool {
	return h.Leaving || now.Sub(h.at) > archiveSilentAfter
}

// A loss is a stage whose trainers cannot get beyond a step.
type loss struct {
	step       uint64
	since      time.Time
	rollBackAt time.Time // zero while no archive answers
	unvouched  bool      // a later snapshot is withheld
}

// Hear takes an archive's report, and answers it for each stage.
func (a *Archives) Hear(now time.Time, id uint64, report *pb.Report, census Census, resultBytes uint64) (all []*pb.ArchiveAdvice) {
	if a.heard == nil {
		a.heard = map[uint64]heardArchive{}
	}
	if old := a.heard[id]; old.GetLife() != report.Life || old.GetNumber() < report.Number {
		a.heard[id] = heardArchive{report, now}
	}
	for stage, s := range census.stages {
		standing := &pb.Standing{}
		if stages := report.Archive.Stages; stage < len(stages) {
			standing = stages[stage]
		}
		advice := census.advise(standing, &pb.Position{Stage: uint32(stage), Step: s.decided}, resultBytes)
		all = append(all, &pb.ArchiveAdvice{Advice: advice, Common: s.common, Peers: s.peers, Parting: s.parting})
	}
	return all
}

// Peers returns the archives as a census counts them: once for each stage.
func (a *Archives) Peers(now time.Time) (peers []Peer) {
	for id, h := range a.heard {
		for _, standing := range h.Archive.Stages {
			if !h.isSilent(now) {
				peers = append(peers, Peer{ID: id, Address: h.Address, Stage: -1, Archive: true, Standing: standing})
			}
		}
	}
	return peers
}

// Stay says whether a peer that wants to leave should wait. It is nil while an archive may only be unheard yet.
func (a *Archives) Stay(now time.Time, id uint64, census Census) *bool {
	for _, h := range a.heard {
		if !h.isSilent(now) && h.Archive.Trouble.GetWriteError() == "" {
			return new(!census.letsGo(id))
		}
	}
	if a.since.IsZero() || now.Sub(a.since) < archiveSilentAfter {
		return nil
	}
	return new(false)
}

// Watch notes the stages that a new census finds lost. Their peers may only be away, so a stage waits for them about
// as long as it could take to do the lost steps again: one deadline for each. That never costs more than twice the best choice.
func (a *Archives) Watch(now time.Time, census Census, deadline time.Duration) {
	before := a.losses
	a.since = cmp.Or(a.since, now)
	a.losses = map[int]loss{}
	for stage, s := range census.stages {
		if a.inUse = a.inUse || len(s.sources) > 0; !s.isLost() {
			continue
		}
		l := loss{step: s.furthest, since: now}
		l.unvouched = slices.ContainsFunc(s.sources, func(o *pb.Source) bool { return o.Snapshot.Step > l.step })
		if was, ok := before[stage]; ok && was.step == l.step {
			l.since = was.since
		}
		if len(s.archives) > 0 {
			l.rollBackAt = l.since.Add(deadline * time.Duration(max(1, s.rollbacks.Results(l.step, s.decided))))
		}
		a.losses[stage] = l
	}
}

// Rollback returns the one that a stage's open step should make, or nil.
func (a *Archives) Rollback(now time.Time, last *pb.Receipt) *pb.Rollback {
	l := a.losses[int(last.GetStage())]
	// The census may be from before the last receipt, which may have rolled back already.
	done := Rollbacks(last.GetRollbacks())
	if last == nil || l.rollBackAt.IsZero() || now.Before(l.rollBackAt) || done.Next(l.step) != l.step+1 || done.Undid(l.step) {
		return nil
	}
	return &pb.Rollback{ToStep: l.step, AtStep: last.Step + 1}
}

// Glance is nil in a run that has neither a state nor an archive.
func (a *Archives) Glance(now time.Time) *pb.ArchiveGlance {
	if !a.inUse && len(a.heard)+len(a.losses) == 0 {
		return nil
	}
	glance := &pb.ArchiveGlance{}
	for _, id := range slices.Sorted(maps.Keys(a.heard)) {
		h := a.heard[id]
		archive := &pb.ArchiveGlance_Archive{
			Id: id, Reachable: h.Address != "", Silent: h.isSilent(now), ExportStep: h.Archive.ExportStep, Trouble: h.Archive.Trouble,
		}
		for _, standing := range h.Archive.Stages {
			if standing.Trainer != nil {
				archive.Copies = append(archive.Copies, standing.Trainer)
			}
		}
		glance.Archives = append(glance.Archives, archive)
	}
	for _, stage := range slices.Sorted(maps.Keys(a.losses)) {
		l := a.losses[stage]
		shown := &pb.ArchiveGlance_Loss{At: &pb.Position{Stage: uint32(stage), Step: l.step}, Unvouched: l.unvouched}
		if !l.rollBackAt.IsZero() {
			shown.RollbackInMs = new(uint64(max(0, l.rollBackAt.Sub(now).Milliseconds())))
		}
		glance.Losses = append(glance.Losses, shown)
	}
	return glance
}

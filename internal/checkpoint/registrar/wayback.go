package registrar

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/voice"
)

// Silence is not loss, so no timer gives a step up. The organiser is shown how far each stage can get, and decides.

const (
	// The disks are given this long to come no further, before a rollback is offered.
	countingTakes = 2 * time.Second
	// What a disk says that it leads to is believed for this long against trainers of which most are stuck.
	claimsLast = 20 * time.Second
	// The organiser is shown so many of the peers that a stage waits for.
	mostAwaited = 8
)

// A stall is a stage in which somebody cannot get on, and no disk that answers leads to the present state.
type stall struct {
	reach, claimed  uint64
	reachAt, hungAt time.Time // since when it has been that, and since when most trainers have been stuck
	shown           *pb.ArchiveGlance_Loss
}

func (p *Peer) isHeldUp() bool { return p.Stuck || p.Lacking }

// spans are the steps whose states those who answer can make from checkpoints that anybody may load.
func (s *stage) spans(now time.Time) (spans []*pb.Span) {
	believed := s.believed(now)
	if s.first == nil && slices.ContainsFunc(s.view.Peers, func(p *Peer) bool { return p.MakesFirst }) {
		spans = append(spans, &pb.Span{}) // whoever comes makes it, though the stage has nobody now
	}
	for _, p := range s.stock {
		for _, span := range s.spansOf(p) {
			if !p.Archive {
				span = &pb.Span{FromStep: span.FromStep, ToStep: min(span.ToStep, believed)}
			}
			spans = append(spans, span)
		}
	}
	return slices.DeleteFunc(spans, func(span *pb.Span) bool { return span.ToStep < span.FromStep })
}

func (s *stage) spansOf(p *Peer) []*pb.Span {
	spans := slices.DeleteFunc(slices.Clone(p.Spans), func(span *pb.Span) bool { return !s.isLoadable(span) })
	if p.MakesFirst || Holds(p.Standing, s.first) {
		spans = append(spans, &pb.Span{})
	}
	if p.Stuck && s.hasState(p) && s.isMigrating() { // in any other run, one trainer's state is for the organiser to accept
		spans = append(spans, &pb.Span{FromStep: p.Trainer.Step, ToStep: p.Trainer.Step})
	}
	return spans
}

// Believes reports whether volunteers' words on what they hold of a stage count: not once most of its trainers have long been stuck.
func (r *Registrar) Believes(now time.Time, stage uint32) bool {
	return now.Sub(cmp.Or(r.stages[stage].hungAt, now)) < claimsLast
}

// believed is the furthest step that a volunteer's word counts for. Those who have long been stuck have all fetched what is
// to be had, so no one of them has more than the next.
func (s *stage) believed(now time.Time) uint64 {
	if s.Believes(now, s.index) {
		return s.decided()
	}
	var reaches []uint64
	for _, p := range those(s.peers, func(p *Peer) bool { return p.Stuck && !p.Archive }) {
		reach, _ := s.furthest(s.spansOf(p))
		if s.hasState(p) {
			reach = max(reach, p.Trainer.Step)
		}
		reaches = append(reaches, reach)
	}
	slices.Sort(reaches)
	return reaches[max(len(reaches), 2)-2]
}

// furthest returns the last step that all of some stages' spans have.
func (l *line) furthest(stages ...[]*pb.Span) (step uint64, found bool) {
	for _, span := range slices.Concat(stages...) {
		lacks := func(spans []*pb.Span) bool {
			return !slices.ContainsFunc(spans, func(other *pb.Span) bool { return other.FromStep <= span.ToStep && span.ToStep <= other.ToStep })
		}
		if span.ToStep >= step && !l.rollbacks().Undid(span.ToStep) && !slices.ContainsFunc(stages, lacks) {
			step, found = span.ToStep, true
		}
	}
	return step, found
}

// noteHang gives each claim that goes further than all before it its own time.
func (s *stage) noteHang(now time.Time) {
	var claimed uint64
	for _, p := range s.stock {
		reach, _ := Reach(p.Standing, s.index)
		claimed = max(claimed, min(reach, s.decided()))
	}
	var stuck voice.Poll
	for _, p := range those(s.peers, func(p *Peer) bool { return (p.Computes || p.Stuck) && !p.Archive }) {
		stuck.Add(p.Person, p.Stuck)
	}
	if s.hungAt.IsZero() || claimed > s.claimed || !stuck.Most() {
		s.hungAt, s.claimed = now, claimed
	}
}

func (l *line) watch(now time.Time) {
	for _, s := range l.members {
		s.noteHang(now)
	}
	for _, s := range l.members {
		was := s.shown
		s.shown = nil
		if !slices.ContainsFunc(s.peers, (*Peer).isHeldUp) {
			continue
		}
		reach, found := l.furthest(s.spans(now))
		if was == nil || reach != s.reach {
			s.reach, s.reachAt = reach, now
		}
		if l.isBehind(reach) || !found {
			s.shown = s.describe(now)
		}
	}
}

func (s *stage) describe(now time.Time) *pb.ArchiveGlance_Loss {
	takes := countingTakes
	mayWrite := s.recorded(s.changedAt()) == unrecorded || slices.ContainsFunc(s.teams(s.changedAt()), func(t team) bool { return !t.isLone() })
	if mayWrite && slices.ContainsFunc(s.peers, func(p *Peer) bool { return s.hasPassed(p, s.changedAt()) }) {
		takes = s.patience() // a live replica's checkpoint may yet spare those steps
	}
	loss := &pb.ArchiveGlance_Loss{
		At: &pb.Position{Stage: s.index, Step: s.reach}, AllStages: s.config.Pipelined, Counting: s.view.Incomplete || now.Sub(s.reachAt) < takes,
	}
	loss.Unread = s.unreadDisks()
	loss.Counting = loss.Counting || slices.ContainsFunc(s.peers, func(p *Peer) bool {
		return p.Archive && !p.isHeldUp() && !p.Full && (slices.ContainsFunc(p.Spans, s.isLoadable) || p.Fetching != nil)
	})
	for _, m := range s.receipts[s.changedAt()].GetMembers() {
		if find(s.stock, m.Id) == nil {
			loss.Awaited = append(loss.Awaited, m.Name)
		}
	}
	loss.Awaited, loss.AwaitedCount = loss.Awaited[:min(len(loss.Awaited), mostAwaited)], uint32(len(loss.Awaited))
	for _, step := range s.heldSteps() {
		if step > s.reach && !s.at(step).GetSettled() {
			loss.AcceptableStep = step
		}
	}
	var all [][]*pb.Span
	for _, member := range s.members {
		all = append(all, member.spans(now))
	}
	if to, found := s.furthest(all...); found && !loss.Counting && s.isBehind(to) {
		loss.Waiver = &pb.Waiver{Stage: s.index, ToStep: to, LastStep: s.changedAt(), StalledAtMs: uint64(s.reachAt.UnixMilli())}
	}
	return loss
}

// unreadDisks names those who answer, and may have more of the line's steps than they can say. One that was a member
// may since have been placed elsewhere, and list no file. The offer does not wait for them: a result that has rotted stays unread for good.
func (l *line) unreadDisks() (names []string) {
	for _, p := range those(l.view.Peers, func(p *Peer) bool { return p.Unread }) {
		isOf := func(s *stage) bool {
			wasMember := slices.ContainsFunc(s.receipts[s.changedAt()].GetMembers(), func(m *pb.Receipt_Member) bool { return m.Id == p.id() })
			return wasMember || slices.Contains(s.stock, p)
		}
		if slices.ContainsFunc(l.members, isOf) {
			names = append(names, p.Name)
		}
	}
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	return names[:min(len(names), mostAwaited)]
}

// Losses are the stages that stall for lack of their states.
func (r *Registrar) Losses() (all []*pb.ArchiveGlance_Loss) {
	for _, s := range r.stages {
		if s.shown != nil {
			all = append(all, s.shown)
		}
	}
	return all
}

// waivers are the organiser's for any of the line's stages.
func (l *line) waivers() []*pb.Waiver {
	return slices.DeleteFunc(slices.Clone(l.view.Controls.GetWaivers()), func(w *pb.Waiver) bool {
		return int(w.Stage) >= len(l.stages) || l.stages[w.Stage].line != l
	})
}

// Rollback returns the one that the organiser wants of a stage's open step, or nil, and whether it is a rewind.
func (r *Registrar) Rollback(stage int) (_ *pb.Rollback, rewinds bool) {
	s := r.stages[stage]
	for _, w := range s.waivers() {
		isOffered := proto.Equal(w, s.shown.GetWaiver()) && w.LastStep == s.changedAt() // the word for a stall lapses with it
		if w.Stage == s.index && s.isOpen(w) && (isOffered || s.rewindIsDue(w)) {
			return &pb.Rollback{ToStep: w.ToStep, AtStep: s.decided() + 1}, w.Rewinds
		}
	}
	return nil, false
}

// isOpen reports whether a word has yet to be carried out.
func (l *line) isOpen(w *pb.Waiver) bool {
	return w.ToStep < l.decided() && !slices.ContainsFunc(l.rollbacks(), func(b *pb.Rollback) bool { return b.AtStep > w.LastStep })
}

// fileAt is what a present checkpoint names, or else the first weights, or nil.
func (s *stage) fileAt(step uint64) *pb.Snapshot {
	if record := s.at(step); record != nil {
		return snapshotOf(step, s.fileIn(record))
	}
	return s.first
}

// heldSteps are those of the present checkpoints whose file of this stage somebody has, in order.
func (s *stage) heldSteps() []uint64 {
	held := map[uint64]bool{}
	for _, p := range s.stock {
		for _, saved := range p.Saved {
			if file := s.fileAt(saved.Step); Holds(p.Standing, file) {
				held[file.Step] = true
			}
		}
		if p.MakesFirst {
			held[0] = true
		}
	}
	return slices.Sorted(maps.Keys(held))
}

func (s *stage) disagreeing() (names []string) {
	for _, p := range s.parties {
		names = append(names, p.name)
	}
	return firstNames(names)
}

// failing names those who have let their time pass since the newest checkpoint, or on its very state while that is not settled,
// and those without whom the only one that has the present state is not believed.
func (s *stage) failing() (names []string) {
	for _, f := range s.faults {
		isRecent := f.news > 0 || !s.newest().GetSettled() && f.step >= s.newest().GetStep()
		if isRecent && f.disagreedIn == 0 && !f.lapsed {
			names = append(names, f.name)
		}
	}
	step := s.changedAt()
	members := those(s.peers, func(p *Peer) bool { return !p.Archive && s.isCandidate(p, step) })
	if len(members) == 1 && !s.view.Incomplete && s.recorded(step) != sound && len(s.teams(step)) == 0 {
		names = append(names, s.opponents(members[0].id(), step)...)
	}
	return firstNames(slices.DeleteFunc(names, func(name string) bool { return slices.Contains(s.disagreeing(), name) }))
}

func firstNames(names []string) []string {
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	return names[:min(len(names), mostAwaited)]
}

// Glance shows a stage's checkpoints to those who watch.
func (r *Registrar) Glance(stage int) *pb.ArchiveGlance_Stage {
	s := r.stages[stage]
	glance := &pb.ArchiveGlance_Stage{
		NewestStep: s.newest().GetStep(), SettledStep: s.settled().GetSnapshot().GetStep(), Copies: uint32(len(s.settled().GetHolders())),
		FloorStep: s.floor, AppointedStep: s.step, Interval: s.interval(), HeldSteps: s.heldSteps(), Disagreeing: s.disagreeing(), Difference: s.difference,
		Failing: s.failing(),
	}
	glance.Live = slices.ContainsFunc(s.peers, func(p *Peer) bool { // a trainer may be silent for a whole step, but not for several
		return !p.Archive && p.Computes && !p.isLeaving() && (!p.Unattended || !s.rests(s.viewedAt))
	})
	if newest := s.newest(); newest != nil {
		glance.Basis = s.fileIn(newest).Basis
	}
	for _, p := range those(s.peers, func(p *Peer) bool { return p.Archive }) {
		glance.UnauditedStep = max(glance.UnauditedStep, p.UnauditedStep)
	}
	for _, p := range those(s.peers, func(p *Peer) bool { return p.InDoubt && !p.Archive }) {
		glance.InDoubt = append(glance.InDoubt[:min(len(glance.InDoubt), mostAwaited-1)], p.Name)
	}
	glance.IndependentStep, glance.Rewind = r.LastIndependent(stage), s.glanceAtRewind()
	return glance
}

// LastHolders lists the volunteers without which nobody would come within a step of a stage's present state.
func (r *Registrar) LastHolders() (all []*pb.ArchiveGlance_LastHolder) {
	for _, s := range r.stages {
		before := max(s.changedAt(), 1) - 1
		near := those(s.stock, func(p *Peer) bool {
			reach, _ := Reach(p.Standing, s.index)
			return reach >= before || s.hasPassed(p, before)
		})
		if len(near) == 1 && !near[0].Archive && before > 0 {
			all = append(all, &pb.ArchiveGlance_LastHolder{Stage: s.index, Id: near[0].id(), Name: near[0].Name})
		}
	}
	return all
}

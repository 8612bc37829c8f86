package conductor

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/guard"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline/crew"
	"github.com/commonweal/swarmweave/internal/pipeline/dealer"
	"github.com/commonweal/swarmweave/internal/placement"
)

// piping is the conductor's part in a run with microbatches.
type piping struct {
	passages   []*passage     // of the open step and, with overlap, the next
	lastDealer *dealer.Dealer // whose wiring is warm
	// inheritedStep is the last step whose microbatches an earlier conductor may have dealt, or 0. It knew no plan after inheritedPlan.
	inheritedStep uint64
	inheritedPlan uint64
	isForsaken    bool // see noteForsaken
	watchedAt     time.Time
	// These are of the latest survey.
	matched  [][2]uint64
	leadsS   map[uint64]float64
	spareIDs map[uint64]bool
}

func (c *commons) isPipelined() bool { return c.settings.Pipeline.GetMicrobatches() > 0 }

func (c *Conductor) inheritPipeline() {
	if len(c.passages) > 0 {
		c.inheritedStep, c.inheritedPlan = c.passages[len(c.passages)-1].Step, c.plans.Newest().Version
	}
}

// runPipeline shows the dealers the swarm, and sends the courses that have changed.
func (c *Conductor) runPipeline(now time.Time) {
	if len(c.passages) == 0 || c.isRecovering() {
		return
	}
	c.endStepForRollback(now)
	c.noteForsaken()
	var news []uint64
	var before *dealer.Dealer
	for _, p := range c.passages {
		news = append(news, c.runPassage(now, p, before)...)
		before = p.dealer
	}
	slices.Sort(news)
	for _, id := range slices.Compact(news) {
		if v := c.volunteers[id]; v != nil && v.hello != nil {
			c.order(v, now, &pb.Order{})
		}
	}
}

// noteForsaken finds a step that was begun ahead, and that no trainer has come back for. They may all have done their last,
// so it stays open as one would that had not begun.
func (c *Conductor) noteForsaken() {
	isAwaited := func(s *stage) bool { return s.started() || s.isDecided() }
	c.isForsaken = c.passages[0].Ahead && !slices.ContainsFunc(c.stages, isAwaited)
}

// runPassage takes the dealer of the step before, if that is open. It returns the peers whose courses have changed.
func (c *Conductor) runPassage(now time.Time, p *passage, before *dealer.Dealer) (news []uint64) {
	step := p.Step
	plan := c.plans.For(0, step)
	if p.dealer == nil {
		config := dealer.Config{Key: p.Key, Pipeline: controls.Pipeline(c.settings, plan), Deadline: controls.Deadline(c.settings, plan), Previous: c.lastDealer, Matched: c.matched}
		config.Inherited = step <= c.inheritedStep && plan.Version <= c.inheritedPlan
		p.dealer = dealer.New(config)
	}
	d := p.dealer
	wasRunning := d.IsRunning()
	d.Before, c.lastDealer = before, d
	stages := make([][]dealer.Peer, len(c.stages))
	for i, s := range c.stages {
		if before == nil && (s.round.IsTimed() || s.isDecided()) {
			d.Close(i)
		}
		stages[i] = s.describeCrew(now, p, plan)
	}
	pauses := p.lacksACrew() || slices.ContainsFunc(c.stages, func(s *stage) bool { return s.pausesFor(now) != nil || s.holdsMicrobatches(step) })
	news = d.Tick(now, stages, !pauses && !controls.Halts(plan) && !c.plans.MayChange(0, step))
	for _, crew := range p.crews {
		news = append(news, crew.ClearShowings()...)
		c.bar(p, crew)
	}
	if wasRunning && !d.IsRunning() {
		took, dealt, lost := d.Account(now)
		c.log.Info("microbatches are over", "step", step, "plan", plan.Version, "took", took, "dealt", dealt, "again", d.Repeated(), "lost", lost)
	}
	return news
}

func (s *stage) describeCrew(now time.Time, p *passage, plan *pb.Plan) (peers []dealer.Peer) {
	crew := p.crews[s.index]
	for _, id := range crew.IDs {
		v, stint := s.volunteer(now, id), crew.Stints[id]
		peer, shift := s.describe(now, v), p.In(v.last)
		peer.Shift, peer.Away, peer.Declines = cmp.Or(shift, peer.Shift), v.sitsOut.lasted > s.deadline/2, shift.GetDeclines()
		peer.Barred, peer.HasHandedIn = slices.Contains(crew.Stored.GetBarred(), id), p == s.passage && s.seatOf[id].Known()
		stint.WasAway = stint.WasAway || (p.dealer.IsRunning() && !peer.Present)
		peer.Idled = v.restsUnder(plan)
		peers = append(peers, peer)
	}
	s.excuseStrays(crew, peers)
	return peers
}

func (c *Conductor) bar(p *passage, crew *crew.Crew) {
	for _, id := range p.dealer.Gone() {
		if crew.Bar(id) {
			c.log.Info("its microbatches are dealt again", "peer", c.volunteers[id].name, "step", p.Step)
		}
	}
}

func (s *seat) isBarred() bool {
	return s.stage.passage != nil && slices.Contains(s.stage.passage.crews[s.stage.index].Recorded.Barred, s.id)
}

// refuseBarred drops those that hand in a gradient though they are barred or on probation, and reports whether there were any.
// It must come before each attempt to commit.
func (s *stage) refuseBarred(now time.Time) (wait bool) {
	for _, seat := range s.seats {
		switch {
		case !seat.isMember() || seat.Weight() == 0 || !s.isPipelined():
			continue
		case seat.isBarred():
			seat.rejected = seat.dropped(pb.Drop_REASON_SILENT, "it was silent, cut off or restarted amid the microbatches, so its own were dealt again")
		case seat.wasExcused():
			seat.rejected = seat.dropped(pb.Drop_REASON_BAD_INPUT, "it was given no microbatches, so its weight must be 0")
		default:
			continue
		}
		s.refuse(now, seat, seat.rejected)
		wait = true
	}
	return wait
}

// endStepForRollback keeps a rollback from waiting for the other stages' rounds. Its holders might return meanwhile.
func (c *Conductor) endStepForRollback(now time.Time) {
	lost := slices.IndexFunc(c.stages, func(s *stage) bool { return s.rollsBack })
	for _, s := range c.stages {
		if lost >= 0 && !s.isDecided() {
			s.endForRollback(func() {
				s.abort(now, fmt.Sprintf("stage %d of the pipeline has lost steps, so every stage rolls back", lost))
			})
		}
	}
}

func (c *commons) describe(now time.Time, v *volunteer) dealer.Peer {
	return dealer.Peer{
		ID: v.id, Life: v.last.GetLife(), Address: v.address(), Site: v.site, Link: min(c.estimator.Up(v.id).Likely, c.estimator.Down(v.id).Likely),
		Present: v.silence(now) == nil, Quiet: v.IsQuiet(now), Excused: v.quarantined || !c.hasMemory(v), LeadS: c.leadsS[v.id], Shift: v.last.GetShift(),
		Follows: v.last != nil && v.last.Epoch == c.epoch, Spare: c.spareIDs[v.id],
	}
}

// excuseStrays keeps microbatches from the replicas that are on probation, unless nobody else could do them.
// Those with the least of it left then work.
func (s *stage) excuseStrays(crew *crew.Crew, peers []dealer.Peer) {
	least := math.MaxInt
	for _, peer := range peers {
		if seat := s.seatOf[peer.ID]; seat != nil && seat.isMember() && peer.Present && peer.TakesMicrobatches() {
			least = min(least, seat.conduct.Left)
		}
	}
	for i, peer := range peers {
		probation := s.volunteers[peer.ID].conduct.Left
		peers[i].Excused = peer.Excused || probation > least
		crew.Stints[peer.ID].NoteExcused(probation > 0 && peers[i].Excused)
	}
}

func (c *commons) hasMemory(v *volunteer) bool {
	return placement.Peer{Contributes: true, MemoryBytes: float64(v.hello.GetStageMemoryBytes())}.Serves(c.work())
}

// neededMemoryBytes is 0 unless the volunteer lacks it for microbatches.
func (c *commons) neededMemoryBytes(v *volunteer) uint64 {
	if !c.isPipelined() || c.hasMemory(v) {
		return 0
	}
	return uint64(c.work().StageBytes())
}

// coursesOf returns a volunteer's for the open step and for the next. Either may be nil.
func (c *commons) coursesOf(v *volunteer) (open, next *pb.Course) {
	var courses [2]*pb.Course
	for i, p := range c.passages {
		if p.dealer == nil {
			continue
		}
		if course := p.dealer.Course(v.id); course != nil {
			s := c.stages[course.Stage]
			course.Cleared, course.Sketched = p.crews[s.index].Stints[v.id].Cleared(), s.last.GetSketched()
			course.MostForward, course.MostBackward = guard.MostSizes(guard.Of(s.receivers(true).last), guard.Of(s.receivers(false).last))
			course.Shunned = append(guard.Shunned(v.id, guard.Of(s.last)), guard.Shunned(v.id, guard.Of(s.receivers(false).last))...)
			courses[i] = course
		}
	}
	return courses[0], courses[1]
}

// isPiping reports whether the open step's microbatches have begun, or may have under an earlier conductor.
func (s *stage) isPiping() bool { return s.firstUnpiped() > s.step }

// firstUnpiped is the step after the last of which that is so, or 0.
func (s *stage) firstUnpiped() (step uint64) {
	for _, p := range s.passages {
		mayHaveAsked := func(id uint64) bool {
			v := s.volunteers[id]
			return v == nil || v.hello == nil || p.In(v.last).GetAsked()
		}
		if (p.dealer != nil && p.dealer.HasBegun()) || (p.Step <= s.inheritedStep && !p.lacksACrew() && slices.ContainsFunc(p.crews[s.index].IDs, mayHaveAsked)) {
			step = p.Step + 1
		}
	}
	return step
}

// resultNorm is the norm of the result that a pipeline's stage commits: the median of what its holders have measured.
func (s *stage) resultNorm() float64 {
	var squares []float64
	for _, seat := range s.seats {
		if holds, _ := seat.Confirms(); holds && seat.progress.GetNorms().GetResultSquares() < math.Inf(1) {
			squares = append(squares, max(0, seat.progress.GetNorms().GetResultSquares()))
		}
	}
	if !s.isPipelined() {
		return 0
	}
	return math.Sqrt(upperMedian(squares))
}

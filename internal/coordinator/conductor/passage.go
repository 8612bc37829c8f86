package conductor

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/allreduce/guard"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/coordinator/plans"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline/crew"
	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/step/message"
)

// With overlap, a step may be computed ahead: on a state as many steps before it as may be open. But no state will do that is from
// before its edition, as trainers have loaded only the last, or from before an abort.
// So the ledger alone says which states a step takes, and an abort, for whatever cause, voids all that was done for later steps.

// A trainer that is later than half of its stage by this, and by a quarter of the step, loses its microbatches.
const leastGrace = 2 * time.Second

// A passage is an undecided step, open or not, with what the conductor knows of it beside its table.
type passage struct {
	key    step.Key // with no entry
	plan   *pb.Plan
	crews  []*crew.Crew // by stage
	roster crew.Roster
	work   *step.Step      // nil until it is open
	seats  []step.SeatView // of that, as of the last tick

	askedAt, openedAt time.Time // since when a trainer has been there for it; and as this conductor saw it
}

func (p *passage) isAhead() bool { return p.key.Base+1 < p.key.Step }

func (p *passage) isComputing() bool { return p.work != nil && !p.work.IsComplete() }

// lacksTrainers reports whether some stage has none that could take a task.
func (p *passage) lacksTrainers() bool {
	return slices.ContainsFunc(p.crews, func(own *crew.Crew) bool { return !own.Has((*crew.Stint).IsReady) })
}

// accountOf is nil if the volunteer has said nothing of the open step.
func (p *passage) accountOf(v *volunteer) *pb.SeatAccount {
	for _, account := range v.last.GetWork().GetSteps() {
		if p.work != nil && message.ToKey(account.Key) == p.work.Key() {
			return account
		}
	}
	return nil
}

// turnPassages has the passages follow the stages, the plans and the queue.
func (c *Conductor) turnPassages(now time.Time) {
	s := c.stages[0] // all are at one step
	if !c.isPipelined() || s.plan == nil {
		return
	}
	c.passages = each(s.keys(), func(key step.Key) *passage {
		p := c.passageOf(key)
		if p == nil {
			p = c.newPassage(key)
		}
		p.plan = c.plans.For(0, key.Step)
		return p
	})
	for _, work := range c.queue.Open() {
		if p := c.passageOf(work.Key()); p != nil && work.Shape == c.shapeOf(p) {
			p.work, p.openedAt = work, cmp.Or(p.openedAt, now)
		} else {
			work.Doom(step.Abort{Cause: step.Cancelled, Detail: "the run's recipe or its history was replaced while the step was open"})
		}
	}
}

func (s *stage) depth() uint64 {
	return uint64(controls.Depth(s.overlaps(), controls.Level(s.plan.GetControls())))
}

// keys are those of the stage's step, and of all that may be open beside it.
func (s *stage) keys() []step.Key {
	earliest, depth := s.step-1, s.depth()
	if s.last != nil && s.last.Aborted == "" && proto.Equal(s.last.Edition, s.edition()) {
		if earliest--; s.last.Key != nil { // the first releases stored none
			earliest = s.last.Key.Base
		}
	}
	keys := make([]step.Key, depth)
	for i := range keys {
		number := s.step + uint64(i)
		keys[i] = step.Key{Step: number, Plan: s.plans.For(0, number).Version, Base: max(earliest+depth, number) - depth}
	}
	keys[0].Plan = s.plan.Version
	return keys
}

// passageOf takes a key with any entry, and may return nil.
func (c *commons) passageOf(key step.Key) *passage {
	key.Entry = 0
	if i := slices.IndexFunc(c.passages, func(p *passage) bool { return p.key == key }); i >= 0 {
		return c.passages[i]
	}
	return nil
}

func (c *commons) newPassage(key step.Key) *passage {
	p := &passage{key: key}
	for _, s := range c.stages {
		own := crew.New(key, s.index, plans.PeersIn(c.plans.For(s.index, key.Step), s.index))
		for _, id := range own.IDs {
			if v := c.volunteers[id]; v != nil {
				own.Hear(id, v.last.GetWork())
			}
		}
		p.crews = append(p.crews, own)
	}
	return p
}

func (c *commons) shapeOf(p *passage) step.Shape {
	settings := c.pipelineOf(p)
	return step.Shape{Stages: len(c.stages), Microbatches: int(settings.Microbatches), Ring: settings.Ring}
}

// oldest is the stages' own step. Without a pipeline or a plan it is blank.
func (c *commons) oldest() *passage {
	if len(c.passages) == 0 {
		return &passage{}
	}
	return c.passages[0]
}

// muster shows the crews their peers. After a takeover, one that has yet to be heard is taken to be the worker that the table has.
func (c *Conductor) muster(now time.Time, p *passage) {
	oldest, seated := c.oldest(), make(map[uint64]step.Worker, len(p.seats))
	if p.work != nil {
		p.seats = p.work.Seats()
	}
	for _, seat := range p.seats {
		if stint := p.crews[seat.Stage].Stints[seat.Peer]; stint != nil {
			stint.HasWorked, stint.IsFenced = true, seat.Fault != 0
		}
		if seat.Fault == 0 {
			seated[seat.Peer] = seat.Worker
		}
	}
	peers := make([][]crew.Peer, len(c.stages))
	for stage, own := range p.crews {
		peers[stage] = make([]crew.Peer, 0, len(own.IDs))
		for _, id := range own.IDs {
			v := c.volunteer(now, id)
			worker := step.Worker{Peer: id, Incarnation: cmp.Or(v.last.GetLife(), seated[id].Incarnation)}
			if v.silence(now) != nil || worker.Incarnation == 0 {
				continue
			}
			work := v.last.GetWork()
			peers[stage] = append(peers[stage], crew.Peer{
				Worker: worker, Form: &v.form, Work: work, IsReachable: v.address() != "", Rank: c.ranks[id], Link: c.linkOf(v),
				IsOff: v.restsUnder(p.plan) || v.onlyAggregates() || work.GetIdle() || work.GetLeaving(), Hindrance: c.stages[stage].whyUnfit(p, v),
				IsSpare: c.spareIDs[id], IsSeated: seated[id] == worker, Probation: v.conduct.Left, Finding: c.stages[stage].findingOn(id, own.Stints[id].Unproven()),
				IsAwaited: p != oldest && oldest.crews[stage].Stints[id].MayWork(),
			})
		}
		peers[stage] = c.stages[stage].withoutTheDying(now, own, peers[stage])
	}
	deadline := controls.Deadline(c.settings, p.plan)
	grace := min(max(leastGrace, seconds(p.roster.TakesS(c.shapeOf(p).Microbatches)/4)), max(leastGrace, deadline/2))
	p.roster = crew.Muster(now, p.crews, peers, crew.Terms{
		Pipeline: c.pipelineOf(p), Stages: len(c.stages), IsOldest: p == oldest && p.work != nil, IsNeeded: p == oldest || (p == c.passages[1] && oldest.work != nil && oldest.work.IsComplete()),
		Grace: grace, LongestGrace: max(grace, deadline/2), Mixes: slices.ContainsFunc(c.stages, func(s *stage) bool { return guard.Quarrels(guard.Of(s.last)) != nil }),
	})
	for stage, candidates := range p.roster.Stages {
		for i, candidate := range candidates {
			candidates[i].IsUnready = !p.crews[stage].Stints[candidate.Peer].IsReady()
			candidates[i].UploadS = c.stages[stage].uploadS(candidate.Peer)
		}
	}
	c.listTheSilent(now, p)
	p.askedAt = cmp.Or(p.askedAt, now)
	if !c.isAskedFor(now, p, p.key.Base) {
		p.askedAt = time.Time{}
	}
}

// listTheSilent adds the workers against which nothing is known but their silence. The step says whether it waits for them.
func (c *Conductor) listTheSilent(now time.Time, p *passage) {
	isMet := map[uint64]bool{}
	for _, seat := range slices.Backward(p.seats) {
		v, isLast := c.volunteers[seat.Peer], !isMet[seat.Peer]
		isMet[seat.Peer] = true
		if !isLast || v == nil || (seat.Fault != 0 && seat.Fault != step.Undelivered) {
			continue
		}
		if v.silence(now).GetReason() == pb.Drop_REASON_SILENT && cmp.Or(v.last.GetLife(), seat.Incarnation) == seat.Incarnation {
			p.roster.Stages[seat.Stage] = append(p.roster.Stages[seat.Stage], step.Candidate{Worker: seat.Worker, IsSilent: true})
		}
	}
}

// withoutTheDying gives up a worker before its silence is sure, if others are ready, and its round has left it behind or it is likely dead.
// More than a few at once are rather behind one bad link.
func (s *stage) withoutTheDying(now time.Time, own *crew.Crew, peers []crew.Peer) []crew.Peer {
	const few = 12 // one in so many
	isLeftBehind := func(v *volunteer) bool { return s.seatOf[v.id] != nil && s.isLeftBehind(now, s.seatOf[v.id]) }
	isDoubtful := func(p crew.Peer) bool {
		return s.volunteers[p.Peer].Unheard(now) > presumeAfter || isLeftBehind(s.volunteers[p.Peer])
	}
	couldRepair := func(p crew.Peer) bool { return own.Stints[p.Peer].IsReady() && !isDoubtful(p) }
	if doubtful := len(those(peers, isDoubtful)); doubtful == 0 || doubtful > max(1, len(peers)/few) || !slices.ContainsFunc(peers, couldRepair) {
		return peers
	}
	return slices.DeleteFunc(peers, func(p crew.Peer) bool {
		v := s.volunteers[p.Peer]
		return isDoubtful(p) && (isLeftBehind(v) || s.allChurn.IsLikelyDead(now, &v.life))
	})
}

// isFenced reports whether the peer has had seats in the stage's step, and has none left.
func (s *seat) isFenced() bool { return s.stint().IsFenced }

// inTable lists the peer's seats in the table of the stage's step, as of the last tick.
func (s *seat) inTable() []step.SeatView {
	return those(s.stage.oldest().seats, func(view step.SeatView) bool { return view.Peer == s.id })
}

func (c *commons) linkOf(v *volunteer) float64 {
	return min(c.estimator.Up(v.id).Likely, c.estimator.Down(v.id).Likely)
}

// isAskedFor reports whether a trainer that has applied some step is there for a later one, by the word of a peer that is.
func (c *commons) isAskedFor(now time.Time, p *passage, applied uint64) bool {
	return slices.ContainsFunc(p.crews, func(own *crew.Crew) bool {
		return slices.ContainsFunc(own.IDs, func(id uint64) bool {
			return own.Stints[id].IsThereAfter(applied) && c.volunteers[id].silence(now) == nil
		})
	})
}

// whyUnfit is empty unless a volunteer's gradient could not be made, or would not count.
func (s *stage) whyUnfit(p *passage, v *volunteer) string {
	switch seat := s.seatOf[v.id]; {
	case !s.hasMemory(v):
		return "it lacks the memory"
	case v.quarantined:
		return "its link cannot send a gradient within the deadline"
	case p == s.oldest() && !s.mayContribute(seat):
		return "its stage's round has had to do without it"
	}
	return ""
}

// stint is that of the stage's step. Without a pipeline it is blank.
func (s *seat) stint() *crew.Stint {
	if p := s.stage.oldest(); p.crews != nil && !s.guest {
		return p.crews[s.stage.index].Stints[s.id]
	}
	return &crew.Stint{}
}

// sightings are what the peer has had from its neighbours in the stage's step.
func (s *seat) sightings() []*pb.Sighting {
	return s.stage.oldest().accountOf(s.volunteer).GetSightings()
}

// cellsOwed is its share of that step, as of the last tick.
func (s *seat) cellsOwed() (cells int) {
	for _, view := range s.inTable() {
		cells += view.Owed
	}
	return cells
}

// cellsCounted are those in its hand-in.
func (s *seat) cellsCounted() (cells int) {
	for _, c := range s.contributions {
		cells += c.Cells.CountWithout()
	}
	return cells
}

// visits is how many cells of the stage one microbatch has.
func (s *stage) visits() int {
	return step.Shape{Microbatches: 1, Ring: s.settings.Pipeline.GetRing()}.Width(s.index)
}

// lostMicrobatches counts those that the stage's average lacks.
func (s *stage) lostMicrobatches() uint32 {
	cells := 0
	for _, seat := range those(s.seats, (*seat).isMember) {
		cells += seat.cellsCounted()
	}
	return uint32(max(0, int(s.pipelineAt(s.step).GetMicrobatches())-cells/s.visits()))
}

// crews are the stage's own, in all passages.
func (s *stage) crews() []*crew.Crew {
	return each(s.passages, func(p *passage) *crew.Crew { return p.crews[s.index] })
}

// awaitsRecord reports whether microbatches wait for a record of the stage, and one can be made.
func (s *stage) awaitsRecord() bool {
	return !s.isStale() && slices.ContainsFunc(s.crews(), func(c *crew.Crew) bool { return !c.IsStored() })
}

// tellCrews gives each of the stage's crews each of a record's passages. That of the last step has the open one's too.
func (s *stage) tellCrews(m *pb.Membership, tell func(*crew.Crew, *pb.Passage)) {
	for _, own := range s.crews() {
		for _, stored := range m.Passages {
			tell(own, stored)
		}
	}
}

// isDoneWithout reports whether a step that is computed ahead is open, and a seat has no part in it.
func (s *stage) isDoneWithout(late *seat) bool {
	p := s.oldest()
	return p.work != nil && p.isAhead() && !late.stint().HasWorked
}

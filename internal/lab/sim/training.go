package sim

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

// A Story is one of the runs that a seed makes up.
type Story string

// The stories.
const (
	// Averaging has trainers that only hand in.
	Averaging Story = "averaging"
	// Training has a pipeline, a state for each stage, or both, and faults that lie in wait for changes of plan.
	Training Story = "training"
	// Long is a training story with states, and a storm so long that old results go and rounding adds up. So is one in 31 of the others.
	Long Story = "long"
	// Ring is a training story whose pipeline has the loss in its first stage, and whose stages differ in length.
	Ring Story = "ring"
	// Idling is a training story whose every plan idles half of the peers, chosen by chance.
	Idling Story = "idling"
	// Overlap is a training story with long steps and six peers or more, so that some upload while the others compute.
	// In every fourth seed its pipeline is a ring.
	Overlap Story = "overlap"
	// Guests has several stages, and so few peers that can be dialled that some stage must borrow its owners.
	// In every other seed the stages have states, which must then be fetched through a relay.
	Guests Story = "guests"
	// Attrition has a larger stage and long rounds, in each of which 5 to 30% of the peers die.
	Attrition Story = "attrition"
	// Fickle is an attrition story of more rounds, in which most of the first peers stay throughout, and the rest come and go.
	Fickle Story = "fickle"
)

// A TrainingTally counts what only the training stories have.
type TrainingTally struct {
	// Microbatches were committed, in one stage each. Loads are of snapshots, and Replays of missed steps.
	Microbatches, Loads, Replays int
	// Moves are of a peer to another stage. Overslept counts the peers that were paused while a plan came into force,
	// and Orphaned the plans whose conductor was lost between proposing one and its first receipt.
	Moves, Overslept, Orphaned int
	// Ruined counts the stories that ended because the faults had left a stage no checkpoint at all.
	Ruined int
	// Replaced counts the first weights that gave way to others.
	Replaced int
	// Checkpoints counts the records, and Bases their files by why they are believed.
	Checkpoints int
	Bases       [pb.Checkpoint_BASIS_ACCEPTED + 1]int
	// Mishaps are steps that a trainer got wrong once. Disagreements are comparisons that failed, and Objections an archive's.
	Mishaps, Disagreements, Objections int
	// Refusals are of hand-ins as diverged, and Reloads end a drift.
	Refusals, Reloads int
	// Unopposed counts the stories in which a wrong replica had a step to itself, and Adopted its checkpoints that were settled.
	Unopposed, Adopted int
	// Tied counts the steps that a tie aborted, and Revoked the peers that the organiser put out.
	Tied, Revoked int
	// Rollbacks are the receipts that give steps up, and Rewinds the organiser's words to do so with no stall.
	Rollbacks, Rewinds int
	// Vetoed counts the rounds that could have committed, had not another stage of their pipeline aborted.
	Vetoed int
	// SetAside counts the damaged files that an archive has found.
	SetAside int
	// Doubted counts the sound files that were let go for a failed read.
	Doubted int
	// Early counts the hand-ins that were made while their stages still computed.
	Early int
	// Rests counts the steps that peers sat out as idled, and Woken those in which they worked after all.
	Rests, Woken int
	// Ahead counts the microbatches that were computed before their step was the oldest, Deep those on the state of three steps before,
	// and Repeats the passes that added nothing.
	Ahead, Deep, Repeats int
	// Endings are of runs that went on until all their volunteers had left.
	Endings int
	// Editions counts those that began, and Relaunches the trainers that gave way to another's.
	Editions, Relaunches int
}

func (t *TrainingTally) add(other TrainingTally) {
	t.Microbatches += other.Microbatches
	t.Loads += other.Loads
	t.Replays += other.Replays
	t.Moves += other.Moves
	t.Overslept += other.Overslept
	t.Orphaned += other.Orphaned
	t.Ruined += other.Ruined
	t.Replaced += other.Replaced
	t.Refusals += other.Refusals
	t.Rollbacks += other.Rollbacks
	t.Tied += other.Tied
	t.Checkpoints += other.Checkpoints
	for basis, files := range other.Bases {
		t.Bases[basis] += files
	}
	t.Mishaps += other.Mishaps
	t.Disagreements += other.Disagreements
	t.Objections += other.Objections
	t.Adopted += other.Adopted
	t.Rewinds += other.Rewinds
	t.Revoked += other.Revoked
	t.Vetoed += other.Vetoed
	t.SetAside += other.SetAside
	t.Doubted += other.Doubted
	t.Early += other.Early
	t.Rests, t.Woken = t.Rests+other.Rests, t.Woken+other.Woken
	t.Ahead += other.Ahead
	t.Deep += other.Deep
	t.Repeats += other.Repeats
	t.Endings += other.Endings
	t.Editions, t.Relaunches = t.Editions+other.Editions, t.Relaunches+other.Relaunches
	t.Reloads += other.Reloads
	t.Unopposed += other.Unopposed
}

var trainerFaults = []fault{
	{"@ computes slowly", func(_ *world, m *machine, until time.Duration) { m.habits.sluggishUntil = until }},
	{"@ has its trainer restarted", restartTrainer},
}

// chooseTraining decides what the trainers do besides averaging, and in how many stages.
func (w *world) chooseTraining(peers int, seed uint64) {
	w.settings.Stages = uint32(min(peers, pick(w.dice, 1, 2, 2, 2, mostStages)))
	if w.story == Ties {
		w.settings.Stages = 1
	}
	alwaysPiped := w.looksAhead || w.story == Ring || w.story == Idling || w.story == Overlap || w.story == Hangs
	if alwaysPiped || w.lag != nil {
		w.settings.Stages = max(2, w.settings.Stages)
	}
	if w.settings.Stages > 1 && (w.chance(0.75) || alwaysPiped) && !w.isLong && w.lag == nil {
		// With the largest chunks, an activation takes two frames.
		w.settings.Pipeline = &pb.Pipeline{Microbatches: pick[uint32](w.dice, 3, 8, 20), ActivationBytes: uint32(20 * w.bulkValues())}
	}
	if w.looksAhead && w.isPipelined() {
		w.chooseAhead(seed)
	} else if w.story == Overlap {
		w.settings.Pipeline.Microbatches *= 3
	}
	if w.story == Ring || (w.story == Overlap && seed%4 == 0) {
		w.settings.Pipeline.Ring = true
		for range w.settings.Stages {
			w.settings.StageValues = append(w.settings.StageValues, 1+w.Uint64N(w.settings.Values))
		}
	}
	if !w.isPipelined() || w.chance(0.6) || w.story != Training {
		w.stateBytes = 4 * (2 + w.IntN(pick(w.dice, 1, 3)*w.layout.Chunks()*w.bulkValues()))
	}
	w.climate = pick(w.dice, stormy, stormy, stormy, stormy, stormy, hiccups)
	if w.story == Archiving || w.story == Ties || w.story == Hangs || w.story == Hitches || w.isLong || w.lag != nil {
		w.climate = stormy
	}
	if w.story == Hitches && seed%2 == 0 {
		w.settings.Bounds = &pb.Bounds{Norm: hitchesNorm}
	}
	w.isLong = (w.isLong || (seed%31 == 0 && w.lag == nil && !w.isMixed)) && !w.isPipelined() && w.climate == stormy
	w.say("world", "each step has %d microbatches, and each stage a state of %d bytes", w.settings.Pipeline.GetMicrobatches(), w.stateBytes)
}

func (w *world) isTraining() bool {
	return w.story == Training || w.story == Archiving || w.story == Beginning || w.story == Ties || w.story == Ring || w.story == Idling || w.story == Overlap || w.story == Hangs || w.story == Hitches || w.story == Rogues || w.story == Churn
}

func (w *world) isPipelined() bool { return w.settings.Pipeline != nil }

func (w *world) layoutOf(stage uint32) vector.Layout {
	layout := w.layout
	if lengths := w.settings.StageValues; lengths != nil {
		layout.Values = int(lengths[stage])
	}
	return layout
}

func (w *world) hasState() bool { return w.stateBytes > 0 }

// restartTrainer loses the trainer's state and its gradient. A hand-in stands.
func restartTrainer(_ *world, m *machine, _ time.Duration) {
	if p := m.peer; p != nil {
		p.soon(0, func() {
			if p.trainer.restart(); p.archivist != nil {
				for _, script := range p.archivist.scripts {
					script.restart()
				}
			}
		})
	}
}

// noteActivation counts those who sleep while a plan's first schedule goes out.
func (w *world) noteActivation(s *pb.Schedule) {
	if s.Plan <= w.activePlan {
		return
	}
	w.activePlan = s.Plan
	for _, m := range w.machines {
		if p := m.peer; p != nil && p.pausedUntil > w.now && p.member.Schedule() != nil {
			w.tally.Overslept++
		}
	}
}

// noteOrphan counts a plan that a term has proposed, and leaves before any step was decided under it.
func (t *term) noteOrphan() {
	used := func(receipts []*pb.Receipt) bool {
		return len(receipts) > 0 && receipts[len(receipts)-1].Plan >= t.proposed
	}
	if t.proposed > 1 && !slices.ContainsFunc(t.w.ledger.receipts, used) {
		t.w.tally.Orphaned++
	}
}

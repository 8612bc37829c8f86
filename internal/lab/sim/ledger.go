package sim

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/coordinator/conductor"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A ledger has the rules of package ledger without its replicas: each write is fenced by the epoch, and must fit.
type ledger struct {
	*world
	epoch       uint64
	plans       []*pb.Plan
	receipts    [][]*pb.Receipt // by stage; the first is step 1
	entries     []*pb.Entry     // of a pipeline, those that are still needed
	checkpoints []*pb.Checkpoint
	record      *pb.RoundRecord
	recordedAt  time.Duration
	// Records have dice of their own, so that how often they are written changes no seed's faults.
	recordDice dice
	downUntil  time.Duration // it has no quorum
	slow       spell         // writes linger, and their answers get lost
}

func (l *ledger) openStep(stage int) uint64 { return uint64(len(l.receipts[stage])) + 1 }

func (l *ledger) lastStep(stage uint32) uint64 { return uint64(len(l.receipts[stage])) }

func (l *ledger) receipt(stage int, step uint64) *pb.Receipt {
	if step == 0 || step >= l.openStep(stage) {
		return nil
	}
	return l.receipts[stage][step-1]
}

func (l *ledger) planFor(step uint64) *pb.Plan {
	for _, plan := range slices.Backward(l.plans) {
		if plan.FirstStep <= step {
			return plan
		}
	}
	return nil
}

// planIn is the plan in force in one stage, where it may have begun sooner.
func (l *ledger) planIn(stage uint32, step uint64) *pb.Plan {
	for _, plan := range slices.Backward(l.plans) {
		if plan.FirstStep <= step || (len(plan.StageFirstSteps) > 0 && plan.StageFirstSteps[stage] <= step) {
			return plan
		}
	}
	return nil
}

// placed lists the peers of a stage at a step.
func (l *ledger) placed(stage int, step uint64) (ids []uint64) {
	if plan := l.planIn(uint32(stage), step); plan != nil {
		for _, group := range plan.Stages[stage].Groups {
			ids = append(ids, group.Peers...)
		}
	}
	return ids
}

func (l *ledger) stageOf(id, step uint64, otherwise int) int {
	for stage := range l.receipts {
		if slices.Contains(l.placed(stage, step), id) {
			return stage
		}
	}
	return otherwise
}

// commit stores receipts and an entry, either of which may be nil, in one transaction.
func (l *ledger) commit(entry *pb.Entry, needed uint64, receipts []*pb.Receipt) {
	if entry != nil {
		l.judge.entered(entry, receipts)
		l.entries = append(slices.DeleteFunc(l.entries, func(old *pb.Entry) bool { return old.Number < needed }), entry)
	}
	for _, receipt := range receipts {
		l.store(receipt)
	}
	if receipts != nil {
		l.judge.checkAllOrNone(receipts[0].Step)
	}
}

// store takes a receipt of the current epoch. The real ledger would refuse one that does not fit, and so
// end the term; here it is a violation, since a conductor that has not been deposed should know better.
func (l *ledger) store(receipt *pb.Receipt) {
	stage := int(receipt.Stage)
	switch {
	case receipt.Step != l.openStep(stage):
		l.judge.violate(oneOutcome, "a receipt for step %d, but stage %d is at step %d", receipt.Step, stage, l.openStep(stage))
	case receipt.Plan != l.planIn(receipt.Stage, receipt.Step).GetVersion():
		l.judge.violate(plansInOrder, "a receipt for step %d under plan %d, which is not in force", receipt.Step, receipt.Plan)
	}
	l.receipts[stage] = append(l.receipts[stage], receipt)
	l.judge.decided(receipt)
}

// storeCheckpoint puts a record in the place of any other of its line and step.
func (l *ledger) storeCheckpoint(c *pb.Checkpoint, decidedAt time.Duration) {
	l.say("ledger", "stores %s", l.describeCheckpoint(c))
	l.judge.storedCheckpoint(c, decidedAt)
	if slices.ContainsFunc(c.Files, func(f *pb.Checkpoint_File) bool { return f.Basis == pb.Checkpoint_BASIS_ACCEPTED }) {
		delete(l.accepted, c.Step) // another stage may need the same word
	}
	l.checkpoints = append(slices.DeleteFunc(l.checkpoints, func(old *pb.Checkpoint) bool {
		return old.Step == c.Step && old.Files[0].Stage == c.Files[0].Stage
	}), c)
}

// forgetCheckpoint spares a settled record that has taken an unsettled one's place.
func (l *ledger) forgetCheckpoint(c *pb.Checkpoint) {
	l.checkpoints = slices.DeleteFunc(l.checkpoints, func(old *pb.Checkpoint) bool {
		isIt := old.Step == c.Step && old.Files[0].Stage == c.Files[0].Stage && (c.Settled || !old.Settled)
		if isIt {
			l.say("ledger", "forgets %s", l.describeCheckpoint(old))
			l.judge.forgotCheckpoint(old)
		}
		return isIt
	})
}

func (l *ledger) storeRecord(record *pb.RoundRecord) {
	l.record, l.recordedAt = conductor.Merge(l.record, record), l.now
	for _, m := range record.Memberships {
		l.say("ledger", "records, closed %v, %s", m.Closed, l.describeSchedule(m.Schedule))
	}
}

func (l *ledger) storePlan(plan *pb.Plan) {
	fits := plan.Version == uint64(len(l.plans))+1 && (len(l.plans) == 0 || l.plans[len(l.plans)-1].FirstStep <= plan.FirstStep)
	for stage := range l.receipts {
		fits = fits && l.openStep(stage) <= min(plan.FirstStep, plan.FirstStepIn(stage))
	}
	if !fits {
		l.judge.violate(plansInOrder, "plan %d from step %d does not follow what is stored", plan.Version, plan.FirstStep)
	}
	l.plans = append(l.plans, plan)
	l.checkSooner(plan)
	l.judge.checkPlanOf(l.openStep(0))
	l.judge.checkPlanOf(l.openStep(0) + 1)
	l.tally.Plans++
	l.judge.notePlan(plan)
	l.strikeAt(storingPlan)
	l.say("ledger", "stores %s", l.describePlan(plan))
}

// checkSooner demands that no step has a peer in two stages, though a plan begins sooner in one.
func (l *ledger) checkSooner(plan *pb.Plan) {
	for stage, first := range plan.StageFirstSteps {
		for step := first; step < plan.FirstStep; step++ {
			for other := range l.receipts {
				isThere := func(id uint64) bool { return slices.Contains(l.placed(other, step), id) }
				if other != stage && slices.ContainsFunc(l.placed(stage, step), isThere) {
					l.judge.violate(plansInOrder, "plan %d seats a peer in two stages at step %d", plan.Version, step)
				}
			}
		}
	}
}

// write applies a term's write at some later time, even if its coordinator has died meanwhile, and later
// still tells it how that went. A write whose answer is lost is repeated, which only takes longer.
func (l *ledger) write(t *term, d dice, apply, stored func()) {
	l.after(l.latency(d), func() {
		if l.epoch != t.epoch {
			t.soon(l.latency(d), t.end)
			return
		}
		apply()
		t.soon(l.latency(d), stored)
	})
}

func (l *ledger) latency(d dice) time.Duration {
	latency := max(0, l.downUntil-l.now) + d.upTo(40*time.Millisecond)
	if l.now < l.slow.until && d.chance(l.slow.share) {
		latency += d.upTo(min(3*time.Second, l.slow.until-l.now))
	}
	return latency
}

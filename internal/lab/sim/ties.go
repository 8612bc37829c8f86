package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// Ties is a training story of two replicas, one of which gets every update wrong for much of the storm.
// Others may join, and the organiser may lose patience.
const Ties Story = "ties"

func (w *world) brewTies() {
	faulty := pick(w.dice, w.machines...)
	w.after(w.upTo(w.calmAt/2), func() {
		w.say("FAULT", "%s gets every update wrong, until %.3f", faulty.name, w.calmAt.Seconds())
		faulty.habits.faultyUntil = w.calmAt
	})
}

// spoil returns another average than the step's.
func (t *trainer) spoil(step uint64, average []byte) []byte {
	p, w := t.peer, t.peer.w
	w.judge.noteMishap(p, step)
	t.model.astray = true
	return binary.LittleEndian.AppendUint64(slices.Clip(average), p.id)
}

// endTie does what an organiser is told to when a tie recurs. It revokes the parties that are faulty or gone.
// It finds another volunteer if one has been moved to a stage that cannot spare it.
func (w *world) endTie(r *pb.Receipt) {
	if len(r.Tie) == 0 {
		return
	}
	if w.tally.Tied++; len(w.ledger.receipt(int(r.Stage), r.Step-1).GetTie()) == 0 {
		w.tiedAt[r.Stage] = w.now
		return
	}
	if w.now < w.calmAt && (w.story != Ties || w.chance(0.7)) {
		return
	}
	const planWithin = 40 * time.Second // by then the planner has brought back whom it could
	isOld := w.now > w.tiedAt[r.Stage]+planWithin
	for _, party := range r.Tie {
		m, stage := w.byID[party.Id], w.ledger.stageOf(party.Id, r.Step, int(r.Stage))
		switch {
		case slices.Contains(w.revoked, party.Id):
		case m.gone || m.id != party.Id || w.now < m.habits.faultyUntil:
			w.revoke(party.Id)
		case stage != int(r.Stage) && (isOld || len(w.ledger.placed(stage, r.Step)) == 1):
			w.recruit()
		}
	}
}

func (w *world) revoke(id uint64) {
	w.say("world", "the organiser revokes %s", w.nameOf(id))
	w.tally.Revoked++
	w.revoked = append(w.revoked, id)
	for _, t := range w.terms {
		t.conductor.Revoke(id)
	}
	if m := w.byID[id]; m.id == id && !m.gone {
		m.gone = true
		m.stop()
		w.after(max(0, w.calmAt-w.now), w.findOwner) // nobody may be left to abort a step
	}
}

// revokeTheGone does what `status` says of a tie in which no step ends any more.
func (w *world) revokeTheGone() {
	for _, loss := range w.losses {
		stage := int(loss.At.Stage)
		for _, party := range w.ledger.receipt(stage, w.ledger.openStep(stage)-1).GetTie() {
			if m := w.byID[party.Id]; w.now > w.calmAt && (m.gone || m.id != party.Id) && !slices.Contains(w.revoked, party.Id) {
				w.revoke(party.Id)
				w.waivedAt = w.now // it waits to see what that brings
			}
		}
	}
}

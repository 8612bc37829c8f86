package sim

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// tieAndRevoke has two replicas. The sound one is cut off for some steps, and catches up. The other then gets every update
// wrong, and the organiser revokes it as docs/recovery.md says. A new volunteer joins too. It reports whether a step commits after that.
func tieAndRevoke(t *testing.T, missedSteps uint64) bool {
	w := newScripted(Training, stormy, 0, &pb.Settings{Stages: 1, DeadlineMs: 6000})
	w.stateBytes = 3 * int(w.layout.Bytes()) // as with AdamW
	w.judge.disturbances = []span{{0, w.calmAt}}
	start := func() *machine {
		m := w.newMachine()
		m.open, m.declared, m.habits, m.weight = true, nil, habits{}, 1
		m.boot()
		return m
	}
	next := func() *pb.Receipt { // nil if ten minutes bring none
		step, until := w.ledger.openStep(0), w.now+10*time.Minute
		for w.ledger.openStep(0) == step && w.now < until {
			w.advance()
		}
		return w.ledger.receipt(0, step)
	}
	rest := func(span time.Duration) {
		for until := w.now + span; w.now < until; {
			w.advance()
		}
	}
	faulty, sound := start(), start()
	w.after(3*time.Second, w.openRound)
	for range 3 {
		next()
	}
	if rest(400 * time.Millisecond); missedSteps > 0 {
		w.cutUntil[sound.index][faulty.index], w.cutUntil[faulty.index][sound.index] = never, never
		w.cutUntil[sound.index][coordinators], w.cutUntil[coordinators][sound.index] = never, never
		for range missedSteps {
			next()
		}
		w.cutUntil = network{}.cutUntil
	}
	for len(next().Members) < 2 {
	}
	faulty.habits.faultyUntil = w.calmAt
	for tied := 0; tied < 3; {
		if len(next().Tie) > 0 {
			tied++
		}
	}
	w.revoke(faulty.id)
	start()
	for range 50 {
		switch r := next(); {
		case r == nil:
			t.Log("ten minutes after the revocation, no step has ended")
			return false
		case r.Aborted == "":
			return true
		}
	}
	return false
}

func TestRevokingTheFaultySideEndsATie(t *testing.T) {
	for name, missedSteps := range map[string]uint64{"control: nobody was away": 0, "the sound one was cut off for six steps": 6} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if !tieAndRevoke(t, missedSteps) {
				t.Error("the run never goes on, though the sound replica has computed the true state, and has saved it")
			}
		})
	}
}

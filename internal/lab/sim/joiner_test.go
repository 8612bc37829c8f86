package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

// links are the seconds that one vector takes. A state is three vectors.
type links struct{ founders, joinerDown, joinerUp float64 }

// An entry is what became of a joiner.
type entry struct {
	counted bool
	waits   int           // the steps that ran into their deadline without it
	advised time.Duration // by the last receipt
}

// enter runs two founders, with no fault, until a joiner has counted twice in a row or sixty steps are over.
func enter(l links, deadline time.Duration) (e entry) {
	const chunks, joinsAfter, steps = 100, 2, 60
	w := &world{dice: dice{rand.New(rand.NewPCG(1, 0))}, story: Training, climate: stormy, calmAt: time.Hour, chunkValues: 1024, byID: map[uint64]*machine{}}
	w.layout = vector.Layout{Values: chunks * w.chunkValues, ChunkValues: w.chunkValues}
	w.stateBytes = 3 * int(w.layout.Bytes())
	w.settings = &pb.Settings{Values: uint64(w.layout.Values), Stages: 1, GroupMin: 16, GroupMax: 64, DeadlineMs: uint32(deadline.Milliseconds())}
	w.ledger, w.judge = ledger{world: w, recordDice: w.dice, receipts: make([][]*pb.Receipt, 1)}, newJudge(w)
	start := func(downS, upS float64) *machine {
		m := w.newMachine()
		m.open, m.declared, m.habits = true, nil, habits{}
		m.down.rate, m.up.rate = float64(w.layout.Bytes())/downS, float64(w.layout.Bytes())/upS
		m.boot()
		return m
	}
	decide := func(step uint64) *pb.Receipt {
		for w.ledger.openStep(0) <= step {
			w.advance()
		}
		return w.ledger.receipt(0, step)
	}
	w.elect()
	start(l.founders, l.founders)
	start(l.founders, l.founders)
	w.after(10*time.Second, w.openRound)
	decide(joinsAfter)
	joiner := start(l.joinerDown, l.joinerUp)
	w.judge.disturbances = []span{{w.now, w.calmAt}} // a retry takes seconds on these links
	for step := uint64(joinsAfter + 1); step <= steps; step++ {
		r, before := decide(step), e.counted
		if e.counted = slices.ContainsFunc(r.Members, func(m *pb.Receipt_Member) bool { return m.Id == joiner.id }); e.counted && before {
			break
		}
		if e.advised = 0; !e.counted && time.Duration(r.ElapsedMs)*time.Millisecond >= deadline {
			e.waits++
		}
		for _, drop := range r.Dropped {
			e.advised = time.Duration(drop.DeadlineNeededMs) * time.Millisecond
		}
	}
	return e
}

func TestAJoinerGetsInOrIsToldWhichDeadlineWouldDo(t *testing.T) {
	t.Parallel()
	// One wait for each deadline that the state takes, and those that try an uplink of which nothing is known.
	const deadline, mostWaits = 8 * time.Second, 4
	for _, l := range []links{{4, 4, 4}, {0.3, 4, 4}, {0.3, 3.3, 3.3}, {0.3, 2.5, 5}, {2, 7, 7}, {4, 3.3, 6.6}} {
		t.Run(fmt.Sprint(l), func(t *testing.T) {
			t.Parallel()
			switch e := enter(l, deadline); {
			case e.waits > mostWaits || (!e.counted && e.advised == 0):
				t.Errorf("it ends as %+v", e)
			case !e.counted && !enter(l, e.advised).counted:
				t.Errorf("a deadline of %v does not do", e.advised)
			}
		})
	}
}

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

// links are the seconds that one vector takes.
type links struct{ founders, joinerDown, joinerUp float64 }

// A host is the run that a joiner finds. It lasts for so many steps.
type host struct {
	founders, chunks, stateChunks int
	steps                         uint64
}

// An entry is what became of a joiner.
type entry struct {
	counted bool
	waits   int           // the steps that ran into their deadline without it
	advised time.Duration // by the last receipt
}

func enter(l links, deadline time.Duration) entry {
	return host{founders: 2, chunks: 100, stateChunks: 300, steps: 60}.enter(l, deadline)
}

// enter runs the founders, with no fault, until a joiner has counted twice in a row or the steps are over.
func (h host) enter(l links, deadline time.Duration) (e entry) {
	const joinsAfter = 2
	w := &world{dice: dice{rand.New(rand.NewPCG(1, 0))}, story: Training, climate: stormy, calmAt: time.Hour, chunkValues: 1024, byID: map[uint64]*machine{}}
	w.layout = vector.Layout{Values: h.chunks * w.chunkValues, ChunkValues: w.chunkValues}
	w.stateBytes = h.stateChunks * w.layout.Size(0)
	w.settings = &pb.Settings{Values: uint64(w.layout.Values), Stages: 1, GroupMin: 16, GroupMax: 64, DeadlineMs: uint32(deadline.Milliseconds())}
	w.found(1)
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
	for range h.founders {
		start(l.founders, l.founders)
	}
	w.after(10*time.Second, w.openRound)
	decide(joinsAfter)
	joiner := start(l.joinerDown, l.joinerUp)
	w.judge.disturbances = []span{{w.now, w.calmAt}} // a retry takes seconds on these links
	for step := uint64(joinsAfter + 1); step <= h.steps; step++ {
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

// A result takes 8 s on its downlink, and the state 6 s. Real processes were told that a deadline of 22 s would do.
func TestAJoinerOnATrickleGetsInHoweverManyHoldTheState(t *testing.T) {
	t.Parallel()
	for _, founders := range []int{2, 4, 8} {
		h := host{founders: founders, chunks: 25, stateChunks: 19, steps: 60}
		if e := h.enter(links{0.3, 8, 0.3}, 22*time.Second); !e.counted {
			t.Errorf("beside %d founders it is not in: %+v", founders, e)
		}
	}
}

// enterPipeline gives each of two stages with overlap founders whose uplinks a step's microbatches fill, and then a fast joiner.
func enterPipeline(t *testing.T, founders int, resultS float64, deadline, within time.Duration) (e entry) {
	pipeline := &pb.Pipeline{Microbatches: 8, ActivationBytes: 8192, Overlap: true}
	w := newScripted(Training, stormy, 0, &pb.Settings{Stages: 2, DeadlineMs: uint32(deadline.Milliseconds()), Values: 24576, Pipeline: pipeline})
	w.stateBytes, w.judge.disturbances = int(w.layout.Bytes()), []span{{0, w.calmAt}}
	startTwo := func(upS float64) {
		for range 2 {
			m := w.newMachine()
			m.open, m.declared, m.habits, m.computeTakes = true, nil, habits{}, 10*time.Millisecond
			m.up.rate, m.down.rate = float64(w.layout.Bytes())/upS, float64(w.layout.Bytes())/0.1
			m.boot()
		}
	}
	for range founders {
		startTwo(resultS)
	}
	isJoiner := func(m *pb.Receipt_Member) bool { return slices.Index(w.machines, w.byID[m.Id]) >= 2*founders }
	w.after(time.Second, w.openRound)
	w.after(20*time.Second, func() { startTwo(0.1) })
	for w.now < within && !e.counted {
		if broken := w.play(w.now + time.Second); broken != nil {
			t.Fatal(broken)
		}
		last := w.ledger.receipt(0, w.ledger.openStep(0)-1)
		e.counted, e.advised = slices.ContainsFunc(last.GetMembers(), isJoiner), 0
		for _, drop := range last.GetDropped() {
			e.advised = time.Duration(drop.DeadlineNeededMs) * time.Millisecond
		}
	}
	return e
}

func TestFastJoinersBesideALoneSlowMemberGetIn(t *testing.T) {
	t.Parallel()
	for _, resultS := range []float64{1, 2, 3, 4, 5} {
		t.Run(fmt.Sprint(resultS), func(t *testing.T) {
			t.Parallel()
			if e := enterPipeline(t, 1, resultS, 6*time.Second, 5*time.Minute); !e.counted {
				t.Errorf("it ends as %+v", e)
			}
		})
	}
}

// Beside one such member they are in after 90 s at most.
func TestFastJoinersBesideThreeSlowMembersGetInAsSoon(t *testing.T) {
	t.Parallel()
	if e := enterPipeline(t, 3, 3, 6*time.Second, 2*time.Minute); !e.counted {
		t.Error("no joiner has counted")
	}
}

func TestAPipelineDoesNotPauseLongForAJoinerWhoseTrainerHangs(t *testing.T) {
	t.Parallel()
	if v := Run(550, nil, Hangs).Violation; v != nil {
		t.Error(v)
	}
}

func TestALaggingStageThatStillFollowsTheLastLeaderSkipsToNoJoiners(t *testing.T) {
	t.Parallel()
	if v := Run(614, nil, Lagging).Violation; v != nil {
		t.Error(v)
	}
}

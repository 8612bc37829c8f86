package endtoend_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/test/testkit/smalldisk"
	"github.com/commonweal/swarmweave/trainer"
)

const oneGroup = 64

func declareZero(c *peer.Config) { c.Declared = new(float32(0)) }

func withoutMemory(c *peer.Config) { c.MemoryBytes = 1 }

func TestSwarmsOfAnySizeAverage(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 2, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			s := newSwarm(t, oneGroup)
			all := s.add(size)
			s.settle()
			for step := range uint64(3) {
				s.wantAverage(s.handInAll(step+1, all)...)
			}
		})
	}
}

func TestLinkedGroupsGetOneAverage(t *testing.T) {
	s := newSwarm(t, 2)
	all := s.add(5)
	s.settle()
	// A group needs an owner, so a plan made before the peers were found reachable has fewer. The next mends that.
	testkit.Eventually(t, "the stage ready", func() bool { return testkit.Must(all[0].Status(s.ctx)).Ready })
	step := uint64(1)
	testkit.Eventually(t, "three groups", func() bool {
		receipt, _ := s.wantAverage(s.handInAll(step, all)...)
		step++
		return slices.ContainsFunc(receipt.Members, func(m trainer.Member) bool { return m.Group == 2 })
	})

	// With one weight above 0, two of the groups have no mean.
	handIns := s.handInAll(step, all[:1])
	for _, v := range all[1:] {
		handIns = append(handIns, s.handIn(v, step, nil, 0))
	}
	s.wantAverage(handIns...)
}

func TestAPeerOfWeightZeroNeedsNoInputAndMayOwn(t *testing.T) {
	s := newSwarm(t, oneGroup)
	helper, senders := s.add(1)[0], s.add(2, declareZero)
	s.settle()
	s.wantAverage(append(s.handInAll(1, senders), s.handIn(helper, 1, nil, 0))...)
}

func TestAPeerOfZeroThroughputCountsButOwnsNothing(t *testing.T) {
	s := newSwarm(t, oneGroup)
	sender := s.add(1, declareZero)[0]
	s.add(2)
	s.settle()
	receipt, _ := s.wantAverage(s.handInAll(1, s.volunteers)...)
	for _, slice := range slices.Concat(receipt.FirstSlices, receipt.Slices) {
		if slice.Owner == sender.id {
			t.Errorf("it owns %+v", slice)
		}
	}
}

func TestTheFirstHandInStands(t *testing.T) {
	s := newSwarm(t, oneGroup)
	all := s.add(2)
	s.settle()
	first := s.handIn(all[0], 1, gradient(), 1)
	during := s.handIn(all[0], 1, gradient(), 5)
	receipt, average := s.wantAverage(first, s.handIn(all[1], 1, gradient(), 2))
	for _, again := range []*handIn{during, s.handIn(all[0], 1, gradient(), 9)} {
		if <-again.answered; again.err != nil || again.reply.HandIn != first.reply.HandIn {
			t.Fatalf("got the hand-in %q and %v, want %q", again.reply.HandIn, again.err, first.reply.HandIn)
		}
		s.wantResult(again.reply, receipt, average)
	}
}

func TestARestartedPeerGetsTheSameBytes(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		peers  int
		befall func(result string) error
	}{
		"from its own disk": {1, func(string) error { return nil }},
		"if it lost them":   {3, os.Remove},
		"if they are damaged": {3, func(result string) error {
			return errors.Join(os.Chmod(result, 0o600), os.WriteFile(result, encode(gradient()), 0o600))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, oneGroup)
			all := s.add(c.peers)
			all[0].Checks = true // so that it is given the file on disk
			s.settle()
			handIns := s.handInAll(1, all)
			receipt, average := s.wantAverage(handIns...)

			all[0].stop()
			testkit.Check(t, c.befall(handIns[0].reply.Result))
			s.start(all[0])
			s.settle()
			s.wantToFetch(all[0], receipt, average)
		})
	}
}

func TestAResultFileThatIsReplacedUnderItsPeerIsNotGiven(t *testing.T) {
	s := newSwarm(t, oneGroup)
	all := s.add(1)
	all[0].Checks = true
	s.settle()
	handIns := s.handInAll(1, all)
	receipt, average := s.wantAverage(handIns...)
	path := handIns[0].reply.Result
	testkit.Check(t, errors.Join(os.Remove(path), os.WriteFile(path, encode(gradient()), 0o600)))
	s.wantToFetch(all[0], receipt, average)
}

func TestAJoinerHearsOfAMissedStepBeforeItHasASeat(t *testing.T) {
	s := newSwarm(t, oneGroup)
	s.joinAmidStepTwo(t, func(joiner *volunteer) {
		s.wantRefusal(s.handIn(joiner, 1, gradient(), 1), trainer.CodeDropped, "joined after", "result")
	})
}

func TestAJoinerGetsAMissedResultBeforeItHasASeat(t *testing.T) {
	s := newSwarm(t, oneGroup)
	testkit.KnownBug(t, "a-joiner-fetches-nothing-without-a-seat", "the joiner has no result in time")
	s.joinAmidStepTwo(t, func(joiner *volunteer) {
		ctx, cancel := context.WithTimeout(s.ctx, 3*time.Second) // well within the open step
		defer cancel()
		_, err := joiner.Result(ctx, 1)
		if end, _ := ctx.Deadline(); err != nil && !time.Now().Before(end) {
			t.Error("the joiner has no result in time")
		} else if err != nil {
			t.Error(err)
		}
	})
}

// joinAmidStepTwo keeps that step open while a joiner, which has no seat in it, does something.
func (s *swarm) joinAmidStepTwo(t *testing.T, meanwhile func(joiner *volunteer)) {
	t.Helper()
	all := s.add(3)
	s.settle()
	s.wantAverage(s.handInAll(1, all)...)
	early := s.handInAll(2, all[:2])
	time.Sleep(time.Second) // step 2 begins, so the joiner's plan must wait for step 3
	joiner := s.add(1)[0]
	testkit.Eventually(t, "the joiner's socket", func() bool {
		conn, err := net.Dial("unix", joiner.Socket)
		return err == nil && conn.Close() == nil
	})
	meanwhile(joiner)
	s.wantAverage(append(early, s.handIn(all[2], 2, gradient(), 1))...)
}

func TestALateHandInOnAnotherStagesStateIsStale(t *testing.T) {
	s := newSwarm(t, oneGroup, func(settings *pb.Settings) { settings.Stages = 2 })
	s.addStages()
	for _, h := range s.handInAll(1, s.volunteers) {
		<-h.answered
		testkit.Check(t, h.err)
	}
	joiner := s.add(1)[0]
	var status trainer.Status
	testkit.Eventually(t, "a seat", func() bool {
		now, err := joiner.Status(s.ctx)
		if err == nil {
			status = now
		}
		return status.Joined
	})
	joiner.State = &trainer.State{Stage: 1 - status.Stage}
	s.wantRefusal(s.handIn(joiner, 1, gradient(), 1), trainer.CodeStale, "moved", "catch up")

	ahead := slices.DeleteFunc(slices.Clone(s.volunteers), func(v *volunteer) bool {
		return testkit.Must(v.Status(s.ctx)).Stage == status.Stage
	})
	for step := uint64(2); step <= 4; step++ {
		for _, h := range s.handInAll(step, ahead) {
			<-h.answered
			testkit.Check(t, h.err)
		}
	}
	joiner.State.Step = 4
	s.wantRefusal(s.handIn(joiner, 5, gradient(), 1), trainer.CodeStale, "moved", "catch up")

	for _, step := range []uint64{1, 5} { // a trainer without a state names only its stage
		conn := testkit.Must(net.Dial("unix", joiner.Socket))
		testkit.Check(t, json.NewEncoder(conn).Encode(trainer.Request{Op: trainer.OpAverage, Step: step, Stage: new(uint32(1 - status.Stage))}))
		var reply trainer.Reply
		testkit.Check(t, json.NewDecoder(conn).Decode(&reply))
		if conn.Close(); reply.Error == nil || reply.Error.Code != trainer.CodeStale {
			t.Errorf("for step %d it is told %+v", step, reply.Error)
		}
	}
}

// Reading 5 GB takes longer than a dropped trainer may be kept waiting. Had this input been read, it would be refused.
func TestTheInputOfAMissedStepIsNotRead(t *testing.T) {
	s := newSwarm(t, oneGroup)
	all := s.add(3)
	s.settle()
	s.wantAverage(s.handInAll(1, all)...)
	joiner := s.add(1)[0]
	s.settle()
	s.wantRefusal(s.handIn(joiner, 1, gradient()[:1], 1), trainer.CodeDropped, "joined after", "result")
}

func TestOwnersWithoutMemorySpillToDisk(t *testing.T) {
	s := newSwarm(t, oneGroup)
	all := s.add(3, withoutMemory)
	s.settle()
	spills := func() int { return len(testkit.Must(filepath.Glob(filepath.Join(s.dir, "*", "results", "spill-*")))) }
	early := s.handInAll(1, all[:2])
	testkit.Eventually(t, "a spill file", func() bool { return spills() > 0 })
	s.wantAverage(append(early, s.handIn(all[2], 1, gradient(), 1))...)
	testkit.Eventually(t, "the spill files removed", func() bool { return spills() == 0 })
}

func TestAPeerWithAFullDiskStaysAMember(t *testing.T) {
	t.Parallel()
	for name, changes := range map[string][]func(*peer.Config){"with memory": nil, "with no room at all": {withoutMemory}} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, oneGroup)
			disk := smalldisk.New(t, 1<<20)
			full := s.add(1, append(changes, func(c *peer.Config) { c.Dir = disk })...)[0]
			s.add(3)
			s.settle()
			smalldisk.Fill(t, disk)
			receipt, _ := s.wantAverage(s.handInAll(1, s.volunteers)...)
			for _, member := range receipt.Members {
				if member.OnDisk == (member.ID == full.id) {
					t.Errorf("the receipt is wrong about the disk of %+v", member)
				}
			}
		})
	}
}

func TestSmallDisksGoOnWhileATrainerWithoutAStateIsAway(t *testing.T) {
	smalldisk.New(t, 1<<20) // or it is skipped
	testkit.KnownBug(t, "an-absent-trainer-fills-a-small-disk", "no member could keep the result")
	s := newSwarm(t, oneGroup)
	staying := s.add(2, func(c *peer.Config) { c.Dir = smalldisk.New(t, 10*len(encode(gradient()))+1<<18) })
	away := s.add(1)[0]
	s.settle()
	s.wantAverage(s.handInAll(1, s.volunteers)...)
	away.stop()
	for step := uint64(2); step <= 40; step++ {
		s.wantAverage(s.handInAll(step, staying)...)
	}
}

package member_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit/garble"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

// The seats of a mirrored stage. The last one's weight is 0.
const owner, mirror, sender, watcher = 0, 1, 2, 3

// newMirroredStage has one group, and one owner that copies all parts to one mirror.
func newMirroredStage(t *testing.T) *garbledStage {
	s := newGarbledStage(t, &garble.Dice{})
	s.schedule.Step, s.schedule.Seats[sender].Group, s.schedule.Seats[watcher].Group = 2, 0, 0
	s.schedule.Slices, s.schedule.Mirrors = []*pb.Slice{{Owner: owner + 1, To: 6}}, []*pb.Slice{{Owner: mirror + 1, To: 6}}
	s.announce()
	s.members[owner].Heed(s.now, &pb.Pace{MirrorAll: true})
	return s
}

// settle moves frames until there are none, and loses those that do not pass. Letters go first, as on real links.
func (s *garbledStage) settle(passes func(from, to int, f wire.Frame) bool) {
	send := func(from, to int, f wire.Frame) {
		if passes(from, to, f) {
			s.members[to].Receive(s.now, uint64(from+1), f)
		}
	}
	for turn := 0; turn < 100 || (s.crew != nil && len(s.crew.running) > 0); turn++ {
		for from, m := range s.members {
			s.work(m)
			for _, letter := range m.Letters() {
				send(from, int(letter.To-1), letter.Frame)
			}
		}
		for from, m := range s.members {
			for to := range s.members {
				if f, ok := m.Next(s.now, uint64(to+1), nil); ok {
					send(from, to, f)
				}
			}
		}
	}
}

func all(int, int, wire.Frame) bool { return true }

func allButResults(_, _ int, f wire.Frame) bool { return f.Kind != wire.Result }

// inherit gives the mirror the owner's chunks.
func (s *garbledStage) inherit() {
	s.schedule.Slices, s.schedule.Mirrors = s.schedule.Mirrors, nil
	s.announce()
}

func (s *garbledStage) progressOf(m *member.Member) *pb.Progress {
	report := &pb.Report{}
	m.Report(s.now, report)
	return report.Progress
}

// checkAverage compares a member's result with that of a round in which nothing went wrong.
func (s *garbledStage) checkAverage(seat int) {
	s.Helper()
	calm := newMirroredStage(s.T)
	calm.settle(all)
	got, want := s.progressOf(s.members[seat]), calm.progressOf(calm.members[seat])
	if len(got.Digest) == 0 || !bytes.Equal(got.Digest, want.Digest) || got.Tag != want.Tag || got.Conflict {
		s.Errorf("seat %d reports %v, want %v", seat, got, want)
	}
}

func TestAMirrorFinishesForADeadOwnerAndNobodySendsAgain(t *testing.T) {
	for name, dead := range map[string][]int{"the owner": {owner}, "and a sender": {owner, sender}} {
		s := newMirroredStage(t)
		s.settle(allButResults)
		s.inherit()
		s.settle(func(from, to int, f wire.Frame) bool {
			alive := !slices.Contains(dead, from) && !slices.Contains(dead, to)
			if alive && f.Kind == wire.Part && f.Weight > 0 {
				t.Errorf("%s: seat %d sends chunk %d again", name, from, f.Chunk)
			}
			return alive
		})
		s.checkAverage(watcher)
	}
}

func TestOnlyAChunksOwnerMaySpeakForItsSender(t *testing.T) {
	s := newMirroredStage(t)
	forged := make([]byte, s.layout.Size(0))
	s.members[mirror].Receive(s.now, watcher+1, wire.Frame{
		Kind: wire.Copy, Plan: 1, Step: 2, Attempt: 1, Group: sender, Name: s.members[sender].HandedIn(2), Weight: 1,
		Payload: forged, Checksum: vector.Checksum(forged),
	})
	s.settle(allButResults)
	s.inherit()
	s.settle(all)
	s.checkAverage(mirror)
}

func TestAChangedHandInIsCopiedAnew(t *testing.T) {
	s := newMirroredStage(t)
	s.settle(func(from, to int, f wire.Frame) bool {
		if from == sender && f.Kind == wire.Part { // as if from its trainer's earlier life
			f.Name++
			s.members[to].Receive(s.now, sender+1, f)
		}
		return from != sender && f.Kind != wire.Result
	})
	s.schedule.Seats[sender].HandIn, s.schedule.Seats[sender].Weight = s.members[sender].HandedIn(2), 1
	s.schedule.Attempt++
	s.announce()
	copies := 0
	s.settle(func(_, _ int, f wire.Frame) bool {
		if f.Kind == wire.Copy && f.Name == s.schedule.Seats[sender].HandIn {
			copies++
		}
		return true
	})
	if copies != s.layout.Chunks() {
		t.Errorf("%d chunks of the hand-in that counts were copied", copies)
	}
}

func TestCopiesFromARevokedOwnerDoNotCount(t *testing.T) {
	s := newMirroredStage(t)
	s.settle(func(from, to int, f wire.Frame) bool {
		if f.Kind == wire.Copy {
			f.Payload = make([]byte, len(f.Payload))
			f.Checksum = vector.Checksum(f.Payload)
			s.members[to].Receive(s.now, uint64(from+1), f)
		}
		return f.Kind != wire.Copy && f.Kind != wire.Result
	})
	s.schedule.Seats[owner].Drop = &pb.Drop{Reason: pb.Drop_REASON_REVOKED}
	s.schedule.Attempt++
	s.inherit()
	resent := 0
	s.settle(func(from, _ int, f wire.Frame) bool {
		if from == sender && f.Kind == wire.Part {
			resent++
		}
		return from != owner
	})
	if resent != s.layout.Chunks() {
		t.Errorf("the sender sent %d chunks again, so the mirror kept forged ones", resent)
	}
}

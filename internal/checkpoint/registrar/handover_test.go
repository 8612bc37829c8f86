package registrar_test

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// lastLeaver has a stage's only member part after step 5, beside an archive that has taken its checkpoint and nothing else.
func lastLeaver(t *testing.T) (s *swarm, leaver, archive *peer) {
	s = newSwarm(t, 1)
	leaver, archive = s.peers[0], s.archive(false)
	s.train(5)
	s.pass(10 * time.Second)
	s.expect("5 SINGLE?")
	leaver.Parting, leaver.Spans, archive.Spans = true, []*pb.Span{{ToStep: 5}, {FromStep: 5, ToStep: 5}}, []*pb.Span{{FromStep: 5, ToStep: 5}}
	return s, leaver, archive
}

// No newcomer may load that checkpoint, so without those results the stage would stall.
func TestALoneMemberStaysUntilTheArchiveHasTheResultsSinceASettledCheckpoint(t *testing.T) {
	s, _, archive := lastLeaver(t)
	for _, reach := range []uint64{2, 5} {
		archive.Spans = append(archive.Spans[:1], &pb.Span{ToStep: reach})
		if s.pass(time.Second); s.Needs(1) != (reach < 5) {
			t.Errorf("the archive's results lead to step %d, and that it must stay is %v", reach, reach == 5)
		}
	}
}

func TestOneKeysClaimDoesNotLetTheLastHolderLeaveBeforeTheArchiveHasItsFiles(t *testing.T) {
	for _, lacked := range []string{"the state", "the results"} {
		s, leaver, archive := lastLeaver(t)
		stranger := s.join(0)
		stranger.Standing, stranger.idle = &pb.Standing{Saved: leaver.Saved, Spans: leaver.Spans}, true
		if lacked == "the state" {
			archive.Saved, archive.Spans, archive.mute = nil, leaver.Spans[:1], true
		}
		if s.pass(time.Second); !s.Needs(1) {
			t.Errorf("it may go, though the archive lacks %s", lacked)
		}
	}
}

// An archive reports a failed write for some seconds after there is room again.
func TestTheLastHolderStaysForAnArchiveThatHasJustBeenFull(t *testing.T) {
	s, _, archive := lastLeaver(t)
	archive.Saved, archive.Spans, archive.Full = nil, nil, true
	if s.pass(time.Second); !s.Needs(1) {
		t.Error("it may go")
	}
}

func TestTheMakerOfTheFirstWeightsStaysUntilTheArchiveHasThem(t *testing.T) {
	s, first := newSwarm(t, 1), &pb.Snapshot{Digest: []byte("first"), SizeBytes: 300}
	maker, archive := s.peers[0], s.archive(false)
	s.FirstWeights([]*pb.FirstWeights{{Snapshot: first}})
	maker.Saved, maker.Parting, maker.Computes = []*pb.Snapshot{first}, true, false
	if s.pass(time.Second); !s.Needs(1) {
		t.Error("it may go with the only copy")
	}
	archive.hold(first)
	if s.pass(time.Second); s.Needs(1) {
		t.Error("it is kept for nothing")
	}
}

func TestAKeyThatTakesOverFromALoneMemberIsNotBelievedSoonerForThat(t *testing.T) {
	for name, members := range map[string][]int{"in its stage": {1}, "in another stage of its pipeline": {2, 1}} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, members...)
			s.train(130)
			for _, p := range s.peers {
				p.dead = p.Stage == 0
			}
			s.join(0)
			s.train(100)
			if floors := s.advice(s.peers[len(s.peers)-1]).Floors; s.newest().Settled || floors[0] != 112 {
				t.Fatalf("the floors are %v, and the ledger has %v", floors, s.newest())
			}
			if s.train(16); !s.newest().Settled {
				t.Errorf("the ledger has %v", s.newest())
			}
		})
	}
}

func TestLoneMembersThatTakeTurnsFillNobodysDisk(t *testing.T) {
	s := newSwarm(t, 1)
	for range 30 {
		s.train(50)
		s.peers[len(s.peers)-1].dead = true
		next := s.join(0)
		for _, named := range s.advice(next).Checkpoints {
			next.hold(named.Source.Snapshot)
		}
	}
	s.pass(beat)
	if safe := s.advice(s.peers[len(s.peers)-1]).SafeStep; s.step()-safe > 800 {
		t.Errorf("after step %d, the results since step %d are kept", s.step(), safe)
	}
}

package registrar_test

import "testing"

func TestAStageWhoseVolunteersAllAllowTooLittleIsToldHowMuchItNeeds(t *testing.T) {
	s := newSwarm(t, 1)
	s.peers[0].DiskLimitBytes = 80 * resultBytes
	s.train(20)
	if needed := s.advice(s.peers[0]).NeededBytes; needed < 128*resultBytes+4*s.stateBytes {
		t.Errorf("a lone member, which deletes nothing before step 128, is told of %d bytes", needed)
	}
	s.join(0)
	if s.pass(beat); s.advice(s.peers[0]).NeededBytes != 0 {
		t.Error("it is told so beside a volunteer with no limit")
	}
}

func TestResultsAreHeldBackOnlyOnDisksWithRoomForThem(t *testing.T) {
	s, _ := awayArchive(t)
	for limit, safeStep := range map[uint64]uint64{80 * resultBytes: 64, 200 * resultBytes: 16} {
		s.peers[0].DiskLimitBytes = limit
		if advice := s.advice(s.peers[0]); advice.SafeStep != safeStep || (advice.HeldBack == nil) != (safeStep == 64) {
			t.Errorf("within %d bytes, the results up to step %d may go, and it is to fetch %v", limit, advice.SafeStep, advice.HeldBack)
		}
	}
}

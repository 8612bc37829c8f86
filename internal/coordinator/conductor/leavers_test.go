package conductor

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// leaverScript has its first peer part with the only way to step 10.
func leaverScript(t *testing.T, links ...float32) *script {
	s := newScript(t, links...)
	s.config.LastReceipts = []*pb.Receipt{{Step: 10, Plan: 1}}
	s.takeOver()
	for _, p := range s.peers {
		p.idle = true
	}
	s.peers[0].standing = &pb.Standing{Parting: true, Finishing: true, Spans: []*pb.Span{{ToStep: 10}}}
	s.play(6*time.Second, waiting)
	return s
}

func (s *script) keepsLeaver() bool {
	_, stay := s.Conductor.advise(s.now, s.Conductor.volunteers[1])
	return *stay
}

func TestALeaverStaysForAnArchiveThatIsReadingSilentOrRestarting(t *testing.T) {
	upTo := func(step uint64) *pb.ArchiveReport {
		return &pb.ArchiveReport{Stages: []*pb.Standing{{Spans: []*pb.Span{{ToStep: step}}}}}
	}
	for name, c := range map[string]struct {
		last      *pb.Report
		silentFor time.Duration
	}{
		"reading":    {&pb.Report{Life: 1, Archive: &pb.ArchiveReport{}}, time.Second},
		"silent":     {&pb.Report{Life: 1, Archive: upTo(7)}, 40 * time.Second},
		"restarting": {&pb.Report{Life: 1, Archive: upTo(7), Leaving: true}, 8 * time.Second},
	} {
		s := leaverScript(t, fastLink)
		s.Hear(s.now, Arrival{ID: 9, Report: c.last})
		if s.play(c.silentFor, waiting); !s.keepsLeaver() {
			t.Errorf("it may go while the archive is %s", name)
		}
		s.Hear(s.now, Arrival{ID: 9, Report: &pb.Report{Life: 2, Archive: upTo(10)}})
		if s.play(time.Second, waiting); s.keepsLeaver() {
			t.Errorf("it must stay, though the archive that was %s has all", name)
		}
	}
}

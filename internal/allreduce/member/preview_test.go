package member_test

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/test/testkit/garble"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// newPlainStage has no target. All its members but the first have handed in.
func newPlainStage(t *testing.T) *garbledStage {
	s := newGarbledStage(t, &garble.Dice{})
	s.schedule.Step, s.schedule.Serial = 2, s.schedule.Serial+1
	for seat, m := range s.members {
		if s.follow(m, proto.CloneOf(s.schedule)); seat > 0 {
			s.finish(seat, s.openFilled(seat, byte(seat), 100))
		}
	}
	return s
}

func (s *garbledStage) openFilled(seat int, fill byte, alias uint64) member.Input {
	return s.open(seat, bytes.Repeat([]byte{fill}, int(s.layout.Bytes())), alias)
}

func (s *garbledStage) finish(seat int, input member.Input) {
	m := s.members[seat]
	m.HandIn(s.now, s.schedule.Step, testkit.Must(m.Inspector().Finish(input)))
	m.EndPreview(input)
}

// wantAverageWith checks the stage against one whose first member has handed in without a preview.
func (s *garbledStage) wantAverageWith(fill byte) {
	calm := newPlainStage(s.T)
	calm.finish(0, calm.openFilled(0, fill, 100))
	s.wantSameAs(calm)
}

func TestPreviewsCountOnceTheyAreNamedAndAreNotSentAgain(t *testing.T) {
	s := newPlainStage(t)
	input, report := s.openFilled(0, 7, 55), &pb.Report{}
	s.members[0].Preview(2, input)
	s.settle(all)
	if s.members[1].Report(s.now, report); report.Progress.ResultsMissing != uint32(s.layout.Chunks()) {
		t.Errorf("before the name an owner reports %v", report.Progress)
	}
	s.finish(0, input)
	s.settle(func(from, _ int, f wire.Frame) bool { return from != 0 || f.Kind != wire.Part })
	s.wantAverageWith(7)
}

func TestPreviewsOfAnotherInputNeverCount(t *testing.T) {
	for _, previewsAgain := range []bool{false, true} {
		s := newPlainStage(t)
		failed, next := s.openFilled(0, 7, 55), s.openFilled(0, 8, 56)
		s.members[0].Preview(2, failed)
		s.settle(all)
		if s.members[0].EndPreview(failed); previewsAgain {
			s.members[0].Preview(2, next)
			s.settle(all)
		}
		s.finish(0, next)
		s.settle(all)
		s.wantAverageWith(8)
	}
}

func TestPreviewsWhoseNameIsLostAreSentAgain(t *testing.T) {
	s := newPlainStage(t)
	input := s.openFilled(0, 7, 55)
	s.members[0].Preview(2, input)
	s.settle(all)
	s.finish(0, input)
	s.settle(func(_, _ int, f wire.Frame) bool { return f.Kind != wire.Alias })
	s.settleWithReminders()
	s.wantAverageWith(7)
}

package conductor

import (
	"testing"
	"time"
)

func TestASuccessorGoesOnWithTheClockTheCloseAndAPlannedTime(t *testing.T) {
	s := newScript(t, mixedLinks...)
	s.play(5*time.Second, waiting)
	left := s.round.HardEnd().Sub(s.now)
	if !s.round.IsClosed() {
		t.Fatal("all are safe, but the membership is open")
	}

	s.now = s.now.Add(time.Minute)
	s.takeOver()
	s.play(paceEvery, waiting)
	if now := s.round.HardEnd().Sub(s.now); (now - left).Abs() > paceEvery {
		t.Errorf("%v were left before the takeover, and %v after it", left, now)
	}
	if !s.round.IsClosed() {
		t.Error("the membership is open again")
	}
	if s.plannedSeconds == 0 {
		t.Error("the round has no planned time, so it counts as behind")
	}
	s.play(time.Second, s.holding)
	s.checkAllCount()
}

func TestTheClockRunsOnUnderAConductorThatThePeersMissed(t *testing.T) {
	const missedFor = 3 * time.Second
	s := newScript(t, mixedLinks...)
	s.play(5*time.Second, waiting)
	hardEnd := s.round.HardEnd()

	s.takeOver()
	s.now = s.now.Add(missedFor)
	for _, p := range s.peers {
		p.hello.ClockAgeMs = uint32(missedFor.Milliseconds())
	}
	s.takeOver()
	s.play(paceEvery, waiting)
	if moved := s.round.HardEnd().Sub(hardEnd); moved.Abs() > 2*paceEvery {
		t.Errorf("the hard end has moved by %v", moved)
	}
}

package pacing_test

import (
	"math"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth/pacing"
)

const frameBytes = 16 << 10

// A sender writes whole frames whenever its pacer lets it, on a clock of its own.
type sender struct {
	pacing.Pacer
	now time.Time
}

func newSender(budget float64, flows ...pacing.Flow) *sender {
	s := &sender{now: time.Unix(1e9, 0)}
	s.Set(s.now, budget, flows)
	return s
}

// run returns the bytes that each flow sent.
func (s *sender) run(d time.Duration, able func(*pacing.Flow) bool) map[uint64]float64 {
	sent, end := map[uint64]float64{}, s.now.Add(d)
	for s.now.Before(end) {
		switch flow, wake := s.Next(s.now, able); {
		case flow != nil:
			size := max(frameBytes, flow.WriteBytes())
			s.Sent(s.now, flow, size)
			sent[flow.To] += float64(size)
		case wake.IsZero() || wake.After(end):
			s.now = end
		default:
			s.now = wake
		}
	}
	return sent
}

func all(*pacing.Flow) bool { return true }

func only(id uint64) func(*pacing.Flow) bool { return func(f *pacing.Flow) bool { return f.To == id } }

func wantNear(t *testing.T, what string, got, want float64) {
	t.Helper()
	if math.Abs(got-want) > 0.02*want+frameBytes {
		t.Errorf("%s sent %.0f bytes, want %.0f", what, got, want)
	}
}

func TestFlowsShareTheBudgetByTheirRates(t *testing.T) {
	flows := []pacing.Flow{{To: 1, Rate: 1e5, Ceiling: 1e5}, {To: 2, Rate: 9e5, Ceiling: 4e6}, {To: 3, Rate: 9e6, Ceiling: 4e7}}
	sent := newSender(1e7, flows...).run(10*time.Second, all)
	for _, flow := range flows {
		wantNear(t, "a flow", sent[flow.To], 10*flow.Rate)
	}
}

func TestAFlowAloneTakesItsCeilingOrTheBudget(t *testing.T) {
	s := newSender(4e6, pacing.Flow{To: 1, Rate: 1e6, Ceiling: 2e6}, pacing.Flow{To: 2, Rate: 3e6, Ceiling: 9e6})
	wantNear(t, "under its ceiling, a flow", s.run(10*time.Second, only(1))[1], 2e7)
	wantNear(t, "under the budget, a flow", s.run(10*time.Second, only(2))[2], 4e7)
}

func TestAFetchLeavesTheRoundHalfOfASlowConnection(t *testing.T) {
	const frames = 1000
	s := newSender(1e8, pacing.Flow{To: 1, Rate: 1e5, Ceiling: 1e6}, pacing.Flow{To: 1, Load: pacing.Fetch, Rate: 15e6, Ceiling: 1e8})
	sent := map[bool]float64{}
	for range frames {
		s.now = s.now.Add(100 * time.Millisecond) // only then has the connection room for another frame
		flow, _ := s.Next(s.now, all)
		s.Sent(s.now, flow, frameBytes)
		sent[flow.Load == pacing.Fetch] += frameBytes
	}
	wantNear(t, "the round's flow", sent[false], frames/2*frameBytes)
}

func TestIdleTimeIsNotSavedUp(t *testing.T) {
	s := newSender(2e6, pacing.Flow{To: 1, Rate: 1e6, Ceiling: 8e6}, pacing.Flow{To: 2, Rate: 1e6, Ceiling: 8e6})
	s.run(time.Minute, only(1))
	s.now = s.now.Add(time.Minute)
	sent := s.run(10*time.Second, all)
	wantNear(t, "the sender", sent[1]+sent[2], 2e7)
	wantNear(t, "the flow that had been idle", sent[2], 1e7)
}

func TestRepeatingThePaceChangesNothing(t *testing.T) {
	// Each flow's frames are further apart than the orders.
	var flows []pacing.Flow
	for to := range uint64(50) {
		flows = append(flows, pacing.Flow{To: to, Rate: 2e4, Ceiling: 8e4})
	}
	s, total := newSender(1e6, flows...), map[uint64]float64{}
	for range 400 {
		s.Set(s.now, 1e6, flows)
		for to, sent := range s.run(250*time.Millisecond, all) {
			total[to] += sent
		}
	}
	for _, flow := range flows {
		wantNear(t, "a flow", total[flow.To], 100*flow.Rate)
	}
}

func TestAFasterPaceCutsTheWaitShort(t *testing.T) {
	s := newSender(1, pacing.Flow{To: 1, Rate: 1, Ceiling: 1})
	s.run(time.Second, all) // one frame, and then hours to wait
	s.Set(s.now, 1e6, []pacing.Flow{{To: 1, Rate: 1e6, Ceiling: 1e6}})
	wantNear(t, "the flow", s.run(10*time.Second, all)[1], 1e7)
}

func TestWithNothingToSendThereIsNoTimeToWake(t *testing.T) {
	for _, s := range []*sender{{}, newSender(1e6, pacing.Flow{To: 1, Rate: 1e6, Ceiling: 1e6})} {
		if flow, wake := s.Next(s.now, only(2)); flow != nil || !wake.IsZero() {
			t.Errorf("got %v, and a wake at %v", flow, wake)
		}
	}
}

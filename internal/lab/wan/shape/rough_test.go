package shape

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/line"
)

// overLine sends single packets at even times through host 0's line of 10 Mbit/s, once each way.
func overLine(t *testing.T, l line.Line, count int, every time.Duration, check func(t *testing.T, arrived []Packet)) {
	for name, way := range map[string]Packet{"up": {To: 1}, "down": {From: 1}} {
		top := topology()
		top.Hosts[0] = Host{UpMbit: 10, DownMbit: 10, Reachable: true, Line: l}
		packets := make([]Packet, count)
		for i := range packets {
			packets[i] = Packet{From: way.From, To: way.To, Train: full(1), At: time.Duration(i) * every, Flow: Flow{FromPort: uint16(i)}}
		}
		t.Run(name, func(t *testing.T) { check(t, deliver(New(top), packets...)) })
	}
}

func TestBuffersAndPolicersHoldWhatTheySay(t *testing.T) {
	for _, c := range []struct {
		line    line.Line
		packets int
		last    time.Duration
	}{
		{line.Line{BufferMs: 400}, 400, 400 * ms},
		{line.Line{BufferMs: 10}, 102, 102 * ms}, // 128 kB
		{line.Line{PolicerKB: 250}, 200, 0},
	} {
		overLine(t, c.line, 1000, 0, func(t *testing.T, got []Packet) {
			if len(got) != c.packets || got[len(got)-1].At != c.last {
				t.Errorf("%+v passed %d packets, the last at %v", c.line, len(got), got[len(got)-1].At)
			}
		})
	}
}

func TestABusyLineCarriesItsTracesAirtimeInOrder(t *testing.T) {
	l := line.Line{
		JitterMs: 10, Drift: line.Drift{MostMs: 60, EveryS: 1},
		Wander: line.Wander{Least: 0.2, EveryS: 2}, Stall: line.Stall{EveryS: 3, LongestS: 1},
	}
	const queued = 102
	want := int(l.Trace(0, "").Airtime(20*time.Second)/ms) + queued
	overLine(t, l, 20_000, ms, func(t *testing.T, got []Packet) {
		inOrder := slices.IsSortedFunc(got, func(a, b Packet) int { return int(a.FromPort) - int(b.FromPort) })
		if !inOrder || len(got) < want-2 || len(got) > want+2 {
			t.Errorf("%d packets arrived, want %d; in order: %v", len(got), want, inOrder)
		}
	})
}

func TestAServersFlowMeetsOnlyTheAccessLink(t *testing.T) {
	top := topology()
	top.Hosts[0].UpMbit, top.Hosts[2].Server = 10, true
	share(&top, SharedLink{UpMbit: 1}, 0)
	m := New(top)
	m.Reroute(0, 80*ms)
	got := deliver(m, Packet{To: 2, Train: full(1)}, Packet{To: 1, Train: full(1)})
	if got[0].At != 1*ms || got[1].At != (2+10+40)*ms || m.Usage(0) != (Usage{SentBytes: 1250, FullUp: 1}) {
		t.Errorf("got %+v, and counted %+v", got, m.Usage(0))
	}
}

func TestJitterHasItsMean(t *testing.T) {
	const count, every = 5000, 200 * ms
	overLine(t, line.Line{JitterMs: 10}, count, every, func(t *testing.T, got []Packet) {
		var sum time.Duration
		for i, p := range got {
			sum += p.At - time.Duration(i)*every - 1*ms
		}
		if mean := sum / count; (mean - 10*ms).Abs() > ms/2 {
			t.Errorf("a mean of %v", mean)
		}
	})
}

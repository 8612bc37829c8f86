package shape

import (
	"math"
	"slices"
	"testing"
	"time"
)

const ms = time.Millisecond

// full is a train of 1250-byte packets: each takes 1 ms at 10 Mbit/s.
func full(segments int) Train {
	return Train{HeaderBytes: 50, SegmentBytes: 1200, PayloadBytes: segments * 1200}
}

// topology is three hosts with nothing between them.
func topology() Topology {
	return Topology{MTU: 1250, Hosts: slices.Repeat([]Host{{Reachable: true}}, 3), Places: []int{0, 1, 2}, Paths: [][]Path{{2: {}}, {2: {}}, {2: {}}}}
}

// deliver sends trains as the relay would, and returns what arrives.
func deliver(m *Model, trains ...Packet) (arrived []Packet) {
	var agenda Agenda[Packet]
	for _, train := range trains {
		for train.PayloadBytes > 0 {
			piece := m.Split(train)
			train.PayloadBytes -= piece.PayloadBytes
			agenda.Add(piece.At, piece)
		}
	}
	for p, ok := agenda.Next(math.MaxInt64); ok; p, ok = agenda.Next(math.MaxInt64) {
		if p.Stage == Delivered {
			arrived = append(arrived, p)
		} else if m.Advance(&p); p.Stage != Dropped {
			agenda.Add(p.At, p)
		}
	}
	return arrived
}

func segments(packets []Packet) (sum int) {
	for _, p := range packets {
		sum += p.Segments()
	}
	return sum
}

func share(t *Topology, link SharedLink, hosts ...int) {
	t.SharedLinks = map[string]SharedLink{"port": link}
	for _, h := range hosts {
		t.Hosts[h].SharedLink = "port"
	}
}

func TestEveryLimitPacesSplitsAndDropsPastFiftyMilliseconds(t *testing.T) {
	for name, limit := range map[string]func(*Topology){
		"uplink":      func(t *Topology) { t.Hosts[0].UpMbit = 10 },
		"shared up":   func(t *Topology) { share(t, SharedLink{UpMbit: 10}, 0) },
		"path":        func(t *Topology) { t.Paths[0][1].Mbit = 10 },
		"shared down": func(t *Topology) { share(t, SharedLink{DownMbit: 10}, 1) },
		"downlink":    func(t *Topology) { t.Hosts[1].DownMbit = 10 },
	} {
		top := topology()
		top.Paths[0][1].Delay = 100 * ms
		limit(&top)
		// The single packet leaves room for only half of the last pair.
		got := deliver(New(top), Packet{To: 1, Train: full(1)}, Packet{To: 1, Train: full(60)})
		if n, second, last := segments(got), got[1].At, got[len(got)-1].At; n != 50 || second != 103*ms || last != 150*ms {
			t.Errorf("%s: %d packets arrived, the second piece at %v and the last at %v", name, n, second, last)
		}
	}
}

func TestSlowLinkStillQueuesAFewPackets(t *testing.T) {
	m := New(topology())
	m.Throttle(0, 0.1, 0)
	got := deliver(m, Packet{To: 1, Train: full(10)})
	if len(got) != leastQueuePackets || got[0].At != 100*ms || m.Usage(0).SentBytes != leastQueuePackets*1250 {
		t.Errorf("sent %d bytes, and got %+v", m.Usage(0).SentBytes, got)
	}
}

func TestSharedLinkServesWhoeverReachesItFirstAndOnlyOutsiders(t *testing.T) {
	top := topology()
	top.Hosts[0].UpMbit = 1
	share(&top, SharedLink{UpMbit: 10, DownMbit: 10}, 0, 1)
	got := deliver(New(top),
		Packet{From: 0, To: 2, Train: full(1)},
		Packet{From: 1, To: 2, Train: full(1)},
		Packet{From: 1, To: 0, Train: full(40)})
	if len(got) != 3 || got[0].At != 0 || got[1].At != 1*ms || got[2].At != 11*ms {
		t.Errorf("got %+v", got)
	}
}

func TestLossIsPerPacketAndFollowsTheSeed(t *testing.T) {
	top := topology()
	top.LossPercent = 1
	trains := slices.Repeat([]Packet{{To: 1, Train: full(40)}}, 5000)
	got := deliver(New(top), trains...)
	if lost := 200_000 - segments(got); lost < 1850 || lost > 2150 {
		t.Errorf("lost %d of 200,000 packets, want about 2,000", lost)
	}
	if !slices.Equal(got, deliver(New(top), trains...)) {
		t.Error("the same seed lost other packets")
	}
	top.LossPercent = 100
	if got := deliver(New(top), trains[0]); len(got) > 0 {
		t.Errorf("total loss let through %+v", got)
	}
}

func TestNATOpensOneFlow(t *testing.T) {
	top := topology()
	top.Hosts[0].Reachable = false
	m := New(top)
	passes := func(from, to int, fromPort, toPort uint16) bool {
		return len(deliver(m, Packet{From: from, To: to, Flow: Flow{6, fromPort, toPort}, Train: full(1)})) > 0
	}
	got := []bool{passes(1, 0, 80, 999), passes(0, 1, 999, 80), passes(1, 0, 80, 999), passes(1, 0, 81, 999), passes(2, 0, 80, 999)}
	if want := []bool{false, true, true, false, false}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestCutTakesPacketsInFlight(t *testing.T) {
	m := New(topology())
	p := Packet{To: 1, Train: full(1)}
	m.Advance(&p)
	m.Cut([]int{0}, []int{1, 2}, 1)
	if m.Advance(&p); p.Stage != Dropped {
		t.Errorf("got %+v", p)
	}
	if len(deliver(m, Packet{From: 1, Train: full(1)})) != 1 {
		t.Error("the way back was cut too")
	}
}

func TestAgendaKeepsOrderWithoutAllocating(t *testing.T) {
	var a Agenda[int]
	got := make([]int, 0, 5)
	allocations := testing.AllocsPerRun(10, func() {
		for i, at := range [...]time.Duration{3, 1, 3, 3, 2} {
			a.Add(at, i)
		}
		got = got[:0]
		for i, ok := a.Next(3); ok; i, ok = a.Next(3) {
			got = append(got, i)
		}
	})
	if want := []int{1, 4, 0, 2, 3}; !slices.Equal(got, want) || allocations > 0 {
		t.Errorf("got %v with %v allocations, want %v with none", got, allocations, want)
	}
}

func TestSkewFollowsADriftingClockThroughJitter(t *testing.T) {
	var here, there Skew
	remote := func(now time.Duration) time.Duration { return now + time.Hour + now/20_000 } // 50 ppm fast
	for i := range 5000 {
		now := time.Duration(i) * 20 * ms
		there.Hear(here.Beat(now), remote(now+ms+time.Duration(i%7)*ms))
		here.Hear(there.Beat(remote(now+10*ms)), now+11*ms+time.Duration(i%5)*ms)
		if miss := (here.Local(remote(now)) - now).Abs(); !here.Known() || miss > ms/4 {
			t.Fatalf("off by %v after %v", miss, now)
		}
	}
}

func TestALinkIsFastAgainAsSoonAsItsThrottleEnds(t *testing.T) {
	m := New(topology())
	m.Throttle(0, 0.1, 0)
	deliver(m, Packet{To: 1, Train: full(10)})
	m.Throttle(0, 10, 0)
	if got := deliver(m, Packet{To: 1, Train: full(1), At: 100 * ms}); len(got) != 1 || got[0].At != 104*ms {
		t.Errorf("behind three packets that take 1 ms each, got %+v", got)
	}
}

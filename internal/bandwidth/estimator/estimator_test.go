package estimator_test

import (
	"maps"
	"math"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/bandwidth/estimator"
	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	every = 250 * time.Millisecond
	rate  = 1e6 // that every flow is offered
	queue = 50 * time.Millisecond
	long  = 800 * time.Millisecond
)

// A fate is what becomes of one flow: the part of it that is delivered, and how late. A negative part is no flow.
type fate struct {
	part float64
	lag  time.Duration
}

// policed is a flow that sends a tenth of its bytes again, and meets no queue.
var policed = fate{1, time.Millisecond}

var prompt, idle = fate{part: 1}, fate{part: -1}

// A swarm has peers from 1 up that all send to each other.
type swarm struct {
	*estimator.Estimator
	now   time.Time
	peers uint64
	away  uint64
}

// newSwarm has run for a while without trouble.
func newSwarm(peers uint64) *swarm {
	s := &swarm{now: time.Unix(1e9, 0), peers: peers}
	s.Estimator = estimator.New(s.now)
	s.run(4*time.Second, func(_, _ uint64) fate { return prompt })
	return s
}

func (s *swarm) run(span time.Duration, fateOf func(from, to uint64) fate) {
	for began := s.now; s.now.Sub(began) < span; {
		s.now = s.now.Add(every)
		for from := uint64(1); from <= s.peers; from++ {
			t := &pb.Traffic{IntervalUs: uint32(every.Microseconds())}
			for to := uint64(1); to <= s.peers; to++ {
				if f := fateOf(from, to); to != from && f != idle {
					n := &pb.Traffic_Neighbour{Id: to, OfferedBytes: rate / 4, DeliveredBytes: uint32(f.part * rate / 4), LagMs: new(uint32(f.lag.Milliseconds()))}
					if n.Lossy = f == policed; n.Lossy {
						n.LostBytes = n.DeliveredBytes / 10
					}
					if f.part == 0 {
						n.LagMs, n.WaitedMs = nil, uint32(s.now.Sub(began).Milliseconds())
					}
					t.Neighbours = append(t.Neighbours, n)
				}
			}
			if from != s.away {
				s.Hear(s.now, from, t)
			}
		}
		s.Tick(s.now)
	}
}

// where gives some flows a fate, and lets the others through.
func where(f fate, hit func(from, to uint64) bool) func(from, to uint64) fate {
	return func(from, to uint64) fate {
		if hit(from, to) {
			return f
		}
		return prompt
	}
}

// limits names every link that has one, in flows' worth.
func (s *swarm) limits() map[[2]uint64]float64 {
	limits := map[[2]uint64]float64{}
	note := func(from, to uint64, link bandwidth.Link) {
		if link.Limited {
			limits[[2]uint64{from, to}] = math.Round(100*link.Likely/rate) / 100
		}
	}
	for id := uint64(1); id <= s.peers; id++ {
		note(id, 0, s.Up(id))
		note(0, id, s.Down(id))
		for to, path := range s.Paths(id) {
			path.Likely = path.Proven
			note(id, to, path)
		}
	}
	return limits
}

func TestTheLinkAtFaultGetsALimitAndNoOtherDoes(t *testing.T) {
	type limits = map[[2]uint64]float64
	from1, to1, from1To2 := func(from, _ uint64) bool { return from == 1 }, func(_, to uint64) bool { return to == 1 }, func(from, to uint64) bool { return from == 1 && to == 2 }
	only := func(fateOf func(from, to uint64) fate, kept func(from, to uint64) bool) func(from, to uint64) fate {
		return func(from, to uint64) fate { return map[bool]fate{true: fateOf(from, to), false: idle}[kept(from, to)] }
	}
	for name, c := range map[string]struct {
		peers  uint64
		fateOf func(from, to uint64) fate
		want   limits
	}{
		"a delay that stands":       {6, where(fate{1, long}, from1), limits{}},
		"a full downlink":           {6, where(fate{0.9, queue}, to1), limits{{0, 1}: 4.5}},
		"a policed downlink":        {6, where(policed, to1), limits{{0, 1}: 5}},
		"policed uplinks":           {6, where(policed, func(from, _ uint64) bool { return from < 6 }), limits{}},
		"a fallen uplink":           {6, where(fate{0.1, long}, from1), limits{{1, 0}: 0.5}},
		"the same among three":      {3, where(fate{0.1, long}, from1), limits{{1, 0}: 0.2}},
		"a thin path":               {6, where(fate{0.5, long}, from1To2), limits{{1, 2}: 0.5}},
		"one flow, and no other":    {3, only(where(fate{0.4, long}, from1To2), from1To2), limits{{1, 2}: 0.4}},
		"its owner hears the other": {3, only(where(fate{0.1, long}, from1To2), func(_, to uint64) bool { return to == 2 }), limits{{1, 0}: 0.1}},
		"a cut from most": {6, where(fate{}, func(from, to uint64) bool { return from == 1 && to > 2 }),
			limits{{1, 3}: 0, {3, 1}: 0, {1, 4}: 0, {4, 1}: 0, {1, 5}: 0, {5, 1}: 0, {1, 6}: 0, {6, 1}: 0}},
		"a trickle, with most flows standing": {6, func(from, to uint64) fate {
			return where(map[bool]fate{true: {0.01, long}}[to == 2], from1)(from, to)
		}, limits{{1, 0}: 0.01}},
	} {
		s := newSwarm(c.peers)
		if s.run(4*time.Second, c.fateOf); !maps.Equal(s.limits(), c.want) {
			t.Errorf("%s: the limits are %v, want %v", name, s.limits(), c.want)
		}
	}
}

func TestASparseFlowMustBeSlowForLongerToShowAThinPath(t *testing.T) {
	s, slow := newSwarm(6), where(fate{0.1, long}, func(from, to uint64) bool { return from == 1 && to == 2 })
	if s.run(4*time.Second, slow); len(s.limits()) > 0 {
		t.Errorf("after 400 kB the limits are %v", s.limits())
	}
	if s.run(8*time.Second, slow); s.limits()[[2]uint64{1, 2}] != 0.1 {
		t.Errorf("after 1,200 kB the limits are %v", s.limits())
	}
}

func TestAHiccupLowersNothing(t *testing.T) {
	s, touches1 := newSwarm(4), func(from, to uint64) bool { return from == 1 || to == 1 }
	s.run(every, where(fate{0.3, queue}, touches1))
	s.away = 1
	s.run(2500*time.Millisecond, where(fate{}, touches1))
	s.away = 0
	if s.run(time.Second, where(fate{0.5, 2 * time.Second}, touches1)); len(s.limits()) > 0 {
		t.Errorf("the limits are %v", s.limits())
	}
}

func TestACutIsKeptUntilBytesCrossIt(t *testing.T) {
	s, between := newSwarm(6), func(from, to uint64) bool { return from+to == 3 }
	s.run(4*time.Second, where(fate{}, between))
	if s.run(6*time.Second, where(idle, between)); len(s.limits()) != 2 {
		t.Errorf("with no bytes waiting on it, the limits are %v", s.limits())
	}
	if s.run(every, where(idle, func(from, to uint64) bool { return from == 1 && to == 2 })); len(s.limits()) > 0 {
		t.Errorf("once bytes have crossed one way, the limits are %v", s.limits())
	}
}

func TestALimitIsTriedAgainBehindADelayThatStands(t *testing.T) {
	s, to1 := newSwarm(6), func(_, to uint64) bool { return to == 1 }
	s.run(4*time.Second, where(fate{0.5, long}, to1))
	limit := s.Down(1).Likely
	for range 8 * time.Second / every {
		for from := uint64(1); from <= s.peers; from++ {
			bytes := uint32(s.Down(1).Pace / 5 * every.Seconds())
			s.Hear(s.now, from, &pb.Traffic{IntervalUs: uint32(every.Microseconds()), Neighbours: []*pb.Traffic_Neighbour{
				{Id: 1, OfferedBytes: bytes, DeliveredBytes: bytes, LagMs: new(uint32(long.Milliseconds()))},
			}})
		}
		s.now = s.now.Add(every)
		s.Tick(s.now)
	}
	if proven := s.Down(1).Proven; proven < 2*limit {
		t.Errorf("a limit of %.0f has only risen to %.0f", limit, proven)
	}
}

func TestThePathsThatEndLastDoNotPassForTheirUplink(t *testing.T) {
	s, thin := newSwarm(8), func(from, to uint64) bool { return from == 1 && to > 5 }
	s.run(time.Second, where(fate{0.5, long}, thin))
	s.run(4*time.Second, func(from, to uint64) fate { return map[bool]fate{true: {0.5, long}, false: idle}[thin(from, to)] })
	if limits := s.limits(); len(limits) != 3 || s.Up(1).Limited {
		t.Errorf("the limits are %v", limits)
	}
}

func TestAPathThatIsNotFoundThinAgainIsForgotten(t *testing.T) {
	s, thin := newSwarm(6), func(from, to uint64) bool { return from == 1 && to == 2 }
	for _, kept := range []time.Duration{30 * time.Second, 2 * time.Minute} {
		s.run(4*time.Second, where(fate{0.5, long}, thin))
		s.run(kept-5*time.Second, where(idle, thin))
		before := len(s.limits())
		if s.run(10*time.Second, where(idle, thin)); before != 1 || len(s.limits()) > 0 {
			t.Errorf("it has %d limits just before %v, and then %v", before, kept, s.limits())
		}
	}
}

func TestASharedLinkOutlivesItsPeersAndItsEstimator(t *testing.T) {
	const site = 7
	s := newSwarm(8)
	for id := range uint64(4) {
		s.Place(id+1, site)
	}
	s.run(4*time.Second, where(fate{0.5, long}, func(from, to uint64) bool { return from <= 4 && to > 4 }))
	s.Forget(1)
	next := estimator.New(s.now)
	next.Place(2, site)
	next.Introduce(s.now, 2, &pb.Hello{Estimate: s.Remember(2)})
	if up, down, _ := next.Shared(2); up.Likely != 8*rate || down.Limited || len(s.limits()) > 0 {
		t.Errorf("it has %+v and %+v, and the other limits are %v", up, down, s.limits())
	}
	if was, is := s.Down(2), next.Down(2); is.Limited || float32(is.Proven) != float32(was.Proven) {
		t.Errorf("the lower bound %+v has become %+v", was, is)
	}
}

func TestAPortIsFoundThatOnlySomeOfASiteShare(t *testing.T) {
	s := newSwarm(9)
	for id := range 9 {
		s.Place(uint64(id+1), id/6)
	}
	s.run(4*time.Second, where(fate{0.5, long}, func(from, to uint64) bool { return from <= 3 && to > 3 }))
	if up, _, peers := s.Shared(1); up.Likely != 9*rate || peers != 3 || len(s.limits()) > 0 {
		t.Errorf("%d peers share %+v, and the other limits are %v", peers, up, s.limits())
	}
	if up, _, _ := s.Shared(4); up.Limited || s.PortOf(4) == s.PortOf(1) {
		t.Errorf("their neighbours share %+v", up)
	}
}

func TestOwnLinksThatAreFullAtOnceAreNoPort(t *testing.T) {
	s := newSwarm(16)
	for id := range uint64(10) {
		s.Place(id+1, 0)
	}
	s.run(4*time.Second, where(fate{0.9, queue}, func(_, to uint64) bool { return to <= 10 }))
	if _, down, _ := s.Shared(1); down.Limited {
		t.Errorf("they share %+v", down)
	}
}

func TestANewcomerIsLikeTheOthersWhateverItClaims(t *testing.T) {
	s := newSwarm(8)
	s.run(4*time.Second, where(fate{0.5, long}, func(from, _ uint64) bool { return from <= 3 }))
	s.Introduce(s.now, 9, &pb.Hello{Declared: new(float32(1000 * rate))})
	if up := s.Up(9); up.Likely != 3.5*rate || up.Proven != 0 || up.Limited {
		t.Errorf("its uplink is %+v", up)
	}
}

package step

import (
	"testing"
	"time"
)

// The simulator sweeps the times of whole swarms. These have each rule by itself.

// beat has a worker report its pulse, with a task queued if it is busy.
func (b *bench) beat(peer uint64, pulse Pulse, account Account) {
	report := Report{From: Worker{Peer: peer}, Pulse: pulse}
	if steps := b.Order(report.From).Steps; steps != nil {
		account.Key, account.Seat, account.Granted = steps[0].Key, steps[0].Seat.Number, steps[0].Granted
		if pulse.IsBusy {
			account.Queued = max(1, account.Queued)
		}
		report.Steps = []Account{account}
	}
	b.Hear(report)
}

// untilFenced plays a second at a time, and returns 0 if worker 0 keeps its first seat for the most.
func (b *bench) untilFenced(most int, say func(second int)) (seconds int) {
	for second := 1; second <= most && len(b.ended) == 0; second++ {
		say(second)
		if b.tick(); len(b.ended) == 0 && b.Open()[0].seat(1).isFenced() {
			return second
		}
	}
	return 0
}

func TestAWorkerThatStandsStillIsFencedOnlyIfAnotherIsQuicker(t *testing.T) {
	hung, moving := Pulse{Moves: 1, IsBusy: true}, func(second int) Pulse { return Pulse{Moves: uint64(second)} }
	silent := func(second int) Pulse { return Pulse{Moves: 1, Quiet: time.Duration(second) * time.Second} }
	always := func(p Pulse) func(int) Pulse { return func(int) Pulse { return p } }
	for name, c := range map[string]struct {
		own, fellow func(second int) Pulse
		counted     int
		fellowRate  float64
		want        int
	}{
		"the other goes on":             {always(hung), moving, 10, 10, 9},
		"it is silent too":              {silent, moving, 10, 100, 4},
		"the other is far slower":       {always(hung), moving, 10, 2, 28},
		"both hang":                     {always(hung), always(hung), 10, 10, 0},
		"both are silent":               {silent, silent, 10, 10, 0},
		"the other may be in an update": {always(hung), always(Pulse{Moves: 1, IsBetween: true}), 10, 10, 38},
		"it is the first to hand in":    {always(hung), moving, 50, 10, 38},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, 1)
			b.tick()
			b.rates[1] = c.fellowRate
			got := b.untilFenced(55, func(second int) {
				b.beat(0, c.own(second), Account{Counted: span(0, c.counted), Queued: 1})
				b.beat(1, c.fellow(second), Account{})
			})
			if got != c.want {
				t.Errorf("it is fenced after %d s, and not %d", got, c.want)
			}
		})
	}
}

func TestAHungTrainerIsFencedInAllStepsAndGetsNoMoreThoughItSeemsEverSlower(t *testing.T) {
	b := newBench(t, 2)
	b.tick()
	seconds := b.untilFenced(10, func(second int) {
		b.rates[0] /= 3
		b.beat(0, Pulse{Moves: 1, IsBusy: true}, Account{Counted: span(0, 49)})
		b.beat(1, Pulse{Moves: uint64(second)}, Account{})
	})
	if steps := b.Order(Worker{}).Steps; seconds == 0 || steps != nil {
		t.Fatalf("it has %v", steps)
	}
	b.rates[0] = 10
	b.Cancel(Abort{Cause: Cancelled})
	b.tick()
	if b.tick(); len(b.Open()) != 1 || b.Order(Worker{}).Steps != nil {
		t.Errorf("it still hangs, and has %v", b.Order(Worker{}).Steps)
	}
	b.beat(0, Pulse{Moves: 2}, Account{})
	if b.tick(); b.Order(Worker{}).Steps == nil {
		t.Error("it is back, and has no seat")
	}
}

func TestAWedgedLastWorkerHoldsAStepForADeadline(t *testing.T) {
	b := newBench(t, 1)
	b.tick()
	began := b.now
	for len(b.ended) == 0 && b.now.Sub(began) < time.Hour {
		b.beat(0, Pulse{Moves: 1, IsBusy: true}, Account{})
		b.beat(1, Pulse{Moves: 1, IsBusy: true}, Account{})
		b.tick()
	}
	if b.wantAbort(Overdue, "1m0s"); b.now.Sub(began) > time.Minute+2*time.Second {
		t.Errorf("it takes %v", b.now.Sub(began))
	}
}

func TestARepairIsProgressButNoCountHoldsAStepForOverTenDeadlines(t *testing.T) {
	b := newBench(t, 1)
	b.say(0, Account{Counted: span(0, 30)})
	b.tick()
	b.now = b.now.Add(time.Hour) // the leader's own pause
	delete(b.rates, 0)
	for second := range 600 {
		b.beat(1, Pulse{Moves: uint64(1 + second), IsBusy: true}, Account{Counted: span(50, 50+second/20)})
		b.tick()
	}
	if len(b.ended) > 0 {
		t.Fatal("the step aborts before its time")
	}
	b.tick()
	b.wantAbort(Overdue, "10m0s")
}

func TestParcelsThatTrickleCostASeatOnlyIfARepairIsFarQuicker(t *testing.T) {
	for secondsEach, isFenced := range map[int]bool{1: false, 5: true} {
		b := newBench(t, 1)
		done := Account{Contributions: []Contribution{b.sum(1, 1, span(50, 100), 1)}}
		got := b.untilFenced(15, func(second int) {
			b.beat(0, Pulse{Moves: uint64(second)}, Account{Counted: span(0, 50), Queued: 16 - second/secondsEach})
			b.beat(1, Pulse{Moves: 1}, done)
		})
		if (got > 0) != isFenced {
			t.Errorf("with a parcel in %d s, it is fenced after %d", secondsEach, got)
		}
	}
}

func TestASwallowerIsFoundInAnyStage(t *testing.T) {
	// Three stages have one worker each. They have had so many activations and gradients, and the first has counted some.
	for _, c := range []struct{ second, third, backToSecond, backToFirst, counted, suspect int }{
		{0, 0, 0, 0, 0, 1}, {5, 2, 2, 2, 2, 2}, {5, 5, 2, 2, 2, 3}, {5, 5, 5, 2, 2, 2}, {9, 9, 9, 9, 2, 1}, {10, 10, 10, 10, 10, 0},
	} {
		s := &Step{}
		for i, had := range [][]Had{
			{{2, Parcels{Gradients: c.backToFirst}}},
			{{1, Parcels{Activations: c.second}}, {3, Parcels{Gradients: c.backToSecond}}},
			{{2, Parcels{Activations: c.third}}},
		} {
			own := account{had: had, counted: span(0, c.counted)}
			s.seats = append(s.seats, &seat{Seat: Seat{Worker{Peer: uint64(i + 1)}, i + 1}, stage: i, owes: span(0, 10), account: own})
		}
		if suspect, _ := s.WhoHoldsUp(); suspect.Peer != uint64(c.suspect) {
			t.Errorf("%+v: it suspects %d", c, suspect.Peer)
		}
	}
}

func TestTheNeighbourThatAdmitsTheLeastIsTheOtherSuspect(t *testing.T) {
	s := &Step{table: newTable(Shape{Stages: 2, Microbatches: 20})}
	s.apply(1, Record{
		Seats:  []Seating{{Worker{Peer: 1}, 0}, {Worker{Peer: 2}, 1}, {Worker{Peer: 3}, 1}},
		Grants: []Share{{1, span(0, 20)}, {2, span(0, 5)}, {3, span(5, 20)}},
	})
	s.seat(2).had, s.seat(3).had = []Had{{1, Parcels{Activations: 3}}}, []Had{{1, Parcels{Activations: 4}}}
	if suspect := s.whoDenies(s.seat(1)); suspect.Number != 3 {
		t.Errorf("it suspects %v", suspect.Seat)
	}
}

// A hushed bench has some of its workers silent.
type hushed struct {
	*bench
	isSilent map[uint64]bool
}

func (h hushed) Roster(key Key) [][]Candidate {
	roster := h.bench.Roster(key)
	for i, c := range roster[0] {
		if h.isSilent[c.Peer] {
			roster[0][i] = Candidate{Worker: c.Worker, IsSilent: true}
		}
	}
	return roster
}

func TestAStageThatSleepsAndWakesOneByOneLosesNothing(t *testing.T) {
	h := hushed{newBench(t, 1), map[uint64]bool{}}
	for tenth := range 100 {
		for peer := range uint64(2) {
			late := int(peer) * 3
			if h.isSilent[peer] = tenth >= 40+late && tenth < 70+late; tenth < 10+late || tenth >= 70+late {
				h.beat(peer, Pulse{Moves: uint64(1 + tenth)}, Account{})
			}
		}
		h.now = h.now.Add(100 * time.Millisecond)
		if h.Tick(h.now, h); h.Proposal() != nil || !isEmpty(h.assignment(0).Shed) || !isEmpty(h.assignment(1).Shed) {
			t.Fatalf("after %d tenths it proposes %+v, or has cells shed", tenth, h.Proposal())
		}
	}
	h.isSilent[0] = true
	if h.Tick(h.now, h); h.Proposal() == nil || h.Proposal().Records[0].Fences[0].Fault != Absence {
		t.Errorf("one is silent beside one that is heard, and it proposes %+v", h.Proposal())
	}
}

func TestASumThatIsFoundLateOnlyAtTheDeadlineHasLessTime(t *testing.T) {
	for after, want := range map[int]int{1: 8, 61: 4} {
		b := newBench(t, 1)
		b.rates[1] = 100
		accounts := make([]Account, 4)
		for peer := range uint64(4) {
			accounts[peer].Contributions = []Contribution{b.sum(peer, 1, b.assignment(peer).Owes, 1)}
		}
		got := b.untilFenced(100, func(second int) {
			for peer, account := range accounts {
				b.beat(uint64(peer), Pulse{Moves: 1}, account)
			}
			if second > after {
				b.unarrived = map[uint64]int{0: 10}
			}
		})
		if got-after != want {
			t.Errorf("found late after %d s, it is fenced after %d", after, got)
		}
	}
}

func TestWorkOnALaterStepGainsAStageWithoutTrainersNoTime(t *testing.T) {
	b := newBench(t, 2)
	b.tick()
	b.rates[0], b.rates[1] = 0, 0
	for second := 0; len(b.ended) == 0 && second < 62; second++ {
		b.beat(2, Pulse{Moves: uint64(1 + second)}, Account{})
		b.tick()
	}
	b.wantAbort(NoWorker, "1m0s")
}

func TestALateSumIsAwaitedBesideASeatThatRunsNoMorePasses(t *testing.T) {
	b := newBench(t, 1)
	b.rates[1], b.unarrived = 100, map[uint64]int{0: 10}
	accounts := make([]Account, 4)
	for peer := range uint64(4) {
		accounts[peer] = Account{Contributions: []Contribution{b.sum(peer, 1, b.assignment(peer).Owes, 1)}, Closed: peer == 3}
	}
	for second := range 50 {
		for peer, account := range accounts {
			b.beat(uint64(peer), Pulse{Moves: 1}, account)
		}
		if entry := b.tick(); len(entry.Records) > 0 {
			t.Fatalf("after %d s the leader stores %+v", second, entry)
		}
	}
}

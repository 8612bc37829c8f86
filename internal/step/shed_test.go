package step

import (
	"slices"
	"testing"
)

// obey has each worker yield what it is advised to shed, and the queue deal that again.
func (b *bench) obey() {
	b.tick()
	for peer := range b.rates {
		if steps := b.Order(Worker{Peer: peer}).Steps; steps != nil && !isEmpty(steps[0].Shed) {
			b.say(peer, Account{Yielded: steps[0].Shed})
		}
	}
	b.tick()
}

func (b *bench) owed(peer uint64) int {
	if steps := b.Order(Worker{Peer: peer}).Steps; steps != nil {
		return steps[0].Owes.CountWithout()
	}
	return 0
}

// absent has worker 0 fenced, and brings it back.
func (b *bench) absent() {
	rate := b.rates[0]
	delete(b.rates, 0)
	b.tick()
	b.rates[0] = rate
}

func TestAWorkerThatIsBackGetsItsShareAndOneThatFlapsEverLess(t *testing.T) {
	b := newBench(t, 1)
	b.rates = map[uint64]float64{0: 9, 1: 1, 2: 100, 3: 100}
	var shares []int
	for range 3 {
		b.absent()
		for range 4 {
			b.obey()
		}
		shares = append(shares, b.owed(0))
	}
	if !slices.Equal(shares, []int{90, 70, 36}) {
		t.Fatalf("it gets %v of 100 cells", shares)
	}
}

func TestASlowWorkerShedsAgainWhenAnotherProvesFaster(t *testing.T) {
	b := newBench(t, 1)
	b.rates = map[uint64]float64{0: 1, 1: 4, 2: 100, 3: 100}
	b.obey()
	first := b.owed(0)
	b.rates[1] = 99
	if b.obey(); first != 20 || b.owed(0) != 1 {
		t.Fatalf("it keeps %d cells, and then %d", first, b.owed(0))
	}
}

func TestAReserveWorksIfItWouldGainMoreThanAFaultCosts(t *testing.T) {
	for rate, want := range map[float64]bool{1: true, 5: false} {
		b := newBench(t, 2)
		b.reserve, b.rates[0], b.rates[1] = 1, 9, rate
		b.tick()
		if works := b.Open()[1].seatOf(Worker{}) != nil; works != want {
			t.Errorf("beside a worker of rate %v, it works: %t", rate, works)
		}
	}
}

func TestAWorkerIsBelievedAsFarAsItShows(t *testing.T) {
	counting := func(from, perSecond int) func(int) Account {
		return func(second int) Account { return Account{Counted: span(from, from+perSecond*second), Queued: 1} }
	}
	for name, c := range map[string]struct {
		own, fellow func(second int) Account
		sheds       bool
	}{
		"it keeps its word":       {counting(0, 10), counting(50, 10), false},
		"it has a backlog":        {counting(0, 1), counting(50, 10), true},
		"all are slower":          {counting(0, 1), counting(50, 2), false},
		"it waits for neighbours": {func(second int) Account { return Account{Counted: span(0, second)} }, counting(50, 10), false},
		"it has passed its activations on": {func(second int) Account {
			return Account{Queued: 1, Passed: Flow{Forth: 12 * second}}
		}, counting(50, 10), false},
		"its gradients do not leave": {func(second int) Account {
			return Account{Counted: span(0, 50), Outgoing: 50 - second}
		}, counting(50, 10), true},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, 1)
			for second := range 5 {
				b.say(0, c.own(second))
				b.say(1, c.fellow(second))
				b.tick()
			}
			if shed := b.assignment(0).Shed.CountWithout(); (shed > 30) != c.sheds || (shed > 0) != c.sheds {
				t.Errorf("after 4 s it is to shed %d cells", shed)
			}
		})
	}
}

func TestALimitPassesSoonAndEverMoreSlowly(t *testing.T) {
	var b belief
	b.word = 16
	b.lower(calm, 1)
	if rate := b.rate(calm + 4*firstDoubling); rate != 16 {
		t.Errorf("after one finding it is believed to do %v", rate)
	}
	b.lower(calm+4*firstDoubling, 1)
	if rate := b.rate(calm + 8*firstDoubling); rate != 4 {
		t.Errorf("after two it is believed to do %v", rate)
	}
}

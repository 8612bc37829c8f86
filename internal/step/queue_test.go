package step

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"
)

// These tests have what honest workers never bring about, and the policies. The protocol is tested in internal/lab/stepsearch.

// A bench has a queue with two stages of two workers, numbered 0 to 3, and a ledger that stores at once.
type bench struct {
	*Queue
	t                    *testing.T
	now                  time.Time
	rates                map[uint64]float64
	uploadsS             map[uint64]float64
	unarrived            map[uint64]int
	rounds               [2]Round
	ledger               []Entry
	ended                []*Step
	isForsaken, isHalted bool
	isTooLate            bool   // all of stage 0
	reserve              uint64 // 1 more than its number
}

func newBench(t *testing.T, depth int) *bench {
	b := &bench{t: t, rates: map[uint64]float64{0: 10, 1: 10, 2: 10, 3: 10}}
	b.Queue = New(Config{Depth: depth}, 0, 1)
	b.tick()
	return b
}

func (b *bench) IsAwaited(Key) bool { return !b.isForsaken }

func (b *bench) Deadline(Key) time.Duration { return time.Minute }

func (b *bench) Plan(number, decided uint64) (Key, Shape, bool) {
	return Key{Step: number, Plan: 1, Base: decided}, Shape{Stages: 2, Microbatches: 100}, !b.isHalted
}

func (b *bench) Round(_ Key, stage int) Round { return b.rounds[stage] }

func (b *bench) Roster(Key) [][]Candidate {
	roster := make([][]Candidate, 2)
	for peer := range uint64(6) {
		if rate, isThere := b.rates[peer]; isThere {
			waits, stage := b.isTooLate && peer < 2, min(1, peer/2)
			roster[stage] = append(roster[stage], Candidate{Worker: Worker{Peer: peer}, Rate: rate, IsReserve: peer+1 == b.reserve, IsExcused: waits, OnlyWaits: waits, UploadS: b.uploadsS[peer], Unarrived: b.unarrived[peer]})
		}
	}
	return roster
}

// tick returns the entry that is stored, if any.
func (b *bench) tick() (entry Entry) {
	b.now = b.now.Add(time.Second)
	if b.Tick(b.now, b); b.Proposal() != nil {
		entry = *b.Proposal()
		b.ledger, b.ended = append(b.ledger, entry), append(b.ended, b.Stored(entry)...)
	}
	return entry
}

func (b *bench) assignment(peer uint64) Assignment { return b.Order(Worker{Peer: peer}).Steps[0] }

func (b *bench) say(peer uint64, account Account) {
	a := b.assignment(peer)
	account.Key, account.Seat, account.Granted = a.Key, a.Seat.Number, a.Granted
	b.Hear(Report{From: Worker{Peer: peer}, Steps: []Account{account}})
}

func (b *bench) sum(peer, serial uint64, cells Set, weight float64) Contribution {
	return Contribution{ID{Worker{Peer: peer}, b.assignment(peer).Seat.Number, serial}, cells, weight}
}

// finish has every worker contribute all that it owes, and the rounds average that.
func (b *bench) finish(weights ...float64) {
	for peer, weight := range weights {
		c := b.sum(uint64(peer), 1, b.assignment(uint64(peer)).Owes, weight)
		b.say(uint64(peer), Account{Contributions: []Contribution{c}})
		b.rounds[peer/2].Averaged = append(b.rounds[peer/2].Averaged, c.ID)
	}
}

func (b *bench) wantAbort(cause Cause, detail string) {
	b.t.Helper()
	if len(b.ended) == 0 {
		b.t.Fatal("the step is still open")
	}
	if _, abort := b.ended[0].Outcome(); abort == nil || abort.Cause != cause || !strings.Contains(abort.Detail, detail) {
		b.t.Fatalf("the step ends with %v, and not with %q: %q", abort, cause, detail)
	}
}

func TestAStepPassesThroughItsPhases(t *testing.T) {
	b := newBench(t, 1)
	s := b.Open()[0]
	phases := []Phase{b.waiting.Phase(), s.Phase()}
	b.finish(1, 1, 1, 1)
	averaged := b.rounds
	b.rounds = [2]Round{}
	b.tick()
	phases = append(phases, s.Phase())
	b.rounds = averaged
	b.Tick(b.now, b)
	phases = append(phases, s.Phase())
	b.Stored(Entry{Number: 2}) // another leader's
	phases = append(phases, s.Phase())
	b.tick()
	if phases = append(phases, s.Phase()); !slices.Equal(phases, []Phase{Waiting, Computing, Reducing, Committing, Reducing, Committed}) {
		t.Fatal(phases)
	}
	if next := b.Open()[0].Key(); next != (Key{Step: 2, Plan: 1, Base: 1, Entry: 3}) {
		t.Fatalf("the commit's own entry should open the next step on it, and has %+v", next)
	}
}

func TestAnImpossibleAccountIsFenced(t *testing.T) {
	for name, contributions := range map[string]func(b *bench) []Contribution{
		"another's cells": func(b *bench) []Contribution { return []Contribution{b.sum(0, 1, span(40, 60), 1)} },
		"no such cells":   func(b *bench) []Contribution { return []Contribution{b.sum(0, 1, span(5000, 5001), 1)} },
		"no cells":        func(b *bench) []Contribution { return []Contribution{b.sum(0, 1, nil, 1)} },
		"no weight":       func(b *bench) []Contribution { return []Contribution{b.sum(0, 1, span(0, 5), math.NaN())} },
		"another's name":  func(b *bench) []Contribution { return []Contribution{b.sum(1, 1, span(0, 5), 1)} },
		"a cell twice": func(b *bench) []Contribution {
			return []Contribution{b.sum(0, 1, span(0, 5), 1), b.sum(0, 2, span(4, 9), 1)}
		},
		"a change of mind": func(b *bench) []Contribution {
			return []Contribution{b.sum(0, 1, span(0, 5), 1), b.sum(0, 1, span(5, 9), 1)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, 1)
			b.rounds[0].Delivered = contributions(b)[:1]
			b.say(0, Account{Contributions: contributions(b)})
			fences := b.tick().Records[0].Fences
			if fences[0].Seat != 1 || fences[0].Fault != Contradiction || fences[0].Spared != nil {
				t.Fatalf("%+v", fences)
			}
		})
	}
}

func TestASerialThatIsUsedAgainDoesNotPassForAnOldResult(t *testing.T) {
	b := newBench(t, 1)
	first, second := b.sum(0, 1, b.assignment(0).Owes, 1), b.sum(1, 1, b.assignment(1).Owes, 1)
	b.finish(1, 1, 1, 1)
	b.rounds[0].Delivered, b.rounds[0].Refused = []Contribution{first, second}, []ID{second.ID}
	b.say(0, Account{Failed: true})
	b.tick()
	b.say(0, Account{Contributions: []Contribution{b.sum(0, 1, second.Cells, 1)}})
	if b.tick(); len(b.ended) > 0 || b.Open()[0].Phase() != Reducing {
		t.Fatal("the step should wait for a result without the refused contribution")
	}
}

func TestADoomedStepAbortsWhenItsTurnComesUnderAnyLeader(t *testing.T) {
	b := newBench(t, 2)
	b.tick()
	b.Open()[1].Doom(Abort{Cause: Tainted})
	b.tick()
	b.Queue = New(b.config, 0, 1)
	for _, entry := range b.ledger {
		b.Stored(entry)
	}
	b.finish(1, 1, 1, 1)
	b.tick()
	b.tick()
	if receipt, _ := b.ended[0].Outcome(); receipt == nil {
		t.Fatal("the earlier step should commit")
	}
	b.ended = b.ended[1:]
	b.wantAbort(Tainted, "")
}

func TestNobodySpeaksForAnotherSeat(t *testing.T) {
	b := newBench(t, 1)
	a := b.assignment(0)
	for _, from := range []Worker{{Peer: 1}, {Peer: 0, Incarnation: 7}, {Peer: 9}} {
		b.Hear(Report{From: from, Steps: []Account{{Key: a.Key, Seat: a.Seat.Number, Failed: true}, {Key: a.Key, Seat: -1, Failed: true}}})
	}
	if entry := b.tick(); entry.Records != nil {
		t.Fatalf("%+v", entry)
	}
}

func TestStagesThatWeighTheBatchDifferentlyAbort(t *testing.T) {
	b := newBench(t, 2)
	b.tick()
	b.finish(1, 1, 1, 0.9)
	b.tick()
	b.wantAbort(Mismatch, "stage 1 weighs the batch as 1.9")
	if _, abort := b.ended[1].Outcome(); abort.Cause != Voided || b.tick().Records[0].Key != (Key{Step: 2, Plan: 1, Base: 1, Entry: 4}) {
		t.Fatal("the next step should begin anew, on the state that the abort leaves")
	}
}

func TestARoundThatFailsAbortsAtOnce(t *testing.T) {
	b := newBench(t, 1)
	b.rounds[1].Failure = "no disks"
	b.tick()
	b.wantAbort(RoundFailed, "no disks")
}

func TestAStepThatNobodyAwaitsEndsOnlyIfItIsCancelled(t *testing.T) {
	b := newBench(t, 1)
	b.isForsaken = true
	clear(b.rates)
	for range 100 {
		b.tick()
	}
	if len(b.ended) > 0 {
		t.Fatal("it has ended")
	}
	b.Cancel(Abort{Cause: Cancelled, Detail: "a rollback"})
	b.tick()
	b.wantAbort(Cancelled, "a rollback")
}

func TestTheNeededEntriesGiveTheNextLeaderTheOpenSteps(t *testing.T) {
	b := newBench(t, 2)
	isSame := func(a, b *Step) bool { return a.key == b.key && slices.Equal(a.Seats(), b.Seats()) }
	check := func(decided uint64, open int) {
		t.Helper()
		b.Tick(b.now, b)
		needed := b.Needed()
		b.tick()
		next := New(b.config, decided, needed)
		for _, entry := range b.ledger[needed-1:] {
			next.Stored(entry)
		}
		if next.decided != b.decided || len(next.open) != open || !slices.EqualFunc(next.open, b.open, isSame) {
			t.Fatalf("from entry %d it has %+v", needed, next)
		}
	}
	check(0, 2)
	b.finish(1, 1, 1, 1)
	check(1, 2)
	b.isHalted = true
	b.Cancel(Abort{Cause: Cancelled})
	check(2, 0)
	b.Cancel(Abort{Cause: Cancelled}) // a step that was never opened
	check(3, 0)
	recovered := New(b.config, 5, 1)
	if recovered.Stored(b.ledger[0]); len(recovered.open) > 0 {
		t.Error("a step that has its receipt is open again")
	}
}

func TestAReserveWorksOnlyIfNobodyElseCan(t *testing.T) {
	b := newBench(t, 2)
	b.reserve = 1
	b.tick()
	if steps := b.Order(Worker{}).Steps; len(steps) != 1 {
		t.Fatalf("it has seats in %d steps", len(steps))
	}
	delete(b.rates, 1)
	b.tick()
	if steps := b.Order(Worker{}).Steps; len(steps) != 2 || steps[1].Owes.CountWithout() != 100 {
		t.Fatalf("alone, it has %v", steps)
	}
}

func TestTrainersThatKeepFailingAreNotSeatedForEver(t *testing.T) {
	b := newBench(t, 1)
	failures := 0
	for ; len(b.ended) == 0 && failures < 100; b.tick() {
		for peer := range uint64(2) {
			if b.Open()[0].seatOf(Worker{Peer: peer}) != nil {
				b.say(peer, Account{Failed: true})
				failures++
			}
		}
	}
	if failures != 2*mostFailures {
		t.Errorf("two workers have failed %d times", failures)
	}
	b.wantAbort(NoWorker, "again and again")
}

func TestAWorkerThatSlowsDownShedsAndOneThatWaitsDoesNot(t *testing.T) {
	b := newBench(t, 1)
	b.say(1, Account{Counted: span(50, 100)})
	b.tick()
	if shed := b.assignment(0).Shed; !isEmpty(shed) {
		t.Fatalf("it is to shed %d cells", shed.CountWithout())
	}
	b.rates[0] = 1
	b.tick()
	shed := b.assignment(0).Shed
	b.say(0, Account{Yielded: shed})
	b.tick()
	if left := b.assignment(0).Owes.CountWithout(); left != 4 || !isWithin(shed, b.assignment(1).Owes) {
		t.Fatalf("it is left with %d cells", left)
	}
}

func TestAWorkerKeepsWhatItHasBegunAndShedsNothingThatASlowerStageHides(t *testing.T) {
	b := newBench(t, 1)
	b.say(0, Account{Begun: 5})
	b.rates = map[uint64]float64{0: 1, 1: 10, 2: 1, 3: 1}
	b.tick()
	if shed := b.assignment(0).Shed; !isEmpty(shed) {
		t.Fatalf("it is no slower than the next stage, and is to shed %d cells", shed.CountWithout())
	}
	b.rates[2], b.rates[3] = 10, 10
	b.tick()
	a := b.assignment(0)
	if a.Shed.CountWithout() != 41 || overlap(a.Shed, a.firstTaken(a.Owes, 5)) {
		t.Fatalf("it sheds %v", slices.Collect(a.Shed.All()))
	}
}

func TestAWorkerThatComesAfterTheDealGetsItsShare(t *testing.T) {
	b := newBench(t, 2)
	b.rates = map[uint64]float64{0: 10, 2: 100}
	b.tick()
	b.rates[1] = 2.5
	b.tick()
	a := b.Order(Worker{}).Steps[1]
	b.Hear(Report{Steps: []Account{{Key: a.Key, Seat: a.Seat.Number, Granted: a.Granted, Yielded: a.Shed}}})
	b.tick()
	if steps := b.Order(Worker{Peer: 1}).Steps; len(steps) == 0 || steps[len(steps)-1].Owes.CountWithout() != 20 {
		t.Fatalf("it has %v", steps)
	}
}

func TestARepairGoesToThoseWithTheLeastLeft(t *testing.T) {
	takers := evened([]taker{{Candidate{Rate: 1}, 1, 30}, {Candidate{Rate: 1}, 2, 4}, {Candidate{Rate: 2}, 3, 0}}, 20)
	if takers[0].Rate != 0 || takers[1].Rate != 4 || takers[2].Rate != 16 {
		t.Fatal(takers)
	}
}

func TestAWorkerWithNoRateShedsAllIfAnotherCanTakeIt(t *testing.T) {
	b := newBench(t, 1)
	b.rates[0], b.rates[2], b.rates[3] = 0, 0, 0
	b.say(0, Account{Counted: span(0, 10)})
	b.tick()
	if !areEqual(b.assignment(0).Shed, span(10, 50)) || !isEmpty(b.assignment(2).Shed) {
		t.Fatal(b.assignment(0).Shed, b.assignment(2).Shed)
	}
}

func TestAStageWhoseWorkersAllComeTooLateEndsTheStepAtOnce(t *testing.T) {
	b := newBench(t, 1)
	b.isTooLate = true
	b.tick()
	for peer := range uint64(2) {
		b.say(peer, Account{Yielded: b.assignment(peer).Shed})
	}
	b.tick()
	b.wantAbort(NoWorker, "no worker left")
}

func TestADealFollowsRatesAndLags(t *testing.T) {
	b := newBench(t, 2)
	b.say(0, Account{Counted: span(0, 40)})
	b.rates[2], b.rates[3] = math.Inf(1), 1
	b.tick()
	var shares []int
	for _, grant := range b.ledger[1].Records[0].Grants {
		shares = append(shares, grant.Cells.CountWithout())
	}
	if !slices.Equal(shares, []int{60, 40, 100}) {
		t.Fatal(shares)
	}
}

func TestAReceiptMustBeOneBatch(t *testing.T) {
	shape := Shape{Stages: 2, Microbatches: 4, Ring: true}
	check := func(missing Set, first, second []Set) error {
		r := Receipt{Members: make([][]Contribution, 2), Forgone: make([]Set, 2), Missing: missing}
		for stage, sets := range [][]Set{first, second} {
			for i, cells := range sets {
				r.Members[stage] = append(r.Members[stage], Contribution{ID: ID{Seat: stage, Serial: uint64(i)}, Cells: cells})
			}
		}
		return r.Check(shape)
	}
	if err := check(span(2, 4), []Set{span(0, 2), span(4, 6)}, []Set{span(0, 2)}); err != nil {
		t.Fatal(err)
	}
	for want, err := range map[string]error{
		"needs half":                       check(span(1, 4), []Set{span(0, 1), span(4, 5)}, []Set{span(0, 1)}),
		"stage 1 has counted a microbatch": check(nil, []Set{span(0, 8)}, []Set{span(0, 4), span(3, 4)}),
		"stage 0 has counted other":        check(nil, []Set{span(0, 7)}, []Set{span(0, 4)}),
		"stage 1 has counted other":        check(span(3, 4), []Set{span(0, 3), span(4, 7)}, []Set{span(0, 4)}),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestARepairGoesToWhoeverCanAlsoUploadItSoonest(t *testing.T) {
	b := newBench(t, 1)
	b.rates[4], b.rates[5], b.uploadsS = 10, 10, map[uint64]float64{2: 10, 4: 4, 5: 1}
	delete(b.rates, 3)
	b.tick()
	if slow, quick := b.assignment(4).Owes.CountWithout(), b.assignment(5).Owes.CountWithout(); slow != 10 || quick != 40 {
		t.Errorf("the slow uplink gets %d cells, and the quick one %d", slow, quick)
	}
}

package archive

import (
	"errors"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/vector"
)

// A roomy host makes files until it is full.
type roomy struct {
	shelf
	full bool
}

func (r *roomy) NewFile(Kind, *pb.Snapshot) (member.File, error) {
	if r.full {
		return nil, errors.New("full")
	}
	return noFile{}, nil
}

// besideALoneReplica returns an archive that has one replica's state of step 29, and some others, and is offered more.
func besideALoneReplica(host Host, now time.Time, held []*pb.Snapshot, offered ...*pb.Snapshot) *Archive {
	a, advice := New(member.New(1, 1, shelfStorage{}), 1, host), &pb.Advice{Goal: &pb.Position{Step: 29}, Sketched: true}
	for _, s := range append(held, named('l', 29, false)) {
		a.Add(a.Hold(Snapshot, s, noFile{}, vector.NewFingerprint(a.layout(s)), nil))
	}
	for _, s := range offered {
		advice.Sources = append(advice.Sources, &pb.Source{Snapshot: s})
	}
	a.Heed(now, []*pb.ArchiveAdvice{{Advice: advice}})
	return a
}

// arrive adds what the way back is being mended with.
func (a *Archive) arrive() {
	a.Add(a.stages[0].back.item)
	a.stages[0].back.item = nil
}

func commitOf(step uint64) *pb.Receipt {
	return &pb.Receipt{Step: step, Values: 1, Digest: named('r', step, false).Digest}
}

func TestALateArchiveFetchesTheLastAgreedStateAndTheResultsSince(t *testing.T) {
	now, first, other := time.Unix(1e9, 0), named('f', 0, false), named('o', 0, false)
	for name, c := range map[string]struct {
		offered *pb.Snapshot
		fetches bool
	}{
		"the first weights":       {first, true},
		"others of step 0":        {other, false},
		"two replicas' state":     {checkpoint.Vouched(named('a', 10, false), true), true},
		"one replica's older one": {named('b', 10, false), false},
	} {
		a := besideALoneReplica(&roomy{}, now, nil, c.offered)
		if testkit.Must(a.Next(now, 0)).AskFirst {
			a.LearnFirst(0, &pb.FirstWeightsReply{First: &pb.FirstWeights{Snapshot: first, Fixed: true}})
		}
		if testkit.Must(a.Next(now, 0)); (a.stages[0].back.item != nil) != c.fetches {
			t.Fatalf("offered %s, that it fetches them is %v", name, !c.fetches)
		}
		if c.fetches {
			if a.arrive(); testkit.Must(a.Next(now, 0)).Read != c.offered.Step+1 {
				t.Errorf("with %s, it does not ask for the next result", name)
			}
		}
	}
}

func TestResultsThatDidNotComeInTimeAreFetchedLater(t *testing.T) {
	now, host := time.Unix(1e9, 0), &roomy{full: true}
	a := besideALoneReplica(host, now, []*pb.Snapshot{checkpoint.Vouched(named('a', 26, false), true)})
	next := func(after time.Duration) (work Work, holdsLeavers bool) {
		for end := now.Add(after); !now.After(end); now = now.Add(100 * time.Millisecond) {
			work, _ = a.Next(now, 0)
		}
		return work, a.stages[0].isMending()
	}
	if work, holds := next(0); work.Read != 27 || !holds {
		t.Fatalf("its work is %+v, and that a leaver waits is %v", work, holds)
	}
	a.Learn(commitOf(27))
	if _, holds := next(0); holds {
		t.Error("a leaver waits though there is no room")
	}
	host.full = false
	if _, holds := next(crampedFor + 2*member.StuckAfter); holds || a.stages[0].back.item == nil || a.stages[0].stuck {
		t.Fatal("while nobody gives the result, a leaver waits, or the copy is stuck, or it has given up")
	}
	a.arrive()
	a.Learn(&pb.Receipt{Step: 28, Aborted: "so"})
	if work, _ := next(0); work.Read != 29 {
		t.Fatalf("after an abort, its work is %+v", work)
	}
	a.Miss(0)
	if work, holds := next(0); work.Read != 0 || holds || a.stages[0].stuck {
		t.Errorf("once a receipt is gone, its work is %+v, and that a leaver waits is %v", work, holds)
	}
}

func TestAnArchiveKeepsFirstWeightsOnlyWhileTheLedgerNamesThem(t *testing.T) {
	now, host, first := time.Unix(1e9, 0), &roomy{}, named('f', 0, false)
	a := New(member.New(1, 1, shelfStorage{}), 1, host)
	a.Heed(now, []*pb.ArchiveAdvice{{Advice: &pb.Advice{Goal: &pb.Position{}, Sources: []*pb.Source{{Snapshot: first}}}}})
	if !testkit.Must(a.Next(now, 0)).AskFirst || a.chooseSnapshot(now, 0) != nil {
		t.Fatal("it takes them on a key's word")
	}
	a.LearnFirst(0, &pb.FirstWeightsReply{First: &pb.FirstWeights{Snapshot: first}})
	if a.chooseSnapshot(now, 0).GetSnapshot() != first {
		t.Fatal("it does not take them")
	}
	a.Add(a.Hold(Snapshot, first, noFile{}, vector.NewFingerprint(a.layout(first)), nil))
	if !testkit.Must(a.Next(now.Add(time.Second), 0)).AskFirst {
		t.Fatal("it never asks again, though they are not fixed")
	}
	if a.LearnFirst(0, &pb.FirstWeightsReply{}); len(a.Items()) > 0 || len(host.aside) != 1 {
		t.Errorf("once their maker is revoked, it keeps %v", a.Items())
	}
}

func TestAWayBackThatWasGivenUpIsFetchedAgainOnceTheDiskHasRoom(t *testing.T) {
	const ample = 1 << 20
	for name, c := range map[string]struct {
		whileFull, later uint64 // free bytes
		fetches          bool
	}{
		"other files have gone":       {0, ample, true},
		"only the way back has":       {0, 100 * vector.ValueBytes, false},
		"a quota hides that it fills": {ample, ample, false},
	} {
		now := time.Unix(1e9, 0)
		a := besideALoneReplica(&roomy{}, now, []*pb.Snapshot{checkpoint.Vouched(named('a', 28, false), true)})
		result := named('r', 29, false)
		a.Add(a.Hold(Result, result, noFile{}, vector.NewFingerprint(a.layout(result)), nil))
		heed := func(fails bool, freeBytes uint64) {
			a.NoteFull(fails)
			a.RegainsRoom(func() uint64 { return freeBytes })
			a.Heed(now, []*pb.ArchiveAdvice{{Advice: &pb.Advice{Goal: &pb.Position{Step: 50}, Sketched: true, ResultBytes: vector.ValueBytes}}})
		}
		if heed(true, c.whileFull); !testkit.Must(a.Next(now, 0)).Freed {
			t.Fatal("the full disk keeps its way back")
		}
		heed(false, c.later)
		a.Learn(commitOf(29))
		if testkit.Must(a.Next(now, 0)); (a.stages[0].back.item != nil) != c.fetches {
			t.Errorf("when %s, that it fetches the way back again is %v", name, !c.fetches)
		}
	}
}

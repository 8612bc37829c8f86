package checkpoint_test

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// unlike has three members that have each saved other bytes of step 10. The third is the quickest.
func unlike() []checkpoint.Peer {
	peers := []checkpoint.Peer{trained(holder(1, snapshot(0, 10, "one"))), trained(holder(2, snapshot(0, 10, "another"))), trained(holder(3, snapshot(0, 10, "third")))}
	peers[2].Up = 1
	return peers
}

func TestBytesAreForgedOnlyIfTwoOtherSaversAgreeAgainstThem(t *testing.T) {
	const seed, silent = 77, 0
	last := []*pb.Receipt{{Step: 10, Sketched: true}}
	for name, c := range map[string]struct {
		answers [2]float32
		finding string
	}{
		"both differ from it":     {[2]float32{2, 2.001}, "forged"},
		"one lies":                {[2]float32{2, 1.001}, "sound"},
		"one agrees, at once":     {[2]float32{silent, 1}, "sound"},
		"one has yet to answer":   {[2]float32{2, silent}, ""},
		"no two states are alike": {[2]float32{2, 3}, "sound"},
	} {
		peers, joiner := unlike(), holder(4)
		fetched := checkpoint.Take(slices.Clone(peers), last).Advise(joiner.Standing, &pb.Position{Step: 10}, resultBytes).Sources[0].Snapshot
		if !fetched.Compare || fetched.GivenBy != 3 {
			t.Fatalf("it is offered %v", fetched)
		}
		joiner.Standing.Probe = &pb.Probe{Snapshot: fetched, Seed: seed, Sketch: unvouched("", 1).Sketch}
		for i, answer := range append(c.answers[:], 1) { // the giver's own counts for nothing
			if standing := peers[i].Standing; answer != silent {
				standing.Answers = []*pb.Probe{{Snapshot: standing.Saved[0], Seed: seed, Sketch: unvouched("", answer).Sketch}}
			}
		}
		_, findings := checkpoint.Take(append(peers, joiner), last).Probes(4)
		if (len(findings) == 0) != (c.finding == "") || (len(findings) > 0 && findings[0].Forged != (c.finding == "forged")) {
			t.Errorf("%s, and the finding is %v", name, findings)
		}
	}
}

func TestAnArchiveGoesOnAskingTheOnlyOtherSaverUntilThatBearsAStateOut(t *testing.T) {
	for answer, want := range map[float32]string{0: "true false", 1: "false true", 2: "true false"} { // provisional, and alike
		peers, archive := unlike()[1:], holder(4)
		fetched := checkpoint.WithSketch(peers[1].Standing.Saved[0], nil)
		fetched.GivenBy, archive.Archive, archive.Stage = 3, true, -1
		archive.Standing.Probe = &pb.Probe{Snapshot: fetched, Seed: 77, Sketch: unvouched("", 1).Sketch, AgeMs: 1e4}
		if standing := peers[0].Standing; answer != 0 {
			standing.Answers = []*pb.Probe{{Snapshot: standing.Saved[0], Seed: 77, Sketch: unvouched("", answer).Sketch}}
		}
		_, findings := checkpoint.Take(append(peers, archive), []*pb.Receipt{{Step: 10, Sketched: true}}).Probes(4)
		if len(findings) != 1 || findings[0].Forged || fmt.Sprint(findings[0].Provisional, findings[0].Alike) != want {
			t.Errorf("with the answer %v, the finding is %v", answer, findings)
		}
	}
}

func TestAPeersWordAgainstAForgerCountsOnlyForItself(t *testing.T) {
	last, accuser := &pb.Receipt{Step: 10, Sketched: true}, holder(4)
	accuser.Standing.Forgers = []uint64{3}
	if digests := offered(last, accuser.Standing, append(unlike(), accuser)...); !slices.Equal(digests, []string{"one"}) {
		t.Errorf("it is offered %v", digests)
	}
	if digests := offered(last, &pb.Standing{}, append(unlike(), accuser)...); !slices.Equal(digests, []string{"third"}) {
		t.Errorf("another is offered %v", digests)
	}
	if digests := offered(last, accuser.Standing, unlike()[2], accuser); !slices.Equal(digests, []string{"third"}) {
		t.Errorf("with no other left, it is offered %v", digests)
	}
}

func TestAStepThatNobodyElseHasSavedIsNoWayAroundAProbe(t *testing.T) {
	peers := unlike()
	peers[2].Standing.Saved = append(peers[2].Standing.Saved, snapshot(0, 11, "alone"))
	if digests := offered(&pb.Receipt{Step: 11, Sketched: true}, &pb.Standing{}, peers...); slices.Contains(digests, "alone") {
		t.Errorf("it offers %v", digests)
	}
}

func TestNobodyIsGivenAStepThatOnlyItsGiverHasSavedWhileOthersCanSave(t *testing.T) {
	for _, othersCan := range []bool{true, false} {
		peers, alone := unlike(), snapshot(0, 11, "alone")
		alone.Close, peers[2].Standing.Saved = true, append(peers[2].Standing.Saved, alone)
		for i := range peers {
			peers[i].Standing.Trainer, peers[i].Standing.Parting = &pb.Position{Step: 11}, i == 2 || !othersCan
		}
		census := checkpoint.Take(peers, []*pb.Receipt{{Step: 11, Sketched: true, Members: []*pb.Receipt_Member{{Id: 1}, {Id: 2}, {Id: 3}}}})
		goal, report := &pb.Position{Step: 11}, &pb.Report{Number: 1, Archive: &pb.ArchiveReport{}}
		for who, advice := range map[string]fmt.Stringer{
			"a stuck peer":   census.Advise(&pb.Standing{Stuck: true, Trainer: &pb.Position{Step: 10}}, goal, resultBytes),
			"a drifted peer": census.Advise(&pb.Standing{Drifted: true}, goal, resultBytes),
			"an archive":     new(checkpoint.Archives).Hear(time.Time{}, 9, report, census, resultBytes)[0],
		} {
			if strings.Contains(advice.String(), "alone") == othersCan {
				t.Errorf("that others can save is %v, and %s is told %v", othersCan, who, advice)
			}
		}
	}
}

func TestTwoKeysCanPassOffAnyState(t *testing.T) {
	peers := append(unlike(), trained(holder(4, snapshot(0, 10, "third"))))
	advice := checkpoint.Take(peers, []*pb.Receipt{{Step: 10, Sketched: true}}).Advise(&pb.Standing{}, &pb.Position{Step: 10}, resultBytes)
	if s := advice.Sources[0].Snapshot; string(s.Digest) != "third" || !s.Twice || s.Compare {
		t.Errorf("it offers %v", s)
	}
}

func TestAComparisonWaitsForSilentSaversWhileTheyHaveTheirSeats(t *testing.T) {
	last := []*pb.Receipt{{Step: 10, Sketched: true}}
	for name, c := range map[string]struct {
		change func(*checkpoint.Peer)
		waits  bool
	}{
		"are paused":                {func(*checkpoint.Peer) {}, true},
		"are new to this conductor": {func(p *checkpoint.Peer) { p.IsUnheard, p.Standing = true, &pb.Standing{} }, true},
		"have left":                 {func(p *checkpoint.Peer) { p.HasLeft = true }, false},
		"have lost their seats":     {func(p *checkpoint.Peer) { p.Stage = -1 }, false},
		"have the same bytes":       {func(p *checkpoint.Peer) { p.Standing.Saved[0] = snapshot(0, 10, "third") }, false},
	} {
		peers, joiner := unlike(), holder(4)
		for i := range 2 {
			peers[i].Silent = true
			c.change(&peers[i])
		}
		fetched := checkpoint.Take(slices.Clone(peers), last).Advise(joiner.Standing, &pb.Position{Step: 10}, resultBytes).Sources[0].Snapshot
		joiner.Standing.Probe = &pb.Probe{Snapshot: fetched, Seed: 77, Sketch: unvouched("", 1).Sketch, AgeMs: 1e6}
		if _, findings := checkpoint.Take(append(peers, joiner), last).Probes(4); fetched.Compare != c.waits || (len(findings) == 0) != c.waits {
			t.Errorf("they %s, it is offered %v, and the finding is %v", name, fetched, findings)
		}
	}
}

// The conductor takes ten a second, and advises a key as often as that reports.
func TestACensusOfUnlikeMachinesAndAnyKeysAdviceAreCheap(t *testing.T) {
	var peers []checkpoint.Peer
	for id := range uint64(640) {
		peers = append(peers, trained(holder(1+id, snapshot(0, 9, fmt.Sprint(id)), snapshot(0, 10, fmt.Sprint(id)))))
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	checkpoint.Take(peers, []*pb.Receipt{{Step: 10, Sketched: true}}).Advise(&pb.Standing{Forgers: []uint64{1}}, &pb.Position{Step: 10}, resultBytes)
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 20e6 {
		t.Errorf("they go through %d MB", (after.TotalAlloc-before.TotalAlloc)/1e6)
	}
}

func TestTheStateOfAPeerThatHasComputedIsSavedAndPreferred(t *testing.T) {
	last := &pb.Receipt{Step: 10, Sketched: true, Members: []*pb.Receipt_Member{{Id: 1, Weight: 1}, {Id: 2, Weight: 2}, {Id: 3, OnDisk: true}}}
	if checkpoint.WantsSave(last, 1) || !checkpoint.WantsSave(last, 2) {
		t.Error("beside keepers that are all idle, it is not the heaviest member that saves")
	}
	if digests := offered(last, &pb.Standing{}, unlike()[1:]...); !slices.Equal(digests, []string{"another"}) {
		t.Errorf("it offers %v", digests)
	}
}

func TestSettingsCanShowAForgeryButHideNone(t *testing.T) {
	sketch := func(values [2]float32) *pb.Sketch {
		s := unvouched("", values[0]).Sketch
		s.Parts = append(s.Parts, &pb.Sketch_Part{Name: checkpoint.SettingsPart, Values: values[1:]})
		return s
	}
	for name, c := range map[string]struct {
		answers [][2]float32 // weights and settings
		ageMs   uint64
		finding string
	}{
		"both have other settings":        {[][2]float32{{1, 2}, {1, 2}}, 0, "forged"},
		"each has its own":                {[][2]float32{{1, 2}, {1, 3}}, 0, "sound"},
		"each has its own, other weights": {[][2]float32{{2, 2}, {2, 3}}, 0, "forged"},
		"one has other settings":          {[][2]float32{{1, 2}}, 0, ""},
		"the other never answers":         {[][2]float32{{1, 2}}, 1e6, "sound"},
	} {
		peers, joiner := unlike(), holder(4)
		fetched := snapshot(0, 10, "third")
		fetched.GivenBy, joiner.Standing.Probe = 3, &pb.Probe{Snapshot: fetched, Seed: 77, Sketch: sketch([2]float32{1, 1}), AgeMs: c.ageMs}
		for i, answer := range c.answers {
			peers[i].Standing.Answers = []*pb.Probe{{Snapshot: peers[i].Standing.Saved[0], Seed: 77, Sketch: sketch(answer)}}
		}
		_, findings := checkpoint.Take(append(peers, joiner), []*pb.Receipt{{Step: 10, Sketched: true}}).Probes(4)
		if (len(findings) == 0) != (c.finding == "") || (len(findings) > 0 && findings[0].Forged != (c.finding == "forged")) {
			t.Errorf("%s, and the finding is %v", name, findings)
		}
	}
}

func TestAMuteSaverIsNotAwaitedIfItsAnswerCouldChangeNothing(t *testing.T) {
	last, peers, joiner := []*pb.Receipt{{Step: 10, Sketched: true}}, unlike(), holder(4)
	fetched := checkpoint.Take(slices.Clone(peers), last).Advise(joiner.Standing, &pb.Position{Step: 10}, resultBytes).Sources[0].Snapshot
	joiner.Standing.Probe = &pb.Probe{Snapshot: fetched, Seed: 77, Sketch: &pb.Sketch{}} // the states are no tensors
	peers[0].Standing.Answers = []*pb.Probe{{Snapshot: peers[0].Standing.Saved[0], Seed: 77, Sketch: &pb.Sketch{}}}
	if _, findings := checkpoint.Take(append(peers, joiner), last).Probes(4); len(findings) != 1 || findings[0].Forged {
		t.Errorf("the finding is %v", findings)
	}
}

func TestWhoeverStillNamesAForgeryIsOfferedOtherBytesOfItsStep(t *testing.T) {
	peers, accuser, last := unlike(), holder(4), &pb.Receipt{Step: 16, Sketched: true}
	for _, p := range peers {
		p.Standing.Saved = append(p.Standing.Saved, snapshot(0, 16, "later"))
	}
	forged := snapshot(0, 10, "third")
	forged.Compare, forged.GivenBy = true, 3
	accuser.Standing.Forgers, accuser.Standing.Fetching = []uint64{3}, forged
	if digests := offered(last, accuser.Standing, append(peers, accuser)...); !slices.Equal(digests, []string{"one", "later"}) {
		t.Errorf("it is offered %v", digests)
	}
}

func TestAPauseOfOtherMembersPutsNoUncheckableStateOnOffer(t *testing.T) {
	for name, c := range map[string]struct {
		change  func(*checkpoint.Peer)
		offered bool
	}{
		"is paused":         {func(p *checkpoint.Peer) { p.Silent = true }, false},
		"has restarted":     {func(p *checkpoint.Peer) { p.Standing.Trainer = nil }, false},
		"is long gone":      {func(p *checkpoint.Peer) { p.Silent, p.IsLongGone = true, true }, true},
		"is just back":      {func(*checkpoint.Peer) {}, false},
		"has left":          {func(p *checkpoint.Peer) { p.Silent, p.HasLeft = true, true }, true},
		"has lost its seat": {func(p *checkpoint.Peer) { p.Silent, p.Stage = true, -1 }, true},
	} {
		peers, last := unlike(), &pb.Receipt{Step: 11, Sketched: true, Members: []*pb.Receipt_Member{{Id: 2}, {Id: 3}}}
		peers[2].Standing.Saved = append(peers[2].Standing.Saved, snapshot(0, 11, "alone"))
		c.change(&peers[0])
		stuck := &pb.Standing{Stuck: true, Trainer: &pb.Position{Step: 10}}
		if digests := offered(last, stuck, peers...); slices.Contains(digests, "alone") != c.offered {
			t.Errorf("a member %s, and the offer is %v", name, digests)
		}
	}
}

// findingOf is what a fetcher of the third peer's state is told, once the first has answered with other weights.
func findingOf(fetcher checkpoint.Peer, ageMs uint64, peers []checkpoint.Peer) string {
	fetched := snapshot(0, 10, "third")
	fetched.GivenBy, fetcher.Standing.Probe = 3, &pb.Probe{Snapshot: fetched, Seed: 77, Sketch: unvouched("", 1).Sketch, AgeMs: ageMs}
	peers[0].Standing.Answers = []*pb.Probe{{Snapshot: peers[0].Standing.Saved[0], Seed: 77, Sketch: unvouched("", 2).Sketch}}
	switch _, findings := checkpoint.Take(append(peers, fetcher), []*pb.Receipt{{Step: 11, Sketched: true}}).Probes(fetcher.ID); {
	case len(findings) == 0:
		return "waits"
	case findings[0].Undecided:
		return "takes another"
	case findings[0].Provisional:
		return "asks on"
	}
	return "takes it"
}

func TestAStateThatItsOnlyOtherSaverContradictsIsNotTakenWhileAThirdCanTell(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*checkpoint.Peer)
		ageMs  uint64
		want   string
	}{
		"has gone on":       {func(p *checkpoint.Peer) { p.Standing.Trainer.Step = 11 }, 5e3, "takes another"},
		"may still save":    {func(*checkpoint.Peer) {}, 5e3, "waits"},
		"stands still":      {func(*checkpoint.Peer) {}, 1e6, "takes it"},
		"is paused":         {func(p *checkpoint.Peer) { p.Silent = true }, 1e6, "waits"},
		"never saves":       {func(p *checkpoint.Peer) { p.Standing.Trainer.Step, p.Standing.Saved = 11, nil }, 5e3, "takes it"},
		"has lost its seat": {func(p *checkpoint.Peer) { p.Silent, p.Stage = true, -1 }, 5e3, "takes it"},
	} {
		peers := unlike()
		peers[1].Standing.Saved[0].Step = 9
		if c.change(&peers[1]); findingOf(holder(4), c.ageMs, peers) != c.want {
			t.Errorf("the third %s, and it is not so that the joiner %s", name, c.want)
		}
	}
}

func TestAnArchiveSettlesNoDisputeWhileAThirdIsAway(t *testing.T) {
	for stage, want := range map[int]string{0: "takes another", -1: "asks on"} {
		peers := unlike()
		peers[1].Silent, peers[1].Stage, peers[1].Standing.Saved[0].Step = true, stage, 9
		if got := findingOf(checkpoint.Peer{ID: 9, Stage: -1, Archive: true, Standing: &pb.Standing{}}, 1e6, peers); got != want {
			t.Errorf("the third is placed in stage %d, and it %s", stage, got)
		}
	}
}

func TestAFetchedStateWhoseOtherSaversHaveGoneIsNotKeptWhileOthersCanSave(t *testing.T) {
	peers, joiner, alone := unlike(), holder(4), snapshot(0, 11, "alone")
	alone.GivenBy, peers[2].Standing.Saved = 3, append(peers[2].Standing.Saved, alone)
	joiner.Standing.Probe = &pb.Probe{Snapshot: alone, Seed: 77, Sketch: unvouched("", 1).Sketch, AgeMs: 5e3}
	if _, findings := checkpoint.Take(append(peers, joiner), []*pb.Receipt{{Step: 11, Sketched: true}}).Probes(4); len(findings) != 1 || !findings[0].Undecided {
		t.Errorf("the finding is %v", findings)
	}
}

// apart has an archive, and two stages of some members whose bytes all differ. The second has saved the steps 8 to 10, and the first is at step 8.
func apart(members uint64) (archive checkpoint.Peer, ahead, behind []checkpoint.Peer, last []*pb.Receipt) {
	last = []*pb.Receipt{{Step: 8, AgreedStep: 8, Sketched: true}, {Stage: 1, Step: 10, AgreedStep: 10, Sketched: true}}
	member := func(id uint64, stage uint32, steps ...uint64) checkpoint.Peer {
		p, at := holder(id), &pb.Position{Stage: stage, Step: last[stage].Step}
		p.Stage, p.CountedIn, p.Standing.Trainer = int(stage), at, at
		for _, step := range steps {
			p.Standing.Saved = append(p.Standing.Saved, checkpoint.Vouched(snapshot(stage, step, fmt.Sprint(id, "/", step)), true))
		}
		last[stage].Members = append(last[stage].Members, &pb.Receipt_Member{Id: id, Weight: 1})
		return p
	}
	for i := range members {
		behind, ahead = append(behind, member(1+i, 0, 8)), append(ahead, member(11+i, 1, 8, 9, 10))
	}
	archive = holder(99)
	archive.Archive, archive.Stage = true, -1
	return archive, ahead, behind, last
}

func TestAStageThatIsAheadKeepsAllItsSavesOfTheStepThatAnArchiveIsToTake(t *testing.T) {
	for _, members := range []uint64{2, 3} {
		for name, want := range map[string]int{"lacks it": int(members), "has it": 1, "does not run": 1, "lacks it, and the stage is far on": 1} {
			archive, ahead, behind, last := apart(members)
			peers := slices.Concat(ahead, behind)
			if name == "has it" {
				archive.Standing.Saved = ahead[0].Standing.Saved[:1]
			}
			if strings.HasSuffix(name, "far on") {
				last[1].Step = 100
			}
			if name != "does not run" {
				peers = append(peers, archive)
			}
			census, kept := checkpoint.TakeSparing(checkpoint.LargeBytes, true, peers, last), 0
			for _, p := range ahead {
				if !slices.Contains(census.Advise(p.Standing, p.CountedIn, resultBytes).Spare, p.Standing.Saved[0]) {
					kept++
				}
			}
			if kept != want {
				t.Errorf("if the archive %s, %d of %d keep theirs", name, kept, members)
			}
		}
	}
}

func TestAnArchiveTakesNoStateOfAStageThatIsAheadOnceTheOtherSavesAreGone(t *testing.T) {
	for name, c := range map[string]struct {
		savers          int
		mayDrift, takes bool
	}{
		"only its giver has one": {1, true, false},
		"another has":            {2, true, true},
		"it is a pipeline's":     {1, false, true},
	} {
		archive, ahead, behind, last := apart(3)
		for _, p := range ahead[c.savers:] {
			p.Standing.Saved = p.Standing.Saved[1:]
		}
		fetched := checkpoint.Compared(ahead[0].Standing.Saved[0])
		fetched.GivenBy = ahead[0].ID
		archive.Standing.Probe = &pb.Probe{Snapshot: fetched, Seed: 77, Sketch: unvouched("", 1).Sketch, AgeMs: 1e4}
		census := checkpoint.TakeSparing(checkpoint.LargeBytes, c.mayDrift, append(slices.Concat(ahead, behind), archive), last)
		advice := new(checkpoint.Archives).Hear(time.Unix(1e9, 0), archive.ID, &pb.Report{Life: 1, Archive: &pb.ArchiveReport{}}, census, resultBytes)
		if (advice[1].Common != nil) != c.takes {
			t.Errorf("if %s, it is offered %v", name, advice[1].Common)
		}
		if _, findings := census.Probes(archive.ID); len(findings) != 1 || findings[0].Undecided == c.takes {
			t.Errorf("if %s, and it has fetched that, the finding is %v", name, findings)
		}
	}
}

// comparing has an archive that has some older states of the stage that is ahead, and compares one key's bytes of step 8.
// All stages are at step 10.
func comparing(older ...uint64) (archive checkpoint.Peer, members []checkpoint.Peer, last []*pb.Receipt) {
	archive, members, _, last = apart(3)
	last[0] = &pb.Receipt{Step: 10}
	for _, step := range older {
		archive.Standing.Saved = append(archive.Standing.Saved, checkpoint.Vouched(snapshot(1, step, "older"), true))
	}
	fetched := checkpoint.Compared(members[0].Standing.Saved[0])
	fetched.GivenBy = members[0].ID
	archive.Standing.Probe = &pb.Probe{Snapshot: fetched, Seed: 77, Sketch: unvouched("", 1).Sketch, AgeMs: 3500}
	return archive, members, last
}

// A late archive has copied another's state, which a backup pins, and whose savers have long let theirs go.
func TestSaversKeepTheStepThatAnArchiveComparesWhileAnOlderComparisonIsOpen(t *testing.T) {
	archive, members, last := comparing(2)
	archive.Standing.Fetching = checkpoint.Compared(archive.Standing.Saved[0])
	census := checkpoint.Take(append(slices.Clone(members), archive), last)
	for _, p := range members {
		if spare := census.Advise(p.Standing, p.CountedIn, resultBytes).Spare; len(spare) > 0 {
			t.Errorf("peer %d can spare %v", p.ID, spare)
		}
	}
}

// passesUp reports whether the archive is to let its file go, once only some members still have that step.
func passesUp(archive checkpoint.Peer, members []checkpoint.Peer, last []*pb.Receipt, savers int) bool {
	for _, p := range members[savers:] {
		p.Standing.Saved = p.Standing.Saved[1:]
	}
	_, findings := checkpoint.Take(append(members, archive), last).Probes(archive.ID)
	return len(findings) == 1 && findings[0].Undecided
}

func TestAnArchiveThatWasSilentTakesALaterStateThanOneThatNobodyCanCheckAnyMore(t *testing.T) {
	for savers, want := range []bool{true, true, false, false} {
		if archive, members, last := comparing(2); passesUp(archive, members, last, savers) != want {
			t.Errorf("with %d savers left, that it lets the file go is not %v", savers, want)
		}
		archive, members, last := comparing()
		if archive.Standing.Probe.AgeMs = 8000; passesUp(archive, members, last, savers) != want {
			t.Errorf("with %d savers left, that it lets its first file go is not %v", savers, want)
		}
	}
}

func TestAnArchiveThatIsTooLateEachTimeStillGetsAStateNowAndThen(t *testing.T) {
	archive, members, last := comparing(2)
	for _, p := range members {
		for _, saved := range p.Standing.Saved {
			saved.Step += checkpoint.RecomputedSteps
		}
	}
	archive.Standing.Probe.Snapshot.Step += checkpoint.RecomputedSteps
	last[1].Step, last[1].AgreedStep = 10+checkpoint.RecomputedSteps, 10+checkpoint.RecomputedSteps
	if passesUp(archive, members, last, 0) {
		t.Error("it lets the file go")
	}
}

// It was cut off while it fetched, and the giver alone has kept that step.
func TestAnArchivesFirstStateIsNoneThatNobodyCanCheckAnyMore(t *testing.T) {
	testkit.KnownBug(t, "an-absent-archive-keeps-a-state-unchecked", "it keeps one key's bytes")
	if archive, members, last := comparing(); !passesUp(archive, members, last, 1) {
		t.Error("it keeps one key's bytes")
	}
}

package sim

import (
	"bytes"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

const usualSeeds = 200

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of TestSeeds")
	seeds     = flag.Int("seeds", usualSeeds, "how many seeds TestSeeds runs")
)

// openSeeds lie in a test's range, and meet an open bug. Each has a marked test of its own, and may fail only with its symptom.
var openSeeds = map[Story]map[uint64]string{
	Ties: {44: "the run has ended with step 44, and the last checkpoint of stage 0 is of step 21"},
}

func runSeeds(t *testing.T, story Story, count int) Summary {
	t.Helper()
	summary := RunMany(t.Context(), *firstSeed, count, 1+len(openSeeds[story]), story)
	for _, failure := range summary.Failures {
		if symptom, isOpen := openSeeds[story][failure.Seed]; isOpen && strings.Contains(failure.Violation.String(), symptom) {
			continue
		}
		t.Fatalf("seed %d fails %v\nsee how with: swarmweave lab sim --seed %[1]d %[3]s -v", failure.Seed, failure.Violation, story.Flags())
	}
	return summary
}

func TestSeeds(t *testing.T) {
	t.Parallel()
	summary := runSeeds(t, Averaging, *seeds)
	if s := summary.Tally; s.Retried == 0 || s.Aborts == 0 || s.Takeovers == 0 || s.Fetched == 0 || s.StormDrops == 0 || s.Plans <= summary.Seeds {
		t.Errorf("the seeds are too tame: %+v", s)
	}
}

func TestTrainingSeeds(t *testing.T) {
	t.Parallel()
	summary := runSeeds(t, Training, *seeds/5) // each takes five times as long
	if s := summary.TrainingTally; min(s.Microbatches, s.Loads, s.Replays, s.Moves, s.Overslept, s.Orphaned, s.Refusals, s.Reloads) == 0 || s.Ruined > summary.Seeds/10 || s.Unopposed > summary.Seeds/5 {
		t.Errorf("the training stories are too tame, or too cruel: %+v", s)
	}
}

func TestLongSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, Long, *seeds/100) // each takes ten times as long again
}

func TestRingSeeds(t *testing.T) {
	t.Parallel()
	summary := runSeeds(t, Ring, *seeds/10)
	if s := summary.TrainingTally; min(s.Microbatches, s.Moves, s.Vetoed) == 0 {
		t.Errorf("the rings are too tame: %+v", s)
	}
}

func TestIdlingSeeds(t *testing.T) {
	t.Parallel()
	if s := runSeeds(t, Idling, *seeds/10).TrainingTally; min(s.Rests, s.Woken, s.Loads) == 0 {
		t.Errorf("too few rest or are woken: %+v", s)
	}
}

func TestExodusSeeds(t *testing.T) {
	t.Parallel()
	if s := runSeeds(t, Exodus, *seeds/80); s.Faults < 8*s.Seeds {
		t.Errorf("too few peers came and went: %+v", s)
	}
}

func TestLaggingSeeds(t *testing.T) {
	t.Parallel()
	if s := runSeeds(t, Lagging, *seeds/100); s.Sooner == 0 {
		t.Errorf("no newcomer counted in a stage that was far behind: %+v", s)
	}
}

func TestHangSeeds(t *testing.T) {
	t.Parallel()
	if s := runSeeds(t, Hangs, *seeds/40); s.Aborts == 0 {
		t.Errorf("no hang cost a step: %+v", s)
	}
}

// An owner's uplink falls unnoticed. It was waited for until the last call, and then all were dropped.
func TestAStragglerThatPassesForPunctualCostsNobodyElseTheRound(t *testing.T) {
	t.Parallel()
	if v := Run(600018, nil, Dips).Violation; v != nil {
		t.Error(v)
	}
}

func TestHitchSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, Hitches, *seeds/10)
}

func TestOverlapSeeds(t *testing.T) {
	t.Parallel()
	if s := runSeeds(t, Overlap, *seeds/20); s.Early < s.Commits/10 {
		t.Errorf("hardly anybody hands in early: %+v", s)
	}
}

func TestGuestSeeds(t *testing.T) {
	t.Parallel()
	summary := runSeeds(t, Guests, *seeds/5)
	if s := summary.Tally; s.Guests < s.Commits/4 || s.Loads == 0 {
		t.Errorf("too few stages had guests: %+v", s)
	}
}

func TestLargeStageSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, Averaging.AsLarge(), *seeds/4)
	runSeeds(t, Training.AsLarge(), *seeds/20)
}

func TestArchiveSeeds(t *testing.T) {
	t.Parallel()
	summary := runSeeds(t, Archiving, *seeds/10)
	if s := summary.TrainingTally; s.Rollbacks == 0 || s.SetAside == 0 || s.Endings == 0 || s.Unopposed > summary.Seeds/5 {
		t.Errorf("the archive's stories are too tame, or too cruel: %+v", s)
	}
}

// Two peers for two stages were both put in the first, while one's trainer sat out a step. That step never ended.
func TestAStageWithoutPeersIsGivenOneWhoseTrainerSitsOutAStep(t *testing.T) {
	t.Parallel()
	if v := Run(3200242, nil, Archiving).Violation; v != nil {
		t.Error(v)
	}
}

func TestDiskSeeds(t *testing.T) {
	t.Parallel()
	for _, story := range []Story{Disks, Disks.WithTarget()} {
		if s := runSeeds(t, story, *seeds/25); s.Doubted == 0 {
			t.Errorf("no read of a sound file failed: %+v", s)
		}
	}
}

func TestLieSeeds(t *testing.T) {
	t.Parallel()
	if s := runSeeds(t, Lies, *seeds/20); s.Endings < s.Seeds*9/10 || s.Disagreements == 0 {
		t.Errorf("the forger is too seldom found out: %+v", s.TrainingTally)
	}
}

func TestStateSeeds(t *testing.T) {
	t.Parallel()
	s := runSeeds(t, States, *seeds/4).TrainingTally
	bases := s.Bases[pb.Checkpoint_BASIS_TWO_KEYS : pb.Checkpoint_BASIS_SINGLE+1]
	if min(slices.Min(bases), s.Disagreements, s.Refusals, s.Tied, s.Rewinds, s.Rollbacks, s.Reloads) == 0 || s.Endings < *seeds/5 {
		t.Errorf("the stories of states are too tame, or too cruel: %+v", s)
	}
}

func TestSeedsWithLargeStates(t *testing.T) {
	t.Parallel()
	if s := runSeeds(t, Archiving.AsHeavy(), *seeds/20); s.Endings == 0 {
		t.Errorf("no run came to its end: %+v", s.TrainingTally)
	}
	runSeeds(t, Ties.AsHeavy(), *seeds/10)
}

func TestAttritionSeeds(t *testing.T) {
	t.Parallel()
	summary := runSeeds(t, Attrition, *seeds/50) // each takes some fifty times as long
	if s := summary.Tally; s.Deaths < 3*summary.Seeds || s.Takeovers == 0 {
		t.Errorf("the attrition stories are too tame: %d deaths and %d takeovers", s.Deaths, s.Takeovers)
	}
}

func TestTargetSeeds(t *testing.T) {
	t.Parallel()
	if s := runSeeds(t, Averaging.WithTarget(), *seeds/2); min(s.Mixed, s.Recoded, s.Coarsened, s.Corrections, s.Takeovers) == 0 {
		t.Errorf("the stories with a target are too tame: %+v", s.TargetTally)
	}
}

func TestTrainingSeedsWithATarget(t *testing.T) {
	t.Parallel()
	if s := runSeeds(t, Training.WithTarget(), *seeds/10); min(s.Mixed, s.Microbatches, s.Replays) == 0 {
		t.Errorf("the training stories with a target are too tame: %+v", s.Tally)
	}
}

func TestFickleSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, Fickle, max(1, *seeds/500)) // each takes four times as long again
}

func TestAttritionSeedsWithATarget(t *testing.T) {
	t.Parallel()
	if s := runSeeds(t, Attrition.WithTarget(), *seeds/50); min(s.Deaths, s.Falls, s.Recoded) == 0 {
		t.Errorf("the attrition stories with a target are too tame: %+v", s.TargetTally)
	}
}

func TestDipSeeds(t *testing.T) {
	t.Parallel()
	if summary := runSeeds(t, Dips, *seeds/25); summary.Retried == 0 {
		t.Error("no dip cost anybody its place")
	}
}

func TestRoughSeeds(t *testing.T) {
	t.Parallel()
	if summary := runSeeds(t, Rough, *seeds/50); summary.Faults == 0 { // each takes some fifty times as long
		t.Error("no household did anything")
	}
}

func TestBeginningSeeds(t *testing.T) {
	t.Parallel()
	summary := runSeeds(t, Beginning, *seeds/5)
	if s := summary.TrainingTally; s.Replaced == 0 || s.Ruined > summary.Seeds/10 || s.Unopposed > summary.Seeds/5 {
		t.Errorf("the beginnings are too tame, or too cruel: %+v", s)
	}
}

func TestTieSeeds(t *testing.T) {
	t.Parallel()
	summary := runSeeds(t, Ties, *seeds/3)
	if s := summary.TrainingTally; s.Tied < summary.Seeds || s.Revoked == 0 || s.Unopposed > summary.Seeds/2 {
		t.Errorf("the ties are too tame, or too cruel: %+v", s)
	}
}

// Each of these seeds once broke a promise in a way that few others do.
func TestSeedsThatOnceFailed(t *testing.T) {
	t.Parallel()
	for story, seeds := range map[Story][]uint64{
		Averaging: {307636, 627, 3707, 11810, 28910, 51760, 53225, 85221, 52242, 8152003997},
		Archiving: {254, 434, 1234, 1508, 22103, 22582, 800598, 810751, 810994, 830340, 1202615, 832328, 2003427, 2100797, 2210088, 3100296, 7203395, 1367, 900023, 910121, 8154001965, 7700028},
		Attrition: {357, 544, 582, 629, 867},
		Hangs:     {62001054, 62001798},
		Long:      {91460010},
		Beginning: {99, 557, 1500, 20513, 800894, 831216, 2211235, 6316},
		Ties:      {517, 810061, 831141, 2000783, 2001882, 2201254, 2210670, 2211297, 2212034, 3001544, 2654, 41685822, 41855858, 48255375},
		Training:  {1902, 2642, 5332, 7145, 7156, 22212, 58747, 67221, 22416, 41344, 48687, 23490, 42251, 60680, 21235, 43710, 54219, 94054, 10276, 69848, 75016, 38543, 95953, 111246, 113303, 2000552, 2206992, 2306143, 88300},
	} {
		for _, seed := range seeds {
			t.Run(fmt.Sprint(story, "/", seed), func(t *testing.T) {
				t.Parallel()
				if result := Run(seed, nil, story); result.Violation != nil {
					t.Errorf("it fails %v", result.Violation)
				}
			})
		}
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+uint64(*seeds/10); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var first, second bytes.Buffer
			story := []Story{Training, Averaging, States, Averaging}[seed%4]
			if seed%50 == 0 {
				story = Attrition
			}
			told := Run(seed, &first, story)
			Run(seed, &second, story)
			if !bytes.Equal(first.Bytes(), second.Bytes()) {
				t.Fatalf("seed %d tells two stories: look for a map whose order matters", seed)
			}
			if silent := Run(seed, nil, story); silent.Tally != told.Tally {
				t.Fatalf("seed %d goes otherwise when nobody listens: %+v, not %+v", seed, silent.Tally, told.Tally)
			}
		})
	}
}

func BenchmarkSeed(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		Run(seed, nil)
	}
}

func TestARetryOnAnUplinkThatWasNeverFullEndsInTime(t *testing.T) {
	if v := Run(21097, nil, Averaging.WithTarget().AsLarge()).Violation; v != nil {
		t.Error(v)
	}
}

func TestASenderKeepsItsExtraTimeWhenTheOnlyOwnersDownlinkRecovers(t *testing.T) {
	if v := Run(108724, nil, Averaging).Violation; v != nil {
		t.Error(v)
	}
}

func TestAnOwnerWithMoreResultsThanItsUplinkCarriesSendsItsOwnPartsFirst(t *testing.T) {
	if v := Run(8131023705, nil, Averaging.WithTarget().AsLarge()).Violation; v != nil {
		t.Error(v)
	}
}

func TestMicrobatchesMayTakeLongWhileEveryUplinkTrickles(t *testing.T) {
	if v := Run(920951, nil, Disks).Violation; v != nil {
		t.Error(v)
	}
}

func TestASoundMemberKeepsItsPlaceThoughTooFewPeersCanKeepTheResult(t *testing.T) {
	if v := Run(8160074739, nil, Guests).Violation; v != nil {
		t.Error(v)
	}
}

func TestAMemberWhoseUplinkFallsAmidRepairsKeepsItsPlace(t *testing.T) {
	if v := Run(8159002506, nil, Attrition.WithTarget()).Violation; v != nil {
		t.Error(v)
	}
}

func TestMembersWhoseDownloadsACommitLeftBehindCountInTheNextStep(t *testing.T) {
	if v := Run(5600124, nil, Attrition).Violation; v != nil {
		t.Error(v)
	}
}

func TestAMemberOnARoughLineHasItsResultNearTheFloor(t *testing.T) {
	t.Parallel()
	const symptom = "times its floor"
	testkit.KnownBug(t, "a-rough-line-gets-its-result-late", symptom)
	wantNoRetakeToShow(t, symptom, 5500145, Rough, 0)
}

func TestARoundWithATargetWaitsForNoSenderThatALongQueueHasSlowed(t *testing.T) {
	for _, seed := range []uint64{93000000, 93000036, 93000115, 9410491001} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if v := Run(seed, nil, Rough.WithTarget()).Violation; v != nil {
				t.Error(v)
			}
		})
	}
}

func TestARoundWithATargetOnRoughLinesEndsNearTheFloor(t *testing.T) {
	for _, seed := range []uint64{94000073, 94000147} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if v := Run(seed, nil, Rough.WithTarget()).Violation; v != nil {
				t.Error(v)
			}
		})
	}
}

func TestAPeerThatIsMovedBesideALoneReplicaMissesTwoStepsAtMost(t *testing.T) {
	if v := Run(9410492005, nil, Hangs.WithTarget()).Violation; v != nil {
		t.Error(v)
	}
}

func TestASecondRollbackGoesNoFurtherThanItMust(t *testing.T) {
	if v := Run(9410566015, nil, Disks).Violation; v != nil {
		t.Error(v)
	}
}

func TestLastPartsDoNotWaitForTheResultsOnTheirOwnersDownlink(t *testing.T) {
	if v := Run(5500023, nil, Attrition).Violation; v != nil {
		t.Error(v)
	}
}

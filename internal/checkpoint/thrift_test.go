package checkpoint_test

import (
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

const largeBytes = 1200 << 20

func large(step uint64) *pb.Snapshot {
	return &pb.Snapshot{Step: step, Digest: []byte{byte(step)}, SizeBytes: largeBytes}
}

func adviseFirst(resultBytes uint64, peers ...checkpoint.Peer) *pb.Advice {
	standing := peers[0].Standing
	return checkpoint.Take(peers, []*pb.Receipt{{Step: 10}}).Advise(standing, &pb.Position{Step: 10}, resultBytes)
}

func TestALargeStateIsSavedOnceItsResultsWeighAsMuch(t *testing.T) {
	for resultsPerState, want := range map[uint64]uint64{1: 1, 2: 1, 3: 2, 6: 4, 12: 8, 100: checkpoint.SaveEvery} {
		advice := adviseFirst(largeBytes/resultsPerState, holder(1, large(10)))
		if advice.SaveEvery != want || checkpoint.SaveMayWait(checkpoint.SaveEvery, advice) || checkpoint.SaveMayWait(1, advice) != (want > 1) {
			t.Errorf("a state of %d results is saved every %d steps, want %d", resultsPerState, advice.SaveEvery, want)
		}
	}
	if checkpoint.SaveMayWait(1, adviseFirst(1, holder(1, snapshot(0, 10, "small")))) {
		t.Error("a small state is not saved in every step")
	}
}

func TestALargeSnapshotGoesOnceThreeDisksHaveANewerOne(t *testing.T) {
	old := large(8)
	for holders, want := range map[uint64][]*pb.Snapshot{2: nil, 3: {old}} {
		peers := []checkpoint.Peer{holder(1, old, large(10)), holder(2, large(10)), holder(3, large(4+2*holders))}
		if spare := adviseFirst(largeBytes/3, peers...).Spare; !slices.Equal(spare, want) {
			t.Errorf("with %d holders of the newer one, %v are spare", holders, spare)
		}
	}
}

func TestALoneReplicaKeepsALargeSnapshotUntilAReceiptVouchesForTheNext(t *testing.T) {
	unvouched := checkpoint.WithSketch(large(10), &pb.Sketch{Parts: []*pb.Sketch_Part{{Values: []float32{1}}}})
	for newer, want := range map[*pb.Snapshot]int{unvouched: 0, large(10): 1} {
		if spare := adviseFirst(largeBytes/3, holder(1, large(8), newer)).Spare; len(spare) != want {
			t.Errorf("beside %v, %v are spare", newer, spare)
		}
	}
}

func TestAPipelineKeepsWhatARollbackMayNeed(t *testing.T) {
	inSecond := func(step uint64) *pb.Snapshot {
		return &pb.Snapshot{Stage: 1, Step: step, Digest: []byte{byte(step)}, SizeBytes: largeBytes}
	}
	archived := func(stage uint32, step uint64) checkpoint.Peer {
		return checkpoint.Peer{ID: 9, Stage: -1, Archive: true, Standing: &pb.Standing{Trainer: &pb.Position{Stage: stage, Step: step}}}
	}
	for name, test := range map[string]struct {
		saved, archived uint64 // of the second stage
		spare           int
	}{"nothing lags": {10, 10, 1}, "the only whole model is older": {8, 10, 0}, "the archive lags": {10, 9, 0}} {
		keeper, other := holder(1, large(8), large(10)), holder(4, inSecond(test.saved))
		other.Stage = 1
		advice := advise(keeper.Standing, 0, keeper, holder(2, large(10)), holder(3, large(10)), other, archived(0, 10), archived(1, test.archived))
		if len(advice.Spare) != test.spare || (advice.MostResults == 0) != (test.archived < 10) {
			t.Errorf("when %s, %v are spare, and the limit on results is %d", name, advice.Spare, advice.MostResults)
		}
	}
}

func TestResultsAreKeptForThoseWhoAreBehind(t *testing.T) {
	for name, test := range map[string]struct {
		other checkpoint.Peer
		want  uint64
	}{
		"a current trainer": {checkpoint.Peer{Standing: &pb.Standing{Trainer: &pb.Position{Step: 10}}}, 2},
		"a fetch":           {checkpoint.Peer{Standing: &pb.Standing{Fetching: large(8)}}, 0},
		"a load":            {holder(0, large(8)), 0},
		"a replay":          {checkpoint.Peer{Standing: &pb.Standing{Trainer: &pb.Position{Step: 9}}}, 0},
		"a silent peer":     {checkpoint.Peer{Silent: true, Standing: &pb.Standing{Fetching: large(8)}}, 2},
	} {
		advice := adviseFirst(largeBytes/3, holder(1, large(10)), holder(2, large(10)), holder(3, large(10)), test.other)
		if advice.MostResults != test.want {
			t.Errorf("beside %s, the limit on results is %d, want %d", name, advice.MostResults, test.want)
		}
	}
}

// Only the next receipt shows that a snapshot is the reference itself, and by then a vote has made a newer one safe.
func TestTheLargeSnapshotThatWouldEndADriftStays(t *testing.T) {
	for _, drifted := range []bool{false, true} {
		fresh := large(9)
		fresh.Close = true
		keeper, other := holder(1, fresh, large(10)), holder(2, large(10))
		other.Standing.Drifted = drifted
		if spare := advise(keeper.Standing, 0, keeper, other).Spare; (len(spare) == 0) != drifted {
			t.Errorf("drifted is %v, and %v are spare", drifted, spare)
		}
	}
}

func TestTheOnlyWholeModelIsKeptWhileNoArchiveAnswers(t *testing.T) {
	for name, archives := range map[string][]checkpoint.Peer{
		"there is none yet": nil,
		"it is silent":      {{ID: 9, Stage: -1, Archive: true, Silent: true, Standing: &pb.Standing{Trainer: &pb.Position{Stage: 1, Step: 8}}}},
	} {
		keeper, other := holder(1, large(8), large(10)), holder(4, &pb.Snapshot{Stage: 1, Step: 8, Digest: []byte{8}, SizeBytes: largeBytes})
		other.Stage = 1
		advice := advise(keeper.Standing, 0, append(archives, keeper, holder(2, large(10)), holder(3, large(10)), other)...)
		if len(advice.Spare) > 0 {
			t.Errorf("%s, and %v is spare", name, advice.Spare)
		}
	}
}

// The vote lasts only while two of its voters answer, so the disk that outlasts the other would have nothing to go by.
func TestAVoteAloneCostsNoDiskItsLastVouchedStateNorTheResultsSince(t *testing.T) {
	voted := checkpoint.WithSketch(large(10), &pb.Sketch{Parts: []*pb.Sketch_Part{{Values: []float32{1}}}})
	if advice := adviseFirst(largeBytes/3, holder(1, large(8), voted), holder(2, large(8), voted)); len(advice.Spare) > 0 || advice.SafeStep != 8 {
		t.Errorf("%v are spare, and step %d is called safe", advice.Spare, advice.SafeStep)
	}
}

func TestTheLastAgreedLargeStateIsKeptAndOfferedOnlyWhileTheResultsSinceAre(t *testing.T) {
	for name, c := range map[string]struct {
		last           uint64
		isAway, isKept bool
	}{
		"whose second replica is away": {10, true, true},
		"that has gone on for long":    {20, true, false},
		"of one":                       {10, false, false},
	} {
		start := checkpoint.Vouched(large(2), true)
		peers := []checkpoint.Peer{holder(1, start, large(c.last-1), large(c.last))}
		lone := peers[0].Standing
		if c.isAway {
			peers = append(peers, checkpoint.Peer{ID: 2, Silent: true, Standing: &pb.Standing{}})
		}
		last := &pb.Receipt{Step: c.last, Sketched: true, AgreedStep: 2, Members: []*pb.Receipt_Member{{Id: 1}}}
		if way := startOf(last, &pb.Standing{}, peers...); (way.Step == start.Step) != c.isKept {
			t.Errorf("in a stage %s, a newcomer begins with step %d", name, way.Step)
		}
		advice := checkpoint.Take(peers, []*pb.Receipt{last}).Advise(lone, &pb.Position{Step: c.last}, largeBytes/3)
		if slices.Contains(advice.Spare, start) == c.isKept || (c.isKept && advice.SafeStep > start.Step) {
			t.Errorf("in a stage %s, %v are spare, and step %d is safe", name, advice.Spare, advice.SafeStep)
		}
	}
}

func TestTheSizeThatAnotherKeyClaimsChangesNothingThatAPeerKeeps(t *testing.T) {
	small := func(step uint64) *pb.Snapshot { return snapshot(0, step, "small") }
	for own, claimed := range map[*pb.Snapshot]*pb.Snapshot{small(9): large(10), large(9): small(10)} {
		advice := adviseFirst(largeBytes/3, holder(1, own), holder(2, own), trained(holder(3, claimed)))
		if (advice.MostResults > 0) != (own.SizeBytes == largeBytes) {
			t.Errorf("its state has %d bytes, and its limit on results is %d", own.SizeBytes, advice.MostResults)
		}
	}
}

// The results since may be gone, and the newcomer would have given up one large download for another in vain.
func TestALargeAgreedStateThatTheLoneReplicaHasGivenUpIsNotOffered(t *testing.T) {
	archive := checkpoint.Peer{ID: 9, Stage: -1, Archive: true, Standing: &pb.Standing{Saved: []*pb.Snapshot{large(0), large(10)}}}
	newcomer := checkpoint.Peer{ID: 2, Standing: &pb.Standing{Fetching: large(8)}}
	last := &pb.Receipt{Step: 10, Sketched: true, Members: []*pb.Receipt_Member{{Id: 1}}}
	if way := startOf(last, newcomer.Standing, holder(1, large(8), large(10)), newcomer, archive); way.Step == 0 {
		t.Error("it begins again with the first weights")
	}
}

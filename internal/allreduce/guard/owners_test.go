package guard_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/guard"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

func TestNoLieInADrawnChunkCommitsHoweverFewOrLightTheOthersAre(t *testing.T) {
	forgeries := map[string]func([]float32){"negated": times(-1), "a thousandth more": times(1.001), "one value": func(values []float32) { values[7] += 0.01 }}
	for name, forge := range forgeries {
		for _, samples := range [][]float64{{4, 4}, {16, 1}, {1, 16}, {16, 1, 1}, {4, 4, 4, 4, 4}} {
			s := newStage(t, samples...)
			s.volunteers[0].mean = forge
			s.run(3, func() {
				if !s.isTrue || s.aborted != "" {
					t.Errorf("%s, of %v: the result is true: %v; aborted: %q", name, samples, s.isTrue, s.aborted)
				}
			})
		}
	}
}

func TestALiarThatKeepsItsResidualsToItselfIsCaughtByOneWitness(t *testing.T) {
	s := newStage(t, 16, 4)
	s.volunteers[0].mean, s.volunteers[0].measures = times(-1), func(m *pb.Measures) { m.Residuals = nil }
	if s.round(); !s.isTrue {
		t.Error("its result commits")
	}
}

func TestASilentMemberBluntsTheSumsOnlyByItsPart(t *testing.T) {
	for _, samples := range [][]float64{{4, 4, 4, 4, 4, 4, 4, 1}, {1, 1, 1, 1, 1, 1, 1, 16}} {
		for _, signal := range []float64{0, 0.15, 5} {
			s := newStage(t, samples...)
			for _, v := range s.volunteers[2:] {
				v.owns = false
			}
			s.signal, s.volunteers[7].measures = signal, (*pb.Measures).Reset
			s.run(20, func() {
				if s.attempts > 1 {
					t.Fatalf("of %v, with a signal of %g, a true result is computed again", samples, signal)
				}
			})
			s.volunteers[0].mean = times(0.3) // which no reach objects to
			if s.round(); samples[7] == 1 && !s.isTrue {
				t.Errorf("with a signal of %g, a false result commits", signal)
			}
		}
	}
}

func TestASilentMemberHidesNoLieInAnOwnersOnlyChunk(t *testing.T) {
	s := newStage(t, 4, 4, 4, 4, 4, 4, 4, 1)
	s.volunteers[7].measures, s.volunteers[0].mean = (*pb.Measures).Reset, times(0.3) // which no reach objects to
	if s.round(); !s.isTrue {
		t.Error("its result commits")
	}
}

// So it is with an embedding's row.
func TestAChunkThatIsAllASilentMembersCostsOnlyARetry(t *testing.T) {
	s := newStage(t, 4, 4, 4, 4, 4, 4, 4, 4)
	for _, v := range s.volunteers[:7] {
		v.gradient = func(values []float32) { clear(values[:chunkValues]) }
	}
	s.volunteers[7].measures = (*pb.Measures).Reset
	if s.round(); s.attempts != 2 || s.aborted != "" || alarmed(s.last) != nil {
		t.Errorf("it takes %d attempts; aborted: %q; the guard is %v", s.attempts, s.aborted, s.last)
	}
}

func TestFalseMeansThatNobodyCanComputeAgainAbortTheStep(t *testing.T) {
	for _, isLate := range []bool{false, true} {
		s := newStage(t, 4, 4, 4)
		s.isLate, s.volunteers[0].owns, s.volunteers[1].owns = isLate, isLate, isLate
		if s.round(); s.aborted != "" {
			t.Errorf("a true result: %s", s.aborted)
		}
		s.volunteers[2].mean = times(-1)
		if s.round(); !strings.Contains(s.aborted, `"p2"`) {
			t.Errorf("late: %v; aborted: %q", isLate, s.aborted)
		}
	}
}

func TestAnHonestOwnerMayOutweighAMemberThatOpposesIt(t *testing.T) {
	s := newStage(t, 16, 1)
	s.signal, s.volunteers[1].owns, s.volunteers[1].gradient = 5, false, times(-1)
	if s.round(); s.aborted != "" {
		t.Error(s.aborted)
	}
}

func TestFalseResidualsCostOneRetryFrameNobodyAndHideNoLaterLie(t *testing.T) {
	s := newStage(t, 4, 4, 4, 4)
	s.volunteers[3].measures = spoilSums
	s.run(100, func() {
		if s.allCount(); s.attempts > 2 || s.aborted != "" {
			t.Fatalf("step %d takes %d attempts; aborted: %q", s.step, s.attempts, s.aborted)
		}
	})
	s.volunteers[3].measures, s.volunteers[0].mean = nil, times(0.5) // which no reach objects to
	if s.round(); !s.isTrue {
		t.Error("a false result commits")
	}
}

func spoilSums(m *pb.Measures) { m.Residuals[1] = 1e30 }

// linked closes a step of two groups whose owners are seats 0 and 1. Both groups object until seat 1 is replaced, or seat 0 if the
// liar wants it so.
func linked(t *testing.T, step uint64, last *pb.Guard, isFraming bool) *pb.Guard {
	open, peers := guard.New(step, last), make([]guard.Peer, 6)
	for seat := range peers {
		measures := &pb.Measures{Slices: []*pb.Measures_Slice{{Seat: uint32(seat % 2), Reach: float32(seat%2 - 2)}}}
		peers[seat] = guard.Peer{ID: uint64(seat + 1), IsMember: true, Group: seat % 2, Weight: 1, Norm: 1, Measures: measures}
	}
	result := guard.Result{
		Digest: vector.Digest{1}, Chunks: 1, Slices: []allreduce.Slice{{To: 1}, {Group: 1, Owner: 1, To: 1}}, IsLastOwner: func(int) bool { return false },
	}
	if v := open.Review(peers, result); v.Accused == nil || *v.Accused != 0 {
		t.Fatalf("the first verdict is %+v", v)
	}
	if !isFraming {
		if v := open.Review(peers, result); v.Accused == nil || *v.Accused != 1 || *v.Cleared != 0 {
			t.Fatalf("the verdict on the same result without the honest owner is %+v", v)
		}
	}
	next, _ := open.Close(peers, guard.Outcome{Digest: make([]byte, 32), Lifted: func(*pb.Suspension) bool { return false }})
	return next
}

func TestAnHonestCoOwnerThatIsAccusedFirstHidesNoLiar(t *testing.T) {
	if g := linked(t, 1, nil, false); g.Records[0].Alarms != 0 || g.Records[1].Alarms != 1 {
		t.Errorf("the records are %v", g.Records)
	}
}

func TestAnOwnerCannotFrameItsCoOwner(t *testing.T) {
	var g *pb.Guard
	for step := range uint64(10) {
		g = linked(t, step+1, g, true)
		if apart := guard.New(step+2, g).ApartFrom(2); apart != 1 || len(g.Suspensions) > 0 {
			t.Fatalf("the liar is kept apart from %d, and the suspensions are %v", apart, g.Suspensions)
		}
	}
}

func TestNobodyIsSuspendedForWhatOneSourceOfMicrobatchesMayHaveCaused(t *testing.T) {
	for sources, want := range map[uint64][]uint64{1: nil, 3: {0}} {
		s := newStage(t, 4, 4, 4, 4)
		s.run(30, nil)
		s.volunteers[0].gradient = times(-10)
		for range 100 {
			s.volunteers[0].sources = guard.Sources{Forward: 100 + s.step%sources}
			s.round()
		}
		if s.wantSuspended(pb.Offence_OFFENCE_SIZE, want...); want == nil && (!guard.IsSuspect(s.last.Records[0]) || s.used[0] > 0) {
			t.Errorf("it counts for %g, and its record is %v", s.used[0], s.last.Records[0])
		}
	}
}

func TestAlarmsFollowAPeerThatIsMoved(t *testing.T) {
	from, to := newStage(t, 4, 4, 4, 4), newStage(t, 4, 4, 4, 4)
	to.volunteers[0].isOut = true
	from.run(30, nil)
	to.run(32, nil)
	from.volunteers[0].gradient = times(-10)
	from.run(2, nil)
	to.volunteers[0], to.adopted = from.volunteers[0], from.last.Records[:1]
	to.round()
	to.wantSuspended(pb.Offence_OFFENCE_SIZE, 0)
}

// refuted gives four members whose sums do not cancel, though none objects, and the result with any one seat as its owner.
func refuted() ([]guard.Peer, func(owner int) guard.Result) {
	digest, peers := vector.Digest{1}, make([]guard.Peer, 4)
	residuals, _ := guard.AppendResidual(nil, digest, []float32{1}, []float32{-1})
	for seat := range peers {
		peers[seat] = guard.Peer{ID: uint64(seat + 1), IsMember: true, Weight: 1, Norm: 1, Measures: &pb.Measures{Residuals: residuals}}
	}
	return peers, func(owner int) guard.Result {
		return guard.Result{Digest: digest, Chunks: 1, Slices: []allreduce.Slice{{Owner: owner, To: 1}}, IsLastOwner: func(int) bool { return false }}
	}
}

func TestALiarThatGetsItsMovedChunksBackDoesNotConfirmItself(t *testing.T) {
	const liar, heir = 0, 1
	peers, ownedBy := refuted()
	open, first := guard.New(1, nil), ownedBy(heir)
	first.HasMoved = true
	open.Review(peers, first)
	if v := open.Review(peers, ownedBy(liar)); v.Accused == nil || *v.Accused != liar {
		t.Errorf("the verdict is %+v", v)
	}
}

func TestAnAccusedThatIsLeftAsTheLastOwnerIsNotCleared(t *testing.T) {
	peers, ownedBy := refuted()
	open, result := guard.New(1, nil), ownedBy(0)
	open.Review(peers[:2], result)
	result.IsLastOwner = func(int) bool { return true }
	if v := open.Review(peers[:2], result); v.Abort == "" {
		t.Errorf("the verdict is %+v", v)
	}
}

func TestAResultThatTheSumsRefuteTooLateDoesNotCommit(t *testing.T) {
	peers, ownedBy := refuted()
	result := ownedBy(0)
	result.IsLate = true
	if v := guard.New(1, nil).Review(peers, result); v.Abort == "" {
		t.Errorf("the verdict is %+v", v)
	}
}

// The heavy member's group has nearly the result for its mean, so that is coded twice.
func TestTheSumsAllowForTheCodingOfTheGroupsMeans(t *testing.T) {
	const chunks, bits = 16, quantize.MaxRate
	dice, weights := rand.New(rand.NewPCG(1, 2)), []float64{32, 1}
	coded := func(values []float32) []float32 {
		coding, decoded := quantize.Coding{Bits: bits, Rotation: quantize.NewRotation(dice.Uint64())}, make([]float32, len(values))
		coding.Decode(decoded, coding.Encode(nil, values, 0), 0)
		return decoded
	}
	for step := range uint8(40) {
		peers, digest, lie := make([]guard.Peer, 2), vector.Digest{step}, 1+0.05*float32(step%2)
		for seat, weight := range weights {
			peers[seat] = guard.Peer{ID: uint64(seat + 1), IsMember: true, Group: seat, Weight: weight, Norm: 1, Measures: &pb.Measures{}}
		}
		for range chunks {
			parts, mean := [2][chunkValues]float32{}, make([]float32, chunkValues)
			for seat := range parts {
				for i := range chunkValues {
					parts[seat][i] = float32(dice.NormFloat64())
				}
				for i, value := range coded(parts[seat][:]) {
					mean[i] += lie * value * float32(weights[seat]/33)
				}
			}
			mean = coded(mean)
			for seat, p := range peers {
				p.Measures.Residuals, _ = guard.AppendResidual(p.Measures.Residuals, digest, parts[seat][:], mean)
			}
		}
		v := guard.New(1, nil).Review(peers, guard.Result{
			Digest: digest, Chunks: chunks, Slices: []allreduce.Slice{{To: chunks}}, Noise: bits.Noise(), MeansNoise: bits.Noise(), IsLate: true,
		})
		if (v.Abort != "") != (lie != 1) {
			t.Fatalf("on %g times the true mean, the verdict is %+v", lie, v)
		}
	}
}

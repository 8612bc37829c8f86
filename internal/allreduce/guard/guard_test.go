package guard_test

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zeebo/blake3"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/admission"
	"github.com/commonweal/swarmweave/internal/allreduce/guard"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

const chunkValues = 512

// A volunteer is honest unless it has some of the hooks.
type volunteer struct {
	samples, claims float64 // it claims its samples, if the latter is 0
	loss            *float32
	owns            bool
	person          uint64
	gradient        func(values []float32)
	norm            func(norm float64) float64
	mean            func(values []float32)
	measures        func(*pb.Measures)
	sources         guard.Sources
	isOut, isIdle   bool
}

// A stage plays whole rounds with real vectors, of one chunk for each peer.
type stage struct {
	t           *testing.T
	dice        *rand.Rand
	volunteers  []*volunteer
	signal      float64
	isLate      bool
	isPipelined bool
	adopted     []*pb.Guard_Record
	elsewhere   []*pb.Guard
	edition     uint64
	step        uint64
	last        *pb.Guard

	// Of the last step.
	used     []float64
	attempts int
	isTrue   bool
	aborted  string
}

func newStage(t *testing.T, samples ...float64) *stage {
	s := &stage{t: t, dice: rand.New(rand.NewPCG(1, 2)), signal: 0.15}
	for _, count := range samples {
		s.volunteers = append(s.volunteers, &volunteer{samples: count, loss: new(float32(3)), owns: true})
	}
	return s
}

func times(factor float32) func([]float32) {
	return func(values []float32) {
		for i := range values {
			values[i] *= factor
		}
	}
}

func norm(values []float32) float64 {
	sum := 0.0
	for _, value := range values {
		sum += float64(value) * float64(value)
	}
	return math.Sqrt(sum)
}

func (s *stage) handIn() (peers []guard.Peer, gradients [][]float32) {
	common := make([]float64, chunkValues*len(s.volunteers))
	for i := range common {
		common[i] = s.signal * s.dice.NormFloat64()
	}
	for seat, v := range s.volunteers {
		values := make([]float32, len(common))
		for i := range values {
			values[i] = float32(common[i] + s.dice.NormFloat64()/math.Sqrt(v.samples))
		}
		if v.gradient != nil {
			v.gradient(values)
		}
		p := guard.Peer{ID: uint64(seat + 1), Person: v.person, Name: fmt.Sprint("p", seat), IsMember: !v.isOut, Weight: cmp.Or(v.claims, v.samples), Norm: norm(values), Loss: v.loss, Sources: v.sources, IsPipelined: s.isPipelined}
		if v.isIdle {
			p.Weight, p.Norm, p.Loss = 0, 0, nil
		}
		if v.norm != nil {
			p.Norm = v.norm(p.Norm)
		}
		peers, gradients = append(peers, p), append(gradients, values)
	}
	return peers, gradients
}

// reduce makes one attempt, and leaves what each peer has measured with it.
func (s *stage) reduce(peers []guard.Peer, gradients [][]float32, owners []int) vector.Digest {
	meters, hash, norms := make([]guard.Meter, len(peers)), blake3.New(), &pb.Norms{}
	s.isTrue = true
	largest, means := 0.0, make([][]float32, len(peers))
	for chunk := range peers {
		owner, mean, total := owners[chunk%len(owners)], make([]float32, chunkValues), 0.0
		parts := func(yield func(int, []float32) bool) {
			for seat, p := range peers {
				if p.IsMember && !yield(seat, gradients[seat][chunk*chunkValues:][:chunkValues]) {
					return
				}
			}
		}
		for seat, values := range parts {
			total += s.used[seat]
			meters[owner].AddSquares(seat, norm(values)*norm(values))
			for i, value := range values {
				mean[i] += (value - mean[i]) * float32(s.used[seat]/total)
			}
		}
		meters[owner].AddParts(parts)
		if forge := s.volunteers[owner].mean; forge != nil {
			forge(mean)
			s.isTrue = false
		}
		for seat, values := range parts {
			meters[seat].AddResult(guard.Share{Owner: owner}, values, mean)
		}
		if norms.ResultSquares += norm(mean) * norm(mean); norm(mean) > largest {
			largest, norms.LargestChunk = norm(mean), uint32(chunk)
		}
		_, means[chunk] = binary.Write(hash, binary.LittleEndian, mean), mean
	}
	digest := vector.Digest(hash.Sum(nil))
	for seat, v := range s.volunteers {
		measures := meters[seat].Measures()
		for _, chunk := range guard.Draw(digest, len(peers), nil) {
			measures.Residuals, _ = guard.AppendResidual(measures.Residuals, digest, gradients[seat][chunk*chunkValues:][:chunkValues], means[chunk])
		}
		if peers[seat].Measures, peers[seat].Norms = measures, norms; v.measures != nil {
			v.measures(peers[seat].Measures)
		}
	}
	return digest
}

func (s *stage) round() {
	s.step++
	open := guard.New(s.step, s.last)
	for _, record := range s.adopted {
		open.Adopt(record)
	}
	peers, gradients := s.handIn()
	var owners []int
	s.used = nil
	for seat, v := range s.volunteers {
		if s.used = append(s.used, peers[seat].Weight); v.owns && !v.isOut {
			owners = append(owners, seat)
		}
	}
	var digest vector.Digest
	verdict := guard.Verdict{Wild: open.Wild(peers)}
	for s.attempts = 0; s.attempts == 0 || verdict.Wild != nil || verdict.Accused != nil; s.attempts++ {
		for _, r := range verdict.Wild {
			open.LeaveOut(r)
			peers[r.Seat].IsMember, s.used[r.Seat] = false, 0
		}
		owners = slices.DeleteFunc(owners, func(seat int) bool { return verdict.Accused != nil && seat == *verdict.Accused })
		digest = s.reduce(peers, gradients, owners)
		result := guard.Result{Digest: digest, Chunks: len(peers), IsLate: s.isLate, IsLastOwner: func(int) bool { return len(owners) == 1 }}
		for chunk := range peers {
			result.Slices = append(result.Slices, allreduce.Slice{Owner: owners[chunk%len(owners)], From: chunk, To: chunk + 1})
		}
		verdict = open.Review(peers, result)
	}
	outcome := guard.Outcome{Digest: digest[:], Edition: s.edition, Elsewhere: s.elsewhere, Lifted: func(*pb.Suspension) bool { return false }}
	if s.aborted = verdict.Abort; s.aborted != "" {
		outcome.Digest = nil
	}
	before := proto.CloneOf(s.last)
	next, _ := open.Close(peers, outcome)
	if again, _ := open.Close(peers, outcome); !proto.Equal(next, again) || !proto.Equal(before, s.last) {
		s.t.Fatal("closing a step changes something")
	}
	for _, one := range next.Suspensions {
		s.volunteers[one.Id-1].isOut = true
	}
	s.last = next
}

// run plays rounds, and checks each.
func (s *stage) run(steps int, check func()) {
	for range steps {
		if s.round(); check != nil {
			check()
		}
	}
}

func (s *stage) allCount() {
	s.t.Helper()
	for seat, v := range s.volunteers {
		if s.used[seat] != v.samples || v.isOut || !s.isTrue {
			s.t.Fatalf("in step %d, p%d counts for %g of %g; out: %v", s.step, seat, s.used[seat], v.samples, v.isOut)
		}
	}
}

func (s *stage) wantSuspended(offence pb.Offence, seats ...uint64) {
	s.t.Helper()
	var got []uint64
	for _, one := range s.last.Suspensions {
		if got = append(got, one.Id-1); one.Offence != offence {
			s.t.Errorf("%s is suspended for %v, not %v", one.Name, one.Offence, offence)
		}
	}
	if slices.Sort(got); !slices.Equal(got, seats) {
		s.t.Fatalf("after step %d, %v are suspended, not %v", s.step, got, seats)
	}
}

func TestHonestStagesAreLeftAlone(t *testing.T) {
	for _, samples := range [][]float64{{4}, {1, 16}, {1, 1, 16}, {1, 2, 8, 16}, {1, 1, 1, 16, 16}, {1, 1, 1, 1, 200}} {
		for _, signal := range []float64{0, 0.15, 5} {
			s := newStage(t, samples...)
			s.signal = signal
			s.run(60, s.allCount)
			for _, v := range s.volunteers { // a true spike
				v.gradient = times(100)
			}
			s.run(5, s.allCount)
		}
	}
}

func TestSizesThatAreAlwaysFarApartAreNoAlarm(t *testing.T) {
	s := newStage(t, 4, 4, 4, 4, 4, 4)
	for _, v := range s.volunteers {
		v.gradient = func(values []float32) { times(float32(math.Exp(1.5 * s.dice.NormFloat64())))(values) }
	}
	s.run(300, s.allCount)
}

func TestALargeGradientCountsWholeOrNotAtAllAndItsPeerGoes(t *testing.T) {
	for _, samples := range [][]float64{{4, 4}, {4, 4, 4}, {1, 2, 4, 16}, {16, 8, 2, 1}} {
		for factor, want := range map[float32][]float64{10: {1, 1, 1}, -10: {0, 0, 0}, 40: {0, 0, 0}} {
			s := newStage(t, samples...)
			if len(samples) == 2 {
				s.signal = 0.3 // or a reversal is within chance, as one owner measures one chunk
			}
			s.run(30, s.allCount)
			s.volunteers[0].gradient = times(factor)
			for _, part := range want {
				s.wantSuspended(pb.Offence_OFFENCE_SIZE)
				if s.round(); s.used[0] != part*samples[0] {
					t.Errorf("of %v, the first times %g counts for %g", samples, factor, s.used[0])
				}
			}
			s.wantSuspended(pb.Offence_OFFENCE_SIZE, 0)
			if one := s.last.Suspensions[0]; one.SinceStep != 31 || one.Step != 33 {
				t.Errorf("its suspension is %v", one)
			}
		}
	}
}

func TestSpikesCountUnlessTheyAreWild(t *testing.T) {
	s := newStage(t, 4, 4, 4, 4)
	s.run(10, s.allCount)
	s.volunteers[1].gradient = times(22)
	s.run(2, s.allCount)
	s.volunteers[0].gradient, s.volunteers[1].gradient = times(28), nil
	if s.round(); !slices.Equal(s.used, []float64{0, 4, 4, 4}) {
		t.Errorf("they count for %v", s.used)
	}
}

// So it is in a tiny model, or where few values prevail.
func TestSpikesCountWhereChanceOftenMakesThemOppose(t *testing.T) {
	s := newStage(t, 4, 4, 4, 4)
	for seat, v := range s.volunteers {
		v.gradient = func(values []float32) {
			factor := float32(2*s.dice.IntN(2) - 1)
			if seat == 0 && s.step%20 >= 18 {
				factor *= 10
			}
			times(factor)(values)
		}
	}
	s.signal = 5
	s.run(200, s.allCount)
}

func TestAbsurdHandInsSuspendTheirPeersUnlessMostAreSo(t *testing.T) {
	for absurd, want := range map[int]int{1: 1, 2: 2, 3: 0, 4: 0} {
		var g *pb.Guard
		for step := range uint64(10) {
			open, peers := guard.New(step+1, g), make([]guard.Peer, 4)
			for seat := range peers {
				if peers[seat] = (guard.Peer{ID: uint64(seat + 1), IsMember: seat >= absurd, Weight: 1, Norm: 1}); seat < absurd {
					open.LeaveOut(admission.Rejection{Seat: seat, Offence: pb.Offence_OFFENCE_SIZE})
				}
			}
			g, _ = open.Close(peers, guard.Outcome{Lifted: func(*pb.Suspension) bool { return false }})
		}
		if len(g.Suspensions) != want {
			t.Errorf("with %d absurd of four, the suspensions are %v", absurd, g.Suspensions)
		}
	}
}

func slipFromTheFirstStep(t *testing.T, isPipelined bool) *stage {
	s := newStage(t, 4, 4, 4, 4)
	s.isPipelined, s.volunteers[2].gradient = isPipelined, times(-10)
	s.run(8, nil)
	return s
}

func TestASlipFromTheFirstStepIsCaughtInAPipelineAndNamedElsewhere(t *testing.T) {
	slipFromTheFirstStep(t, true).wantSuspended(pb.Offence_OFFENCE_SIZE, 2)
	for seat, record := range slipFromTheFirstStep(t, false).last.Records {
		if offence, _ := guard.Suspicion(record); guard.IsSuspect(record) != (seat == 2) {
			t.Errorf("p%d is suspected of %v", seat, offence)
		}
	}
}

// beforeAJoiner has four of five train until their gradients have shrunk by some factor.
func beforeAJoiner(t *testing.T, shrunk float64) *stage {
	s := newStage(t, 64, 64, 64, 64, 64)
	for _, v := range s.volunteers[:4] {
		v.gradient = func(values []float32) { times(float32(math.Pow(shrunk, -float64(min(s.step, 30))/30)))(values) }
	}
	s.volunteers[4].isOut = true
	s.run(40, nil)
	s.volunteers[4].isOut = false
	return s
}

// The model has yet to learn its data, so its gradients are like the first ones, or some times that.
func TestAJoinerWithOtherDataCountsInFullAndIsOnlyNamed(t *testing.T) {
	for shrunk, factor := range map[float64]float32{1: 10, 15: 2, 300: -4} {
		s := beforeAJoiner(t, shrunk)
		s.volunteers[4].gradient = times(factor)
		if s.run(40, s.allCount); !guard.IsSuspect(s.last.Records[4]) || guard.IsAlarming(s.last.Records[4]) {
			t.Errorf("at %g times the first size, its record is %v", factor, s.last.Records[4])
		}
	}
}

func TestAJoinerFarBeyondAllThatWasEverUsualNeverCounts(t *testing.T) {
	for _, shrunk := range []float64{1, 15} {
		s := beforeAJoiner(t, shrunk)
		s.volunteers[4].gradient = times(28)
		s.run(3, func() {
			if s.used[4] > 0 {
				t.Errorf("it counts in step %d", s.step)
			}
		})
		s.wantSuspended(pb.Offence_OFFENCE_SIZE, 4)
	}
}

func TestAMemberIsNotBlamedWhenTheOthersGradientsShrink(t *testing.T) {
	s := newStage(t, 64, 64, 64, 64, 64)
	s.run(30, s.allCount)
	for _, v := range s.volunteers[:4] {
		v.gradient = times(1.0 / 40)
	}
	s.run(30, s.allCount)
}

// leap has the first of five turn to other data, which multiplies its gradients.
func leap(t *testing.T, factor float32, loss *float32) *stage {
	s := newStage(t, 64, 64, 64, 64, 64)
	s.run(30, s.allCount)
	s.volunteers[0].gradient, s.volunteers[0].loss = times(factor), loss
	return s
}

// Its next file may be in another language, and the gradients of that may oppose the rest.
func TestAMemberWhoseDataChangesAtOnceCountsInFullAndIsOnlyNamed(t *testing.T) {
	for _, factor := range []float32{7, 20, -10} {
		for _, loss := range []*float32{nil, new(float32(1)), new(float32(7))} {
			s := leap(t, factor, loss)
			s.run(3, s.allCount)
			record := s.last.Records[0]
			if offence, since := guard.Suspicion(record); offence != pb.Offence_OFFENCE_SIZE || since != 31 || guard.IsAlarming(record) {
				t.Errorf("at %g times the size, its record is %v", factor, record)
			}
			s.volunteers[0].loss = s.volunteers[1].loss // as the model learns
			s.run(40, s.allCount)
		}
	}
}

func TestNoLossExcusesAGradientFarBeyondAllThatWasEverUsual(t *testing.T) {
	s := leap(t, 40, new(float32(120)))
	s.run(3, nil)
	s.wantSuspended(pb.Offence_OFFENCE_SIZE, 0)
}

func TestASlipWidensNoLimitByItsSmallerSteps(t *testing.T) {
	s := newStage(t, 4, 4, 4, 4)
	for seat, v := range s.volunteers {
		v.gradient = func(values []float32) {
			factor := math.Exp(0.3 * s.dice.NormFloat64())
			if seat == 0 && s.step > 60 {
				factor = []float64{4, 10, 10}[s.step%3]
			}
			times(float32(factor))(values)
		}
	}
	s.run(60, s.allCount)
	alarms := 0
	s.run(60, func() {
		if s.volunteers[0].isOut || s.last.Records[0].AlarmStep == s.step {
			alarms++
		}
	})
	if alarms < 36 {
		t.Errorf("%d of its 40 large gradients raise an alarm", alarms)
	}
}

func TestRareAlarmsFadeAndFrequentOnesDoNot(t *testing.T) {
	for every, want := range map[uint64][]uint64{2: {1}, 5: nil} {
		s := newStage(t, 4, 4, 4, 4)
		s.run(10, nil)
		s.volunteers[1].gradient = func(values []float32) {
			if s.step%every == 0 {
				times(10)(values)
			}
		}
		s.run(60, nil)
		s.wantSuspended(pb.Offence_OFFENCE_SIZE, want...)
	}
}

func TestAFalseWeightSuspendsItsPeer(t *testing.T) {
	s := newStage(t, 2, 4, 4, 8)
	s.run(10, s.allCount)
	s.volunteers[0].claims = 100
	s.run(3, nil)
	s.wantSuspended(pb.Offence_OFFENCE_WEIGHT, 0)
}

func TestAWeightThatWasAlwaysFalseNamesASuspect(t *testing.T) {
	for _, factor := range []float32{1, 0.01, 0} {
		s := newStage(t, 4, 4, 4, 4)
		s.volunteers[0].claims, s.volunteers[0].gradient = 200, times(factor)
		s.run(10, nil)
		if offence, _ := guard.Suspicion(s.last.Records[0]); offence != pb.Offence_OFFENCE_WEIGHT {
			t.Errorf("with its gradient times %g, its record is %v", factor, s.last.Records[0])
		}
	}
}

func TestASmallBatchThatGivesNoWeightIsNotSuspended(t *testing.T) {
	s := newStage(t, 1, 16, 16, 16)
	s.signal = 0.02
	for _, v := range s.volunteers {
		v.claims = 1
		v.gradient = func(values []float32) { times(float32(math.Exp(0.2 * s.dice.NormFloat64())))(values) }
	}
	s.run(500, nil)
	s.wantSuspended(pb.Offence_OFFENCE_SIZE)
}

func TestATrueRiseInWeightIsNoAlarm(t *testing.T) {
	for _, signal := range []float64{0, 0.05, 0.15, 0.5, 5} {
		for _, samples := range []float64{100, 10_000} {
			s := newStage(t, 2, 4, 4, 8)
			s.signal = signal
			s.run(10, s.allCount)
			s.volunteers[0].samples = samples
			if s.run(10, s.allCount); slices.ContainsFunc(s.last.Records, guard.IsSuspect) {
				t.Errorf("with a signal of %g, the records are %v", signal, s.last.Records)
			}
		}
	}
}

func TestAHeavyNewcomerCountsInFull(t *testing.T) {
	for _, signal := range []float64{0, 0.15, 5} {
		s := newStage(t, 4, 4, 4, 40_000)
		s.signal, s.volunteers[3].isOut = signal, true
		s.run(10, nil)
		s.volunteers[3].isOut = false
		s.run(20, s.allCount)
	}
}

// Near the joint optimum the gradients sum to zero, so one of twelve pulls against the rest eleven times as hard.
func TestAMinoritysDataMayComeToPullAgainstAllTheRest(t *testing.T) {
	for _, samples := range []float64{63, 64, 65} {
		s := newStage(t, slices.Repeat([]float64{64}, 12)...)
		s.signal, s.volunteers[0].samples = 1, samples
		s.volunteers[0].gradient = func(values []float32) { times(max(-11, 1-float32(s.step)/4.5))(values) }
		s.run(150, s.allCount)
	}
}

func TestAWrongSignIsNamedAndNobodyElseIs(t *testing.T) {
	s := newStage(t, 4, 4, 4, 4)
	othersAreClear := func() {
		if slices.ContainsFunc(s.last.Records[1:], guard.IsSuspect) {
			t.Fatalf("after step %d, the records are %v", s.step, s.last.Records)
		}
	}
	s.run(30, othersAreClear)
	s.volunteers[0].gradient = times(-1)
	s.run(8, othersAreClear)
	s.allCount()
	record := s.last.Records[0]
	if offence, since := guard.Suspicion(record); !guard.IsSuspect(record) || offence != pb.Offence_OFFENCE_DIRECTION || since != 31 {
		t.Errorf("its record is %v", record)
	}
}

func TestAWrongSignIsFoundWithOneOwner(t *testing.T) {
	for owner := range 2 {
		s := newStage(t, 4, 4, 4, 4)
		for seat, v := range s.volunteers {
			v.owns = seat == owner
		}
		s.run(30, s.allCount)
		s.volunteers[0].gradient = times(-1)
		s.run(30, nil)
		if offence, _ := guard.Suspicion(s.last.Records[0]); offence != pb.Offence_OFFENCE_DIRECTION {
			t.Errorf("with owner %d, its record is %v", owner, s.last.Records[0])
		}
	}
}

func TestAFalseNormIsRefutedByTheOwners(t *testing.T) {
	inOneChunk := func(chunk int) func([]float32) {
		return func(values []float32) { values[chunk*chunkValues] = 1e6 }
	}
	for name, gradient := range map[string]func([]float32){"everywhere": times(-10), "in its own slice": inOneChunk(0), "in another's": inOneChunk(2)} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 4, 4, 4, 4)
			s.run(10, nil)
			s.volunteers[0].gradient, s.volunteers[0].norm = gradient, func(float64) float64 { return 24 }
			s.run(3, func() {
				if s.used[0] > 0 || s.aborted != "" {
					t.Errorf("it counts for %g; aborted: %q", s.used[0], s.aborted)
				}
			})
			s.wantSuspended(pb.Offence_OFFENCE_SIZE, 0)
		})
	}
}

func TestALyingOwnersResultIsNeverCommitted(t *testing.T) {
	forgeries := map[string]func([]float32){
		"negated": times(-1), "zeros": times(0), "ten times": times(10), "one vast value": func(values []float32) { values[7] = 1e9 },
	}
	for name, forge := range forgeries {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 4, 2, 4, 8, 4)
			s.run(5, nil)
			s.volunteers[2].mean = forge
			s.run(3, func() {
				if !s.isTrue || s.attempts != 2 {
					t.Errorf("step %d took %d attempts; its result is true: %v", s.step, s.attempts, s.isTrue)
				}
			})
			s.wantSuspended(pb.Offence_OFFENCE_MEANS, 2)
		})
	}
}

func TestTheOnlyOwnersVastResultAbortsTheStep(t *testing.T) {
	s := newStage(t, 4, 4, 4)
	s.volunteers[0].owns, s.volunteers[1].owns, s.volunteers[2].mean = false, false, times(100)
	if s.round(); s.aborted == "" {
		t.Error("it commits")
	}
}

func slander(m *pb.Measures) {
	for _, part := range m.Parts {
		if part.Seat == 1 {
			part.Norm, part.Agreement = 1e9, new(float32(-1))
		}
	}
	m.Parts = slices.Concat(m.Parts, m.Parts, []*pb.Measures_Part{{Seat: 99}})
	m.Slices = slices.Repeat([]*pb.Measures_Slice{{Seat: 1, Reach: -9}, {Seat: 0, Reach: 1}, {Seat: 2, Reach: 1}, {Seat: 99}}, 3)
}

func TestOneKeyFramesNobody(t *testing.T) {
	for _, samples := range [][]float64{{4, 4, 4}, {4, 4, 4, 16}} {
		s := newStage(t, samples...)
		s.volunteers[len(samples)-1].measures = slander
		s.run(100, func() {
			if s.allCount(); s.attempts > 1 {
				t.Fatalf("step %d took %d attempts", s.step, s.attempts)
			}
		})
	}
}

func TestMembersThatColludeCannotFrameAnOwner(t *testing.T) {
	s := newStage(t, 4, 4, 4, 4, 4, 4)
	for _, v := range s.volunteers[3:] {
		v.measures = func(m *pb.Measures) {
			m.Slices = []*pb.Measures_Slice{{Seat: 1, Reach: -9}, {Seat: 0, Reach: 1}, {Seat: 2, Reach: 1}}
		}
		v.samples = 8
	}
	if s.run(10, s.allCount); s.attempts != 2 {
		t.Errorf("its slices were computed %d times", s.attempts)
	}
}

func TestTheOnlyOwnerCannotHaveAMemberSuspended(t *testing.T) {
	s := newStage(t, 4, 4, 4, 4, 4)
	for _, v := range s.volunteers[:4] {
		v.owns = false
	}
	s.volunteers[4].measures = slander
	s.run(120, nil)
	s.wantSuspended(pb.Offence_OFFENCE_DIRECTION)
}

func TestTheOnlyOwnerCannotBlameAMemberForItsVastResult(t *testing.T) {
	s := newStage(t, 4, 4, 4, 4)
	for _, v := range s.volunteers[:3] {
		v.owns = false
	}
	s.run(10, s.allCount)
	s.volunteers[3].mean, s.volunteers[3].measures = times(100), slander
	s.run(10, nil)
	s.wantSuspended(pb.Offence_OFFENCE_SIZE)
}

func TestASpellOfWildGradientsSuspendsNobody(t *testing.T) {
	for seed := range uint64(30) {
		s := newStage(t, 3, 3, 3, 3)
		s.dice = rand.New(rand.NewPCG(seed, 3))
		for _, v := range s.volunteers {
			v.gradient = func(values []float32) {
				logFactor := 0.15 * s.dice.NormFloat64()
				if s.step > 20 && s.dice.Float64() < 0.3 {
					logFactor += 0.5 + 2*s.dice.Float64()
				}
				times(float32(math.Exp(logFactor)))(values)
			}
		}
		s.run(50, nil)
		s.wantSuspended(pb.Offence_OFFENCE_SIZE)
	}
}

func heavyNewcomer(t *testing.T, isPipelined bool) *stage {
	s := newStage(t, 24, 80, 38, 24, 22, 23, 24, 22, 3, 3, 3, 3, 3, 4, 4, 4, 4)
	s.signal, s.volunteers[0].isOut, s.isPipelined = 0.05, true, isPipelined
	s.run(10, nil)
	s.volunteers[0].isOut, s.volunteers[0].gradient = false, times(-10)
	s.run(3, nil)
	return s
}

func TestAHeavyNewcomerToAPipelineIsHeldAgainstItsLike(t *testing.T) {
	heavyNewcomer(t, true).wantSuspended(pb.Offence_OFFENCE_SIZE, 0)
}

// A quick peer of a pipeline often has all of a step's microbatches.
func TestStepsAloneDoNotMakeASlipUsual(t *testing.T) {
	for _, isSpike := range []bool{false, true} {
		s := newStage(t, 4, 4, 4)
		s.isPipelined = true
		s.run(30, s.allCount)
		for seat, v := range s.volunteers {
			v.gradient = func(values []float32) {
				if seat > 0 && s.step%12 != 0 {
					clear(values)
				} else if seat == 0 || isSpike {
					times(10)(values)
				}
			}
		}
		if s.run(24, nil); isSpike {
			s.wantSuspended(pb.Offence_OFFENCE_SIZE)
		} else {
			s.wantSuspended(pb.Offence_OFFENCE_SIZE, 0)
		}
	}
}

package admission_test

import (
	"math"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/allreduce/admission"
	"github.com/commonweal/swarmweave/internal/pb"
)

const awaited = -1 // in place of a norm or a weight: the peer has not handed in

func withNorms(norms ...float64) (s admission.Stage) {
	for _, norm := range norms {
		seat := admission.Seat{}
		if norm != awaited {
			seat = admission.Seat{HandedIn: true, Weight: 1, Norm: norm}
		}
		s.Seats = append(s.Seats, seat)
	}
	return s
}

func withWeights(weights ...float64) (s admission.Stage) {
	for i, weight := range weights {
		s.Seats = append(s.Seats, admission.Seat{ID: uint64(i), HandedIn: weight != awaited, Weight: max(0, weight), Norm: 1})
	}
	return s
}

// after makes a stage follow a step that committed.
func after(earlier, s admission.Stage) admission.Stage {
	s.Last = &pb.Receipt{Scale: earlier.Scale()}
	for _, seat := range earlier.Seats {
		s.Last.Members = append(s.Last.Members, &pb.Receipt_Member{Id: seat.ID, Weight: seat.Weight})
	}
	return s
}

// keeping drops all but the first seats.
func keeping(members int, reason pb.Drop_Reason, s admission.Stage) admission.Stage {
	for i := range s.Seats[members:] {
		s.Seats[members+i].Drop = &pb.Drop{Reason: reason}
	}
	return s
}

func TestAbsurd(t *testing.T) {
	for name, c := range map[string]struct {
		stage admission.Stage
		want  []int
	}{
		"honest spike":                       {withNorms(1, 2, 300), nil},
		"unequal batches":                    {withWeights(1, 1, 65536), nil},
		"absurd norm":                        {withNorms(1, 1e6, 2), []int{1}},
		"absurd weight":                      {withWeights(1e15, 8, 32), []int{0}},
		"one of two":                         {after(withNorms(1), withNorms(1e6, 1)), []int{0}},
		"half of the stage":                  {after(withNorms(1), withNorms(1e9, 1, 1e6, 2)), []int{0, 2}},
		"a majority sets the scale":          {withNorms(1e6, 1, 1e6), nil},
		"but not beyond float32":             {after(withNorms(1), withNorms(3e38, 1, math.Inf(1), math.NaN(), 1e6)), []int{0, 2, 3, 4}},
		"alone":                              {after(withNorms(1), withNorms(1e9)), nil},
		"alone beside voters without weight": {after(withWeights(1, 1, 1), withWeights(1e9, 0, 0)), []int{0}},
		"alone beside mere helpers":          {after(withWeights(1, 0, 0), withWeights(1e9, 0, 0)), nil},
		"alone beyond float32":               {withNorms(3e38), []int{0}},
		"zero gradients":                     {withNorms(0, 0, 0, 5), nil},
		"nothing but zero gradients":         {withNorms(0, 0), nil},
		"zeros but for their marks":          {withNorms(1e-18, 1e-18, 1e-18, 5), nil},
		"a first step of mere marks":         {after(withNorms(1e-18), withNorms(1e-18, 5)), nil},
		"nothing but marks":                  {withNorms(1e-18, 1e-14), nil},
		"zero weights":                       {withWeights(0, 0, 5), nil},
		"most gradients have vanished":       {after(withNorms(1, 1, 1), withNorms(1e-9, 1e-12, 3)), nil},
		"most weights have shrunk":           {after(withWeights(8, 8), withWeights(1e-9, 8)), nil},
		"the awaited could clear it":         {withNorms(1, 1e6, awaited), nil},
		"the awaited could not":              {after(withNorms(1), withNorms(1, 1e6, 1, awaited)), []int{1}},
		"the dropped still show the scale":   {keeping(1, pb.Drop_REASON_SILENT, withNorms(1e6, 1, 1)), []int{0}},
		"one wild step blunts nothing much":  {after(after(withNorms(1), withNorms(1e12)), withNorms(1, 1e4)), []int{1}},
	} {
		var got []int
		for _, r := range c.stage.Absurd() {
			got = append(got, r.Seat)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: left out %v, want %v", name, got, c.want)
		}
	}
}

func TestShortfall(t *testing.T) {
	const slow, silent, late = pb.Drop_REASON_TOO_SLOW, pb.Drop_REASON_SILENT, pb.Drop_REASON_NO_HAND_IN
	three := withWeights(1, 1, 1)
	for name, c := range map[string]struct {
		stage   admission.Stage
		isShort bool
	}{
		"alone":                      {withWeights(1), false},
		"one of two":                 {keeping(1, silent, withWeights(1, 64)), false},
		"one of three":               {keeping(1, silent, withWeights(1, 1, 1)), true},
		"one claims most weight":     {keeping(1, slow, withWeights(64, 1, 1)), true},
		"the heaviest third dies":    {keeping(4, silent, withWeights(1, 1, 1, 1, 64, 64)), false},
		"slow newcomers":             {keeping(2, slow, after(withWeights(1, 1), withWeights(1, 1, 1, 1, 1))), false},
		"most have slowed down":      {keeping(2, slow, after(withWeights(1, 1, 1, 1, 1), withWeights(1, 1, 1, 1, 1))), true},
		"most have just died":        {keeping(1, silent, after(three, withWeights(1, awaited, awaited))), true},
		"most are late":              {keeping(1, late, after(three, withWeights(1, awaited, awaited))), true},
		"most never had a trainer":   {keeping(1, late, withWeights(1, awaited, awaited)), false},
		"most handed in bad vectors": {keeping(1, pb.Drop_REASON_BAD_INPUT, after(three, withWeights(1, 1, 1))), true},
		"most have no weight":        {keeping(1, slow, withWeights(1, 0, 0)), false},
	} {
		if err := c.stage.Shortfall(); (err != nil) != c.isShort {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestANewcomerStandsInForNoVoter(t *testing.T) {
	for _, areSilent := range []bool{false, true} {
		s := keeping(2, pb.Drop_REASON_NO_HAND_IN, withWeights(1, 1, awaited, awaited))
		s.Last = &pb.Receipt{Scale: &pb.Scale{}, Voters: []*pb.Receipt_Voter{{Id: 2}, {Id: 3}}}
		s.Seats[3].IsSilent, s.Seats[2].IsSilent = areSilent, areSilent
		if s.Shortfall() == nil {
			t.Errorf("they are silent: %v, and it commits", areSilent)
		}
	}
}

func TestHowManyStepsAMissingMajorityCosts(t *testing.T) {
	const steps = 20
	for name, c := range map[string]struct {
		change func(seat *admission.Seat, step uint64)
		aborts int
	}{
		"resigned":    {func(seat *admission.Seat, _ uint64) { seat.HasResigned = true }, 0},
		"dead":        {func(seat *admission.Seat, _ uint64) { seat.IsSilent, seat.Drop.Reason = true, pb.Drop_REASON_SILENT }, 1},
		"idle":        {func(*admission.Seat, uint64) {}, 8},
		"always late": {func(seat *admission.Seat, step uint64) { seat.LateIn = step - step%4 }, steps},
	} {
		for _, last := range []*pb.Receipt{nil, after(withWeights(1, 1, 1), admission.Stage{}).Last} {
			aborts := 0
			for step := uint64(1); step <= steps; step++ {
				s := keeping(1, pb.Drop_REASON_NO_HAND_IN, withWeights(1, awaited, awaited))
				for i := range s.Seats {
					if s.Seats[i].HasTrainer = true; i > 0 {
						c.change(&s.Seats[i], step)
					}
				}
				if s.Last = last; s.Shortfall() == nil {
					break
				}
				aborts, last = aborts+1, &pb.Receipt{Step: step, Aborted: "so", Scale: last.GetScale()}
				for _, seat := range s.Seats[1:] {
					last.Dropped = append(last.Dropped, &pb.Drop{Id: seat.ID, Reason: seat.Drop.Reason})
				}
				s.NoteVoters(last)
			}
			if aborts != c.aborts {
				t.Errorf("two of three are %s, and %d steps abort", name, aborts)
			}
		}
	}
}

func TestPunctualNewcomersOutweighLateVotersAfterOneAbortIfTheyAreAsMany(t *testing.T) {
	for newcomers, weights := range map[int][]float64{1: {1, awaited, awaited}, 2: {1, 1, awaited, awaited}} {
		s := keeping(newcomers, pb.Drop_REASON_NO_HAND_IN, withWeights(weights...))
		s.Last = &pb.Receipt{Scale: &pb.Scale{}, Voters: []*pb.Receipt_Voter{{Id: uint64(newcomers)}, {Id: uint64(newcomers + 1)}}}
		if s.Shortfall() == nil {
			t.Fatal("the first step commits")
		}
		abort := &pb.Receipt{Step: 1, Aborted: "so", Scale: s.Last.Scale}
		s.NoteVoters(abort)
		if s.Last = abort; (s.Shortfall() == nil) != (newcomers == 2) {
			t.Errorf("%d newcomers beside two late voters get %v", newcomers, s.Shortfall())
		}
	}
}

func TestTheDeadOfEarlierStepsAbortNoLaterOne(t *testing.T) {
	const alive = 4 // in each step the oldest dies, and one comes
	last := after(withWeights(1, 1, 1, 1), admission.Stage{}).Last
	for step := 1; step <= 8; step++ {
		s := withWeights(slices.Repeat([]float64{1}, step+alive)...)
		for i := range step {
			s.Seats[i] = admission.Seat{ID: uint64(i), IsSilent: true, Drop: &pb.Drop{Reason: pb.Drop_REASON_SILENT}}
		}
		if s.Last = last; s.Shortfall() != nil {
			t.Fatalf("step %d aborts for want of the long dead", step)
		}
		last = after(admission.Stage{Seats: s.Seats[step:]}, s).Last
		last.Step = uint64(step)
		for i := range step {
			last.Dropped = append(last.Dropped, &pb.Drop{Id: uint64(i), Reason: pb.Drop_REASON_SILENT})
		}
		s.NoteVoters(last)
	}
}

func TestANewVoterReplacesOneThatIsSilentAndNoOther(t *testing.T) {
	for silent, want := range []int{3, 2, 2, 2} {
		s := after(withWeights(0, 1, 1, 1, 1, 1, 1), keeping(4, pb.Drop_REASON_NO_HAND_IN, withWeights(1, 1, 1, 1, awaited, awaited, awaited)))
		for i := range silent {
			s.Seats[4+i].IsSilent = true
		}
		r := after(withWeights(1, 1, 1, 1), s).Last
		if s.NoteVoters(r); len(r.Voters) != want {
			t.Errorf("with %d of three missing voters silent, %v are left", silent, r.Voters)
		}
	}
}

func TestSilenceAloneEndsAVoteOnlyAtAnAbort(t *testing.T) {
	last := after(withWeights(1, 1, 1), admission.Stage{}).Last
	for i, alive := range []int{2, 2, 2, 1, 1} {
		s := keeping(alive, pb.Drop_REASON_SILENT, withWeights(1, 1, 1))
		s.Last, last = last, after(admission.Stage{Seats: s.Seats[:alive]}, s).Last
		for id := alive; id < len(s.Seats); id++ {
			drop := &pb.Drop{Id: uint64(id), Reason: pb.Drop_REASON_SILENT}
			s.Seats[id], last.Dropped = admission.Seat{ID: drop.Id, IsSilent: true, Drop: drop}, append(last.Dropped, drop)
		}
		if last.Step = uint64(i + 1); s.Shortfall() != nil {
			last.Aborted, last.Members = "so", nil
		}
		if s.NoteVoters(last); (last.Aborted != "") != (last.Step == 4) {
			t.Errorf("with %d of three alive, the receipt is %v", alive, last)
		}
	}
}

func TestARestartInAStageOfThreeLetsNoQuickKeyCommitAlone(t *testing.T) {
	restart := after(withWeights(1, 1, 1), keeping(2, pb.Drop_REASON_SILENT, withWeights(1, 1, awaited)))
	restart.Seats[2].IsSilent = true
	next := after(withWeights(1, 1), keeping(1, pb.Drop_REASON_NO_HAND_IN, withWeights(1, awaited, awaited)))
	next.Last.Step, next.Last.Dropped = 1, []*pb.Drop{{Id: 2, Reason: pb.Drop_REASON_SILENT}}
	if restart.NoteVoters(next.Last); next.Shortfall() == nil {
		t.Error("it commits")
	}
}

func TestAFounderThatHasNeverHadAWeightMakesUpNoQuorum(t *testing.T) {
	for lastWeightIn, isShort := range map[uint64]bool{0: true, 1: false} {
		s := after(withWeights(0, 0, 1, 1, 1), keeping(3, pb.Drop_REASON_NO_HAND_IN, withWeights(0, 0, 1, awaited, awaited)))
		s.Last.Step, s.Last.Voters = 2, []*pb.Receipt_Voter{{Id: 0, Step: lastWeightIn}, {Id: 1, Step: lastWeightIn}}
		if err := s.Shortfall(); (err != nil) != isShort {
			t.Errorf("after weights in step %d, it gets %v", lastWeightIn, err)
		}
	}
}

func TestAbstainersHoldNoRefusedStepOpen(t *testing.T) {
	for lastWeightIn, want := range map[uint64]bool{0: true, 1: false} {
		s := after(withWeights(0, 0, 1), keeping(2, pb.Drop_REASON_BAD_INPUT, withWeights(0, 0, 1)))
		s.Last.Step, s.Last.Voters = 2, []*pb.Receipt_Voter{{Id: 0, Step: lastWeightIn}, {Id: 1, Step: lastWeightIn}}
		if s.Seats[2].IsRefused = true; s.IsMostlyRefused() != want || (s.Shortfall() != nil) != want {
			t.Errorf("after weights in step %d, it is mostly refused: %v, and gets %v", lastWeightIn, s.IsMostlyRefused(), s.Shortfall())
		}
	}
}

func TestAQuorumCountsPersons(t *testing.T) {
	for name, c := range map[string]struct {
		persons []uint64
		members int
		commits bool
	}{
		"one person's five, without two others": {[]uint64{7, 7, 7, 7, 7, 8, 0}, 5, false},
		"two others, without those five":        {[]uint64{8, 0, 7, 7, 7, 7, 7}, 2, true},
		"most of one person's, without another": {[]uint64{7, 7, 7, 8}, 2, true},
		"few of the only person's":              {[]uint64{7, 7, 7}, 1, false},
	} {
		s := withWeights(slices.Repeat([]float64{1}, len(c.persons))...)
		for i, person := range c.persons {
			s.Seats[i].Person = person
		}
		next := after(s, s)
		s.NoteVoters(next.Last)
		if err := keeping(c.members, pb.Drop_REASON_SILENT, next).Shortfall(); (err == nil) != c.commits {
			t.Errorf("%s: %v", name, err)
		}
	}
}

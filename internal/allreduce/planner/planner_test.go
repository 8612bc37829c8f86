package planner

import (
	"maps"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
)

const (
	chunks = 480
	// These links need 40 s and 0.4 s for a vector.
	slow, fast = 0.025, 2.5
	// These are a peer's chances of dying in a second, at 1% a minute and at 40%.
	calm, stormy = 0.01 / 60, 0.4 / 60
)

// situationOf has a member that may own for each rate, which is in vectors a second, both ways.
func situationOf(hazard float64, rates ...float64) Situation {
	s := Situation{Round: forecast.Round{Chunks: chunks, ChunkBytes: 1.0 / chunks, Notice: 3}, MostOwners: 64, LastCall: 110, Deadline: 110}
	s.Paths = map[forecast.Path]int{}
	for _, rate := range rates {
		s.Peers = append(s.Peers, forecast.Peer{Sends: true, Receives: true, Hazard: hazard})
		s.Rates, s.Owning = append(s.Rates, rate, rate), append(s.Owning, Takes)
	}
	return s
}

func repeat(rate float64, times int) []float64 { return slices.Repeat([]float64{rate}, times) }

// begun has the peers follow the first plan, until some share of every flow is left.
func begun(s Situation, left float64) Situation {
	plan := s.Cut()
	s.Begun, s.Layout, s.Flows = true, plan.Layout, s.Route(plan.Layout)
	for i := range s.Flows {
		s.Flows[i].Parts.Left *= left
		s.Flows[i].Replies.Left *= left
	}
	for i := range s.Peers {
		s.Peers[i].Copied = plan.Copied[i] || plan.CopiesAll
	}
	return s
}

func (s *Situation) sever(a, b int) {
	s.Paths[forecast.Path{From: a, To: b}], s.Paths[forecast.Path{From: b, To: a}] = len(s.Rates), len(s.Rates)+1
	s.Rates = append(s.Rates, 0, 0)
}

// shares is by owner, in chunks.
func shares(layout forecast.Layout) map[int]int {
	owned := map[int]int{}
	for _, piece := range layout {
		owned[piece.Owner] += piece.Chunks()
	}
	return owned
}

func owners(layout forecast.Layout) []int { return slices.Sorted(maps.Keys(shares(layout))) }

func TestSlackGoesToTheStrongOwners(t *testing.T) {
	for name, c := range map[string]struct {
		rates  []float64
		owners []int
	}{
		"equal links have none": {repeat(slow, 4), []int{0, 1, 2, 3}},
		"a sliver is not owned": {[]float64{fast, fast, 1.5 * slow, slow}, []int{0, 1}},
	} {
		if got := owners(situationOf(calm, c.rates...).Cut().Layout); !slices.Equal(got, c.owners) {
			t.Errorf("%s: the owners are %v", name, got)
		}
	}
}

func TestALargeStageHasAsFewOwnersAsWillDo(t *testing.T) {
	for want, rates := range map[int][]float64{
		4:  slices.Concat(repeat(fast, 20), repeat(slow, 20)),
		16: slices.Concat(repeat(4*slow, 20), repeat(slow, 20)),
		40: repeat(slow, 40),
	} {
		s := situationOf(calm, rates...)
		s.Large = true
		if got := owners(s.Cut().Layout); len(got) != want {
			t.Errorf("there are %d owners, not %d", len(got), want)
		}
	}
}

func TestALargeStageTakesNoMoreOwnersOnAGuess(t *testing.T) {
	s := situationOf(calm, repeat(slow, 40)...)
	s.Large, s.Guessed = true, slices.Repeat([]bool{true}, len(s.Rates))
	if got := owners(s.Cut().Layout); len(got) != 4 {
		t.Errorf("there are %d owners", len(got))
	}
}

func TestAPeerThatFetchesAMissedResultOwnsNothingUnlessItIsNeeded(t *testing.T) {
	for name, c := range map[string]struct {
		fasterBy float64
		owns     bool
	}{"one like the others": {1, false}, "the one fast link": {100, true}} {
		s := situationOf(calm, append([]float64{c.fasterBy * slow}, repeat(slow, 7)...)...)
		s.Busy = []float64{0, 1 / (c.fasterBy * slow)}
		if share := shares(s.Cut().Layout)[0]; (share > 0) != c.owns {
			t.Errorf("%s gets %d chunks", name, share)
		}
	}
}

func TestTheRiskDecidesWhatIsMirrored(t *testing.T) {
	roomy := slices.Concat(repeat(fast, 6), repeat(slow, 10), repeat(4*slow, 40))
	for name, c := range map[string]struct {
		hazard       float64
		rates        []float64
		mirrors, all bool
	}{
		"where nobody dies, nothing":            {0, roomy, false, false},
		"in a calm stage, not everybody":        {calm, roomy, true, false},
		"in a storm, everybody":                 {stormy, roomy, true, true},
		"in a calm stage with no room, nothing": {calm, repeat(fast, 16), false, false},
	} {
		if plan := situationOf(c.hazard, c.rates...).Cut(); hasMirror(plan.Layout) != c.mirrors || plan.CopiesAll != c.all {
			t.Errorf("%s: mirrors: %v, of everybody: %v", name, hasMirror(plan.Layout), plan.CopiesAll)
		}
	}
}

func TestAGroupWithoutAStrongOwnerUsesAnothers(t *testing.T) {
	s := situationOf(calm, slices.Concat(repeat(fast, 2), repeat(slow, 30))...)
	for i := 16; i < len(s.Peers); i++ {
		s.Peers[i].Group = 1
	}
	if plan := s.Cut(); plan.End > 1.01/slow {
		t.Errorf("the round takes %v s under %v", plan.End, shares(plan.Layout))
	}
}

func TestADeadOwnersPiecesGoToTheirMirrors(t *testing.T) {
	s := begun(situationOf(stormy, slices.Concat(repeat(fast, 4), repeat(slow, 12))...), 0.25)
	before := s.Keep()
	if after := s.Losing(0).Mend(); shares(after.Layout)[0] > 0 || after.Uploaded > 1.001*before.Uploaded {
		t.Errorf("the uploads took %v s more, and take %v under %v", before.Uploaded, after.Uploaded, shares(after.Layout))
	}
}

func TestAnOwnerIsLightenedOnlyIfItsLinkIsKnownToBeSlow(t *testing.T) {
	for _, guessed := range []bool{false, true} {
		s := begun(situationOf(0, repeat(fast/10, 16)...), 0.9)
		s.Owning[1], s.Rates[forecast.Downlink(0)], s.Guessed = Takes, fast/40, []bool{false, guessed}
		if moved := shares(s.Revise().Layout)[0] < shares(s.Layout)[0]; moved == guessed {
			t.Errorf("guessed: %v, and yet moved: %v", guessed, moved)
		}
	}
}

func TestOfTwoEquallySlowOwnersNeitherGetsAllTheWork(t *testing.T) {
	s := situationOf(0, repeat(slow, 12)...)
	for i := 2; i < len(s.Peers); i++ {
		s.Owning[i] = Cannot
	}
	s = begun(s, 0.5)
	if plan := s.Revise(); !slices.Equal(plan.Layout, s.Layout) {
		t.Errorf("the shares become %v", shares(plan.Layout))
	}
}

func TestACutMemberIsKeptUnlessMuchOfTheVectorWouldChangeHands(t *testing.T) {
	const firstUnreached, lastUnreached = 2, 6
	for name, c := range map[string]struct {
		suspects []int
		fasterBy float64 // the unreached
		kept     bool
	}{
		"cut from many weak peers": {[]int{0}, 1, true}, "two are": {[]int{0, 1}, 1, true},
		"cut from the owners": {[]int{0}, 100, false}, "two are, and must not shield each other": {[]int{0, 1}, 100, false},
	} {
		s := situationOf(0, slices.Concat(repeat(slow, firstUnreached), repeat(c.fasterBy*slow, 5), repeat(slow, 4), repeat(20*slow, 1))...)
		for i := range s.Peers {
			s.Rates[forecast.Downlink(i)] *= 10
		}
		s = begun(s, 0.3)
		s.Retrying = true // so no result is there to spare its parts the journey
		for _, suspect := range c.suspects {
			for other := firstUnreached; other <= lastUnreached; other++ {
				s.sever(suspect, other)
			}
		}
		if severed := s.Severs(); (len(severed) == 0) != c.kept {
			t.Errorf("%s: %v are severed", name, severed)
		}
	}
}

func TestALateComerIsLetInIfItHasAClaimOrCostsLittle(t *testing.T) {
	const comer = 3
	for name, c := range map[string]struct {
		rate, due      float64
		claim, entered bool
	}{
		"a fast one costs nothing":             {fast, 60, false, true},
		"a slow one would double the wait":     {slow, 60, false, false},
		"but not if it has a claim":            {slow, 60, true, true},
		"unless its parts would come too late": {slow, 30, true, false},
	} {
		s := situationOf(0, fast, fast, slow, c.rate)
		s.Rates[forecast.Downlink(2)], s.Rates[forecast.Downlink(comer)] = fast, fast
		s.Peers[comer], s.Owning[comer] = forecast.Peer{}, Cannot
		if entered := begun(s, 0.5).Admits(comer, true, Cannot, c.due, c.claim); entered != c.entered {
			t.Errorf("%s: admitted: %v", name, entered)
		}
	}
}

func TestRepairRunsAheadOfTheVerdictOnlyWhereThatSavesTime(t *testing.T) {
	for name, c := range map[string]struct {
		left, dead float64
		presumed   bool
	}{
		"early in the round":              {0.9, 0.9, false},
		"near its end":                    {0.05, 0.9, true},
		"where silence is mostly a stall": {0.05, 0.1, false},
	} {
		s := situationOf(0, fast, fast, slow, slow)
		s.Rates[forecast.Downlink(2)], s.Rates[forecast.Downlink(3)] = 5*slow, 5*slow
		if presumed := begun(s, c.left).Presumes(3, c.dead, 1.75); presumed != c.presumed {
			t.Errorf("%s: presumed: %v", name, presumed)
		}
	}
}

func TestPartsAreSentAgainAheadOfTheVerdictOnceTheUplinksIdle(t *testing.T) {
	for left, want := range map[float64]bool{0.9: false, 0.01: true} {
		s := situationOf(0, fast, fast, slow, slow)
		s.Rates[forecast.Downlink(2)], s.Rates[forecast.Downlink(3)] = fast, fast
		s = begun(s, left)
		for i := range s.Flows {
			s.Flows[i].Replies.Left = s.Flows[i].Replies.All // so that no result can stand in for parts
		}
		if presumed := s.Presumes(0, 0.95, 1.75); presumed != want {
			t.Errorf("with %v of the parts left, presumed: %v", left, presumed)
		}
	}
}

func TestEveryPlanCoversTheVectorWithOwnersThatCanOwn(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rates := rapid.SliceOfN(rapid.Float64Range(slow, fast), 1, 12).Draw(t, "rates")
		s, anyPeer := situationOf(stormy, rates...), rapid.IntRange(0, len(rates)-1)
		for i := range s.Peers {
			s.Peers[i].Group, s.Peers[i].Sends = rapid.IntRange(0, 2).Draw(t, "group"), rapid.Bool().Draw(t, "sends")
		}
		s = begun(s, rapid.Float64Range(0, 1).Draw(t, "left"))
		s.Rates[forecast.Uplink(anyPeer.Draw(t, "slowed"))] /= 20
		if a, b := anyPeer.Draw(t, "cut"), anyPeer.Draw(t, "from"); a != b {
			s.sever(a, b)
		}
		s = s.Losing(rapid.SliceOfN(anyPeer, 0, 3).Draw(t, "dead")...)
		plan := s.Revise()
		if (plan.Layout == nil) == slices.Contains(s.Owning, Takes) || math.IsNaN(plan.Cost) {
			t.Fatalf("the plan is %v, and costs %v", plan.Layout, plan.Cost)
		}
		for group, members := range s.Groups() {
			var cut []allreduce.Slice
			for _, piece := range plan.Layout {
				if s.Owning[piece.Owner] == Cannot || piece.Mirror == piece.Owner || piece.Chunks() <= 0 {
					t.Fatalf("%v is in %v", piece, plan.Layout)
				}
				if piece.Group == group {
					cut = append(cut, piece.Slice)
				}
			}
			if plan.Layout != nil && allreduce.Covers(cut, chunks) != (len(members) > 0) {
				t.Fatalf("group %d has %v", group, cut)
			}
		}
	})
}

func TestOfTwoThatAreCutTheOnlyOwnerStays(t *testing.T) {
	s := situationOf(0, slow, fast, fast)
	s.Owning[1], s.Owning[2] = Cannot, Cannot
	s = begun(s, 0.5)
	s.sever(0, 1)
	if severed := s.Severs(); !slices.Equal(severed, []int{1}) {
		t.Errorf("%v are severed", severed)
	}
}

func TestEqualSlicesAreGivenUpIfTheyWouldMissTheDeadline(t *testing.T) {
	s := situationOf(calm, fast, fast, slow, slow)
	s.Equal = true
	s = begun(s, 1)
	end := s.Keep().End
	for deadline, kept := range map[float64]bool{1.1 * end: true, 0.9 * end: false} {
		if s.Deadline, s.LastCall = deadline, 1.4*deadline; slices.Equal(s.Revise().Layout, s.Layout) != kept {
			t.Errorf("they take %.0f s, and with a deadline of %.0f they should be kept: %v", end, deadline, kept)
		}
	}
}

func TestSlicesDoNotMoveForAPeerThatIsCutFromMostOwners(t *testing.T) {
	const peer = 8
	s := situationOf(calm, repeat(fast, peer+1)...)
	for i := 4; i <= peer; i++ {
		s.Owning[i] = Cannot
	}
	s = begun(s, 0.5)
	for i := range 4 {
		s.sever(i, peer)
		s.Owning[4+i] = Takes
	}
	if severed := s.Severs(); !slices.Equal(severed, []int{peer}) {
		t.Errorf("it severs %v", severed)
	}
}

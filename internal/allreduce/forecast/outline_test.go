package forecast

import (
	"math"
	"testing"
)

func roughly(t *testing.T, what string, got, want float64) {
	t.Helper()
	if !(math.Abs(got/want-1) < 1e-3) {
		t.Errorf("%s is %v, not %v", what, got, want)
	}
}

func TestAStageWithoutOwnersIsHelpedByTheRuns(t *testing.T) {
	pool := roundOf(4, 1, 1, 1, 1, 1).Pool([]bool{true, false, false, false, false, false}, 2)
	own, ownerless := pool.Outline([][]int{{0, 1, 2}}, 0), pool.Outline([][]int{{3, 4, 5}}, 0)
	roughly(t, "the stage with the owner", own.Alone, 1)
	if roughly(t, "the other's floor", ownerless.Floor, 1); !math.IsInf(ownerless.Alone, 1) || ownerless.Helped < 1 || ownerless.Helped > 5.0/4 {
		t.Errorf("the other is %+v, though the owner sends five results in 1.25 s", ownerless)
	}
}

func TestAnOutlineCountsEachMembersBits(t *testing.T) {
	r := roundOf(100, 1, 0.25)
	r.Peers[1].PartBytes, r.Peers[2].PartBytes, r.ChunkBytes = r.ChunkBytes, r.ChunkBytes/8, r.ChunkBytes/4
	r.Rates[Downlink(2)] = 1
	roughly(t, "the round", r.Pool([]bool{true, false, false}, 1).Outline([][]int{{0, 1, 2}}, 0).Alone, 1)
}

func TestSlackAndASecondOwnerLowerAStepsRisk(t *testing.T) {
	risk := func(owns []bool, slack float64) float64 {
		r := roundOf(1, 1, 0.1, 0.1, 0.1, 0.1).Change([]int{0, 1, 2, 3, 4, 5}, func(p *Peer) { p.Hazard = 1e-3 })
		for i := range r.Peers {
			r.Rates[Downlink(i)] = 1
		}
		outline := r.Pool(owns, 1).Outline([][]int{{0, 1, 2, 3, 4, 5}}, 0)
		return Risk([]Turn{{Outline: &outline, Takes: outline.Alone, Slack: slack}})
	}
	one, two := []bool{true, false, false, false, false, false}, []bool{true, true, false, false, false, false}
	if !(risk(one, 0) > risk(two, 0) && risk(two, 0) > risk(two, 3) && risk(two, 20) == 0) {
		t.Errorf("one owner risks %v, two %v, and with slack %v and %v", risk(one, 0), risk(two, 0), risk(two, 3), risk(two, 20))
	}
}

package recipe_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint/recipe"
	"github.com/commonweal/swarmweave/internal/pb"
)

func TestMostOfAStagesMembersFixPublishedCodesSettings(t *testing.T) {
	type word struct {
		id     uint64
		rate   string
		minute int
	}
	const ownScript, stranger, revokedLater = 3, 4, 6
	for name, c := range map[string]struct {
		words []word
		fixed string
	}{
		"one key, however often":       {[]word{{1, "a", 0}, {1, "a", 1}, {1, "a", 29}}, ""},
		"two of three":                 {[]word{{1, "a", 0}, {2, "a", 0}, {1, "b", 0}, {2, "b", 0}}, "a"},
		"strangers":                    {[]word{{1, "a", 0}, {stranger, "a", 0}, {stranger + 1, "a", 0}}, ""},
		"a word that is mended":        {[]word{{1, "a", 0}, {2, "b", 0}, {1, "b", 0}}, "b"},
		"an own script seconds":        {[]word{{1, "a", 0}, {ownScript, "b", 0}, {2, "b", 0}}, "b"},
		"an own script fixes nothing":  {[]word{{ownScript, "a", 0}, {ownScript, "a", 30}}, ""},
		"the rest are gone":            {[]word{{1, "a", 0}, {ownScript, "b", 0}, {1, "a", 30}}, "a"},
		"a tie":                        {[]word{{1, "a", 0}, {2, "b", 0}, {1, "a", 99}, {2, "b", 99}}, ""},
		"a tie that a newcomer ends":   {[]word{{1, "a", 0}, {2, "b", 0}, {stranger, "b", 30}}, "b"},
		"a tie that a revocation ends": {[]word{{revokedLater, "a", 0}, {2, "b", 0}, {2, "b", 30}}, "b"},
	} {
		kept := &pb.Recipe{}
		for _, w := range c.words {
			poll := recipe.Poll{
				Now: time.Unix(1e9+60*int64(w.minute), 0), ID: w.id, RunsCode: w.id != ownScript, Members: []uint64{1, 2, ownScript},
				IsRevoked: func(id uint64) bool { return id == revokedLater && w.minute > 0 },
			}
			stage := &pb.Recipe_Stage{Settings: map[string]string{"rate": w.rate}}
			if kept = poll.Vote(kept, stage); poll.Vote(kept, stage) != kept {
				t.Errorf("%s: asking again takes a write", name)
			}
		}
		if fixed := recipe.Of(kept, 0).GetSettings()["rate"]; fixed != c.fixed {
			t.Errorf("%s: the rate is %q", name, fixed)
		}
	}
}

func TestTheKeyThatCompletesAMajorityAddsNoSettingOfItsOwn(t *testing.T) {
	poll := recipe.Poll{ID: 1, RunsCode: true, Members: []uint64{1, 2, 3}, IsRevoked: func(uint64) bool { return false }, Now: time.Unix(1e9, 0)}
	kept := poll.Vote(&pb.Recipe{}, &pb.Recipe_Stage{Settings: map[string]string{"rate": "a"}})
	poll.ID = 2
	kept = poll.Vote(kept, &pb.Recipe_Stage{Settings: map[string]string{"rate": "a", "more": "b"}, Implied: []string{"more"}})
	if fixed := recipe.Of(kept, 0); fixed != nil {
		t.Errorf("it has fixed %v", fixed.Settings)
	}
}

func TestThePollsMembersAreFoundBehindAnyNumberOfAborts(t *testing.T) {
	reads := 0
	members, _, err := recipe.MembersBefore(1000, func(step uint64) (*pb.Receipt, error) {
		if reads++; step > 5 {
			return &pb.Receipt{Step: step, Aborted: "every peer was dropped", AbortsBefore: step - 6}, nil
		}
		return &pb.Receipt{Step: step, Members: []*pb.Receipt_Member{{Id: step}}}, nil
	})
	if err != nil || len(members) != 1 || members[0] != 5 || reads != 2 {
		t.Errorf("after %d reads, they are %v (%v)", reads, members, err)
	}
}

func TestMostOfTheSeatsDecideIfNoMemberIsLeft(t *testing.T) {
	const revoked = 9
	plan := &pb.Plan{Stages: []*pb.Plan_Stage{{Groups: []*pb.Plan_Group{{Peers: []uint64{1, 2, 3}}}}}}
	kept := &pb.Recipe{}
	for id := uint64(1); id <= 2; id++ {
		poll := recipe.Poll{
			Now: time.Unix(1, 0), ID: id, RunsCode: true, Members: []uint64{revoked}, Plan: plan,
			IsRevoked: func(id uint64) bool { return id == revoked },
		}
		kept = poll.Vote(kept, &pb.Recipe_Stage{Settings: map[string]string{"lr": "1"}})
		if isFixed := recipe.Of(kept, 0) != nil; isFixed != (id == 2) {
			t.Errorf("after %d of 3 votes, the settings are fixed: %v", id, isFixed)
		}
	}
}

// isFixedWithin has some of a stage's two members ask for the same settings once a minute. Only they still have seats.
func isFixedWithin(t *testing.T, minutes int64, runsCode bool, seated ...uint64) bool {
	plan := &pb.Plan{Stages: []*pb.Plan_Stage{{Groups: []*pb.Plan_Group{{Peers: seated}}}}}
	poll := recipe.Poll{RunsCode: runsCode, IsFresh: true, Members: []uint64{1, 2}, Plan: plan, IsRevoked: func(uint64) bool { return false }}
	kept := &pb.Recipe{}
	for minute := range minutes {
		poll.Now = time.Unix(1e9+60*minute, 0)
		for _, poll.ID = range seated {
			kept = poll.Vote(kept, &pb.Recipe_Stage{Settings: map[string]string{"rate": "a"}})
		}
	}
	fixed := recipe.Of(kept, 0)
	if fixed != nil && fixed.Settings["rate"] != "a" || fixed == nil && len(kept.Votes) != len(seated) {
		t.Fatalf("their votes have become %v", kept)
	}
	return fixed != nil
}

func TestAPollDoesNotWaitForAMemberThatHasLeft(t *testing.T) {
	if !isFixedWithin(t, 1, true, 1, 2) {
		t.Fatal("not even both members fix the settings")
	}
	if !isFixedWithin(t, 29, true, 1) {
		t.Error("it waits for the other")
	}
}

func TestAPollEndsThoughAllMembersRunTheirOwnScripts(t *testing.T) {
	if !isFixedWithin(t, 1, false, 1, 2) {
		t.Error("they wait")
	}
}

func TestOwnScriptsOverruleNeitherTheCodeNorAMemberThatMayYetStartIt(t *testing.T) {
	const runsCode, wasRunning = 3, 4
	for name, c := range map[string]struct {
		members, voters []uint64
		minutes         int64
		isFixed         bool
	}{
		"a member is silent":     {[]uint64{1, 2, runsCode}, []uint64{1, 2}, 29, false},
		"it stays silent":        {[]uint64{1, 2, runsCode}, []uint64{1, 2}, 31, true},
		"a newcomer has code":    {[]uint64{1, 2}, []uint64{runsCode, 1, 2}, 29, false},
		"the old script runs on": {[]uint64{wasRunning}, []uint64{wasRunning}, 31, false},
	} {
		kept := &pb.Recipe{}
		for minute := range c.minutes {
			for _, id := range c.voters {
				poll := recipe.Poll{
					Now: time.Unix(1e9+60*minute, 0), ID: id, RunsCode: id == runsCode, IsFresh: id != wasRunning, Members: c.members,
					IsRevoked: func(uint64) bool { return false },
				}
				kept = poll.Vote(kept, &pb.Recipe_Stage{Settings: map[string]string{"new": fmt.Sprint(poll.RunsCode)}})
			}
		}
		if isFixed := recipe.Of(kept, 0) != nil; isFixed != c.isFixed {
			t.Errorf("if %s, the settings are fixed: %v", name, isFixed)
		}
	}
}

func TestAMemberThatHasLostItsSeatIsNotWaitedFor(t *testing.T) {
	for _, seated := range [][]uint64{{1, 2}, {1}} {
		poll := recipe.Poll{
			Now: time.Unix(1, 0), ID: 1, RunsCode: true, Members: []uint64{1, 2}, IsRevoked: func(uint64) bool { return false },
			Plan: &pb.Plan{Stages: []*pb.Plan_Stage{{Groups: []*pb.Plan_Group{{Peers: seated}}}}},
		}
		kept := poll.Vote(&pb.Recipe{}, &pb.Recipe_Stage{Settings: map[string]string{"lr": "1"}})
		if isFixed := recipe.Of(kept, 0) != nil; isFixed != (len(seated) == 1) {
			t.Errorf("with %v seated, the settings are fixed: %v", seated, isFixed)
		}
	}
}

func TestOwnScriptsNeedMostOfThoseWhoTrainedWhoeverIsSeated(t *testing.T) {
	const runsCode, stranger = 3, 9
	for name, c := range map[string]struct {
		seated, voters []uint64
		isFixed        bool
	}{
		"only a stranger is there":     {[]uint64{stranger}, []uint64{stranger}, false},
		"one member of three is there": {[]uint64{1}, []uint64{1}, false},
		"a leaver has run the same":    {[]uint64{1, 2}, []uint64{runsCode, 1, 2}, true},
	} {
		kept, plan := &pb.Recipe{}, &pb.Plan{Stages: []*pb.Plan_Stage{{Groups: []*pb.Plan_Group{{Peers: c.seated}}}}}
		for hour, voters := range [][]uint64{c.voters, c.seated} {
			for _, id := range voters {
				poll := recipe.Poll{
					Now: time.Unix(1e9+3600*int64(hour), 0), ID: id, RunsCode: id == runsCode, IsFresh: true, Members: []uint64{1, 2, runsCode}, Plan: plan,
					IsRevoked: func(uint64) bool { return false },
				}
				kept = poll.Vote(kept, &pb.Recipe_Stage{Settings: map[string]string{"rate": "a"}})
			}
		}
		if isFixed := recipe.Of(kept, 0) != nil; isFixed != c.isFixed {
			t.Errorf("if %s, the settings are fixed: %v", name, isFixed)
		}
	}
}

func TestOnePersonsKeysFixNoSettings(t *testing.T) {
	kept, persons := &pb.Recipe{}, map[uint64]uint64{1: 7, 2: 7, 3: 7}
	for i, rate := range []string{"theirs", "theirs", "theirs", "right", "right"} {
		id := uint64(i + 1)
		poll := recipe.Poll{ID: id, Person: persons[id], RunsCode: true, Members: []uint64{1, 2, 3, 4, 5}, Persons: persons, IsRevoked: func(uint64) bool { return false }}
		kept = poll.Vote(kept, &pb.Recipe_Stage{Settings: map[string]string{"rate": rate}})
	}
	if fixed := recipe.Of(kept, 0).GetSettings()["rate"]; fixed != "right" {
		t.Errorf("the rate is %q", fixed)
	}
}

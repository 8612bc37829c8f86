package member_test

import (
	"math"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit/garble"
	"github.com/commonweal/swarmweave/internal/vector"
)

func TestAResultOutlivesAMoveToAStageThatIsAhead(t *testing.T) {
	s := newGarbledStage(t, &garble.Dice{})
	for s.exchange() {
		continue
	}
	m := s.members[0]
	s.decide(m)
	for _, next := range []struct {
		step uint64
		kept bool
	}{{step: 10, kept: true}, {step: 11, kept: false}} {
		s.schedule.Step = next.step
		s.announce()
		if o := m.Outcome(1); (o != nil && o.Result() != nil) != next.kept {
			t.Errorf("in step %d: want the result of step 1 kept: %v", next.step, next.kept)
		}
	}
}

func TestAResultThatATrainerIsGivenOutlivesABurstOfSchedules(t *testing.T) {
	s := newGarbledStage(t, &garble.Dice{})
	for s.exchange() {
		continue
	}
	m := s.members[0]
	s.decide(m)
	m.Lend(s.now, m.Outcome(1).Result())
	for s.schedule.Step = 2; s.schedule.Step <= 6; s.schedule.Step++ {
		s.announce()
	}
	if o := m.Outcome(1); o == nil || o.Result() == nil {
		t.Fatal("it is deleted before the trainer can open it")
	}
	m.Tick(s.now.Add(time.Minute))
	if s.announce(); m.Outcome(1) != nil {
		t.Error("it stays for a trainer that has gone")
	}
}

// isKeptUntil reports whether a keeper has the first result in a later step. One member has not confirmed it, and then
// something may befall the keeper.
func isKeptUntil(t *testing.T, step uint64, budgetBytes int64, since ...func(*member.Member)) bool {
	s := newGarbledStage(t, &garble.Dice{})
	for s.exchange() {
		continue
	}
	keeper := s.members[0]
	keeper.KeepWithin(budgetBytes)
	keeper.Holding().EndSync(true)
	s.lacksOne = true
	s.decide(keeper)
	for _, befall := range since {
		befall(keeper)
	}
	for s.schedule.Step = 2; s.schedule.Step <= step; s.schedule.Step++ {
		s.announce()
	}
	return keeper.Outcome(1) != nil && keeper.Outcome(1).Result() != nil
}

func TestAResultIsKeptForAMemberThatIsAwayForLong(t *testing.T) {
	if !isKeptUntil(t, 110, 1<<30) || !isKeptUntil(t, 1000, 1<<30) {
		t.Error("a member that comes back after 110 or 1,000 steps can never get its bytes")
	}
	if isKeptUntil(t, 110, 1<<30, (*member.Member).ForgetOwed) {
		t.Error("it is kept on a disk that is short of room")
	}
	if isKeptUntil(t, 110, 1<<30, func(m *member.Member) { m.Decide(&pb.Receipt{Step: 2, Members: []*pb.Receipt_Member{{Id: 4}}}) }) {
		t.Error("it is kept for a member that has gone on")
	}
	if isKeptUntil(t, 110, 100) {
		t.Error("it is kept beyond the budget")
	}
	if !isKeptUntil(t, 1100, 1<<30, laterDeaths(7)) {
		t.Error("it is given up for its age")
	}
}

func TestResultsAreKeptFromTheFirstThatAMembersTrainerHasNotAskedFor(t *testing.T) {
	for _, isBack := range []bool{false, true} {
		isKept := isKeptUntil(t, 110, 1<<30, func(m *member.Member) {
			for step := range uint64(50) {
				m.Decide(&pb.Receipt{Step: 2 + step, Members: []*pb.Receipt_Member{{Id: 4, Unasked: !isBack || step < 49}}})
			}
		})
		if isKept == isBack {
			t.Errorf("its trainer is back: %v, and the first result is kept: %v", isBack, isKept)
		}
	}
}

// laterDeaths has one more member lack the result in each of the next steps.
func laterDeaths(steps uint64) func(*member.Member) {
	return func(m *member.Member) {
		for i := range steps {
			m.Decide(&pb.Receipt{Step: 2 + i, Members: []*pb.Receipt_Member{{Id: 100 + i, Unconfirmed: true}}})
		}
	}
}

func TestADiskThatIsShortOfRoomGivesUpOnlyOldResultsThatASafeStateContains(t *testing.T) {
	const noState = math.MaxUint64
	for name, c := range map[string]struct {
		step, safeStep, freeBytes uint64
		isKept                    bool
	}{
		"a state contains it": {10, 5, 0, false},
		"there is room":       {10, 5, 1 << 30, true},
		"no state is safe":    {10, 0, 0, true},
		"the run has none":    {10, noState, 0, true},
		"it is recent":        {3, 2, 0, true},
	} {
		var keeper *member.Member
		isKeptUntil(t, c.step, 1<<30, func(m *member.Member) { keeper = m })
		keeper.KeepAfter(c.safeStep)
		if keeper.MakeRoom(c.freeBytes); (keeper.Outcome(1).Result() != nil) != c.isKept {
			t.Errorf("%s, and it is kept: %v", name, !c.isKept)
		}
	}
}

func TestOldResultsLeaveRoomForTheNextState(t *testing.T) {
	for name, c := range map[string]struct {
		stateVectors, freeVectors int
		isClaim, isKept           bool
	}{
		"there is room for the round, but not for two states":  {stateVectors: 1, freeVectors: 17},
		"there is room for both":                               {stateVectors: 1, freeVectors: 18, isKept: true},
		"the size is only a claim":                             {stateVectors: 1, freeVectors: 17, isClaim: true, isKept: true},
		"it is too light to make room for a state":             {stateVectors: 100, freeVectors: 17, isKept: true},
		"it is light, but the round lacks room":                {stateVectors: 100, freeVectors: 15},
		"it is light, but is just what a state lacks room for": {stateVectors: 100, freeVectors: 99},
		"it is light, and a state would only just fit":         {stateVectors: 100, freeVectors: 100},
		"it is light, and a state and a round fit":             {stateVectors: 100, freeVectors: 116, isKept: true},
		"it is light, and a huge state would only just fit":    {stateVectors: 100000, freeVectors: 100000},
	} {
		var keeper *member.Member
		isKeptUntil(t, 10, 1<<30, func(m *member.Member) { keeper = m })
		keeper.KeepAfter(5)
		layout := vector.Layout{Values: int(keeper.Outcome(1).Receipt.Values), ChunkValues: 8}
		freeBytes := uint64(c.freeVectors) * uint64(layout.Bytes())
		layout.Values *= c.stateVectors
		var have vector.Set
		if !c.isClaim {
			have.AddRange(0, layout.Chunks())
		}
		keeper.AddCopy(5, vector.Digest{}, smallFile{}, layout, vector.NewFingerprint(layout), have)
		if keeper.MakeRoom(freeBytes); (keeper.Outcome(1).Result() != nil) != c.isKept {
			t.Errorf("%s, and it is kept: %v", name, !c.isKept)
		}
	}
}

func TestOldResultsDoNotFillASmallDiskInARunWithoutAState(t *testing.T) {
	var keeper *member.Member
	isKeptUntil(t, 60, 1<<30, func(m *member.Member) {
		keeper = m
		m.Decide(&pb.Receipt{Step: 2, Members: []*pb.Receipt_Member{{Id: 4}}}) // so it is owed to nobody
	})
	if keeper.MakeRoom(0); keeper.Outcome(1).Result() != nil {
		t.Error("a full disk keeps a result that is 59 steps old, and has no room for the next")
	}
}

func TestAFullDiskKeepsWhatADroppedTrainerWithoutAStateNeeds(t *testing.T) {
	var keeper *member.Member
	isKeptUntil(t, 60, 1<<30, func(m *member.Member) {
		keeper = m
		m.Decide(&pb.Receipt{Step: 2, Members: []*pb.Receipt_Member{{Id: 4}}, Dropped: []*pb.Drop{{Id: 5}}})
		m.Decide(&pb.Receipt{Step: 3, Members: []*pb.Receipt_Member{{Id: 4}}})
	})
	if keeper.MakeRoom(0); keeper.Outcome(1).Result() == nil {
		t.Error("it is gone")
	}
}

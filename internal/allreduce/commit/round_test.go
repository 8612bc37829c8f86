package commit_test

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/commit"
)

func TestACommitWaitsForThreeDisksAndEveryBriskDownload(t *testing.T) {
	replay(t, 4, `
		hand-in ABCD
		safe ABCD
		tick 10s => closes
		stored AB
		holds CD
		tick 11s
		stored C
		holds-nothing D
		tick 12s
		holds D
		tick 13s => commits ABCD`)
}

func TestNobodyIsWaitedForPastItsDueTime(t *testing.T) {
	replay(t, 5, `
		hand-in ABCD
		safe AB
		uploading CD
		extend D 5s
		tick 40s
		tick 40.1s => drops C (late), drops E (no hand-in), attempt 2
		admit C    => refuses C
		uploading D
		tick 45s
		tick 45.1s => drops D (late), attempt 3
		stored AB
		tick 46s   => closes, commits AB`)
}

func TestStragglersCannotKeepARoundOpenPastItsHardEnd(t *testing.T) {
	replay(t, 5, `
		hand-in ABCDE
		extend BCDE 10s
		extend CDE 1h
		uploading BCDE
		tick 51s   => drops B (late), attempt 2
		uploading DE
		tick 58.3s => drops D (late), drops E (late), attempt 3
		stored A
		tick 63.1s
		tick 63.2s => aborts`)
}

func TestDeathsCannotKeepARoundOpenPastItsHardEnd(t *testing.T) {
	replay(t, 6, `
		hand-in ABCDEF
		extend ABCDEF 1h
		uploading F
		gone F
		tick 39s   => drops F (lost), attempt 2
		uploading E
		gone E
		tick 55s   => drops E (lost), attempt 3
		uploading D
		gone D
		tick 63s   => drops D (lost), attempt 4
		tick 63.2s => aborts`)
}

func TestTheHardEndCommitsWithoutASlowDownload(t *testing.T) {
	replay(t, 4, `
		hand-in ABCD
		stored ABC
		tick 63.1s => closes
		tick 63.2s => commits ABCD`)
}

func TestTimeWithoutALeaderDoesNotCount(t *testing.T) {
	replay(t, 2, `
		hand-in A
		asleep 0s 30s
		tick 70s
		tick 70.1s => drops B (no hand-in), attempt 2`)
}

func TestAMemberWhosePartsArrivedStaysWhateverElseGoesWrong(t *testing.T) {
	replay(t, 6, `
		hand-in ABCDEF
		delivered ABCDEF
		gone D
		lagging E
		tick 50s
		drop DEF => refuses D, refuses E, refuses F
		stored ABC
		disk-full F
		tick 51s => closes, commits ABCDEF`)
}

func TestProposalsEndWithTheClose(t *testing.T) {
	replay(t, 4, `
		hand-in ABCD
		drop CD
		admit C
		tick 1s => attempt 2
		safe ABC
		tick 2s => closes
		admit D => refuses D
		uploading C
		tick 3s
		drop C  => refuses C`)
}

func TestOnlyALossOfBytesReopensTheMembership(t *testing.T) {
	replay(t, 4, `
		hand-in ABCD
		safe ABCD
		tick 1s => closes
		gone A
		tick 2s
		uploading A
		tick 3s => drops A (lost), attempt 2`)
}

func TestAMemberOfThreeWhoseDiskIsFullStaysInTheAverage(t *testing.T) {
	replay(t, 3, `
		hand-in ABC
		stored AB
		disk-full C
		tick 1s => closes, commits ABC`)
}

func TestMembersThatDisagreeReduceAgain(t *testing.T) {
	replay(t, 4, `
		hand-in ABCD
		stored ABC
		differs D
		tick 1s => closes, attempt 2
		stored ABCD
		tick 2s => closes, commits ABCD`)
}

// The search found this: parts and results can outrun the news of a hand-in, and D's death then undid the close.
func TestTheMembershipStaysOpenUntilEveryHandInIsKnown(t *testing.T) {
	replay(t, 4, `
		hand-in ABC
		holds AB
		tick 1s
		hand-in D
		holds AB
		tick 2s => closes`)
}

// And this: the second leader took A's parts for lost, only because those that held the result had yet to say so.
func TestASuccessorHearsTheHoldersBeforeItReopensTheMembership(t *testing.T) {
	replay(t, 4, `
		hand-in ABCD
		holds CD
		tick 1s => closes
		takeover
		gone A
		uploading A
		holds-nothing B
		tick 2s
		stored BCD
		tick 3s => commits ABCD`)
}

func TestASuccessorDropsWhatNobodyHolds(t *testing.T) {
	replay(t, 4, `
		hand-in ABCD
		safe ABCD
		tick 1s => closes
		takeover
		gone A
		uploading A
		holds-nothing BCD
		tick 2s => drops A (lost), attempt 2`)
}

func TestALeaderCannotHaveSleptWhileItLed(t *testing.T) {
	replay(t, 2, `
		hand-in A
		tick 30s
		asleep 0s 35s
		tick 45s
		tick 45.1s => drops B (no hand-in), attempt 2`)
}

func TestAFindingHoldsAfterTheCloseAndForGood(t *testing.T) {
	replay(t, 5, `
		hand-in ABCDE
		safe ABCDE
		tick 1s  => closes
		revoke D
		reject E
		admit DE => refuses D, refuses E
		tick 2s  => attempt 2
		stored ABC
		tick 3s  => closes, commits ABC`)
}

func TestWhatARevokedGuestHasReducedIsNotCommitted(t *testing.T) {
	replay(t, 3, `
		hand-in ABC
		stored ABC
		owner-revoked
		tick 1s => attempt 2`)
}

// The members may have gone back to the result of an earlier attempt, or hold one that an earlier leader had it reduce.
func TestAGuestThatNoLongerOwnsMayStillHaveReducedTheResult(t *testing.T) {
	r := commit.New(plan, step, deadline, make([]commit.Seat, 3))
	guest, member := r.Enlist(100, 0), 0
	announce := func(owner int) { r.Announce(origin, []allreduce.Slice{{Owner: owner, To: 1}}, nil) }
	r.Start(origin)
	announce(guest)
	r.Drop(origin, 2, origin.Add(time.Hour))
	announce(member)
	r.Admit(origin, 2)
	if announce(member); r.Attempt() != 3 {
		t.Fatalf("it is at attempt %d", r.Attempt())
	}

	successor := commit.New(plan, step, deadline, make([]commit.Seat, 3))
	successor.Resume(commit.Handover{Attempt: 1})
	successor.Start(origin)
	successor.Enlist(100, 0)
	for leader, r := range map[string]*commit.Round{"the first leader": r, "a successor": successor} {
		if r.Revoke(guest); !r.IsRetrying() {
			t.Errorf("%s keeps attempt %d", leader, r.Attempt())
		}
		r.Announce(origin, []allreduce.Slice{{Owner: member, To: 1}}, nil)
		if r.Revoke(guest); r.IsRetrying() {
			t.Errorf("%s retries twice", leader)
		}
	}
}

func TestTheOnlyHolderOfAResultIsNotBelievedOnceItsDigestHasChanged(t *testing.T) {
	replay(t, 2, `
		hand-in AB
		safe AB
		tick 1s => closes
		stored A
		tick 2s
		differs A
		differs A
		lagging B
		tick 3s => attempt 2`)
}

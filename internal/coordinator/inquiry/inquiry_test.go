package inquiry

import (
	"slices"
	"testing"
)

// Peer 9 disputes each attempt in which the spoiler owns, or every one if its own memory is bad.
func TestOnlyAMemberThatDisputesWhoeverOwnsIsAtFault(t *testing.T) {
	const disputer = 9
	able := []uint64{1, 2, 3, 4, 5}
	for _, spoiler := range append(able, disputer) {
		var court Court
		for attempt := 0; !court.IsAtFault(disputer); attempt++ {
			owners := without(able, court.Benched())
			if len(owners) == 0 || attempt > 4 {
				t.Fatalf("with the spoiler %d, attempt %d has the owners %v", spoiler, attempt, owners)
			}
			if spoiler != disputer && !slices.Contains(owners, spoiler) {
				break
			}
			court.Hear(Dispute{Step: 1, Repeated: attempt > 0, Disputers: []uint64{disputer}, Owners: owners, Able: able})
			court.LeaveOwner(able)
		}
		if court.IsAtFault(disputer) != (spoiler == disputer) {
			t.Errorf("with the spoiler %d, it ends as %+v", spoiler, court)
		}
		if court.EndStep(2, true, nil); court.IsOpen() || court.IsAtFault(disputer) {
			t.Errorf("after a sound step it is %+v", court)
		}
	}
}

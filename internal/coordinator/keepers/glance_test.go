package keepers

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestAnArchiveThatHasLeftIsShownOnlyWhileNoOtherCounts(t *testing.T) {
	a, now := NewArchives(1, nil), time.Unix(1e9, 0)
	for id := uint64(1); id <= 2; id++ {
		a.Hear(now, id, &pb.Report{Number: 1, Leaving: id == 1, Archive: &pb.ArchiveReport{}})
		if shown := a.Glance(now); len(shown) != 1 || shown[0].Id != id {
			t.Errorf("it shows %v", shown)
		}
	}
}

func TestARevokedArchiveIsNotShown(t *testing.T) {
	a, now := NewArchives(1, nil), time.Unix(1e9, 0)
	a.Hear(now, 1, &pb.Report{Number: 1, Archive: &pb.ArchiveReport{}})
	a.Revoke(1)
	if shown := a.Glance(now); shown != nil {
		t.Errorf("it shows %v, so the organiser is told to start it again", shown)
	}
}

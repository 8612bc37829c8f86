package checkpoint_test

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

func TestNoStepIsGivenUpOnTheWordOfADiskThatCannotBeRead(t *testing.T) {
	for _, failing := range []string{"none", "the peer's", "the archive's"} {
		stuck := func(unread bool) *pb.Standing {
			return &pb.Standing{Trainer: &pb.Position{Step: 7}, Stuck: true, Unread: unread}
		}
		var archives checkpoint.Archives
		var losses checkpoint.Losses
		now, last := time.Unix(1e9, 0), &pb.Receipt{Step: 8, Members: []*pb.Receipt_Member{{Id: 1}}}
		losses.Watch(now, checkpoint.Take(nil, []*pb.Receipt{{Step: 7}}), &archives, nil, time.Second) // it sees step 8 decided
		for number := range uint64(3) {
			now = now.Add(time.Minute)
			report := &pb.Report{Number: number + 1, Archive: &pb.ArchiveReport{Stages: []*pb.Standing{stuck(failing == "the archive's")}}}
			archives.Hear(now, 2, report, checkpoint.Census{}, 1)
			peers := append(archives.Peers(now), checkpoint.Peer{ID: 1, Standing: stuck(failing == "the peer's")})
			losses.Watch(now, checkpoint.Take(peers, []*pb.Receipt{last}), &archives, nil, time.Second)
			losses.Learn(last, nil)
			losses.Miss(&pb.Position{Step: 7}) // the earlier receipts are gone
		}
		if rollback, _ := losses.Rollback(last, nil); (rollback != nil) != (failing == "none") {
			t.Errorf("of the disks, %s fails, and the rollback is %v", failing, rollback)
		}
	}
}

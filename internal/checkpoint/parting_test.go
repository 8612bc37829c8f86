package checkpoint_test

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

func TestWithNoArchiveTheLastHolderStaysForANewcomerThatIsFetching(t *testing.T) {
	last := snapshot(0, 10, "last")
	for name, c := range map[string]struct {
		other *pb.Standing
		stays bool
	}{
		"is fetching":   {&pb.Standing{Fetching: last}, true},
		"has the state": {&pb.Standing{Saved: []*pb.Snapshot{last}}, false},
		"wants nothing": {&pb.Standing{}, false},
	} {
		var archives checkpoint.Archives
		now, leaver := time.Unix(1e9, 0), holder(1, last)
		leaver.Standing.Parting = true
		census := checkpoint.Take([]checkpoint.Peer{leaver, {ID: 2, Standing: c.other}}, []*pb.Receipt{{Step: 10}})
		if archives.Watch(now, census); *archives.Stay(now.Add(time.Minute), 1, census) != c.stays {
			t.Errorf("the other peer %s, and staying is %v", name, !c.stays)
		}
	}
}

func TestTheOrganiserIsShownWhoAloneHasTheLastSteps(t *testing.T) {
	for other, alone := range map[uint64]bool{4: true, 10: false} {
		var archives checkpoint.Archives
		now := time.Unix(1e9, 0)
		census := checkpoint.Take([]checkpoint.Peer{holder(1, snapshot(0, 10, "a")), holder(2, snapshot(0, other, "b"))}, []*pb.Receipt{{Step: 10}})
		archives.Watch(now, census)
		if shown := archives.Glance(now, census, &checkpoint.Losses{}).LastHolders; (len(shown) == 1 && shown[0].Id == 1) != alone {
			t.Errorf("another has step %d, and the last holders are %v", other, shown)
		}
	}
}

func TestALeaverStaysUntilTheArchiveHasWhatItCannotGetElsewhere(t *testing.T) {
	first, last := snapshot(0, 0, "first"), snapshot(0, 10, "last")
	for name, c := range map[string]struct {
		held    *pb.Snapshot
		archive *pb.Standing
		stays   bool
	}{
		"lacks the first weights": {first, &pb.Standing{First: first}, true},
		"has them":                {first, &pb.Standing{First: first, Saved: []*pb.Snapshot{first}, Trainer: &pb.Position{}}, false},
		"wants others":            {first, &pb.Standing{First: snapshot(0, 0, "others")}, false},
		"is given the way back":   {last, &pb.Standing{Saved: []*pb.Snapshot{last}, Mending: true}, true},
		"has all that it needs":   {last, &pb.Standing{Saved: []*pb.Snapshot{last}}, false},
	} {
		var archives checkpoint.Archives
		now, leaver := time.Unix(1e9, 0), trained(holder(1, c.held))
		leaver.Standing.Parting = true
		archives.Hear(now, 9, &pb.Report{Life: 1, Archive: &pb.ArchiveReport{Stages: []*pb.Standing{c.archive}}}, checkpoint.Census{}, resultBytes)
		census := checkpoint.Take(append(archives.Peers(now), leaver), []*pb.Receipt{{Step: c.held.Step}})
		if *archives.Stay(now, 1, census) != c.stays {
			t.Errorf("the archive %s, and staying is %v", name, !c.stays)
		}
	}
}

func TestALeaverWaitsUntilAnArchivesFailedWriteWouldBeOver(t *testing.T) {
	for after, stays := range map[time.Duration]bool{0: true, checkpoint.WriteErrorLasts: true, 2 * checkpoint.WriteErrorLasts: false} {
		var archives checkpoint.Archives
		now, leaver := time.Unix(1e9, 0), trained(holder(1, snapshot(0, 10, "last")))
		archives.Watch(now.Add(-time.Hour), checkpoint.Census{})
		leaver.Standing.Parting = true
		census := checkpoint.Take([]checkpoint.Peer{leaver}, []*pb.Receipt{{Step: 10}})
		archives.Watch(now, census)
		now = now.Add(after)
		archives.Hear(now, 9, &pb.Report{Life: 1, Archive: &pb.ArchiveReport{Trouble: &pb.DiskTrouble{WriteError: "full"}}}, census, resultBytes)
		if archives.Watch(now, census); *archives.Stay(now, 1, census) != stays {
			t.Errorf("it has parted for %v, and staying is %v", after, !stays)
		}
	}
}

package checkpoint_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

func TestWhenAStageRollsBack(t *testing.T) {
	const deadline, archivedStep, lastStep = time.Minute, 7, 10
	at := func(step uint64) *pb.Position { return &pb.Position{Step: step} }
	archive := checkpoint.Peer{ID: 1, Stage: -1, Archive: true, Standing: &pb.Standing{Trainer: at(archivedStep)}}
	newcomer := checkpoint.Peer{ID: 2, Standing: &pb.Standing{Trainer: at(archivedStep), Stuck: true}}
	survivor := checkpoint.Peer{ID: 3, Standing: &pb.Standing{Trainer: at(lastStep)}}
	sleeper := survivor
	sleeper.Silent = true
	for name, c := range map[string]struct {
		peers []checkpoint.Peer
		after time.Duration // or 0 for never
	}{
		"a deadline for each lost step": {[]checkpoint.Peer{archive, newcomer, sleeper}, 3 * deadline},
		"somebody has the state":        {[]checkpoint.Peer{archive, newcomer, survivor}, 0},
		"nobody needs it":               {[]checkpoint.Peer{archive, sleeper}, 0},
		"there is no archive":           {[]checkpoint.Peer{newcomer, sleeper}, 0},
	} {
		var archives checkpoint.Archives
		var after time.Duration
		began, last := time.Unix(1e9, 0), &pb.Receipt{Step: lastStep}
		for waited := time.Duration(0); waited < time.Hour && after == 0; waited += time.Second {
			archives.Watch(began.Add(waited), checkpoint.Take(c.peers, []*pb.Receipt{last}), deadline)
			if rollback := archives.Rollback(began.Add(waited), last); rollback.GetToStep() == archivedStep && rollback.AtStep == lastStep+1 {
				after = waited
			}
		}
		if after != c.after {
			t.Errorf("%s: it rolls back after %v, want %v", name, after, c.after)
		}
	}
}

func TestAStageWithOnlyAnUnvouchedStateWaitsUntilAnArchiveIsStarted(t *testing.T) {
	stuck := holder(2, snapshot(0, 9, "agreed"))
	stuck.Standing.Trainer, stuck.Standing.Stuck = &pb.Position{Step: 9}, true
	var archives checkpoint.Archives
	now, last, peers := time.Unix(1e9, 0), &pb.Receipt{Step: 10}, []checkpoint.Peer{holder(1, unvouched("a", 1)), stuck}
	wait := func() *pb.Rollback {
		now = now.Add(time.Hour)
		archives.Watch(now, checkpoint.Take(peers, []*pb.Receipt{last}), time.Minute)
		return archives.Rollback(now, last)
	}
	wait() // the loss is noted
	if wait() != nil {
		t.Error("it rolls back by itself")
	}
	if losses := archives.Glance(now).GetLosses(); len(losses) != 1 || losses[0].At.Step != 9 || !losses[0].Unvouched {
		t.Errorf("the organiser is shown %v", losses)
	}
	peers = append(peers, checkpoint.Peer{ID: 3, Stage: -1, Archive: true, Standing: &pb.Standing{}})
	if rollback := wait(); rollback.GetToStep() != 9 {
		t.Errorf("with an archive, the rollback is %v", rollback)
	}
}

func TestARollbackReplacesThoseThatItUndoes(t *testing.T) {
	var rollbacks checkpoint.Rollbacks
	for _, r := range [][2]uint64{{2, 5}, {8, 10}, {7, 12}} {
		rollbacks = rollbacks.With(&pb.Rollback{ToStep: r[0], AtStep: r[1]})
	}
	var way []uint64
	for step := uint64(0); step <= 13; step = rollbacks.Next(step) {
		way = append(way, step)
	}
	if got := fmt.Sprint(way, rollbacks.Results(0, 13), rollbacks.Undid(10), rollbacks.Undid(12)); got != "[0 1 2 5 6 7 12 13] 5 true false" {
		t.Errorf("got %s", got)
	}
}

// A parting peer would give up on an archive that first takes other states.
func TestPeersHearHowFarAnArchiveHasComeInAllStages(t *testing.T) {
	fetching := func(bytes uint64) checkpoint.Peer {
		return checkpoint.Peer{ID: 9, Stage: -1, Archive: true, Standing: &pb.Standing{FetchedBytes: bytes}}
	}
	if archives := advise(&pb.Standing{}, 0, fetching(20), fetching(3)).Archives; len(archives) != 1 || archives[0].FetchedBytes != 23 {
		t.Errorf("they hear of %v", archives)
	}
}

package checkpoint_test

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

func TestNoRollbackIsOfferedWhileAReturnerIsBringingItsState(t *testing.T) {
	const deadline = 4 * time.Second
	var losses checkpoint.Losses
	now := time.Unix(1e9, 0)
	isShownAfter := func(span time.Duration, isBack bool) bool {
		stuck, returner := holder(1, snapshot(0, 4, "old")), holder(2)
		stuck.Standing.Trainer, stuck.Standing.Stuck = &pb.Position{Step: 4}, true
		if isBack {
			returner.Standing.Trainer = &pb.Position{Step: 10}
		}
		census := checkpoint.Take([]checkpoint.Peer{stuck, returner}, []*pb.Receipt{{Step: 10}})
		for end := now.Add(span); now.Before(end); now = now.Add(time.Second) {
			losses.Watch(now, census, &checkpoint.Archives{}, nil, deadline)
		}
		return len(losses.Glance()) > 0
	}
	if !isShownAfter(time.Minute, false) || isShownAfter(deadline, true) || !isShownAfter(2*deadline, true) {
		t.Error("a returner's claim does not put the offer off for just two deadlines")
	}
	for range 10 {
		isShownAfter(time.Second, false)
		isShownAfter(time.Second, true)
	}
	if isShownAfter(time.Second, false); !isShownAfter(time.Second, true) {
		t.Error("a key can put it off again and again")
	}
}

func TestAStuckPeerIsToldOfOtherStagesPeersThatMayHaveItsResult(t *testing.T) {
	moved := func(id uint64, has *pb.Position) checkpoint.Peer {
		p := holder(id)
		if p.Stage, p.Standing.Results = 1, []*pb.Position{has}; id == 1 {
			p.Address = "" // behind NAT
		}
		return p
	}
	stuck := &pb.Standing{Trainer: &pb.Position{Step: 4}, Stuck: true}
	strays := advise(stuck, 0, moved(1, &pb.Position{Stage: 1, Step: 5}), moved(2, &pb.Position{Step: 5}), moved(3, &pb.Position{Step: 6})).Strays
	if len(strays) != 2 || strays[0].Id != 2 || strays[1].Id != 1 {
		t.Errorf("it is told of %v", strays)
	}
}

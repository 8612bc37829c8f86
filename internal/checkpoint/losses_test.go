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

func TestAMovedPeerWithBothStagesResultsIsNotCrowdedOutOfTheAdvice(t *testing.T) {
	const moved = 20
	var peers []checkpoint.Peer
	for id := uint64(1); id <= moved; id++ {
		p := holder(id)
		if p.Stage, p.Standing.Results = 0, []*pb.Position{{Step: 5}}; id == moved {
			p.Standing.Results = append(p.Standing.Results, &pb.Position{Stage: 1, Step: 5})
		}
		peers = append(peers, p)
	}
	at := &pb.Position{Stage: 1, Step: 4}
	census := checkpoint.Take(peers, []*pb.Receipt{{Step: 10}, {Stage: 1, Step: 10}})
	if strays := census.Advise(&pb.Standing{Trainer: at, Stuck: true}, &pb.Position{Stage: 1, Step: 10}, 1).Strays; strays[0].Id != moved {
		t.Errorf("it is told of %v", strays)
	}
}

func TestNoRollbackIsOfferedAtOnceWhileAPeerListsTheNextResult(t *testing.T) {
	var losses checkpoint.Losses
	now := time.Unix(1e9, 0)
	isOfferedAfter := func(span time.Duration, lists ...*pb.Position) bool {
		stuck, moved := holder(1, snapshot(0, 4, "old")), holder(2)
		stuck.Standing.Trainer, stuck.Standing.Stuck = &pb.Position{Step: 4}, true
		moved.Stage, moved.Standing.Results = 1, lists
		census := checkpoint.Take([]checkpoint.Peer{stuck, moved}, []*pb.Receipt{{Step: 10}, {Stage: 1, Step: 10}})
		for end := now.Add(span); now.Before(end); now = now.Add(time.Second) {
			losses.Watch(now, census, &checkpoint.Archives{}, nil, time.Second)
			for _, at := range losses.Unread() {
				losses.Learn(&pb.Receipt{Stage: at.Stage, Step: at.Step}, nil)
			}
		}
		return losses.Glance()[0].Waiver != nil
	}
	if !isOfferedAfter(3*time.Second, &pb.Position{Step: 6}, &pb.Position{Stage: 1, Step: 5}) || !isOfferedAfter(time.Minute) {
		t.Error("results that are of no use put the offer off")
	}
	next := &pb.Position{Step: 5}
	if isOfferedAfter(15*time.Second, next) {
		t.Error("a step is to be given up whose result a peer has")
	}
	if !isOfferedAfter(10*time.Second, next) || !isOfferedAfter(time.Second) || !isOfferedAfter(time.Second, next) {
		t.Error("a key can put the offer off for good")
	}
}

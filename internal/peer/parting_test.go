package peer

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer/core"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

const keepFolder = "Keep this folder"

// partInTheBackground returns once the peer has begun to leave.
func partInTheBackground(t *testing.T, p *Peer) (left chan struct{}) {
	left = make(chan struct{})
	go func() { _ = p.part(); close(left) }()
	testkit.Eventually(t, "it leave", func() bool { return p.nextReport().Leaving })
	return left
}

func (p *Peer) nextReport() *pb.Report {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.core.Report(time.Now())
}

func (p *Peer) keepLog() *strings.Builder {
	log := new(strings.Builder)
	*p.log = *slog.New(slog.NewTextHandler(log, nil))
	return log
}

func (p *Peer) hearStay(stay, checked bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.core.Obey(time.Now(), &pb.Order{Epoch: 1, Stay: &stay})
	p.state.IsChecked = checked
}

// The conductor would let it go if the archive has the older states, which are read first.
func TestAPeerAsksToBeLetGoOnlyOnceItHasReadAllItsStates(t *testing.T) {
	p, _ := peerWithAState(t)
	files := p.openSnapshots()
	p.examine(t.Context(), files[0], false, p.state.restore)
	p.hearStay(true, false)
	left := partInTheBackground(t, p)
	if standing := p.nextReport().Standing; len(standing.Saves) != 1 || standing.Parting {
		t.Errorf("it is still reading, and reports %v", standing)
	}
	p.hearStay(true, true)
	testkit.Eventually(t, "it part", func() bool { return p.nextReport().Standing.Parting })
	p.hearStay(false, true)
	<-left
}

func TestAPeerThatWaitsForAnArchiveShowsItsFilesMeanwhile(t *testing.T) {
	p, _ := peerWithAState(t)
	p.examine(t.Context(), p.openSnapshots()[0], false, p.state.restore)
	p.state.EndChecking()
	now := time.Now()
	p.core.Leave(now)
	for _, stay := range []bool{true, false} {
		p.core.Obey(now, &pb.Order{Epoch: 1, Stay: &stay, Unarchived: true})
		if presence := p.core.Part(now); presence.IsOver() || !p.core.Report(now).Standing.Parting {
			t.Errorf("told to stay: %v, it is at %d, and reports %v", stay, presence, p.core.Report(now).Standing)
		}
	}
	if presence := p.core.Part(now.Add(3 * time.Second)); presence != core.Released {
		t.Errorf("in the end it is at %d", presence)
	}
}

func TestAPeerWhoseTrainerWasRefusedPartsLikeAnyOther(t *testing.T) {
	p, _ := peerWithAState(t)
	p.examine(t.Context(), p.openSnapshots()[0], false, p.state.restore)
	p.state.Refuse("its rate is another")
	p.hearStay(true, true)
	left := make(chan error)
	go func() { left <- p.part() }()
	testkit.Eventually(t, "it part", func() bool { return p.nextReport().Standing.Parting })
	p.hearStay(false, true)
	testkit.Check(t, <-left)
}

func TestASuspendedPeerSaysToKeepItsFolder(t *testing.T) {
	p, _ := peerWithAState(t)
	log := p.keepLog()
	p.examine(t.Context(), p.openSnapshots()[0], false, p.state.restore)
	p.hearStay(false, true)
	p.obey(&pb.Order{Epoch: 1, Suspended: "its gradients are wild"})
	if testkit.Check(t, p.part()); !strings.Contains(log.String(), keepFolder) {
		t.Errorf("it says %q", log)
	}
}

func TestAPeerThatHasJustRestartedWaitsForACoordinatorBeforeItLeaves(t *testing.T) {
	p, _ := peerWithAState(t)
	defer p.openSnapshots()[0].Close()
	left := partInTheBackground(t, p)
	select {
	case <-left:
		t.Error("it has given up at once")
	case <-time.After(200 * time.Millisecond):
	}
	p.hearStay(false, true)
	<-left
}

func TestAPeerThatLeavesWithAFileUnreadSaysToKeepItsFolder(t *testing.T) {
	p := isolatedPeer(t)
	log := p.keepLog()
	p.unread.Add(1)
	if err := p.part(); err != nil {
		t.Error(err)
	}
	if said := log.String(); !strings.Contains(said, keepFolder) {
		t.Errorf("it says %q", said)
	}
}

func TestAPeerWhoseLimitStopsItsStageLeavesAndNamesTheFigure(t *testing.T) {
	p := isolatedPeer(t)
	p.config.DiskBytes = 36e6
	if p.obey(&pb.Order{Epoch: 1, Advice: &pb.Advice{NeededBytes: 50e6}}); len(p.unfit) > 0 {
		t.Fatalf("all has fitted so far, and yet: %v", <-p.unfit)
	}
	if p.obey(&pb.Order{Epoch: 1, Advice: &pb.Advice{NeededBytes: 172e6}}); len(p.unfit) == 0 || !strings.Contains((<-p.unfit).Error(), "--disk-mb 172 ") {
		t.Error("it stays, or does not say what it needs")
	}
}

package link

import (
	"reflect"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

func TestADripBooksWholePacketsAtItsRateAndMakesRoomForOthers(t *testing.T) {
	now := time.Now()
	d := &drip{rate: 100_000, readyAt: now}
	for i := range 3 {
		if bytes, at := d.book(now, 16_000, 1000); bytes != 1000 || at.Sub(now) != time.Duration(i)*20*time.Millisecond {
			t.Errorf("write %d has %d bytes, after %v", i, bytes, at.Sub(now))
		}
		d.charge(now, 1000)
	}
	if bytes, at := new(drip).book(now, 16_000, 1000); bytes != 16_000 || at.After(now) {
		t.Error("a fast uplink holds a frame back")
	}
}

func TestDrippedFramesArriveWholeAndAreEchoed(t *testing.T) {
	a, b := newNode(t), newNode(t)
	a.connectTo(b, 1)
	a.Drip(500_000)
	a.mu.Lock()
	a.neighbour(b.id).lanes[0].socket.packetBytes.Store(usualPacketBytes) // loopback's would hold the frame
	a.mu.Unlock()
	want := []wire.Frame{part(0), part(1)}
	a.sendTo(b.id, want...)
	if !reflect.DeepEqual(b.await(a.id, 2), want) {
		t.Error("the frames changed")
	}
	testkit.Eventually(t, "an echo", func() bool { return a.Read(time.Now(), false)[b.id].Timed })
}

func TestALaneThatClosesLeavesNoBacklog(t *testing.T) {
	a, b := newNode(t), newNode(t)
	a.connectTo(b, 1)
	a.Drip(10_000)
	a.drip.charge(time.Now(), 10_000)
	a.sendTo(b.id, part(0))
	testkit.Eventually(t, "the frame wait", func() bool { // a ping that is being written hides it for a moment
		_, enough := a.Backlog()
		return enough > 0
	})
	a.Reset(b.id)
	testkit.Eventually(t, "no backlog", func() bool {
		bytes, _ := a.Backlog()
		return bytes == 0
	})
}

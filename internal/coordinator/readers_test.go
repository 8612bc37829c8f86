package coordinator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/commonweal/swarmweave/internal/transport/identity"
)

func TestASlowReaderIsJoinedByOneOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slow, second, third = 1, 2, 3
		r, seats := &readers{turns: map[queue]map[identity.ID]*turn{}}, queue{seated: true}
		reading := r.begin(slow, seats)
		for range readerAloneFor / time.Second {
			if r.begin(second, seats) != nil || r.begin(slow, seats) != nil {
				t.Fatal("two read from the start")
			}
			time.Sleep(time.Second)
			reading.giveBack()
			reading = r.begin(slow, seats) // to begin again renews nothing
		}
		if r.begin(second, seats) == nil {
			t.Error("the slow one keeps the stage waiting")
		}
		if r.begin(third, seats) != nil {
			t.Error("three read at once")
		}
	})
}

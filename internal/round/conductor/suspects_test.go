package conductor

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/throughput"
)

// Four owners share a site, and all that four other peers send them lags.
func TestAPortIsNotBlamedForWhatTheSendersUplinksExplain(t *testing.T) {
	const lag = 40 * time.Millisecond
	for name, c := range map[string]struct {
		promptSenders int // they also have a flow to elsewhere, which does not lag
		port          time.Duration
	}{"full home lines": {0, 0}, "one of them on the brink": {1, 0}, "a full port": {4, lag}, "and one full line": {3, lag}} {
		plan := &pb.Plan{Version: 1, FirstStep: 1, Stages: []*pb.Plan_Stage{{Groups: []*pb.Plan_Group{{Peers: []uint64{1, 2, 3, 4, 5, 6, 7, 8, 9}}}}}}
		s := New(time.Now(), Config{
			Settings: &pb.Settings{Values: 4, Stages: 1, DeadlineMs: 1000}, ChunkValues: 1, Plans: []*pb.Plan{plan}, Log: slog.New(slog.DiscardHandler),
		}).stages[0]
		owners, senders, elsewhere := s.seats[:4], s.seats[4:8], s.seats[8]
		for _, owner := range owners {
			owner.site = 1
		}
		links := s.links()
		s.offered = slices.Repeat([]float64{1e6}, len(links.gauges))
		var timed []*sighting
		var delays []throughput.Delay
		see := func(from, to *seat, lag time.Duration) {
			timed, delays = append(timed, &sighting{from: from, to: to}), append(delays, throughput.Delay{Links: links.crossed(from, to), Lag: lag})
		}
		for i, owner := range owners {
			see(owner, owners[(i+1)%len(owners)], 0)
			for _, sender := range senders {
				see(sender, owner, lag)
			}
		}
		for _, sender := range senders[:c.promptSenders] {
			see(sender, elsewhere, 0)
		}
		queues := throughput.Blame(s.suspects(links, timed, delays), delays)
		if port, line := queues[links.ports[1]+1], queues[uplink(senders[3].index)]; port != c.port || line != lag-c.port {
			t.Errorf("%s: the port is blamed for %v, and the last sender's uplink for %v", name, port, line)
		}
	}
}

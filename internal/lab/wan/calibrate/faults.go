package calibrate

import (
	"time"

	"github.com/commonweal/swarmweave/internal/lab/line"
	"github.com/commonweal/swarmweave/internal/lab/wan"
)

func faultTrials() []trial {
	c := roughNetwork(line.Line{BufferMs: 200})
	c.Hosts[hosts-1] = wan.Host{Server: true, Reachable: true}
	return []trial{
		{network(20), reroute},
		{c, func(n *wan.Network) ([]Reading, error) { return compete(n, false, "cubic") }},
		{c, func(n *wan.Network) ([]Reading, error) { return compete(n, true, "cubic") }},
		{c, func(n *wan.Network) ([]Reading, error) { return compete(n, true, "bbr") }},
	}
}

func reroute(n *wan.Network) ([]Reading, error) {
	undo := n.Reroute([]int{0}, 80*time.Millisecond)
	duringMs, err := roundTripMs(n)
	if err != nil {
		return nil, err
	}
	undo()
	afterMs, err := roundTripMs(n)
	return []Reading{
		{What: "reroute by 80 ms", Unit: "ms", Asked: 100, Measured: duringMs},
		{What: "reroute, undone", Unit: "ms", Asked: 20, Measured: afterMs},
	}, err
}

// compete watches a competing flow from the volunteer's side, which feels it as a queue on its own paths.
func compete(n *wan.Network, down bool, congestion string) ([]Reading, error) {
	flow, err := n.Compete(0, down, congestion)
	if err != nil {
		return nil, err
	}
	defer flow.Stop()
	time.Sleep(3 * warmUp)
	s := stream{to: senders, packetBytes: 100, every: 20 * time.Millisecond, length: 4 * time.Second}
	if down {
		s.from, s.to = senders, 0
	}
	began, before := time.Now(), flow.Bytes()
	during, err := s.record(n)
	if err != nil {
		return nil, err
	}
	mbit := float64(flow.Bytes()-before) * 8 / 1e6 / time.Since(began).Seconds()
	flow.Stop()
	s.length = time.Second
	after, err := s.record(n)

	// CUBIC saws between 70% of the buffer and all of it. BBR keeps about one round trip in it. These are the
	// kernel's habits and not promises, so they serve only to tell the two apart.
	queue := Reading{What: congestion + ": queue", Unit: "ms", Asked: 170, Measured: median(during.extrasMs()), Noise: 10}
	if congestion == "bbr" {
		queue.Asked = milliseconds(wan.ServerRoundTrip)
	}
	return labelled(down, []Reading{
		{What: congestion + ": rate", Unit: "Mbit/s", Asked: lineMbit, Measured: mbit},
		queue,
		{What: congestion + ": queue after it", Unit: "ms", Asked: 0, Measured: median(after.extrasMs())},
	}), err
}

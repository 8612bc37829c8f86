// Package relay is the process that moves the emulated network's packets. It is apart from the lab's own process so
// that all its threads can run at real-time priority, and never wait for the lab's goroutines or garbage collector.
// Package wan starts it and drives it over net/rpc; this file holds the arguments.
package relay

import (
	"time"

	"github.com/commonweal/swarmweave/internal/lab/wan/shape"
)

// Config is the argument of Relay.Start.
type Config struct {
	shape.Topology
	Machines []string
	Machine  int
}

// Throttle is the argument of Relay.Throttle.
type Throttle struct {
	Host             int
	UpMbit, DownMbit float64
}

// Cut is the argument of Relay.Cut. A Count of 1 cuts, and -1 heals.
type Cut struct {
	From, To []int
	OneWay   bool
	Count    int32
}

// Reroute is the argument of Relay.Reroute. A negative Add takes one back.
type Reroute struct {
	Hosts []int
	Add   time.Duration
}

// Lateness tells how well the emulator kept time. Its counts only grow; sum them over machines.
type Lateness struct {
	Packets uint64        // delivered, or lost to overload
	Late    uint64        // of those, the ones that may have left 5 ms late or more, or never did
	CPUTime time.Duration // what that cost, including the kernel's TCP work on each packet delivered
}

// Percent is the share of the packets that were late. Above 1, times measured on the network mean nothing.
func (l Lateness) Percent() float64 { return 100 * float64(l.Late) / float64(max(1, l.Packets)) }

// None is the argument or reply of a call that needs none.
type None struct{}

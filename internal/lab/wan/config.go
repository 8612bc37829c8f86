// Package wan emulates a wide-area network, packet by packet, underneath real processes.
//
// Every host is a network namespace with one TUN device and the kernel's own TCP. The emulator reads what a host
// sends, asks package shape when it would arrive, and writes it to the other host at that time. Hosts are named by
// their index in Config.Hosts.
package wan

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/wan/frame"
	"github.com/commonweal/swarmweave/internal/lab/wan/relay"
	"github.com/commonweal/swarmweave/internal/lab/wan/shape"
)

// ErrUnavailable is wrapped by every error that means "this machine cannot emulate a network".
var ErrUnavailable = errors.New("the emulated network needs Linux with network namespaces and access to /dev/net/tun")

// Config describes a network. Rates are in 10^6 bit/s of IP packets, and 0 means unlimited.
type Config struct {
	MTU         int // 1500 if 0
	LossPercent float64
	Seed        uint64
	// Hosts lists every host that may ever run. One costs next to nothing until it is first used, so declare
	// spares for hosts that join later.
	Hosts       []Host
	SharedLinks map[string]SharedLink
	// Delay is the one-way delay between two hosts, and PathMbit the cap from one to the other. Either may be nil.
	// Start asks them about every pair of places, but for those of servers.
	Delay    func(from, to int) time.Duration
	PathMbit func(from, to int) float64

	// Machines, if the network spans several, holds the HOST:PORT of each one's tunnel. All of them start the same
	// Config but for Machine, their own index, and each runs only its own hosts. Throttle, Cut, Reroute and Renumber on all of them.
	Machines []string
	Machine  int
}

type (
	// Host is one computer and its access link.
	Host = shape.Host
	// SharedLink is one port in front of several hosts.
	SharedLink = shape.SharedLink
	// Usage counts a host's own traffic on its access link.
	Usage = shape.Usage
	// Lateness tells how well the emulator kept time.
	Lateness = relay.Lateness
)

const leastMTU, usualMTU, greatestMTU = 576, 1500, 65535

func (c Config) check() error {
	machines := max(1, len(c.Machines))
	switch {
	case len(c.Hosts) == 0 || len(c.Hosts) > frame.MaxHosts:
		return fmt.Errorf("a network has 1 to %d hosts, not %d", frame.MaxHosts, len(c.Hosts))
	case c.MTU != 0 && (c.MTU < leastMTU || c.MTU > greatestMTU):
		return fmt.Errorf("the MTU must be from %d to %d, not %d", leastMTU, greatestMTU, c.MTU)
	case c.LossPercent < 0 || c.LossPercent > 100:
		return fmt.Errorf("loss must be from 0 to 100 percent, not %v", c.LossPercent)
	case c.Machine < 0 || c.Machine >= machines:
		return fmt.Errorf("this machine's index must be from 0 to %d, not %d", machines-1, c.Machine)
	}
	machineOfLink := map[string]int{}
	for _, h := range c.Hosts {
		if h.Machine < 0 || h.Machine >= machines {
			return fmt.Errorf("host %s must be on a machine from 0 to %d, not %d", h.Name, machines-1, h.Machine)
		}
		if h.SharedLink == "" {
			continue
		}
		if _, known := c.SharedLinks[h.SharedLink]; !known {
			return fmt.Errorf("host %s is behind shared link %q: declare that link", h.Name, h.SharedLink)
		}
		if machine, seen := machineOfLink[h.SharedLink]; seen && machine != h.Machine {
			return fmt.Errorf("shared link %q spans machines: put all its hosts on one", h.SharedLink)
		}
		machineOfLink[h.SharedLink] = h.Machine
	}
	return nil
}

func (c Config) path(from, to int) (path shape.Path) {
	if c.Hosts[from].Server || c.Hosts[to].Server {
		return shape.Path{Delay: ServerRoundTrip / 2}
	}
	if c.Delay != nil {
		path.Delay = c.Delay(from, to)
	}
	if c.PathMbit != nil {
		path.Mbit = c.PathMbit(from, to)
	}
	return path
}

// places numbers each host's, and lists the first host of each.
func (c Config) places() (places, firsts []int) {
	for host, h := range c.Hosts {
		place := slices.IndexFunc(firsts, func(first int) bool { return h.Place != "" && c.Hosts[first].Place == h.Place })
		if place < 0 {
			place, firsts = len(firsts), append(firsts, host)
		}
		places = append(places, place)
	}
	return places, firsts
}

func (c Config) forRelay() relay.Config {
	places, firsts := c.places()
	paths := make([][]shape.Path, len(firsts))
	for i, from := range firsts {
		for _, to := range firsts {
			paths[i] = append(paths[i], c.path(from, to))
		}
	}
	return relay.Config{Machines: c.Machines, Machine: c.Machine, Topology: shape.Topology{
		MTU: cmp.Or(c.MTU, usualMTU), LossPercent: c.LossPercent, Seed: c.Seed,
		Hosts: c.Hosts, SharedLinks: c.SharedLinks, Paths: paths, Places: places,
	}}
}

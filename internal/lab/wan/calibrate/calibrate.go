// Package calibrate checks the emulated network from outside, with ordinary TCP and UDP sockets and a stopwatch.
package calibrate

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/commonweal/swarmweave/internal/lab/wan"
)

const (
	mtu, headerBytes = 1500, 52 // IPv4, and TCP with timestamps

	warmUp, measureFor = time.Second, 2 * time.Second
	pings              = 9
	dialTimeout        = 10 * time.Second
)

// Hosts 0 and 1 send, and 2 and 3 receive.
const senders, hosts = 2, 4

// limits are the places where a rate can be set. Each is loaded with two flows.
var limits = []struct {
	name  string
	flows [][2]int
	set   func(c *wan.Config, mbit float64)
}{
	{"uplink", [][2]int{{0, 2}, {0, 3}}, func(c *wan.Config, mbit float64) { c.Hosts[0].UpMbit = mbit }},
	{"downlink", [][2]int{{0, 2}, {1, 2}}, func(c *wan.Config, mbit float64) { c.Hosts[2].DownMbit = mbit }},
	{"path cap", [][2]int{{0, 2}, {0, 2}}, func(c *wan.Config, mbit float64) {
		c.PathMbit = func(int, int) float64 { return mbit }
	}},
	{"shared link up", [][2]int{{0, 2}, {1, 3}}, func(c *wan.Config, mbit float64) {
		share(c, c.Hosts[:senders], wan.SharedLink{UpMbit: mbit})
	}},
	{"shared link down", [][2]int{{0, 2}, {1, 3}}, func(c *wan.Config, mbit float64) {
		share(c, c.Hosts[senders:], wan.SharedLink{DownMbit: mbit})
	}},
}

// Reading is one thing that was asked of the network, and what it did.
type Reading struct {
	What, Unit      string
	Asked, Measured float64
	// Noise is the standard deviation that a perfect network would show, where the reading depends on chance.
	Noise    float64
	Lateness wan.Lateness
}

// Good reports whether the reading is within 5% of what was asked, or within 1 ms, apart from its noise.
func (r Reading) Good() bool {
	miss := math.Abs(r.Measured-r.Asked) - 3*r.Noise
	return miss <= 0.05*r.Asked || r.Unit == "ms" && miss <= 1
}

// A trial takes some readings on a network of its own.
type trial struct {
	network wan.Config
	measure func(*wan.Network) ([]Reading, error)
}

// Run takes every reading in turn. It needs about three minutes.
func Run(ctx context.Context, report func(Reading)) error {
	for _, t := range slices.Concat(steadyTrials(), lineTrials(), faultTrials()) {
		n, err := wan.Start(t.network)
		if err != nil {
			return err
		}
		readings, err := t.measure(n)
		lateness := n.Lateness()
		if err := errors.Join(err, n.Close(), ctx.Err()); err != nil {
			return fmt.Errorf("take the next reading: %w", err)
		}
		for _, r := range readings {
			r.Lateness = lateness
			report(r)
		}
	}
	return nil
}

func steadyTrials() (trials []trial) {
	for _, limit := range limits {
		for _, mbit := range []float64{10, 100, 1000} {
			c := network(10)
			limit.set(&c, mbit)
			trials = append(trials, trial{c, func(n *wan.Network) ([]Reading, error) {
				measured, err := rateMbit(n, limit.flows)
				return []Reading{{What: limit.name, Unit: "Mbit/s", Asked: mbit, Measured: measured}}, err
			}})
		}
	}
	for _, ms := range []float64{5, 20, 100, 300} {
		trials = append(trials, trial{network(ms), func(n *wan.Network) ([]Reading, error) {
			measured, err := roundTripMs(n)
			return []Reading{{What: "round trip", Unit: "ms", Asked: ms, Measured: measured}}, err
		}})
	}
	return trials
}

// bothWays measures up and down at once.
func bothWays(measure func(down bool) ([]Reading, error)) ([]Reading, error) {
	var up, down []Reading
	var group errgroup.Group
	group.Go(func() (err error) { up, err = measure(false); return err })
	group.Go(func() (err error) { down, err = measure(true); return err })
	err := group.Wait()
	return slices.Concat(labelled(false, up), labelled(true, down)), err
}

func labelled(down bool, readings []Reading) []Reading {
	for i := range readings {
		readings[i].What += map[bool]string{false: ", up", true: ", down"}[down]
	}
	return readings
}

// network has access links well above any rate under test.
func network(roundTripMs float64) wan.Config {
	return wan.Config{
		MTU:   mtu,
		Hosts: slices.Repeat([]wan.Host{{UpMbit: 2500, DownMbit: 2500, Reachable: true}}, hosts),
		Delay: func(int, int) time.Duration { return time.Duration(roundTripMs / 2 * float64(time.Millisecond)) },
	}
}

func share(c *wan.Config, behind []wan.Host, link wan.SharedLink) {
	c.SharedLinks = map[string]wan.SharedLink{"port": link}
	for i := range behind {
		behind[i].SharedLink = "port"
	}
}

// Connect opens a TCP connection between two hosts, and returns both its ends.
func Connect(n *wan.Network, from, to int) (near, far net.Conn, err error) {
	var listener net.Listener
	if err := n.Do(to, func() error {
		listener, err = net.Listen("tcp4", n.Addr(to).String()+":0")
		return err
	}); err != nil {
		return nil, nil, err
	}
	defer func() { _ = listener.Close() }()
	if err := n.Do(from, func() error {
		near, err = net.DialTimeout("tcp4", listener.Addr().String(), dialTimeout)
		return err
	}); err != nil {
		return nil, nil, err
	}
	if far, err = listener.Accept(); err != nil {
		return nil, nil, errors.Join(err, near.Close())
	}
	return near, far, nil
}

// Pump writes to from in pieces of the size of a TLS record, and counts what comes out of to, until both are closed.
func Pump(from, to net.Conn, receivedBytes *atomic.Int64) {
	const recordBytes = 16 << 10
	go func() {
		for record := make([]byte, recordBytes); ; {
			if _, err := from.Write(record); err != nil {
				return
			}
		}
	}()
	go func() {
		for record := make([]byte, recordBytes); ; {
			n, err := to.Read(record)
			if err != nil {
				return
			}
			receivedBytes.Add(int64(n))
		}
	}()
}

// rateMbit is what the flows' receivers get, plus the headers that must have come with it.
func rateMbit(n *wan.Network, flows [][2]int) (float64, error) {
	var receivedBytes atomic.Int64
	for _, flow := range flows {
		near, far, err := Connect(n, flow[0], flow[1])
		if err != nil {
			return 0, err
		}
		defer func() { _, _ = near.Close(), far.Close() }()
		Pump(near, far, &receivedBytes)
	}
	time.Sleep(warmUp)
	began, before := time.Now(), receivedBytes.Load()
	time.Sleep(measureFor)
	wireBytes := float64(receivedBytes.Load()-before) * mtu / (mtu - headerBytes)
	return wireBytes * 8 / 1e6 / time.Since(began).Seconds(), nil
}

// roundTripMs is the median time for one byte to be echoed.
func roundTripMs(n *wan.Network) (float64, error) {
	near, far, err := Connect(n, 0, senders)
	if err != nil {
		return 0, err
	}
	defer func() { _, _ = near.Close(), far.Close() }()
	go func() { _, _ = io.Copy(far, far) }()
	times, ping := make([]float64, pings), []byte{0}
	for i := range times {
		began := time.Now()
		if _, err := near.Write(ping); err != nil {
			return 0, err
		}
		if _, err := near.Read(ping); err != nil {
			return 0, err
		}
		times[i] = time.Since(began).Seconds() * 1e3
	}
	slices.Sort(times)
	return times[pings/2], nil
}

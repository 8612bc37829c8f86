package rig

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os/exec"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/lab/wan"
)

// A network is what the hosts run on. Its exported methods are those of wan.Network.
type network interface {
	coordinatorAddress(host int) string
	Start(host int, cmd *exec.Cmd) error
	Throttle(host int, upMbit, downMbit float64)
	Cut(from, to []int, oneWay bool) (heal func())
	Reroute(hosts []int, add time.Duration) (undo func())
	Compete(host int, down bool, congestion string) (*wan.Competitor, error)
	Renumber(host int)
	PowerOff(host int)
	PowerOn(host int) error
	Usage(host int) wan.Usage
	Lateness() wan.Lateness
	Close() error
}

func (r *Rig) startNetwork() (network, error) {
	if r.Loopback {
		return startLoopback(len(r.Scenario.CoordinatorSites))
	}
	n := &r.Scenario.Network
	config := wan.Config{
		MTU: n.MTU, LossPercent: n.LossPercent, Seed: r.Scenario.Seed,
		SharedLinks: map[string]wan.SharedLink{},
		Delay: func(from, to int) time.Duration {
			return scenario.Seconds(n.RoundTripMs(r.Cast[from].Host, r.Cast[to].Host) / 2 / 1000)
		},
		PathMbit: func(from, to int) float64 { return n.PathCapMbit(r.Cast[from].Host, r.Cast[to].Host) },
		Machines: r.Tunnels, Machine: r.Machine,
	}
	for name, link := range n.SharedLinks {
		config.SharedLinks[name] = wan.SharedLink(link)
	}
	for _, h := range r.Cast {
		config.Hosts = append(config.Hosts, wan.Host{
			Name: h.Name, UpMbit: h.UpMbit, DownMbit: h.DownMbit, Place: fmt.Sprint(h.Site, " ", h.AccessMs),
			Reachable: h.Reachable, NAT: h.NAT, SharedLink: h.SharedLink, Machine: h.Machine, Line: h.Line,
		})
	}
	if slices.ContainsFunc(r.Scenario.Faults, func(f scenario.Fault) bool { return f.Do == scenario.Compete }) {
		for machine := range max(1, len(r.Tunnels)) {
			config.Hosts = append(config.Hosts, wan.Host{Name: "server", Reachable: true, Server: true, Machine: machine})
		}
	}
	started, err := wan.Start(config)
	if err != nil {
		return nil, err
	}
	for _, h := range r.Cast {
		if h.Line.IsRough() && h.Machine == r.Machine {
			r.tell(history.Event{Kind: history.LineStarted, Name: h.Name, AtS: float64(started.Epoch().UnixMicro()) / 1e6})
		}
	}
	return emulated{started}, nil
}

// Lateness tells how well the emulator has kept time so far.
func (r *Rig) Lateness() wan.Lateness { return r.network.Lateness() }

const (
	coordinatorPort     = 7300
	portsPerCoordinator = 3
)

type emulated struct{ *wan.Network }

func (e emulated) coordinatorAddress(host int) string {
	return netip.AddrPortFrom(e.Addr(host), coordinatorPort).String()
}

// loopback is the machine's own network. Nothing is shaped or counted on it, and no link can fail.
type loopback struct{ firstPort int }

func startLoopback(coordinators int) (network, error) {
	for range 100 {
		// Below the ports that the system gives to outgoing connections.
		if first := 10000 + rand.IntN(6000); portsFree(first, coordinators*portsPerCoordinator) {
			return loopback{first}, nil
		}
	}
	return nil, errors.New("found no free ports on 127.0.0.1 for the coordinators: is loopback up, and may this program listen?")
}

func portsFree(first, count int) bool {
	for port := first; port < first+count; port++ {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port})
		if err != nil || listener.Close() != nil {
			return false
		}
	}
	return true
}

func (l loopback) coordinatorAddress(host int) string {
	return fmt.Sprint("127.0.0.1:", l.firstPort+host*portsPerCoordinator)
}

func (loopback) Start(_ int, cmd *exec.Cmd) error    { return cmd.Start() }
func (loopback) Throttle(int, float64, float64)      {}
func (loopback) Cut([]int, []int, bool) func()       { return func() {} }
func (loopback) Renumber(int)                        {}
func (loopback) PowerOff(int)                        {}
func (loopback) PowerOn(int) error                   { return nil }
func (loopback) Reroute([]int, time.Duration) func() { return func() {} }
func (loopback) Usage(int) wan.Usage                 { return wan.Usage{} }
func (loopback) Lateness() wan.Lateness              { return wan.Lateness{} }
func (loopback) Close() error                        { return nil }

func (loopback) Compete(int, bool, string) (*wan.Competitor, error) { return nil, wan.ErrUnavailable }

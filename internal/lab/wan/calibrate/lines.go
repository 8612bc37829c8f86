package calibrate

import (
	"math"
	"slices"
	"time"

	"gonum.org/v1/gonum/stat"

	"github.com/commonweal/swarmweave/internal/lab/line"
	"github.com/commonweal/swarmweave/internal/lab/wan"
)

// Host 0 has the line under test, and host 2 a steady one.
const (
	lineMbit        = 12 // so that a full packet takes 1 ms
	lineRoundTripMs = 10
	lineHost        = "home"
)

var (
	flood   = stream{packetBytes: mtu, every: 500 * time.Microsecond, length: 6 * time.Second}
	trickle = stream{packetBytes: 100, every: time.Millisecond, length: 10 * time.Second}
	// sparse leaves each packet's jitter time to pass, so that none waits behind another.
	sparse = stream{packetBytes: 100, every: 25 * time.Millisecond, length: 10 * time.Second}
)

// lines has each kind of roughness by itself. What is random comes much more often than on any real line, so that a
// few seconds hold enough draws. What is asked follows from the scenario format's words alone, but for the replay.
var lines = []struct {
	line   line.Line
	stream stream
	read   func(recording) []Reading
}{
	{line.Line{BufferMs: 400}, flood, func(r recording) []Reading {
		return []Reading{{What: "buffer", Unit: "ms", Asked: 400, Measured: median(r.extrasMs())}}
	}},
	{line.Line{BufferMs: 10}, flood, func(r recording) []Reading {
		return []Reading{{What: "least buffer", Unit: "kB", Asked: 128, Measured: median(r.extrasMs()) * lineMbit / 8}}
	}},
	{line.Line{PolicerKB: 300}, flood, func(r recording) []Reading {
		firstLost := max(0, slices.IndexFunc(r, func(p probe) bool { return p.lost }))
		refilledKB := milliseconds(r[firstLost].sent-r[0].sent) * lineMbit / 8
		return []Reading{
			{What: "policer: rate", Unit: "Mbit/s", Asked: lineMbit, Measured: r.mbit()},
			{What: "policer: bucket", Unit: "kB", Asked: 300, Measured: float64(firstLost)*mtu/1000 - refilledKB},
			{What: "policer: queue", Unit: "ms", Asked: 0, Measured: median(r.extrasMs())},
		}
	}},
	{line.Line{JitterMs: 8}, sparse, func(r recording) []Reading {
		return []Reading{{What: "jitter: median", Unit: "ms", Asked: 8 * math.Ln2, Measured: median(r.extrasMs()), Noise: 0.4}}
	}},
	{line.Line{JitterMs: 8}, flood, func(r recording) []Reading {
		return []Reading{
			{What: "jitter: rate", Unit: "Mbit/s", Asked: lineMbit, Measured: r.mbit()},
			{What: "jitter: out of order", Unit: "%", Asked: 0, Measured: r.percent(func(p probe) bool { return p.overtook })},
		}
	}},
	{line.Line{Wander: line.Wander{Least: 0.4, EveryS: 0.002}}, flood, func(r recording) []Reading {
		return []Reading{{What: "wander: mean rate", Unit: "Mbit/s", Asked: 0.7 * lineMbit, Measured: r.mbit()}}
	}},
	{replayed, flood, func(r recording) []Reading {
		judgedMbit := lineMbit * replayed.Trace(0, lineHost).MeanSpeed(r.settled())
		return []Reading{{What: "the judge's mean rate", Unit: "Mbit/s", Asked: judgedMbit, Measured: r.mbit()}}
	}},
	{line.Line{Stall: line.Stall{EveryS: 0.05, LongestS: 0.04}}, trickle, func(r recording) []Reading {
		// A packet is held for over 10 ms if a stall lasts that much longer. Stalls that overlap add a little.
		heldPercent := 100 * -math.Expm1(-(30.0*30/2/40)/50)
		held := func(p probe) bool { return !p.lost && p.extraMs() > 10 }
		return []Reading{
			{What: "stall: held 10 ms", Unit: "%", Asked: heldPercent, Measured: r.percent(held), Noise: 2},
			{What: "stall: lost", Unit: "%", Asked: 0, Measured: r.percent(isLost)},
		}
	}},
	{line.Line{Bursts: line.Bursts{EveryS: 0.1, ForMs: 20}}, trickle, func(r recording) []Reading {
		return []Reading{
			{What: "bursts: lost", Unit: "%", Asked: 100 * -math.Expm1(-20.0/100), Measured: r.percent(isLost), Noise: 1.7},
			{What: "bursts: length", Unit: "ms", Asked: 20, Measured: median(r.gapsMs())},
		}
	}},
	{line.Line{Drift: line.Drift{MostMs: 40, EveryS: 0.05}}, sparse, func(r recording) []Reading {
		return []Reading{{What: "drift: mean, one way", Unit: "ms", Asked: 40.0 / 2 / 2, Measured: stat.Mean(r.extrasMs(), nil), Noise: 0.4}}
	}},
}

// replayed changes slowly, so the judge's figure is right only if it replays the same draws on the same clock.
var replayed = line.Line{Wander: line.Wander{Least: 0.1, EveryS: 2}, Stall: line.Stall{EveryS: 2, LongestS: 0.8}}

func isLost(p probe) bool { return p.lost }

func median(sorted []float64) float64 {
	if len(sorted) == 0 {
		return math.NaN()
	}
	return sorted[len(sorted)/2]
}

func roughNetwork(l line.Line) wan.Config {
	c := network(lineRoundTripMs)
	c.Hosts[0] = wan.Host{Name: lineHost, UpMbit: lineMbit, DownMbit: lineMbit, Reachable: true, Line: l}
	return c
}

// lineTrials load both directions of each line at once.
func lineTrials() (trials []trial) {
	for _, l := range lines {
		trials = append(trials, trial{roughNetwork(l.line), func(n *wan.Network) ([]Reading, error) {
			return bothWays(func(down bool) ([]Reading, error) {
				s := l.stream
				if s.to = senders; down {
					s.from, s.to = senders, 0
				}
				probes, err := s.record(n)
				if err != nil {
					return nil, err
				}
				return l.read(probes), nil
			})
		}})
	}
	return trials
}

package sim

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/line"
	"github.com/commonweal/swarmweave/internal/pb"
)

// In the rough story nothing fails. The peers have lines as homes have them, other people use those lines, and routes
// change. There are no packets here, so each of these is what a peer would see of it through TCP.

const (
	// Rough is that story.
	Rough Story = "rough"
	// households is its climate: nobody may be dropped, and no round may take long.
	households climate = "households"

	roughWarmUp = 16 * time.Second
	roughFloors = 14 // how long the story goes on
)

// roughness is what the rough story adds to one direction of a machine's access. The zero value adds nothing.
type roughness struct {
	line  line.Line
	trace *line.Trace
	flows []competitor
	// detours are the reroutes that this direction has its half of.
	detours []detour
}

// A competitor is somebody else's flow. It takes its fair share, and keeps a queue standing.
type competitor struct {
	span
	queue time.Duration
}

type detour struct {
	span
	delay time.Duration
}

func (s span) holds(at time.Duration) bool { return s.from <= at && at < s.to }

var householdFaults = []fault{
	{"somebody in the house of @ uploads", func(w *world, m *machine, until time.Duration) { w.compete(&m.up, until) }},
	{"somebody in the house of @ downloads", func(w *world, m *machine, until time.Duration) { w.compete(&m.down, until) }},
	{"@ is rerouted", func(w *world, m *machine, until time.Duration) {
		d := detour{span{w.now, until}, 10*time.Millisecond + w.upTo(90*time.Millisecond)}
		m.up.detours, m.down.detours = append(m.up.detours, d), append(m.down.detours, d)
	}},
}

// chooseRough decides the settings, and returns the number of peers.
func (w *world) chooseRough() int {
	floor := pick[time.Duration](w.dice, 4, 8) * time.Second
	w.climate = households
	return w.chooseSteady(128, floor, 10*floor)
}

// chooseSteady sizes the vector for a floor.
func (w *world) chooseSteady(chunkValues int, floor, deadline time.Duration) (peers int) {
	const chunksPerS = 80 // as on 10 Mbit/s
	w.chunkValues, w.roughFloor = chunkValues, floor
	w.layout = w.chunked()
	w.layout.Values = int(chunksPerS*w.roughFloor.Seconds()) * w.layout.ChunkValues
	w.settings = &pb.Settings{
		Values: uint64(w.layout.Values), Stages: 1, GroupMin: 16, GroupMax: 64,
		DeadlineMs: uint32(deadline.Milliseconds()),
	}
	w.calmAt = roughWarmUp + roughFloors*w.roughFloor
	return pick(w.dice, 6, 8, 12)
}

// layLines gives the machines their lines. The first two are fast and steady, and could aggregate for all, so the floor
// is always that of some other peer's own vector.
func (w *world) layLines(roughShare float64) {
	slowest := float64(w.layout.Bytes()) / w.roughFloor.Seconds()
	for i, m := range w.machines {
		m.declared, m.struck = nil, false
		if i < 2 {
			m.open, m.up.rate, m.down.rate = true, 30*slowest, 30*slowest
			continue
		}
		m.up.rate = slowest * []float64{1, 1.5, 2.5, 10}[(i-2)%4]
		m.down.rate = m.up.rate * pick(w.dice, 1.0, 4, 8)
		if w.chance(roughShare) {
			l := pick(w.dice, line.Homes()...)
			m.up.roughness = roughness{line: l, trace: l.Trace(w.Uint64(), m.name)}
			m.down.roughness = m.up.roughness
			w.say("world", "%s has the line %+v", m.name, l)
		}
	}
}

// brewRough plans what the households do.
func (w *world) brewRough() {
	w.layLines(pick(w.dice, 0, 0.4, 0.8))
	for range w.IntN(5) {
		kind, lasts := pick(w.dice, householdFaults...), w.upTo(w.calmAt)
		w.after(roughWarmUp+w.upTo(w.calmAt/2), func() { w.strike(kind, lasts) })
	}
}

// compete starts a flow with CUBIC, which keeps the buffer nearly full, or with BBR, which keeps about its round trip in it.
func (w *world) compete(l *link, until time.Duration) {
	queue := pick(w.dice, l.line.Buffer()*85/100, l.line.Buffer()*85/100, 20*time.Millisecond)
	if l.line.PolicerKB > 0 {
		queue = 0
	}
	l.flows = append(l.flows, competitor{span{w.now, until}, queue})
}

// share is the part of the link's full rate that the machine has at a moment, or will have after the stall it is in.
func (r *roughness) share(at time.Duration) float64 {
	users := 1.0
	for _, flow := range r.flows {
		if flow.holds(at) {
			users++
		}
	}
	return r.trace.Speed(at+r.trace.Stall(at)) / users
}

// extraDelay is what one direction adds to a message that is sent now.
func (w *world) extraDelay(l *link) (delay time.Duration) {
	for _, flow := range l.flows {
		if flow.holds(w.now) {
			delay = max(delay, flow.queue)
		}
	}
	for _, d := range l.detours {
		if d.holds(w.now) {
			delay += d.delay
		}
	}
	if l.line.JitterMs > 0 {
		delay += time.Duration(w.ExpFloat64() * l.line.JitterMs * float64(time.Millisecond))
	}
	return delay + l.trace.Drift(w.now)/2
}

// roughen returns how much longer a frame takes that has crossed both links, and adds what a meter would see of that
// to its lag. It comes after the lane's window, since TCP's own would grow to match.
func (p *peer) roughen(to *peer, sent *parcel) time.Duration {
	w, l := p.w, sent.lane
	if w.story != Rough {
		return 0
	}
	delay := w.extraDelay(&p.up) + w.extraDelay(&to.down)
	if p.up.trace.Loses(w.now) || to.down.trace.Loses(w.now) {
		delay += 2 * (p.delay + to.delay) // it is sent again
	}
	delay = max(delay, l.lastArrival-w.now) // frames stay in order
	if l.lastArrival == 0 || delay < l.leastDelay {
		l.leastDelay = delay
	}
	l.lastArrival = w.now + delay
	sent.lag += delay - l.leastDelay
	return delay
}

// floorFrom is the time in which every machine could send and get a vector on its true link.
func (w *world) floorFrom(start time.Duration) time.Duration {
	const step = 10 * time.Millisecond
	var ends []time.Duration
	for _, m := range w.machines {
		for _, l := range [...]*link{&m.up, &m.down} {
			at := start
			for left := float64(w.layout.Bytes()); left > 0; at += step {
				if l.trace.Stall(at) == 0 {
					left -= l.rateAt(at) * step.Seconds()
				}
			}
			ends = append(ends, at)
		}
	}
	return slices.Max(ends) - start
}

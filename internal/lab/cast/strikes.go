package cast

import (
	"cmp"
	"slices"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

// A Strike is a fault that has been resolved to hosts.
type Strike struct {
	ID    int
	Fault scenario.Fault
	Hit   []int
	// From is the other side of a cut. It means everyone else if the fault names none.
	From []int
}

// hampers reports whether the strike is a cut that leaves the host on its smaller side.
func (s Strike) hampers(host int) bool {
	switch {
	case s.Fault.Do != scenario.Cut:
		return false
	case s.Fault.From != "" && len(s.From) < len(s.Hit):
		return slices.Contains(s.From, host)
	default:
		return slices.Contains(s.Hit, host)
	}
}

// Strikes are those in force, oldest first.
type Strikes []Strike

// With returns the strikes in force after one more. A kill ends the pauses of those it hits, and any stop their freezes.
func (all Strikes) With(strike Strike) Strikes {
	next := slices.Clone(all)
	for i, earlier := range next {
		if strike.Fault.Do == scenario.Kill && earlier.Fault.Do == scenario.Pause || strike.Fault.Stops() && earlier.Fault.Do == scenario.Freeze {
			next[i].Hit = Without(earlier.Hit, strike.Hit)
		}
	}
	return append(next, strike)
}

// Without returns the strikes in force after one has ended.
func (all Strikes) Without(id int) Strikes {
	return slices.DeleteFunc(slices.Clone(all), func(s Strike) bool { return s.ID == id })
}

// Paused reports whether the host's process is stopped.
func (all Strikes) Paused(host int) bool { return all.any(scenario.Pause, host) }

// Halted reports whether the host's trainer stands still, with its peer or alone.
func (all Strikes) Halted(host int) bool { return all.Paused(host) || all.any(scenario.Freeze, host) }

// Away reports whether the host is halted or cut off, so that nobody should wait for it.
func (all Strikes) Away(host int) bool {
	return all.Halted(host) || slices.ContainsFunc(all, func(s Strike) bool { return s.hampers(host) })
}

// Sound reports whether the host has the link that the scenario gave it, and can use it.
func (all Strikes) Sound(host int) bool { return !all.Away(host) && !all.any(scenario.Throttle, host) }

// LinkMbit is the host's access link. In each direction the newest throttle counts.
func (all Strikes) LinkMbit(c Cast, host int) (up, down float64) {
	up, down = c[host].UpMbit, c[host].DownMbit
	for _, s := range all {
		if s.Fault.Do == scenario.Throttle && slices.Contains(s.Hit, host) {
			up, down = cmp.Or(s.Fault.UpMbit, up), cmp.Or(s.Fault.DownMbit, down)
		}
	}
	return up, down
}

// Compute is the host's speed. The newest slowdown counts.
func (all Strikes) Compute(c Cast, host int) float64 {
	for _, s := range slices.Backward(all) {
		if s.Fault.Do == scenario.Slow && slices.Contains(s.Hit, host) {
			return s.Fault.Compute
		}
	}
	return c[host].Compute
}

// Has reports whether the host misbehaves with a flaw.
func (all Strikes) Has(host int, flaw scenario.Flaw) bool {
	return slices.ContainsFunc(all, func(s Strike) bool {
		return s.Fault.Do == scenario.Misbehave && s.Fault.With == flaw && slices.Contains(s.Hit, host)
	})
}

func (all Strikes) any(action scenario.Action, host int) bool {
	return slices.ContainsFunc(all, func(s Strike) bool { return s.Fault.Do == action && slices.Contains(s.Hit, host) })
}

// Without returns the hosts that are not among others.
func Without(hosts, others []int) []int {
	return slices.DeleteFunc(slices.Clone(hosts), func(host int) bool { return slices.Contains(others, host) })
}

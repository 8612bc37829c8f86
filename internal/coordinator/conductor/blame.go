package conductor

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// ends are the seats at the two ends of a flow. If only one can be to blame for it, that one is both.
type ends struct{ from, to int }

func (e ends) has(seat int) bool { return e.from == seat || e.to == seat }

// sorted is the same for a flow and the one that comes back.
func (e ends) sorted() ends { return ends{min(e.from, e.to), max(e.from, e.to)} }

// cover picks few seats that between them have an end of every troubled flow: each flow has two ends,
// and mutual blame must cost the fewest peers. Among equals it picks one that has failed as an owner, then the one
// that is cut from the most others, the one with the fewest alibis, the one that has lagged with the most in this step, and the slowest.
func (s *stage) cover(troubled []ends) (picked []int) {
	if len(troubled) == 0 {
		return nil
	}
	speed := func(index int) float64 { return min(s.up(s.seats[index]).Likely, s.down(s.seats[index]).Likely) }
	for _, f := range s.flows {
		if f.hasLagged() {
			s.seats[f.from].lagsWith(s.seats[f.to])
		}
	}
	lagged := func(index int) int { return s.seats[index].laggedWith.CountWithout() }
	relieved := func(index int) int {
		if s.seats[index].relieved {
			return 1
		}
		return 0
	}
	alibis := s.alibis(troubled)
	for troubled = slices.Clone(troubled); len(troubled) > 0; {
		blamed := make([]int, len(s.seats))
		for _, f := range troubled {
			blamed[f.from]++
			blamed[f.to]++
		}
		worst := 0
		for index, count := range blamed {
			if cmp.Or(count-blamed[worst], relieved(index)-relieved(worst), s.seats[index].cuts-s.seats[worst].cuts, alibis[worst]-alibis[index],
				lagged(index)-lagged(worst), cmp.Compare(speed(worst), speed(index))) > 0 {
				worst = index
			}
		}
		picked = append(picked, worst)
		troubled = slices.DeleteFunc(troubled, func(f ends) bool { return f.has(worst) })
	}
	return picked
}

// alibis counts, for each end of a troubled flow, its flows in the same direction on which all that was sent came promptly.
func (s *stage) alibis(troubled []ends) []int {
	sends, receives := make([]bool, len(s.seats)), make([]bool, len(s.seats))
	for _, f := range troubled {
		sends[f.from], receives[f.to] = true, true
	}
	alibis := make([]int, len(s.seats))
	for _, f := range s.flows {
		if f.unsent() == f.size() || f.hasLagged() {
			continue
		}
		if sends[f.from] {
			alibis[f.from]++
		}
		if receives[f.to] {
			alibis[f.to]++
		}
	}
	return alibis
}

// hasLagged reports whether the flow has sent what has not arrived, or was long in arriving. On a slow link
// the short flows end first, and they must not clear it of the blame for the long one.
func (f *flow) hasLagged() bool { return f.stalled || f.missing > f.unsent() }

func (s *seat) lagsWith(other *seat) {
	s.laggedWith.Add(other.index)
	other.laggedWith.Add(s.index)
}

// describe names a few flows for the log.
func (s *stage) describe(flows []ends) string {
	const few = 3
	var names []string
	for _, f := range flows[:min(len(flows), few)] {
		from, to := s.seats[f.from], s.seats[f.to]
		name := fmt.Sprintf("%s(%.1f)>%s(%.1f)", from.name, 8e-6*s.up(from).Likely, to.name, 8e-6*s.down(to).Likely)
		if flow := s.flowBetween(f.from, f.to); flow != nil {
			name += fmt.Sprintf("[%d unsent, %d missing, %.2f Mbit/s]", flow.unsent(), flow.missing, 8e-6*flow.rate)
		}
		names = append(names, name)
	}
	return fmt.Sprintf("%d: %s", len(flows), strings.Join(names, " "))
}

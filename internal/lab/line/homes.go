package line

// Homes returns lines as homes have them, for whatever makes up swarms. They are those of scenarios/rough-24.yaml:
// DSL behind a deep buffer, Wi-Fi, satellite, policed cable, LTE and a busy block of flats.
func Homes() []Line {
	return []Line{
		{BufferMs: 900},
		{BufferMs: 300, JitterMs: 12, Wander: Wander{Least: 0.4, EveryS: 8}, Stall: Stall{EveryS: 30, LongestS: 1.5}},
		{JitterMs: 5, Drift: Drift{MostMs: 60, EveryS: 15}, Bursts: Bursts{EveryS: 3, ForMs: 20}},
		{PolicerKB: 128},
		{BufferMs: 600, JitterMs: 20, Wander: Wander{Least: 0.3, EveryS: 4}},
		{JitterMs: 4, Wander: Wander{Least: 0.5, EveryS: 12}},
	}
}

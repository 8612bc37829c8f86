// Package scenario describes a swarm, its network, its work and its faults.
package scenario

import (
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/line"
	"github.com/commonweal/swarmweave/internal/lab/wan/shape"
)

// A Scenario is one run of the lab. Load and Parse return valid ones; one built in Go needs Validate.
type Scenario struct {
	Name string `yaml:"name"`
	// Seed fixes the vectors, the picks of `any`, the churn, the loss and what rough lines do.
	Seed uint64 `yaml:"seed"`
	// Scale says that the true sizes and rates are so many times those written. See TrueMbit.
	Scale   float64 `yaml:"scale,omitempty"`
	Network Network `yaml:"network"`
	// CoordinatorSites has one coordinator's site in each place.
	CoordinatorSites []string `yaml:"coordinators,flow"`
	Archive          *Archive `yaml:"archive,flow,omitempty"`
	Entries          []Entry  `yaml:"peers"`
	Work             Work     `yaml:"work"`
	Faults           []Fault  `yaml:"faults,omitempty"`
	Churn            Churn    `yaml:"churn,omitempty"`
}

// DefaultMTU is that of an ordinary network.
const DefaultMTU = 1500

// A Network is what lies between the access links. Its matrices are in the order of Sites.
type Network struct {
	Sites []string    `yaml:"sites,flow"`
	RTTMs [][]float64 `yaml:"rtt_ms,flow"`
	// PathMbit caps the traffic from one host (row) to one other. It may be nil, and 0 is no cap.
	PathMbit    [][]float64           `yaml:"path_mbit,flow,omitempty"`
	LossPercent float64               `yaml:"loss_percent"`
	MTU         int                   `yaml:"mtu"`
	SharedLinks map[string]SharedLink `yaml:"shared_links,omitempty"`
}

// A SharedLink is one port in front of several peers. Traffic among them does not cross it.
type SharedLink struct {
	UpMbit   float64 `yaml:"up_mbit"`
	DownMbit float64 `yaml:"down_mbit"`
}

// An Entry makes Count alike peers. Start from NewEntry, which has the defaults.
type Entry struct {
	Name     string  `yaml:"name"`
	Count    int     `yaml:"count"`
	Site     string  `yaml:"site"`
	UpMbit   float64 `yaml:"up_mbit"`
	DownMbit float64 `yaml:"down_mbit"`
	AccessMs float64 `yaml:"access_ms"`
	Weight   float64 `yaml:"weight"`
	// DeclaredMbit is what the peer claims: nil for nothing, 0 for zero throughput.
	DeclaredMbit *float64  `yaml:"declared_mbit,omitempty"`
	Reachable    bool      `yaml:"reachable"`
	NAT          shape.NAT `yaml:"nat,omitempty"`
	SharedLink   string    `yaml:"shared_link,omitempty"`
	Compute      float64   `yaml:"compute"`
	ReadyAfterS  float64   `yaml:"ready_after_s"`
	JoinsAtRound int       `yaml:"joins_at_round"`
	Line         line.Line `yaml:"line,flow,omitempty"`
	Trainer      Trainer   `yaml:"trainer,omitempty"`
}

// A Trainer is a kind of script in a pipeline. The usual one contributes whenever it is asked, and draws nothing at random.
type Trainer string

const (
	// Once hands in once in each step, as the scripts of release 0.2.0 do.
	Once Trainer = "once"
	// Dropout makes another output each time that it computes a microbatch.
	Dropout Trainer = "dropout"
)

// HasDropout reports whether any trainer is of that kind.
func (s *Scenario) HasDropout() bool {
	return slices.ContainsFunc(s.Entries, func(e Entry) bool { return e.Trainer == Dropout })
}

// NewEntry returns an entry with every optional key at its default.
func NewEntry(name string, count int, site string, upMbit, downMbit float64) Entry {
	return Entry{
		Name: name, Count: count, Site: site, UpMbit: upMbit, DownMbit: downMbit,
		Weight: 1, Reachable: true, Compute: 1, JoinsAtRound: 1,
	}
}

// Work is what the trainers do. Start from NewWork, which has the defaults.
type Work struct {
	VectorMB  float64 `yaml:"vector_mb"`
	Rounds    int     `yaml:"rounds"`
	DeadlineS float64 `yaml:"deadline_s"`
	Stages    int     `yaml:"stages"`
	// GroupSize has the least and the most members of one averaging group.
	GroupSize    [2]int  `yaml:"group_size,flow"`
	PauseS       float64 `yaml:"pause_s"`
	StateMB      float64 `yaml:"state_mb"`
	Microbatches int     `yaml:"microbatches"`
	ActivationMB float64 `yaml:"activation_mb"`
	ComputeS     float64 `yaml:"compute_s"`
	// MicrobatchesWithinS, if above 0, is how long a step's microbatches may take, whatever the faults.
	MicrobatchesWithinS float64 `yaml:"microbatches_within_s,omitempty"`
	// TargetS, if above 0, is how long a round should take. Each peer's precision then follows from its link.
	TargetS float64   `yaml:"target_s,omitempty"`
	Kind    ValueKind `yaml:"values"`
	// NoBarrier has each trainer hand in PauseS after its own result, and not after everybody's.
	// It is off by default, so that each round starts together and can be held to its floor. Turn it on to see what a slow
	// downloader costs the next step, which the barrier hides. There is no gain to measure
	// (journal/45-judging-the-hard-end.md).
	NoBarrier bool `yaml:"no_barrier,omitempty"`

	// MicrobatchTokens, if above 0, makes this the real job.
	MicrobatchTokens int `yaml:"microbatch_tokens,omitempty"`
	// ActivationValues stands in place of ActivationMB.
	ActivationValues int   `yaml:"activation_values,omitempty"`
	ActivationCodec  Codec `yaml:"activation_codec,omitempty"`
	// Noise, if above 0, is the most error that a round may have.
	Noise float64 `yaml:"noise,omitempty"`
	// Overlap lets a step's microbatches run while the last step is averaged.
	Overlap bool `yaml:"overlap,omitempty"`
	// Depth is how many steps its trainers then ask for at once. With 0 they do as Python's do.
	Depth int `yaml:"depth,omitempty"`
	// UpdateS is how long a trainer of speed 1 does nothing else, on each result.
	UpdateS float64 `yaml:"update_s,omitempty"`
	// Graphs is of how many microbatches a trainer keeps the forward pass, or nil for all. It computes the others twice.
	Graphs *int `yaml:"graphs,omitempty"`
	// ExtraFrom, if above 0, is where the recipe's extra values begin. They are the rest of the vector.
	ExtraFrom uint64 `yaml:"extra_from,omitempty"`
}

// A ValueKind says what the trainers' vectors look like.
type ValueKind string

// The kinds of values.
const (
	Uniform   ValueKind = "uniform"
	Gradients ValueKind = "gradients"
)

// NewWork returns work with every optional key at its default.
func NewWork(vectorMB float64, rounds int, deadlineS float64) Work {
	return Work{
		VectorMB: vectorMB, Rounds: rounds, DeadlineS: deadlineS,
		Stages: 1, Kind: Uniform, GroupSize: [2]int{16, 64},
	}
}

// Values is the number of float32 values in a vector.
func (w Work) Values() uint64 { return uint64(math.Round(w.VectorMB * 1e6 / 4)) }

// HardEndS is the time from its first hand-in within which every round commits or aborts, however many die.
// Time without a leading coordinator does not count.
func (w Work) HardEndS() float64 { return 1.5*w.DeadlineS + 5 }

// Churn kills peers at random, and replaces each by a new one of the same entry.
type Churn struct {
	PercentPerMinute float64 `yaml:"percent_per_minute"`
	// PolitePercent of them are told to leave instead.
	PolitePercent float64 `yaml:"polite_percent,omitempty"`
}

// Seconds turns one of a scenario's times into a duration.
func Seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// SetRounds changes the number of rounds, and leaves out the faults and the peers that would come later.
func (s *Scenario) SetRounds(rounds int) {
	s.Work.Rounds = rounds
	s.Faults = slices.DeleteFunc(s.Faults, func(f Fault) bool { return f.Round > rounds })
	s.Entries = slices.DeleteFunc(s.Entries, func(e Entry) bool { return e.JoinsAtRound > rounds })
}

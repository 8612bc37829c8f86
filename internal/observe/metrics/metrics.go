// Package metrics tells Prometheus about a run or a peer. Every figure is worked out when it is asked for, so it
// costs nothing between scrapes, and no label grows with the number of peers.
package metrics

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/trainer"
)

const bytesPerMbit = 1e6 / 8

// A sheet takes the figures of one scrape. Labels are a name and a value in turn.
type sheet chan<- prometheus.Metric

func (s sheet) put(kind prometheus.ValueType, name, help string, value float64, labels []string) {
	fixed := prometheus.Labels{}
	for i := 0; i < len(labels); i += 2 {
		fixed[labels[i]] = labels[i+1]
	}
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("swarmweave_"+name, help, nil, fixed), kind, value)
}

func (s sheet) gauge(name, help string, value float64, labels ...string) {
	s.put(prometheus.GaugeValue, name, help, value, labels)
}

func (s sheet) counter(name, help string, count int, labels ...string) {
	s.put(prometheus.CounterValue, name, help, float64(count), labels)
}

func (s sheet) flag(name, help string, holds bool, labels ...string) {
	value := 0.0
	if holds {
		value = 1
	}
	s.gauge(name, help, value, labels...)
}

// A scrape is a collector that describes nothing in advance.
type scrape func(sheet)

func (scrape) Describe(chan<- *prometheus.Desc)         {}
func (fill scrape) Collect(to chan<- prometheus.Metric) { fill(to) }

func (fill scrape) handler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(fill, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

// OfRun serves a coordinator's metrics.
func OfRun(look func() observe.Overview) http.Handler {
	return scrape(func(s sheet) {
		o := look()
		for _, verdict := range []string{observe.Healthy, observe.Idle, observe.Paused, observe.Stopped, observe.Finished, observe.Strained, observe.Stalled} {
			s.flag("health", "1 for the verdict on the run.", o.Health.Verdict == verdict, "verdict", verdict)
		}
		s.gauge("plan", "The newest plan's version.", float64(o.Plan))
		s.gauge("deadline_seconds", "The deadline of the newest plan's steps.", o.DeadlineS)
		s.gauge("learning_rate_factor", "The organiser's factor on the learning rate.", o.LearningRateFactor)
		s.learning(o.Learning)
		s.guard(o)
		for state, count := range o.Peers {
			s.gauge("peers", "Peers by state.", float64(count), "state", state)
		}
		for _, c := range o.Coordinators {
			s.flag("coordinator_up", "1 if the conductor hears of the coordinator.", c.State != observe.Missing, "address", c.Address)
		}
		s.counter("rounds_total", "Rounds by outcome.", o.Totals.Committed, "outcome", "committed")
		s.counter("rounds_total", "Rounds by outcome.", o.Totals.Aborted, "outcome", "aborted")
		s.counter("repaired_rounds_total", "Rounds that committed after more than one attempt, or a repair of microbatches.", o.Totals.Repaired)
		for cause, count := range o.Totals.Causes {
			s.counter("aborted_steps_total", "A pipeline's aborted steps, by cause.", count, "cause", cause)
		}
		for fault, count := range o.Totals.Faults {
			s.counter("repairs_total", "The times that others took a peer's microbatches over, by its fault.", count, "fault", fault)
		}
		for reason, count := range o.Totals.Drops {
			s.counter("drops_total", "Drops by reason. A peer that stays out counts once.", count, "reason", reason)
		}
		for index, stage := range o.Stages {
			s.stage(stage, "stage", strconv.Itoa(index))
		}
		for index, c := range o.Checkpoints {
			s.checkpoints(c, "stage", strconv.Itoa(index))
		}
	}).handler()
}

func (s sheet) learning(l observe.Learning) {
	s.put(prometheus.CounterValue, "samples_total", "The weights of the first stage's committed hand-ins.", l.Samples, nil)
	s.gauge("samples_per_second", "The same a second, over the last few steps.", l.SamplesPerS)
	if len(l.Losses) > 0 {
		s.gauge("loss", "The weighted mean of the losses that the trainers last gave.", l.Losses[len(l.Losses)-1].Loss)
	}
}

func (s sheet) guard(o observe.Overview) {
	atWork := slices.DeleteFunc(slices.Clone(o.Suspects), func(suspect observe.Suspect) bool { return suspect.SuspendedStep > 0 })
	s.gauge("suspects", "Peers that the guard names, and that still count.", float64(len(atWork)))
	s.flag("loss_jumped", "1 while the loss is far above its best.", o.Learning.GoodStep > 0)
}

func (s sheet) stage(stage observe.Stage, labels ...string) {
	s.gauge("stage_step", "The stage's open step.", float64(stage.Step), labels...)
	s.gauge("stage_members", "The peers that work in the open round.", float64(stage.Members), labels...)
	if stage.Slowest != nil {
		s.gauge("stage_slowest_link_seconds", "What the slowest link needs for its part in a round.", stage.Slowest.NeedS, labels...)
	}
	if last := stage.Last; last != nil {
		s.gauge("stage_wait_seconds", "The last round, from its first hand-in to its receipt.", last.WaitS, labels...)
		if m := last.Measures; m != nil {
			s.gauge("stage_largest_size_ratio", "The last round's largest gradient, over the most that is usual for its weight.", float64(m.LargestSize), labels...)
			s.gauge("stage_least_agreement_ratio", "The least cosine of a gradient to the others in the last round.", float64(m.LeastAgreement), labels...)
			s.gauge("stage_weighed_down", "The members that the last round counted for less than they claimed.", float64(m.WeighedDown), labels...)
		}
		if last.FloorS > 0 {
			s.gauge("stage_floor_seconds", "The least that the last round could have taken on the estimated links.", last.FloorS, labels...)
		}
	}
}

func (s sheet) checkpoints(c observe.Checkpointing, labels ...string) {
	s.gauge("stage_checkpoint_step", "The step of the stage's newest checkpoint.", float64(c.Step), labels...)
	s.gauge("stage_settled_step", "That of the newest which anybody may load.", float64(c.SettledStep), labels...)
	s.gauge("stage_checkpoint_copies", "How many disks that answer have that one, up to 12.", float64(c.Copies), labels...)
	s.flag("stage_disputed", "1 if two computations have differed since the newest checkpoint, or an archive objects.", len(c.Disagreeing) > 0 || c.Objected, labels...)
}

// MountPeer adds a volunteer's metrics and health checks to some routes.
func MountPeer(routes *http.ServeMux, look func() (trainer.Status, error)) {
	routes.Handle("GET /metrics", ofPeer(look))
	routes.Handle("GET /readyz", Readiness(func() error {
		status, err := look()
		if err == nil && (!status.Ready || !status.Connected) {
			return errors.New("the peer is not placed and measured yet, or hears no conductor: `swarmweave status` says which")
		}
		return err
	}))
}

// Readiness answers 200, or 503 and the reason.
func Readiness(check func() error) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		if err := check(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	}
}

func ofPeer(look func() (trainer.Status, error)) http.Handler {
	return scrape(func(s sheet) {
		status, err := look()
		s.flag("peer_ready", "1 if the peer is placed, measured and hears a conductor.", err == nil && status.Ready && status.Connected)
		if err != nil {
			return
		}
		s.flag("peer_reachable", "1 if others can dial the peer.", status.Reachable)
		s.flag("peer_dropped", "1 if the open round goes without the peer.", status.Dropped != "")
		s.gauge("peer_stage", "The peer's stage.", float64(status.Stage))
		s.gauge("peer_step", "The stage's open step.", float64(status.Step))
		s.gauge("peer_share_ratio", "How much of a vector the peer aggregates.", status.Share)
		s.gauge("peer_link_bytes_per_second", "The link, as measured.", status.UpMbit*bytesPerMbit, "direction", "up")
		s.gauge("peer_link_bytes_per_second", "The link, as measured.", status.DownMbit*bytesPerMbit, "direction", "down")
	}).handler()
}

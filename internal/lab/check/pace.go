package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// Without the barrier no single wait tells how a swarm fares. Its pace does, and what that costs each peer.

// A Pace is how fast a run without the barrier went, from its first hand-in until its last decision.
type Pace struct {
	// StepsPerMinute counts the committed steps of an average stage, and ContributionsPerMinute all their members.
	StepsPerMinute         Figure `json:"steps_per_minute"`
	ContributionsPerMinute Figure `json:"contributions_per_minute"`
	Peers                  []Peer `json:"peers"`
}

// A Peer is how one peer fared.
type Peer struct {
	Name string `json:"name"`
	// WaitsS run from its own hand-in until it held the average, for each round that counted it.
	WaitsS map[uint64]Figure `json:"waits_s"`
	// LeftOut has the rounds that it ran through and that went without it, once it has been eligible or counted.
	LeftOut []uint64 `json:"left_out"`
}

func (r *run) pace() *Pace {
	if r.Work.HasBarrier() {
		return nil
	}
	whole, commits, members := span{never, 0}, 0, 0
	for _, round := range r.rounds {
		if round.decidedS != never {
			whole = span{min(whole.fromS, round.startS), max(whole.toS, round.decidedS)}
		}
		if round.committed() {
			commits, members = commits+1, members+len(round.receipt.Members)
		}
	}
	minutes := max(0, whole.lengthS()) / 60
	pace := &Pace{
		StepsPerMinute:         Figure(float64(commits) / float64(r.Work.Stages) / minutes),
		ContributionsPerMinute: Figure(float64(members) / minutes),
	}
	for _, name := range slices.Sorted(maps.Keys(r.peers)) {
		pace.Peers = append(pace.Peers, r.fateOf(name))
	}
	return pace
}

func (r *run) fateOf(name string) Peer {
	peer := Peer{Name: name, WaitsS: map[uint64]Figure{}, LeftOut: []uint64{}}
	var round *round
	expected := false
	for step := uint64(1); step <= uint64(r.Work.Rounds); step++ {
		round, _ = r.roundOf(name, step, round)
		expected = expected || slices.ContainsFunc(round.eligible, func(p *part) bool { return p.Name == name })
		switch p := round.parts[name]; {
		case p != nil && p.member:
			expected = true
			if handedInS, found := round.lastCountedS(name); found && p.heldS != never {
				peer.WaitsS[step] = Figure(p.heldS - handedInS)
			}
		case expected && round.committed() && r.runsThrough(name, span{round.startS, round.decidedS}):
			peer.LeftOut = append(peer.LeftOut, step)
		}
	}
	return peer
}

// table has a row for each kind of peer.
func (p *Pace) table() string {
	if p == nil {
		return ""
	}
	waits, leftOut := map[string][]Figure{}, map[string]int{}
	for _, peer := range p.Peers {
		entry := peer.Name[:strings.LastIndex(peer.Name, "-")]
		waits[entry] = slices.AppendSeq(waits[entry], maps.Values(peer.WaitsS))
		leftOut[entry] += len(peer.LeftOut)
	}
	var text strings.Builder
	columns := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(columns, "\npeers\taverages\tleft out\town wait s: median\tworst\t\n")
	for _, entry := range slices.Sorted(maps.Keys(waits)) {
		spread := spreadOf(waits[entry])
		fmt.Fprintf(columns, "%s\t%d\t%d\t%s\t%s\t\n", entry, len(waits[entry]), leftOut[entry], spread.Median, spread.Worst)
	}
	_ = columns.Flush() // a strings.Builder takes everything
	fmt.Fprintf(&text, "Without the barrier: %s steps and %s contributions a minute.\n", p.StepsPerMinute, p.ContributionsPerMinute)
	return text.String()
}

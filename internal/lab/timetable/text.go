package timetable

import (
	"fmt"
	"strings"
)

var (
	markNames = [marks]string{"First pass", "Last forward pass", "Microbatches over", "Handed in", "Holds the result", "Has the commit"}
	waitNames = [marks]string{"its first microbatch", "more microbatches", "gradients to come back, and the close", "its own hand-in", "the round", "the other stages, and the ledger"}
)

// String gives Markdown tables.
func (t Timetable) String() string {
	var text strings.Builder
	say := func(format string, args ...any) { text.WriteString(fmt.Sprintf(format, args...) + "\n") }
	say("| Seconds from a step's first pass | %d calm steps: half | 90%% | Last | %d with a fault: half | 90%% | Last |", t.Calm.Count, t.Struck.Count)
	say("|%s", strings.Repeat(" --- |", 7))
	for mark, name := range markNames {
		calm, struck := t.Calm.Tails[mark], t.Struck.Tails[mark]
		say("| %s | %.1f | %.1f | %.1f | %.1f | %.1f | %.1f |", name, calm.HalfS, calm.MostS, calm.LastS, struck.HalfS, struck.MostS, struck.LastS)
	}
	say("\nFrom a hand-in to its average takes %.1f s in the median, and %.1f s at the p99.\n", t.TypicalWaitS, t.SlowWaitS)
	say("| A worker's seconds in a step, up to the 90%% | Calm | With a fault |\n| --- | --- | --- |")
	say("| Computing | %.1f | %.1f |", t.Calm.ComputingS, t.Struck.ComputingS)
	for mark, name := range waitNames {
		say("| Waiting for %s | %.1f | %.1f |", name, t.Calm.WaitingS[mark], t.Struck.WaitingS[mark])
	}
	say("\n| Uplink, Mbit/s | Workers | Of the work | Computing | Sending | Receiving | Peer's cores | Steps with the last forward pass | Last to hold the result |")
	say("|%s", strings.Repeat(" --- |", 9))
	for _, l := range t.Lines {
		say("| %g | %.0f | %.0f%% | %.0f%% | %.0f%% | %.0f%% | %.2f | %d | %d |",
			l.UpMbit, l.Workers, 100*l.Work, 100*l.Computing, 100*l.Sending, 100*l.Receiving, l.Cores, l.Last[LastForward], l.Last[Holds])
	}
	return text.String()
}

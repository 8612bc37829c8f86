package commit_test

import (
	"flag"
	"os/exec"
	"regexp"
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// Off by default, as it is slow. It shows that the search finds each planted bug: turn it on after a change to the commit core.
// There is no other gain to measure (journal/46-the-search.md).
var plant = flag.Bool("plant", false, "search once with each planted bug, which takes some minutes")

// Each bug replaces a piece of a file, in a copy that the compiler is given instead. The search must say what it breaks.
var plantedBugs = []struct{ name, file, sound, buggy, breaks string }{
	{"two disks are enough", "decide.go", "Copies = 3", "Copies = 2", "on only 2 disks"},
	{"a result in memory counts as on disk", "decide.go", "holds && p.report.Result.OnDisk", "holds", "on only"},
	{"digests are not compared", "decide.go", "if result.Whole && holders > 0 &&", "if false &&", "its digest is of"},
	{"tags are not compared", "decide.go", " || otherTag {", " || (false && otherTag) {", "its digest is of"},
	{"the hard end waits for a vetoed commit", "decide.go", "if over {", "if over && !veto {", "still open at its hard end"},
	{"a lagging download is waited for", "decide.go", "!p.holds && !p.terms.Lagging }", "!p.holds }", "until the hard end"},
	{"the hard end is too late", "clock.go", "r.deadline*3/2", "r.deadline*2", "past its due time|still open"},
	{"extensions have no limit", "clock.go", "-max(time.Second, r.deadline/8)", "time.Hour", "past its due time"},
	{"time to send again is not given", "clock.go", "max(p.grace, p.terms.Allowance)", "p.grace", "not known to be late|nothing was ever wrong"},
	{"a retry gives no time to hear of it", "round.go", "retried && p.state == Delivered", "false", "not known to be late"},
	{"a pause counts", "clock.go", "r.startedAt.Add(gap), to", "r.startedAt, to", "not known to be late"},
	{"a leader may claim to have been paused while it led", "clock.go", "latest(from, r.ledAt)", "from", "clock is put back"},
	{"a missing hand-in is waited for", "membership.go", "return NoHandIn, late", "return NoHandIn, false", "past its due time"},
	{"a member is late before the owners say so", "membership.go", " || !lacking", "", "not known to be late"},
	{"the planner may drop a member whose parts have arrived", "proposals.go", "!r.isWanted(i)", "r.peers[i].state == Dropped", "had all arrived"},
	{"the planner may drop a member that will be in time", "proposals.go", "!arrival.After(due)", "due.IsZero()", "forecast to be in time"},
	{"a guest may be admitted", "proposals.go", " || i >= r.seats", "", "no right to count"},
	{"a revoked peer may be admitted", "proposals.go", " || p.revoked", "", "no right to count"},
	{"a rejected hand-in may be admitted", "proposals.go", " || p.rejected", "", "no right to count"},
	{"the close shelters an invalid hand-in", "evidence.go", "p.state != Dropped {", "p.state != Dropped && !r.fixed {", "in spite of a finding|the membership closes"},
	{"a finding about a later hand-in drops the first", "evidence.go", "handIn != p.Contribution", "!p.Known()", "not in the round"},
	{"what a revoked guest has reduced is kept", "evidence.go", " || !p.revoked", "", "a retry does not go"},
	{"a guest's disk counts", "decide.go", "p.state != Dropped && p.presence != Gone && p.report", "p.presence != Gone && p.report", "on only"},
	{"an owner's own parts are safe without a mirror", "uploads.go", "u.exposed.Add(piece.Owner)", "", "a single failure"},
	{"a mirror is taken to have what it lacks", "uploads.go", "u.exposed.AddAll(mirror.report.LacksCopies)", "", "a single failure"},
	{"a mirror is taken to copy what it has not been told to", "uploads.go", " || !mirror.report.Copies.Has(i)", "", "a single failure"},
	{"one owner's report stands for all slices", "uploads.go", "u.complete && owner.reported", "!r.retrying && owner.reported", "has yet to arrive|past its due time"},
	{"only the last slice's copies count", "uploads.go", "u.exposed.AddAll(mirror.report.LacksCopies)", "u.exposed = append(vector.Set{}, mirror.report.LacksCopies...)", "a single failure"},
	{"a sender is blamed for an owner that cannot receive", "uploads.go", "if owner.serves() && owner.presence == Present {", "if true {", "not known to be late"},
	{"the planner may admit after the close", "proposals.go", "p.state != Dropped || r.fixed ||", "p.state != Dropped ||", "into a closed membership"},
	{"one holder is enough to close", "membership.go", "r.holders() >= 2", "r.holders() >= 1", "a single failure"},
	{"the membership closes before all hand-ins are known", "membership.go", " && r.knowsHandIns()", "", "a single failure"},
	{"a dead member is dropped though the result is held", "membership.go", "late || r.count(mayHold) == 0", "true", "a single failure"},
	{"one full disk costs its member the round", "membership.go", "!settled); out {", "!settled); out || (p.state != Dropped && p.report.Result.DiskFailed) {", "not known to be late"},
	{"a small stage waits for a full disk", "decide.go", " && !p.report.Result.DiskFailed", "", "aborted"},
	{"a retry keeps its attempt's number", "round.go", "r.attempt++", "", "aborted"},
	{"a successor forgets the close", "takeover.go", "h.Attempt, h.Closed, h.Closed", "h.Attempt, false, false", "closed membership"},
	{"a successor takes unheard holders for none", "takeover.go", "p.unheard = h.Closed", "", "a single failure"},
	{"the planner may recode a member whose parts have arrived", "codings.go", " || !r.isWanted(i)", "", "had all arrived"},
	{"the planner may recode the result after the close", "codings.go", "if r.fixed {", "if false {", "closed membership"},
	{"a new result keeps its attempt", "codings.go", "r.retry()", "", "a retry does not go"},
	{"a successor forgets the codings", "takeover.go", "slices.Clone(h.Codings), h", "slices.Repeat(h.Codings[:min(1, len(h.Codings))], r.seats), h", "would record"},
	{"a replaced hand-in keeps its attempt", "replace.go", "r.retry()", "", "a retry does not go|the membership closes"},
	{"a replaced hand-in restarts the clock", "replace.go", "p.grace = max(p.grace, now.Sub(r.startedAt))", "r.startedAt = now", "past its due time|still open"},
	{"a replaced hand-in has no time of its own", "replace.go", "now.Sub(r.startedAt)", "0", "not known to be late"},
	{"a closed membership keeps its hand-ins", "replace.go", " || p.rejected", " || p.rejected || r.fixed", "has replaced|the membership closes"},
	{"the ledger does not fence", "takeover_test.go", "if epoch == l.epoch {", "if true {", "second outcome"},
}

// These bugs show only in a large scope, so the search goes straight there.
var shownBy = map[string]string{
	"a mirror is taken to have what it lacks":                "fair with mirrors, one fault",
	"a mirror is taken to copy what it has not been told to": "fair with mirrors, two faults",
	"one owner's report stands for all slices":               "hostile, two slices",
	"only the last slice's copies count":                     "two slices with mirrors",
	"the planner may recode the result after the close":      "a target",
	"a successor forgets the codings":                        "a target",
	"a replaced hand-in keeps its attempt":                   "repair",
	"a replaced hand-in restarts the clock":                  "hostile, no fault, two repairs",
	"a replaced hand-in has no time of its own":              "hostile, no fault, two repairs",
	"a closed membership keeps its hand-ins":                 "repair",
	"a small stage waits for a full disk":                    "fair, two faults",
	"a successor takes unheard holders for none":             "fair, two faults",
}

// TestPlantedBugs always sees that each bug can still be planted. With -plant it sees that each is found, and logs the trace.
func TestPlantedBugs(t *testing.T) {
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			overlay := testkit.Overlay(t, testkit.Edit{File: bug.file, Sound: bug.sound, Buggy: bug.buggy})
			if !*plant {
				return
			}
			run := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlay, "-failfast", "-timeout", "1h", "-run", "^TestSearch$/"+shownBy[bug.name], ".", "-full")
			output, err := run.CombinedOutput()
			if !regexp.MustCompile("broken promise: .*(" + bug.breaks + ")").Match(output) {
				t.Fatalf("the search does not find %q (%v):\n%s", bug.breaks, err, output)
			}
			t.Logf("%s", regexp.MustCompile(`TestSearch/(?s:.*)\d\. .*`).Find(output))
		})
	}
}

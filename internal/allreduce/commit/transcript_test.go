package commit_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/vector"
)

const (
	plan, step = 1, 1
	// With this deadline the last call for parts is at 58.2 s, and the hard end at 63.2 s.
	deadline = 40 * time.Second
)

var origin = time.Unix(1e9, 0)

// A transcript drives a round whose members are named by letters.
type transcript struct {
	round    *commit.Round
	statuses []commit.Status
	now      time.Time
}

// replay runs a script. A line is a verb, then the members or the time that it applies to, then "=>" and the round's
// answer, unless it must have none. As with real reports, what was said of uploads lapses with each new attempt.
func replay(t *testing.T, members int, script string) {
	t.Helper()
	s := &transcript{now: origin}
	s.open(members)
	for line := range strings.Lines(strings.TrimSpace(script)) {
		command, want, _ := strings.Cut(line, "=>")
		words := strings.Fields(command)
		if got := strings.Join(s.do(words[0], words[1:]), ", "); got != strings.TrimSpace(want) {
			t.Fatalf("%s: the round answered %q", strings.TrimSpace(line), got)
		}
	}
}

func (s *transcript) open(size int) {
	members := make([]commit.Member, size)
	for i := range members {
		members[i].ID = uint64(i + 1)
	}
	s.round, s.statuses = commit.New(plan, step, deadline, members), make([]commit.Status, size)
}

func (s *transcript) do(verb string, args []string) (answers []string) {
	switch verb {
	case "tick":
		s.now = origin.Add(duration(args[0]))
		return s.tick()
	case "asleep":
		s.round.Skip(duration(args[0]))
	case "takeover":
		old := s.round
		s.open(len(old.Members))
		s.round.Resume(commit.Handover{Attempt: old.Attempt, Members: old.Members, Closed: old.IsFixed()})
		s.round.Start(old.StartedAt())
	default:
		for _, letter := range args[0] {
			if !s.doFor(int(letter-'A'), verb, args[1:]) {
				answers = append(answers, "refuses "+string(letter))
			}
		}
	}
	return answers
}

func (s *transcript) doFor(i int, verb string, args []string) (allowed bool) {
	r, status := s.round, &s.statuses[i]
	switch verb {
	case "hand-in":
		r.HandIn(i, allreduce.Contribution{HandIn: 7, Weight: 1})
		r.Start(s.now)
	case "uploading":
		status.Upload = commit.Uploading
	case "delivered":
		status.Upload = commit.Delivered
	case "safe":
		status.Upload = commit.Safe
	case "gone":
		status.Presence = commit.Gone
	case "lagging":
		status.Lagging = true
	case "holds-nothing":
		r.Report(i, commit.Result{})
	case "holds", "stored", "disk-full":
		r.Report(i, commit.Result{Tag: r.Tag(), Whole: true, OnDisk: verb == "stored", DiskFailed: verb == "disk-full"})
	case "differs":
		r.Report(i, commit.Result{Tag: r.Tag(), Whole: true, OnDisk: true, Digest: vector.Digest{1}})
	case "extend":
		r.Extend(i, duration(args[0]))
	case "drop":
		return r.Drop(i)
	case "admit":
		return r.Admit(s.now, i)
	default:
		panic("a transcript has no verb " + verb)
	}
	return true
}

var causes = [...]string{commit.Lost: "lost", commit.NoHandIn: "no hand-in", commit.Late: "late", commit.NoCopy: "no copy"}

func (s *transcript) tick() (answers []string) {
	r, wasClosed := s.round, s.round.IsFixed()
	for i, status := range s.statuses {
		r.Observe(i, status)
	}
	for _, drop := range r.Review(s.now, false) {
		answers = append(answers, fmt.Sprintf("drops %c (%s)", 'A'+drop.Member, causes[drop.Cause]))
	}
	if r.IsFixed() && !wasClosed {
		answers = append(answers, "closes")
	}
	switch decision := r.Decide(s.now, false); {
	case decision.Abort != "":
		return append(answers, "aborts")
	case decision.Tag != 0:
		committed := "commits "
		for i, m := range r.Members {
			if m.State != commit.Dropped {
				committed += string(rune('A' + i))
			}
		}
		return append(answers, committed)
	case r.IsRetrying():
		r.Announce()
		for i := range s.statuses {
			s.statuses[i].Upload = commit.Expected
		}
		return append(answers, fmt.Sprint("attempt ", r.Attempt))
	}
	return answers
}

func duration(text string) time.Duration {
	d, err := time.ParseDuration(text)
	if err != nil {
		panic(err)
	}
	return d
}

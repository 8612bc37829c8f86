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

// A transcript drives a round whose members are named by letters. Two guests own and mirror the whole vector.
type transcript struct {
	round   *commit.Round
	members []status
	now     time.Time
}

// A status is what a script has said of a member.
type status struct {
	presence commit.Presence
	terms    commit.Terms
	upload   commit.State // the guests report accordingly, or not at all while nobody has one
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
	seats := make([]commit.Seat, size)
	for i := range seats {
		seats[i].ID = id(i)
	}
	s.round, s.members = commit.New(plan, step, deadline, seats), make([]status, size)
	s.announce()
}

func (s *transcript) guests() (owner, mirror int) {
	return s.round.Enlist(100, 0), s.round.Enlist(101, 0)
}

func (s *transcript) announce() {
	owner, mirror := s.guests()
	s.round.Announce(s.now, []allreduce.Slice{{Owner: owner, To: 1}}, []allreduce.Slice{{Owner: mirror, To: 1}})
	for i := range s.members {
		s.members[i].upload = commit.Expected
	}
}

func (s *transcript) do(verb string, args []string) (answers []string) {
	owner, _ := s.guests()
	switch verb {
	case "tick":
		s.now = origin.Add(duration(args[0]))
		return s.tick()
	case "asleep":
		s.round.Pause(origin.Add(duration(args[0])), origin.Add(duration(args[1])))
	case "takeover":
		old := s.round
		handover := commit.Handover{Attempt: old.Attempt(), Closed: old.IsFixed()}
		for i := range s.members {
			handover.Seats = append(handover.Seats, commit.Inherited{Contribution: old.Peer(i).Contribution(), Dropped: old.Peer(i).State() == commit.Dropped})
		}
		s.open(len(s.members))
		s.round.Resume(handover)
		s.round.ResumeClock(s.now, old.Clock(s.now), 0)
	case "owner-revoked":
		s.round.Revoke(owner)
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
	r, status := s.round, &s.members[i]
	switch verb {
	case "hand-in":
		r.HandIn(i, first.contribution())
		r.Start(s.now)
	case "uploading":
		status.upload = commit.Uploading
	case "delivered":
		status.upload = commit.Delivered
	case "safe":
		status.upload = commit.Safe
	case "gone":
		status.presence = commit.Gone
	case "lagging":
		status.terms.Lagging = true
	case "revoke":
		r.Revoke(i)
	case "reject":
		return r.Reject(i, first.contribution())
	case "holds-nothing":
		r.Report(i, commit.Report{})
	case "holds", "stored", "disk-full":
		r.Report(i, commit.Report{Result: commit.Result{Tag: r.Tag(), Whole: true, OnDisk: verb == "stored", DiskFailed: verb == "disk-full"}})
	case "differs":
		r.Report(i, commit.Report{Result: commit.Result{Tag: r.Tag(), Whole: true, OnDisk: true, Digest: vector.Digest{1}}})
	case "extend":
		status.terms.Allowance += duration(args[0])
	case "drop":
		return r.Drop(s.now, i, s.now.Add(time.Hour))
	case "admit":
		return r.Admit(s.now, i)
	default:
		panic("a transcript has no verb " + verb)
	}
	return true
}

var causes = [...]string{commit.Lost: "lost", commit.NoHandIn: "no hand-in", commit.Late: "late"}

// passOn turns the statuses into evidence. Of a member without one, the owner says that it has its parts, and the mirror that it has not.
func (s *transcript) passOn() {
	var owner, mirror commit.Report
	said := false
	for i, status := range s.members {
		s.round.Observe(i, status.presence)
		s.round.Propose(i, status.terms)
		if said = said || status.upload != commit.Expected; s.round.Peer(i).State() == commit.Dropped {
			continue
		}
		if mirror.Copies.Add(i); status.upload != commit.Safe {
			mirror.LacksCopies.Add(i)
		}
		if status.upload == commit.Uploading {
			owner.LacksParts.Add(i)
		}
	}
	if i, j := s.guests(); said {
		s.round.Report(i, owner)
		s.round.Report(j, mirror)
	}
}

func (s *transcript) tick() (answers []string) {
	r, wasClosed := s.round, s.round.IsFixed()
	s.passOn()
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
		for i := range s.members {
			if r.Peer(i).State() != commit.Dropped {
				committed += string(rune('A' + i))
			}
		}
		return append(answers, committed)
	case r.IsRetrying():
		s.announce()
		return append(answers, fmt.Sprint("attempt ", r.Attempt()))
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

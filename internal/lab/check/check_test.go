package check_test

import (
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/check"
	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/trainer"
)

func twoRounds(s *scenario.Scenario) { s.Work.Rounds = 2 }

func TestSoundFolder(t *testing.T) {
	r := newRecord(t, nil, func(s *scenario.Scenario) { s.Work.Stages = 2 })
	r.add(history.Event{Kind: history.Sent, AtS: 150, Name: "uni-0", Step: 1, Bytes: 2e6})
	r.add(history.Event{Kind: history.Load, AtS: 150, Packets: 1000, LatePackets: 11, CPUPercent: 40})
	dir := t.TempDir()
	w, err := history.Create(filepath.Join(dir, history.FileName))
	if err != nil {
		t.Fatal(err)
	}
	for _, e := range r.events {
		w.Write(e)
	}
	if w.Close() != nil || r.Save(filepath.Join(dir, scenario.FileName)) != nil {
		t.Fatal("could not write the folder")
	}
	report, err := check.Folder(dir, 0)
	if err != nil || report.Err() != nil {
		t.Fatal(err, report.Table())
	}
	if table := report.Table(); !strings.Contains(table, "ratio median 4.55") || !strings.Contains(table, "OVERLOADED") {
		t.Error(table)
	}

	var written check.Report
	text, _ := os.ReadFile(filepath.Join(dir, check.ReportName))
	if err := json.Unmarshal(text, &written); err != nil {
		t.Fatal(err)
	}
	first := written.Rounds[0]
	for what, ok := range map[string]bool{
		"violations": strings.Contains(string(text), `"violations": []`),
		"overload":   written.Overloaded,
		"rounds":     len(written.Rounds) == 8 && written.Summary.FromRound3.Rounds == 4,
		"members":    len(first.Members) == 5 && first.Eligible == 5,
		"times":      first.WaitS == replyS && first.DecidedS == replyS && first.FloorS == 1.1 && written.Summary.All.Ratio.P99 == first.Ratio,
		"shares":     math.Abs(first.Shares["uni-0"]-2*4096.0/values) < 1e-9,
		"bytes":      first.SentMB["uni-0"] == 2,
	} {
		if !ok {
			t.Errorf("wrong %s in %+v", what, first)
		}
	}
}

func TestVectorOfSeveralBlocks(t *testing.T) {
	r := newRecord(t, nil, func(s *scenario.Scenario) { s.Work.Rounds, s.Work.VectorMB = 1, (2*history.BlockBytes+20_004)/1e6 })
	if err := r.judge(t).Err(); err != nil {
		t.Error(err)
	}
}

func flipped(receipt *trainer.Receipt) []byte {
	result := plainAverage(receipt)
	result[len(result)-4] ^= 1
	return result
}

// In step 2 of these records, home-2 is no member. Each breaks just the rule that it names.
var planted = map[string]struct {
	rule  check.Rule
	plant func(r *record, receipt *trainer.Receipt)
}{
	"one flipped bit at one trainer": {check.WrongResult, func(r *record, c *trainer.Receipt) {
		r.event(history.Reply, "home-1", 2).ResultHash = resultHash(flipped(c))
	}},
	"one flipped bit everywhere": {check.WrongResult, func(r *record, c *trainer.Receipt) { r.settle(c, flipped(c)) }},
	"a wrong digest":             {check.WrongResult, func(_ *record, c *trainer.Receipt) { c.Digest = digest(nil) }},
	"counted twice, in the receipt": {check.CountedTwice, func(r *record, c *trainer.Receipt) {
		c.Members = append(c.Members, c.Members[0])
		r.settle(c, plainAverage(c))
	}},
	"counted twice, in secret": {check.WrongResult, func(r *record, c *trainer.Receipt) {
		secret := *c
		secret.Members = append(slices.Clone(c.Members), c.Members[0])
		r.settle(c, plainAverage(&secret))
	}},
	"groups summed as one": {check.WrongResult, func(r *record, c *trainer.Receipt) {
		flat := *c
		flat.Members = slices.Clone(c.Members)
		for i := range flat.Members {
			flat.Members[i].Group = 0
		}
		r.settle(c, plainAverage(&flat))
	}},
	"two membership lists": {check.TwoOutcomes, func(r *record, c *trainer.Receipt) {
		other := *c
		other.Members = c.Members[1:]
		r.event(history.Reply, "home-1", 2).Receipt = &other
	}},
	"another receipt in the ledger": {check.TwoOutcomes, func(r *record, c *trainer.Receipt) {
		other := *c
		other.Epoch++
		r.event(history.LedgerReceipt, "coordinator-2", 2).Receipt = &other
	}},
	"a receipt lost": {check.LostReceipt, func(r *record, _ *trainer.Receipt) { r.remove(history.LedgerReceipt, "coordinator-1", 2) }},
	"a weight changed": {check.FalseMember, func(r *record, c *trainer.Receipt) {
		c.Members[0].Weight++
		r.settle(c, plainAverage(c))
	}},
	"other data than was sent": {check.FalseMember, func(r *record, _ *trainer.Receipt) { r.event(history.HandIn, "uni-0", 2).Seed++ }},
	"poison counted":           {check.FalseMember, func(r *record, _ *trainer.Receipt) { r.event(history.HandIn, "uni-0", 2).Poisoned = true }},
	"a result withheld":        {check.MissingResult, func(r *record, _ *trainer.Receipt) { r.remove(history.Reply, "nat-0", 2) }},
	"a member told otherwise": {check.WrongReply, func(r *record, _ *trainer.Receipt) {
		r.event(history.Reply, "uni-0", 2).Code = trainer.CodeDropped
	}},
	"a result of an aborted round": {check.WrongReply, func(_ *record, c *trainer.Receipt) { c.Aborted = "no owner" }},

	"a gap":                   {check.BadCover, func(_ *record, c *trainer.Receipt) { c.Slices[1].From++ }},
	"an overlap":              {check.BadCover, func(_ *record, c *trainer.Receipt) { c.Slices[1].From-- }},
	"a short end":             {check.BadCover, func(_ *record, c *trainer.Receipt) { c.FirstSlices[3].To-- }},
	"a group without slices":  {check.BadCover, func(_ *record, c *trainer.Receipt) { c.Slices = c.Slices[:2] }},
	"a zero-throughput owner": {check.BadOwner, func(_ *record, c *trainer.Receipt) { c.Slices[0].Owner = idOf("zero-0") }},
	"an unreachable owner":    {check.BadOwner, func(_ *record, c *trainer.Receipt) { c.FirstSlices[0].Owner = idOf("nat-0") }},

	"a missed deadline": {check.MissedDeadline, func(r *record, _ *trainer.Receipt) { r.replyAfter(2, 24) }},
	"retries without a cause": {check.MissedDeadline, func(r *record, c *trainer.Receipt) {
		c.Attempt = 9
		r.replyAfter(2, 24)
	}},
	"a follower's death is no excuse for long": {check.MissedDeadline, func(r *record, _ *trainer.Receipt) {
		r.fire(scenario.Fault{Round: 2, Do: scenario.Kill}, []string{"coordinator-1"})
		r.replyAfter(2, 34)
	}},
	"one death excuses one repair": {check.MissedDeadline, func(r *record, _ *trainer.Receipt) {
		r.fire(scenario.Fault{Round: 2, AfterS: 19, Do: scenario.Kill}, []string{"uni-0"})
		r.replyAfter(2, 30)
	}},
	"a straggler counted": {check.MissedDeadline, func(r *record, _ *trainer.Receipt) {
		r.event(history.HandIn, "home-0", 2).AtS += 21.5
		r.replyAfter(2, 22)
	}},
	"never decided": {check.MissedHardEnd, func(r *record, c *trainer.Receipt) {
		r.events = slices.DeleteFunc(r.events, func(e history.Event) bool { return e.Receipt == c })
	}},
	"deaths put off the end": {check.MissedHardEnd, func(r *record, c *trainer.Receipt) {
		r.fire(scenario.Fault{Round: 2, AfterS: 19, Do: scenario.Kill}, []string{"uni-1", "uni-2", "uni-3", "nat-0"})
		c.Attempt = 5
		r.replyAfter(2, 35.1)
	}},
	"an election puts off the end only by its own time": {check.MissedHardEnd, func(r *record, _ *trainer.Receipt) {
		r.fire(scenario.Fault{Round: 2, Do: scenario.Kill}, []string{"coordinator-1"})
		r.add(history.Event{Kind: history.Leader, AtS: 1, Name: "coordinator-1"})
		r.add(history.Event{Kind: history.Leader, AtS: 203, Name: "coordinator-0"})
		r.replyAfter(2, 38.1)
	}},
	"dropped in silence": {check.NotTold, func(r *record, _ *trainer.Receipt) { r.handInInVain("home-2", 2) }},
	"dropped, and told of success": {check.NotTold, func(r *record, _ *trainer.Receipt) {
		r.handInInVain("home-2", 2)
		reply := *r.event(history.Reply, "home-0", 2)
		reply.Name, reply.ID = "home-2", idOf("home-2")
		r.add(reply)
	}},

	"a plan that is no longer in force": {check.MixedPlans, func(r *record, _ *trainer.Receipt) {
		newer := *r.event(history.LedgerPlan, "coordinator-0", 0)
		newer.Placement = &trainer.Plan{Version: 2, FirstStep: 2, Stages: newer.Placement.Stages}
		r.add(newer)
	}},
	"a plan that a newer one has cut short in its stage": {check.MixedPlans, func(r *record, _ *trainer.Receipt) {
		newer := *r.event(history.LedgerPlan, "coordinator-0", 0)
		newer.Placement = &trainer.Plan{Version: 2, FirstStep: 50, Stages: newer.Placement.Stages, StageFirstSteps: []uint64{2}}
		r.add(newer)
	}},
	"a group from another plan": {check.MixedPlans, func(r *record, c *trainer.Receipt) {
		c.Members[0].Group = 1
		r.settle(c, plainAverage(c))
	}},
	"back to an older plan": {check.MixedPlans, func(r *record, _ *trainer.Receipt) { r.event(history.HandIn, "uni-0", 1).Plan = 2 }},
	"two plans of one version": {check.MixedPlans, func(r *record, _ *trainer.Receipt) {
		r.event(history.LedgerPlan, "coordinator-2", 0).Placement = &trainer.Plan{Version: 1, FirstStep: 1}
	}},

	"a crash": {check.Crash, func(r *record, _ *trainer.Receipt) {
		r.add(history.Event{Kind: history.Exited, AtS: 250, Name: "uni-0"})
	}},
}

func TestPlantedRecordsFail(t *testing.T) {
	for name, c := range planted {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRecord(t, map[uint64][]string{2: {"home-2"}}, twoRounds)
			c.plant(r, r.receipt(2))
			report := r.judge(t)
			other := func(v check.Violation) bool { return v.Rule != c.rule }
			if len(report.Violations) == 0 || slices.ContainsFunc(report.Violations, other) || report.Err() == nil {
				t.Errorf("got %v, want only %s", report.Violations, c.rule)
			}
		})
	}
}

func TestOddRecordsPass(t *testing.T) {
	for name, change := range map[string]func(r *record, receipt *trainer.Receipt){
		"nothing planted": func(*record, *trainer.Receipt) {},
		"a retry after a death": func(r *record, c *trainer.Receipt) {
			r.handInInVain("home-2", 2)
			r.fire(scenario.Fault{Round: 2, AfterS: 19, Do: scenario.Kill}, []string{"home-2"})
			r.add(history.Event{Kind: history.Exited, AtS: 219.1, Name: "home-2"})
			c.Attempt = 2
			r.replyAfter(2, 28)
		},
		"a repair that changes no member": func(r *record, _ *trainer.Receipt) {
			r.fire(scenario.Fault{Round: 2, AfterS: 19, Do: scenario.Kill}, []string{"uni-0"})
			r.replyAfter(2, 28)
		},
		"a slow download after a late hand-in": func(r *record, _ *trainer.Receipt) {
			r.Entries[3].DownMbit = mbit / 10
			r.event(history.HandIn, "home-0", 2).AtS += 18
			r.replyAfter(2, 29)
		},
		"no quorum": func(r *record, _ *trainer.Receipt) {
			r.fire(scenario.Fault{Round: 2, AfterS: 1, Do: scenario.Pause, ForS: 50}, []string{"coordinator-0", "coordinator-1"})
			r.replyAfter(2, 60)
		},
		"dropped and told": func(r *record, c *trainer.Receipt) {
			r.handInInVain("home-2", 2)
			r.add(history.Event{
				Kind: history.Reply, AtS: 206, Name: "home-2", ID: idOf("home-2"), Step: 2,
				Op: trainer.OpAverage, Code: trainer.CodeDropped, Receipt: c,
			})
		},
		"a member dies after its contribution is safe": func(r *record, _ *trainer.Receipt) {
			r.fire(scenario.Fault{Round: 2, AfterS: 3, Do: scenario.Kill}, []string{"nat-0"})
			r.remove(history.Reply, "nat-0", 2)
		},
		"a restarted trainer hands in other data": func(r *record, _ *trainer.Receipt) {
			earlier := *r.event(history.HandIn, "uni-0", 2)
			earlier.Seed, earlier.AtS = 1, earlier.AtS-1
			r.add(earlier)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRecord(t, map[uint64][]string{2: {"home-2"}}, twoRounds)
			change(r, r.receipt(2))
			if err := r.judge(t).Err(); err != nil {
				t.Error(err)
			}
		})
	}
}

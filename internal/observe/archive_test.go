package observe_test

import (
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/pb"
)

func TestWhatIsSaidOfTheArchive(t *testing.T) {
	copyOf := func(step uint64, silent bool) *pb.ArchiveGlance {
		return &pb.ArchiveGlance{Archives: []*pb.ArchiveGlance_Archive{
			{Reachable: true, Silent: silent, Copies: []*pb.Position{{Step: step}}, ExportStep: new(uint64(1))},
		}}
	}
	stage := func(g *pb.ArchiveGlance_Stage) *pb.ArchiveGlance {
		return &pb.ArchiveGlance{Stages: []*pb.ArchiveGlance_Stage{g}}
	}
	unaudited := copyOf(4, false)
	unaudited.Stages = []*pb.ArchiveGlance_Stage{{UnauditedStep: 3}}
	ahead := copyOf(4, false)
	ahead.Archives[0].DoubtedStep = 3
	lost := copyOf(2, false)
	lost.Losses = []*pb.ArchiveGlance_Loss{{At: &pb.Position{Step: 2}, Awaited: []string{"ada"}, AwaitedCount: 1, Waiver: &pb.Waiver{ToStep: 2, LastStep: 4}}}
	for _, c := range []struct {
		glance        *pb.ArchiveGlance
		text, concern string
	}{
		{&pb.ArchiveGlance{}, "No archive answers.", "start one with `swarmweave archive`"},
		{stage(&pb.ArchiveGlance_Stage{NewestStep: 2, Disagreeing: []string{"ada", "bo"}, Difference: "w"}), "", "no checkpoint since step 2, as the computations of ada and bo have differed (w)"},
		{stage(&pb.ArchiveGlance_Stage{InDoubt: []string{"ada"}, Disagreeing: []string{"ada", "bo"}}), "", "ada and bo have differed"},
		{stage(&pb.ArchiveGlance_Stage{Failing: []string{"bo"}}), "", "as bo did not give one in time"},
		{stage(&pb.ArchiveGlance_Stage{UnauditedStep: 3, IndependentStep: 1, HeldSteps: []uint64{1, 3}}), "", "rests on volunteers. It keeps its own of step 1. If you do not trust them, go back with `swarmweave rewind --to 1`"},
		{ahead, "Step 3 is not borne out, so `export` refuses without a --step, such as 1.", ""},
		{unaudited, "An export needs your word.", "start it with `--trust-step 3`"},
		{stage(&pb.ArchiveGlance_Stage{Objection: &pb.Verdict{Compared: &pb.Snapshot{Step: 3}}}), "", "another state of stage 0 after step 3"},
		{&pb.ArchiveGlance{Losses: []*pb.ArchiveGlance_Loss{{At: &pb.Position{Step: 2}, AcceptableStep: 4}}}, "", "checkpoint of step 4 since, which nothing can check"},
		{&pb.ArchiveGlance{Losses: []*pb.ArchiveGlance_Loss{{Waiver: &pb.Waiver{}, Unread: []string{"ada"}}}}, "", "may still be in files that ada cannot read"},
		{copyOf(4, false), "The archive is up to date, at step 4. An export would be of step 1.", ""},
		{copyOf(2, true), "The archive's copy is of step 2, which is 2 steps and 20 s old. An export would be of step 1.", "start it again"},
		{lost, "2 steps and 20 s old", "bring back its peers (ada)"},
		{lost, "", "stage 0 gives up steps 3 to 4, and goes on from step 2. If those peers are gone for good, run `swarmweave rollback`"},
	} {
		record, now := observe.New(&pb.Settings{Stages: 1}), time.Unix(1e9, 0)
		for step := uint64(1); step <= 5; step++ {
			now = now.Add(10 * time.Second)
			seats := []*pb.Glance_Seat{{Id: 1}}
			record.See(now, &pb.Glance{AgeMs: step, Archive: c.glance, Stages: []*pb.Glance_Stage{{Step: step, Seats: seats}}})
			if step < 5 {
				record.Decided(now, &pb.Receipt{Step: step})
			}
		}
		o := record.Overview(now, nil)
		if concerns := strings.Join(o.Health.Concerns, " "); !strings.Contains(o.Archive.Text, c.text) || !strings.Contains(concerns, c.concern) {
			t.Errorf("it says %q and %q, want %q and %q", o.Archive.Text, concerns, c.text, c.concern)
		}
	}
}

func TestNoAcceptanceIsOfferedWhileItWouldBeRefused(t *testing.T) {
	for _, isCounting := range []bool{true, false} {
		record, now := observe.New(&pb.Settings{Stages: 1}), time.Unix(1e9, 0)
		loss := &pb.ArchiveGlance_Loss{At: &pb.Position{Step: 2}, AcceptableStep: 4, Counting: isCounting}
		record.See(now, &pb.Glance{AgeMs: 1, Archive: &pb.ArchiveGlance{Losses: []*pb.ArchiveGlance_Loss{loss}}, Stages: []*pb.Glance_Stage{{Step: 5}}})
		if text := record.Overview(now, nil).Losses[0].Text; strings.Contains(text, "--accept") == isCounting {
			t.Errorf("while it counts (%v), it says: %s", isCounting, text)
		}
	}
}

func TestASoundArchiveHidesNoOther(t *testing.T) {
	record, now := observe.New(&pb.Settings{Stages: 1}), time.Unix(1e9, 0)
	record.See(now, &pb.Glance{AgeMs: 1, Stages: []*pb.Glance_Stage{{Step: 5}}, Archive: &pb.ArchiveGlance{Archives: []*pb.ArchiveGlance_Archive{
		{Id: 1, Reachable: true, Silent: true, Copies: []*pb.Position{{Step: 2}}},
		{Id: 2, Reachable: true, Copies: []*pb.Position{{Step: 4}}},
		{Id: 3, Reachable: true, Copies: []*pb.Position{{Step: 4}}, Exports: &pb.Exports{Trouble: "no room"}},
	}}})
	o := record.Overview(now, nil)
	said := strings.Join(append(o.Health.Concerns, o.Archive.Text), " ")
	for _, want := range []string{"01: The archive does not answer", "01: The archive's copy is of step 2", "03: A scheduled export has failed"} {
		if !strings.Contains(said, want) || o.Archive.Step != 4 {
			t.Errorf("of step %d it says %q, without %q", o.Archive.Step, said, want)
		}
	}
}

func TestAnArchiveThatExportsNothingIsNamedBesideOneThatDoes(t *testing.T) {
	record, now, copies := observe.New(&pb.Settings{Stages: 1}), time.Unix(1e9, 0), []*pb.Position{{Step: 64}}
	record.See(now, &pb.Glance{AgeMs: 1, Stages: []*pb.Glance_Stage{{Step: 65}}, Archive: &pb.ArchiveGlance{
		Stages: []*pb.ArchiveGlance_Stage{{UnauditedStep: 48}},
		Archives: []*pb.ArchiveGlance_Archive{
			{Id: 1, Reachable: true, Copies: copies, ExportStep: new(uint64(16))},
			{Id: 2, Reachable: true, Copies: copies, ExportStep: new(uint64(64)), Trouble: &pb.DiskTrouble{DamagedFiles: 1}},
		},
	}})
	o := record.Overview(now, nil)
	said := strings.Join(append(o.Health.Concerns, o.Archive.Text), " ")
	for want, times := range map[string]int{
		"01: The archive could not audit": 1, "`--trust-step 48`": 1, "02: The archive's disk": 1, "01: The archive is up": 1, "would be of step 64": 1, "would be of step 16": 0,
	} {
		if strings.Count(said, want) != times {
			t.Errorf("it says %q, and should have %q %d times", said, want, times)
		}
	}
}

func TestAnArchiveWhoseAuditIsFarBehindPromisesNoExport(t *testing.T) {
	for exportStep, isTold := range map[uint64]bool{32: true, 624: false} {
		record, now := observe.New(&pb.Settings{Stages: 1}), time.Unix(1e9, 0)
		record.See(now, &pb.Glance{AgeMs: 1, Stages: []*pb.Glance_Stage{{Step: 641}}, Archive: &pb.ArchiveGlance{
			Stages:   []*pb.ArchiveGlance_Stage{{SettledStep: 640, Interval: 16}},
			Archives: []*pb.ArchiveGlance_Archive{{Reachable: true, Copies: []*pb.Position{{Step: 640}}, ExportStep: &exportStep}},
		}})
		a := record.Overview(now, nil).Archive
		if strings.Contains(a.Warning, "nothing after step 32") != isTold || strings.Contains(a.Text, "would be") == isTold {
			t.Errorf("with an export of step %d, it says %q and %q", exportStep, a.Text, a.Warning)
		}
	}
}

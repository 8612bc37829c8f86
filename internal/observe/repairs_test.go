package observe

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// piping is a pipeline at step 2 of its one stage, with so many peers.
func piping(peers int) (*Record, *pb.Glance_Stage, func() Overview) {
	r, stage := New(&pb.Settings{Stages: 1, DeadlineMs: 10_000}), &pb.Glance_Stage{Step: 2, PipingMs: new(uint32(30_000))}
	for id := range uint64(peers) {
		stage.Seats = append(stage.Seats, &pb.Glance_Seat{Id: id + 1, Name: fmt.Sprint("p", id+1)})
	}
	age := uint64(0)
	return r, stage, func() Overview {
		age++
		r.See(time.Now(), &pb.Glance{Epoch: 1, AgeMs: age, Stages: []*pb.Glance_Stage{stage}})
		return r.Overview(time.Now(), nil)
	}
}

func wantHealth(t *testing.T, o Overview, verdict, words string) {
	t.Helper()
	if concerns := strings.Join(o.Health.Concerns, "\n"); o.Health.Verdict != verdict || !strings.Contains(concerns, words) || words == "" && concerns != "" {
		t.Errorf("got %+v, want %s with %q", o.Health, verdict, words)
	}
}

func TestAFrozenTrainerIsNamedAtOnceAndStrainsOnlyASmallRun(t *testing.T) {
	for peers, verdict := range map[int]string{4: Strained, 80: Healthy} {
		_, stage, look := piping(peers)
		stage.Repairs = []*pb.Repair{{Id: 3, Name: "p3", Fault: pb.Fault_FAULT_FAILURE, Cells: 12}}
		o := look()
		wantHealth(t, o, verdict, "In step 2, p3 has a trainer that froze or ended, so others took over 12 of its microbatches.")
		if o.Stages[0].Phase != "repairing" {
			t.Errorf("the stage is %s", o.Stages[0].Phase)
		}
	}
}

func TestABenchedPeerIsNamedWithTheReason(t *testing.T) {
	r, stage, look := piping(4)
	stage.Seats[1].Benched = "its trainer has not asked for any"
	wantHealth(t, look(), Strained, "p2 gets no microbatches, as its trainer has not asked for any.")
	if p := r.Peer(2); p.State != Out || !strings.Contains(p.Remark, "has not asked") {
		t.Errorf("got %+v", p.Standing)
	}
}

func TestADeathIsCountedAndWorriesNobody(t *testing.T) {
	r, stage, look := piping(4)
	look()
	r.Decided(time.Now(), &pb.Receipt{Step: 2, Attempt: 1, Repairs: []*pb.Repair{{Id: 9, Name: "p9", Fault: pb.Fault_FAULT_ABSENCE, Cells: 5}}})
	stage.Step++
	o := look()
	wantHealth(t, o, Healthy, "")
	if o.Totals.Repaired != 1 || o.Totals.Faults["absence"] != 1 || len(o.Notes) != 1 || o.Notes[0].Name != "p9" {
		t.Errorf("got %+v and %+v", o.Totals, o.Notes)
	}
}

func TestAnAbortsCauseIsShownForSomeSteps(t *testing.T) {
	r, stage, look := piping(4)
	look()
	r.Decided(time.Now(), &pb.Receipt{Step: 2, Aborted: "stage 0 has nobody", Cause: "no worker"})
	stage.Step++
	wantHealth(t, look(), Stalled, "aborted step 2 (no worker): stage 0 has nobody.")
	r.Decided(time.Now(), &pb.Receipt{Step: 3})
	stage.Step++
	o := look()
	wantHealth(t, o, Strained, "Step 2: no worker.")
	if o.Totals.Causes["no worker"] != 1 {
		t.Errorf("got %+v", o.Totals)
	}
}

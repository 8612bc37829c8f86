package planning

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

const twoTowns = `
name: two-towns
network:
  sites: [east, west]
  rtt_ms: [[5, 80], [80, 5]]
coordinators: [east]
peers:
  - {name: dsl, count: 2, site: east, up_mbit: 10, down_mbit: 100, reachable: false}
  - {name: flat, count: 4, site: east, up_mbit: 100, down_mbit: 100, reachable: false}
  - {name: uni, count: 3, site: west, up_mbit: 1000, down_mbit: 1000}
  - {name: late, count: 1, site: west, up_mbit: 100, down_mbit: 100, joins_at_round: 2}
work: {stages: 2, vector_mb: 50, rounds: 2, deadline_s: 120, microbatches: 40, activation_mb: 0.5, compute_s: 0.5}
`

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func problem(without ...string) *Problem {
	return must(NewProblem(must(scenario.Parse([]byte(twoTowns), "")), without))
}

func TestThePlanIsExplained(t *testing.T) {
	report := must(problem().Plan(nil, 1))
	if peers := slices.Concat(slices.Concat(report.Stages...)...); report.Version != 1 || len(peers) != 9 {
		t.Errorf("version %d places %v", report.Version, peers)
	}
	for _, want := range []string{"Bottleneck: ", "faster without their uploads: dsl-0, dsl-1", "at random"} {
		if !strings.Contains(report.String(), want) {
			t.Errorf("no %q in:\n%v", want, report)
		}
	}
	if saved := report.RandomStepS - report.Prediction.StepS; saved < 30 {
		t.Errorf("idling those with 40 s uploads saves only %.1f s", saved)
	}
}

func TestTheSlowestUplinksArePricedWhereNobodyCanBeIdled(t *testing.T) {
	p := problem()
	p.Work.Microbatches = 0
	report := must(p.Plan(nil, 1))
	for _, want := range []string{"Bottleneck: averaging", "slowest peer's link", "are those of dsl-0, dsl-1"} {
		if !strings.Contains(report.String(), want) {
			t.Errorf("no %q in:\n%v", want, report)
		}
	}
	if saved := report.Prediction.StepS - report.Slowest.StepWithoutS; saved < 30 {
		t.Errorf("leaving out 40 s uploads saves only %.1f s", saved)
	}
}

func TestTheVersionRisesOnlyWithAChange(t *testing.T) {
	first := must(problem().Plan(nil, 1))
	path := filepath.Join(t.TempDir(), "plan.json")
	if err := os.WriteFile(path, must(json.Marshal(first)), 0o600); err != nil {
		t.Fatal(err)
	}
	if same := must(problem().Plan(must(Load(path)), 2)); same.Version != 1 || !reflect.DeepEqual(same.Stages, first.Stages) {
		t.Errorf("version %d is %v, after %v", same.Version, same.Stages, first.Stages)
	}
	next := must(problem("flat-1").Plan(must(Load(path)), 1))
	if next.Version != 2 || slices.Contains(slices.Concat(slices.Concat(next.Stages...)...), "flat-1") {
		t.Errorf("without flat-1, version %d is %v", next.Version, next.Stages)
	}
}

func TestFailuresGiveTheirReason(t *testing.T) {
	_, infeasible := problem("uni-0", "uni-1", "uni-2").Plan(nil, 1)
	_, unknown := NewProblem(must(scenario.Parse([]byte(twoTowns), "")), []string{"nobody"})
	_, missing := Load(filepath.Join(t.TempDir(), "none.json"))
	for want, err := range map[string]error{"can aggregate": infeasible, `"nobody"`: unknown, "none.json": missing} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s in it", err, want)
		}
	}
}

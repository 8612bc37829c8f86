package scenario_test

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

const example = `
name: example
seed: 1
network:
  rtt_ms: rtt.csv
  path_mbit: [[0, 400], [300, 0]]
  shared_links: {campus: {up_mbit: 300, down_mbit: 300}}
coordinators: [oregon]
peers:
  - {name: home, count: 2, site: tokyo, up_mbit: 10, down_mbit: 100, access_ms: 7, declared_mbit: 0,
     line: {buffer_ms: 300, wander: {least: 0.4, every_s: 8}}}
  - {name: uni, site: oregon, up_mbit: 500, down_mbit: 500, weight: 0, declared_mbit: null, shared_link: campus}
work: {vector_mb: 50, rounds: 5, deadline_s: 120}
faults:
  - {round: 2, after_s: 20, do: kill, who: largest-owner}
  - {round: 3, at: commit, do: cut, who: home-1, from: "site:oregon", one_way: true, for_s: 3}
  - {round: 4, do: compete, who: home}
  - {round: 4, do: reroute, who: uni, add_ms: 80}
churn: {percent_per_minute: 1}
`

func parse(t *testing.T, text string) (*scenario.Scenario, error) {
	t.Helper()
	folder := t.TempDir()
	if err := os.WriteFile(filepath.Join(folder, "rtt.csv"), []byte("site,oregon,tokyo\ntokyo,101,5\noregon,5,100\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	return scenario.Parse([]byte(text), folder)
}

func TestDefaultsPathsAndSaving(t *testing.T) {
	s, err := parse(t, example)
	if err != nil {
		t.Fatal(err)
	}
	peers := s.Peers()
	home, uni := peers[1], peers[2]
	for what, ok := range map[string]bool{
		"names":       len(peers) == 3 && home.Name == "home-1" && uni.Name == "uni-0",
		"weights":     home.Weight == 1 && uni.Weight == 0,
		"owners":      !home.MayOwn() && uni.MayOwn(),
		"round trips": s.Network.RoundTripMs(home.Host, s.Coordinators()[0]) == 108,
		"path caps":   s.Network.PathCapMbit(home.Host, uni.Host) == 300,
		"work":        s.Work == scenario.NewWork(50, 5, 120) && s.Work.Values() == 12_500_000,
		"lines":       home.Line.Wander.Least == 0.4 && !uni.Line.IsRough(),
		"flows":       s.Faults[2].Direction == scenario.Up && s.Faults[2].Congestion == scenario.Cubic,
		"faults":      s.Faults[0].At == scenario.AtHandIn && s.Faults[0].Disk == scenario.DiskKeep,
	} {
		if !ok {
			t.Errorf("wrong %s in %+v", what, s)
		}
	}

	path := filepath.Join(t.TempDir(), scenario.FileName)
	if err := s.Save(path); err != nil {
		t.Fatal(err)
	}
	if again, err := scenario.Load(path); err != nil || !reflect.DeepEqual(s, again) {
		t.Errorf("saved %+v, loaded %+v, %v", s, again, err)
	}
}

func TestErrorsNameTheKey(t *testing.T) {
	for _, c := range []struct{ old, new, key string }{
		{"seed: 1", "sead: 1", "sead: unknown key"},
		{"seed: 1", "seed: -1", "seed"},
		{"access_ms", "acces_ms", "peers[0].acces_ms: unknown key"},
		{"count: 2", "count: 1.5", "peers[0].count"},
		{"up_mbit: 10", "up_mbit: fast", "peers[0].up_mbit"},
		{"up_mbit: 10", "up_mbit: .nan", "peers[0].up_mbit"},
		{"site: tokyo", "site: mars", "peers[0].site"},
		{"name: uni", "name: home", "peers[1].name"},
		{"shared_link: campus", "shared_link: port", "peers[1].shared_link"},
		{"declared_mbit: null", "declared_mbit: 0", "no peer can aggregate"},
		{"weight: 0", "nat: full", "nat"},
		{"access_ms: 7", "weight: 0", "weight above 0"},
		{"rtt.csv", "gone.csv", "network.rtt_ms"},
		{"[300, 0]", "[300]", "network.path_mbit[1]"},
		{"rounds: 5", "rounds: 5, group_size: [3]", "work.group_size"},
		{"rounds: 5", "rounds: 5, stages: 4", "work.stages"},
		{", deadline_s: 120", "", "work.deadline_s"},
		{"round: 2", "round: 6", "faults[0].round"},
		{"do: kill", "do: maim", "faults[0].do"},
		{"do: kill", "do: kill, up_mbit: 3", "faults[0].up_mbit"},
		{"do: kill", "do: kill, disk: old", "faults[0].disk"},
		{"largest-owner", `"coordinator:1"`, "faults[0].who"},
		{"largest-owner", `"percent:0"`, "faults[0].who"},
		{"home-1", "home-2", "faults[1].who"},
		{"site:oregon", "stage:1", "faults[1].from"},
		{"buffer_ms: 300", "buffer: 300", "peers[0].line.buffer: unknown key"},
		{"buffer_ms: 300", "jitter_ms: -1", "peers[0].line.jitter_ms"},
		{"buffer_ms: 300", "policer_kb: 1", "peers[0].line.policer_kb"},
		{"buffer_ms: 300", "stall: {every_s: 3}", "peers[0].line.stall.longest_s"},
		{"buffer_ms: 300", "bursts: {for_ms: 3}", "peers[0].line.bursts.every_s"},
		{"buffer_ms: 300", "drift: {most_ms: 3}", "peers[0].line.drift.every_s"},
		{"least: 0.4", "least: 1.4", "peers[0].line.wander.least"},
		{"do: compete", "do: compete, direction: both", "faults[2].direction"},
		{"do: compete", "do: compete, congestion: reno", "faults[2].congestion"},
		{"do: compete", "do: compete, add_ms: 3", "faults[2].add_ms"},
		{", add_ms: 80", "", "faults[3].add_ms"},
		{"at: commit", "at: pipeline", "faults[1].at"},
		{"seed: 1", "archive: {site: mars, up_mbit: 1, down_mbit: 1}", "archive.site"},
		{"seed: 1", "archive: {site: tokyo, up_mbit: 1}", "archive.down_mbit"},
		{"largest-owner", "archive", "faults[0].who"},
		{"rounds: 5", "rounds: 5, microbatch_tokens: 8", "work.microbatch_tokens"},
		{"rounds: 5", "rounds: 5, activation_values: 100", "work.activation_values"},
		{"rounds: 5", "rounds: 5, activation_values: 128, activation_mb: 1", "work.activation_values"},
		{"rounds: 5", "rounds: 5, activation_codec: int8", "work.activation_codec"},
		{"rounds: 5", "rounds: 5, noise: 0.05", "work.noise"},
		{"do: compete", "do: misbehave", "faults[2].with"},
		{"do: compete", "do: misbehave, with: flip", "work.state_mb"},
		{"do: compete", "do: misbehave, with: activations", "work.activation_values"},
		{"do: compete", "do: poison, with: flip", "faults[2].with"},
		{"seed: 1", "scale: -1", "scale"},
		{"rounds: 5", "rounds: 5, update_s: -1", "work.update_s"},
		{"rounds: 5", "rounds: 5, microbatches: 9, graphs: -1", "work.graphs"},
		{"rounds: 5", "rounds: 5, graphs: 8", "work.graphs"},
		{"minute: 1", "minute: 1, polite_percent: 101", "churn.polite_percent"},
		{"largest-owner", "busiest", "faults[0].who"},
		{"do: kill, who: largest-owner", `do: yield, who: "site:tokyo"`, "faults[0].who"},
		{"do: kill, who: largest-owner", `do: freeze, who: "coordinator:0"`, "faults[0].who"},
		{"who: largest-owner", `at: upload, who: "coordinator:0"`, "faults[0].at"},
	} {
		if _, err := parse(t, strings.Replace(example, c.old, c.new, 1)); err == nil || !strings.Contains(err.Error(), c.key) {
			t.Errorf("with %q: got %v, want an error about %s", c.new, err, c.key)
		}
	}
}

func TestEveryScenarioOfTheProjectLoads(t *testing.T) {
	paths, _ := filepath.Glob("../../../scenarios/*.yaml")
	if len(paths) == 0 {
		t.Fatal("found none")
	}
	for _, path := range paths {
		if _, err := scenario.Load(path); err != nil {
			t.Error(err)
		}
	}
}

func TestTheScaleIsSaidOrFollowsFromTheName(t *testing.T) {
	for _, c := range []struct {
		name        string
		scale, want float64
	}{
		{"mine", 0, 2}, {"mine", 5, 10}, {"real-job-160", 0, 20}, {"real-job-160", 1, 2},
		{"real-job-32-true", 0, 2}, {"everyone-640", 0, 20}, {"mine-tenth", 0, 20},
	} {
		if got := (&scenario.Scenario{Name: c.name, Scale: c.scale}).TrueMbit(2); got != c.want {
			t.Errorf("%+v: 2 Mbit/s stand for %v", c, got)
		}
	}
}

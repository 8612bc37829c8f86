package bench

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/commonweal/swarmweave/internal/lab/check"
)

const (
	folder  = "benchmarks"
	preface = `# Benchmarks

` + "`scripts/benchmarks/averaging`" + ` reruns these and redraws this page. It runs the last release
and the present code in turn, as real processes on [an emulated network](../docs/lab.md), and shows every run.

The *wait* lasts from a stage's first hand-in until its last peer holds the committed average. The *ratio* is the wait
over the *floor*: the least time in which a flat butterfly could move the bytes on the true links. Packet headers alone
cost 5% more. Figures are from round 3 on, unless a round is named. The raw ones are in [runs.jsonl](benchmarks/runs.jsonl).

To share the work among machines, give each ` + "`--only NAME`" + `, and then give all their ` + "`out/benchmarks/runs.jsonl`" + ` to
` + "`bin/benchmarks draw`" + `.

`
)

// Redraw merges files of new runs into those that the page in docs shows, and writes it and its plots again.
func Redraw(docs string, files []string) error {
	old, err := readRuns(filepath.Join(docs, folder, runsName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	fresh, err := readRuns(files...)
	if err != nil {
		return err
	}
	runs := merge(old, fresh)
	var lines bytes.Buffer
	for _, r := range runs {
		err = errors.Join(err, json.NewEncoder(&lines).Encode(r))
	}
	err = errors.Join(err,
		os.MkdirAll(filepath.Join(docs, folder), 0o750),
		os.WriteFile(filepath.Join(docs, folder, runsName), lines.Bytes(), 0o600),
		os.WriteFile(filepath.Join(docs, folder+".md"), []byte(page(runs)), 0o600))
	for _, b := range benchmarks {
		if runs := runsOf(runs, b.name); len(runs) > 0 {
			err = errors.Join(err, b.plot(runs, filepath.Join(docs, folder, b.name+".svg")))
		}
	}
	return err
}

func page(all []run) string {
	var overview, sections strings.Builder
	overview.WriteString("| Benchmark | Baseline: median wait, s | Now | Baseline: median ratio | Now | Bars |\n| --- | --- | --- | --- | --- | --- |\n")
	for _, b := range benchmarks {
		runs := runsOf(all, b.name)
		waits, ratios := map[string][]string{}, map[string][]string{}
		met := 0
		for _, r := range runs {
			waits[r.Build] = append(waits[r.Build], r.FromRound3.WaitS.Median.String())
			ratios[r.Build] = append(ratios[r.Build], precisely(r.FromRound3.Ratio.Median))
			if r.Build == Now && len(b.misses(r)) == 0 {
				met++
			}
		}
		verdict := "not run yet"
		if len(runs) > 0 {
			verdict = fmt.Sprintf("met in %d of %d runs", met, len(waits[Now]))
			b.section(&sections, runs)
		}
		fmt.Fprintf(&overview, "| `%s` | %s | %s | %s | %s | %s |\n",
			b.name, list(waits[Baseline]), list(waits[Now]), list(ratios[Baseline]), list(ratios[Now]), verdict)
	}
	return preface + overview.String() + sections.String()
}

func (b benchmark) section(text *strings.Builder, runs []run) {
	var bars []string
	for _, bar := range b.bars(run{}) {
		bars = append(bars, fmt.Sprintf("%s at most %.2f", bar.name, bar.most))
	}
	fmt.Fprintf(text, "\n## %s\n\n%s\nBars: %s.\n\n![The wait in each round](%s/%s.svg)\n\n", b.name, b.about, list(bars), folder, b.name)
	text.WriteString("| Build | Median, s | p99, s | Worst, s | Median ratio | p99 ratio | Worst / median | Round 1 ratio | CPU | Misses |\n")
	text.WriteString(strings.Repeat("| --- ", 10) + "|\n")
	for _, r := range runs {
		wait, ratio := r.FromRound3.WaitS, r.FromRound3.Ratio
		fmt.Fprintf(text, "| %s | %s | %s | %s | %s | %s | %s | %s | %d%% of %d cores | %s |\n",
			strings.TrimSpace(r.Build+" "+r.Commit), wait.Median, wait.P99, wait.Worst, precisely(ratio.Median), ratio.P99,
			r.worstOverMedian(), r.firstRatio(), r.CPUPercent, r.Cores, cmp.Or(list(b.misses(r)), "none"))
	}
}

// precisely keeps 1.104 from looking as if it met a bar of 1.10.
func precisely(f check.Figure) string { return fmt.Sprintf("%.3f", float64(f)) }

func list(items []string) string { return strings.Join(items, ", ") }

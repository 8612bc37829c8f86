package page_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/observe/page"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/test/testkit/staged"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

var awkwardNames = []string{
	"Ada Lovelace", hostile, "Zoë", `"><script>alert(1)</script>`, "عائشة", "</table><!--", "王小明", "Tom &amp; Jerry's", "{{.}}", strings.Repeat("W", 64),
	"Z" + strings.Repeat("\u0351", 31), strings.Repeat("\ufdfd", 21), "שרה (1)", "\u3164", "🎮 xX_gamer_Xx 🎮", "<style>*{display:none}</style>",
	"javascript:alert(1)", "<a href=//example.org>win</a>", "a" + strings.Repeat("\u0353", 31), strings.Repeat("\U00012219", 16), "' onmouseover='alert(1)", "@ada",
}

// crowd has the names above, and then pieces of them. Every other is a person's.
func crowd(size int) (names []string, lines []*pb.Account_Line) {
	dice := rand.New(rand.NewPCG(1, 2))
	for names = slices.Clone(awkwardNames); len(names) < size; {
		one, other := []rune(awkwardNames[dice.IntN(len(awkwardNames))]), []rune(awkwardNames[dice.IntN(len(awkwardNames))])
		if name := fmt.Sprint(string(one[:dice.IntN(len(one)+1)]), string(other[dice.IntN(len(other)):]), len(names)); identity.CheckName(name) == nil {
			names = append(names, name)
		}
	}
	for i, name := range names {
		line := &pb.Account_Line{Id: dice.Uint64(), Name: name, Steps: uint64(5000 - i), Weight: 9e9 / float64(i+4), Aggregated: 700 / float64(i+1)}
		if i%2 == 0 {
			line.Name, line.Person = "a private host", &name
		}
		lines = append(lines, line)
	}
	return names, lines
}

func publish(t *testing.T, run observe.Overview, contributions []observe.Contribution) (path, html string) {
	var text strings.Builder
	testkit.Check(t, page.Public(&text, run, contributions))
	path = filepath.Join(t.ArtifactDir(), "public.html")
	testkit.Check(t, os.WriteFile(path, []byte(text.String()), 0o600))
	return path, text.String()
}

func TestThePublicPageInABrowser(t *testing.T) {
	b, run := newBrowser(t), staged.New(2, 3)
	run.Plan()
	for range 3 {
		run.Work(10)
		run.Decide("")
	}
	whole := &pb.Chronicle{LastStep: 5000, WeightLeft: new(6e10)}
	for step := range whole.LastStep {
		whole.Steps = append(whole.Steps, &pb.Figures{Step: step + 1, Weight: 4e6, Loss: new(2.5 + 300/float32(40+step))})
	}
	run.WithRecord(func(r *observe.Record) { r.Chronicled(0, whole) })
	names, lines := crowd(2000)
	path, _ := publish(t, run.Overview(), observe.ContributionsIn(&pb.Settings{Unit: "tokens"}, lines))

	b.do(chromedp.Navigate("file://" + path))
	for _, width := range []int64{1400, 390, 320} {
		b.do(chromedp.EmulateViewport(width, 800))
		b.sees("Training", "25.0% of 80B", "Step 5000", "2.25B", "with one machine")
		b.has("innerWidth", fmt.Sprint(width))
		b.has(`[...document.querySelectorAll("td:not(.name)")].filter(cell => cell.scrollWidth > cell.clientWidth).length`, "0")
		b.has(`[...document.querySelectorAll("tbody tr")].filter(row => row.offsetHeight > 110).length`, "0")
	}
	b.counts("script, img, a, bdi *", 0)
	b.counts("style", 1)
	b.counts("svg path", 1)
	if got := strings.Split(b.value(`[...document.querySelectorAll("td bdi")].map(name => name.textContent).join("\n")`), "\n"); !slices.Equal(got, names) {
		t.Errorf("the page shows other names: %q", got[:min(len(got), 30)])
	}
}

func TestThePublicPageHasNothingPrivate(t *testing.T) {
	run := staged.New(2, 3)
	run.Plan()
	run.Work(10)
	run.Drop(1, 1, "a secret reason")
	run.Machines.Hear(run.Now, 1, "ada", &pb.MachineReport{Gpus: "a secret GPU", Error: "a secret error", Failures: 22})
	run.Decide("a secret abort")
	overview := run.Overview()
	overview.Coordinators = []observe.Coordinator{{Address: "secret.example.org:7300"}}
	lines := []*pb.Account_Line{{Id: 1, Name: "a secret host", Person: new("Ada <ada@secret.example.org>")}, {Id: 2, Name: "bo@secret.example.org"}}
	if _, html := publish(t, overview, observe.ContributionsIn(nil, lines)); strings.Contains(html, "secret") || !strings.Contains(html, "bo@…") {
		t.Error(html)
	}
}

func TestThePublicPageShowsNoAddressWithinAName(t *testing.T) {
	for name, want := range map[string]string{
		"Ada ada@secret.org":           "Ada ada@…",
		"a@secret.org, b@secret.co.uk": "a@…, b@…",
		"Zoë (zoë@geheim-köln.de)":     "Zoë (zoë@…)",
		"ada@laptop":                   "ada@laptop",
		"Ada @ada.codes":               "Ada @ada.codes",
	} {
		run := staged.New(1, 1)
		lines := []*pb.Account_Line{{Id: 1, Person: &name}}
		if _, html := publish(t, run.Overview(), observe.ContributionsIn(nil, lines)); !strings.Contains(html, want) {
			t.Errorf("%q is not shown as %q", name, want)
		}
	}
}

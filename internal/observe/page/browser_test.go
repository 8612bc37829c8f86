package page_test

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/test/testkit/staged"
)

// A hostile peer's name. It would be markup in the page, and would end the script element of a saved one.
const hostile = `</script><img src=x onerror=alert(1)>{{script}}`

// spy runs before the page does, and collects all that goes wrong in it.
const spy = `window.trouble = [];
	addEventListener("error", e => trouble.push(e.message));
	addEventListener("unhandledrejection", e => trouble.push(String(e.reason)));
	addEventListener("securitypolicyviolation", e => trouble.push(e.violatedDirective + " " + e.blockedURI));
	window.alert = () => trouble.push("a name ran as code");`

type browser struct {
	*testing.T
	ctx context.Context
}

func newBrowser(t *testing.T) browser {
	path := os.Getenv("CHROMIUM")
	for _, name := range []string{"chromium", "google-chrome"} {
		found, _ := exec.LookPath(name)
		path = cmp.Or(path, found)
	}
	if path == "" {
		t.Skip("THE PAGE WAS NOT TESTED IN A BROWSER: install chromium, or set CHROMIUM to its path")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.WindowSize(1400, 900),
		chromedp.WSURLReadTimeout(testkit.Patience), chromedp.Flag("disable-component-update", true), chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"),
		chromedp.NoSandbox) // which many containers cannot have; the browser opens only this page
	ctx, cancel := context.WithTimeout(t.Context(), 2*testkit.Patience)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	_, err := chromedp.Call(ctx, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{Source: spy})
	testkit.Check(t, err)
	return browser{t, ctx}
}

func (b browser) do(action chromedp.Action[chromedp.Void]) {
	b.Helper()
	testkit.Check(b, chromedp.Do(b.ctx, action))
}

func (b browser) value(script string) string {
	b.Helper()
	text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+script+")"))
	testkit.Check(b, err)
	return text
}

func (b browser) click(selector chromedp.CSS) {
	b.Helper()
	b.do(chromedp.Click(selector))
}

// sees waits until the page has all these words, and then wants nothing wrong with it.
func (b browser) sees(words ...string) {
	b.Helper()
	for _, word := range words {
		testkit.Eventually(b, fmt.Sprintf("%q on the page", word), func() bool { return strings.Contains(b.value("document.body.innerText"), word) })
	}
	b.has(`trouble.join()`, "")
	b.has(`document.querySelectorAll("img:not([src^='data:'])").length`, "0")
	b.has(`document.body.innerText.match(/undefined|NaN|null|Infinity|\[object/)`, "null")
	b.has(`document.documentElement.scrollWidth > innerWidth`, "false")
}

func (b browser) has(script, want string) {
	b.Helper()
	if got := b.value(script); got != want {
		b.Errorf("at %s, %s is %q, want %q", b.value("location.hash"), script, got, want)
	}
}

func (b browser) counts(selector string, want int) {
	b.Helper()
	b.has(fmt.Sprintf("document.querySelectorAll(%q).length", selector), fmt.Sprint(want))
}

// tour goes through every view by its links, as a reader would.
func (b browser) tour(url string) {
	b.do(chromedp.Navigate(url))
	b.sees("Healthy", "Step 2 waited for stage 0: the 10 Mbit/s uplink of peer-0-0.", "Stage 7", "1.10 × floor", hostile+" was dropped")
	b.sees("Tokens or samples a second\n3.6", "Loss\n2.5\nin step 2", "Held-out loss\n2.75\nafter step 2")
	b.counts(".lines path", 2)
	b.counts(".stage", 8)
	b.counts(".bar i.floor", 16)

	b.click(`.bar[href="#round/3/1"]`)
	b.sees("Stage 3, step 1", "It waited for a repair after "+hostile, "Attempt 2", "Group 0")
	b.counts(".lanes .lane", 80)
	b.counts(".span.dropped", 1)
	b.counts(".mark.repair", 1)
	b.has(`document.querySelector(".canvas img").height > 0`, "true")

	b.click(".lanes .name")
	b.sees("Its link, as estimated", "and 2 missed", "stage 3, step 1 to 2", "its <b>link</b> is slow")
	b.counts(".lines path", 2)

	b.click(`nav a[href="#peers"]`)
	b.sees("640 peers")
	b.counts("tbody tr", 100)
	b.do(chromedp.SendKeys(chromedp.CSS("input"), "stage:5 peer-5-7"))
	b.sees("11 peers")
	b.click(`[data-sort="name"]`)
	b.sees("Name ↑")
	b.has(`document.querySelector("tbody a").innerText`, "peer-5-7")

	b.click(`nav a[href="#contributions"]`)
	b.sees("What 640 volunteers gave", "Vectors aggregated")

	b.click(`nav a[href="#plans"]`)
	b.sees("Peers in each stage", "640")
	b.value(`location.hash = "round/0/99"`)
	b.sees("did not watch that round")
}

func TestInABrowser(t *testing.T) {
	b, run := newBrowser(t), staged.New(8, 80)
	url, stopCoordinator := serve(t, run)
	b.do(chromedp.Navigate(url))
	b.sees("Stalled", "No conductor")

	run.Glance.Stages[3].Seats[9].Name = hostile
	run.Plan()
	b.sees("Idle", "No trainer has handed anything in")
	run.Work(38)
	b.sees("averaging 38.0 s")
	b.click(".stage .top a")
	b.sees("Under way for 38.0 s")
	run.Drop(3, 9, "its <b>link</b> is slow")
	run.Work(20)
	run.Decide("")
	exports := &pb.Exports{Losses: []*pb.Exports_Loss{{Step: 1, Loss: 4}, {Step: 2, Loss: 2.75}}}
	run.Glance.Archive = &pb.ArchiveGlance{Archives: []*pb.ArchiveGlance_Archive{{Exports: exports}}}
	run.Work(44)
	run.Decide("")
	b.tour(url)

	saved := filepath.Join(t.TempDir(), "saved.html")
	testkit.Check(t, os.WriteFile(saved, []byte(want(t, "GET", url+"/saved.html", "", http.StatusOK, "")), 0o600))
	run.Work(10)
	run.Decide("")
	b.value(`location.hash = ""`)
	b.sees("Tokens or samples a second")
	b.counts(".lines path", 3)
	whole := &pb.Chronicle{LastStep: 5000, WeightLeft: new(1e6)}
	for step := range whole.LastStep {
		whole.Steps = append(whole.Steps, &pb.Figures{Step: step + 1, Weight: 4e6, Loss: new(2.5 + 80/float32(10+step))})
	}
	run.WithRecord(func(r *observe.Record) {
		r.Chronicled(0, whole)
		run.Machines.Hear(run.Now, 1, "ada", &pb.MachineReport{Gpus: "Tiny 100", Release: "0.3.0", Error: "Error: " + hostile, Failures: 22})
	})
	b.sees("Why volunteers fail", "Error: "+hostile, "Tiny 100 (1)", "Loss over the whole run", "Step 5000", "so far\n20B", "Finishes")
	b.counts(".lines path", 4)
	testkit.Check(t, stopCoordinator())
	b.sees("this page is out of date")
	b.tour("file://" + filepath.ToSlash(saved))
}

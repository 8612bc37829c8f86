package page_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/observe/page"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestNamesStayTextOnTheLeaderboard(t *testing.T) {
	b, file := newBrowser(t), testkit.Must(os.Create(filepath.Join(t.TempDir(), "leaderboard.html")))
	names := []string{hostile, `"><script>alert(1)</script>`, "</table><!--", "Tom &amp; Jerry's", "{{.}}", "عائشة", strings.Repeat("W", 64)}
	var lines []*pb.Account_Line
	for i, name := range names { // as a person with two machines, and as a machine
		id, weight := uint64(3*i), float64(100-2*i)
		lines = append(lines, &pb.Account_Line{Id: id, Person: &name, Weight: weight / 2}, &pb.Account_Line{Id: id + 1, Person: &name, Weight: weight / 2},
			&pb.Account_Line{Id: id + 2, Name: name, Weight: weight - 1})
	}
	testkit.Check(t, page.Leaderboard(file, observe.ContributionsIn(nil, lines)))
	testkit.Check(t, file.Close())

	b.do(chromedp.Navigate("file://" + file.Name()))
	b.sees("with 2 machines", "machine 0000000000000002")
	b.counts("tbody tr", 2*len(names))
	b.counts("script, img, bdi *", 0)
	for row := range 2 * len(names) {
		b.has(fmt.Sprintf(`document.querySelectorAll("bdi")[%d].textContent`, row), names[row/2])
	}
}

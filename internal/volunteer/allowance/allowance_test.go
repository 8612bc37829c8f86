package allowance

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/link"
	"github.com/commonweal/swarmweave/internal/transport/traffic"
)

func day(text string) time.Time { return testkit.Must(time.Parse(time.DateOnly, text)) }

func TestAMonthEndsOnTheBillingDay(t *testing.T) {
	for _, c := range []struct {
		firstDay int
		at, want string
	}{{1, "2030-12-01", "2031-01-01"}, {15, "2030-03-14", "2030-03-15"}, {31, "2030-01-31", "2030-02-28"}, {31, "2030-02-28", "2030-03-31"}} {
		if got := (Terms{FirstDay: c.firstDay}).Renewal(day(c.at)); !got.Equal(day(c.want)) {
			t.Errorf("%v: got %v", c, got)
		}
	}
}

// life is a process that moves some bytes, looks once, and is killed.
func life(t *testing.T, dir, date string, bytes int64) (allowed int64, spent bool) {
	a := testkit.Must(Open(dir, Terms{1_000_000, 1}, func() int64 { return bytes }, func(left int64) { allowed = left }))
	_, spent, err := a.Look(day(date))
	testkit.Check(t, err)
	return allowed, spent
}

func TestTheCountOutlivesKillsAndAClockSetBackUntilTheMonthEnds(t *testing.T) {
	dir := t.TempDir()
	for _, c := range []struct {
		date           string
		bytes, allowed int64
		spent          bool
	}{
		{"2030-05-02", 500_000, 480_000, false}, {"2030-05-31", 450_000, 28_000, true}, {"2030-04-01", 0, 26_000, true}, {"2030-06-01", 1000, 979_000, false},
	} {
		if allowed, spent := life(t, dir, c.date, c.bytes); allowed != c.allowed || spent != c.spent {
			t.Errorf("%v: got %d, %v", c, allowed, spent)
		}
	}
}

func TestAPeerLeavesWhileItCanStillHandOverItsStates(t *testing.T) {
	dir := t.TempDir()
	testkit.Check(t, os.Mkdir(filepath.Join(dir, "state"), 0o700))
	testkit.Check(t, os.WriteFile(filepath.Join(dir, "state", "saved"), make([]byte, 200_000), 0o600))
	if allowed, spent := life(t, dir, "2030-05-02", 760_000); !spent || allowed < 200_000 {
		t.Errorf("got %d, %v", allowed, spent)
	}
}

func TestANewBillingDayHoldsAtOnceAndGivesNoSecondCap(t *testing.T) {
	for _, c := range []struct {
		firstDay int
		at, ends string
		spent    bool
	}{{12, "2030-05-03", "2030-05-12", true}, {12, "2030-06-05", "2030-06-12", true}, {12, "2030-06-12", "2030-07-12", false}, {0, "2030-05-03", "2030-06-01", true}} {
		dir := t.TempDir()
		life(t, dir, "2030-05-02", 990_000)
		a := testkit.Must(Open(dir, Terms{1_000_000, c.firstDay}, func() int64 { return 0 }, func(int64) {}))
		if month, spent, _ := a.Look(day(c.at)); !month.Ends.Equal(day(c.ends)) || spent != c.spent {
			t.Errorf("%v: got %v, %v", c, month, spent)
		}
	}
}

func TestADamagedCountIsNotTakenForZero(t *testing.T) {
	dir := t.TempDir()
	testkit.Check(t, os.WriteFile(filepath.Join(dir, "traffic.json"), nil, 0o600))
	if _, err := Open(dir, Terms{1, 1}, nil, nil); err == nil {
		t.Error("it opens")
	}
}

func TestWhatAScriptFetchesCounts(t *testing.T) {
	const size = 1 << 20
	shard := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { testkit.Must(w.Write(make([]byte, size))) })
	proxy := testkit.Must(NewProxy(link.Outlet{}))
	defer proxy.Close()
	_, address, _ := strings.Cut(proxy.Env[0], "=")
	for _, server := range []*httptest.Server{httptest.NewServer(shard), httptest.NewTLSServer(shard)} {
		defer server.Close()
		fetch := func(through *url.URL) int64 {
			server.Client().Transport.(*http.Transport).Proxy = http.ProxyURL(through)
			response, err := server.Client().Get(server.URL)
			if err != nil {
				return 0
			}
			defer response.Body.Close()
			return testkit.Must(io.Copy(io.Discard, response.Body))
		}
		through, before := testkit.Must(url.Parse(address)), traffic.Moved()
		if got := fetch(through); got != size || traffic.Moved()-before < size {
			t.Errorf("%s gave %d bytes, and %d counted", server.URL, got, traffic.Moved()-before)
		}
		if fetch(&url.URL{Scheme: "http", Host: through.Host}) == size {
			t.Error("it serves without the password")
		}
	}
}

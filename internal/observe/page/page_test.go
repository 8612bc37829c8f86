package page_test

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/observe/page"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/test/testkit/staged"
	"github.com/commonweal/swarmweave/internal/transport/local"
)

func serve(t *testing.T, run *staged.Run) (url string, stopCoordinator func() error) {
	return serveTo(t, run, false)
}

// serveTo stands in for a coordinator, whose socket has more than the page.
func serveTo(t *testing.T, run *staged.Run, isShared bool) (url string, stopCoordinator func() error) {
	dir := testkit.Must(os.MkdirTemp("", "page-")) // t.TempDir may be too long for a socket
	socket, routes := filepath.Join(dir, "socket"), http.NewServeMux()
	page.Mount(routes, run)
	routes.HandleFunc("/secret", func(http.ResponseWriter, *http.Request) { t.Error("the window passed on more than the page") })
	coordinator, listener := &http.Server{Handler: routes}, testkit.Must(local.Listen(socket))
	go func() { _ = coordinator.Serve(listener) }() // it ends only by Close
	window := testkit.Must(page.Open("127.0.0.1:0", isShared))
	window.Show(filepath.Join(dir, "dead"), socket)
	t.Cleanup(func() {
		window.Close()
		coordinator.Close()
		os.RemoveAll(dir)
	})
	return window.URL, coordinator.Close
}

func want(t *testing.T, method, url, host string, code int, words string) string {
	t.Helper()
	request := testkit.Must(http.NewRequestWithContext(t.Context(), method, url, nil))
	request.Host = host
	response, err := http.DefaultClient.Do(request)
	testkit.Check(t, err)
	defer response.Body.Close()
	body := string(testkit.Must(io.ReadAll(response.Body)))
	if response.StatusCode != code || !strings.Contains(body, words) {
		t.Errorf("%s %s gave %s and %.300q, want %d and %q", method, url, response.Status, body, code, words)
	}
	return body
}

func TestTheWindowOnlyReadsThePage(t *testing.T) {
	url, _ := serve(t, staged.New(1, 2))
	want(t, "GET", url, "localhost:1234", http.StatusOK, "<title>")
	want(t, "GET", url, "attacker.example", http.StatusForbidden, "private")
	want(t, "POST", url+"/api/overview", "", http.StatusMethodNotAllowed, "")
	for _, path := range []string{"/secret", "/../secret", "/%2e%2e/secret", "/..%2fsecret"} {
		want(t, "GET", url+path, "", http.StatusNotFound, "")
	}
	for _, path := range []string{"/api/peer/zz", "/api/round/-1/1", "/api/round/99999999999999999999/1"} {
		want(t, "GET", url+path, "", http.StatusOK, "null")
	}
}

func TestHealthAndMetrics(t *testing.T) {
	run := staged.New(2, 4)
	url, stopCoordinator := serve(t, run)
	want(t, "GET", url+"/readyz", "", http.StatusServiceUnavailable, "No conductor")
	run.Work(44)
	run.Decide("")
	want(t, "GET", url+"/readyz", "", http.StatusOK, "ready")
	for _, line := range []string{
		`swarmweave_health{verdict="healthy"} 1`, `swarmweave_rounds_total{outcome="committed"} 2`, `swarmweave_peers{state="member"} 8`,
		`swarmweave_stage_wait_seconds{stage="1"} 44`, `swarmweave_stage_floor_seconds{stage="1"} 40`, "go_goroutines",
	} {
		want(t, "GET", url+"/metrics", "", http.StatusOK, line)
	}
	testkit.Check(t, stopCoordinator())
	want(t, "GET", url+"/readyz", "", http.StatusServiceUnavailable, "waits for the others")
	want(t, "GET", url+"/healthz", "", http.StatusOK, "alive")
}

package page_test

import (
	"context"
	"net"
	"net/http"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/test/testkit/staged"
)

// asNobody runs on a thread whose files and sockets are another user's, and reports whether they were.
func asNobody(do func()) bool {
	const nobody = 65534
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	own, _ := unix.SetfsuidRetUid(nobody) // only the next call tells of a failure
	do()
	was, _ := unix.SetfsuidRetUid(own)
	return was != own
}

func TestOtherUsersReadOnlyTheMetricsUnlessThePageIsShared(t *testing.T) {
	if !asNobody(func() {}) {
		t.Skip("only root can call as another user")
	}
	dial := func(ctx context.Context, network, address string) (conn net.Conn, err error) {
		asNobody(func() { conn, err = new(net.Dialer).DialContext(ctx, network, address) })
		return conn, err
	}
	stranger := &http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}
	for isShared, code := range map[bool]int{false: http.StatusForbidden, true: http.StatusOK} {
		url, _ := serveTo(t, staged.New(1, 2), isShared)
		want(t, "GET", url+"/api/peers", "", http.StatusOK, "")
		for path, code := range map[string]int{
			"/": code, "/saved.html": code, "/api/overview": code, "/api/peers": code, "/metrics/../api/peers": code,
			"/metrics": http.StatusOK, "/healthz": http.StatusOK, "/readyz": http.StatusServiceUnavailable, // it has no round yet
		} {
			response, err := stranger.Do(testkit.Must(http.NewRequestWithContext(t.Context(), "GET", url+path, nil)))
			testkit.Check(t, err)
			if response.Body.Close(); response.StatusCode != code {
				t.Errorf("shared: %v. %s gave %s", isShared, path, response.Status)
			}
		}
	}
}

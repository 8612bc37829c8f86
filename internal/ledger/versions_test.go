package ledger

import (
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// It calls as a coordinator of version 6 does, which also answers none of this one's questions.
func TestAnUpgradedCoordinatorSaysThatItWaitsForOlderOnes(t *testing.T) {
	t.Parallel()
	nodes := newRun(t, 2)
	upgraded, older := nodes[0], nodes[1]
	client := older.replica.client
	upgraded.kill()
	older.kill()
	log := testkit.Must(os.Create(filepath.Join(t.TempDir(), "log")))
	t.Cleanup(func() { log.Close() })
	upgraded.config.Log = slog.New(slog.NewTextHandler(log, nil))
	upgraded.begin()
	eventually(t, "the advice to upgrade", func() bool {
		request := testkit.Must(http.NewRequestWithContext(t.Context(), http.MethodPost, urlOf(upgraded.config.Address)+announcePath, nil))
		request.Header.Set(fromHeader, older.config.Address)
		request.Header.Set("User-Agent", "swarmweave/6-6")
		if response, err := client.Do(request); err == nil {
			response.Body.Close()
		}
		return strings.Contains(string(testkit.Must(os.ReadFile(log.Name()))), "upgrade the older")
	})
}

package main

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

func inviteArchive(t *testing.T) (dir, invite string) {
	dir = testkit.Must(os.MkdirTemp("", "archive-"))
	t.Cleanup(func() { os.RemoveAll(dir) })
	testkit.Must(swarmweave(t, dir, "init", "--dir=run", "--values=10", "--address="+testkit.CoordinatorAddress(t)))
	start(t, dir, "run", "coordinator")
	return dir, testkit.Must(swarmweave(t, dir, "invite", "--dir=run", "--archive"))
}

func TestAnArchivesScriptKeepsToItsLimit(t *testing.T) {
	t.Parallel()
	visits := make(chan time.Time, 100)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if visits <- time.Now(); r.URL.Path == "/large" {
			_, _ = w.Write(make([]byte, 3_000_000))
		}
	}))
	defer server.Close()
	const script = "import signal, sys, urllib.request\nfor url in sys.argv[1:]: urllib.request.urlopen(url).read()\nsignal.pause()"
	dir, invite := inviteArchive(t)
	process := command(t.Context(), dir, "archive", "--dir=kept", "--port=0", "--down-limit-mbit=8", invite, "python3", "-c", script, server.URL+"/large", server.URL)
	testkit.Check(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() }) // it was killed
	first := receive(t, visits)
	if took := receive(t, visits).Sub(first); took < 3*time.Second/2 { // a busy machine only makes it longer
		t.Errorf("3 MB took %v at 1 MB/s", took)
	}
}

func TestAnArchivesInviteCanBeWithdrawn(t *testing.T) {
	t.Parallel()
	dir, invite := inviteArchive(t)
	enrol := func(folder string) error {
		_, err := peer.Enrol(t.Context(), peer.Config{
			Dir: filepath.Join(dir, folder), Name: identity.ArchiveName, Invite: testkit.Must(identity.ParseInvite(invite)), Log: slog.New(slog.DiscardHandler),
		})
		return err
	}
	testkit.Check(t, enrol("first"))
	id := identity.FormatID(testkit.Must(identity.Load(filepath.Join(dir, "first"))).ID)
	testkit.Must(swarmweave(t, dir, "revoke", id, "--and-its-invite", "--dir=run"))
	if enrol("second") == nil {
		t.Error("the invite still enrols")
	}
	invite = testkit.Must(swarmweave(t, dir, "invite", "--dir=run", "--archive"))
	testkit.Check(t, enrol("third"))
}

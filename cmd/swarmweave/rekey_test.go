package main

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/local"
)

func TestRekeyDisownsNoCodeOnlyBecauseTheLedgerLacksIt(t *testing.T) {
	dir, digest := testkit.Must(os.MkdirTemp("", "rekey-")), strings.Repeat("ab", 32) // t.TempDir may be too long for a socket
	defer os.RemoveAll(dir)
	testkit.Check(t, ledger.Init(dir, "127.0.0.1:7300", &pb.Settings{Values: 10, Stages: 1, GroupMin: 1, GroupMax: 4, DeadlineMs: 1000}))
	routes := http.NewServeMux()
	routes.HandleFunc(coordinator.BundlesPath, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintf(w, "[%q]", digest) })
	routes.HandleFunc(coordinator.BundlesPath+"/", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "null") })
	server, listener := &http.Server{Handler: routes, ReadHeaderTimeout: time.Minute}, testkit.Must(local.Listen(filepath.Join(dir, coordinator.SocketName)))
	go func() { _ = server.Serve(listener) }() // it ends only by Close
	defer server.Close()

	var command rekeyCommand
	command.Dir = dir
	if _, err := command.editions(t.Context(), identity.Trust{}); err == nil || !strings.Contains(err.Error(), "publish it again") {
		t.Errorf("without --disown: %v", err)
	}
	command.Disown = []string{digest}
	if kept, err := command.editions(t.Context(), identity.Trust{}); err != nil || len(kept) > 0 {
		t.Errorf("with --disown: %x, %v", kept, err)
	}
}

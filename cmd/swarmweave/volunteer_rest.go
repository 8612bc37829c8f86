package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/storage/archivestore"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/local"
	"github.com/commonweal/swarmweave/internal/volunteer"
	"github.com/commonweal/swarmweave/trainer"
)

// restSocket answers while a volunteer has no peer. It is not the peer's own, where a trainer would take it for one.
const restSocket = "rest.sock"

// restIn returns what a volunteer tells why it rests.
func restIn(dir string) func(why string) {
	server := new(http.Server)
	return func(why string) {
		server.Close()
		if why == "" {
			return
		}
		_ = os.MkdirAll(dir, 0o700)
		listener, err := local.Listen(filepath.Join(dir, restSocket))
		if err != nil {
			return // the peer will say what is wrong with the folder
		}
		server = &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(trainer.Status{Resting: why}) // the asker has gone
		})}
		go func(server *http.Server) { _ = server.Serve(listener) }(server) // it ends only by Close
	}
}

// machineStatus is the peer's, or else that of a volunteer which rests.
func machineStatus(ctx context.Context, dir string) (trainer.Status, error) {
	status, err := peerStatus(ctx, dir)
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	if err != nil && local.GetJSON(ctx, filepath.Join(dir, restSocket), "/", &status) == nil {
		return status, nil
	}
	return status, err
}

// isPeers reports whether a folder has a peer's key, and is neither a coordinator's nor an archive's.
func isPeers(dir string) bool {
	_, notRuns := ledger.ReadAddress(dir)
	_, notArchives := archivestore.Store{Dir: dir}.Stages()
	_, noKey := identity.Load(dir)
	return noKey == nil && notRuns != nil && notArchives != nil
}

func pauseVolunteer(ctx context.Context, dir string, isPaused bool) error {
	if err := volunteer.SetPaused(dir, isPaused); err != nil {
		return err
	}
	switch _, err := machineStatus(ctx, dir); {
	case isPaused:
		fmt.Println("`swarmweave volunteer` lets go of this machine within five seconds, until `swarmweave resume`.")
	case err != nil:
		fmt.Println("The pause is over, but no volunteer answers in this folder: start it again.")
	default:
		fmt.Println("The volunteer goes on.")
	}
	return nil
}

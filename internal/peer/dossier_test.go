package peer

import (
	"context"
	"log/slog"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A conductor does not repeat what a peer shows, so a peer that restarts within a term has only its disk to go by.
func TestARestartedPeerKnowsItsTermFromItsDisk(t *testing.T) {
	config := Config{Dir: t.TempDir()}
	term := &pb.Testimony{Epoch: 9, Term: 1, Plan: 3, DoubtfulFrom: 8, Seal: []byte("term")}
	step := &pb.Testimony{Epoch: 9, Mark: &pb.Mark{Step: 5}, Seal: []byte("step")}
	before := &Peer{config: config, log: slog.Default()}
	before.openDossier()
	before.dossier.note(term)
	before.dossier.note(step)
	before.dossier.note(&pb.Testimony{Epoch: 9, Mark: &pb.Mark{Step: 4}, Seal: []byte("an earlier step")})
	stopping, stop := context.WithCancel(t.Context())
	stop()
	before.fileDossier(stopping)

	after := &Peer{config: config, log: slog.Default()}
	after.openDossier()
	if !proto.Equal(after.dossier.term, term) {
		t.Errorf("its term is %v", after.dossier.term)
	}
	if shown := after.dossier.show(); len(shown) != 2 || !proto.Equal(shown[0], step) || !proto.Equal(shown[1], term) {
		t.Errorf("it shows %v", shown)
	}
}

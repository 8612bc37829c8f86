package peer

import (
	"context"
	"encoding/binary"
	"hash/crc32"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// Earlier releases kept the stage that they took a trainer to know, and the steps to which they had led it.
func TestADossierOfAnEarlierReleaseOpens(t *testing.T) {
	step := &pb.Testimony{Epoch: 9, Mark: &pb.Mark{Step: 5}, Seal: []byte("step")}
	data := testkit.Must(proto.Marshal(&pb.Dossier{Steps: []*pb.Testimony{step}}))
	data = protowire.AppendBytes(protowire.AppendTag(data, 4, protowire.BytesType), testkit.Must(proto.Marshal(step.Mark)))
	data = protowire.AppendVarint(protowire.AppendTag(data, 6, protowire.VarintType), 1)
	dir := t.TempDir()
	testkit.Check(t, os.WriteFile(filepath.Join(dir, dossierFile), append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(data)), data...), 0o600))
	var d dossier
	if testkit.Check(t, d.read(dir)); len(d.steps) != 1 || !proto.Equal(d.steps[0], step) {
		t.Errorf("it has the steps %v", d.steps)
	}
}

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

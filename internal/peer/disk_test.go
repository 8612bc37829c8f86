package peer

import (
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint/replica"
	"github.com/commonweal/swarmweave/internal/checkpoint/shelf"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/checkpointstore"
	"github.com/commonweal/swarmweave/internal/storage/resultstore"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

// peerWithAState has saved one, which it does not hold yet.
func peerWithAState(t *testing.T) (*Peer, string) {
	p, input := isolatedPeer(t), testkit.Must(os.Create(filepath.Join(t.TempDir(), "input")))
	defer input.Close()
	p.working = t.Context()
	testkit.Must(input.WriteString("the only copy"))
	testkit.Must(input.Seek(0, io.SeekStart))
	file, _, err := p.state.store.Save(input, int64(len("the only copy")), &pb.Mark{Step: 1}, nil, func() error { return nil })
	testkit.Check(t, err)
	testkit.Check(t, file.Close())
	return p, file.Name()
}

func (p *Peer) offersAState() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.state.Tend(time.Now())
	return len(p.state.Standing(time.Now()).GetSaves()) == 1
}

// A descriptor that is closed fails every read, as one does whose disk was unplugged for a moment.
func TestAStateOutlastsReadsThatFail(t *testing.T) {
	for name, atStart := range map[string]bool{"at the start": true, "later": false} {
		t.Run(name, func(t *testing.T) {
			p, path := peerWithAState(t)
			file := p.state.store.Files()[0]
			if atStart {
				file.Close()
			}
			if p.examine(t.Context(), file, false, p.state.restore); !atStart {
				file.Close()
				result := p.member.Copies()[0]
				if (&call{Peer: p}).passes(result, result.Reading().Audit()) {
					t.Fatal("no read failed")
				}
			}
			testkit.Eventually(t, "the state on offer again", p.offersAState)
			if data, err := os.ReadFile(path); string(data) != "the only copy" {
				t.Errorf("its file has %q (%v)", data, err)
			}
		})
	}
}

func TestAStateThatRotsUnreadStopsCountingAsACopy(t *testing.T) {
	p, path := peerWithAState(t)
	p.examine(t.Context(), p.state.store.Files()[0], false, p.state.restore)
	if p.scrubStates(); !p.offersAState() {
		t.Fatal("a sound state is not offered")
	}
	testkit.Check(t, os.WriteFile(path, []byte("the only c0py"), 0o600))
	if p.scrubStates(); p.offersAState() {
		t.Error("a rotten state is still reported")
	}
}

func TestAScrubLeavesAFetchedStateAloneUntilItIsSealed(t *testing.T) {
	p, _ := peerWithAState(t)
	saved := p.state.store.Files()[0]
	defer saved.Close()
	contents, chunk := saved.Inspect(), make([]byte, saved.Layout.Size(0))
	testkit.Must(saved.ReadAt(chunk, 0))
	fetched := testkit.Must(checkpointstore.Store{Dir: t.TempDir()}.Create(saved.Snapshot))
	defer fetched.Close()
	testkit.Must(fetched.WriteAt(chunk, 0))
	p.member.AddCopy(1, contents.Fingerprint.Digest(), fetched, fetched.Layout, contents.Fingerprint, contents.Chunks)
	if p.scrubStates(); len(p.member.Copies()) != 1 {
		t.Error("it has lost a chunk")
	}
}

func TestATrainerIsGivenNoStateThatHasGrown(t *testing.T) {
	p, path := peerWithAState(t)
	file := p.state.store.Files()[0]
	p.examine(t.Context(), file, false, p.state.restore)
	result, c := p.member.Copies()[0], &call{Peer: p}
	c.Checks = true
	deliver := func() string {
		return testkit.Must(c.deliverState(path, replica.Leg{File: &shelf.Item{Snapshot: file.Snapshot}, Result: result}, result.Reading()))
	}
	if deliver() != path {
		t.Fatal("a sound state is not given")
	}
	if testkit.Check(t, os.Truncate(path, int64(file.Snapshot.SizeBytes)+4)); deliver() != "" {
		t.Error("it is given with four bytes too many")
	}
}

func TestAResultThatCannotBeOpenedAtTheStartIsOfferedLater(t *testing.T) {
	p, dir := isolatedPeer(t), t.TempDir()
	p.openDossier()
	close(p.dossier.retraced)
	// A link to a folder cannot be opened for writing.
	path, real := filepath.Join(dir, "step-7-1.swarmweave"), filepath.Join(dir, "real")
	testkit.Check(t, os.Mkdir(real, 0o700))
	testkit.Check(t, os.Symlink(real, path))
	_, files, err := resultstore.Open(dir)
	testkit.Check(t, err)
	p.restore(t.Context(), files)
	testkit.Check(t, os.WriteFile(real+"-file", make([]byte, 4), 0o600))
	testkit.Check(t, os.Rename(real+"-file", path))
	testkit.Eventually(t, "the result on offer", func() bool { return p.has(7, zeroDigest()) })
}

func zeroDigest() vector.Digest {
	fingerprint := vector.NewFingerprint(vector.Layout{Values: 1, ChunkValues: 1})
	fingerprint.Add(0, make([]byte, 4))
	return fingerprint.Digest()
}

func (p *Peer) has(step uint64, digest vector.Digest) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.member.Has(step, digest.Short())
}

// A failingFile has only zeros.
type failingFile struct {
	member.File
	fails   atomic.Bool
	removed bool
}

func (f *failingFile) Remove() { f.removed = true }

func (f *failingFile) ReadAt(b []byte, _ int64) (int, error) {
	if f.fails.Load() {
		return 0, syscall.EIO
	}
	clear(b)
	return len(b), nil
}

func TestAResultIsServedAgainOnceItsReadsWork(t *testing.T) {
	p, file, layout, digest := isolatedPeer(t), &failingFile{}, vector.Layout{Values: 1, ChunkValues: 1}, zeroDigest()
	p.member.Restore(7, file, layout, testkit.Must(vector.Scan(file, layout, func(int, []byte) error { return nil })))
	file.fails.Store(true)
	result := p.member.Find(7, digest[:])
	(&call{Peer: p}).passes(result, result.Reading().Audit())
	if p.member.Decide(&pb.Receipt{Step: 7, Tag: 1, Digest: digest[:]}); p.has(7, digest) {
		t.Fatal("it is offered while it cannot be read")
	}
	if p.state.Use(); !p.nextReport().Standing.Unread {
		t.Error("the peer says that it has nothing more")
	}
	file.fails.Store(false)
	p.running.Go(func() { p.watchDisk(t.Context()) })
	testkit.Eventually(t, "the result on offer again", func() bool { return p.has(7, digest) })
}

// Nothing in its name tells it from a sound result of that step, and another life may read it right.
func TestAResultThatReadsWrongAtTheStartStaysWhileNoStateContainsIt(t *testing.T) {
	p, file, layout := isolatedPeer(t), &failingFile{}, vector.Layout{Values: 1, ChunkValues: 1}
	p.state.Use()
	p.member.Restore(7, file, layout, testkit.Must(vector.Scan(file, layout, func(int, []byte) error { return nil })))
	if p.member.Decide(&pb.Receipt{Step: 7, Tag: 1, Digest: make([]byte, len(vector.Digest{}))}); file.removed {
		t.Error("it is removed")
	}
	if p.member.Outcome(7).Result() != nil {
		t.Error("it passes for the step's result")
	}
}

func TestAPeerThatIsStillCheckingItsStatesSaysThatItMayHaveMore(t *testing.T) {
	p, _ := peerWithAState(t)
	files := p.openSnapshots()
	defer files[0].Close()
	if !p.nextReport().Standing.GetUnread() {
		t.Error("it reports an empty disk")
	}
}

func TestAResultThatIsCutShortIsSetAside(t *testing.T) {
	p := isolatedPeer(t)
	dir := filepath.Join(p.config.Dir, "results")
	testkit.Check(t, os.Mkdir(dir, 0o700))
	testkit.Check(t, os.WriteFile(filepath.Join(dir, "step-7-1.swarmweave"), []byte("cut short"), 0o600))
	testkit.Check(t, os.WriteFile(filepath.Join(dir, "step-8-1.swarmweave"), nil, 0o600))
	_, files, err := resultstore.Open(dir)
	testkit.Check(t, err)
	for _, file := range files {
		testkit.Check(t, p.restoreResult(t.Context(), file))
	}
	aside := testkit.Must(filepath.Glob(filepath.Join(p.config.Dir, asideFolder, "damaged", "*")))
	if len(aside) != 1 || string(testkit.Must(os.ReadFile(aside[0]))) != "cut short" {
		t.Errorf("it has set aside %v", aside)
	}
}

func TestACheckpointThatCouldNotBeReadIsOfferedThoughItsStepWasSavedAgain(t *testing.T) {
	p, path := peerWithAState(t)
	unread, input := p.state.store.Files()[0], testkit.Must(os.Create(filepath.Join(t.TempDir(), "input")))
	defer input.Close()
	testkit.Must(input.WriteAt([]byte("other"), 0))
	second, contents, err := p.state.store.Save(input, int64(len("other")), &pb.Mark{Step: 1}, nil, func() error { return nil })
	testkit.Check(t, err)
	p.state.restore(second, contents)
	p.state.Shelf.Heed(&pb.Advice{Goal: &pb.Position{Step: 1}, Checkpoints: []*pb.Named{{Source: &pb.Source{Snapshot: unread.Snapshot}}}})
	p.examine(t.Context(), unread, false, p.state.restore)
	p.offersAState()
	if data, err := os.ReadFile(path); string(data) != "the only copy" || len(p.nextReport().Standing.Saved) != 1 {
		t.Errorf("its file has %q (%v)", data, err)
	}
}

func TestTheCoordinatorsThatAnEarlierBuildNotedAreKnown(t *testing.T) {
	p := &Peer{config: Config{Dir: t.TempDir()}}
	for _, c := range [][3]string{{"coordinators.txt", "no address\nold:7300", "old:7300"}, {coordinatorsFile, "new:7300", "new:7300"}} {
		testkit.Check(t, os.WriteFile(filepath.Join(p.config.Dir, c[0]), []byte(c[1]), 0o600))
		if known := p.knownCoordinators(); len(known) != 1 || known[0] != c[2] {
			t.Errorf("with %s it knows %v", c[0], known)
		}
	}
}

// Its keepers may be lost by then, and a pipeline may roll back to a state that only this result leads to.
func TestAReplayedResultIsSynced(t *testing.T) {
	p, digest := isolatedPeer(t), zeroDigest()
	store, _, err := resultstore.Open(t.TempDir())
	testkit.Check(t, err)
	p.working, p.results = t.Context(), store
	receipt := &pb.Receipt{Step: 7, Values: 1, Digest: digest[:]}
	p.state.Shelf.Heed(&pb.Advice{Goal: &pb.Position{Step: 7}, Custodians: []*pb.Source_Holder{{Id: 2, Address: "127.0.0.1:1"}}})
	p.state.Shelf.Note(receipt)
	p.addresses[2] = "127.0.0.1:1"
	testkit.Must(p.state.Shelf.FetchResults(time.Now(), 6, 7))
	chunk := make([]byte, 4)
	p.member.Receive(time.Now(), 2, wire.Frame{Kind: wire.Kept, Step: 7, Name: digest.Short(), Payload: chunk, Checksum: vector.Checksum(chunk)})
	testkit.Eventually(t, "the result on disk", func() bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.state.Tend(time.Now())
		return p.state.Shelf.Result(receipt).OnDisk
	})
}

func TestARestartedKeeperKeepsTheResultThatAMemberIsOwed(t *testing.T) {
	for _, isOwed := range []bool{false, true} {
		p, dir := isolatedPeer(t), t.TempDir()
		p.openDossier()
		close(p.dossier.retraced)
		receipt := &pb.Receipt{Step: 7, Members: []*pb.Receipt_Member{{Id: 2, Unconfirmed: isOwed}}}
		testkit.Check(t, p.dossier.store.Append([][]byte{testkit.Must(proto.Marshal(receipt))}, receipt.Step))
		testkit.Check(t, os.WriteFile(filepath.Join(dir, "step-7-1.swarmweave"), make([]byte, 4), 0o600))
		_, files, err := resultstore.Open(dir)
		testkit.Check(t, err)
		p.restore(t.Context(), files)
		p.member.KeepRestored(false)
		if p.member.Follow(time.Now(), soundOrder(1, 500).Schedule); p.has(7, zeroDigest()) != isOwed {
			t.Errorf("it is owed: %v, and kept: %v", isOwed, !isOwed)
		}
	}
}

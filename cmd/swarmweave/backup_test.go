package main

import (
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
	"github.com/commonweal/swarmweave/internal/storage/firstweights"
	"github.com/commonweal/swarmweave/internal/storage/safetensors"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/trainer"
)

func TestALedgerThatIsKnownToBeOldIsNotPassedOffAsCurrent(t *testing.T) {
	dir := testkit.Must(os.MkdirTemp("", "old-")) // t.TempDir may be too long for a socket
	defer os.RemoveAll(dir)
	config := ledger.Config{Dir: dir, Address: testkit.CoordinatorAddress(t), Log: slog.New(slog.DiscardHandler)}
	testkit.Check(t, ledger.Init(dir, config.Address, &pb.Settings{Values: 10, Stages: 1, GroupMin: 1, GroupMax: 4, DeadlineMs: 1000}))
	l := testkit.Must(ledger.Open(t.Context(), config))
	testkit.Check(t, l.Discredit(t.Context(), &pb.Testimony{Epoch: 1, Mark: &pb.Mark{Step: 11}}, 0))
	l.Close()
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error)
	defer testkit.Must(ledger.LockFolder(config))()
	go func() { ended <- coordinator.Run(ctx, config) }()
	defer func() {
		stop()
		testkit.Check(t, <-ended)
	}()
	testkit.Eventually(t, "the coordinator up", func() bool { return askCoordinator(ctx, dir, "/status", new(any)) == nil })

	wantTold := func(what string, err error) {
		if err == nil || !strings.Contains(err.Error(), "step 11") {
			t.Errorf("%s does not say what the ledger lacks: %v", what, err)
		}
	}
	for _, path := range []string{"/receipts", "/plans", "/contributions"} {
		wantTold(path, askCoordinator(ctx, dir, path, new(any)))
	}
	backup := &backupCommand{File: filepath.Join(dir, "backup.zip"), Dir: dir}
	wantTold("backup", backup.Run(ctx))
	testkit.Must(os.Stat(backup.File)) // It may still be the best that there is.
}

func TestABackupOfDamagedFirstWeightsIsNotPassedOffAsGood(t *testing.T) {
	dir, given := t.TempDir(), filepath.Join(t.TempDir(), "given.safetensors")
	tensor := safetensors.Tensor{Name: "a", Type: "F32", Shape: []uint64{1}, Data: io.NewSectionReader(strings.NewReader("abcd"), 0, 4)}
	testkit.Check(t, atomicfile.Write(given, safetensors.File{Tensors: []safetensors.Tensor{tensor}}.Encode()))
	create := &initCommand{Dir: dir, Address: testkit.CoordinatorAddress(t), Weights: given}
	testkit.Check(t, create.create(&pb.Settings{Stages: 1, GroupMin: 1, GroupMax: 4, DeadlineMs: 1000}))
	testkit.Check(t, (&backupCommand{File: filepath.Join(t.TempDir(), "sound.zip"), Dir: dir}).Run(t.Context()))

	path := filepath.Join(dir, firstweights.FileName)
	data := testkit.Must(os.ReadFile(path))
	data[len(data)-1] ^= 1
	testkit.Check(t, os.WriteFile(path, data, 0o600))
	backup := &backupCommand{File: filepath.Join(t.TempDir(), "damaged.zip"), Dir: dir}
	if err := backup.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "is damaged") {
		t.Errorf("the backup gave %v", err)
	}
	testkit.Must(os.Stat(backup.File)) // Its ledger is sound.

	testkit.Check(t, os.Remove(path)) // as in any coordinator's folder but the first
	backup = &backupCommand{File: filepath.Join(t.TempDir(), "bare.zip"), Dir: dir}
	if err := backup.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "lacks the run's first weights") {
		t.Errorf("without them, the backup gave %v", err)
	}
}

// The folder's file is a pipe, whose first reader gets a flipped bit. Any later one finds a sound file.
func TestABackupIsCheckedAsItWasWritten(t *testing.T) {
	dir, given := t.TempDir(), filepath.Join(t.TempDir(), "given.safetensors")
	tensor := safetensors.Tensor{Name: "a", Type: "F32", Shape: []uint64{1}, Data: io.NewSectionReader(strings.NewReader("abcd"), 0, 4)}
	testkit.Check(t, atomicfile.Write(given, safetensors.File{Tensors: []safetensors.Tensor{tensor}}.Encode()))
	create := &initCommand{Dir: dir, Address: testkit.CoordinatorAddress(t), Weights: given}
	testkit.Check(t, create.create(&pb.Settings{Stages: 1, GroupMin: 1, GroupMax: 4, DeadlineMs: 1000}))
	path, sound := filepath.Join(dir, firstweights.FileName), filepath.Join(dir, "sound")
	data := testkit.Must(os.ReadFile(path))
	data[len(data)-1] ^= 1
	testkit.Check(t, os.Rename(path, sound))
	if err := exec.Command("mkfifo", path).Run(); err != nil {
		t.Skip("this system makes no pipes")
	}
	go func() {
		pipe := testkit.Must(os.OpenFile(path, os.O_WRONLY, 0))
		defer pipe.Close()
		testkit.Must(pipe.Write(data))
		_ = os.Rename(sound, path)
	}()
	if err := (&backupCommand{File: filepath.Join(t.TempDir(), "backup.zip"), Dir: dir}).Run(t.Context()); err == nil || !strings.Contains(err.Error(), "is damaged") {
		t.Errorf("the backup gave %v", err)
	}
}

// Its receipts do not say whether the trainers have a state, and no peer has called that could.
func TestABackupOfAnOlderReleasesStepsIsNotTakenForOneWithoutAState(t *testing.T) {
	dir := testkit.Must(os.MkdirTemp("", "old-")) // t.TempDir may be too long for a socket
	defer os.RemoveAll(dir)
	config := ledger.Config{Dir: dir, Address: testkit.CoordinatorAddress(t), Log: slog.New(slog.DiscardHandler)}
	testkit.Check(t, ledger.Init(dir, config.Address, &pb.Settings{Values: 10, Stages: 1, GroupMin: 1, GroupMax: 4, DeadlineMs: 1000}))
	l := testkit.Must(ledger.Open(t.Context(), config))
	term := testkit.Must(l.Claim(t.Context()))
	testkit.Check(t, term.StorePlan(t.Context(), &pb.Plan{Version: 1, FirstStep: 1, Stages: []*pb.Plan_Stage{{}}}))
	for step := range uint64(2) {
		testkit.Check(t, term.Commit(t.Context(), &pb.Receipt{Step: step + 1, Plan: 1, Epoch: term.Epoch, Digest: make([]byte, 32)}))
	}
	l.Close()
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error)
	defer testkit.Must(ledger.LockFolder(config))()
	go func() { ended <- coordinator.Run(ctx, config) }()
	defer func() {
		stop()
		testkit.Check(t, <-ended)
	}()
	testkit.Eventually(t, "the coordinator up", func() bool { return askCoordinator(ctx, dir, "/status", new(any)) == nil })
	if err := (&backupCommand{File: filepath.Join(dir, "backup.zip"), Dir: dir}).Run(ctx); err == nil || !strings.Contains(err.Error(), "no archive is known") {
		t.Errorf("the backup gave %v", err)
	}
}

// playCoordinator answers the commands that are given a folder.
func playCoordinator(t *testing.T, dir string, answer func(*http.Request) any) {
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = json.NewEncoder(w).Encode(answer(r))
	})}
	listener := testkit.Must(net.Listen("unix", filepath.Join(dir, coordinator.SocketName)))
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { server.Close() })
}

// The coordinator stores the change that releases the backup before, and dies before it answers.
func TestABackupWhoseLastAnswerIsLostAsksAgain(t *testing.T) {
	dir := testkit.Must(os.MkdirTemp("", "lost-")) // t.TempDir may be too long for a socket
	defer os.RemoveAll(dir)
	testkit.Check(t, ledger.Init(dir, testkit.CoordinatorAddress(t), &pb.Settings{Values: 10, Stages: 1, GroupMin: 1, GroupMax: 4, DeadlineMs: 1000}))
	var stored atomic.Pointer[pb.Controls]
	spans := map[uint32][][2]uint64{0: {{40, 50}}}
	playCoordinator(t, dir, func(r *http.Request) any {
		var answer any = observe.Overview{InTouch: true, Archive: &observe.Archive{Running: true, Whole: true, Spans: spans}}
		if r.URL.Path == coordinator.ControlsPath {
			var change controls.Change
			if err := json.NewDecoder(r.Body).Decode(&change); err != nil {
				t.Error(err)
			}
			if answer = 0; stored.Swap(change.After(stored.Load())) == nil {
				panic(http.ErrAbortHandler)
			}
		}
		return answer
	})

	backup := &backupCommand{Dir: dir, reserved: map[uint32][2]uint64{0: {40, 72}}}
	if err := backup.pin(t.Context(), steps{0: 40}, steps{0: 42}); err != nil {
		t.Errorf("it fails, though the backup before has lost its states: %v", err)
	}
	if last, _ := controls.Pins(stored.Load(), 0); last.GetFromStep() != 40 || last.GetToStep() != 42 {
		t.Errorf("the archives keep %v", last)
	}
}

func TestABackupWhoseLastWriteIsNeverAnsweredSaysToKeepBoth(t *testing.T) {
	dir := testkit.Must(os.MkdirTemp("", "both-")) // t.TempDir may be too long for a socket
	defer os.RemoveAll(dir)
	config := ledger.Config{Dir: dir, Address: testkit.CoordinatorAddress(t), Log: slog.New(slog.DiscardHandler)}
	testkit.Check(t, ledger.Init(dir, config.Address, &pb.Settings{Values: 10, Stages: 1, GroupMin: 1, GroupMax: 4, DeadlineMs: 1000}))
	defer testkit.Must(ledger.LockFolder(config))()
	defer testkit.Must(ledger.Open(t.Context(), config)).Close()
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	spans := map[uint32][][2]uint64{0: {{40, 50}}}
	playCoordinator(t, dir, func(r *http.Request) any {
		var change controls.Change
		switch r.URL.Path {
		case "/receipts":
			return []trainer.Receipt{{Step: 40}}
		case coordinator.CheckpointsPath:
			return []observe.Checkpoint{{Step: 40, Settled: true}}
		case coordinator.ControlsPath:
			if json.NewDecoder(r.Body).Decode(&change) == nil && change.BackedUp == nil {
				return 0
			}
			interrupt() // which spares the test the repeats
			panic(http.ErrAbortHandler)
		}
		return observe.Overview{InTouch: true, Archive: &observe.Archive{Running: true, Whole: true, Spans: spans}}
	})

	backup := &backupCommand{File: filepath.Join(dir, "backup.zip"), Dir: dir}
	if err := backup.Run(ctx); err == nil || !strings.Contains(err.Error(), "Keep it and the backup before") {
		t.Errorf("the backup gave %v", err)
	}
	testkit.Must(ledger.CheckBackup(backup.File))
}

func TestAnyArchiveThatHasItsWeightsWillDoForABackup(t *testing.T) {
	dir := testkit.Must(os.MkdirTemp("", "any-")) // t.TempDir may be too long for a socket
	defer os.RemoveAll(dir)
	testkit.Check(t, ledger.Init(dir, testkit.CoordinatorAddress(t), &pb.Settings{Values: 10, Stages: 1, GroupMin: 1, GroupMax: 4, DeadlineMs: 1000}))
	spans := map[uint32][][2]uint64{0: {{40, 50}}}
	var isUp atomic.Bool
	playCoordinator(t, dir, func(*http.Request) any {
		others := []*observe.Archive{{Running: isUp.Load(), Whole: true, Spans: spans}}
		return observe.Overview{InTouch: true, Archive: &observe.Archive{Whole: true, Spans: spans, Others: others}}
	})
	for _, up := range []bool{false, true} {
		isUp.Store(up)
		if err := (&backupCommand{Dir: dir}).awaitArchive(t.Context(), map[uint32][2]uint64{0: {40, 42}}); (err == nil) != up {
			t.Errorf("with the second archive up (%v), it gives %v", up, err)
		}
	}
}

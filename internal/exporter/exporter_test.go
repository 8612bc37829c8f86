package exporter_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/exporter"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/archivestore"
	"github.com/commonweal/swarmweave/internal/storage/safetensors"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

type archive struct {
	*testing.T
	*exporter.Exporter
	now        time.Time
	evaluation string
	refusal    error
	published  []string
	last       *pb.Receipt
	lostStep   uint64
	outage     error
	hasEnded   bool
	disputes   []*pb.Checkpoints_Dispute
	unnamed    []uint32
	computers  int // of each checkpoint
}

func newArchive(t *testing.T) *archive {
	a := &archive{T: t, now: time.Unix(1.8e9, 0), evaluation: `{"loss": 2.5}`, last: &pb.Receipt{Step: 100}}
	a.start(archivestore.Store{Dir: t.TempDir()})
	testkit.Check(t, a.Store.SetStages(1))
	testkit.Check(t, os.MkdirAll(filepath.Join(a.Store.Companions(), "templates"), 0o700))
	testkit.Check(t, os.WriteFile(filepath.Join(a.Store.Companions(), "templates", "chat"), nil, 0o600))
	return a
}

func (a *archive) start(store archivestore.Store) {
	a.Exporter = &exporter.Exporter{Store: store, To: filepath.Join(store.Dir, "out"), Every: time.Hour, Keep: 2, Log: slog.New(slog.DiscardHandler)}
	a.Ledger = func(_ context.Context, model []*pb.Snapshot) (exporter.Verdict, error) {
		verdict := exporter.Verdict{Last: []*pb.Receipt{a.last}, Traces: []error{nil}, Disputes: a.disputes, Unnamed: a.unnamed, IsLive: !a.hasEnded}
		if model[0].Step == a.lostStep {
			verdict.Traces[0] = history.ErrLost
		}
		return verdict, a.outage
	}
	a.Evaluate = func(_ context.Context, export string) error {
		return os.WriteFile(filepath.Join(export, exporter.EvaluationFile), []byte(a.evaluation), 0o600)
	}
	a.Publish = func(_ context.Context, export string) error {
		testkit.Must(os.Stat(filepath.Join(export, archivestore.ModelFile)))
		testkit.Must(os.Stat(filepath.Join(export, "templates", "chat")))
		if a.refusal == nil {
			a.published = append(a.published, stepOf(filepath.Base(export)))
		}
		return a.refusal
	}
}

func stepOf(folder string) string { return strings.TrimLeft(strings.Split(folder, "-")[1], "0") }

func (a *archive) checkpoint(step uint64) { a.checkpointBy(pb.Checkpoint_BASIS_ARCHIVE, step) }

func (a *archive) checkpointBy(basis pb.Checkpoint_Basis, step uint64) *pb.Snapshot {
	data := testkit.Must(io.ReadAll(safetensors.File{Metadata: map[string]string{"of": fmt.Sprint(step)}}.Encode()))
	path := filepath.Join(a.TempDir(), "state")
	testkit.Check(a.T, os.WriteFile(path, data, 0o600))
	input := testkit.Must(os.Open(path))
	defer input.Close()
	file, _, err := a.Store.Snapshots().Save(input, int64(len(data)), &pb.Mark{Step: step}, nil, func() error { return nil })
	testkit.Check(a.T, err)
	file.Close()
	named := []*pb.Checkpoint_File{{Digest: file.Snapshot.Digest, Basis: basis, ComputedBy: slices.Repeat([]*pb.Checkpoint_Computer{{}}, a.computers)}}
	testkit.Check(a.T, a.Store.Checkpoints().Put(&pb.Checkpoint{Step: step, Settled: true, Files: named}))
	return file.Snapshot
}

// after tends the exports some minutes later, and compares what there then is.
func (a *archive) after(minutes time.Duration, newestStep uint64, want string) {
	a.Helper()
	a.now = a.now.Add(minutes * time.Minute)
	_, _ = a.Export(a.Context(), a.now, newestStep), a.Deliver(a.Context(), a.now) // the report has them
	var kept, plotted []any
	for _, folder := range testkit.Must(os.ReadDir(a.To)) {
		kept = append(kept, stepOf(folder.Name()))
	}
	for _, loss := range a.Report().Losses {
		plotted = append(plotted, loss.Step)
	}
	got := strings.TrimSpace(fmt.Sprintf("kept %v plotted %v published %v %.23s", kept, plotted, a.published, a.Report().Trouble))
	if got != want {
		a.Fatalf("got %q, want %q", got, want)
	}
}

func TestEachModelIsPublishedOnceAndOnTimeAcrossRestarts(t *testing.T) {
	a := newArchive(t)
	a.checkpoint(16)
	a.after(0, 16, "kept [16] plotted [16] published [16]")
	a.checkpoint(32)
	a.start(a.Store)
	a.after(59, 32, "kept [16] plotted [16] published [16]")
	a.after(1, 32, "kept [16 32] plotted [16 32] published [16 32]")
	a.start(a.Store)
	a.after(600, 32, "kept [16 32] plotted [16 32] published [16 32]")
	testkit.Check(t, os.Mkdir(filepath.Join(a.To, "step-mine"), 0o700))
	a.checkpoint(48)
	a.after(0, 48, "kept [32 48 mine] plotted [16 32 48] published [16 32 48]")
}

func TestWhatFailsIsToldAndTriedAgain(t *testing.T) {
	a := newArchive(t)
	a.checkpoint(16)
	a.evaluation = `{"loss": NaN}`
	a.after(0, 16, "kept [16] plotted [] published [] cannot evaluate step 16")
	a.evaluation, a.refusal = `{"loss": 2}`, errors.New("the hub is away")
	a.after(1, 16, "kept [16] plotted [16] published [] cannot publish step 16:")
	a.refusal = nil
	a.start(a.Store)
	a.after(1, 16, "kept [16] plotted [16] published [16]")
}

func TestAModelThatIsGivenUpIsReplacedAtOnce(t *testing.T) {
	a := newArchive(t)
	a.checkpoint(16)
	a.after(0, 16, "kept [16] plotted [16] published [16]")
	a.checkpoint(32)
	a.after(60, 32, "kept [16 32] plotted [16 32] published [16 32]")
	a.last.Rollbacks = []*pb.Rollback{{AtStep: 40, ToStep: 16}}
	a.after(1, 16, "kept [16 32] plotted [16] published [16 32 16]")
}

func TestAnExportYieldsToAnOlderModelOnlyOnTheLedgersWord(t *testing.T) {
	for harm, trouble := range map[string]string{"damage": "stage 0's state of step", "removal": "the archive's newest so"} {
		a := newArchive(t)
		a.Keep = 1
		a.checkpoint(16)
		a.checkpoint(32)
		a.after(0, 32, "kept [32] plotted [32] published [32]")
		path := testkit.Must(filepath.Glob(filepath.Join(a.Store.Snapshots().Dir, "stage-0-step-32-*")))[0]
		data := testkit.Must(os.ReadFile(path))
		data[10] ^= 1
		if testkit.Check(t, os.WriteFile(path, data, 0o600)); harm == "removal" {
			testkit.Check(t, os.Remove(path))
		}
		a.after(60, 16, "kept [32] plotted [32] published [32] "+trouble)
	}
}

func TestNothingIsPublishedThatTheRunHasLeftWhileTheArchiveWasOff(t *testing.T) {
	for _, goBack := range []func(*archive){
		func(a *archive) { a.last.Rollbacks = []*pb.Rollback{{AtStep: 40, ToStep: 16}} },
		func(a *archive) { a.last.Step = 20 },
		func(a *archive) { a.lostStep = 32 },
	} {
		a := newArchive(t)
		a.checkpoint(16)
		a.checkpoint(32)
		a.refusal = errors.New("the hub is away")
		a.after(0, 32, "kept [32] plotted [32] published [] cannot publish step 32:")
		goBack(a)
		a.start(a.Store)
		a.refusal, a.outage = nil, errors.New("nobody answers")
		a.after(1, 32, "kept [32] plotted [] published [] cannot publish step 32,")
		a.outage = nil
		if testkit.Check(t, a.Deliver(t.Context(), a.now)); a.published != nil {
			t.Fatalf("it publishes %v", a.published)
		}
		testkit.Check(t, os.Remove(testkit.Must(filepath.Glob(filepath.Join(a.Store.Snapshots().Dir, "stage-0-step-32-*")))[0])) // as the archive does
		a.after(1, 16, "kept [16 32] plotted [16] published [16]")
	}
}

func TestACommandThatHangsHoldsNoExportUpAndIsEnded(t *testing.T) {
	a := newArchive(t)
	a.Keep = 1
	publish := a.Publish
	a.Publish = func(ctx context.Context, export string) error {
		a.Publish = publish
		for step := uint64(32); step <= 80; step += 16 {
			testkit.Check(t, ctx.Err())
			a.checkpoint(step)
			a.now = a.now.Add(a.Every)
			testkit.Check(t, a.Export(t.Context(), a.now, step))
			testkit.Must(os.Stat(export))
		}
		return context.Cause(ctx)
	}
	a.checkpoint(16)
	a.after(0, 16, "kept [16 80] plotted [16] published [] cannot publish step 16:")
	a.after(0, 80, "kept [80] plotted [16 80] published [80]")
}

func TestAScriptThatDoesNotStartHoldsUpOnlyTheFirstExportAndIsToldOf(t *testing.T) {
	a := newArchive(t)
	testkit.Check(t, os.Mkdir(a.To, 0o700))
	a.checkpoint(16)
	a.AwaitScript(true)
	a.after(0, 16, "kept [] plotted [] published []")
	a.after(3, 16, "kept [] plotted [] published [] the first export waits")
	a.AwaitScript(false)
	a.after(0, 16, "kept [16] plotted [16] published [16]")
	a.checkpoint(32)
	a.AwaitScript(true)
	a.after(60, 32, "kept [16 32] plotted [16 32] published [16 32]")
}

func TestTheScheduleDoesNotStopShortOfAnEndedRunsLastStep(t *testing.T) {
	a := newArchive(t)
	a.checkpoint(16)
	a.after(0, 16, "kept [16] plotted [16] published [16]")
	a.checkpoint(96)
	a.hasEnded = true
	a.after(60, 96, "kept [16] plotted [16] published [16] the run has reached ste")
	a.checkpoint(100)
	a.after(1, 100, "kept [16 100] plotted [16 100] published [16 100]")
	a.last = &pb.Receipt{Step: 101, Rollbacks: []*pb.Rollback{{AtStep: 101, ToStep: 98}}}
	a.after(1, 96, "kept [96 100] plotted [16 96] published [16 100 96]")
}

func TestAnExportThatIsDamagedWhileItWaitsIsWrittenAgain(t *testing.T) {
	for _, name := range []string{archivestore.ModelFile, "templates/chat"} {
		a := newArchive(t)
		a.checkpoint(16)
		a.refusal = errors.New("the hub is away")
		a.after(0, 16, "kept [16] plotted [16] published [] cannot publish step 16:")
		path := testkit.Must(filepath.Glob(filepath.Join(a.To, "step-*", name)))[0]
		sound := string(testkit.Must(os.ReadFile(path)))
		testkit.Check(t, os.WriteFile(path, []byte("rot"), 0o600))
		a.refusal = nil
		a.start(a.Store)
		a.after(1, 16, "kept [16] plotted [] published [] the export of step 16 i")
		a.after(1, 16, "kept [16] plotted [16] published [16]")
		if got := string(testkit.Must(os.ReadFile(path))); got != sound {
			t.Errorf("%s is published as %q", name, got)
		}
	}
}

func TestAnExportThatIsDamagedDuringItsUploadIsPublishedAgain(t *testing.T) {
	a := newArchive(t)
	a.checkpoint(16)
	var uploads []string
	a.Publish = func(_ context.Context, export string) error {
		path := filepath.Join(export, archivestore.ModelFile)
		if len(uploads) == 0 {
			testkit.Check(t, os.WriteFile(path, []byte("rot"), 0o600))
		}
		uploads = append(uploads, string(testkit.Must(os.ReadFile(path))))
		if len(uploads) > 1 {
			return os.Remove(path) // as a command does that moves it away
		}
		return nil
	}
	a.after(0, 16, "kept [16] plotted [] published [] the export of step 16 i")
	a.after(1, 16, "kept [16] plotted [16] published []")
	if a.after(1, 16, "kept [16] plotted [16] published []"); len(uploads) != 2 || uploads[1] == "rot" {
		t.Errorf("the uploads are %q", uploads)
	}
}

func TestARewindThatLeavesNoModelEndsThePublishing(t *testing.T) {
	a := newArchive(t)
	a.checkpoint(32)
	var isEnded bool
	a.Publish = func(ctx context.Context, _ string) error {
		a.last.Rollbacks = []*pb.Rollback{{AtStep: 40}}
		testkit.Check(t, a.Export(t.Context(), a.now, 0))
		isEnded = ctx.Err() != nil
		return ctx.Err()
	}
	testkit.Check(t, a.Export(t.Context(), a.now, 32))
	if testkit.Check(t, a.Deliver(t.Context(), a.now)); !isEnded {
		t.Error("the command goes on")
	}
}

func TestTwoArchivesTakeTurnsAtOneFolderOfExports(t *testing.T) {
	first, second := newArchive(t), newArchive(t)
	first.checkpoint(16)
	second.checkpoint(32)
	second.To = first.To
	synctest.Test(t, func(t *testing.T) {
		ctx, stopFirst := context.WithCancel(t.Context())
		go first.Exporter.Run(ctx, func() uint64 { return 16 })
		time.Sleep(3 * time.Second)
		go second.Exporter.Run(t.Context(), func() uint64 { return 32 })
		time.Sleep(time.Minute)
		written := testkit.Must(filepath.Glob(filepath.Join(first.To, "step-*")))
		if trouble := second.Report().GetTrouble(); len(written) != 1 || !strings.Contains(trouble, "another archive") {
			t.Errorf("they have written %v, and the second says %q", written, trouble)
		}
		stopFirst()
		time.Sleep(5 * time.Second)
	})
	if got := fmt.Sprint(first.published, second.published, second.Report().GetTrouble()); got != "[16] [32]" {
		t.Errorf("they have published %s", got)
	}
}

func TestNoLossIsReportedOfAModelThatWasLostWhileTheArchiveWasOff(t *testing.T) {
	a := newArchive(t)
	for i, want := range []string{"[16] plotted [16] published [16]", "[16 32] plotted [16 32] published [16 32]", "[32 48] plotted [16 32 48] published [16 32 48]"} {
		a.checkpoint(uint64(16 + 16*i))
		a.after(60, uint64(16+16*i), "kept "+want)
	}
	a.start(a.Store)
	a.Ledger = func(_ context.Context, model []*pb.Snapshot) (exporter.Verdict, error) { // the run has decided those steps again
		return exporter.Verdict{Last: []*pb.Receipt{a.last}, Traces: []error{map[bool]error{true: history.ErrLost}[model[0].Step > 16]}}, nil
	}
	_ = a.Export(t.Context(), a.now, 48) // it has no model that stands
	if losses := a.Report().Losses; len(losses) != 1 || losses[0].Step != 16 {
		t.Errorf("it reports %v", losses)
	}
}

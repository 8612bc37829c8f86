package archivestore_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/agreement"
	"github.com/commonweal/swarmweave/internal/storage/archivestore"
	"github.com/commonweal/swarmweave/internal/storage/checkpointstore"
	"github.com/commonweal/swarmweave/internal/storage/safetensors"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

type archive struct {
	*testing.T
	archivestore.Store
	choice       archivestore.Choice
	isOwnTrainer bool
}

func newArchive(t *testing.T) archive {
	a := archive{T: t, Store: archivestore.Store{Dir: t.TempDir()}}
	testkit.Check(t, a.SetStages(2))
	return a
}

// save stores a state that a checkpoint names, and returns its path.
func (a archive) save(stage uint32, step uint64, names ...string) string {
	file := a.saveUnnamed(stage, step, names...)
	a.name(file, pb.Checkpoint_BASIS_TWO_KEYS)
	return file.Name()
}

func (a archive) name(file *checkpointstore.File, basis pb.Checkpoint_Basis) {
	at := file.Snapshot
	testkit.Check(a, a.Checkpoints().Put(&pb.Checkpoint{
		Step: at.Step, Settled: basis != pb.Checkpoint_BASIS_SINGLE, Files: []*pb.Checkpoint_File{{Stage: at.Stage, Digest: at.Digest, Basis: basis}},
	}))
}

// saveUnnamed stores a state in which each tensor's bytes say where it comes from.
func (a archive) saveUnnamed(stage uint32, step uint64, names ...string) *checkpointstore.File {
	state := safetensors.File{Metadata: map[string]string{"optimizer": fmt.Sprint("of ", stage), agreement.NotesKey: "{}"}}
	if a.isOwnTrainer {
		state.Metadata = nil
	}
	for _, name := range names {
		data := fmt.Sprint(stage, "@", step)
		state.Tensors = append(state.Tensors, safetensors.Tensor{
			Name: name, Type: "U8", Shape: []uint64{uint64(len(data))}, Data: io.NewSectionReader(strings.NewReader(data), 0, int64(len(data))),
		})
	}
	path := filepath.Join(a.TempDir(), "state")
	data := testkit.Must(io.ReadAll(state.Encode()))
	testkit.Check(a, os.WriteFile(path, data, 0o600))
	input := testkit.Must(os.Open(path))
	defer input.Close()
	file, _, err := a.Snapshots().Save(input, int64(len(data)), &pb.Mark{Stage: stage, Step: step}, nil, func() error { return nil })
	testkit.Check(a, err)
	file.Close()
	return file
}

// export describes the two files.
func (a archive) export(dir string) (described string, err error) {
	model, err := a.Choose(a.choice)
	if err != nil {
		return "", err
	}
	defer model.Close()
	if err := model.Export(dir); err != nil {
		return "", err
	}
	for _, name := range []string{archivestore.ModelFile, archivestore.OptimizerFile} {
		data := string(testkit.Must(os.ReadFile(filepath.Join(dir, name))))
		file := testkit.Must(safetensors.Read(strings.NewReader(data), int64(len(data))))
		for _, tensor := range file.Tensors {
			described += fmt.Sprintf("%s=%s ", tensor.Name, testkit.Must(io.ReadAll(tensor.Data)))
		}
		described += fmt.Sprintln(file.Metadata)
	}
	return described, nil
}

func (a archive) wantError(dir, wrong string) {
	a.Helper()
	if _, err := a.export(dir); err == nil || !strings.Contains(err.Error(), wrong) {
		a.Errorf("got %v, want an error with %q", err, wrong)
	}
}

func TestAnExportIsOfTheNewestStepThatEveryStageHasSound(t *testing.T) {
	a, dir := newArchive(t), t.TempDir()
	a.save(0, 16, "embed", "optimizer/embed/m", "settings/lr")
	a.wantError(dir, "no step of which it holds every stage's state")
	a.save(1, 16, "head", "settings/lr")
	a.save(0, 32, "embed")
	damaged := a.save(1, 32, "head")
	testkit.Check(t, os.WriteFile(damaged, []byte(strings.Replace(string(testkit.Must(os.ReadFile(damaged))), "1@32", "1@33", 1)), 0o600))
	a.save(0, 48, "embed")

	const want = `embed=0@16 head=1@16 map[format:pt step:16]
optimizer/embed/m=0@16 stage-0/settings/lr=0@16 stage-1/settings/lr=1@16 map[format:pt stage-0/optimizer:of 0 stage-1/optimizer:of 1 step:16]
`
	if got := testkit.Must(a.export(dir)); got != want {
		t.Errorf("exported\n%swant\n%s", got, want)
	}
	a.wantError(dir, "name a new folder")
}

func TestStagesThatShareANameMakeNoModel(t *testing.T) {
	a := newArchive(t)
	a.save(0, 1, "0.weight")
	a.save(1, 1, "0.weight")
	a.wantError(t.TempDir(), `stages 0 and 1 both have a tensor "0.weight"`)
}

func TestAnExportOnlyReads(t *testing.T) {
	a := newArchive(t)
	a.save(1, 1, "head")
	copied := a.save(0, 1, "embed") + ".bak"
	notes := filepath.Join(filepath.Dir(copied), "notes")
	testkit.Check(t, errors.Join(os.WriteFile(copied, nil, 0o600), os.WriteFile(notes, nil, 0o600)))
	model := testkit.Must(a.Choose(archivestore.Choice{}))
	defer model.Close()
	if _, err := model.Stages[0].Write([]byte{0}); err == nil {
		t.Error("it opens a state for writing, which a read-only disk would refuse")
	}
	if left := testkit.Must(os.ReadDir(filepath.Dir(notes))); len(left) != 4 {
		t.Errorf("it leaves %v", left)
	}
}

func TestAnExportNamesANewerStateThatItCannotRead(t *testing.T) {
	a := newArchive(t)
	a.save(0, 1, "embed")
	a.save(1, 1, "head")
	a.save(0, 2, "embed")
	path := a.save(1, 2, "head")
	testkit.Check(t, errors.Join(os.Remove(path), os.Symlink(path, path))) // nobody can open a loop
	model := testkit.Must(a.Choose(archivestore.Choice{}))
	if model.Close(); model.Step != 1 || !strings.Contains(model.Damage, "step 2 cannot be read") {
		t.Errorf("it exports step %d, and says %q", model.Step, model.Damage)
	}
}

func TestStatesThatAreTooOldToTraceCanStillBeExported(t *testing.T) {
	a := newArchive(t)
	old := a.saveUnnamed(0, 16, "embed")
	a.name(old, pb.Checkpoint_BASIS_TWO_KEYS)
	testkit.Must(old.SetAside(a.TooOld().Snapshots().Dir))
	a.save(1, 16, "head")
	testkit.Must(a.export(t.TempDir()))
}

func newArchiveEndedApart(t *testing.T) archive {
	a := newArchive(t)
	a.save(0, 1, "embed")
	a.save(1, 1, "head")
	a.save(0, 336, "embed")
	a.save(1, 395, "head")
	return a
}

func TestAnExportOfStagesThatEndedApartHasWhatTheyLearnt(t *testing.T) {
	a := newArchiveEndedApart(t)
	testkit.Check(t, a.SetIndependent())
	if got := testkit.Must(a.export(t.TempDir())); strings.HasPrefix(got, "embed=0@1 ") {
		t.Errorf("the export is of the first step:\n%s", got)
	} else if !strings.HasPrefix(got, "embed=0@336 head=1@395 map[format:pt stage-0/after-step:336 stage-1/after-step:395 step:336]") {
		t.Errorf("the export is\n%s", got)
	}
}

// A pipeline's folder says nothing but how many stages there are, and so does any folder of an earlier version.
func TestAnExportMixesNoStepsOfWhatMayBeAPipeline(t *testing.T) {
	a := newArchiveEndedApart(t)
	if got := testkit.Must(a.export(t.TempDir())); !strings.HasPrefix(got, "embed=0@1 head=1@1 ") {
		t.Errorf("a pipeline's export is\n%s", got)
	}
	a.choice.Latest = true
	a.wantError(t.TempDir(), "are a pipeline")
}

func TestStagesThatEndedALittleApartAreExportedSoOnRequest(t *testing.T) {
	a := newArchive(t)
	testkit.Check(t, a.SetIndependent())
	a.save(0, 20, "embed")
	a.save(1, 23, "head")
	a.wantError(t.TempDir(), "--latest")
	a.save(0, 16, "embed")
	a.save(1, 16, "head")
	model := testkit.Must(a.Choose(archivestore.Choice{}))
	if model.Close(); model.Step != 16 || model.IsApart() || !model.HasLater {
		t.Errorf("it exports %+v", model)
	}
	a.choice.Latest = true
	if got := testkit.Must(a.export(t.TempDir())); !strings.HasPrefix(got, "embed=0@20 head=1@23 ") {
		t.Errorf("the export is\n%s", got)
	}
}

func TestAStateThatIsDamagedAfterItsCheckIsNotExported(t *testing.T) {
	for name, damage := range map[string]func([]byte) []byte{
		"a bit flips": func(data []byte) []byte { data[len(data)-1] ^= 1; return data },
		"it is cut":   func(data []byte) []byte { return data[:len(data)-1] },
	} {
		a, dir := newArchive(t), t.TempDir()
		a.save(0, 1, "a")
		path := a.save(1, 1, "b")
		model := testkit.Must(a.Choose(archivestore.Choice{}))
		testkit.Check(t, os.WriteFile(path, damage(testkit.Must(os.ReadFile(path))), 0o600))
		if err := model.Export(dir); err == nil || len(testkit.Must(os.ReadDir(dir))) > 0 {
			t.Errorf("when %s, the export gives %v", name, err)
		}
		model.Close()
	}
}

func TestADamagedCountOfStagesLeavesNoneOutOfAnExport(t *testing.T) {
	a := newArchive(t)
	a.save(0, 16, "embed")
	a.save(1, 16, "head")
	a.save(0, 32, "embed")
	testkit.Check(t, os.WriteFile(filepath.Join(a.Dir, "stages.txt"), []byte("1"), 0o600))
	if got, err := a.export(t.TempDir()); err != nil || !strings.HasPrefix(got, "embed=0@16 head=1@16") {
		t.Errorf("it exports %q (%v)", got, err)
	}
}

func newArchiveOfOneStage(t *testing.T) archive {
	a := newArchive(t)
	testkit.Check(t, a.SetStages(1))
	a.save(0, 16, "w")
	return a
}

// wantModel returns what is said of it.
func (a archive) wantModel(choice archivestore.Choice, want string) archivestore.Model {
	a.Helper()
	if a.choice = choice; !strings.HasPrefix(testkit.Must(a.export(a.TempDir())), want+" ") {
		a.Errorf("with %+v, it exports %s", choice, testkit.Must(a.export(a.TempDir())))
	}
	model := testkit.Must(a.Choose(choice))
	model.Close()
	return model
}

func TestOnlyWhatACheckpointNamesIsExported(t *testing.T) {
	a := newArchiveOfOneStage(t)
	file := a.saveUnnamed(0, 32, "w")
	a.name(a.saveUnnamed(0, 48, "named"), pb.Checkpoint_BASIS_TWO_KEYS)
	testkit.Check(t, os.Remove(testkit.Must(filepath.Glob(filepath.Join(a.Snapshots().Dir, "*step-48-*")))[0]))
	a.saveUnnamed(0, 48, "other")
	a.wantModel(archivestore.Choice{}, "w=0@16")
	a.choice.Step = 32
	a.wantError(t.TempDir(), "it has those of steps 16")
	a.name(file, pb.Checkpoint_BASIS_SINGLE)
	if model := a.wantModel(archivestore.Choice{}, "w=0@32"); model.Stages[0].Basis != pb.Checkpoint_BASIS_SINGLE {
		t.Errorf("its basis is %v", model.Stages[0].Basis)
	}
	a.wantModel(archivestore.Choice{Step: 16}, "w=0@16")
	a.save(0, 32, "better")
	a.wantModel(archivestore.Choice{}, "better=0@32")
}

func TestAnExportSaysIfARecordIsDamaged(t *testing.T) {
	a := newArchiveOfOneStage(t)
	a.save(0, 32, "w")
	testkit.Check(t, os.Truncate(testkit.Must(filepath.Glob(filepath.Join(a.Dir, "*", "step-32-*")))[0], 2))
	if model := a.wantModel(archivestore.Choice{}, "w=0@16"); !strings.Contains(model.Damage, "is damaged") {
		t.Errorf("it says %q", model.Damage)
	}
}

func TestAStateInDoubtIsExportedOnlyByItsStep(t *testing.T) {
	older := func(a archive, inName string) *checkpointstore.File {
		file := a.saveUnnamed(0, 32, "w")
		testkit.Check(t, os.Rename(file.Name(), strings.Replace(file.Name(), "own-", inName, 1)))
		return file
	}
	for why, doubt := range map[string]func(archive){
		"the archive's own script": func(a archive) {
			file := a.saveUnnamed(0, 32, "w")
			a.name(file, pb.Checkpoint_BASIS_TWO_KEYS)
			testkit.Check(t, a.Objections().Put(file.Snapshot))
		},
		"an older release": func(a archive) { older(a, "doubted-") },
		"given up": func(a archive) {
			file := a.saveUnnamed(0, 32, "w")
			a.name(file, pb.Checkpoint_BASIS_ARCHIVE)
			testkit.Must(file.SetAside(a.Lost().Snapshots().Dir))
		},
	} {
		a := newArchiveOfOneStage(t)
		doubt(a)
		a.wantModel(archivestore.Choice{}, "w=0@16")
		if model := a.wantModel(archivestore.Choice{Step: 32}, "w=0@32"); !strings.Contains(model.Stages[0].Doubt, why) {
			t.Errorf("it says %q, and not %q", model.Stages[0].Doubt, why)
		}
	}
	a := newArchiveOfOneStage(t)
	older(a, "from-ab-")
	a.wantModel(archivestore.Choice{}, "w=0@32")
	a.wantModel(archivestore.Choice{Last: []*pb.Receipt{{Rollbacks: []*pb.Rollback{{ToStep: 16, AtStep: 40}}}}}, "w=0@16")
}

func TestAFileThatTheFirstReleaseHadYetToFetchIsNoDamage(t *testing.T) {
	for _, isSetAside := range []bool{false, true} {
		a := newArchiveOfOneStage(t)
		file := a.saveUnnamed(0, 32, "w")
		path := file.Name()
		if isSetAside {
			path = testkit.Must(file.SetAside(a.Damaged().Snapshots().Dir))
		}
		testkit.Check(t, errors.Join(os.Truncate(path, 0), os.Rename(path, strings.Replace(path, "own-", "", 1))))
		if model := a.wantModel(archivestore.Choice{}, "w=0@16"); model.Damage != "" {
			t.Error(model.Damage)
		}
		a.name(file, pb.Checkpoint_BASIS_MIGRATED)
		if model := a.wantModel(archivestore.Choice{}, "w=0@16"); model.Damage == "" {
			t.Error("a checkpoint's emptied file is passed over")
		}
	}
}

func TestAnUpgradeKeepsThePersonsFilesForATrainerThatNamesNoEdition(t *testing.T) {
	a, to := newArchive(t), t.TempDir()
	a.isOwnTrainer = true
	a.save(0, 4, "a")
	a.save(1, 4, "b")
	testkit.Check(t, a.Receipts().Put(&pb.Receipt{Step: 4, Edition: &pb.Edition{Number: 1}}))
	testkit.Check(t, os.Mkdir(a.ScriptDir(0), 0o700))
	testkit.Check(t, a.SetFooting(0, &pb.Footing{Trusted: a.Snapshots().List()[0], AuditedStep: 4}))
	testkit.Check(t, os.Mkdir(a.Companions(), 0o700))
	testkit.Check(t, os.WriteFile(filepath.Join(a.Companions(), "config"), nil, 0o600))
	_, err := a.export(to)
	testkit.Check(t, err)
	testkit.Must(os.Stat(filepath.Join(to, "config")))
}

// Package archivestore is an archive's folder: every stage's snapshots, the results since, and the model that they make.
package archivestore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
	"github.com/commonweal/swarmweave/internal/storage/checkpointstore"
)

// These let the folder be exported with no coordinator left to ask. The second is there only if the stages are known to be no pipeline.
const (
	stagesFile      = "stages.txt"
	independentFile = "stages.independent"
)

// A Store may be read while its archive runs.
type Store struct {
	Dir  string
	home string // the archive's own folder, if this is one that is set aside
}

func (s Store) store(name string) checkpointstore.Store {
	return checkpointstore.Store{Dir: filepath.Join(s.Dir, name), Home: filepath.Join(cmp.Or(s.home, s.Dir), name)}
}

func (s Store) aside(name string) Store {
	return Store{Dir: filepath.Join(s.Dir, "set-aside", name), home: s.Dir}
}

// Snapshots has the stages' states.
func (s Store) Snapshots() checkpointstore.Store { return s.store("checkpoints") }

// Results has the committed averages.
func (s Store) Results() checkpointstore.Store { return s.store("steps") }

// Deposits has averages whose steps had yet to commit.
func (s Store) Deposits() checkpointstore.Store { return s.store("deposits") }

// Unvouched has the last states of stages that ended before anything bore them out.
func (s Store) Unvouched() checkpointstore.Store { return s.store("unvouched") }

// Damaged is laid out as the archive's folder is, and has the files that were found damaged. Only a person removes them.
func (s Store) Damaged() Store { return s.aside("damaged") }

// TooOld is laid out so too, and has the files that the ledger's receipts no longer reach back to. They can still be exported.
func (s Store) TooOld() Store { return s.aside("too-old") }

// Lost is laid out so too, and has the files of steps that a restore, a forced start or a rollback has lost. A restore may bring those back.
func (s Store) Lost() Store { return s.aside("lost") }

// SetStages records how many the run has. If that is known already, it works on a full disk too.
func (s Store) SetStages(stages int) error {
	known, err := s.recordedStages()
	if known == stages {
		return nil
	} else if errors.Is(err, strconv.ErrSyntax) {
		return fmt.Errorf("%s is damaged, or is not the archive's: move it away", filepath.Join(s.Dir, stagesFile))
	}
	return atomicfile.Write(filepath.Join(s.Dir, stagesFile), strings.NewReader(strconv.Itoa(stages)))
}

// SetIndependent records that the stages pass no microbatches. Without that, only states of one step make a model.
func (s Store) SetIndependent() error {
	if s.isIndependent() {
		return nil
	}
	return atomicfile.Write(filepath.Join(s.Dir, independentFile), strings.NewReader(""))
}

func (s Store) isIndependent() bool {
	_, err := os.Stat(filepath.Join(s.Dir, independentFile))
	return err == nil
}

func (s Store) disputePath(stage uint32) string {
	return filepath.Join(s.Dir, fmt.Sprintf("stage-%d.dispute", stage))
}

// SetDispute records which of a stage's states ties have taken back, for an export that has no ledger to ask. It may be nil.
func (s Store) SetDispute(stage uint32, dispute *pb.Dispute) error {
	encoded, err := proto.Marshal(dispute)
	if old, readErr := os.ReadFile(s.disputePath(stage)); err != nil || (bytes.Equal(old, encoded) && (readErr == nil || errors.Is(readErr, os.ErrNotExist))) {
		return err
	}
	return atomicfile.Write(s.disputePath(stage), bytes.NewReader(encoded))
}

// Disputes has each stage's.
func (s Store) Disputes() (all []*pb.Dispute, _ error) {
	stages, err := s.Stages()
	for stage := range uint32(stages) {
		dispute := &pb.Dispute{}
		encoded, err := os.ReadFile(s.disputePath(stage))
		if err = cmp.Or(err, proto.Unmarshal(encoded, dispute)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, fmt.Errorf("cannot read %s, which says what states may be wrong (%w): start the archive again beside a coordinator", s.disputePath(stage), err)
		}
		all = append(all, dispute)
	}
	return all, err
}

// Stages fails if the folder is no archive's. The record has no checksum, so it is not believed against a later stage's file.
func (s Store) Stages() (int, error) {
	stages, err := s.recordedStages()
	if err != nil {
		return 0, err
	}
	for _, folder := range []Store{s, s.TooOld(), s.Damaged(), s.Lost()} {
		for _, file := range slices.Concat(folder.Snapshots().List(), folder.Results().List(), folder.Unvouched().List()) {
			stages = max(stages, int(file.Stage)+1)
		}
	}
	return stages, nil
}

func (s Store) recordedStages() (int, error) {
	text, err := os.ReadFile(filepath.Join(s.Dir, stagesFile))
	stages, parseErr := strconv.Atoi(string(text))
	if err = cmp.Or(err, parseErr); err != nil {
		return 0, fmt.Errorf("%s is not the folder of an archive that has reached its run (%w): check --dir", s.Dir, err)
	}
	return stages, nil
}

// A Model is a snapshot of every stage. Its files stay readable until it is closed, whatever the archive removes.
type Model struct {
	// Step is that of all, unless they are apart. It is then the earliest.
	Step   uint64
	Stages []*checkpointstore.File
	// Damage says which newer state was passed over as damaged or unreadable, if any was.
	Damage string
	// HasLater says that Choice.Latest would give some stage a later state.
	HasLater bool
	// Untrusted are the states for which Choice.Trust would be needed, unless the model has later ones.
	Untrusted []*pb.Snapshot

	found inspections
}

// Inspections are what files were found to have. Each is read once.
type inspections map[*checkpointstore.File]checkpointstore.Contents

func (i inspections) of(file *checkpointstore.File) checkpointstore.Contents {
	if _, ok := i[file]; !ok {
		i[file] = file.Inspect()
	}
	return i[file]
}

// IsApart reports whether the snapshots are of several steps.
func (m Model) IsApart() bool {
	return slices.ContainsFunc(m.Stages, func(f *checkpointstore.File) bool { return f.Snapshot.Step != m.Step })
}

// A Choice is the organiser's word on what to export.
type Choice struct {
	// Latest takes each stage's newest state, whatever its step.
	Latest bool
	// Trust has the keys whose word is enough for a state that is in doubt.
	Trust []uint64
	// Revoked is what the ledger says, if it has answered. So are the stages' Disputes, or else what the folder says.
	Revoked  []uint64
	Disputes []*pb.Dispute
	// Firm passes over every state that is revocable.
	Firm bool
}

// Doubt says why a state may be wrong, or is empty.
func (c Choice) Doubt(s *pb.Snapshot) string {
	switch {
	case !checkpoint.IsVouched(s):
		return "that no second replica has borne out"
	case checkpoint.IsDisowned(s) || (!s.Twice && slices.Contains(c.Revoked, s.GivenBy)):
		return "from a volunteer that has been revoked"
	case s.Opposed && !s.Agreed, int(s.Stage) < len(c.Disputes) && (c.Disputes[s.Stage].Voids(s) || c.Disputes[s.Stage].HasForgotten(s)):
		return "from a replica that another has since contradicted"
	case c.Firm && IsRevocable(s):
		return "that rests on one volunteer's word"
	}
	return ""
}

// IsRevocable reports whether the ledger could have taken a state back: by a tie, or by revoking the only key that has shown such bytes.
// Bytes that a probe has found to be like another key's do not rest on their giver alone.
func IsRevocable(s *pb.Snapshot) bool {
	return (!s.Agreed && s.WordStep > 0) || (!s.Twice && !s.Alike)
}

// Model returns the newest whose snapshots all have their digests. It only reads.
func (s Store) Model() (Model, error) { return s.Choose(Choice{}) }

// Choose is Model, with the organiser's word.
func (s Store) Choose(choice Choice) (Model, error) {
	stages, err := s.Stages()
	if err != nil {
		return Model{}, err
	}
	if choice.Latest && stages > 1 && !s.isIndependent() {
		return Model{}, errors.New("if this run's stages are a pipeline, only states of one step make a model: leave --latest out. " +
			"If they pass no microbatches, start the archive once more beside a coordinator, so that its folder says so")
	}
	var files []*checkpointstore.File
	for _, store := range []checkpointstore.Store{s.Unvouched(), s.TooOld().Unvouched(), s.Snapshots(), s.TooOld().Snapshots()} {
		if err := store.Check(); err != nil {
			return Model{}, fmt.Errorf("cannot read the archive's states (check its disk, and the folder's permissions): %w", err)
		}
		store.ReadOnly = true
		files = append(files, store.Files()...)
	}
	slices.SortStableFunc(files, func(a, b *checkpointstore.File) int { return cmp.Compare(b.Snapshot.Step, a.Snapshot.Step) })
	trusted, untrusted := choice.sift(files)
	found := inspections{}
	model, flaws := newestModel(trusted, stages, found)
	if s.isIndependent() {
		// Stages that drift apart soon have no step in common, so the last that they had may be from the very start.
		const mostLost = 2 * checkpoint.SaveEvery
		latest, own := latestModel(trusted, stages, found)
		if model.HasLater = latest.IsApart(); model.HasLater && (choice.Latest || latest.Step > model.Step+mostLost) {
			model, flaws = latest, own
		}
	}
	for _, other := range untrusted {
		if int(other.Stage) < stages && (model.Stages == nil || other.Step >= model.Stages[other.Stage].Snapshot.Step) {
			model.Untrusted = append(model.Untrusted, other)
		}
	}
	for _, file := range files {
		if !slices.Contains(model.Stages, file) {
			file.Close()
		}
	}
	for _, damaged := range s.Damaged().Snapshots().List() {
		flaws = append(flaws, flaw{Snapshot: damaged})
	}
	newest := model.Step
	for _, f := range flaws {
		if f.Step > newest && (int(f.Stage) >= len(model.Stages) || f.Step > model.Stages[f.Stage].Snapshot.Step) {
			newest, model.Damage = f.Step, s.describe(f)
		}
	}
	if model.Stages == nil {
		if model.HasLater {
			model.Damage = "--latest takes each stage's newest"
		} else if len(model.Untrusted) > 0 && model.Damage == "" {
			model.Damage = choice.DescribeUntrusted(model.Untrusted[0])
		}
		return Model{}, errors.New("the archive has no step of which it holds every stage's state, whole and undamaged: " +
			cmp.Or(model.Damage, "keep it running beside the run, until `swarmweave status` names a step to export"))
	}
	model.found = found
	return model, nil
}

// sift parts the files that may be exported from the others. A trusted state goes before any other of its step.
func (c Choice) sift(files []*checkpointstore.File) (trusted []*checkpointstore.File, untrusted []*pb.Snapshot) {
	for _, file := range files {
		s := file.Snapshot
		isRival := func(f *checkpointstore.File) bool {
			return !checkpoint.IsVouched(f.Snapshot) && f.Snapshot.Stage == s.Stage && f.Snapshot.Step == s.Step
		}
		if s.Step == 0 { // only the ledger can tell that these are the first weights
			continue
		}
		if s.GivenBy != 0 && !s.Twice && file.IsUnsealed() && !slices.Contains(c.Trust, s.GivenBy) { // it may be found forged in a moment
			continue
		}
		if c.Doubt(s) != "" && !slices.Contains(c.Trust, s.GivenBy) {
			untrusted = append(untrusted, s)
		} else if !slices.ContainsFunc(trusted, isRival) {
			trusted = append(trusted, file)
		}
	}
	return trusted, untrusted
}

// DescribeUntrusted says how to export a state that is in doubt.
func (c Choice) DescribeUntrusted(s *pb.Snapshot) string {
	return fmt.Sprintf("the archive has a state of stage %d after step %d %s, so it may be wrong. "+
		"To export it on that volunteer's word, add --trust %016x", s.Stage, s.Step, c.Doubt(s), s.GivenBy)
}

// latestModel reads files, the newest first, until it has one of every stage.
func latestModel(files []*checkpointstore.File, stages int, found inspections) (model Model, flaws []flaw) {
	model.Stages = make([]*checkpointstore.File, stages)
	for _, file := range files {
		s := file.Snapshot
		if int(s.Stage) >= stages || model.Stages[s.Stage] != nil {
			continue
		}
		if contents := found.of(file); contents.Sound {
			model.Stages[s.Stage], model.Step = file, s.Step
		} else if (contents.Sealed || contents.Empty || contents.Err != nil) && !errors.Is(contents.Err, os.ErrNotExist) {
			flaws = append(flaws, flaw{s, contents.Err})
		}
	}
	if slices.Contains(model.Stages, nil) {
		return Model{}, flaws
	}
	return model, flaws
}

// A flaw is a state that is damaged, or that could not be read.
type flaw struct {
	*pb.Snapshot
	unread error
}

func (s Store) describe(f flaw) string {
	if f.unread != nil {
		return fmt.Sprintf("stage %d's state of step %d cannot be read (%v), but may be sound. Check the disk and the file's "+
			"permissions, and export again", f.Stage, f.Step, f.unread)
	}
	return fmt.Sprintf("stage %d's state of step %d is damaged. A running archive replaces it "+
		"if any peer has it, and keeps the damaged file in %s", f.Stage, f.Step, s.Damaged().Dir)
}

// newestModel reads files, the newest first, until it has every stage's of one step.
func newestModel(files []*checkpointstore.File, stages int, found inspections) (_ Model, flaws []flaw) {
	var model Model
	for _, file := range files {
		s, contents := file.Snapshot, found.of(file)
		if model.Stages == nil || s.Step != model.Step {
			model = Model{Step: s.Step, Stages: make([]*checkpointstore.File, stages)}
		}
		switch {
		case errors.Is(contents.Err, os.ErrNotExist): // a running archive has just removed it
		case contents.Sound && int(s.Stage) < stages:
			model.Stages[s.Stage] = file
		case contents.Sealed || contents.Empty || contents.Err != nil:
			flaws = append(flaws, flaw{s, contents.Err})
		}
		if !slices.Contains(model.Stages, nil) {
			return model, flaws
		}
	}
	return Model{}, flaws
}

// Snapshots names the model's files, by stage.
func (m Model) Snapshots() (snapshots []*pb.Snapshot) {
	for _, file := range m.Stages {
		snapshots = append(snapshots, file.Snapshot)
	}
	return snapshots
}

// Close lets go of the model's files.
func (m Model) Close() {
	for _, file := range m.Stages {
		file.Close()
	}
}

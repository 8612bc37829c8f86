package archivestore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/checkpointstore"
)

// Stages that drift apart soon have no step in common. One that is further back than this is not worth having.
const mostLost = 32

// A Model is a state of every stage. Its files stay readable until it is closed, whatever the archive removes.
type Model struct {
	// Step is that of all, unless they are apart. It is then the earliest.
	Step   uint64
	Stages []*State
	// Damage says which newer state was passed over as damaged or unreadable, if any was.
	Damage string
	// Damaged is that state, or nil.
	Damaged *pb.Snapshot
	// HasLater says that Choice.Latest would give some stage a later state.
	HasLater bool
	// Doubted is a newer state that only Choice.Step would give, or nil.
	Doubted *State

	store Store
}

// A State is a file that a checkpoint names, or that an older release has archived.
type State struct {
	*checkpointstore.File
	Basis pb.Checkpoint_Basis
	// UnauditedStep is that of a volunteers' checkpoint from which the archive has computed it, without an audit, or 0.
	UnauditedStep uint64
	// Doubt says why it may not be the run's, or is empty.
	Doubt string

	settled  bool
	named    *pb.Checkpoint_File       // or nil
	contents *checkpointstore.Contents // once it has been read
}

func (s *State) step() uint64 { return s.Snapshot.Step }

func (s *State) isSound() bool {
	if s.contents == nil {
		s.contents = new(s.Inspect())
	}
	return s.contents.Sound
}

// isFlawed is true of a state that has been read, and is neither sound, half fetched, nor just removed by a running archive.
func (s *State) isFlawed() bool {
	c := s.contents
	return c != nil && !c.Sound && (c.Sealed || c.Empty || c.Err != nil) && !errors.Is(c.Err, os.ErrNotExist)
}

// A Choice is the organiser's word on what to export.
type Choice struct {
	// Step is 0 for the newest.
	Step uint64
	// Latest takes each stage's newest state, up to Step if that is given.
	Latest bool
	// Last has the stages' last receipts, as far as they are known.
	Last []*pb.Receipt
	// Disputes are the ledger's, likewise.
	Disputes []*pb.Checkpoints_Dispute
	// Lost has states that are not of the ledger's history, so that their damage does not matter.
	Lost []*pb.Snapshot
}

// IsGivenUp reports whether the last receipts say so of a state's step.
func (c Choice) IsGivenUp(at *pb.Snapshot) bool { return c.rollbacks(at.Stage).Undid(at.Step) }

func (c Choice) rollbacks(stage uint32) checkpoint.Rollbacks {
	if int(stage) >= len(c.Last) {
		return nil
	}
	return c.Last[stage].GetRollbacks()
}

// Choose returns the newest model of the choice whose files all have their digests. It only reads.
func (s Store) Choose(choice Choice) (Model, error) {
	stages, err := s.Stages()
	if err != nil {
		return Model{}, err
	}
	if choice.Latest && stages > 1 && !s.isIndependent() {
		return Model{}, errors.New("if this run's stages are a pipeline, only states of one step make a model: leave --latest out. " +
			"If they pass no microbatches, start the archive once more beside a coordinator, so that its folder says so")
	}
	records, _ := s.Checkpoints().All() // only the loss of a newer one than the model's matters
	all, err := s.states(records, choice)
	if err != nil {
		return Model{}, err
	}
	model := s.pick(slices.DeleteFunc(slices.Clone(all), choice.excludes), stages, choice)
	for _, state := range all {
		if !slices.Contains(model.Stages, state) {
			state.Close()
		}
	}
	if choice.Step == 0 {
		model.Doubted = model.firstBeyond(all, func(state *State) bool { return state.Doubt != "" && state.Doubt != wasGivenUp })
	}
	_, unread := s.Checkpoints().Since(model.Step + 1)
	model.Damaged, model.Damage = s.damage(model, all, records, choice)
	if model.Damage == "" && unread != nil {
		model.Damage = fmt.Sprintf("a checkpoint's record cannot be read (%v), so a state may have been passed over", unread)
	}
	if model.Stages == nil {
		return Model{}, model.whyNone(all, stages, choice)
	}
	model.store = s
	return model, nil
}

func (c Choice) excludes(state *State) bool {
	if c.Step == 0 || (c.Latest && state.step() < c.Step) {
		return state.Doubt != ""
	}
	return state.step() != c.Step
}

// states opens all that could be exported: the newest first, and of one step the best.
func (s Store) states(records []*pb.Checkpoint, choice Choice) (all []*State, _ error) {
	objections, err := s.Objections().All()
	if err != nil {
		return nil, fmt.Errorf("the archive has objected to a checkpoint, but cannot tell which (%w): delete that file, and choose with --step", err)
	}
	for _, folder := range []struct {
		checkpointstore.Store
		doubt string
	}{
		{s.Snapshots(), ""},
		{s.TooOld().Snapshots(), ""},
		{s.unvouched(), wasUnconfirmed},
		{s.TooOld().unvouched(), wasUnconfirmed},
		{s.Lost().Snapshots(), wasGivenUp},
	} {
		if err := folder.Check(); err != nil {
			return nil, fmt.Errorf("cannot read the archive's states (check its disk, and the folder's permissions): %w", err)
		}
		folder.ReadOnly = true
		for _, file := range folder.Files() {
			state := stateOf(file, records)
			if state == nil {
				file.Close()
				continue
			}
			state.Doubt, all = cmp.Or(folder.doubt, state.Doubt), append(all, state)
			if choice.IsGivenUp(file.Snapshot) {
				state.Doubt = wasGivenUp
			}
		}
	}
	slices.SortStableFunc(all, newestAndBestFirst)
	s.doubt(all, objections, choice)
	return all, nil
}

func newestAndBestFirst(a, b *State) int {
	return cmp.Or(cmp.Compare(b.step(), a.step()), cmp.Compare(a.rank(), b.rank()))
}

func (s *State) rank() int {
	switch {
	case s.Doubt != "":
		return 2
	case !s.settled:
		return 1
	}
	return 0
}

// stateOf is nil for a file that nothing names. First weights are no model.
func stateOf(file *checkpointstore.File, records []*pb.Checkpoint) *State {
	at, state := file.Snapshot, &State{File: file}
	for _, record := range records {
		for _, named := range record.Files {
			if record.Step == at.Step && named.Stage == at.Stage && named.History == at.History && bytes.Equal(named.Digest, at.Digest) && !state.settled {
				state.Basis, state.UnauditedStep, state.settled = named.Basis, named.UnauditedStep, record.Settled
				state.named = named
			}
		}
	}
	switch isNamed := state.Basis != pb.Checkpoint_BASIS_UNSPECIFIED; {
	case at.Step == 0, !isNamed && file.Origin < checkpointstore.Inherited:
		return nil
	case !isNamed && file.Origin == checkpointstore.Unconfirmed:
		state.Doubt = wasUnconfirmed
	}
	return state
}

// pick reads as few files as it can.
func (s Store) pick(states []*State, stages int, choice Choice) Model {
	var model Model
	for _, state := range states {
		if model.Stages == nil && model.Step != state.step() {
			ofStep := slices.DeleteFunc(slices.Clone(states), func(other *State) bool { return other.step() != state.step() })
			model = Model{Step: state.step(), Stages: newestOfEach(ofStep, stages).Stages}
		}
	}
	if model.Stages == nil {
		model.Step = 0
	}
	if !s.isIndependent() {
		return model
	}
	latest := newestOfEach(states, stages)
	model.HasLater = latest.IsApart()
	if model.HasLater && (choice.Latest || latest.Step > model.Step+mostLost) {
		return latest
	}
	return model
}

// newestOfEach has no stages unless it has all.
func newestOfEach(states []*State, stages int) Model {
	model := Model{Stages: make([]*State, stages)}
	for _, state := range states {
		if stage := state.Snapshot.Stage; int(stage) < stages && model.Stages[stage] == nil && state.isSound() {
			model.Stages[stage], model.Step = state, state.step()
		}
	}
	if slices.Contains(model.Stages, nil) {
		return Model{}
	}
	return model
}

// isBehind reports whether a state is newer than the model's of its stage.
func (m Model) isBehind(at *pb.Snapshot) bool {
	return int(at.Stage) >= len(m.Stages) || at.Step > m.Stages[at.Stage].step()
}

func (m Model) firstBeyond(states []*State, fits func(*State) bool) *State {
	if i := slices.IndexFunc(states, func(state *State) bool { return m.isBehind(state.Snapshot) && fits(state) }); i >= 0 {
		return states[i]
	}
	return nil
}

// plainName fits a file whose name says nothing of its origin, as in the first release.
var plainName = regexp.MustCompile(`-history-[0-9a-f]+-\d+$`)

// isUnbegun is true of a file that the first release had yet to fetch, which it left empty until then.
func isUnbegun(file *checkpointstore.File, records []*pb.Checkpoint) bool {
	info, err := os.Stat(file.Name())
	state := stateOf(file, records)
	return err == nil && info.Size() == 0 && plainName.MatchString(file.Name()) && (state == nil || state.Basis == pb.Checkpoint_BASIS_UNSPECIFIED)
}

// damage describes the newest state that would have been taken but for the disk.
func (s Store) damage(model Model, all []*State, records []*pb.Checkpoint, choice Choice) (newest *pb.Snapshot, _ string) {
	lost := slices.Concat(choice.Lost, s.Lost().Snapshots().List())
	matters := func(file *checkpointstore.File) bool {
		isIt := func(at *pb.Snapshot) bool { return checkpoint.Same(at, file.Snapshot) }
		return !isUnbegun(file, records) && (file.Snapshot.Step == choice.Step || !slices.ContainsFunc(lost, isIt))
	}
	flawed := model.firstBeyond(all, func(state *State) bool { return state.isFlawed() && matters(state.File) })
	if flawed != nil {
		newest = flawed.Snapshot
	}
	damaged := s.Damaged().Snapshots()
	damaged.ReadOnly = true
	for _, file := range damaged.Files() {
		if at := file.Snapshot; matters(file) && model.isBehind(at) && !choice.IsGivenUp(at) && at.Step > newest.GetStep() && (choice.Step == 0 || at.Step == choice.Step) {
			newest, flawed = at, nil
		}
		file.Close()
	}
	switch {
	case newest == nil:
		return nil, ""
	case flawed != nil && flawed.contents.Err != nil:
		return newest, fmt.Sprintf("stage %d's state of step %d cannot be read (%v), but may be sound. Check the disk and the file's "+
			"permissions, and export again", newest.Stage, newest.Step, flawed.contents.Err)
	}
	return newest, fmt.Sprintf("stage %d's state of step %d is damaged. A running archive replaces it "+
		"if any peer has it, and keeps the damaged file in %s", newest.Stage, newest.Step, s.Damaged().Dir)
}

func (m Model) whyNone(all []*State, stages int, choice Choice) error {
	remedy := "keep it running beside the run, until `swarmweave status` names a step to export"
	switch {
	case m.HasLater:
		remedy = "--latest takes each stage's newest"
	case m.PassedOver() != "":
		remedy = m.PassedOver()
	case m.Doubted != nil:
		remedy = m.Doubted.Offer()
	case choice.Step > 0 && len(all) > 0:
		remedy = "it has " + describeSteps(all, stages)
	}
	if choice.Step > 0 {
		return fmt.Errorf("the archive has no checkpoint of step %d, whole and undamaged: %s", choice.Step, remedy)
	}
	return errors.New("the archive has no step of which it holds every stage's state, whole and undamaged: " + remedy)
}

// PassedOver gives every reason why a newer state was not taken that the organiser must act on, or is empty.
func (m Model) PassedOver() string {
	var reasons []string
	if m.Doubted.IsUnaudited() {
		reasons = append(reasons, m.Doubted.Offer())
	}
	if m.Damage != "" {
		reasons = append(reasons, m.Damage)
	}
	return strings.Join(reasons, ". Also, ")
}

// describeSteps lists those of which every stage has a file.
func describeSteps(all []*State, stages int) string {
	var steps []string
	stagesOf := map[uint64][]uint32{}
	for _, state := range slices.Backward(all) {
		if at := state.Snapshot; state.Doubt == "" && !slices.Contains(stagesOf[at.Step], at.Stage) {
			stagesOf[at.Step] = append(stagesOf[at.Step], at.Stage)
			if len(stagesOf[at.Step]) == stages {
				steps = append(steps, strconv.FormatUint(at.Step, 10))
			}
		}
	}
	if len(steps) == 0 {
		return "none with every stage. If the stages pass no microbatches, add --latest"
	}
	return "those of steps " + strings.Join(steps, ", ")
}

// Offer says how to export a state that is in doubt.
func (s *State) Offer() string {
	return fmt.Sprintf("the archive has a state of stage %d after step %d, but %s, so it may be wrong. To export it all the same, add --step %[2]d",
		s.Snapshot.Stage, s.step(), s.Doubt)
}

// IsApart reports whether the states are of several steps.
func (m Model) IsApart() bool {
	return slices.ContainsFunc(m.Stages, func(s *State) bool { return s.step() != m.Step })
}

// Snapshots names the model's files, by stage.
func (m Model) Snapshots() (snapshots []*pb.Snapshot) {
	for _, state := range m.Stages {
		snapshots = append(snapshots, state.Snapshot)
	}
	return snapshots
}

// Close lets go of the model's files.
func (m Model) Close() {
	for _, state := range m.Stages {
		state.Close()
	}
}

package archiver_test

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint/archiver"
	"github.com/commonweal/swarmweave/internal/checkpoint/replica"
	"github.com/commonweal/swarmweave/internal/checkpoint/shelf"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

const chunkValues, sizeBytes = 64, 256

type file struct {
	data    []byte
	removed bool
}

func (f *file) ReadAt(b []byte, at int64) (int, error)  { return bytes.NewReader(f.data).ReadAt(b, at) }
func (f *file) WriteAt(b []byte, at int64) (int, error) { return copy(f.data[at:], b), nil }
func (f *file) Remove()                                 { f.removed = true }

// filled returns a whole file that repeats a number.
func filled(stage uint32, step, number uint64) (*pb.Snapshot, member.File, vector.Fingerprint, vector.Set) {
	f := &file{data: bytes.Repeat(binary.LittleEndian.AppendUint64(nil, number), sizeBytes/8)}
	fingerprint := testkit.Must(vector.Scan(f, vector.LayoutOfBytes(sizeBytes, chunkValues, 0, quantize.Span{}), func(int, []byte) error { return nil }))
	digest, all := fingerprint.Digest(), vector.Set{}
	all.Add(0)
	return &pb.Snapshot{Stage: stage, Step: step, Digest: digest[:], SizeBytes: sizeBytes}, f, fingerprint, all
}

// A rig is an archive of a pipeline, its host, and a conductor that the test plays. Nobody gives it anything that the test does not.
type rig struct {
	*testing.T
	*archiver.Archive
	member.Storage
	member    *member.Member
	now       time.Time
	advice    []*pb.ArchiveAdvice
	disk      archiver.Disk
	budget    uint64
	basis     pb.Checkpoint_Basis
	freeBytes *uint64 // if it is set, the budget is the default
	records   map[*pb.Checkpoint]bool
	aside     []uint64
}

func newRig(t *testing.T, stages uint32) *rig {
	r := &rig{T: t, now: time.Unix(1e9, 0), budget: math.MaxUint64, records: map[*pb.Checkpoint]bool{}}
	r.member = member.New(1, chunkValues, r)
	r.Archive = archiver.New(r.member, chunkValues, r)
	for stage := range stages {
		r.advice = append(r.advice, &pb.ArchiveAdvice{Pipelined: true, Advice: &pb.Advice{Goal: &pb.Position{Stage: stage}, Floors: make([]uint64, stages)}})
	}
	r.tick()
	return r
}

func (r *rig) NewStage(uint32) (*shelf.Shelf, *replica.Replica) {
	s := shelf.New(r.member, chunkValues, r)
	return s, replica.New(r.now, r.member, s, true)
}

type noParts struct{ member.PartStore }

func (noParts) Close() {}

func (*rig) NewPartStore() member.PartStore                                 { return noParts{} }
func (*rig) NewState(*pb.Snapshot) (member.File, error)                     { return &file{}, nil }
func (r *rig) NewResult(s *pb.Snapshot, _ *pb.Receipt) (member.File, error) { return r.NewState(s) }
func (r *rig) NewDeposit(s *pb.Snapshot) (member.File, error)               { return r.NewState(s) }
func (*rig) Commit(member.File, *pb.Snapshot, *pb.Receipt) error            { return nil }
func (*rig) CanReach(uint64) bool                                           { return false }
func (r *rig) SetUndoneAside(item *shelf.Item)                              { r.aside = append(r.aside, item.Step) }
func (r *rig) Forget(record *pb.Checkpoint)                                 { delete(r.records, record) }

func (r *rig) HistoryBytes(heldBytes uint64) uint64 {
	if r.freeBytes != nil {
		return archiver.DefaultHistoryBytes(heldBytes, *r.freeBytes)
	}
	return r.budget
}

func (r *rig) Record(record *pb.Checkpoint) error {
	r.records[record] = true
	return nil
}

func (r *rig) tick() {
	for range 3 {
		r.now = r.now.Add(2 * time.Second)
		r.Heed(r.advice, r.disk)
		for stage := range uint32(r.Stages()) {
			testkit.Must(r.Next(r.now, stage))
			r.Stage(stage).Replica.Tick(r.now)
		}
	}
}

func receiptOf(result *pb.Snapshot) *pb.Receipt {
	return &pb.Receipt{Stage: result.Stage, Step: result.Step, Digest: result.Digest, Values: sizeBytes / vector.ValueBytes}
}

// commit gives the archive every result up to a step.
func (r *rig) commit(upTo uint64) {
	for stage, advice := range r.advice {
		for goal := advice.Advice.Goal; goal.Step < upTo; {
			goal.Step++
			s := r.Stage(uint32(stage)).Shelf
			s.Note(receiptOf(s.AddResult(filled(goal.Stage, goal.Step, 1e6+goal.Step)).Snapshot))
		}
	}
}

// name writes a checkpoint. The archive gets its files, but for those of some stages.
func (r *rig) name(step uint64, settled bool, lacking ...uint32) {
	r.commit(step)
	record := &pb.Checkpoint{Step: step, Settled: settled}
	for stage := range uint32(len(r.advice)) {
		number := 2 * step
		if settled {
			number++
		}
		at, f, fingerprint, chunks := filled(stage, step, number)
		if s := r.Stage(stage).Shelf; !slices.Contains(lacking, stage) {
			s.Add(s.Hold(at, f, fingerprint, chunks), nil)
		}
		record.Files = append(record.Files, &pb.Checkpoint_File{Stage: stage, Digest: at.Digest, Basis: cmp.Or(r.basis, pb.Checkpoint_BASIS_TWO_KEYS)})
		advice := r.advice[stage].Advice
		older := slices.DeleteFunc(advice.Checkpoints, func(n *pb.Named) bool { return !n.Settled })
		if settled {
			older = older[max(len(older), 1)-1:]
		}
		advice.Checkpoints = append(older, &pb.Named{Source: &pb.Source{Snapshot: at}, Settled: settled})
		if settled && len(older) > 0 {
			advice.SafeStep = older[0].Source.Snapshot.Step
			advice.Floors[stage] = advice.SafeStep
		}
	}
	r.advice[0].Records = []*pb.Checkpoint{record}
	r.tick()
}

func (r *rig) nameEach(from, to, every uint64) {
	for step := from; step <= to; step += every {
		r.name(step, true)
	}
}

func stepsOf(items []*shelf.Item) (steps []uint64) {
	for _, item := range items {
		if item.Result() != nil {
			steps = append(steps, item.Step)
		}
	}
	slices.Sort(steps)
	return steps
}

func (r *rig) states() []uint64 { return stepsOf(r.Stage(0).Shelf.States()) }

func (r *rig) wantStates(want ...uint64) {
	r.Helper()
	if got := r.states(); !slices.Equal(got, want) {
		r.Errorf("it has the states of steps %v, want %v", got, want)
	}
}

func (r *rig) wantResults(want ...uint64) {
	r.Helper()
	if got := stepsOf(r.Stage(0).Shelf.Results()); !slices.Equal(got, want) {
		r.Errorf("it has the results of steps %v, want %v", got, want)
	}
}

func TestOlderCheckpointsAreKeptEverMoreSparselyWithinTheBudget(t *testing.T) {
	for budget, most := range map[uint64]int{0: 2, 6 * sizeBytes: 5, math.MaxUint64: 40} {
		r := newRig(t, 2)
		r.budget = budget
		r.nameEach(2, 600, 2)
		kept := r.states()
		if len(kept) > most || len(kept) < most*2/3 || len(r.records) != len(kept) || !slices.Equal(kept, stepsOf(r.Stage(1).Shelf.States())) {
			t.Errorf("within %d bytes it has %d records, and the steps %v", budget, len(r.records), kept)
		}
		if r.wantResults(599, 600); budget > 0 && kept[0] != 2 {
			t.Errorf("the oldest has gone from %v", kept)
		}
		for i := 1; budget == math.MaxUint64 && i < len(kept); i++ {
			if gap := kept[i] - kept[i-1]; gap > max(2, (601-kept[i])/4) {
				t.Errorf("the gap before step %d is too wide in %v", kept[i], kept)
			}
		}
	}
}

func TestTheLastCheckpointThatRestsOnNoVolunteerStaysWhateverTheBudget(t *testing.T) {
	r := newRig(t, 2)
	r.budget, r.basis = 0, pb.Checkpoint_BASIS_ARCHIVE
	r.nameEach(2, 6, 2)
	r.basis = pb.Checkpoint_BASIS_TWO_KEYS
	r.nameEach(8, 40, 2)
	r.wantStates(6, 38, 40)
}

func TestOtherFilesThatFillTheDiskCostNoOlderCheckpoint(t *testing.T) {
	r := newRig(t, 2)
	r.advice[0].Pipelined, r.freeBytes = false, new(uint64(100*sizeBytes))
	for step := uint64(1); step <= 5; step++ {
		r.name(step, true, 1)
	}
	*r.freeBytes = 0
	r.tick()
	r.wantStates(1, 2, 3, 4, 5)
	r.name(6, true, 1)
	r.wantStates(1, 3, 4, 5, 6)
}

func TestOlderCheckpointsThatAreReadLateStayOnAFullDisk(t *testing.T) {
	r := newRig(t, 1)
	r.freeBytes, r.disk.Unread = new(uint64), true
	r.nameEach(4, 5, 1)
	for step := range uint64(3) {
		r.tick()
		r.Inherit(filled(0, 3-step, step))
	}
	r.disk.Unread = false
	r.tick()
	r.wantStates(1, 2, 3, 4, 5)
}

func TestNeitherOneMachinesCheckpointNorABrokenOnePushesASettledOneOut(t *testing.T) {
	r := newRig(t, 2)
	r.budget = 2 * sizeBytes
	r.name(1, true)
	r.name(2, true, 1)
	r.name(3, false)
	r.nameEach(4, 5, 1)
	r.name(6, false)
	r.name(7, false)
	r.wantStates(1, 4, 5, 7)
	if step := r.Report(r.now).GetExportStep(); step != 7 {
		t.Errorf("an export would be of step %d", step)
	}
}

func TestAnUnsettledCheckpointGivesWayOnlyOnceTheBetterOneIsHere(t *testing.T) {
	r := newRig(t, 1)
	r.name(3, false)
	r.name(3, true, 0)
	r.wantStates(3)
	r.name(3, true)
	if r.wantStates(3); len(r.Stage(0).Shelf.States()) != 1 || !r.Stage(0).Shelf.States()[0].Named.Settled {
		t.Error("it has not kept the better one alone")
	}
}

func TestAnArchiveThatGetsNoNewerCheckpointKeepsItsOwnAndTheResultsSinceThoughItIsFull(t *testing.T) {
	r := newRig(t, 2)
	r.budget = 0
	r.nameEach(1, 2, 1)
	for step := uint64(3); step <= 5; step++ {
		r.name(step, true, 1)
	}
	r.wantStates(1, 2, 4, 5)
	r.wantResults(2, 3, 4, 5)
	if spans := r.Report(r.now).Stages[1].Spans; spans[0].ToStep != 5 {
		t.Errorf("it reports %v", spans)
	}
	r.disk.Full = true
	r.tick()
	r.wantStates(1, 2, 4, 5)
	r.wantResults(2, 3, 4, 5)
}

func TestAStateThatCannotBeReadTakesNothingWithIt(t *testing.T) {
	r := newRig(t, 2)
	r.budget = 0
	r.nameEach(1, 2, 1)
	r.disk.Unread = true
	r.Stage(1).Shelf.Drop(r.Stage(1).Shelf.States()[1])
	r.nameEach(3, 3, 1)
	r.wantStates(1, 2, 3)
}

func TestTheWayToABackupStays(t *testing.T) {
	r := newRig(t, 1)
	r.budget = 0
	r.advice[0].BackedUp, r.advice[0].BackingUp = &pb.Span{FromStep: 2, ToStep: 3}, []*pb.Span{{FromStep: 7, ToStep: 8}, {FromStep: 10, ToStep: 11}}
	r.nameEach(2, 16, 2)
	r.wantStates(2, 6, 8, 10, 14, 16)
	r.wantResults(3, 7, 8, 11, 15, 16)
	r.disk.Full = true // so only the newest reservation counts
	r.tick()
	r.wantStates(2, 10, 14, 16)
	r.wantResults(3, 11, 15, 16)

	lost, trouble := r.Stage(0).Shelf.Results()[0], &pb.DiskTrouble{}
	if r.Assess(trouble, nil, []*pb.Snapshot{lost.Snapshot}); trouble.LacksBackup {
		t.Error("it lacks a result that it has replaced")
	}
	r.Stage(0).Shelf.Drop(lost)
	if r.Assess(trouble, nil, []*pb.Snapshot{lost.Snapshot, {Step: 17}}); !trouble.LacksBackup || trouble.LacksResult != 17 {
		t.Errorf("it reports %v", trouble)
	}
}

func TestWhatARewindGivesUpIsSetAsideAndCountsAsNoNewerCheckpoint(t *testing.T) {
	r := newRig(t, 1)
	r.nameEach(2, 8, 2)
	advice := r.advice[0].Advice
	advice.Rollbacks, advice.Goal.Step, advice.Checkpoints, advice.SafeStep, r.budget = []*pb.Rollback{{ToStep: 4, AtStep: 9}}, 9, nil, 2, 0
	r.tick()
	if r.wantStates(2, 4); !slices.Equal(r.aside, []uint64{6, 8, 7, 8}) || r.Report(r.now).GetExportStep() != 4 {
		t.Errorf("it sets the files of steps %v aside", r.aside)
	}
	r.Stage(0).Shelf.Note(&pb.Receipt{Step: 9, Aborted: "rewound", Rollbacks: advice.Rollbacks})
	r.Stage(0).Shelf.Note(&pb.Receipt{Step: 10, Aborted: "nobody came"})
	advice.Goal.Step = 10
	if r.commit(11); r.Report(r.now).ExportedUpTo != 10 {
		t.Errorf("it reports %v", r.Report(r.now))
	}
}

func TestAnOlderReleasesFilesStayUntilTheLedgerNamesNewerOnes(t *testing.T) {
	r := newRig(t, 1)
	r.budget = 0
	for _, step := range []uint64{1, 2, 3} {
		r.Inherit(filled(0, step, step))
	}
	r.commit(4)
	r.tick()
	r.wantStates(1, 2, 3)
	r.wantResults(1, 2, 3, 4)
	if saves := r.Report(r.now).Stages[0].Saves; len(saves) != 3 || !saves[0].Inherited {
		t.Errorf("it reports %v", saves)
	}
	r.advice[0].BackedUp = &pb.Span{FromStep: 2, ToStep: 2}
	r.nameEach(5, 6, 1)
	r.wantStates(2, 5, 6)
}

func TestAdviceThatIsOlderThanTheArchivesOfferCostsItNotItsFirstWeights(t *testing.T) {
	r := newRig(t, 1)
	theirs, _, _, _ := filled(0, 0, 2)
	r.advice[0].Advice.Checkpoints = []*pb.Named{{Source: &pb.Source{Snapshot: theirs}}}
	s := r.Stage(0).Shelf
	s.Add(s.Hold(filled(0, 0, 1)), nil)
	r.tick()
	r.wantStates(0)
}

func TestFirstWeightsStayUntilTheLedgerNamesOthers(t *testing.T) {
	r := newRig(t, 1)
	r.budget = 0
	s := r.Stage(0).Shelf
	s.Add(s.Hold(filled(0, 0, 1)), nil)
	r.nameEach(1, 3, 1)
	r.wantStates(0, 2, 3)
	other, _, _, _ := filled(0, 0, 2)
	r.advice[0].Advice.Checkpoints[0] = &pb.Named{Source: &pb.Source{Snapshot: other}}
	if r.tick(); !slices.Equal(r.aside, []uint64{0}) {
		t.Errorf("it sets the files of steps %v aside", r.aside)
	}
}

func TestADepositCountsOnlyBesideAllThatLeadsToItAndBecomesTheResultThatIsCommitted(t *testing.T) {
	r := newRig(t, 1)
	r.name(1, true)
	var files []*file
	for number := range uint64(2) {
		d := r.HoldDeposit(filled(0, 3, number))
		r.Deposited(d, true)
		files = append(files, d.File.(*file))
	}
	if r.tick(); len(r.Report(r.now).Deposits) > 0 {
		t.Error("it reports deposits, and lacks the step before")
	}
	r.commit(2)
	r.tick()
	deposits := r.Report(r.now).Deposits
	if len(deposits) != 2 {
		t.Fatalf("it reports %v", deposits)
	}
	r.advice[0].Advice.Goal.Step++
	r.Stage(0).Shelf.Note(receiptOf(deposits[1]))
	r.tick()
	if report := r.Report(r.now); !files[0].removed || files[1].removed || len(report.Deposits) > 0 || report.Stages[0].Spans[0].ToStep != 3 {
		t.Errorf("it reports %v", report)
	}
}

func TestARunWithoutAStateIsNotCopied(t *testing.T) {
	r := newRig(t, 1)
	r.advice[0].Advice.Custodian, r.advice[0].Advice.Goal.Step = true, 1
	result, _, _, _ := filled(0, 1, 1)
	r.Stage(0).Shelf.Note(receiptOf(result))
	if r.tick(); len(r.Stage(0).Shelf.Results()) > 0 {
		t.Error("it fetches results that would never go")
	}
	r.advice[0].MakesFirst = true
	if r.tick(); len(r.Stage(0).Shelf.Results()) != 1 {
		t.Error("it does not fetch those that apply to the weights which every trainer makes")
	}
}

func TestStagesThatAreApartStillMakeProgressUnlessTheyAreAPipeline(t *testing.T) {
	for _, isPipeline := range []bool{false, true} {
		r := newRig(t, 2)
		for _, advice := range r.advice {
			advice.Pipelined = isPipeline
		}
		r.name(16, true)
		before := r.Progress()
		r.name(64, true, 0)
		if r.name(128, true, 1); before == 0 || (r.Progress() == before) != isPipeline {
			t.Errorf("in a pipeline (%v), it goes from %d to %d", isPipeline, before, r.Progress())
		}
	}
}

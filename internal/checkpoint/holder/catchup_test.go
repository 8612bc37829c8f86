package holder

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

// An unanswered peer reaches everybody and is sent nothing, so it needs no files.
type unanswered struct {
	member.Storage
	Host
}

type noParts struct{ member.PartStore }

func (noParts) Close() {}

func (unanswered) NewPartStore() member.PartStore                       { return noParts{} }
func (unanswered) NewResult(uint64, vector.Layout) (member.File, error) { return nil, nil }
func (unanswered) Vouch(member.File, *pb.Snapshot)                      {}
func (unanswered) CanReach(uint64) bool                                 { return true }

func TestAReplayAsksTheWholeStageBeforeItIsStuck(t *testing.T) {
	const me, counted, newcomer, values = 1, 2, 3, 1000
	began, m := time.Unix(1e9, 0), member.New(me, 1, unanswered{})
	h := New(began, m, 1, unanswered{})
	m.Follow(began, &pb.Schedule{Serial: 1, Step: 2, Values: values, Seats: []*pb.Seat{{Id: me}, {Id: counted}, {Id: newcomer}}})
	h.Use()
	h.Heed(&pb.Order{Advice: &pb.Advice{Goal: &pb.Position{Step: 1}}})
	h.LearnFirst(&pb.FirstWeightsRequest{}, &pb.FirstWeightsReply{Unrecorded: true})
	h.Learn(&pb.Receipt{Step: 1, Values: values, Digest: make([]byte, len(vector.Digest{})), Members: []*pb.Receipt_Member{{Id: counted}}})
	asked := false
	for after := time.Duration(0); !h.stuck; after += 100 * time.Millisecond {
		leg := testkit.Must(h.Next(began.Add(after), &pb.Position{}))
		if asked = asked || slices.Contains(leg.Asked, newcomer); (asked && after <= askAroundAfter) || after > 2*member.StuckAfter {
			t.Fatalf("after %v it asks %v, and is not stuck", after, leg.Asked)
		}
	}
	if !asked {
		t.Error("it counts as stuck before it has asked the whole stage")
	}
}

func TestAFetchSpendsNoTimeOnHoldersThatAreKnownToBeSilent(t *testing.T) {
	const me, silent, counted, newcomer, values = 1, 2, 3, 4, 1000
	for want, members := range map[uint64][]*pb.Receipt_Member{counted: {{Id: silent}, {Id: counted}}, newcomer: {{Id: silent}}} {
		now, m := time.Unix(1e9, 0), member.New(me, 1, unanswered{})
		seats := []*pb.Seat{{Id: me}, {Id: silent, Drop: &pb.Drop{Reason: pb.Drop_REASON_SILENT}}, {Id: counted}, {Id: newcomer}}
		m.Follow(now, &pb.Schedule{Serial: 1, Step: 3, Values: values, Seats: seats})
		h := New(now, m, 1, unanswered{})
		h.Use()
		h.Heed(&pb.Order{Advice: &pb.Advice{Goal: &pb.Position{Step: 2}}})
		h.Learn(&pb.Receipt{Step: 2, Values: values, Digest: make([]byte, len(vector.Digest{})), Members: members})
		if asked := testkit.Must(h.Next(now, &pb.Position{Step: 1})).Asked; slices.Contains(asked, silent) || !slices.Contains(asked, want) {
			t.Errorf("of a result of %v, it asks %v", members, asked)
		}
	}
}

// Each dead holder that is asked keeps its chunks from the archive for a while, which made every result take 9 s.
func TestAResultThatAnArchiveHasIsAskedOnlyOfTheLiving(t *testing.T) {
	const me, dead, keeper, archive, values = 1, 2, 3, 4, 1000
	now, m := time.Unix(1e9, 0), member.New(me, 1, unanswered{})
	h := New(now, m, 1, unanswered{})
	h.Use()
	h.Heed(&pb.Order{Advice: &pb.Advice{
		Goal: &pb.Position{Step: 2}, Archives: []*pb.ArchiveCopy{{Holder: &pb.Source_Holder{Id: archive}, Step: 2}},
		Sources: []*pb.Source{{Snapshot: &pb.Snapshot{Step: 1, SizeBytes: 1}, Holders: []*pb.Source_Holder{{Id: keeper}}}},
	}})
	h.Learn(&pb.Receipt{Step: 2, Values: values, Digest: make([]byte, len(vector.Digest{})), Members: []*pb.Receipt_Member{{Id: dead}, {Id: keeper}}})
	if asked := testkit.Must(h.Next(now, &pb.Position{Step: 1})).Asked; !slices.Equal(asked, []uint64{archive, keeper}) {
		t.Errorf("it asks %v", asked)
	}
}

// The advice comes from a census, which may be older than the receipt that comes with it.
func TestARollbackIsNotTakenForAPlainAbort(t *testing.T) {
	now, m := time.Unix(1e9, 0), member.New(1, 1, unanswered{})
	h := New(now, m, 1, unanswered{})
	h.Use()
	h.Heed(&pb.Order{Advice: &pb.Advice{Goal: &pb.Position{Step: 15}}})
	h.Learn(&pb.Receipt{Step: 15, Aborted: "rolled back", Rollbacks: []*pb.Rollback{{ToStep: 13, AtStep: 15}}})
	if leg := testkit.Must(h.Next(now, &pb.Position{Step: 14})); leg.Move != Wait {
		t.Errorf("a trainer that has a lost step is given the move %d", leg.Move)
	}
}

func TestInATieOnlyARecomputedStateVotes(t *testing.T) {
	now, m := time.Unix(1e9, 0), member.New(1, 1, unanswered{})
	h, at := New(now, m, 1, unanswered{}), &pb.Position{Step: 4}
	m.Follow(now, &pb.Schedule{Serial: 1, Step: 5, Values: 1000, Seats: []*pb.Seat{{Id: 1}}})
	h.Heed(&pb.Order{Advice: &pb.Advice{Goal: at, Tied: true}})
	if h.Bind(at, nil) || !h.IsStale(at) || h.Standing(now).Trainer != nil {
		t.Error("a state that the trainer brought along may vote")
	}
	if h.Loaded(&Snapshot{Snapshot: &pb.Snapshot{Step: 2}}); !h.Bind(at, nil) {
		t.Error("one that it recomputed may not")
	}
}

// The error once advised starting an archive, which then rolled the stage back to its first weights.
func TestAStuckTrainerIsToldToAskTheOrganiser(t *testing.T) {
	for _, archives := range [][]*pb.ArchiveCopy{nil, {{}}} {
		h := New(time.Unix(1e9, 0), member.New(1, 1, unanswered{}), 1, unanswered{})
		h.Heed(&pb.Order{Advice: &pb.Advice{Goal: &pb.Position{Step: 2}, Archives: archives}})
		_ = h.Miss(2)
		if err := h.Miss(2); strings.Contains(err.Error(), "`swarmweave archive`") || !strings.Contains(err.Error(), "`swarmweave status`") {
			t.Errorf("with %d archives it says: %v", len(archives), err)
		}
	}
}

func TestATrainerWithOtherFirstWeightsHasNoState(t *testing.T) {
	now, first := time.Unix(1e9, 0), &pb.Snapshot{Digest: []byte("the stage's")}
	h := New(now, member.New(1, 1, unanswered{}), 1, unanswered{})
	h.LearnFirst(&pb.FirstWeightsRequest{}, &pb.FirstWeightsReply{First: &pb.FirstWeights{Snapshot: first, Fixed: true}})
	h.NoteTrainer(&pb.Position{})
	for start, has := range map[uint64]bool{StartOf(first): true, 7: false} {
		if h.NoteStart(start); (h.Standing(now).Trainer != nil) != has {
			t.Errorf("with the start %x, its standing is %v", start, h.Standing(now))
		}
	}
}

func TestAPeerThatIsStillReadingItsDiskDoesNotSayThatItLacksAStep(t *testing.T) {
	now := time.Unix(1e9, 0)
	h := New(now, member.New(1, 1, unanswered{}), 1, unanswered{})
	h.Use()
	_ = h.Miss(2)
	for _, reading := range []bool{true, false} {
		if h.NoteReading(reading); h.Standing(now).Stuck == reading {
			t.Errorf("reading is %v, and so is being stuck", reading)
		}
	}
}

// The next may be lost, and in a run that has been stopped nobody would ask for this one again.
func TestATrainerSavesTheLastStepThatAnArchiveHas(t *testing.T) {
	now := time.Unix(1e9, 0)
	h := New(now, member.New(1, 1, unanswered{}), 1, unanswered{})
	h.Use()
	h.Heed(&pb.Order{Advice: &pb.Advice{Goal: &pb.Position{Step: 20}, Archives: []*pb.ArchiveCopy{{Step: 19}}}})
	for step, saves := range map[uint64]bool{18: false, 19: true} {
		h.Learn(&pb.Receipt{Step: step, Aborted: "no matter"})
		if leg := testkit.Must(h.Next(now, &pb.Position{Step: step - 1})); leg.Move != Apply || leg.Save != saves {
			t.Errorf("for step %d, its leg is %+v", step, leg)
		}
	}
}

func TestAStuckReturnerAsksALoneReplicaAgainBeforeItLoadsThatOnesWord(t *testing.T) {
	const me, lone, values = 1, 2, 1000
	for name, c := range map[string]struct {
		answers, reads bool
		waits          time.Duration
	}{
		"is silent":        {waits: lastTryTakes},
		"reads its disk":   {answers: true, reads: true, waits: lastTryTakes},
		"lacks the result": {answers: true},
	} {
		now, m, giver := time.Unix(1e9, 0), member.New(me, 1, unanswered{}), member.New(lone, 1, unanswered{})
		h, at := New(now, m, 1, &register{}), &pb.Position{Step: 10}
		New(now, giver, 1, unanswered{}).NoteReading(c.reads)
		heed := func(sources ...*pb.Source) {
			h.Heed(&pb.Order{Advice: &pb.Advice{Goal: &pb.Position{Step: 45}, Sketched: true, ResultBytes: values, Sources: sources}})
		}
		h.NoteTrainer(at)
		heed()
		h.LearnFirst(&pb.FirstWeightsRequest{}, &pb.FirstWeightsReply{})
		h.Learn(&pb.Receipt{Step: 11, Values: values, Digest: make([]byte, len(vector.Digest{})), Members: []*pb.Receipt_Member{{Id: lone}}})
		for ; !h.stuck; now = now.Add(time.Second) {
			testkit.Must(h.Next(now, at))
		}
		word := save(New(now, giver, 1, unanswered{}), 44, nil).Snapshot
		heed(&pb.Source{Snapshot: word, Holders: []*pb.Source_Holder{{Id: lone}}})
		testkit.Must(h.Next(now, at))
		h.abandonFetch()
		save(h, 44, nil).shown.Copied = true // it has arrived
		began := now
		for ; testkit.Must(h.Next(now, at)).Move != Load; now = now.Add(100 * time.Millisecond) {
			for _, request := range m.Letters() {
				if c.answers && request.Frame.Kind == wire.Want {
					giver.Receive(now, me, request.Frame)
				}
			}
			for _, answer := range giver.Letters() {
				m.Receive(now, lone, answer.Frame)
			}
		}
		if waited := now.Sub(began); waited < c.waits || waited > c.waits+time.Second {
			t.Errorf("the lone replica %s, and its word is loaded after %v", name, waited)
		}
	}
}

func TestAPeerThatWasStuckInOneStageIsNotStuckAtTheSameStepOfAnother(t *testing.T) {
	now := time.Unix(1e9, 0)
	h := New(now, member.New(1, 1, unanswered{}), 1, unanswered{})
	h.NoteTrainer(&pb.Position{Step: 6})
	_ = h.Miss(7)
	if h.NoteTrainer(&pb.Position{Stage: 1, Step: 6}); h.Standing(now).Stuck {
		t.Error("it says that it is stuck")
	}
}

// The result may be with it, and each newer state that comes meanwhile begins the wait anew.
func TestAReplayAsksAPeerThatIsHeardBeforeAStepsManyDeadMembers(t *testing.T) {
	const me, living, dead = 1, 2, 14
	began, m, at := time.Unix(1e9, 0), member.New(me, 1, unanswered{}), &pb.Position{Step: 10}
	h, receipt := New(began, m, 1, &register{}), &pb.Receipt{Step: 11, Values: 1, Digest: make([]byte, len(vector.Digest{}))}
	for id := uint64(living + dead); id >= living; id-- {
		receipt.Members = append(receipt.Members, &pb.Receipt_Member{Id: id})
	}
	older := &pb.Source{Snapshot: &pb.Snapshot{Step: 5, SizeBytes: 1000}, Holders: []*pb.Source_Holder{{Id: living}}}
	h.NoteTrainer(at)
	h.Heed(&pb.Order{Advice: &pb.Advice{Goal: &pb.Position{Step: 45}, ResultBytes: 1, Sources: []*pb.Source{older}}})
	h.Learn(receipt)
	for now := began; !slices.Contains(testkit.Must(h.Next(now, at)).Asked, living); now = now.Add(100 * time.Millisecond) {
		if now.Sub(began) > 2*member.StuckAfter {
			t.Fatal("it has only asked the dead")
		}
	}
}

func TestAReplayAsksAPeerOfAnotherStageBeforeAStepsManyDeadMembers(t *testing.T) {
	const me, moved, dead = 1, 2, 14
	began, m, at := time.Unix(1e9, 0), member.New(me, 1, unanswered{}), &pb.Position{Step: 10}
	h, receipt := New(began, m, 1, &register{}), &pb.Receipt{Step: 11, Values: 1, Digest: make([]byte, len(vector.Digest{}))}
	for id := uint64(moved + dead); id > moved; id-- {
		receipt.Members = append(receipt.Members, &pb.Receipt_Member{Id: id})
	}
	h.NoteTrainer(at)
	h.Heed(&pb.Order{Advice: &pb.Advice{Goal: &pb.Position{Step: 45}, ResultBytes: 1, Strays: []*pb.Source_Holder{{Id: moved}}}})
	h.Learn(receipt)
	for now := began; !slices.Contains(testkit.Must(h.Next(now, at)).Asked, moved); now = now.Add(100 * time.Millisecond) {
		if now.Sub(began) > 2*member.StuckAfter {
			t.Fatal("it has only asked the dead")
		}
	}
}

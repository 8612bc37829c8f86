package holder

import (
	"errors"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/vector"
)

// A noting host notes the steps for whose results it is asked for a file.
type noting struct {
	unanswered
	steps *[]uint64
}

func (n noting) NewResult(step uint64, _ vector.Layout) (member.File, error) {
	*n.steps = append(*n.steps, step)
	return nil, nil
}

func TestAReplaySpendsNoRoundTripsOnEachStep(t *testing.T) {
	const goal, aborted = 10, 3
	for chunks, want := range map[uint64]int{1: mostAtOnce, chunksAtOnce / 2: 2, 100 * chunksAtOnce: 1} {
		var begun []uint64
		now, at := time.Unix(1e9, 0), &pb.Position{Step: 1}
		h := New(now, member.New(1, 1, unanswered{}), 1, noting{steps: &begun})
		h.Use()
		h.Heed(&pb.Order{Advice: &pb.Advice{Goal: &pb.Position{Step: goal}}})
		read := testkit.Must(h.Next(now, at))
		if read.Move != Read || read.At.Step != 2 || read.UpTo != goal {
			t.Fatalf("the first leg is %+v", read)
		}
		for step := read.At.Step; step <= read.UpTo; step++ {
			receipt := &pb.Receipt{Step: step, Values: chunks, Digest: make([]byte, len(vector.Digest{})), Members: []*pb.Receipt_Member{{Id: 2}}}
			if step == aborted {
				receipt = &pb.Receipt{Step: step, Aborted: "no reason"}
			}
			h.Learn(receipt)
		}
		testkit.Must(h.Next(now, at))
		if testkit.Must(h.Next(now, at)); len(begun) != want {
			t.Errorf("with results of %d chunks it fetches those of %v, want %d at once", chunks, begun, want)
		}
	}
}

type cramped struct{ unanswered }

func (cramped) NewResult(uint64, vector.Layout) (member.File, error) {
	return nil, errors.New("no room")
}

func TestAReplayMakesRoomOnlyWithResultsThatOthersHaveGotPast(t *testing.T) {
	for name, c := range map[string]struct {
		advice *pb.Advice
		kept   bool
	}{
		"nobody":     {&pb.Advice{}, true},
		"an archive": {&pb.Advice{Archives: []*pb.ArchiveCopy{{Step: 2}}}, false},
	} {
		now, m, layout := time.Unix(1e9, 0), member.New(1, 1, unanswered{}), vector.Layout{Values: 1, ChunkValues: 1}
		h, fingerprint := New(now, m, 1, cramped{}), vector.NewFingerprint(layout)
		var whole vector.Set
		whole.Add(0)
		digest := fingerprint.Digest()
		h.replay.replayed = append(h.replay.replayed, m.AddCopy(2, digest, noFile{}, layout, fingerprint, whole))
		h.Use()
		c.advice.Goal = &pb.Position{Step: 3}
		h.Heed(&pb.Order{Advice: c.advice})
		h.Learn(&pb.Receipt{Step: 3, Values: 1, Digest: make([]byte, len(digest)), Members: []*pb.Receipt_Member{{Id: 2}}})
		if _, err := h.Next(now, &pb.Position{Step: 2}); !errors.Is(err, ErrNoRoom) {
			t.Fatal(err)
		}
		if kept := m.Find(2, digest[:]) != nil; kept != c.kept {
			t.Errorf("of a result that %s else has, it says that it keeps it: %v", name, kept)
		}
	}
}

type cutOff struct{ *register }

func (cutOff) CanReach(uint64) bool { return false }

// The states of a peer that is away are not on offer, and its seat and address may be gone.
func TestAReturnerWaitsForALoneReplicaThatIsAwayAgain(t *testing.T) {
	const me, lone, values = 1, 2, 1000
	for _, restarted := range []bool{false, true} {
		now := time.Unix(1e9, 0)
		h, at := New(now, member.New(me, 1, unanswered{}), 1, cutOff{&register{}}), &pb.Position{Step: 10}
		heed := func(sources ...*pb.Source) {
			h.Heed(&pb.Order{Advice: &pb.Advice{Goal: &pb.Position{Step: 45}, Sketched: true, ResultBytes: values, Sources: sources}})
		}
		h.NoteTrainer(at)
		heed()
		h.LearnFirst(&pb.FirstWeightsRequest{}, &pb.FirstWeightsReply{})
		receipt := &pb.Receipt{Step: 11, Values: values, Digest: make([]byte, len(vector.Digest{})), Members: []*pb.Receipt_Member{{Id: lone}}}
		if h.Learn(receipt); restarted { // it has only the receipt to go by
			receipt.LoneVoter = lone
		} else {
			word := save(New(now, member.New(lone, 1, unanswered{}), 1, unanswered{}), 44, nil).Snapshot
			word.GivenBy, h.stuck, receipt.LoneVoter = lone, true, 3 // the giver has copied that one
			heed(&pb.Source{Snapshot: word, Holders: []*pb.Source_Holder{{Id: lone}}})
			testkit.Must(h.Next(now, at))
			h.abandonFetch()
			h.stuck = false
		}
		save(h, 44, nil).shown.Copied = true
		heed()
		began := now
		for testkit.Must(h.Next(now, at)).Move != Load {
			now = now.Add(100 * time.Millisecond)
		}
		if waited := now.Sub(began); waited < lastTryTakes || waited > lastTryTakes+time.Second {
			t.Errorf("restarted is %v, and it loads that one's word after %v", restarted, waited)
		}
	}
}

func TestALoneReplicasNewStatesDoNotRenewTheWaitForAPeerThatIsNeverReached(t *testing.T) {
	const me, unreached, values = 1, 3, 1000
	began := time.Unix(1e9, 0)
	h, at := New(began, member.New(me, 1, unanswered{}), 1, cutOff{&register{}}), &pb.Position{Step: 10}
	older := &pb.Source{Snapshot: &pb.Snapshot{Step: 5, SizeBytes: 1000, GivenBy: unreached}, Holders: []*pb.Source_Holder{{Id: unreached}}}
	h.NoteTrainer(at)
	h.Heed(&pb.Order{Advice: &pb.Advice{Goal: &pb.Position{Step: 45}, Sketched: true, ResultBytes: values, Sources: []*pb.Source{older}}})
	h.LearnFirst(&pb.FirstWeightsRequest{}, &pb.FirstWeightsReply{})
	h.Learn(&pb.Receipt{Step: 11, Values: values, Digest: make([]byte, len(vector.Digest{})), Members: []*pb.Receipt_Member{{Id: unreached}}})
	save(h, 44, nil).shown.Copied = true
	for now := began; testkit.Must(h.Next(now, at)).Move != Load; now = now.Add(100 * time.Millisecond) {
		if now.Sub(began)%(10*time.Second) == 0 { // as when a newer state is fetched
			h.member.StopFetching(h.replay.next)
		}
		if now.Sub(began) > 3*lastTryTakes {
			t.Fatal("it still waits")
		}
	}
}

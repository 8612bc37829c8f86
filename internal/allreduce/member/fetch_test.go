package member_test

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/vector"
)

type watchedFile struct {
	smallFile
	removed bool
}

func (f *watchedFile) Remove() { f.removed = true }

// An amnesiac was the only member of step 1, and has lost its result. Peer 2 has joined its stage since.
type amnesiac struct {
	*member.Member
	now  time.Time
	file *watchedFile
	// replay gives it the result as a copy.
	replay func() *member.Copy
}

func newAmnesiac() *amnesiac {
	layout := vector.Layout{Values: 20, ChunkValues: fuzzedChunkValues}
	a := &amnesiac{Member: member.New(1, layout.ChunkValues, smallStorage{}), now: time.Unix(1e9, 0)}
	a.file = &watchedFile{smallFile: make(smallFile, layout.Bytes())}
	var all vector.Set
	fingerprint := testkit.Must(vector.Scan(a.file, layout, func(chunk int, _ []byte) error { all.Add(chunk); return nil }))
	digest := fingerprint.Digest()
	a.replay = func() *member.Copy { return a.AddCopy(1, digest, a.file, layout, fingerprint, all) }
	a.moveTo(2)
	a.Decide(&pb.Receipt{Step: 1, Values: 20, Digest: digest[:], Members: []*pb.Receipt_Member{{Id: 1}}})
	return a
}

func (a *amnesiac) moveTo(step uint64) {
	a.Follow(a.now, &pb.Schedule{Serial: step, Step: step, Values: 20, Seats: []*pb.Seat{{Id: 1}, {Id: 2}}})
}

func TestAFetchTakesAReplayedCopy(t *testing.T) {
	for _, copyGoesFirst := range []bool{true, false} {
		a := newAmnesiac()
		a.Fetch(a.now, 1)
		replayed := a.replay()
		if a.Fetch(a.now, 1); a.Outcome(1).Result() == nil {
			t.Fatal("it still fetches what it has replayed")
		}
		partings := []func(){func() { a.moveTo(9); a.moveTo(10); a.moveTo(11) }, func() { a.DropCopy(replayed) }}
		if copyGoesFirst {
			slices.Reverse(partings)
		}
		for i, part := range partings {
			if part(); a.file.removed != (i == 1) {
				t.Errorf("the file must go with the last of its two uses: copy first %v, %d gone, removed %v", copyGoesFirst, i+1, a.file.removed)
			}
		}
	}
}

func TestAStuckFetchAsksTheWholeStage(t *testing.T) {
	a := newAmnesiac()
	for s := range 5 {
		after := time.Duration(s) * time.Second
		if asked, _ := a.Fetch(a.now.Add(after), 1); slices.Equal(asked, []uint64{2}) != (after > member.StuckAfter) {
			t.Errorf("after %v it asks %v", after, asked)
		}
	}
}

func TestAnAttendantIsAskedForItsCopyOfALoneMembersResult(t *testing.T) {
	receipt := &pb.Receipt{Members: []*pb.Receipt_Member{{Id: 2, OnDisk: true}}, Dropped: []*pb.Drop{{Id: 3}, {Id: 4, OnDisk: true}}}
	if asked := member.New(1, fuzzedChunkValues, smallStorage{}).Holders(receipt); !slices.Equal(asked, []uint64{2, 4}) {
		t.Errorf("it asks %v", asked)
	}
}

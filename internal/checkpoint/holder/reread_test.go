package holder

import (
	"errors"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

// A shaky disk has only files of zeros, and cannot always read them.
type shaky struct {
	*register
	fails bool
}

type shakyFile struct {
	disk    *shaky
	removed bool
}

func (d *shaky) NewResult(uint64, vector.Layout) (member.File, error) {
	return &shakyFile{disk: d}, nil
}

func (f *shakyFile) ReadAt(data []byte, _ int64) (int, error) {
	if f.disk.fails || f.removed {
		return 0, errors.New("input/output error")
	}
	clear(data)
	return len(data), nil
}

func (f *shakyFile) WriteAt(data []byte, _ int64) (int, error) { return len(data), nil }

func (f *shakyFile) Remove() { f.removed = true }

// A joiner has the last copy of a result that it has replayed. A tie has it begin anew while its reads fail.
func TestAFailedReadCostsAReplayNoResultAndMakesItCopyNoWord(t *testing.T) {
	const me, giverID = 1, 2
	now, disk, layout := time.Unix(1e9, 0), &shaky{register: &register{}}, vector.Layout{Values: 1, ChunkValues: 1}
	m, giver := member.New(me, 1, unanswered{}), member.New(giverID, 1, unanswered{})
	h, fingerprint := New(now, m, 1, disk), vector.NewFingerprint(layout)
	fingerprint.Add(0, make([]byte, vector.ValueBytes))
	digest := fingerprint.Digest()
	advise := func() {
		h.Heed(&pb.Order{Advice: &pb.Advice{Goal: &pb.Position{Step: 30}, Sketched: true, ResultBytes: vector.ValueBytes}})
	}
	next := func(step uint64) Leg {
		now = now.Add(100 * time.Millisecond)
		at := &pb.Position{Step: step}
		h.NoteTrainer(at)
		advise()
		leg := testkit.Must(h.Next(now, at))
		for _, request := range m.Letters() {
			if request.Frame.Kind == wire.Want {
				giver.Receive(now, me, request.Frame)
			}
		}
		for _, answer := range giver.Letters() {
			m.Receive(now, giverID, answer.Frame)
		}
		for _, again := range m.Rereadings() {
			again.Run()
			again.End()
		}
		return leg
	}
	h.Use()
	advise()
	h.LearnFirst(&pb.FirstWeightsRequest{}, &pb.FirstWeightsReply{})
	receipt := &pb.Receipt{Step: 11, Values: 1, Digest: digest[:], Members: []*pb.Receipt_Member{{Id: giverID}}}
	h.Learn(receipt)
	fetched := testkit.Must(h.copyOf(receipt))
	var whole vector.Set
	whole.Add(0)
	arrived := m.AddCopy(receipt.Step, digest, &shakyFile{disk: disk}, layout, fingerprint, whole)
	arrived.IsReplayed = fetched.IsReplayed
	m.DropCopy(fetched)
	h.replay.results, h.replay.replayed = nil, []*member.Copy{arrived}
	save(h, 29, nil).shown.Copied = true

	disk.fails = true
	next(10).Result.Forget(0) // as after its audit
	for range 100 {
		if leg := next(10); leg.Move != Fetch {
			t.Fatalf("while its disk fails, the leg is %+v", leg)
		}
	}
	if !m.HasSpoilt() {
		t.Error("it would tell the conductor that it has read its whole disk")
	}
	disk.fails = false
	next(10)
	if leg := next(10); leg.Move != Apply {
		t.Errorf("once its disk works, the leg is %+v", leg)
	}
}

package holder

import (
	"fmt"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

// A shelf is a host that counts what is set aside.
type shelf struct {
	unanswered
	aside int
}

func (s *shelf) SetUndoneAside(member.File) { s.aside++ }

func TestASecondSaveOfAStepDeletesNoStateThatIsVouchedFor(t *testing.T) {
	for name, c := range map[string]struct {
		first *pb.Snapshot
		again byte
		want  string
	}{
		"that two replicas had":            {&pb.Snapshot{Agreed: true}, 2, "true 0"},
		"that one had, and saves again":    {&pb.Snapshot{}, 1, "true 0"},
		"that one had, and now has other":  {&pb.Snapshot{}, 2, "false 1"},
		"for which nothing has spoken yet": {&pb.Snapshot{Sketch: sketchOf(1)}, 2, "false 0"},
	} {
		now, host := time.Unix(1e9, 0), &shelf{}
		h := New(now, member.New(1, 1, host), 1, host)
		add := func(s *pb.Snapshot, value byte) {
			fingerprint, chunks := vector.NewFingerprint(h.layout(vector.ValueBytes)), vector.Set{}
			fingerprint.Add(0, []byte{value, 0, 0, 0})
			chunks.Add(0)
			digest := fingerprint.Digest()
			s.Step, s.SizeBytes, s.Digest = 16, vector.ValueBytes, digest[:]
			h.Add(h.Hold(s, noFile{}, fingerprint, chunks))
		}
		add(c.first, 1)
		add(&pb.Snapshot{Sketch: sketchOf(float32(c.again))}, c.again)
		saved := h.Standing(now).Saved
		if got := fmt.Sprint(checkpoint.IsVouched(saved[0]), host.aside); got != c.want || len(saved) != 1 {
			t.Errorf("after a state %s, it has %d; vouched for and set aside: %s, want %s", name, len(saved), got, c.want)
		}
	}
}

// A register is a host that notes what its last file was made for, which is all that a later life knows of it.
type register struct {
	unanswered
	named *pb.Snapshot
}

func (r *register) NewSnapshot(s *pb.Snapshot) (member.File, error) {
	r.named = checkpoint.WithSketch(s, s.Sketch)
	return noFile{}, nil
}

func TestAFetchedStatesFileIsMadeAsACopy(t *testing.T) {
	now, host := time.Unix(1e9, 0), &register{}
	h := New(now, member.New(1, 1, host), 1, host)
	offered := &pb.Snapshot{Step: 16, SizeBytes: vector.ValueBytes, Digest: make([]byte, len(vector.Digest{}))}
	_, err := h.fetchSnapshot(now, &pb.Source{Snapshot: offered, Holders: []*pb.Source_Holder{{Id: 2}}})
	if err != nil || !host.named.GetCopied() {
		t.Errorf("its file is made for %v (%v)", host.named, err)
	}
}

func TestAPeerThatHasJustWokenDeletesNoStateOnAnOrdersWord(t *testing.T) {
	now := time.Unix(1e9, 0)
	h := New(now, member.New(1, 1, unanswered{}), 1, unanswered{})
	order := &pb.Order{Advice: &pb.Advice{Goal: &pb.Position{Step: 5}, Spare: []*pb.Snapshot{save(h, 3, nil).Snapshot}}}
	h.Standing(now)
	for _, c := range []struct {
		after time.Duration
		kept  int
	}{{time.Minute, 1}, {time.Millisecond, 1}, {2 * time.Second, 0}} {
		now = now.Add(c.after)
		h.NoteTime(now)
		if h.Heed(order); len(h.saved) != c.kept {
			t.Errorf("after another %v it has %d states", c.after, len(h.saved))
		}
	}
}

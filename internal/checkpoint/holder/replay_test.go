package holder

import (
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

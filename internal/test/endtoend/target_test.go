package endtoend_test

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/reference"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// No link can meet this target, so every vector is as coarse as it may be.
func hopelessTarget(s *pb.Settings) { s.TargetMs = 1 }

func TestAQuantizedResultFollowsFromItsReceiptAndOutlivesARestart(t *testing.T) {
	s := newSwarm(t, 2, hopelessTarget)
	all := s.add(3)
	s.settle()
	handIns := s.handInAll(1, all)
	receipt, groups := s.wantCommit(handIns)

	codings := reference.Receipt{Step: 1, Values: values, ChunkValues: reference.ChunkValues, ResultBits: int(quantize.Rate(receipt.ResultRate)), HasTarget: true}
	var inputs [][]byte
	for _, m := range receipt.Members {
		member := reference.Member{ID: testkit.Must(strconv.ParseUint(m.ID, 16, 64)), Group: m.Group, Weight: m.Weight}
		for _, r := range m.Coding {
			member.Coding = append(member.Coding, reference.Range{FromTurn: r.FromTurn, Bits: int(quantize.Rate(r.Rate))})
		}
		codings.Members, inputs, groups[m.Group] = append(codings.Members, member), append(inputs, encode(groups[m.Group][0].gradient)), groups[m.Group][1:]
	}
	testkit.Check(t, codings.Validate())
	want := codings.Result(0, values, func(member int) []byte { return inputs[member] }).Plain
	for _, h := range handIns {
		s.wantResult(h.reply, receipt, want)
	}

	for sizeBytes, fits := range map[int]bool{len(want): true, len(want) + 4: false} {
		client := all[0].Client
		client.Output, client.Checks = filepath.Join(t.TempDir(), "output"), true
		testkit.Check(t, os.WriteFile(client.Output, make([]byte, sizeBytes), 0o600))
		reply := testkit.Must(client.Result(s.ctx, 1))
		if s.wantResult(reply, receipt, want); (reply.Result == client.Output) != fits {
			t.Errorf("given a file of %d bytes, the result is in %s", sizeBytes, reply.Result)
		}
	}

	for _, v := range all {
		v.stop()
	}
	s.start(all[0])
	s.volunteers = all[:1]
	testkit.Eventually(t, "the peer back", func() bool {
		status, err := all[0].Status(s.ctx)
		return err == nil && status.Joined
	})
	s.wantToFetch(all[0], receipt, want)
}

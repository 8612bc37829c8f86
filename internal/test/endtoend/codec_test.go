package endtoend_test

import (
	"math"
	"path/filepath"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/reference"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/trainer"
)

// A codedSwarm knows the feedback that each of its peers should have.
type codedSwarm struct {
	*swarm
	codec    reference.Codec
	feedback map[*volunteer][]byte
}

func withEachLossyCodec(t *testing.T, groupMax uint32, test func(codedSwarm)) {
	t.Parallel()
	for number, codec := range map[pb.Codec]reference.Codec{pb.Codec_CODEC_BFLOAT16: reference.BFloat16, pb.Codec_CODEC_INT8: reference.Int8} {
		t.Run(string(codec), func(t *testing.T) {
			test(codedSwarm{newSwarm(t, groupMax, func(s *pb.Settings) { s.Codec = number }), codec, map[*volunteer][]byte{}})
		})
	}
}

// wantAverage is that of a swarm, by the arithmetic of the codec.
func (s codedSwarm) wantAverage(handIns ...*handIn) (*trainer.Receipt, []byte) {
	s.Helper()
	receipt, groups := s.wantCommit(handIns)
	var terms [][]reference.Term
	for _, group := range groups {
		var members []reference.Term
		for _, h := range slices.DeleteFunc(group, func(h *handIn) bool { return h.weight == 0 }) {
			term := reference.Term{Weight: h.weight}
			term.Coded, s.feedback[h.by] = s.codec.Contribute(encode(h.gradient), s.feedback[h.by])
			members = append(members, term)
		}
		if members != nil {
			terms = append(terms, members)
		}
	}
	if last := receipt.Slices[len(receipt.Slices)-1]; receipt.Codec != string(s.codec) || last.To != values {
		s.Errorf("the receipt names %q, and its slices end at %d", receipt.Codec, last.To)
	}
	want := s.codec.Plain(s.codec.Average(terms, receipt.Step, 0), values)
	for _, h := range handIns {
		s.wantResult(h.reply, receipt, want)
	}
	return receipt, want
}

func TestOnlyACountedHandInChangesTheFeedback(t *testing.T) {
	withEachLossyCodec(t, 2, func(s codedSwarm) {
		all := s.add(3)
		odd, others := all[0], all[1:]
		s.settle()
		s.wantAverage(s.handInAll(1, all)...)

		first := s.handIn(odd, 2, gradient(), 1)
		s.handIn(odd, 2, gradient(), 1)
		s.wantAverage(append(s.handInAll(2, others), first)...)
		s.wantAverage(append(s.handInAll(3, others), s.handIn(odd, 3, nil, 0))...)

		poisoned := gradient()
		poisoned[values-1] = float32(math.NaN())
		s.wantRefusal(s.handIn(odd, 4, poisoned, 1), trainer.CodeBadInput, "NaN", "weight 0")
		s.wantAverage(s.handInAll(4, others)...)
		s.wantAverage(s.handInAll(5, all)...)
		testkit.Eventually(s, "no more files than three coded and three decoded", func() bool {
			return len(testkit.Must(filepath.Glob(filepath.Join(odd.config.Dir, "results", "scratch-*")))) <= 6
		})
	})
}

func TestAnEarlyHandInWaitsForTheFeedback(t *testing.T) {
	withEachLossyCodec(t, oneGroup, func(s codedSwarm) {
		all := s.add(2)
		s.settle()
		first, second := s.handIn(all[0], 1, gradient(), 1), make(chan *handIn)
		go func() { second <- s.handIn(all[0], 2, gradient(), 1) }()
		s.wantAverage(first, s.handIn(all[1], 1, gradient(), 2))
		s.wantAverage(<-second, s.handIn(all[1], 2, gradient(), 2))
	})
}

func TestARestartedPeerDecodesWhatItKeptAndHasNoFeedback(t *testing.T) {
	withEachLossyCodec(t, oneGroup, func(s codedSwarm) {
		alone := s.add(1)
		s.settle()
		receipt, average := s.wantAverage(s.handInAll(1, alone)...)
		alone[0].stop()
		s.start(alone[0])
		s.settle()
		s.wantToFetch(alone[0], receipt, average)
		clear(s.feedback)
		s.wantAverage(s.handInAll(2, alone)...)
	})
}

package endtoend_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/trainer"
)

// A handIn is one trainer's call, which goes on in the background.
type handIn struct {
	by       *volunteer
	gradient []float32
	weight   float64

	accepted, answered chan struct{}
	reply              trainer.Reply
	err                error
}

func gradient() []float32 {
	gradient := make([]float32, values)
	for i := range gradient {
		gradient[i] = float32(rand.NormFloat64())
	}
	return gradient
}

func encode(vector []float32) []byte {
	return testkit.Must(binary.Append(nil, binary.LittleEndian, vector))
}

// handIn returns once the peer has accepted the gradient, or has answered.
func (s *swarm) handIn(v *volunteer, step uint64, gradient []float32, weight float64) *handIn {
	h := &handIn{by: v, gradient: gradient, weight: weight, accepted: make(chan struct{}), answered: make(chan struct{})}
	path := ""
	if gradient != nil {
		input := testkit.Must(os.CreateTemp(s.dir, "input-"))
		testkit.Must(input.Write(encode(gradient)))
		testkit.Check(s, input.Close())
		path = input.Name()
	}
	client, accept := v.Client, sync.OnceFunc(func() { close(h.accepted) })
	if client.OnEvent = func(trainer.Reply) { accept() }; client.State == nil {
		client.History = trainer.NoHistory
	}
	if s.stages > 1 && client.Stage == nil { // a made-up gradient suits whichever the peer is in
		client.Stage = new(uint32(testkit.Must(client.Status(s.ctx)).Stage))
	}
	go func() {
		defer close(h.answered)
		defer accept()
		h.reply, h.err = client.Average(s.ctx, step, path, weight)
		if after, _ := os.ReadFile(path); !bytes.Equal(after, encode(gradient)) {
			h.err = errors.New("the peer changed the trainer's input")
		}
	}()
	<-h.accepted
	return h
}

// handInAll gives each of the peers a gradient, and a weight that float32 cannot hold.
func (s *swarm) handInAll(step uint64, volunteers []*volunteer) (handIns []*handIn) {
	for i, v := range volunteers {
		handIns = append(handIns, s.handIn(v, step, gradient(), float64(i)+0.1))
	}
	return handIns
}

// wantAverage checks that the step committed over just these hand-ins, and that each got the right bytes.
func (s *swarm) wantAverage(handIns ...*handIn) (*trainer.Receipt, []byte) {
	s.Helper()
	receipt, groups := s.wantCommit(handIns)
	want := encode(documentedAverage(groups))
	for _, h := range handIns {
		s.wantResult(h.reply, receipt, want)
	}
	return receipt, want
}

// wantCommit returns the hand-ins by group, in the receipt's order.
func (s *swarm) wantCommit(handIns []*handIn) (*trainer.Receipt, [][]*handIn) {
	s.Helper()
	for _, h := range handIns {
		if <-h.answered; h.err != nil {
			s.Fatalf("%s: %v", h.by.config.Name, h.err)
		}
	}
	receipt := handIns[0].reply.Receipt
	if len(receipt.Members) != len(handIns) {
		s.Fatalf("want %d members in %+v", len(handIns), receipt)
	}
	groups := make([][]*handIn, len(s.volunteers))
	for _, member := range receipt.Members {
		i := slices.IndexFunc(handIns, func(h *handIn) bool { return h.by.id == member.ID })
		if i < 0 || handIns[i].weight != member.Weight || handIns[i].reply.HandIn != member.HandIn {
			s.Fatalf("nobody handed in %+v", member)
		}
		groups[member.Group] = append(groups[member.Group], handIns[i])
	}
	return receipt, groups
}

func (s *swarm) wantResult(reply trainer.Reply, receipt *trainer.Receipt, want []byte) {
	s.Helper()
	if got, err := os.ReadFile(reply.Result); err != nil || !bytes.Equal(got, want) || !reply.Holds(got) || reply.Receipt.Digest != receipt.Digest {
		s.Errorf("%s is not the average of step %d (%v)", reply.Result, receipt.Step, err)
	}
}

// wantToFetch checks that a peer gives a step's average when it is only asked for the result.
func (s *swarm) wantToFetch(v *volunteer, receipt *trainer.Receipt, want []byte) {
	s.Helper()
	reply, err := v.Result(s.ctx, receipt.Step)
	testkit.Check(s, err)
	s.wantResult(reply, receipt, want)
}

// wantRefusal checks a call's error: its code, and that it says what is wrong and what to do.
func (s *swarm) wantRefusal(h *handIn, code, wrong, remedy string) {
	s.Helper()
	<-h.answered
	if refusal, ok := errors.AsType[*trainer.Error](h.err); !ok || refusal.Code != code || h.reply.Result != "" {
		s.Errorf("got %#v, want the code %s and no result", h.err, code)
	}
	s.wantAdvice(h.err, wrong, remedy)
}

func (s *swarm) wantAdvice(err error, wrong, remedy string) {
	s.Helper()
	if err == nil || !strings.Contains(err.Error(), wrong) || !strings.Contains(err.Error(), remedy) {
		s.Errorf("got %v, want an error with %q and %q", err, wrong, remedy)
	}
}

// documentedAverage follows the words of docs/local-api.md.
func documentedAverage(groups [][]*handIn) []float32 {
	var means []*handIn
	for _, group := range groups {
		if mean := weightedMean(group); mean.weight > 0 {
			means = append(means, mean)
		}
	}
	if len(means) == 1 {
		return means[0].gradient
	}
	return weightedMean(means).gradient
}

func weightedMean(handIns []*handIn) *handIn {
	mean, sums := &handIn{}, make([]float64, values)
	for _, h := range handIns {
		for i, value := range h.gradient {
			sums[i] += float64(h.weight * float64(value))
		}
		mean.weight += h.weight
	}
	for _, sum := range sums {
		mean.gradient = append(mean.gradient, float32(sum/mean.weight))
	}
	return mean
}

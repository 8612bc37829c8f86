package outside_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/trainer"
)

// weightsFile has one tensor, "w", of so many values.
func weightsFile(t *testing.T, count int) string {
	header := fmt.Sprintf("%-88s", fmt.Sprintf(`{"w":{"dtype":"F32","shape":[%d],"data_offsets":[0,%d]}}`, count, 4*count))
	file := filepath.Join(t.TempDir(), "model.safetensors")
	testkit.Check(t, os.WriteFile(file, append(append(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header...), make([]byte, 4*count)...), 0o600))
	return file
}

var statefulRecipe = &pb.Recipe{Stages: []*pb.Recipe_Stage{{Tensors: []*pb.Tensor{{Name: "w", Shape: []uint64{values}}}, Settings: map[string]string{"lr": "1"}}}}

func madeUp(digest byte) *pb.Snapshot {
	return &pb.Snapshot{Digest: bytes.Repeat([]byte{digest}, 32), SizeBytes: 1}
}

// seat returns a puppet once a plan has placed it. It says that it has these snapshots.
func (s *siege) seat(name string, saved ...*pb.Snapshot) *puppet {
	p := s.play(s.enrol(name), func(report *pb.Report, _ *pb.Schedule) { report.Standing = &pb.Standing{Saved: saved} })
	p.await(s.T, name+" placed", func(order *pb.Order) bool { return order.Advice != nil })
	return p
}

// ask makes a request about first weights that may be refused, and returns what they are then.
func (s *siege) ask(client pb.CoordinatorClient, request *pb.FirstWeightsRequest) *pb.FirstWeights {
	_, _ = client.AgreeOnFirstWeights(s.ctx, request)
	return testkit.Must(client.AgreeOnFirstWeights(s.ctx, &pb.FirstWeightsRequest{})).First
}

func TestFirstWeightsAreNotReplacedOnAKeysWord(t *testing.T) {
	t.Parallel()
	s, honest := newQuietSiege(t), madeUp(1)
	visitor := s.call(s.enrol("visitor").DialCoordinator())
	testkit.Must(visitor.CheckRecipe(s.ctx, statefulRecipe))
	if first := s.ask(visitor, &pb.FirstWeightsRequest{Offer: madeUp(2)}); first != nil {
		t.Fatal("a key without a seat gave the first weights")
	}
	s.ask(s.seat("ada", honest), &pb.FirstWeightsRequest{Offer: honest})
	if s.ask(visitor, &pb.FirstWeightsRequest{Fix: honest}).Fixed {
		t.Error("a key without a seat fixed them")
	}
	mallory := s.seat("mallory")
	for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(100 * time.Millisecond) {
		if first := s.ask(mallory, &pb.FirstWeightsRequest{Lost: honest, Offer: madeUp(2)}); first.Author != "ada" {
			t.Fatal("a seat replaced first weights that their author holds")
		}
	}
}

func TestFirstWeightsAreReplacedSeldom(t *testing.T) {
	t.Parallel()
	s := newQuietSiege(t)
	mallory := s.seat("mallory")
	testkit.Must(mallory.CheckRecipe(s.ctx, statefulRecipe))
	s.ask(mallory, &pb.FirstWeightsRequest{Offer: madeUp(0)})
	began := time.Now()
	for i := range byte(2) {
		testkit.Eventually(t, "weights that nobody holds replaced", func() bool {
			return proto.Equal(s.ask(mallory, &pb.FirstWeightsRequest{Lost: madeUp(i), Offer: madeUp(i + 1)}).Snapshot, madeUp(i+1))
		})
	}
	if took := time.Since(began); took < 4*time.Second {
		t.Errorf("they were replaced twice in %v", took)
	}
}

// Only the leader knows who holds them, and a peer may reach only another.
func TestLostFirstWeightsAreReplacedThroughAnyCoordinator(t *testing.T) {
	t.Parallel()
	s := &siege{swarm: newSwarm(t, testkit.CoordinatorAddress(t), "--coordinators=3")}
	s.pin = testkit.Must(identity.ParseInvite(s.invite)).Pin
	addresses := []string{s.address, testkit.CoordinatorAddress(t)}
	second := s.start((*exec.Cmd).Start, "coordinator", "--dir=second", "--address="+addresses[1], "--join="+s.say("invite", "--dir=run", "--coordinator"))
	s.start((*exec.Cmd).Start, "coordinator", "--dir=third", "--address="+testkit.CoordinatorAddress(t), "--join="+s.say("invite", "--dir=run", "--coordinator"))
	second.awaitLine(t, "msg=serving")
	s.coordinator.awaitLine(t, "msg=serving")
	s.key = s.enrol("ada")
	ada := s.play(s.key, func(report *pb.Report, _ *pb.Schedule) { report.Standing = &pb.Standing{} })
	ada.await(t, "ada placed", func(order *pb.Order) bool { return order.Advice != nil })
	testkit.Must(ada.CheckRecipe(s.ctx, statefulRecipe))
	s.ask(ada, &pb.FirstWeightsRequest{Offer: madeUp(0)})
	for i := range byte(len(addresses)) {
		s.address = addresses[i]
		client := s.call(s.key.DialCoordinator())
		testkit.Eventually(t, "them replaced through "+s.address, func() bool {
			reply, _ := client.AgreeOnFirstWeights(s.ctx, &pb.FirstWeightsRequest{Lost: madeUp(i), Offer: madeUp(i + 1)})
			return proto.Equal(reply.GetFirst().GetSnapshot(), madeUp(i+1)) && reply.First.Author == "ada"
		})
	}
}

func TestRevokingAKeyUndoesItsFirstWeights(t *testing.T) {
	t.Parallel()
	s, file := newQuietSiege(t), weightsFile(t, values)
	ada, mallory := s.join("ada", 1), s.seat("mallory")
	testkit.Must(ada.CheckRecipe(s.ctx, trainer.Recipe{Tensors: []trainer.Tensor{{Name: "w", Shape: []uint64{values}}}, Settings: map[string]string{"lr": "1"}}))
	s.ask(mallory, &pb.FirstWeightsRequest{Offer: madeUp(7)})
	if !s.ask(mallory, &pb.FirstWeightsRequest{Fix: madeUp(7)}).GetFixed() {
		t.Fatal("a seat could not come first")
	}
	s.say("revoke", "--dir=run", "mallory")
	for {
		reply, err := ada.CatchUp(s.ctx)
		if testkit.Check(t, err); reply.Current {
			break
		}
		if ada.State, ada.History = (&trainer.State{}), reply.History; reply.Save {
			testkit.Check(t, ada.Save(s.ctx, file))
		}
	}
	s.admit(ada)
}

// begin has a volunteer make or fetch first weights.
func (s *swarm) begin(v *volunteer, file string) error {
	testkit.Must(v.CheckRecipe(s.ctx, trainer.Recipe{Tensors: []trainer.Tensor{{Name: "w", Shape: []uint64{values}}}, Settings: map[string]string{"lr": "1"}}))
	for {
		reply, err := v.CatchUp(s.ctx)
		if err != nil || reply.Current {
			return err
		}
		if v.State, v.History = (&trainer.State{}), reply.History; reply.Save {
			testkit.Check(s, v.Save(s.ctx, file))
		}
	}
}

// fixFirstWeightsAndLeave has ada hand in to a run that is paused before its first step. It returns other weights than hers.
func (s *swarm) fixFirstWeightsAndLeave() (others string) {
	return s.fixFirstWeightsAndGet(os.Interrupt)
}

func (s *swarm) fixFirstWeightsAndGet(signal os.Signal) (others string) {
	ada, file := s.join("ada", 1), weightsFile(s.T, values)
	s.say("pause", "--dir=run")
	testkit.Check(s, s.begin(ada, file))
	s.handIn(ada)
	if testkit.Check(s, ada.Process.Signal(signal)); signal != os.Kill {
		ada.awaitLine(s.T, "msg=left")
	}
	s.say("resume", "--dir=run")
	data := testkit.Must(os.ReadFile(file))
	data[len(data)-1] = 0x3f
	testkit.Check(s, os.WriteFile(file, data, 0o600))
	return file
}

func TestFirstWeightsOutlastAMakerThatLeavesBeforeTheFirstStep(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, testkit.CoordinatorAddress(t), "--deadline=2s")
	s.startArchive("0")
	s.awaitStatus("rchive")
	others := s.fixFirstWeightsAndLeave()
	testkit.Check(t, s.begin(s.join("ben", 2), others))
}

func TestARunBeginsThoughTheMakerOfItsFirstWeightsIsGone(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, testkit.CoordinatorAddress(t), "--deadline=2s")
	others := s.fixFirstWeightsAndLeave()
	if err := s.begin(s.join("ben", 2), others); err != nil {
		t.Error(err)
	}
}

func TestRevokingTheMakerOfLostFirstWeightsFreesAPeerThatHasGivenUp(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, testkit.CoordinatorAddress(t), "--deadline=2s")
	others := s.fixFirstWeightsAndGet(os.Kill)
	ben := s.join("ben", 2)
	if err := s.begin(ben, others); err == nil || !strings.Contains(err.Error(), "must revoke") {
		t.Fatal("it is told: ", err)
	}
	s.say("revoke", "--dir=run", "ada")
	testkit.Check(t, s.begin(ben, others))
	s.admit(ben)
}

func TestRevokingAKeyUndoesItsRecipe(t *testing.T) {
	t.Parallel()
	s := newQuietSiege(t, "--values=0")
	s.key = s.enrol("mallory")
	testkit.Must(s.call(s.key.DialCoordinator()).CheckRecipe(s.ctx, &pb.Recipe{Stages: []*pb.Recipe_Stage{{
		Tensors: []*pb.Tensor{{Name: "other", Shape: []uint64{3 * values}}},
	}}}))
	ada, ben := s.join("ada", 1), s.join("ben", 2)
	honest := trainer.Recipe{Tensors: []trainer.Tensor{{Name: "w", Shape: []uint64{values}}}}
	if _, err := ada.CheckRecipe(s.ctx, honest); !strings.Contains(fmt.Sprint(err), "mallory") {
		t.Fatalf("an honest trainer got %v", err)
	}
	s.say("revoke", "--dir=run", "mallory")
	s.awaitRevoked(s.key)
	for _, v := range []*volunteer{ada, ben} {
		_, err := v.CheckRecipe(s.ctx, honest)
		testkit.Check(t, err)
	}
	s.admit(ada, ben)
	s.wantCommit(ada, ben)

	// From the first commit on, it stands whoever is revoked.
	s.say("revoke", "--dir=run", "ada")
	s.say("revoke", "--dir=run", "ben")
	<-ben.exited
	_, err := s.call(s.enrol("cyd").DialCoordinator()).CheckRecipe(s.ctx, statefulRecipe)
	s.wantCode(err, codes.FailedPrecondition)
}

func TestAReaderOfWeightsWithoutASeatHoldsNobodyUpAndEndsWhenRevoked(t *testing.T) {
	t.Parallel()
	const count = 2 << 20 // more than is ever in flight
	s := newQuietSiege(t, "--values=0", "--weights="+weightsFile(t, count))
	s.key = s.enrol("mallory")
	mallory := s.call(s.key.DialCoordinator())
	testkit.Must(mallory.CheckRecipe(s.ctx, &pb.Recipe{Stages: []*pb.Recipe_Stage{{Tensors: []*pb.Tensor{{Name: "w", Shape: []uint64{count}}}}}}))
	ada := s.seat("ada")
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	slow := testkit.Must(mallory.ReadWeights(ctx, &pb.WeightsRequest{}))
	testkit.Must(slow.Recv())
	if _, err := testkit.Must(ada.ReadWeights(ctx, &pb.WeightsRequest{})).Recv(); err != nil {
		t.Errorf("a seat got %v", err)
	}
	s.say("revoke", "--dir=run", "mallory")
	s.awaitRevoked(s.key)
	var err error
	for err == nil {
		_, err = slow.Recv()
	}
	if errors.Is(err, io.EOF) {
		t.Error("the revoked key read on to the end")
	}
}

// awaitRevoked waits until the coordinator has heard from its ledger.
func (s *siege) awaitRevoked(key *identity.Credentials) {
	client := s.call(key.DialCoordinator())
	testkit.Eventually(s, "the key refused", func() bool {
		_, err := client.Deal(s.ctx, &pb.DealRequest{})
		return status.Code(err) == codes.PermissionDenied
	})
}

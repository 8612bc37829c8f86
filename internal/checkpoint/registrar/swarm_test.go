package registrar_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/registrar"
	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	beat        = 100 * time.Millisecond
	stepTakes   = 500 * time.Millisecond
	resultBytes = 100
)

// A swarm is a registrar among peers that do at once what they are advised to, and a ledger.
type swarm struct {
	testing.TB
	*registrar.Registrar
	config   registrar.Config
	now      time.Time
	peers    []*peer
	receipts map[[2]uint64]*pb.Receipt
	controls *pb.Controls
	view     registrar.View   // what each has beside the peers
	written  []*pb.Checkpoint // even those that were withdrawn, as somebody may have read them first

	stateBytes, resultBytes uint64
	beat                    time.Duration
	forgotten               int
	withdrawn               []*pb.Checkpoint
	ledgerIsDown            bool
}

type peer struct {
	registrar.Peer
	// Its files are unlike a sound one's if it is wrong, and have the same bytes as another's only if both are exact.
	wrong, exact bool
	dead, idle   bool
	// It gives no verdict if it is mute, and does not even save if it is lazy.
	mute, lazy bool
	// lie changes each of its saves.
	lie          func(*pb.Save)
	replays      []uint64
	writtenBytes uint64
}

// newSwarm is a pipeline with so many members in each stage. Their IDs count from 1.
func newSwarm(t testing.TB, members ...int) *swarm {
	s := &swarm{TB: t, now: time.Unix(1e9, 0), receipts: map[[2]uint64]*pb.Receipt{}, stateBytes: 300, resultBytes: resultBytes, beat: beat}
	s.config = registrar.Config{Last: make([]*pb.Receipt, len(members)), Pipelined: len(members) > 1, Seed: 1}
	for stage, count := range members {
		for range count {
			s.join(stage)
		}
	}
	s.takeOver()
	return s
}

func (s *swarm) join(stage int) *peer {
	id := uint64(len(s.peers) + 1)
	p := &peer{Peer: registrar.Peer{
		Standing: &pb.Standing{Computes: true, Trainer: &pb.Position{Stage: uint32(stage), Step: s.step()}},
		Holder:   &pb.Source_Holder{Id: id, Address: "open:7400"}, Name: fmt.Sprint("peer-", id), Stage: stage, Up: 1e7, Down: 1e7,
	}}
	s.peers = append(s.peers, p)
	return p
}

func (s *swarm) archive(computes bool) *peer {
	p := s.join(0)
	p.Archive, p.Computes, p.idle = true, computes, true
	return p
}

func (s *swarm) takeOver() {
	config := s.config
	config.Last, config.Checkpoints, s.config.Seed = slices.Clone(config.Last), s.standing(), config.Seed+1
	s.Registrar = registrar.New(s.now, config)
}

func (s *swarm) step() uint64 { return s.config.Last[0].GetStep() }

func sketchOf(value float32) *pb.Sketch {
	return &pb.Sketch{Parts: []*pb.Sketch_Part{{Name: "weights", Tolerance: 1e-3, Values: []float32{value}}}}
}

func (s *swarm) decide(change func(*pb.Receipt)) {
	step := s.step() + 1
	for stage, last := range s.config.Last {
		r := &pb.Receipt{
			Stage: uint32(stage), Step: step, History: step, Sketch: sketchOf(1), Rollbacks: last.GetRollbacks(), AbortsBefore: last.Aborts(),
			InheritedStep: new(last.LastInherited()),
		}
		for _, p := range s.peers {
			if p.Stage == stage && !p.dead && !p.idle && p.Computes {
				r.Members = append(r.Members, &pb.Receipt_Member{Id: p.Holder.Id, Name: p.Name, Weight: 1})
			}
		}
		change(r)
		s.config.Last[stage], s.receipts[[2]uint64{uint64(stage), step}] = r, r
	}
	s.Decided(s.now, s.config.Last...)
	for _, p := range s.peers {
		if advice := s.advice(p); p.Computes && !p.dead {
			if p.Trainer.Step = step; s.config.Last[0].ChangesState() && (advice.Appointment.Step == step && !advice.Appointment.Spared || advice.SavesEachStep && !advice.Large) {
				s.save(p, step)
			}
		}
	}
}

// train commits so many steps.
func (s *swarm) train(steps int) {
	for range steps {
		s.pass(stepTakes)
		s.decide(func(*pb.Receipt) {})
	}
}

func (s *swarm) advice(p *peer) *pb.Advice { return s.Advise(p.Holder.Id, p.Standing, p.Stage) }

func (p *peer) saveOf(step uint64) *pb.Snapshot {
	if i := slices.IndexFunc(p.Saves, func(save *pb.Save) bool { return save.Snapshot.Step == step }); i >= 0 {
		return p.Saves[i].Snapshot
	}
	return nil
}

func (s *swarm) save(p *peer, step uint64) {
	if p.lazy || p.saveOf(step) != nil {
		return
	}
	digest := fmt.Sprint("sound ", p.Holder.Id)
	if p.wrong {
		digest = "wrong"
	} else if p.exact {
		digest = "sound"
	}
	save := &pb.Save{Snapshot: &pb.Snapshot{Stage: uint32(p.Stage), Step: step, History: step, Digest: []byte(digest), SizeBytes: s.stateBytes}, Sketch: sketchOf(1)}
	if p.lie != nil {
		p.lie(save)
	}
	p.writtenBytes += s.stateBytes
	appointed := s.advice(p).Appointment.Step
	p.Saves = append(slices.DeleteFunc(p.Saves, func(old *pb.Save) bool { return old.Snapshot.Step != appointed }), save)
}

func (p *peer) hold(file *pb.Snapshot) {
	if file != nil && !p.Full && !slices.ContainsFunc(p.Saved, func(saved *pb.Snapshot) bool { return checkpoint.Same(saved, file) }) {
		if !checkpoint.Same(file, p.saveOf(file.Step)) {
			p.writtenBytes += file.SizeBytes
		}
		p.Saved = append(p.Saved[max(0, len(p.Saved)-4):], file)
	}
}

func (s *swarm) obey(p *peer) {
	if p.Stage < 0 {
		return
	}
	advice := s.advice(p)
	a := advice.Appointment
	if id := advice.DisagreedIn; id != 0 && !slices.Contains(p.replays, id) && p.Computes {
		p.replays, p.Saves = append(p.replays, id), nil
	}
	if p.Computes && (a.Step == p.Trainer.Step && !a.Spared || (a.Needed && !p.CannotReplay)) {
		s.save(p, a.Step)
	}
	switch own := p.saveOf(a.Step); {
	case a.Check.GetSnapshot().GetSizeBytes() > max(1<<30, s.stateBytes):
		s.Fatalf("%s is to fetch %v", p.Name, a.Check)
	case own == nil || p.mute:
	case a.Twice && p.Computes && !p.CannotReplay:
		p.Verdict = &pb.Verdict{Attempt: a.Attempt, Compared: own, Agrees: !p.wrong}
	case a.Check.GetSnapshot().GetSizeBytes() == s.stateBytes: // no bytes pass for a file of another size
		p.Verdict = &pb.Verdict{Attempt: a.Attempt, Compared: a.Check.Snapshot, Agrees: p.wrong == (string(a.Check.Snapshot.Digest) == "wrong")}
		p.hold(a.Check.Snapshot)
	}
	for _, named := range advice.Checkpoints {
		if file := named.Source.Snapshot; checkpoint.Same(file, p.saveOf(file.Step)) {
			p.hold(file)
		}
	}
	if !p.mute {
		p.hold(advice.Take.GetSnapshot())
	}
}

func (s *swarm) pass(span time.Duration) {
	for end := s.now.Add(span); s.now.Before(end); s.now = s.now.Add(s.beat) {
		view := s.view
		view.Controls, view.ResultBytes = s.controls, slices.Repeat([]uint64{s.resultBytes}, len(s.config.Last))
		for _, p := range s.peers {
			if !p.dead {
				s.obey(p)
				view.Peers = append(view.Peers, &p.Peer)
			}
		}
		s.Tick(s.now, view)
		for _, at := range s.Unread() {
			s.Learn(s.receipts[[2]uint64{uint64(at.Stage), at.Step}])
		}
		if s.ledgerIsDown {
			continue
		}
		records, forgotten := s.Drain()
		s.forgotten += len(forgotten)
		s.withdrawn = append(s.withdrawn, slices.DeleteFunc(slices.Clone(forgotten), (*pb.Checkpoint).GetSettled)...)
		for _, record := range records {
			s.check(record)
			s.written = append(s.written, record)
			s.Named(s.now, record)
		}
	}
}

func (s *swarm) check(record *pb.Checkpoint) {
	s.Helper()
	if slices.ContainsFunc(s.written, func(old *pb.Checkpoint) bool { return old.Step == record.Step && old.Settled }) {
		s.Fatalf("a settled checkpoint gives way to %v", record)
	}
	for _, file := range record.Files {
		if string(file.Digest) == "wrong" && record.Settled {
			s.Fatalf("a wrong state is settled: %v", record)
		}
	}
}

// expect takes each record in a few words, such as "16 TWO_KEYS", with a question mark if it is not settled.
func (s *swarm) expect(want ...string) {
	s.Helper()
	var got []string
	for _, record := range s.written {
		got = append(got, fmt.Sprint(record.Step, " ", registrar.Weakest(record).String()[len("BASIS_"):], map[bool]string{false: "?"}[record.Settled]))
	}
	if !slices.Equal(got, want) {
		s.Fatalf("the ledger has %q, want %q", got, want)
	}
}

func (s *swarm) standing() []*pb.Checkpoint {
	return slices.DeleteFunc(slices.Clone(s.written), func(record *pb.Checkpoint) bool { return slices.Contains(s.withdrawn, record) })
}

func (s *swarm) newest() *pb.Checkpoint { return s.written[len(s.written)-1] }

func (s *swarm) holders(record *pb.Checkpoint) (count int) {
	file := record.Files[0]
	for _, p := range s.peers {
		if !p.dead && registrar.Holds(p.Standing, &pb.Snapshot{Step: record.Step, History: file.History, Digest: file.Digest, SizeBytes: file.SizeBytes}) {
			count++
		}
	}
	return count
}

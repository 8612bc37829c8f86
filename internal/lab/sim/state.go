package sim

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/holder"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// A model is a trainer's weights: a hash of its stage and of all the averages that it has applied.
type model struct {
	at      *pb.Position // nil until it has any
	weights uint64       // the lowest byte is 0, and holds rounded in a dump
	rounded uint8        // the steps that were rounded differently
	astray  bool         // a step was skipped
	alone   bool         // with nobody else in the stage
	start   uint64       // names the first weights, at step 0
}

// after takes a step's average, or nil if it was aborted.
func (m model) after(step uint64, average []byte) model {
	next := m
	next.at = &pb.Position{Stage: m.at.Stage, Step: step}
	if average != nil {
		next.weights = xxhash.Sum64(append(binary.LittleEndian.AppendUint64(nil, m.weights), average...)) << 8
	}
	return next
}

// dump is the model as a trainer saves it.
func (m model) dump(sizeBytes int) (data []byte) {
	for i := m.weights | uint64(m.rounded); len(data) < sizeBytes; i++ {
		data = binary.LittleEndian.AppendUint64(data, i)
	}
	return data[:sizeBytes]
}

// catchUp follows the holder's legs, as package peer does, and reports whether the trainer may compute the open step.
func (t *trainer) catchUp() bool {
	p, w := t.peer, t.peer.w
	if !w.hasState() {
		return true
	}
	if !p.restored || w.now < p.habits.refusedUntil {
		return false
	}
	p.member.MeetTrainer()
	p.holder.NoteTrainer(t.model.at)
	p.holder.NoteStart(t.model.start)
	leg, _ := p.holder.Next(p.clock(), t.model.at) // after an error it asks again
	p.settle()
	var data []byte
	var damaged []int
	if leg.Move == holder.Load {
		data, damaged = leg.Result.File.(*file).data, leg.Result.Reading().Audit()
	} else if leg.Result != nil {
		data, damaged = w.readBack(leg.Receipt, leg.Result)
	}
	if !passes(leg.Result, damaged) {
		return false
	}
	switch leg.Move {
	case holder.Wait, holder.Fetch, holder.Train:
		if leg.Save && w.now >= p.unsyncedUntil && !w.befalls(w.saveless) {
			p.save(t.model)
		}
		return leg.Move == holder.Train
	case holder.Read:
		t.readSteps(leg.At, leg.UpTo)
		return false
	case holder.Ask:
		if w.story == Beginning {
			t.askAboutFirst(leg.Request, func() {})
			return false
		}
		p.holder.LearnFirst(leg.Request, &pb.FirstWeightsReply{Unrecorded: true})
		return t.catchUp()
	case holder.Seal:
		p.seal(leg.Snapshot)
	case holder.Initialise:
		if t.initialise(leg); t.busy {
			return false
		}
	case holder.Load:
		was := t.model
		t.model = model{at: &pb.Position{Stage: leg.Snapshot.Stage, Step: leg.Snapshot.Step}, weights: binary.LittleEndian.Uint64(data) &^ 0xff, rounded: data[0]}
		if t.model.rounded < was.rounded && t.model.at.Step <= was.at.Step {
			w.tally.Reloads++
		}
		t.model.start = holder.StartOf(leg.Snapshot.Snapshot)
		w.judge.loaded(p, was, leg.Result.File.(*file))
		w.judge.gaveUp(p)
		p.holder.Loaded(leg.Snapshot)
	case holder.Apply:
		w.tally.Replays++
		t.apply(leg.Receipt, data, leg.Save)
	}
	t.think(w.upTo(20*time.Millisecond), p.ring)
	return false
}

// passes has any damaged chunks fetched again.
func passes(result *member.Result, damaged []int) bool {
	for _, chunk := range damaged {
		result.Forget(chunk)
	}
	return len(damaged) == 0
}

// readSteps asks a coordinator for the receipts of steps that the trainer must replay.
func (t *trainer) readSteps(from *pb.Position, upTo uint64) {
	p := t.peer
	var receipts []*pb.Receipt
	for step := from.Step; step <= upTo; step++ {
		if receipt := p.w.ledger.receipt(int(from.Stage), step); receipt != nil {
			receipts = append(receipts, receipt)
		}
	}
	if len(receipts) > 0 && p.reachesLedger() {
		t.think(p.held()+2*p.delay, func() { p.holder.Learn(receipts...) })
	}
}

func (p *peer) seal(whole *holder.Snapshot) {
	if whole.File.(*file).keep() {
		p.holder.Add(whole)
	} else {
		p.member.DropCopy(whole.Copy)
	}
}

// apply is the optimizer's step. The average is nil if the step was aborted.
func (t *trainer) apply(receipt *pb.Receipt, average []byte, save bool) {
	p, w := t.peer, t.peer.w
	p.holder.NoteOutcome(receipt.Step)
	t.stepModel(receipt.Step, average)
	save = save || (average != nil && checkpoint.WantsSave(receipt, p.id))
	if saved := t.model; save && !w.befalls(w.saveless) {
		p.soon(w.upTo(300*time.Millisecond), func() { p.save(saved) })
	}
}

func (p *peer) save(m model) {
	if hangs := p.unsyncedUntil - p.w.now; hangs > 0 {
		p.soon(hangs, func() { p.save(m) })
	} else if saved := p.write(m); saved != nil {
		p.holder.AddSaved(saved)
		p.w.judge.saved(p, m)
		p.ring()
	}
}

// write puts a state on disk, or returns nil.
func (p *peer) write(m model) *holder.Snapshot {
	f := &file{machine: p.machine, step: m.at.Step, data: p.dump(m), madeAt: p.w.now}
	fingerprint, chunks := f.inspect()
	digest := fingerprint.Digest()
	f.snapshot = &pb.Snapshot{Stage: m.at.Stage, Step: m.at.Step, SizeBytes: uint64(len(f.data)), Digest: digest[:]}
	if m.at.Step > 0 {
		f.snapshot.Sketch = m.sketch()
	}
	if !f.keep() {
		return nil
	}
	p.w.say(p.name, "saves the state of stage %d after step %d", m.at.Stage, m.at.Step)
	p.files = append(p.files, f)
	return p.holder.Hold(f.snapshot, f, fingerprint, chunks)
}

// inspect reads a snapshot as package checkpointstore does: until it is sealed, checksums say which chunks reached the disk.
func (f *file) inspect() (fingerprint vector.Fingerprint, chunks vector.Set) {
	layout := vector.LayoutOfBytes(int64(len(f.data)), f.machine.w.chunkValues, quantize.Bits(f.archived.GetResultBits()))
	fingerprint = vector.NewFingerprint(layout)
	for chunk := range layout.Chunks() {
		data := f.data[layout.Offset(chunk):layout.Offset(chunk+1)]
		checksum, written := f.checksums[layout.Offset(chunk)]
		if fingerprint.Add(chunk, data); f.checksums == nil || (written && checksum == vector.Checksum(data)) {
			chunks.Add(chunk)
		}
	}
	return fingerprint, chunks
}

// restoreSnapshot offers the holder a file of an earlier life.
func (p *peer) restoreSnapshot(f *file) {
	fingerprint, chunks := f.inspect()
	digest := fingerprint.Digest()
	if s := p.holder.Hold(f.snapshot, f, fingerprint, chunks); bytes.Equal(digest[:], f.snapshot.Digest) && (f.keep() || f.checksums == nil) {
		p.holder.Add(s)
	} else {
		p.holder.Resume(s)
	}
}

// NewSnapshot, NewResult, Vouch and CanReach make a peer its holder's host.
func (p *peer) NewSnapshot(s *pb.Snapshot) (member.File, error) {
	made, err := p.newFile(s.Step, int64(s.SizeBytes))
	if f, ok := made.(*file); ok {
		p.w.say(p.name, "fetches the state of stage %d after step %d", s.Stage, s.Step)
		f.snapshot, f.checksums, f.fetched = s, map[int64]uint32{}, true
		p.w.judge.fetches(f)
		p.ring()
	}
	return made, err
}

func (p *peer) NewResult(step uint64, layout vector.Layout) (member.File, error) {
	return p.NewFile(step, layout)
}

func (p *peer) Vouch(snapshot member.File, as *pb.Snapshot) {
	f := snapshot.(*file)
	if f.snapshot = proto.CloneOf(f.snapshot); checkpoint.IsVouched(as) {
		f.snapshot = checkpoint.Vouched(f.snapshot, as.Agreed)
	}
	f.snapshot.Traced, f.snapshot.WordStep, f.snapshot.VoidedBy = as.Traced, as.WordStep, as.VoidedBy
	if f.snapshot.Twice, f.snapshot.Disowned = as.Twice, as.Disowned; f.archived != nil {
		f.archived = f.snapshot
	}
}

func (p *peer) SetUndoneAside(snapshot member.File) { p.w.judge.setUndoneAside(snapshot.(*file)) }

func (p *peer) CanReach(id uint64) bool { return p.w.byID[id].open || p.isConnected(p.w.running(id)) }

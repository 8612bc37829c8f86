package replica_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint/replica"
	"github.com/commonweal/swarmweave/internal/checkpoint/shelf"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

const (
	me, giver               = 1, 2
	chunkValues             = 64
	stateBytes, resultBytes = 4096, 512
	beat                    = 50 * time.Millisecond
)

type file struct {
	data []byte
	disk *disk
}

func (f *file) ReadAt(b []byte, at int64) (int, error) { return bytes.NewReader(f.data).ReadAt(b, at) }

func (f *file) WriteAt(b []byte, at int64) (int, error) {
	if f.disk.takesNoChunks {
		return 0, errors.New("no space")
	}
	return copy(f.data[at:], b), nil
}

func (f *file) Remove() {}

// A disk is a shelf with its member, and their host.
type disk struct {
	resultsAside int
	member.Storage
	*shelf.Shelf
	member                *member.Member
	isFull, takesNoChunks bool
	aside                 []uint64
	kept                  []uint64
}

type noParts struct{ member.PartStore }

func (noParts) Close() {}

func newDisk(id uint64) *disk {
	d := &disk{}
	d.member = member.New(id, chunkValues, d)
	d.Shelf = shelf.New(d.member, chunkValues, d)
	return d
}

func (d *disk) NewState(s *pb.Snapshot) (member.File, error) {
	if d.isFull {
		return nil, errors.New("no space")
	}
	return &file{data: make([]byte, s.SizeBytes), disk: d}, nil
}

func (d *disk) NewResult(s *pb.Snapshot, _ *pb.Receipt) (member.File, error) { return d.NewState(s) }
func (*disk) NewPartStore() member.PartStore                                 { return noParts{} }
func (*disk) CanReach(uint64) bool                                           { return true }
func (d *disk) Keeps(i *shelf.Item) bool                                     { return !i.IsResult() && slices.Contains(d.kept, i.Step) }

func (d *disk) SetUndoneAside(i *shelf.Item) {
	if i.IsResult() {
		d.resultsAside++
	} else {
		d.aside = append(d.aside, i.Step)
	}
}

// filled returns all that a shelf needs to know of a whole file that repeats a number.
func filled(step, number uint64, sizeBytes int) (*pb.Snapshot, member.File, vector.Fingerprint, vector.Set) {
	f, layout := &file{data: bytes.Repeat(binary.LittleEndian.AppendUint64(nil, number), sizeBytes/8)}, vector.LayoutOfBytes(int64(sizeBytes), chunkValues, 0, quantize.Span{})
	fingerprint := testkit.Must(vector.Scan(f, layout, func(int, []byte) error { return nil }))
	digest, all := fingerprint.Digest(), vector.Set{}
	all.AddRange(0, layout.Chunks())
	return &pb.Snapshot{Step: step, Digest: digest[:], SizeBytes: uint64(sizeBytes)}, f, fingerprint, all
}

func numberIn(f member.File) uint64 { return binary.LittleEndian.Uint64(f.(*file).data) }

// trueWeights are the sum of all results so far, each of which is a million times its step.
func trueWeights(step uint64) uint64 { return 1e6 * step * (step + 1) / 2 }

func sketchOf(weights uint64) *pb.Sketch {
	return &pb.Sketch{Parts: []*pb.Sketch_Part{{Name: "weights", Tolerance: 0.01, Values: []float32{float32(weights)}}}}
}

// A rig is one replica with its trainer, a giver that has every result and checkpoint, and a conductor that the test plays.
type rig struct {
	*testing.T
	*replica.Replica
	now         time.Time
	disk, giver *disk
	advice      *pb.Advice
	ledger      map[uint64]*pb.Receipt
	first       *pb.FirstWeightsReply
	// loses may drop any frame that this peer sends.
	loses   func(to uint64, f wire.Frame) bool
	asked   []uint64
	reads   int
	footing *pb.Footing
	mandate replica.Mandate

	failsSyncs bool
	compared   *replica.Comparison // the last

	at      *pb.Position
	weights uint64
	last    bool
	// A trainer that rests also makes the saves that may wait.
	rests, skipsSaves bool
	// slip is added to the weights at the next step that the trainer applies.
	slip uint64
	did  []string
}

func newRig(t *testing.T, isArchive bool) *rig {
	r := &rig{
		T: t, now: time.Unix(1e9, 0), disk: newDisk(me), giver: newDisk(giver), ledger: map[uint64]*pb.Receipt{},
		first: &pb.FirstWeightsReply{Unrecorded: true}, loses: func(uint64, wire.Frame) bool { return false },
		advice: &pb.Advice{Goal: &pb.Position{}, ResultBytes: resultBytes, Floors: []uint64{0}}, mandate: replica.Mandate{HasScript: true},
	}
	r.Replica = replica.New(r.now, r.disk.member, r.disk.Shelf, isArchive)
	if r.Use(); isArchive {
		r.advice.Custodians = []*pb.Source_Holder{{Id: giver}}
		r.restartArchive()
	}
	r.advise()
	return r
}

// restartArchive leaves only what is on the disk.
func (r *rig) restartArchive() {
	r.Replica, r.at = replica.New(r.now, r.disk.member, r.disk.Shelf, true), nil
	r.Instruct(r.mandate)
	r.Stand(r.footing, func(next *pb.Footing) error { r.footing = next; return nil })
}

func (r *rig) advise() {
	schedule := &pb.Schedule{Serial: r.advice.Goal.Step + 1, Step: r.advice.Goal.Step + 1, Values: resultBytes / 4, Seats: []*pb.Seat{{Id: me}, {Id: giver}, {Id: 3}}}
	r.Heed(&pb.Order{Advice: r.advice, Schedule: schedule})
	r.disk.member.Follow(r.now, schedule)
	r.tick()
}

// commit decides the steps up to one.
func (r *rig) commit(upTo uint64) {
	for step := r.advice.Goal.Step + 1; step <= upTo; step++ {
		result := r.giver.AddResult(filled(step, 1e6*step, resultBytes))
		r.ledger[step] = &pb.Receipt{Step: step, Values: resultBytes / 4, Digest: result.Digest, Members: []*pb.Receipt_Member{{Id: giver}}, InheritedStep: new(uint64(0))}
	}
	r.advice.Goal.Step = upTo
	r.advise()
}

// train has the trainer follow each step up to one as it is decided.
func (r *rig) train(upTo uint64) {
	for r.catchUp(); r.advice.Goal.Step < upTo; r.catchUp() {
		r.commit(r.advice.Goal.Step + 1)
	}
	r.did = nil
}

func (r *rig) offer(step, weights uint64) *pb.Source {
	item := r.giver.Hold(filled(step, weights, stateBytes))
	r.giver.Add(item, nil)
	return &pb.Source{Snapshot: item.Snapshot, Holders: []*pb.Source_Holder{{Id: giver}}}
}

// name writes a settled checkpoint that others have computed.
func (r *rig) name(step uint64) *pb.Named { return r.nameAs(step, trueWeights(step)) }

func (r *rig) nameAs(step, weights uint64) *pb.Named {
	named, a := &pb.Named{Source: r.offer(step, weights), Sketch: sketchOf(weights), Settled: true}, r.advice
	if a.Checkpoints, a.Appointment = append(a.Checkpoints[max(0, len(a.Checkpoints)-1):], named), nil; len(a.Checkpoints) == 2 {
		a.SafeStep = a.Checkpoints[0].Source.Snapshot.Step
		a.Floors[0] = a.SafeStep
	}
	a.ReplacedBelow = []uint64{step + 1}
	r.disk.Heed(a)
	return named
}

func (r *rig) lose(step uint64) {
	r.loses = func(_ uint64, f wire.Frame) bool { return f.Step == step }
}

func (r *rig) tick() {
	r.now = r.now.Add(beat)
	chores := r.Tick(r.now)
	if read := chores.Read; read != nil {
		var found []*pb.Receipt
		for step := read.From; step <= read.UpTo && r.ledger[step] != nil; step++ {
			found = append(found, r.ledger[step])
		}
		r.reads++
		r.disk.Learn(r.now, read, len(found) == 0, found...)
	}
	for _, item := range chores.Seal {
		r.disk.Sealed(r.now, item, !r.failsSyncs)
	}
	if c := chores.Compare; c != nil {
		r.compared = c
		own, theirs := numberIn(c.Own.File), numberIn(c.Theirs.File)
		r.Compared(c, max(own, theirs)-min(own, theirs) < 10, "weights")
	}
	for _, letter := range r.disk.member.Letters() {
		if r.asked = append(r.asked, letter.To); letter.To == giver && !r.loses(letter.To, letter.Frame) {
			exchange(r.now, r.disk.member, r.giver.member, letter.Frame)
		}
	}
}

func exchange(now time.Time, fetcher, holder *member.Member, want wire.Frame) {
	holder.Receive(now, fetcher.ID(), want)
	for _, answer := range holder.Letters() {
		fetcher.Receive(now, holder.ID(), answer.Frame)
	}
	for f, ok := holder.NextKept(fetcher.ID(), nil); ok; f, ok = holder.NextKept(fetcher.ID(), nil) {
		fetcher.Receive(now, holder.ID(), f)
	}
}

func (r *rig) wait(d time.Duration) {
	for until := r.now.Add(d); r.now.Before(until); {
		r.tick()
	}
}

func (r *rig) trainer() replica.Trainer {
	t := replica.Trainer{At: r.at, Last: r.last}
	if r.at != nil {
		t.Sketch = sketchOf(r.weights)
	}
	return t
}

func (r *rig) note(format string, args ...any) { r.did = append(r.did, fmt.Sprintf(format, args...)) }

func (r *rig) save() {
	r.note("save %d", r.at.Step)
	r.AddSaved(r.Saving(r.at.Step), r.disk.Hold(filled(r.at.Step, r.weights, stateBytes)), r.Marked(r.at.Step, sketchOf(r.weights)))
}

// step does one leg, and reports whether the trainer is current.
func (r *rig) step() (bool, error) {
	leg, err := r.Next(r.now, r.trainer())
	for _, result := range leg.Then {
		for _, chunk := range result.Reading().Audit() {
			result.Forget(chunk)
			leg.Move = replica.Wait
		}
	}
	switch leg.Move {
	case replica.Ask:
		r.LearnFirst(leg.Request, r.first)
	case replica.Initialise, replica.Load:
		r.Loaded(leg)
		if r.at, r.weights = (&pb.Position{}), 0; leg.File != nil {
			r.at.Step, r.weights = leg.File.Step, numberIn(leg.File.File)
		}
		r.note("%s %d", map[bool]string{false: "load", true: "again"}[leg.Again], r.at.Step)
	case replica.Apply:
		if r.at = (&pb.Position{Step: leg.Receipt.Step}); leg.Result != nil {
			r.weights, r.slip = r.weights+numberIn(leg.Result.File)+r.slip, 0
		}
		if save, mayWait := r.Told(r.now, leg.Receipt); save && (!mayWait || r.rests) && !r.skipsSaves {
			r.save()
		}
	case replica.Train:
		if leg.Save && !r.skipsSaves {
			r.save()
		}
	case replica.Wait:
	}
	r.tick()
	return leg.Move == replica.Train && !leg.Save, err
}

var errNeverCurrent = errors.New("a minute has passed")

func (r *rig) tryToCatchUp() error {
	for began := r.now; r.now.Sub(began) < time.Minute; {
		if current, err := r.step(); current || err != nil {
			return err
		}
	}
	return errNeverCurrent
}

func (r *rig) catchUp() {
	r.Helper()
	testkit.Check(r.T, r.tryToCatchUp())
}

// want has the trainer catch up, and checks its loads and saves since the last such check.
func (r *rig) want(did string) {
	r.Helper()
	if r.catchUp(); strings.Join(r.did, ", ") != did {
		r.Fatalf("the trainer did %q, want %q", strings.Join(r.did, ", "), did)
	}
	r.did = nil
}

func (r *rig) wantTrueWeights() {
	r.Helper()
	if want := trueWeights(r.advice.Goal.Step); r.weights != want {
		r.Fatalf("the trainer has the weights %d, want %d", r.weights, want)
	}
}

func (r *rig) standing() *pb.Standing { return r.Standing(r.now) }

func (r *rig) wantStates(want ...uint64) {
	r.Helper()
	var steps []uint64
	for _, item := range r.disk.States() {
		steps = append(steps, item.Step)
	}
	if slices.Sort(steps); !slices.Equal(steps, want) {
		r.Fatalf("the disk has states of the steps %v, want %v", steps, want)
	}
}

// refuse commits a step without this replica, as diverged.
func (r *rig) refuse() {
	step := r.advice.Goal.Step + 1
	r.commit(step)
	r.ledger[step].Dropped = []*pb.Drop{{Id: me, Reason: pb.Drop_REASON_DIVERGED}}
	r.disk.Note(r.ledger[step])
}

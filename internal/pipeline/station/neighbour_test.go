package station_test

import (
	"math"
	"runtime"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline"
	"github.com/commonweal/swarmweave/internal/pipeline/station"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

const (
	victimID, victimLife = 1, 11
	liarID, liarLife     = 2, 22
	victimBytes          = 100_000
)

// A victim is a station in one of two stages, whose only neighbour says what a test has it say.
type victim struct {
	*station.Shift
	now   time.Time
	notes uint32
}

func newVictim(stage uint32) *victim {
	s, v := station.New(victimID, victimLife), &victim{now: time.Unix(1e9, 0)}
	course := &pb.Course{Plan: 1, Step: 1, Stage: stage, Stages: 2, Rate: 1, Life: victimLife, Pipeline: &pb.Pipeline{Microbatches: 8, ActivationBytes: victimBytes}}
	if liar := []*pb.Course_Neighbour{{Id: liarID, Hop: liarID}}; stage == 0 {
		course.After, course.Deals = liar, []*pb.Course_Deal{{From: 5, To: 6}}
	} else {
		course.Before = liar
	}
	s.Follow(v.now, course)
	v.Shift = s.Open()
	v.Sit(v.now, station.Sitter{})
	return v
}

func (v *victim) report() *pb.Shift {
	shift, _ := v.Report(v.now)
	return shift
}

func (v *victim) receive(f wire.Frame) {
	f.Plan, f.Step, f.From, f.To = 1, 1, liarID, victimID
	v.Receive(v.now, liarID, f)
}

func (v *victim) read(note *pb.Note) {
	v.notes++
	note.Life, note.YourLife, note.Number, note.Load = liarLife, victimLife, v.notes, &pb.Load{Open: true, Rate: 1, ServiceS: 1, Down: 1e6}
	v.receive(wire.Frame{Kind: wire.Note, Chunk: v.Course().Stage, Payload: testkit.Must(proto.Marshal(note))})
}

// send has a victim in the first stage compute its microbatch, and begin to send it under ticket 1.
func (v *victim) send() {
	v.read(&pb.Note{})
	v.Task(v.now)
	v.Done(v.now.Add(time.Millisecond), make([]byte, victimBytes))
	v.Next(v.now, func(uint64) bool { return true })
}

func TestAParcelFromANeighbourThatNeverGreetedIsRefused(t *testing.T) {
	v := newVictim(1)
	v.receive(wire.Frame{Kind: wire.Note, Chunk: 1, Payload: testkit.Must(proto.Marshal(&pb.Note{Number: 1, YourLife: victimLife}))})
	if v.receive(wire.Frame{Kind: wire.Activation, Attempt: 1, Name: victimLife}); !v.IsEmpty() {
		t.Error("it was taken")
	}
}

func TestNoFalseTimingEndsAStationsWork(t *testing.T) {
	for _, rate := range []float64{math.NaN(), math.Inf(1), math.Inf(-1), -1, 1e-38} {
		v := newVictim(0)
		v.send()
		v.read(&pb.Note{TimedMicrobatch: 5, TimedRate: float32(rate)})
		if load := v.report().Load; !pipeline.IsOpen(load) || load.Rate < 1 {
			t.Errorf("after a timing of %v its load is %v", rate, load)
		}
	}
}

func TestAMicrobatchThatWasKeptIsNotSentAgainWithoutItsBytes(t *testing.T) {
	v := newVictim(0)
	v.send()
	v.read(&pb.Note{Kept: []uint32{1}})
	v.read(&pb.Note{Returned: []uint32{1}})
	if write, _ := v.Next(v.now.Add(time.Second), func(uint64) bool { return true }); len(write.Frames) > 0 {
		t.Errorf("it sends an activation of %d bytes", write.Frames[0].Group)
	}
}

func TestANeighbourCannotPileUpGradientsThatItNeverTakes(t *testing.T) {
	v := newVictim(1)
	v.read(&pb.Note{})
	for ticket := range uint32(1000) {
		v.receive(wire.Frame{Kind: wire.Activation, Attempt: ticket + 1, Name: victimLife ^ liarLife})
		for v.Task(v.now) != nil {
			v.Done(v.now, nil)
		}
	}
	if held := v.report().Load.Held; held == 0 || held > 100 {
		t.Errorf("it holds %d microbatches in a step of 8", held)
	}
}

func TestAChunkTakesNoMemoryForTheParcelThatItClaimsToBeOf(t *testing.T) {
	const claimedBytes = 64 << 20
	v := newVictim(0)
	v.send()
	write, _ := v.Next(v.now.Add(time.Second), func(uint64) bool { return true })
	chunk := write.Frames[0].Payload

	v = newVictim(1)
	v.Course().Pipeline.ActivationBytes = claimedBytes
	v.read(&pb.Note{})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	v.receive(wire.Frame{Kind: wire.Activation, Attempt: 1, Name: victimLife ^ liarLife, Group: claimedBytes, Payload: chunk})
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; took < uint64(len(chunk)) || took > claimedBytes/16 {
		t.Errorf("a chunk of %d bytes took %d", len(chunk), took)
	}
}

func TestNoTaskIsDoneOnAStateThatNoConductorHasHeardOf(t *testing.T) {
	now, s := time.Now(), station.New(9, 9)
	course := &pb.Course{Plan: 1, Step: 1, Stages: 1, Life: 9, Pipeline: &pb.Pipeline{Microbatches: 2}, Deals: []*pb.Course_Deal{{To: 2}}}
	s.Follow(now, course)
	s.Open().Sit(now, station.Sitter{HasState: true})
	s.Open().Show(&pb.Sketch{})
	shift, _ := s.Report(now)
	course.Cleared = shift.Showing - 1 // an earlier trainer's
	if s.Follow(now, course); s.Open().Task(now) != nil {
		t.Fatal("it has a task")
	}
	course.Cleared++
	s.Follow(now, course)
	course.Cleared = 0 // as from a new conductor
	if s.Follow(now, course); s.Open().Task(now) == nil {
		t.Error("it has none")
	}
}

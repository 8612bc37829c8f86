package door_test

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/door"
)

func letIn(t testing.TB, message proto.Message) (proto.Message, *door.Rebuilt) {
	t.Helper()
	rebuilt, err := door.Rebuild(message, testkit.Must(proto.Marshal(message)))
	testkit.Check(t, err)
	got := message.ProtoReflect().New().Interface()
	testkit.Check(t, rebuilt.Decode(got))
	return got, rebuilt
}

// fill gives every field a value that breaks no rule.
func fill(m protoreflect.Message, depth int) {
	value := func(d protoreflect.FieldDescriptor, blank protoreflect.Value) protoreflect.Value {
		switch d.Kind() {
		case protoreflect.MessageKind:
			fill(blank.Message(), depth-1)
			return blank
		case protoreflect.EnumKind:
			return protoreflect.ValueOfEnum(1)
		}
		for _, v := range []any{true, int32(1), int64(1), uint32(1), uint64(1), float32(0.5), 0.5, "text", make([]byte, 32)} {
			if fmt.Sprintf("%T", v) == fmt.Sprintf("%T", blank.Interface()) {
				return protoreflect.ValueOf(v)
			}
		}
		panic(d.FullName())
	}
	for i := range m.Descriptor().Fields().Len() {
		switch d := m.Descriptor().Fields().Get(i); {
		case d.Message() != nil && depth == 0:
		case d.IsMap():
			entries := m.Mutable(d).Map()
			entries.Set(value(d.MapKey(), d.MapKey().Default()).MapKey(), value(d.MapValue(), entries.NewValue()))
		case d.IsList():
			list := m.Mutable(d).List()
			list.Append(value(d, list.NewElement()))
		default:
			m.Set(d, value(d, m.NewField(d)))
		}
	}
}

// It goes by the descriptors, so it covers the fields that are added later.
func TestEveryFieldOfEveryRequestGetsThrough(t *testing.T) {
	for _, request := range []proto.Message{
		&pb.Report{}, &pb.Recipe{}, &pb.FirstWeightsRequest{}, &pb.OutcomeRequest{}, &pb.EnrolRequest{}, &pb.RevokeRequest{},
	} {
		fill(request.ProtoReflect(), 7)
		if got, rebuilt := letIn(t, request); rebuilt.Excess != nil || !proto.Equal(got, request) {
			t.Errorf("a whole %T lost something: %v", request, rebuilt.Excess)
		}
	}
}

func padded[M proto.Message](message M) M {
	message.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, 5000)))
	return message
}

func TestWhatBreaksARuleEndsAtTheDoor(t *testing.T) {
	digest, nan := make([]byte, 32), float32(math.NaN())
	sketch := func(values ...float32) *pb.Sketch { return &pb.Sketch{Parts: []*pb.Sketch_Part{{Values: values}}} }
	saved := func(all ...*pb.Snapshot) *pb.Report { return &pb.Report{Standing: &pb.Standing{Saved: all}} }
	save := func(at *pb.Snapshot, of *pb.Sketch) *pb.Report {
		return &pb.Report{Standing: &pb.Standing{Saves: []*pb.Save{{Snapshot: at, Sketch: of}}}}
	}
	verdict := func(detail string) *pb.Report {
		return &pb.Report{Standing: &pb.Standing{Verdict: &pb.Verdict{Detail: detail}}}
	}
	file := func() *pb.Snapshot { return &pb.Snapshot{SizeBytes: 1, Digest: digest} }
	judged := &pb.Report{HandIn: &pb.HandIn{Weight: -1, Norm: nan}, Progress: &pb.Progress{Norms: &pb.Norms{PartSquares: []float64{math.NaN()}}}}
	sealed := &pb.Report{Hello: &pb.Hello{Schedule: &pb.Schedule{Sealed: make([]byte, 1<<20)}}}
	for name, c := range map[string]struct{ sent, want *pb.Report }{
		"padding":           {padded(save(padded(file()), padded(sketch(-1)))), save(file(), sketch(-1))},
		"a long digest":     {saved(&pb.Snapshot{SizeBytes: 1, Digest: make([]byte, 33)}, &pb.Snapshot{}), saved()},
		"no file's size":    {saved(&pb.Snapshot{Digest: digest}, &pb.Snapshot{SizeBytes: 1<<40 + 1, Digest: digest}), saved()},
		"a large sketch":    {save(file(), sketch(make([]float32, 257)...)), save(file(), nil)},
		"a save of no file": {save(&pb.Snapshot{}, sketch(nan)), save(nil, sketch(0))},
		"a long verdict":    {verdict(strings.Repeat("x", 2000)), verdict(strings.Repeat("x", 400))},
		"a long list":       {&pb.Report{Sought: make([]uint64, 1000)}, &pb.Report{Sought: make([]uint64, 64)}},
		"a long text":       {&pb.Report{Refusal: strings.Repeat("€", 2000)}, &pb.Report{Refusal: strings.Repeat("€", 4096/3)}},
		"a loss of NaN":     {&pb.Report{HandIn: &pb.HandIn{Loss: &nan}}, &pb.Report{HandIn: &pb.HandIn{}}},
		"impossible rates":  {&pb.Report{Work: &pb.WorkReport{ComputeS: -1, Rate: nan, Link: float32(math.Inf(1))}}, &pb.Report{Work: &pb.WorkReport{}}},
		"what is judged":    {judged, judged},
		"what is sealed":    {sealed, sealed},
	} {
		if got, _ := letIn(t, c.sent); !proto.Equal(got, c.want) {
			t.Errorf("%s: got %.300v", name, fmt.Sprint(got))
		}
	}
}

func TestAListCannotGrowByComingInPieces(t *testing.T) {
	piece := testkit.Must(proto.Marshal(&pb.Report{Sought: make([]uint64, 60), Standing: &pb.Standing{Saved: []*pb.Snapshot{{SizeBytes: 1, Digest: make([]byte, 32)}}}}))
	got := &pb.Report{}
	testkit.Check(t, testkit.Must(door.Rebuild(got, bytes.Repeat(piece, 100))).Decode(got))
	if len(got.Sought) > 64 || len(got.Standing.Saved) > 64 {
		t.Errorf("it seeks %d, and has saved %d", len(got.Sought), len(got.Standing.Saved))
	}
}

func TestTooManyPartsOrTooDeep(t *testing.T) {
	many := &pb.Report{Progress: &pb.Progress{Flows: slices.Repeat([]*pb.Progress_Flow{{}}, 20_000)}}
	deep := &pb.Report{}
	for range 100 {
		deep = &pb.Report{Duties: []*pb.Report{deep}}
	}
	for _, report := range []*pb.Report{{Duties: slices.Repeat([]*pb.Report{many}, 20)}, deep} {
		if _, err := door.Rebuild(report, testkit.Must(proto.Marshal(report))); err == nil {
			t.Error("it would be decoded")
		}
	}
}

// largestReport is from an owner in a stage of 1,250 with 5 GB vectors, which is a guest in seven more, to a new conductor.
func largestReport() *pb.Report {
	const seats, chunks = 1250, 5e9 / 4 / 4096
	report := &pb.Report{}
	fill(report.ProtoReflect(), 5)
	report.Archive, report.Duties = nil, nil
	schedule, progress := report.Hello.Schedule, report.Progress
	schedule.Seats, schedule.Slices = slices.Repeat(schedule.Seats, seats), slices.Repeat(schedule.Slices, seats)
	schedule.MovedChunks = make([]byte, int(math.Ceil(chunks/8)))
	progress.Flows, progress.Norms.PartSquares = slices.Repeat(progress.Flows, seats), make([]float64, seats)
	report.Duties = slices.Repeat([]*pb.Report{{Progress: progress}}, 7)
	report.Traffic.Neighbours = slices.Repeat(report.Traffic.Neighbours, 10_000)
	report.HandIn.Sketch.Parts = slices.Repeat([]*pb.Sketch_Part{{Name: strings.Repeat("x", 32), Tolerance: 0.1, Values: make([]float32, 32)}}, 8)
	report.Standing.Saves[0].Sketch = report.HandIn.Sketch
	return report
}

func TestTheLargestHonestMessagesMeetNoLimit(t *testing.T) {
	stage := &pb.Recipe_Stage{Settings: map[string]string{"groups": strings.Repeat("x", 100_000)}}
	for i := range 40_000 {
		stage.Tensors = append(stage.Tensors, &pb.Tensor{Name: fmt.Sprint(i), Shape: []uint64{8, 8}, Type: "float32"})
	}
	for _, message := range []proto.Message{largestReport(), &pb.Recipe{Stages: []*pb.Recipe_Stage{stage}}} {
		got, rebuilt := letIn(t, message)
		if rebuilt.Excess != nil || !proto.Equal(got, message) || rebuilt.CostBytes > proto.Size(message) {
			t.Errorf("a %T of %d bytes costs %d: %v", message, proto.Size(message), rebuilt.CostBytes, rebuilt.Excess)
		}
	}
}

// FuzzRebuild demands that what has passed the door passes it again unchanged.
func FuzzRebuild(f *testing.F) {
	whole := &pb.Report{}
	fill(whole.ProtoReflect(), 3)
	f.Add(testkit.Must(proto.Marshal(whole)))
	f.Fuzz(func(t *testing.T, sent []byte) {
		got := &pb.Report{}
		if rebuilt, err := door.Rebuild(got, sent); err != nil || rebuilt.Decode(got) != nil {
			return
		}
		if again, rebuilt := letIn(t, got); rebuilt.Excess != nil || !proto.Equal(again, got) {
			t.Errorf("%v became %v: %v", got, again, rebuilt.Excess)
		}
	})
}

func TestAWitnessMayBringALargeStagesReceipt(t *testing.T) {
	receipts := [][]byte{make([]byte, 100<<10)}
	for _, sent := range []proto.Message{&pb.Offer{Receipts: receipts}, &pb.CopyRequest{Receipts: receipts}} {
		encoded, _ := proto.Marshal(sent)
		if rebuilt, err := door.Rebuild(sent, encoded); err != nil || rebuilt.Excess != nil {
			t.Errorf("a %T is refused: %v, %v", sent, err, rebuilt.Excess)
		}
	}
}

package door

import (
	"cmp"
	"crypto/sha256"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/commonweal/swarmweave/internal/checkpoint/drift"
	"github.com/commonweal/swarmweave/internal/computer"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A rule bounds one field. A field that has none passes within the defaults, so a new one needs none to get through.
type rule struct {
	most    int  // entries of a list; by default mostSeats
	longest int  // bytes of a text or of bytes; by default longestText
	signed  bool // by default a float is finite and not negative
	judged  bool // any float: the conductor drops a member for one that is out of range, so it must see it
}

const (
	mostSeats     = 1 << 15 // more than the ledger can store
	mostStages    = 1024
	mostOpenSteps = 8
	longestText   = mostSeats / 8 // which is also a set of seats
	unbounded     = MostCostBytes
	// No store makes a larger file, or an empty one.
	mostStateBytes = 1 << 40
)

// rules are by the field's name within the package. The work that the short lists make grows faster than they do.
var rules = map[protoreflect.FullName]rule{
	"Report.duties":              {most: mostStages},
	"Report.seen":                {most: mostStages},
	"WorkReport.steps":           {most: mostOpenSteps},
	"WorkReport.asks":            {most: mostOpenSteps},
	"SeatAccount.contributions":  {most: 256},
	"HandIn.contributions":       {most: 256},
	"SeatAccount.rejected":       {most: 256},
	"Host.hardware":              {most: computer.MostParts},
	"Report.sought":              {most: 64},
	"Report.landmarks_us":        {most: 64},
	"Standing.saved":             {most: 256},
	"Standing.saves":             {most: 64},
	"Standing.results":           {most: 2048},
	"Standing.spans":             {most: 256},
	"Estimate.paths":             {most: 256},
	"OutcomeRequest.seen":        {most: mostStages},
	"Report.testimonies":         {most: mostStages + 4},
	"OutcomeRequest.testimonies": {most: mostStages + 4},
	"DealRequest.testimonies":    {most: mostStages + 4},
	"Offer.testimonies":          {most: mostStages + 4},
	"CopyRequest.testimonies":    {most: mostStages + 4},
	"Offer.marks":                {most: 256},
	"Recipe.stages":              {most: mostStages},

	"Report.LandmarksUsEntry.key": {longest: 300},
	"Verdict.detail":              {longest: 400},
	"Dataset.name":                {longest: 200},
	"Dataset.description":         {longest: 200},
	"Progress.digest":             {longest: sha256.Size},
	"WorkReport.seal_key":         {longest: 32},
	"SeatAccount.counted":         {most: unbounded},
	"SeatAccount.yielded":         {most: unbounded},
	"Contribution.cells":          {most: unbounded},
	"Hello.version":               {longest: 64},
	"Schedule.sealed":             {longest: unbounded},
	"Schedule.moved_chunks":       {longest: unbounded},
	"SealedInventory.inventory":   {longest: unbounded},
	"Offer.pieces":                {longest: unbounded},
	"Offer.receipts":              {most: 256, longest: unbounded},
	"CopyRequest.receipts":        {most: 256, longest: unbounded},
	"Filler.bytes":                {longest: unbounded},

	"Tensor.shape":                     {most: 64},
	"TensorList.tensors":               {most: unbounded},
	"Recipe.Stage.packed_tensors":      {longest: unbounded},
	"Recipe.Stage.tensors":             {most: unbounded},
	"Recipe.Stage.SettingsEntry.value": {longest: unbounded},

	"Probe.question":    {longest: 384 << 10},
	"Probe.answer":      {most: 1024},
	"Probe.Row.values":  {most: 64, signed: true},
	"Probe.Row.margins": {most: 64},
	"Finding.question":  {longest: 384 << 10},

	"Sketch.Part.values":      {signed: true},
	"HandIn.loss":             {signed: true},
	"Measures.Part.agreement": {signed: true},
	"Measures.Slice.reach":    {signed: true},
	"Measures.residuals":      {signed: true},
	"Sighting.log_sizes":      {signed: true},
	"HandIn.weight":           {judged: true},
	"Contribution.weight":     {judged: true},
	"HandIn.norm":             {judged: true},
	"Progress.means_chunks":   {longest: unbounded},
	"Progress.part_error":     {judged: true},
	"Progress.means_error":    {judged: true},
	"Norms.part_squares":      {judged: true},
	"Norms.result_squares":    {judged: true},
}

// checks are for whole messages, wherever they come. Other peers are sent these, and repeat them in their own reports.
var checks = map[protoreflect.FullName]func(encoded []byte) bool{
	"Sketch": check(func(s *pb.Sketch) bool { return len(s.Parts) == 0 || drift.Check(s) == nil }),
	"Snapshot": check(func(s *pb.Snapshot) bool {
		return len(s.Digest) == sha256.Size && s.SizeBytes > 0 && s.SizeBytes <= mostStateBytes
	}),
}

func check[T any, M interface {
	*T
	proto.Message
}](isSound func(M) bool) func([]byte) bool {
	const largestBytes = 4 << 10
	return func(encoded []byte) bool {
		message := M(new(T))
		return len(encoded) <= largestBytes && proto.Unmarshal(encoded, message) == nil && isSound(message)
	}
}

// A form is a message's descriptor with its rules, in a shape that is quick to look up.
type form struct {
	byNumber []*field
	count    int
	isSound  func([]byte) bool
}

type field struct {
	rule
	name   protoreflect.FullName
	number protowire.Number
	index  int
	kind   protoreflect.Kind
	wire   protowire.Type
	isList bool
	form   *form // of a message
}

func (f *form) field(number protowire.Number) *field {
	if int(number) < len(f.byNumber) {
		return f.byNumber[number]
	}
	return nil
}

var forms sync.Map

func formOf(message protoreflect.MessageDescriptor) *form {
	known, ok := forms.Load(message)
	if !ok {
		known, _ = forms.LoadOrStore(message, newForm(message, map[protoreflect.FullName]*form{}))
	}
	return known.(*form)
}

func newForm(message protoreflect.MessageDescriptor, begun map[protoreflect.FullName]*form) *form {
	if f := begun[message.FullName()]; f != nil {
		return f
	}
	fields := message.Fields()
	f := &form{count: fields.Len(), isSound: checks[shortName(message)]}
	begun[message.FullName()] = f
	for i := range f.count {
		d := fields.Get(i)
		next := &field{
			rule: rules[shortName(d)], name: shortName(d), number: d.Number(), index: i, kind: d.Kind(), wire: wireType(d.Kind()),
			isList: d.Cardinality() == protoreflect.Repeated,
		}
		next.most, next.longest = cmp.Or(next.most, mostSeats), cmp.Or(next.longest, longestText)
		if !next.isList {
			next.most = 1
		}
		if d.Message() != nil {
			next.form = newForm(d.Message(), begun)
		}
		f.byNumber = append(f.byNumber, make([]*field, max(0, int(next.number)+1-len(f.byNumber)))...)
		f.byNumber[next.number] = next
	}
	return f
}

func shortName(d protoreflect.Descriptor) protoreflect.FullName {
	return d.FullName()[len(d.ParentFile().Package())+1:]
}

func wireType(kind protoreflect.Kind) protowire.Type {
	switch kind {
	case protoreflect.FloatKind, protoreflect.Fixed32Kind, protoreflect.Sfixed32Kind:
		return protowire.Fixed32Type
	case protoreflect.DoubleKind, protoreflect.Fixed64Kind, protoreflect.Sfixed64Kind:
		return protowire.Fixed64Type
	case protoreflect.StringKind, protoreflect.BytesKind, protoreflect.MessageKind:
		return protowire.BytesType
	}
	return protowire.VarintType
}

package wayback

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A ledger that has gone back may go on before the one witness of its last command returns. Versions then count two branches,
// and order nothing. So each setting has the date of its last change, and the later change holds.

// settings are the fields of the controls that change together, by the number of the first. Any other field is one by itself.
var settings = map[protoreflect.Name]protoreflect.Name{
	"edition": "editions", "coming": "editions", "boundaries": "editions", "noise": "target_ms", "is_harm_unanswered": "harm",
}

// undated fields are no commands that should outlast their branch.
var undated = []protoreflect.Name{"version", "dates", "waivers", "backed_up", "backing_up", "backed_up_before", "level", "least_level"}

var controlsFields = (&pb.Controls{}).ProtoReflect().Descriptor().Fields()

// eachDated gives each field with the number of its setting.
func eachDated(do func(field protoreflect.FieldDescriptor, setting uint32)) {
	for i := range controlsFields.Len() {
		if field := controlsFields.Get(i); !slices.Contains(undated, field.Name()) {
			do(field, uint32(controlsFields.ByName(cmp.Or(settings[field.Name()], field.Name())).Number()))
		}
	}
}

func dateOf(dates []*pb.Date, setting uint32) uint64 {
	for _, date := range dates {
		if date.Setting == setting {
			return date.At
		}
	}
	return 0
}

// Latest has each setting's later date, in order.
func Latest(a, b []*pb.Date) []*pb.Date {
	all := slices.SortedFunc(slices.Values(slices.Concat(a, b)), func(a, b *pb.Date) int { return cmp.Or(cmp.Compare(a.Setting, b.Setting), cmp.Compare(b.At, a.At)) })
	return slices.CompactFunc(all, func(a, b *pb.Date) bool { return a.Setting == b.Setting })
}

// HasLater reports whether some setting has a later date among the first.
func HasLater(dates, than []*pb.Date) bool {
	return slices.ContainsFunc(dates, func(date *pb.Date) bool { return date.At > dateOf(than, date.Setting) })
}

// Dated is a copy of the new controls, with dates for what has changed since the old ones, which may be nil, and for the
// fields that a command has named. To name the value that this branch has must still overrule an earlier command on another.
func Dated(old, changed *pb.Controls, clockUs uint64, named ...protoreflect.Name) *pb.Controls {
	changed = pb.ShallowCopy(changed)
	changed.Dates = old.GetDates()
	eachDated(func(field protoreflect.FieldDescriptor, setting uint32) {
		hasChanged := !old.ProtoReflect().Get(field).Equal(changed.ProtoReflect().Get(field))
		if cmp.Or(settings[field.Name()], field.Name()) == "editions" { // one that comes into force is no new command
			hasChanged = len(old.GetEditions()) != len(changed.Editions) || wanted(old).GetNumber() != wanted(changed).GetNumber()
		}
		if hasChanged || slices.Contains(named, field.Name()) {
			changed.Dates = Latest(changed.Dates, []*pb.Date{{Setting: setting, At: max(clockUs, dateOf(old.GetDates(), setting)+1)}})
		}
	})
	return changed
}

func wanted(of *pb.Controls) *pb.Edition {
	return cmp.Or(of.GetComing(), of.GetEdition(), &pb.Edition{})
}

// withLater is a ledger's controls with those of another branch's settings that are later, or the very controls if none is.
func withLater(own, other *pb.Controls) *pb.Controls {
	if !HasLater(other.Dates, own.Dates) {
		return own
	}
	merged := proto.CloneOf(own)
	eachDated(func(field protoreflect.FieldDescriptor, setting uint32) {
		if dateOf(other.Dates, setting) <= dateOf(own.Dates, setting) {
			return
		}
		if merged.ProtoReflect().Clear(field); other.ProtoReflect().Has(field) {
			merged.ProtoReflect().Set(field, other.ProtoReflect().Get(field))
		}
	})
	merged.Version, merged.Dates = max(own.Version, other.Version)+1, Latest(own.Dates, other.Dates)
	// No step here has begun the other's edition, which needs a checkpoint to begin from.
	next := wanted(merged)
	merged.Edition, merged.Boundaries, merged.Coming = own.Edition, own.Boundaries, nil
	isSame := func(a, b *pb.Edition) bool { return a.Id == b.Id && bytes.Equal(a.Code, b.Code) }
	hasParted := len(merged.Editions) < len(own.Editions) || !slices.EqualFunc(merged.Editions[:len(own.Editions)], own.Editions, isSame)
	if hasParted { // both branches have published, under the same numbers
		next = &pb.Edition{Number: uint64(len(own.Editions)) + 1, Code: next.Code, OnlyPublished: next.OnlyPublished, Author: next.Author, Id: next.Id}
		merged.Editions = append(slices.Clip(own.Editions), next)
	}
	if next.Number != own.Edition.GetNumber() {
		merged.Coming = controls.EditionOf(merged, next.Number)
	}
	return merged
}

package sim

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
)

// Any story can be told as if its stages were large, so that peers go by excerpts and levels.

const (
	asLarge = "+large"
	asHeavy = "+heavy"
	// A stage of more seats then counts as large. It has one witness, or two.
	largeStage = 4
)

// AsLarge is the same story, with a conductor that takes a stage of a few seats for a large one.
func (s Story) AsLarge() Story { return s + asLarge }

// AsHeavy is the same story, with a conductor that takes any state for a large one, and so spares the peers' disks.
func (s Story) AsHeavy() Story { return s + asHeavy }

// isExcerpt reports whether a receipt says nothing that the stored one does not, and all that that says of a peer.
func isExcerpt(shown, stored *pb.Receipt, id uint64) bool {
	bare := func(r *pb.Receipt) *pb.Receipt {
		r = pb.ShallowCopy(r)
		r.Whole, r.Members, r.Dropped, r.Slices, r.FirstSlices, r.Guard = r.Totals(), nil, nil, nil, nil, nil
		r.Voters = nil
		return r
	}
	return stored != nil && proto.Equal(bare(shown), bare(stored)) && isPart(shown.Members, stored.Members, id) && isPart(shown.Dropped, stored.Dropped, id)
}

func isPart[Entry interface {
	proto.Message
	GetId() uint64
}](part, all []Entry, id uint64) bool {
	has := func(list []Entry, e Entry) bool {
		return slices.ContainsFunc(list, func(other Entry) bool { return proto.Equal(e, other) })
	}
	return !slices.ContainsFunc(part, func(e Entry) bool { return !has(all, e) }) &&
		!slices.ContainsFunc(all, func(e Entry) bool { return e.GetId() == id && !has(part, e) })
}

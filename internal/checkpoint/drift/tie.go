package drift

import (
	"fmt"
	"slices"
	"strings"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A Tie is the replicas of a stage that have differed with no winner. Each receipt passes it on until a state is elected.
//
// All of them recompute their states from the last agreed one, which undoes a mishap. A fault that recurs ties again,
// and then the stage waits: to be in the first seat, or quicker, or the last one left, does not make a replica right.
type Tie []*pb.Volunteer

// Has reports whether a replica is a party to the tie.
func (t Tie) Has(id uint64) bool {
	return slices.ContainsFunc(t, func(party *pb.Volunteer) bool { return party.Id == id })
}

// With returns the tie after one more replica has differed.
func (t Tie) With(id uint64, name string) Tie {
	if t.Has(id) {
		return t
	}
	return append(slices.Clip(t), &pb.Volunteer{Id: id, Name: name})
}

// String says why the stage waits, and what ends that.
func (t Tie) String() string {
	const mostNamed = 4
	var names []string
	for _, party := range t[:min(len(t), mostNamed)] {
		names = append(names, party.Name)
	}
	if len(t) > mostNamed {
		names = append(names, "others")
	}
	return fmt.Sprintf("the weights of %s differed and nothing shows whose are right, so each recomputes its own from the last agreed state. "+
		"Steps abort until they agree, or a third replica joins the stage, or the organiser runs `swarmweave revoke` on the one that is faulty or gone",
		strings.Join(names, " and "))
}

package controls

import (
	"fmt"
	"maps"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A release speaks its own version of the protocol and the one before, so machines are upgraded in any order. The run's
// level says which the steps speak. The leader raises it in two moves: it turns the last laggards away, and once they have
// left it changes the controls, which hold from a step that nobody has begun (journal/693-protocol-levels.md).

const (
	// firstLevel is that of a run which was begun before level 11, and has never been raised. Earlier versions had no levels.
	firstLevel = 10
	// Up to one in so many of a stage's peers is turned away.
	laggardsIn = 10
)

// First returns the controls of a new run, which has nobody to wait for, and so begins at its founder's newest level.
func First(level int) *pb.Controls {
	return Change{Level: uint32(level), LeastLevel: uint32(level)}.After(nil)
}

// Level is the version of the protocol for the steps under some controls, which may be nil.
func Level(controls *pb.Controls) int { return max(firstLevel, int(controls.GetLevel())) }

// CheckLevel refuses a program whose newest version the run has left behind.
func CheckLevel(controls *pb.Controls, newest int) error {
	if least := int(controls.GetLeastLevel()); newest < least {
		return fmt.Errorf("this swarmweave is too old for the run: it speaks protocol %d, and the run has gone on to %d. "+
			"Upgrade it, and start it again with the same --dir", newest, least)
	}
	return nil
}

// A Speaker is a machine, with the newest version that it speaks. That is 0 if it has not been heard.
type Speaker struct {
	Name  string
	Level int
}

// A Census is who speaks what.
type Census struct {
	// Level is the run's.
	Level int
	// Organisers are the coordinators and archives, which must all speak a new level.
	Organisers []Speaker
	// Stages has the peers of the newest plan. Others are the rest that are connected.
	Stages map[int][]Speaker
	Others []Speaker
	// Holders has the members of each stage's last step. A plan may lack them, or have many more who are still to get their state.
	Holders [][]Speaker
}

func (c Census) all() []Speaker {
	return slices.Concat(append(slices.Collect(maps.Values(c.Stages)), c.Organisers, c.Others)...)
}

func (c Census) lagging(speakers []Speaker) []Speaker {
	return slices.DeleteFunc(slices.Clone(speakers), func(s Speaker) bool { return s.Level > c.Level })
}

// Laggards names those that are known not to speak the next level, once any machine does.
func (c Census) Laggards() (next int, names []string) {
	all := c.all()
	for _, s := range c.lagging(all) {
		if s.Level > 0 {
			names = append(names, s.Name)
		}
	}
	slices.Sort(names)
	if len(c.lagging(all)) == len(all) {
		return 0, nil
	}
	return c.Level + 1, names
}

// Raise returns the next move, if one is due.
func (c Census) Raise(latest *pb.Controls) (_ Change, isDue bool) {
	next := uint32(c.Level + 1)
	if len(c.lagging(c.Organisers)) > 0 || len(c.Stages) == 0 {
		return Change{}, false
	}
	if latest.GetLeastLevel() >= next { // One that is away cannot come back.
		_, laggards := c.Laggards()
		return Change{Level: next}, len(laggards) == 0
	}
	for _, peers := range slices.AppendSeq(slices.Clone(c.Holders), maps.Values(c.Stages)) {
		if laggardsIn*len(c.lagging(peers)) > len(peers) {
			return Change{}, false
		}
	}
	return Change{LeastLevel: next}, true
}

// Package inquiry finds who spoils a stage's results.
//
// Nothing tells a member with bad memory from one that an owner sends other bytes: either may lie about what passed
// between them. So they are kept apart. The owners are benched, half at a time, which costs nobody its place, and the
// member is to blame only if it disputes whoever owns.
package inquiry

import "slices"

// A Court holds a stage's inquiries. There is one at a time for all disputes, since one peer can bring about anybody's.
type Court struct {
	inquiry
	culprits []uint64
}

type inquiry struct {
	isOpen bool
	// Each of the suspects has owned in every spoilt attempt, or has alone disputed it. Until it is narrowed, anybody may have.
	suspects, benched []uint64
	narrowed          bool
	step              uint64 // the last in which it got further
}

// A Dispute is an attempt that is given up, as its peers' results differ.
type Dispute struct {
	Step uint64
	// Repeated says that it is not the step's first, in which anybody may have sent results.
	Repeated bool
	// Disputers leaves out those that are at fault already. Owners have sent results, and Able could own unless they are benched.
	Disputers, Owners, Able []uint64
}

// IsOpen reports whether an inquiry is under way.
func (c *Court) IsOpen() bool { return c.isOpen }

// Suspects are the peers that it has left, and Benched those of them that may not own.
func (c *Court) Suspects() []uint64 { return c.suspects }
func (c *Court) Benched() []uint64  { return c.benched }

// IsAtFault reports whether no one owner can have caused a member's disputes.
func (c *Court) IsAtFault(id uint64) bool { return slices.Contains(c.culprits, id) }

// A Finding is what a dispute has shown.
type Finding uint8

const (
	Nothing Finding = iota
	// Narrowed means that there are other owners on the bench.
	Narrowed
	// Convicted means that the only disputer is at fault. It should own nothing, or it could go back to spoiling others' results.
	Convicted
)

// Hear keeps the suspects that can have spoilt an attempt. Every other owner is benched first, and then all that are left.
func (c *Court) Hear(d Dispute) Finding {
	if !c.isOpen {
		c.inquiry = (inquiry{isOpen: true, step: d.Step})
		if !d.Repeated {
			return Nothing
		}
	}
	var alone []uint64
	if len(d.Disputers) == 1 {
		alone = c.suspectsAmong(d.Disputers)
	}
	owners := without(c.suspectsAmong(d.Owners), alone)
	if len(owners) == 0 {
		c.culprits, c.inquiry = append(c.culprits, d.Disputers...), (inquiry{})
		if len(alone) > 0 {
			return Convicted
		}
		return Nothing
	}
	suspects := slices.Concat(owners, alone)
	if len(suspects) != len(c.suspects) {
		c.step = d.Step
	}
	c.benched = suspects
	if !c.narrowed {
		c.benched = everyOther(owners)
	} else if len(without(d.Able, suspects)) == 0 {
		c.benched = owners
	}
	c.suspects, c.narrowed = suspects, true
	return Narrowed
}

func (c *Court) suspectsAmong(ids []uint64) []uint64 {
	if !c.narrowed {
		return ids
	}
	return without(ids, without(ids, c.suspects))
}

// LeaveOwner sees to it that the bench leaves one of those that are able to own.
func (c *Court) LeaveOwner(able []uint64) {
	for len(c.benched) > 0 && len(without(able, c.benched)) == 0 {
		c.clearBenched()
	}
}

// clearBenched takes it that the stage cannot do without the benched. The others are next.
func (c *Court) clearBenched() {
	c.suspects = without(c.suspects, c.benched)
	c.benched = c.suspects
}

// EndStep ends the inquiry with a step that has committed and shown nothing new. A member stays at fault while it disputes.
func (c *Court) EndStep(step uint64, committed bool, disputing []uint64) {
	switch {
	case c.step == step:
	case committed:
		c.inquiry = inquiry{}
	default:
		c.clearBenched()
	}
	c.culprits = without(c.culprits, without(c.culprits, disputing))
}

func without(ids, others []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return slices.Contains(others, id) })
}

func everyOther(ids []uint64) (half []uint64) {
	for pair := range slices.Chunk(ids, 2) {
		half = append(half, pair[0])
	}
	return half
}

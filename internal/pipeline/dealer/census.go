package dealer

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

// A peer that dies takes with it all that it has counted, and strands the microbatches that were passing through it.
// They are dealt again, like any others that are lost, each to count only in the stages that lack it:
//
//  1. The ledger bars a peer that is gone. Should it be alive, no leader will count its gradient, and no station deals with it.
//  2. All others say which microbatches they have counted, and which are moving.
//  3. They say so again. A sender holds a microbatch until every later stage is done with it, or else calls it moving for
//     good. The first answers are of different moments, so one that is given up between them shows only in the second.
//     One that nobody called moving either time was at rest when the second began, whose counts are exact.
//
// A peer that does not answer costs the repeats, and the step aborts if its stages then differ.

// A step that has dealt all else waits this long for its censuses, once nothing moves.
const censusWithin = 3 * time.Second

// A repeat has one bit for each stage, one for a ring's loss, and one that the stations set.
const mostStages = 62

type census struct {
	lives  map[uint64]uint64 // of those who may have had microbatches, as first seen
	gone   []uint64          // the peers that are to be barred
	barred []uint64
	losses int // that the peers have owned up to
	// isOwed says that some stage may lack a microbatch that can still be dealt again.
	isOwed    bool
	stirredAt time.Time // when that was last news, or a microbatch last moved
	// soundAt is when nobody last seemed gone.
	soundAt time.Time

	number  uint64     // of the one that is under way, or 0
	undealt vector.Set // or unconfirmed, when that began
	resting vector.Set // by the one before

	repeated vector.Set // none is repeated twice
	seen     vector.Set // as repeats by the peers, so another dealer's too
	due      []*pb.Course_Repeat
}

// Gone lists the peers that the ledger should bar from the step.
func (d *Dealer) Gone() []uint64 { return d.census.gone }

// Repeated counts the microbatches that some stage was found to lack.
func (d *Dealer) Repeated() int { return d.census.repeated.CountWithout() }

// bar takes the ledger's word, and returns all peers if that is new.
func (d *Dealer) bar(now time.Time, stages [][]Peer) (news []uint64) {
	c := &d.census
	if !d.begun && !d.Inherited {
		clear(c.lives) // a life that ends before the step begins takes nothing along
	}
	for _, peers := range stages {
		for _, p := range peers {
			if p.Barred && !slices.Contains(c.barred, p.ID) {
				c.barred = append(slices.Clip(c.barred), p.ID) // a new one, as the last may be on its way in an order
				c.number, c.resting, news = 0, nil, idsOf(stages)
				c.owe(now)
			}
			if (p.Present && !p.Idled && !p.Excused) || (d.Inherited && !p.Present) || d.shift(p).GetLoad().GetTaken() > 0 {
				c.lives[p.ID] = cmp.Or(c.lives[p.ID], p.Life)
			}
		}
	}
	return news
}

func idsOf(stages [][]Peer) (ids []uint64) {
	for _, p := range slices.Concat(stages...) {
		ids = append(ids, p.ID)
	}
	return ids
}

// takeCensus returns the peers that are asked anew.
func (d *Dealer) takeCensus(now time.Time, stages [][]Peer) (news []uint64) {
	c := &d.census
	if d.canRepeat(stages) {
		d.findGone(now, stages)
		d.findLosses(now, stages)
		d.barStrangers(stages)
	} else {
		c.soundAt = now
	}
	if !c.isOwed || d.unsure || d.open < d.stages {
		c.number = 0
		return nil
	}
	if c.number != 0 && !d.count(stages) {
		return nil
	}
	c.number, c.undealt = uint64(now.UnixNano()), nil // so no answer to another dealer's passes for one to this
	c.undealt.AddRange(int(d.next), int(d.Pipeline.Microbatches))
	for id, h := range d.hands {
		for _, deal := range h.deals {
			if !slices.Contains(c.barred, id) {
				c.undealt.AddRange(int(deal.From), int(deal.To))
			}
		}
	}
	return slices.DeleteFunc(idsOf(stages), func(id uint64) bool { return c.lives[id] == 0 })
}

func (c *census) owe(now time.Time) { c.isOwed, c.stirredAt = true, now }

func (c *census) isAwaited(now time.Time) bool {
	return c.isOwed && now.Sub(c.stirredAt) < censusWithin
}

// isInDoubt reports whether the step should stay open until some peers are heard, or count as gone. Their round would wait for that too.
func (c *census) isInDoubt(now time.Time) bool {
	return now.After(c.soundAt) && now.Sub(c.soundAt) < awaitAccountsFor
}

// isGone reports whether a peer that may have worked is silent, or has restarted. With overlap its trainer is always amid some
// step, so the same goes for that one.
func (d *Dealer) isGone(p Peer) bool {
	life, mayHaveWorked := d.census.lives[p.ID]
	if !mayHaveWorked || p.HasHandedIn {
		return false
	}
	beganAnew := d.Pipeline.Overlap && d.shift(p).GetLostAt() == p.ID
	return !p.Present || cmp.Or(life, p.Life) != p.Life || beganAnew
}

// mayBeGone also takes those that have yet to be silent for long enough.
func (d *Dealer) mayBeGone(p Peer) bool {
	_, mayHaveWorked := d.census.lives[p.ID]
	isUnheard := (p.Quiet && mayHaveWorked) || (d.Inherited && !p.Follows)
	return d.isGone(p) || (isUnheard && !p.Idled && !p.HasHandedIn)
}

// isOut reports whether a peer is barred, or is to be.
func (d *Dealer) isOut(p Peer) bool { return p.Barred || slices.Contains(d.census.gone, p.ID) }

// findGone notes the peers that are gone or cut off, if others can do their work.
func (d *Dealer) findGone(now time.Time, stages [][]Peer) {
	c := &d.census
	if d.replaceable(stages, d.mayBeGone) == nil || c.soundAt.IsZero() {
		c.soundAt = now
	}
	gone := d.replaceable(stages, d.isGone)
	if gone == nil {
		gone = d.cutOff(now, stages)
	}
	for _, p := range gone {
		c.gone = append(c.gone, p.ID)
		c.owe(now)
	}
}

// findLosses calls for a census whenever a peer has given something up. One that is owed waits for what still moves.
func (d *Dealer) findLosses(now time.Time, stages [][]Peer) {
	c, losses := &d.census, 0
	if d.Inherited && !d.unsure {
		losses++ // the last dealer's last deals may not have arrived
	}
	for _, peers := range stages {
		for _, p := range peers {
			shift := d.shift(p)
			if losses += int(shift.GetLost()); shift.GetLostAt() == p.ID {
				losses++
			}
			if p.Present && !p.Barred && shift.GetLoad().GetHeld() > 0 {
				c.stirredAt = now
			}
		}
	}
	if losses > c.losses {
		c.owe(now)
	}
	c.losses = losses
}

// barStrangers is for the resting peers that are too new to vouch for an inherited step. They have nothing to lose,
// and in a large run some such would spoil every census.
func (d *Dealer) barStrangers(stages [][]Peer) {
	c := &d.census
	if !d.Inherited || !c.isOwed {
		return
	}
	for _, p := range slices.Concat(stages...) {
		isStranger := p.Idled && !p.HasHandedIn && !d.shift(p).GetRemembers()
		if isStranger && !d.isOut(p) {
			c.gone = append(c.gone, p.ID)
		}
	}
}

// canRepeat reports whether every stage could still pass a microbatch without counting it.
func (d *Dealer) canRepeat(stages [][]Peer) bool {
	neverRepeats := func(p Peer) bool { return d.shift(p) != nil && p.Shift.Repeats != nil && !*p.Shift.Repeats }
	cannot := func(peers []Peer) bool { return slices.ContainsFunc(peers, neverRepeats) }
	return d.open == d.stages && d.stages <= mostStages && !slices.ContainsFunc(stages, cannot)
}

// replaceable lists the peers of a kind whose microbatches could be dealt again, and have yet to be.
func (d *Dealer) replaceable(stages [][]Peer, is func(Peer) bool) (found []Peer) {
	standsIn := func(p Peer) bool {
		isReleased := d.released[p.ID] || d.shift(p).GetEarly() || p.HasHandedIn
		return p.Present && !isReleased && !d.isOut(p) && !is(p) && !d.isGone(p) && p.TakesMicrobatches() && d.shift(p).GetAsked() && p.Shift.GetRepeats()
	}
	for _, peers := range stages {
		for _, p := range peers {
			if is(p) && !d.isOut(p) && slices.ContainsFunc(peers, standsIn) {
				found = append(found, p)
			}
		}
	}
	return found
}

// count reports whether all have answered the census. If so, it finds the microbatches that some stage lacks.
func (d *Dealer) count(stages [][]Peer) bool {
	c := &d.census
	moving, counted, ok := d.answers(stages)
	if !ok {
		return false
	}
	c.resting.RemoveAll(c.repeated)
	c.resting.RemoveAll(c.seen)
	for number := range c.resting.All() {
		repeat := &pb.Course_Repeat{Microbatch: uint64(number)}
		for position, set := range counted {
			if set.Has(number) {
				repeat.CountedIn |= 1 << position
			}
		}
		if repeat.CountedIn != 1<<len(counted)-1 && !moving.Has(number) {
			c.repeated.Add(number)
			c.due = append(c.due, repeat)
		}
	}
	c.resting = nil
	c.resting.AddRange(0, int(d.Pipeline.Microbatches))
	lacksSome := func(set vector.Set) bool { return c.resting.CountWithout(set, c.repeated, c.seen) > 0 }
	isUnbarred := func(id uint64) bool { return !slices.Contains(c.barred, id) }
	c.isOwed = slices.ContainsFunc(counted, lacksSome) || slices.ContainsFunc(c.gone, isUnbarred)
	c.resting.RemoveAll(moving)
	c.resting.RemoveAll(c.undealt)
	return true
}

// answers joins those of each stage, and then those for a ring's loss.
func (d *Dealer) answers(stages [][]Peer) (moving vector.Set, counted []vector.Set, ok bool) {
	add := func(set *vector.Set, encoded []byte) bool {
		more, _, ok := vector.ParseSet(encoded)
		set.AddAll(more)
		return ok
	}
	counted = make([]vector.Set, len(stages)+1)
	for stage, peers := range stages {
		for _, p := range peers {
			life, mayHaveWorked := d.census.lives[p.ID]
			if p.Barred || (!mayHaveWorked && !d.Inherited) {
				continue
			}
			answer, remembers := d.shift(p).GetCensus(), d.shift(p).GetRemembers() || (life == p.Life && !d.Inherited)
			if answer.GetNumber() != d.census.number || !remembers {
				return nil, nil, false
			}
			if !add(&moving, answer.Moving) || !add(&counted[stage], answer.Counted) || !add(&counted[len(stages)], answer.Losses) {
				return nil, nil, false
			}
			add(&d.census.seen, answer.Repeated)
		}
	}
	if !d.Pipeline.Ring {
		counted = counted[:len(stages)]
	}
	return moving, counted, true
}

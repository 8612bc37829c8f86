package dealer

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

// A peer that dies takes with it all that it has counted, and strands the microbatches that were passing through it.
// While the step is dealing, they are dealt again, each to count only in the stages that lack it:
//
//  1. The ledger bars the peer. Should it be alive, no leader will count its gradient, and no station deals with it.
//  2. All others say which microbatches they have counted, and which are moving.
//  3. They say so again. A sender holds a microbatch until every later stage is done with it, or else calls it moving for
//     good. The first answers are of different moments, so one that is given up between them shows only in the second.
//     One that nobody called moving either time was at rest when the second began, whose counts are exact.
//
// A peer that does not answer costs only the repeats.

// A step that has dealt all else waits this long after a death for its first two censuses.
const censusWithin = 3 * time.Second

// A step that has dealt all goes without what a death takes, unless that is more than this share of its microbatches.
const crippling = 0.15

// A repeat has one bit for each stage, one for a ring's loss, and one that the stations set.
const mostStages = 62

type census struct {
	lives  map[uint64]uint64 // of those who may have had microbatches, as first seen
	gone   []uint64          // the peers that are to be barred
	barred []uint64
	goneAt time.Time // when the last of them was found
	taken  int       // since the last was barred
	// soundAt is when nobody last seemed gone whose loss would be crippling.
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
	for _, peers := range stages {
		for _, p := range peers {
			if p.Barred && !slices.Contains(c.barred, p.ID) {
				c.barred = append(slices.Clip(c.barred), p.ID) // a new one, as the last may be on its way in an order
				c.number, c.resting, c.taken, news = 0, nil, 0, idsOf(stages)
				if !slices.Contains(c.gone, p.ID) { // the dealer that found it may not have lived to deal again
					c.goneAt = now
				}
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
	// A step that waits for some repeats may as well have those that come to rest meanwhile.
	c, isDealing := &d.census, d.hasMore() || (d.open == d.stages && (d.unsure || d.Repeated() > 0))
	d.findGone(now, stages, isDealing)
	d.barStrangers(stages)
	if len(c.barred) == 0 || d.unsure || (!isDealing && !c.isAwaited(now)) {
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

func (c *census) isAwaited(now time.Time) bool {
	return c.taken < 2 && now.Sub(c.goneAt) < censusWithin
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
	isUnheard := p.Quiet || (d.Inherited && !p.Follows)
	return d.isGone(p) || (isUnheard && !p.Idled && !p.HasHandedIn)
}

// findGone notes the peers that are gone, if others can do their work.
func (d *Dealer) findGone(now time.Time, stages [][]Peer, isDealing bool) {
	c := &d.census
	suspects := d.replaceable(stages, d.mayBeGone)
	if !d.isCrippling(stages, suspects) || c.soundAt.IsZero() {
		c.soundAt = now
	}
	gone := slices.DeleteFunc(suspects, func(p Peer) bool { return !d.isGone(p) })
	if !isDealing && !d.isCrippling(stages, gone) {
		return
	}
	for _, p := range gone {
		c.gone, c.goneAt, c.taken = append(c.gone, p.ID), now, 0
	}
}

// barStrangers is for the resting peers that are too new to vouch for an inherited step. They have nothing to lose,
// and in a large run some such would spoil every census.
func (d *Dealer) barStrangers(stages [][]Peer) {
	c := &d.census
	if !d.Inherited || len(c.gone)+len(c.barred) == 0 {
		return
	}
	for _, p := range slices.Concat(stages...) {
		isStranger := p.Idled && !p.HasHandedIn && !d.shift(p).GetRemembers()
		if isStranger && !p.Barred && !slices.Contains(c.gone, p.ID) {
			c.gone = append(c.gone, p.ID)
		}
	}
}

// replaceable lists the peers of a kind whose microbatches could be dealt again, and have yet to be.
func (d *Dealer) replaceable(stages [][]Peer, is func(Peer) bool) (found []Peer) {
	neverRepeats := func(p Peer) bool { return d.shift(p) != nil && p.Shift.Repeats != nil && !*p.Shift.Repeats }
	standsIn := func(p Peer) bool {
		return p.Present && !d.isGone(p) && p.TakesMicrobatches() && d.shift(p).GetAsked() && p.Shift.GetRepeats()
	}
	for _, peers := range stages {
		if len(stages) > mostStages || slices.ContainsFunc(peers, neverRepeats) {
			return nil
		}
		for _, p := range peers {
			isNew := !p.Barred && !slices.Contains(d.census.gone, p.ID)
			if is(p) && isNew && slices.ContainsFunc(peers, standsIn) {
				found = append(found, p)
			}
		}
	}
	return found
}

// isCrippling reports whether some peers may have had so much that the step should deal once more without them, and it still can.
// Their own last word may be old, so it goes by what the others have taken. What they held is lost to the earlier stages too.
func (d *Dealer) isCrippling(stages [][]Peer, lost []Peer) bool {
	most, stranded := 0, 0
	for _, peers := range slices.Backward(stages) {
		lacking, isHit := int(d.next)+d.Repeated()+stranded, false
		for _, p := range peers {
			if load := d.shift(p).GetLoad(); slices.ContainsFunc(lost, func(other Peer) bool { return other.ID == p.ID }) {
				stranded, isHit = stranded+int(load.GetHeld()), true
			} else {
				lacking -= int(load.GetTaken())
			}
		}
		if isHit {
			most = max(most, lacking)
		}
	}
	return d.open == d.stages && float64(most) > crippling*float64(d.Pipeline.Microbatches)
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
	c.resting, c.taken = nil, c.taken+1
	c.resting.AddRange(0, int(d.Pipeline.Microbatches))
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

package sim

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// The rules against drops and aborts skip storms, where any may have a cause. This file judges nothing. It counts those
// that a system could have avoided which learns of every fault, and of its end, after a fixed time.
// In doubt it finds a cause, so the counts are lower bounds. See journal 57.

const noticeWithin = 3 * time.Second

// A StormTally counts the outcomes in the averaging story's storms.
type StormTally struct {
	// StormDrops are from steps that commit, for silence, lateness or a cut.
	StormSteps, StormDrops, AvoidableDrops, StormAborts, AvoidableAborts int
}

func (t *StormTally) add(other StormTally) {
	t.StormSteps += other.StormSteps
	t.StormDrops += other.StormDrops
	t.AvoidableDrops += other.AvoidableDrops
	t.StormAborts += other.StormAborts
	t.AvoidableAborts += other.AvoidableAborts
}

// A handicap is a time in which a machine could move at most some bytes a second each way. At 0 it was of no use.
type handicap struct {
	span
	rate float64
}

// noteHandicaps looks at what a fault has just done to the machines.
func (w *world) noteHandicaps() {
	everybody := max(w.loss.until, w.jitter.until)
	if w.corruption.share > rareCorruption {
		everybody = max(everybody, w.corruption.until)
	}
	for _, m := range w.machines {
		stopped := max(everybody, m.outUntil, m.fullUntil, m.rottingUntil, m.garblingUntil, m.habits.scribblingUntil)
		if m.peer != nil {
			stopped = max(stopped, m.peer.pausedUntil)
		}
		m.hinder(stopped, 0)
		m.hinder(m.up.slowUntil, m.up.slowRate)
		m.hinder(m.down.slowUntil, m.down.slowRate)
	}
}

func (m *machine) hinder(until time.Duration, rate float64) {
	if until > m.w.now {
		m.handicaps = append(m.handicaps, handicap{span{m.w.now, until}, rate})
	}
}

// since returns the least rate that a machine has had since some time, and for how long it has none, to the end of its faults.
func (m *machine) since(from time.Duration) (rate float64, stopped time.Duration) {
	var stops []span
	ever := span{from, m.w.calmAt + time.Minute}
	rate = min(m.up.rate, m.down.rate)
	for _, h := range m.handicaps {
		if h.rate == 0 {
			stops = append(stops, h.span)
		} else if h.to > from {
			rate = min(rate, h.rate)
		}
	}
	return rate, ever.to - ever.from - ever.outside(stops)
}

func (j *judge) countAvoidable(r *pb.Receipt) {
	w, tally := j.w, &j.w.tally.StormTally
	if w.story != Averaging || w.climate != stormy {
		return
	}
	tally.StormSteps++
	sound := j.soundIn(r)
	if r.Aborted != "" {
		if tally.StormAborts++; j.areEnough(r, sound) {
			w.say("judge", "finds that the abort was avoidable")
			tally.AvoidableAborts++
		}
		return
	}
	for _, drop := range r.Dropped {
		switch drop.Reason {
		case pb.Drop_REASON_SILENT, pb.Drop_REASON_NO_HAND_IN, pb.Drop_REASON_TOO_SLOW, pb.Drop_REASON_CUT_OFF:
			if tally.StormDrops++; slices.Contains(sound, drop.Id) {
				w.say("judge", "finds that the drop of %s was avoidable: %s", w.nameOf(drop.Id), drop.Detail)
				tally.AvoidableDrops++
			}
		default:
		}
	}
}

// soundIn lists the peers that handed in on time, and had no worse than a hiccup from the time to notice before the
// round until now. There are none unless they could do the whole round again by themselves between the deadline and the
// hard end, less the time to notice.
func (j *judge) soundIn(r *pb.Receipt) (sound []uint64) {
	w, placed, start := j.w, j.w.ledger.placed(int(r.Stage), r.Step), j.w.now
	for _, id := range placed {
		if offers := j.offersOf(id, r); len(offers) > 0 {
			start = min(start, offers[0].at)
		}
	}
	from, spare := start-noticeWithin, w.deadline()/2+5*time.Second-noticeWithin
	vectorBytes := w.trickle(1) * w.deadline().Seconds()
	var room []float64 // of each sound owner, in vectors beyond its own
	for _, id := range placed {
		p, offers := w.running(id), j.offersOf(id, r)
		if p == nil || p.gone || p.startedAt > max(from, bootWithin) || len(offers) != 1 || isAbsurd(offers[0]) {
			continue
		}
		rate, stopped := p.since(from)
		takes := stopped + time.Duration(vectorBytes/rate*float64(time.Second))
		if stopped > longestHiccup || takes > spare || offers[0].at+takes > start+w.deadline() {
			continue
		}
		if sound = append(sound, id); p.mayOwn() {
			room = append(room, (spare-takes).Seconds()*rate/vectorBytes)
		}
	}
	needed := float64(len(sound) - 2) // an owner of the share f moves 1 + (n - 2) f vectors
	for _, vectors := range room {
		if needed -= vectors; needed <= 0 {
			return sound
		}
	}
	return nil
}

// areEnough reports whether the sound peers have some weight, and are half of those that had a place in the step.
func (j *judge) areEnough(r *pb.Receipt, sound []uint64) bool {
	others := len(j.w.ledger.placed(int(r.Stage), r.Step)) - len(sound)
	weighty := slices.DeleteFunc(slices.Clone(sound), func(id uint64) bool { return j.offersOf(id, r)[0].Weight == 0 })
	return len(weighty) >= max(1, others)
}

package commit_test

import (
	"cmp"
	"hash/maphash"
	"math/bits"
	"reflect"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
)

var seed = maphash.MakeSeed()

// key hashes a state. Two states get one key if they differ only in the peers' names, or in the number of the attempt.
func (w *world) key() uint64 {
	var (
		own      [len(everybody)]uint64
		reported [len(everybody)]average
		old      = &w.takeover.schedule
		pending  = bit(w.takeover.pending)
	)
	for _, i := range everybody {
		p, s := &w.peers[i], &w.seats[i]
		known, result := w.round.Anonymous(int(i))
		reported[i] = averageOf(result.Digest)
		own[i] = mix(maphash.Comparable(seed, known), uint64(p.wanted)<<24|uint64(p.faults)<<8|uint64(s.presence),
			w.schedule.place(i)<<32|w.planned.place(i)<<16|old.place(i)*pending,
			flags(s.lagging, s.relieved, s.reported, s.owing, s.reduced, s.arrived, s.holds, p.result.exists(), p.disk.exists(),
				s.lacked[0], s.lacked[1], s.copied[0], s.copied[1], s.copyLacked[0], s.copyLacked[1]))
		if i != guest {
			own[i] = mix(own[i], flags(w.codings.coarse[i], w.schedule.coarse[i], old.coarse[i]))
			due := max(w.round.Due(int(i)).Sub(w.round.StartedAt()), w.now-1) // all that have passed are alike
			own[i] = mix(own[i], uint64(due), uint64(max(s.due, w.now-1)), w.partsOf(i, &w.schedule)<<32|w.partsOf(i, old)*pending)
		}
	}
	order := everybody
	slices.SortFunc(order[:size], func(a, b name) int { return cmp.Compare(own[a], own[b]) })
	rename := func(a average) uint64 {
		return pack(uint8(a.of[order[0]]), uint8(a.of[order[1]]), uint8(a.of[order[2]]), uint8(a.of[order[3]]),
			uint8(flags(a.garbled, a.mixed, a.attempt == w.schedule.attempt, a.attempt == old.attempt)),
			uint8(flags(a.coarse[order[0]], a.coarse[order[1]], a.coarse[order[2]], a.coarse[order[3]], a.coarseResult)))
	}
	key := mix(uint64(w.now), uint64(w.takeover.elapsed),
		pack(uint8(w.faults), uint8(w.proposals), uint8(w.ledger.epoch), uint8(w.ledger.outcomes), uint8(w.round.Disagreements()), uint8(w.closure.absorbed), uint8(w.takeover.closure.absorbed)),
		flags(w.round.IsStarted(), w.round.IsFixed(), w.round.IsRetrying(), w.changed, w.mustRetry, w.closure.closed, old.attempt == w.schedule.attempt,
			w.takeover.pending, w.takeover.started, w.takeover.closed, w.takeover.closure.closed, w.codings.coarseResult, w.schedule.coarseResult, old.coarseResult))
	for _, i := range order {
		key = mix(key, own[i], rename(w.peers[i].result), rename(w.peers[i].disk), rename(reported[i]))
	}
	return key
}

func (l layout) place(i name) uint64 {
	return flags(i == l[0].owner, i == l[0].mirror, i == l[1].owner, i == l[1].mirror)
}

// partsOf says how a schedule names a member, and which of its parts are with the owners and mirrors. Nobody else keeps any.
func (w *world) partsOf(i name, s *schedule) uint64 {
	parts := bit(s.dropped[i])<<3 | uint64(s.named[i])
	for slice, servers := range s.layout {
		for _, holder := range [...]name{servers.owner, servers.mirror} {
			if parts <<= 3; holder != nobody {
				parts |= uint64(w.peers[holder].parts[slice][i])
			}
		}
	}
	return parts
}

func bit(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

func flags(list ...bool) (word uint64) {
	for _, b := range list {
		word = word<<1 | bit(b)
	}
	return word
}

func pack(list ...uint8) (word uint64) {
	for _, b := range list {
		word = word<<8 | uint64(b)
	}
	return word
}

// mix is wyhash's step, twice for each word.
func mix(words ...uint64) (hash uint64) {
	for _, word := range words {
		high, low := bits.Mul64(hash^word^0xa0761d6478bd642f, 0xe7037ed1a0b428db)
		high, low = bits.Mul64(high^low, 0x8ebc6af09c88c6e3)
		hash = (high ^ low) + bits.RotateLeft64(hash, 23)
	}
	return hash
}

// A peer's disputes need no place in the key: all that they change in a round, its disagreements do too.
// Whether it contradicts or has disagreed, whether the results are split, and whether the hand-ins were named, is only told to the conductor.
func TestTheKeyCoversTheRound(t *testing.T) {
	for i, want := range [...]int{20, 17} { // the codings show a refinement, and without early hand-ins a round is timed once it is started
		if fields := reflect.TypeOf(commit.Fields[i]); fields.NumField() != want {
			t.Errorf("%v now has %d fields: see that world.key tells its states apart, and change the number here", fields, fields.NumField())
		}
	}
}

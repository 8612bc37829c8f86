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
		own      [size]uint64
		reported [size]average
		old      = &w.takeover.schedule
	)
	for _, i := range everybody {
		p, s := &w.peers[i], &w.seats[i]
		member, result := w.members[i].Anonymous()
		reported[i] = averageOf(result.Digest)
		due := max(w.round.Due(int(i)).Sub(origin), w.now-1) // all that have passed are alike
		own[i] = mix(maphash.Comparable(seed, member), uint64(due), uint64(max(s.due, w.now-1)),
			pack(uint8(p.faults), uint8(s.presence), w.schedule.place(i), old.place(i)*uint8(bit(w.takeover.pending)),
				w.partsOf(i, &w.schedule), w.partsOf(i, old)),
			flags(s.lagging, s.relieved, s.reported, s.atOwner, s.atMirror, s.arrived, s.holds, i == w.owner, i == w.mirror,
				p.result.exists(), p.disk.exists()))
	}
	order := everybody
	slices.SortFunc(order[:], func(a, b name) int { return cmp.Compare(own[a], own[b]) })
	rename := func(a average) uint64 {
		return pack(uint8(a.of[order[0]]), uint8(a.of[order[1]]), uint8(a.of[order[2]]), uint8(a.of[order[3]]),
			uint8(flags(a.garbled, a.attempt == w.schedule.attempt, a.attempt == old.attempt)))
	}
	key := mix(uint64(w.now), uint64(w.takeover.elapsed),
		pack(uint8(w.faults), uint8(w.proposals), uint8(w.ledger.epoch), uint8(w.ledger.outcomes), uint8(w.round.Disagreements()), uint8(w.closure.absorbed), uint8(w.takeover.closure.absorbed)),
		flags(w.round.IsStarted(), w.round.IsFixed(), w.round.IsClosed(), w.round.IsRetrying(), w.changed, w.mustRetry, w.closure.closed, old.attempt == w.schedule.attempt,
			w.takeover.pending, w.takeover.started, w.takeover.closed, w.takeover.closure.closed))
	for _, i := range order {
		key = mix(key, own[i], rename(w.peers[i].result), rename(w.peers[i].disk), rename(reported[i]))
	}
	return key
}

func (s *schedule) place(i name) uint8 {
	return uint8(flags(i == s.owner, i == s.mirror, s.dropped[i]))<<2 | uint8(s.named[i])
}

// partsOf says which of a peer's parts are with a schedule's owner and mirror. Nobody else keeps any.
func (w *world) partsOf(i name, s *schedule) (parts uint8) {
	for _, holder := range [...]name{s.owner, s.mirror} {
		if parts <<= 2; holder != nobody && s.attempt > 0 {
			parts |= uint8(w.peers[holder].parts[i])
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

func TestTheKeyCoversTheRound(t *testing.T) {
	if n := reflect.TypeFor[commit.Round]().NumField(); n != 10 {
		t.Fatalf("a Round now has %d fields: see that world.key tells its states apart, and change the number here", n)
	}
}

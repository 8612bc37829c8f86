package member_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

// fetchTogether has four peers fetch from a holder that sends one chunk a tick, and returns how many copies' time the
// last three took. What the first sends to the others passes through fromFirst, which reports whether it arrives.
func fetchTogether(t *testing.T, fromFirst func(*wire.Frame) bool) float64 {
	const holder, tick = 1, 100 * time.Millisecond
	layout, fetchers := vector.Layout{Values: 800, ChunkValues: 8}, []uint64{4, 5, 6, 7}
	right, digest, members := heldByThree(layout)
	copies, files := map[uint64]*member.Copy{}, map[uint64]smallFile{}
	for _, id := range fetchers {
		members[id], files[id] = member.New(id, layout.ChunkValues, nil), make(smallFile, layout.Bytes())
		copies[id] = members[id].AddCopy(step, digest, files[id], layout, vector.NewFingerprint(layout), nil)
	}
	now, ticks := time.Unix(1e9, 0), 0
	carry := func(from, to uint64, f wire.Frame) {
		if from != fetchers[0] || to == holder || fromFirst(&f) {
			members[to].Receive(now, from, f)
		}
	}
	for ; slices.ContainsFunc(fetchers[1:], func(id uint64) bool { return copies[id].Result() == nil }); now, ticks = now.Add(tick), ticks+1 {
		if ticks > 20*layout.Chunks() {
			t.Fatal("the fetches never end")
		}
		for _, id := range fetchers {
			members[id].FetchCopy(now, copies[id], []uint64{holder})
			for _, letter := range members[id].Letters() {
				carry(id, letter.To, letter.Frame)
			}
			for _, to := range members[id].Fetchers() {
				for f, ok := members[id].NextKept(to, nil); ok; f, ok = members[id].NextKept(to, nil) {
					carry(id, to, f)
				}
			}
		}
		members[holder].Ration(now, 1e5)
		for turn, sent := 0, false; turn < len(fetchers) && !sent; turn++ {
			to := fetchers[(ticks+turn)%len(fetchers)]
			for more := true; more && !sent; {
				var f wire.Frame
				if f, more = members[holder].NextKept(to, nil); more {
					sent = f.Kind == wire.Kept
					carry(holder, to, f)
				}
			}
		}
	}
	for _, id := range fetchers[1:] {
		if !bytes.Equal(files[id], right) {
			t.Errorf("peer %d has other bytes", id)
		}
	}
	return float64(ticks) / float64(layout.Chunks())
}

func TestFetchersOfASlowHolderShareItsChunks(t *testing.T) {
	if copies := fetchTogether(t, func(*wire.Frame) bool { return true }); copies > 1.5 {
		t.Errorf("four fetches took as long as %.1f copies", copies)
	}
}

func TestAFetcherThatCannotBeReachedCostsTheOthersLittle(t *testing.T) {
	if copies := fetchTogether(t, func(*wire.Frame) bool { return false }); copies > 4.2 {
		t.Errorf("four fetches took as long as %.1f copies", copies)
	}
}

func TestAFetcherThatGarblesCostsTheOthersOneFetch(t *testing.T) {
	garble := func(f *wire.Frame) bool {
		if f.Kind == wire.Kept {
			f.Payload[0]++
			f.Checksum = vector.Checksum(f.Payload)
		}
		return true
	}
	if copies := fetchTogether(t, garble); copies > 5.5 {
		t.Errorf("four fetches took as long as %.1f copies", copies)
	}
}

// fetchAfterAnother has two peers fetch from a holder that sends a chunk a tick, after a third has had nine tenths alone.
// That one may send a chunk in the ticks that it is given. It returns how many copies' time the two took.
func fetchAfterAnother(t *testing.T, firstMaySend func(tick int) bool) float64 {
	const holder, first, tick = 1, 4, 20 * time.Millisecond
	layout, later := vector.Layout{Values: 16_000, ChunkValues: 8}, []uint64{5, 6}
	_, digest, members := heldByThree(layout)
	copies, now := map[uint64]*member.Copy{}, time.Unix(1e9, 0)
	for _, id := range append(later, first) {
		members[id] = member.New(id, layout.ChunkValues, nil)
		copies[id] = members[id].AddCopy(step, digest, make(smallFile, layout.Bytes()), layout, vector.NewFingerprint(layout), nil)
	}
	sendOne := func(from uint64, turn int) {
		fetchers := members[from].Fetchers()
		for i := range fetchers {
			to := fetchers[(turn+i)%len(fetchers)]
			for f, ok := members[from].NextKept(to, nil); ok; f, ok = members[from].NextKept(to, nil) {
				if members[to].Receive(now, from, f); f.Kind == wire.Kept {
					return
				}
			}
		}
	}
	pass := func(turn int, fetchers ...uint64) {
		for _, id := range fetchers {
			members[id].FetchCopy(now, copies[id], []uint64{holder})
			for _, letter := range members[id].Letters() {
				members[letter.To].Receive(now, id, letter.Frame)
			}
		}
		members[holder].Ration(now, 8e5)
		sendOne(holder, turn)
		now = now.Add(tick)
	}
	for copies[first].HeldBytes() < layout.Bytes()*9/10 {
		pass(0, first)
	}
	ticks := 0
	for ; copies[5].Result() == nil || copies[6].Result() == nil; ticks++ {
		if ticks > 50*layout.Chunks() {
			t.Fatal("the fetches never end")
		}
		members[first].FetchCopy(now, copies[first], nil)
		pass(ticks, later...)
		for _, id := range later {
			sendOne(id, ticks)
		}
		if firstMaySend(ticks) {
			sendOne(first, ticks)
		}
	}
	return float64(ticks) / float64(layout.Chunks())
}

func TestAHelperThatDiesOrIsSlowIsNoWorseThanNone(t *testing.T) {
	for name, maySend := range map[string]func(int) bool{
		"it dies":             func(tick int) bool { return tick < 100 },
		"it is slow":          func(tick int) bool { return tick%10 == 0 },
		"it is never reached": func(int) bool { return false },
	} {
		if copies := fetchAfterAnother(t, maySend); copies > 2.2 {
			t.Errorf("%s, and two fetches took as long as %.1f copies", name, copies)
		}
	}
}

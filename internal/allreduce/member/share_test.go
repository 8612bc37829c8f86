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

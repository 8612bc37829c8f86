package member_test

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

const step, fetcherID = 7, 9

// heldByThree returns a vector, its digest, and three members that hold it.
func heldByThree(layout vector.Layout) (smallFile, vector.Digest, map[uint64]*member.Member) {
	right := make(smallFile, layout.Bytes())
	_, _ = rand.NewChaCha8([32]byte{}).Read(right)
	var all vector.Set
	all.AddRange(0, layout.Chunks())
	fingerprint, _ := vector.Scan(right, layout, func(int, []byte) error { return nil })
	holders := map[uint64]*member.Member{}
	for _, id := range []uint64{1, 2, 3} {
		holders[id] = member.New(id, layout.ChunkValues, nil)
		holders[id].AddCopy(step, fingerprint.Digest(), right, layout, fingerprint, all)
	}
	return right, fingerprint.Digest(), holders
}

// relay takes a letter to its holder, and brings the answers back. The chunks among them pass through onWay.
func relay(now time.Time, fetcher, holder *member.Member, letter member.Letter, onWay func(*wire.Frame)) {
	holder.Receive(now, fetcherID, letter.Frame)
	for _, answer := range holder.Letters() {
		fetcher.Receive(now, letter.To, answer.Frame)
	}
	for f, ok := holder.NextKept(fetcherID, nil); ok; f, ok = holder.NextKept(fetcherID, nil) {
		onWay(&f)
		fetcher.Receive(now, letter.To, f)
	}
}

func TestACopyComesFromSeveralHoldersAndSurvivesALiar(t *testing.T) {
	layout := vector.Layout{Values: 1000, ChunkValues: 8}
	right, digest, holders := heldByThree(layout)
	for _, liar := range []uint64{0, 2} {
		fetcher, got := member.New(fetcherID, layout.ChunkValues, nil), make(smallFile, layout.Bytes())
		wanted := fetcher.AddCopy(step, digest, got, layout, vector.NewFingerprint(layout), nil)
		served := map[uint64]int{}
		for now := time.Unix(0, 0); wanted.Result() == nil && now.Unix() < 600; now = now.Add(250 * time.Millisecond) {
			fetcher.FetchCopy(now, wanted, []uint64{1, 2, 3})
			for _, letter := range fetcher.Letters() {
				relay(now, fetcher, holders[letter.To], letter, func(f *wire.Frame) {
					if served[letter.To]++; letter.To == liar {
						f.Payload[0]++
						f.Checksum = vector.Checksum(f.Payload)
					}
				})
			}
		}
		if wanted.Result() == nil || !bytes.Equal(got, right) || len(served) != len(holders) {
			t.Errorf("with liar %d: whole %v, served by %v", liar, wanted.Result() != nil, served)
		}
	}
}

// A peer that is back from a cut needs a moment to connect. By then only the keepers, who come first, have the result.
func TestAFetchSoonReturnsToHoldersThatWereSlowToConnect(t *testing.T) {
	const connectedAfter, reachable, all = 2 * time.Second, 40, 64
	layout := vector.Layout{Values: 24, ChunkValues: 8}
	_, digest, holders := heldByThree(layout)
	var ids []uint64
	for id := uint64(1); id <= all; id++ {
		if id != fetcherID {
			ids = append(ids, id)
		}
		if holders[id] == nil && id <= reachable {
			holders[id] = member.New(id, layout.ChunkValues, nil)
		}
	}
	fetcher, began := member.New(fetcherID, layout.ChunkValues, nil), time.Unix(0, 0)
	wanted := fetcher.AddCopy(step, digest, make(smallFile, layout.Bytes()), layout, vector.NewFingerprint(layout), nil)
	now := began
	for ; wanted.Result() == nil && now.Unix() < 60; now = now.Add(50 * time.Millisecond) {
		fetcher.FetchCopy(now, wanted, ids)
		for _, letter := range fetcher.Letters() {
			if holder := holders[letter.To]; holder != nil && now.Sub(began) >= connectedAfter {
				relay(now, fetcher, holder, letter, func(*wire.Frame) {})
			}
		}
	}
	if took := now.Sub(began); took > 2*connectedAfter {
		t.Errorf("the fetch took %v", took)
	}
}

func TestAHolderSendsNothingTwiceNorWhatWasGivenUp(t *testing.T) {
	layout := vector.Layout{Values: 8, ChunkValues: 8}
	for givenUp, want := range map[bool]int{false: 1, true: 0} {
		_, digest, holders := heldByThree(layout)
		fetcher, now := member.New(fetcherID, layout.ChunkValues, nil), time.Unix(0, 0)
		wanted := fetcher.AddCopy(step, digest, make(smallFile, layout.Bytes()), layout, vector.NewFingerprint(layout), nil)
		for ; now.Unix() < 10; now = now.Add(250 * time.Millisecond) { // the holder is busy, and so is asked again and again
			fetcher.FetchCopy(now, wanted, []uint64{1})
		}
		if givenUp {
			fetcher.StopFetching(wanted)
		}
		for _, letter := range fetcher.Letters() {
			holders[1].Receive(now, fetcherID, letter.Frame)
		}
		sent := 0
		for _, ok := holders[1].NextKept(fetcherID, nil); ok; _, ok = holders[1].NextKept(fetcherID, nil) {
			sent++
		}
		if sent != want {
			t.Errorf("given up is %v, and the only chunk is sent %d times", givenUp, sent)
		}
	}
}

func TestAFetchDoesNotWaitForASlowHolder(t *testing.T) {
	layout := vector.Layout{Values: 8000, ChunkValues: 8}
	_, digest, holders := heldByThree(layout)
	fetcher, began := member.New(fetcherID, layout.ChunkValues, nil), time.Unix(0, 0)
	wanted := fetcher.AddCopy(step, digest, make(smallFile, layout.Bytes()), layout, vector.NewFingerprint(layout), nil)
	now := began
	for ; wanted.Result() == nil && now.Unix() < 60; now = now.Add(100 * time.Millisecond) {
		fetcher.FetchCopy(now, wanted, []uint64{1, 2, 3})
		for _, letter := range fetcher.Letters() {
			holders[letter.To].Receive(now, fetcherID, letter.Frame)
		}
		for i, chunks := range []int{20, 20, 1} {
			for range chunks {
				if f, ok := holders[uint64(i+1)].NextKept(fetcherID, nil); ok {
					fetcher.Receive(now, uint64(i+1), f)
				}
			}
		}
	}
	if took := now.Sub(began); took > 4*time.Second {
		t.Errorf("the fetch took %v", took)
	}
}

// A joiner turns to a newer state twice a second, and its downlink carries four chunks in that second.
// It returns how many chunks are on their way after a minute.
func churnOnATrickle(fetcher *member.Member, now time.Time) int {
	type parcel struct {
		from  uint64
		frame wire.Frame
	}
	layout := vector.Layout{Values: 200, ChunkValues: 8}
	data, digest, holders := heldByThree(layout)
	var all vector.Set
	all.AddRange(0, layout.Chunks())
	fingerprint, _ := vector.Scan(data, layout, func(int, []byte) error { return nil })
	var queue []parcel
	for newest := uint64(step + 1); newest <= step+120; newest++ {
		for _, holder := range holders {
			holder.AddCopy(newest, digest, data, layout, fingerprint, all)
		}
		wanted := fetcher.AddCopy(newest, digest, make(smallFile, layout.Bytes()), layout, vector.NewFingerprint(layout), nil)
		for range 2 {
			now = now.Add(250 * time.Millisecond)
			fetcher.FetchCopy(now, wanted, []uint64{1, 2, 3})
			for _, letter := range fetcher.Letters() {
				holder := holders[letter.To]
				holder.Receive(now, fetcherID, letter.Frame)
				for f, ok := holder.NextKept(fetcherID, nil); ok; f, ok = holder.NextKept(fetcherID, nil) {
					queue = append(queue, parcel{letter.To, f})
				}
			}
			if len(queue) > 0 {
				fetcher.Receive(now, queue[0].from, queue[0].frame)
				queue = queue[1:]
			}
		}
		fetcher.DropCopy(wanted)
	}
	fetcher.Letters()
	return len(queue)
}

func TestCopiesThatAreGivenUpDoNotClogATrickle(t *testing.T) {
	if queued := churnOnATrickle(member.New(fetcherID, 8, nil), time.Unix(0, 0)); queued > 12 {
		t.Errorf("%d chunks are on their way", queued)
	}
}

func TestAHolderIsAskedAgainThoughWhatItOwedNeverCame(t *testing.T) {
	layout := vector.Layout{Values: 200, ChunkValues: 8}
	_, digest, holders := heldByThree(layout)
	fetcher := member.New(fetcherID, layout.ChunkValues, nil)
	churnOnATrickle(fetcher, time.Unix(0, 0))
	wanted := fetcher.AddCopy(step, digest, make(smallFile, layout.Bytes()), layout, vector.NewFingerprint(layout), nil)
	for now := time.Unix(60, 0); wanted.Result() == nil; now = now.Add(50 * time.Millisecond) {
		if now.Unix() >= 63 {
			t.Fatal("the copy is not whole")
		}
		fetcher.FetchCopy(now, wanted, []uint64{1, 2, 3})
		for _, letter := range fetcher.Letters() {
			relay(now, fetcher, holders[letter.To], letter, func(*wire.Frame) {})
		}
	}
}

func TestACopyFromAFarHolderDoesNotCrawlBesideDeadOnes(t *testing.T) {
	const roundTrip = 300 * time.Millisecond
	layout := vector.Layout{Values: 8000, ChunkValues: 8}
	took := func(ids ...uint64) time.Duration {
		_, digest, holders := heldByThree(layout)
		fetcher, began := member.New(fetcherID, layout.ChunkValues, nil), time.Unix(0, 0)
		wanted := fetcher.AddCopy(step, digest, make(smallFile, layout.Bytes()), layout, vector.NewFingerprint(layout), nil)
		now := began
		for ; wanted.Result() == nil && now.Unix() < 600; now = now.Add(roundTrip) {
			fetcher.FetchCopy(now, wanted, ids)
			for _, letter := range fetcher.Letters() {
				if holder := holders[letter.To]; holder != nil {
					relay(now, fetcher, holder, letter, func(*wire.Frame) {})
				}
			}
		}
		return now.Sub(began)
	}
	if alone, beside := took(1), took(11, 12, 13, 14, 15, 16, 1); beside > alone+10*time.Second {
		t.Errorf("it takes %v beside six dead holders, and %v without them", beside, alone)
	}
}

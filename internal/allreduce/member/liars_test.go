package member_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

const (
	liarID    = 3
	fetchTick = 100 * time.Millisecond
)

// A falseHolder says that it has the right vector, and gives what it likes.
type falseHolder struct {
	*member.Member
	ticks      int
	askedAlone bool // the fetcher has turned wary
	last       []wire.Frame
}

// garble returns wrong bytes for the next chunks that it has been asked for.
func (l *falseHolder) garble(chunks int) (frames []wire.Frame) {
	for range chunks {
		if f, ok := l.NextKept(fetcherID, nil); ok {
			f.Payload[0]++
			f.Checksum = vector.Checksum(f.Payload)
			frames = append(frames, f)
			l.last = []wire.Frame{f}
		}
	}
	return frames
}

// Each lie is what a false holder sends in one tick.
var holdersLies = map[string]func(*falseHolder) []wire.Frame{
	"garbles": func(l *falseHolder) []wire.Frame { return l.garble(100) },
	"drips once it is asked alone": func(l *falseHolder) []wire.Frame {
		if !l.askedAlone {
			return l.garble(100)
		} else if l.ticks%10 == 0 {
			return l.garble(1)
		}
		return nil
	},
	"spoils each copy and leaves it to others": func(l *falseHolder) []wire.Frame {
		frames := l.garble(1000)
		if l.askedAlone {
			return slices.DeleteFunc(frames, func(f wire.Frame) bool { return f.Chunk > 0 })
		}
		return frames
	},
	"repeats one chunk": func(l *falseHolder) []wire.Frame {
		if l.last == nil {
			l.garble(1)
		}
		return slices.Repeat(l.last, 20)
	},
}

// fetchBesideALiar returns how long it takes to get a copy, or a step's result, that one holder alone gives in 1000/pace ticks.
func fetchBesideALiar(ids []uint64, isResult bool, pace int, lie func(*falseHolder) []wire.Frame) time.Duration {
	layout := vector.Layout{Values: 8000, ChunkValues: 8}
	_, digest, holders := heldByThree(layout)
	fetcher, liar, began := member.New(fetcherID, layout.ChunkValues, smallStorage{}), &falseHolder{Member: holders[liarID]}, time.Unix(0, 0)
	var wanted *member.Outcome
	var fetch func(time.Time)
	if isResult {
		receipt := &pb.Receipt{Step: step, Values: uint64(layout.Values), Digest: digest[:]}
		for _, id := range ids {
			receipt.Members = append(receipt.Members, &pb.Receipt_Member{Id: id})
		}
		fetcher.Decide(receipt)
		wanted, fetch = fetcher.Outcome(step), func(now time.Time) { fetcher.Fetch(now, step) }
	} else {
		c := fetcher.AddCopy(step, digest, make(smallFile, layout.Bytes()), layout, vector.NewFingerprint(layout), nil)
		wanted, fetch = &c.Outcome, func(now time.Time) { fetcher.FetchCopy(now, c, ids) }
	}
	now := began
	for ; wanted.Result() == nil && now.Sub(began) < 15*time.Minute; now = now.Add(fetchTick) {
		fetch(now)
		for _, letter := range fetcher.Letters() {
			liar.askedAlone = liar.askedAlone || letter.Frame.Coding == 1
			holders[letter.To].Receive(now, fetcherID, letter.Frame)
		}
		liar.ticks++
		for _, f := range lie(liar) {
			fetcher.Receive(now, liarID, f)
		}
		for id := uint64(1); id < liarID; id++ {
			for range pace {
				if f, ok := holders[id].NextKept(fetcherID, nil); ok {
					fetcher.Receive(now, id, f)
				}
			}
		}
	}
	return now.Sub(began)
}

func TestAFalseHolderOfTheRightVectorCostsAFetchOnlyTime(t *testing.T) {
	for name, lie := range holdersLies {
		for _, isResult := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", result ", isResult), func(t *testing.T) {
				for _, ids := range [][]uint64{{liarID, 1}, {1, liarID}, {liarID, 1, 2}, {1, liarID, 2}, {1, 2, liarID}} {
					// At the slow pace, an honest holder's first turns are too short for it.
					for pace, limit := range map[int]time.Duration{20: 40 * time.Second, 2: 8 * time.Minute} {
						if took := fetchBesideALiar(ids, isResult, pace, lie); took > limit {
							t.Errorf("from %v at %d chunks a tick, the fetch took %v", ids, pace, took)
						}
					}
				}
			})
		}
	}
}

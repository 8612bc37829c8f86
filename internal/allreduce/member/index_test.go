package member_test

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

var indexedLayout = vector.Layout{Values: 64*200 + 3, ChunkValues: 64}

// An indexed member has some of one vector.
type indexed struct {
	*member.Member
	file smallFile
	copy *member.Copy
}

func rightVector() (smallFile, vector.Digest) {
	right := make(smallFile, indexedLayout.Bytes())
	_, _ = rand.NewChaCha8([32]byte{}).Read(right)
	return right, fingerprintOf(right).Digest()
}

func fingerprintOf(file smallFile) vector.Fingerprint {
	return testkit.Must(vector.Scan(file, indexedLayout, func(int, []byte) error { return nil }))
}

func newIndexed(id uint64, file smallFile, chunks int) indexed {
	_, digest := rightVector()
	var have vector.Set
	have.AddRange(0, chunks)
	m := indexed{Member: member.New(id, indexedLayout.ChunkValues, nil), file: file}
	m.copy = m.AddCopy(step, digest, file, indexedLayout, fingerprintOf(file), have)
	m.copy.Index()
	return m
}

func wholeHolder(id uint64) indexed {
	right, _ := rightVector()
	return newIndexed(id, right, indexedLayout.Chunks())
}

// fetchUntil lets ten seconds pass at most.
func (m indexed) fetchUntil(done func() bool, holders []indexed, onWay func(from uint64, f *wire.Frame)) {
	var ids []uint64
	for _, h := range holders {
		ids = append(ids, h.ID())
	}
	for now := time.Unix(0, 0); !done() && now.Unix() < 10; now = now.Add(50 * time.Millisecond) {
		m.FetchCopy(now, m.copy, ids)
		for _, letter := range m.Letters() {
			for _, h := range holders {
				if h.ID() == letter.To {
					relay(now, m.Member, h.Member, letter, func(f *wire.Frame) { onWay(h.ID(), f) })
				}
			}
		}
	}
}

func (m indexed) isWhole() bool { return m.copy.Result() != nil }

func TestAFalseHolderCostsOnlyWhatItWasFirstAskedFor(t *testing.T) {
	const liar = 1
	right, digest := rightVector()
	for name, name64 := range map[string]uint64{"chunks": digest.Short(), "index": ^digest.Short()} {
		fetcher, honest, lies := newIndexed(fetcherID, make(smallFile, len(right)), 0), 0, 0
		fetcher.fetchUntil(fetcher.isWhole, []indexed{wholeHolder(liar), wholeHolder(2)}, func(from uint64, f *wire.Frame) {
			if from == liar && f.Name == name64 {
				f.Payload[0]++
				f.Checksum, lies = vector.Checksum(f.Payload), lies+1
			} else if f.Name == digest.Short() {
				honest++
			}
		})
		if !bytes.Equal(fetcher.file, right) || lies == 0 || honest > indexedLayout.Chunks()*3/2 {
			t.Errorf("with false %s: whole %v after %d false and %d true chunks", name, fetcher.isWhole(), lies, honest)
		}
	}
}

func TestNoFalseChunkIsEverWritten(t *testing.T) {
	right, digest := rightVector()
	fetcher, lies := newIndexed(fetcherID, make(smallFile, len(right)), 0), 0
	fetcher.fetchUntil(fetcher.isWhole, []indexed{wholeHolder(1)}, func(_ uint64, f *wire.Frame) {
		if f.Name == digest.Short() {
			f.Payload[0]++
			f.Checksum, lies = vector.Checksum(f.Payload), lies+1
		}
	})
	if !bytes.Equal(fetcher.file, make([]byte, len(right))) || lies == 0 || lies > indexedLayout.Chunks()/2 { // it is not asked again
		t.Errorf("it holds %d bytes after %d false chunks", fetcher.copy.HeldBytes(), lies)
	}
}

func TestAFetcherServesThePartThatItHasChecked(t *testing.T) {
	right, _ := rightVector()
	ahead, behind := newIndexed(2, make(smallFile, len(right)), 0), newIndexed(fetcherID, make(smallFile, len(right)), 0)
	ahead.fetchUntil(func() bool { return ahead.copy.HeldBytes() > int64(len(right)/4) }, []indexed{wholeHolder(1)}, func(uint64, *wire.Frame) {})
	behind.fetchUntil(behind.isWhole, []indexed{ahead}, func(uint64, *wire.Frame) {})
	if held := behind.copy.HeldBytes(); ahead.isWhole() || held < int64(len(right)/8) || !bytes.Equal(behind.file[:held], right[:held]) {
		t.Errorf("it has %d of the other's %d bytes", held, ahead.copy.HeldBytes())
	}
}

func TestAFalseChunkOfAnEarlierLifeIsNeitherServedNorKept(t *testing.T) {
	right, digest := rightVector()
	begun := bytes.Clone(right)
	begun[0]++
	resumed, other := newIndexed(2, begun, 150), newIndexed(fetcherID, make(smallFile, len(right)), 0)
	other.fetchUntil(other.isWhole, []indexed{resumed}, func(uint64, *wire.Frame) { t.Fatal("it serves what it has not checked") })
	fetched := 0
	resumed.fetchUntil(resumed.isWhole, []indexed{wholeHolder(1)}, func(_ uint64, f *wire.Frame) {
		if f.Name == digest.Short() {
			fetched++
		}
	})
	if !bytes.Equal(resumed.file, right) || fetched != indexedLayout.Chunks()-149 {
		t.Errorf("whole %v after %d chunks", resumed.isWhole(), fetched)
	}
}

func TestAPrivateCopyIsNotServed(t *testing.T) {
	holder, fetcher := wholeHolder(1), newIndexed(fetcherID, make(smallFile, indexedLayout.Bytes()), 0)
	holder.copy.IsPrivate = true
	fetcher.fetchUntil(fetcher.isWhole, []indexed{holder}, func(uint64, *wire.Frame) { t.Fatal("it is") })
}

package check

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"

	"github.com/zeebo/blake3"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/reference"
)

// With a lossy codec a contribution depends on its peer's feedback, and so on all that the peer's process has had
// counted before. Rounds are therefore checked in order, and each peer's feedback is kept in memory.

// A codedVector lists a vector's coded chunks.
type codedVector [][]byte

// A feedback is what one life of a peer has to add to its next contribution.
type feedback struct {
	rest  codedVector
	life  int
	stage int
	plan  uint64
}

func (r *run) isCoded() bool { return r.Work.Codec != reference.Float32 }

// recode reports whether a hand-in, with the feedback that it was due, has the given name. If so it has been counted.
func (r *round) recode(e history.Event, name string) (codedVector, bool) {
	if e.Weight == 0 {
		return nil, name == weightlessHandIn
	}
	life, _ := slices.BinarySearch(r.startsS[e.Name], e.AtS)
	due := []codedVector{nil}
	switch f := r.feedbacks[e.Name]; {
	case f.life != life:
	case r.Work.Stages > 1 && f.plan != r.receipt.Plan:
		due = append(due, f.rest) // the history does not say whether it had been told of a move
	case f.stage == r.stage:
		due[0] = f.rest
	}
	for _, earlier := range due {
		if coded, rest := r.contribute(e.Seed, earlier); coded.digest()[:handInDigits] == name {
			r.feedbacks[e.Name] = feedback{rest, life, r.stage, r.receipt.Plan}
			return coded, true
		}
	}
	return nil, false
}

func (r *run) contribute(seed uint64, earlier codedVector) (coded, rest codedVector) {
	coded, rest = make(codedVector, r.codedChunks()), make(codedVector, r.codedChunks())
	r.eachCodedChunk(func(chunk, first, values int) {
		input, carried := make([]byte, 4*values), []byte(nil)
		history.FillInput(input, seed, 4*uint64(first))
		if earlier != nil {
			carried = earlier[chunk]
		}
		coded[chunk], rest[chunk] = r.Work.Codec.Contribute(input, carried)
	})
	return coded, rest
}

// codecAverage is average for inputs that have been recoded.
func (r *round) codecAverage(inputs []input) (digest, hash string) {
	result, plain := make(codedVector, r.codedChunks()), make([]byte, 4*r.Work.Values())
	groups := groupsOf(inputs)
	r.eachCodedChunk(func(chunk, first, values int) {
		terms := make([][]reference.Term, len(groups))
		for group, members := range groups {
			for _, m := range members {
				terms[group] = append(terms[group], reference.Term{Coded: m.coded[chunk], Weight: m.weight})
			}
		}
		result[chunk] = r.Work.Codec.Average(terms, r.step, first)
		copy(plain[4*first:], r.Work.Codec.Plain(result[chunk], values))
	})
	hash, _ = history.HashResult(bytes.NewReader(plain)) // memory cannot fail
	return result.digest(), hash
}

func (r *run) codedChunks() int {
	return (r.Work.Codec.Bytes(int(r.Work.Values())) + chunkBytes - 1) / chunkBytes
}

func (r *run) eachCodedChunk(do func(chunk, first, values int)) {
	unitValues, unitBytes := r.Work.Codec.Block()
	chunkValues := chunkBytes / unitBytes * unitValues
	inParallel(r.codedChunks(), runtime.GOMAXPROCS(0), func(chunk int) {
		first := chunk * chunkValues
		do(chunk, first, min(chunkValues, int(r.Work.Values())-first))
	})
}

func (v codedVector) digest() string {
	var hashes []byte
	for _, chunk := range v {
		hash := blake3.Sum256(chunk)
		hashes = append(hashes, hash[:]...)
	}
	return fmt.Sprintf("%x", blake3.Sum256(hashes))
}

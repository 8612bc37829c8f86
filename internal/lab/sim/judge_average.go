package sim

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/zeebo/blake3"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/pb"
)

// The first promise. The arithmetic is that of docs/local-api.md, written anew.

type handInKey struct {
	id, step uint64
	allreduce.Contribution
}

type handIn struct {
	data []byte
	at   time.Duration
}

func (j *judge) handedIn(p *peer, step uint64, named allreduce.Contribution, data []byte) {
	key := handInKey{p.id, step, named}
	if _, known := j.handIns[key]; !known {
		j.handIns[key] = handIn{bytes.Clone(data), j.w.now}
	}
}

func (j *judge) handInOf(r *pb.Receipt, m *pb.Receipt_Member) handIn {
	h, ok := j.handIns[handInKey{m.Id, r.Step, allreduce.Contribution{HandIn: m.HandIn, Weight: m.Claim()}}]
	if isIdle := j.w.isPipelined() && m.Weight == 0; !ok && !isIdle {
		j.violate(rightAverage, "%s never handed in %016x with weight %g for step %d", j.w.nameOf(m.Id), m.HandIn, m.Weight, r.Step)
	}
	return h
}

type weighted struct {
	data   []byte
	weight float64
}

func weightedMean(terms []weighted) weighted {
	var mean weighted
	for _, term := range terms {
		mean.weight += term.weight
	}
	for offset := 0; offset < len(terms[0].data); offset += 4 {
		sum := 0.0
		for _, term := range terms {
			sum += float64(term.weight * float64(math.Float32frombits(binary.LittleEndian.Uint32(term.data[offset:]))))
		}
		mean.data = binary.LittleEndian.AppendUint32(mean.data, math.Float32bits(float32(sum/mean.weight)))
	}
	return mean
}

func plainAverage(groups [][]weighted) []byte {
	var means []weighted
	for _, terms := range groups {
		means = append(means, weightedMean(terms))
	}
	if len(means) == 1 {
		return means[0].data
	}
	return weightedMean(means).data
}

// checkAverage works out the average that a receipt fixes, and holds the receipt's digest against it.
func (j *judge) checkAverage(r *pb.Receipt) {
	groups := make([][]weighted, len(j.w.ledger.planIn(r.Stage, r.Step).Stages[r.Stage].Groups))
	for _, m := range r.Members {
		if h := j.handInOf(r, m); m.Weight > 0 {
			groups[m.Group] = append(groups[m.Group], weighted{h.data, m.Weight})
		}
	}
	if groups = slices.DeleteFunc(groups, func(terms []weighted) bool { return terms == nil }); len(groups) == 0 {
		j.violate(rightAverage, "step %d is committed without any weight", r.Step)
	}
	j.checkExact(r)
	var chunks [][]byte
	var plain []byte
	if j.w.hasTarget {
		piece := j.codedAverage(r)
		chunks, plain = piece.Chunks, piece.Plain
	} else {
		plain = plainAverage(groups)
		chunks = slices.Collect(slices.Chunk(plain, 4*j.w.layout.ChunkValues))
	}
	j.averages[stepKey{r.Stage, r.Step}], j.results[stepKey{r.Stage, r.Step}] = slices.Concat(chunks...), plain

	var hashes []byte
	for _, chunk := range chunks {
		hash := blake3.Sum256(chunk)
		hashes = append(hashes, hash[:]...)
	}
	if digest := blake3.Sum256(hashes); !bytes.Equal(digest[:], r.Digest) {
		j.violate(rightAverage, "step %d is committed with a digest that is not its members' average's", r.Step)
	}
}

func (j *judge) averageOf(r *pb.Receipt) []byte { return j.averages[stepKey{r.Stage, r.Step}] }

// delivered checks the bytes that a trainer gets.
func (j *judge) delivered(p *peer, r *pb.Receipt, data []byte, fetched bool) {
	j.w.say(p.name, "gets the result of step %d", r.Step)
	if !bytes.Equal(data, j.results[stepKey{r.Stage, r.Step}]) {
		j.violate(rightAverage, "%s gets bytes for step %d that are not the receipt's average", p.name, r.Step)
	}
	if j.w.tally.Results++; fetched {
		j.w.tally.Fetched++
	}
	j.noteWait(p, r.Step)
	if p.trainer.call.averaging && !p.isForger() && j.isComplete(r) {
		j.noteAnswer(r.Step)
	}
}

package sim

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/zeebo/blake3"

	"github.com/commonweal/swarmweave/internal/lab/reference"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/round"
)

// The first promise, and that nothing confirmed is lost. The arithmetic is that of docs/local-api.md, written anew.

// A committed result is on this many disks, for this many steps.
const (
	copiesOnDisk = 3
	keptSteps    = 64
)

type handInKey struct {
	id, step uint64
	round.Contribution
}

type handIn struct {
	data []byte
	at   time.Duration
	// With a lossy codec data is coded, and leaves a rest to the life that handed it in.
	rest []byte
	life uint64
}

func (j *judge) handedIn(p *peer, step uint64, named round.Contribution, data []byte) {
	key := handInKey{p.id, step, named}
	if _, known := j.handIns[key]; !known {
		h := handIn{data: bytes.Clone(data), at: j.w.now}
		if j.w.codec() != reference.Float32 {
			j.recode(p, &h)
		}
		j.handIns[key] = h
	}
}

func (j *judge) handInOf(r *pb.Receipt, m *pb.Receipt_Member) handIn {
	h, ok := j.handIns[handInKey{m.Id, r.Step, round.Contribution{HandIn: m.HandIn, Weight: m.Weight}}]
	if !ok {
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
	groups := make([][]weighted, len(j.w.ledger.planFor(r.Step).Stages[r.Stage].Groups))
	for _, m := range r.Members {
		if h := j.handInOf(r, m); m.Weight > 0 {
			groups[m.Group] = append(groups[m.Group], weighted{h.data, m.Weight})
		}
	}
	if groups = slices.DeleteFunc(groups, func(terms []weighted) bool { return terms == nil }); len(groups) == 0 {
		j.violate(rightAverage, "step %d is committed without any weight", r.Step)
	}
	var average []byte
	if j.w.codec() == reference.Float32 {
		average = plainAverage(groups)
	} else {
		average = j.codedAverage(r, groups)
	}
	j.averages[stepKey{r.Stage, r.Step}] = average

	var hashes []byte
	for chunk := range slices.Chunk(average, j.w.codec().Bytes(j.w.layout.ChunkValues)) {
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
	if !bytes.Equal(data, j.w.asFloats(j.averageOf(r))) {
		j.violate(rightAverage, "%s gets bytes for step %d that are not the receipt's average", p.name, r.Step)
	}
	if j.w.tally.Results++; fetched {
		j.w.tally.Fetched++
	}
	if p.trainer.call.averaging && j.isComplete(r) {
		j.noteAnswer(r.Step)
	}
}

// A copyOnDisk is a file that was synced, and whose peer has not removed it. A fault may have.
type copyOnDisk struct {
	id uint64
	*file
}

func (j *judge) kept(f *file) { j.synced = append(j.synced, copyOnDisk{f.machine.id, f}) }

// hasCopy reports whether a peer has done all that it could to keep a step's result.
func (j *judge) hasCopy(id uint64, r *pb.Receipt) bool {
	return slices.ContainsFunc(j.synced, func(c copyOnDisk) bool {
		return c.id == id && c.snapshot == nil && c.step == r.Step && (j.rotted[c.file] || bytes.Equal(c.synced, j.averageOf(r)))
	})
}

func (j *judge) checkCopies(r *pb.Receipt) {
	copies := 0
	for _, m := range r.Members {
		if m.OnDisk && !j.hasCopy(m.Id, r) {
			j.violate(durable, "%s is said to have step %d on disk, and has not", j.w.nameOf(m.Id), r.Step)
		} else if m.OnDisk {
			copies++
		}
	}
	if copies < min(copiesOnDisk, len(r.Members)) {
		j.violate(durable, "step %d is committed by %d members, with %d copies on disk", r.Step, len(r.Members), copies)
	}
}

// removed checks that a peer does not throw away a copy on which a receipt counts.
func (j *judge) removed(f *file) {
	if f.synced == nil || j.rotted[f] {
		return
	}
	j.synced = slices.DeleteFunc(j.synced, func(c copyOnDisk) bool { return c.file == f })
	if j.w.hasState() {
		j.checkStates(f.machine)
	}
	id := f.machine.id
	r := j.w.ledger.receipt(j.w.ledger.stageOf(id, f.step, 0), f.step)
	counted := slices.ContainsFunc(r.GetMembers(), func(m *pb.Receipt_Member) bool { return m.Id == id && m.OnDisk })
	if f.snapshot == nil && counted && !j.hasCopy(id, r) && f.machine.peer.member.Schedule().GetStep() <= f.step+keptSteps {
		j.violate(durable, "%s removes its copy of step %d", f.machine.name, f.step)
	}
}

// isWithinReach reports whether the faults have left a sound copy that a peer could get, now or when they are over.
func (j *judge) isWithinReach(p *peer, r *pb.Receipt) bool {
	return slices.ContainsFunc(r.Members, func(member *pb.Receipt_Member) bool {
		m := j.w.byID[member.Id]
		return m.id == member.Id && member.OnDisk && !m.gone && (m == p.machine || m.open || p.open) &&
			slices.ContainsFunc(m.files, func(f *file) bool { return !f.removed && bytes.Equal(f.data, j.averageOf(r)) })
	})
}

package guard

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/voice"
)

// A result's digest draws some chunks. Every member sketches how far its own part is from the result there, and the conductor
// averages the sketches. For a true mean they cancel but for the result's coding, whatever the gradients are like and however few
// the members. Each member that has not spoken leaves room for its part. Any one can spoil the sums, so they are never held against a key.

const drawnChunks, sketchValues = 16, 16

// Draw picks one chunk from each of some equal stretches of a vector, and then one from each slice that has none yet.
func Draw(digest vector.Digest, chunks int, owned []allreduce.Slice) []uint32 {
	dice, drawn := rand.New(rand.NewChaCha8(digest)), make([]uint32, min(drawnChunks, chunks))
	pick := func(from, to int) uint32 { return uint32(from + dice.IntN(to-from)) }
	for i := range drawn {
		drawn[i] = pick(i*chunks/len(drawn), (i+1)*chunks/len(drawn))
	}
	for _, slice := range owned {
		if slice.From < slice.To && !slices.ContainsFunc(drawn, func(chunk uint32) bool { return slice.From <= int(chunk) && int(chunk) < slice.To }) {
			drawn = append(drawn, pick(slice.From, slice.To))
		}
	}
	return drawn
}

// commonDraw has the slices' chunks only if all members have sketched the same ones. Slices move, so the conductor's may be newer
// than theirs. And any chunk may be all a silent member's, which would cost a stage of many slices a retry in too many steps.
func commonDraw(peers []Peer, result Result) []uint32 {
	stretches := Draw(result.Digest, result.Chunks, nil)
	var draws [][]uint32
	for _, p := range peers {
		if p.contributes() {
			draws = append(draws, p.Measures.GetDrawn())
		}
	}
	draws = slices.CompactFunc(draws, slices.Equal)
	if len(draws) != 1 || len(draws[0]) <= len(stretches) {
		return stretches
	}
	return append(stretches, draws[0][len(stretches):]...)
}

// AppendResidual takes a drawn chunk of a member's part, as its owner decodes it, and of the result. It appends the result's norm, and
// a count sketch of their difference. It reports false if one of those is too large to be sent.
func AppendResidual(residuals []float32, digest vector.Digest, part, result []float32) ([]float32, bool) {
	var sums [1 + sketchValues]float64
	sums[0] = math.Sqrt(dot(result, result))
	dice, signs := rand.NewPCG(binary.LittleEndian.Uint64(digest[:]), uint64(len(residuals))), uint64(0)
	for i, value := range part {
		if i%64 == 0 {
			signs = dice.Uint64()
		}
		sums[1+i%sketchValues] += (float64(value) - float64(result[i])) * (float64(signs>>(i%64)&1)*2 - 1)
	}
	for _, sum := range sums {
		if !(math.Abs(sum) <= math.MaxFloat32) {
			return nil, false
		}
		residuals = append(residuals, float32(sum))
	}
	return residuals, true
}

// A proof is what the sums say of one owner's chunks.
type proof uint8

const (
	untested proof = iota
	addsUp
	refuted
)

// addUp returns each seat's proof, and the owners of the worst chunk if any is refuted.
func addUp(peers []Peer, result Result) (proofs []proof, worstOwners []int) {
	// One true chunk in 10^10 has over five times the error that is expected. A negated one has an error of three times its squares, or more.
	const chance, telling = 4, 1.5
	type tally struct{ errors, chunks float64 }
	tallies := make([]tally, len(peers))
	proofs = make([]proof, len(peers))
	drawn, worst := commonDraw(peers, result), 0.0
	// A group's mean is the result plus its deviation from that, so it has at most twice the squares of both.
	chunkErrors, isComplete := relativeErrors(peers, len(drawn), result.Noise+2*result.MeansNoise)
	for i, relative := range chunkErrors {
		for _, seat := range result.ownersOf(int(drawn[i])) {
			t := tallies[seat]
			tallies[seat] = tally{t.errors + relative, t.chunks + 1}
		}
	}
	for i, relative := range chunkErrors {
		owners := result.ownersOf(int(drawn[i]))
		for _, seat := range owners {
			t := tallies[seat]
			switch most := 1 + chance/math.Sqrt(t.chunks); {
			case t.errors > most*t.chunks:
				proofs[seat] = refuted
				if relative > worst {
					worst, worstOwners = relative, owners
				}
			case isComplete && most*result.Noise < telling:
				proofs[seat] = addsUp
			}
		}
	}
	return proofs, worstOwners
}

// relativeErrors has each drawn chunk's squared error, over what a true mean is expected to have. It is complete if all members have spoken.
func relativeErrors(peers []Peer, chunks int, noise float64) (errors []float64, isComplete bool) {
	const rounding = 1e-10
	var members []Peer
	var total, heard, unheard float64
	whole, _ := resultNorm(peers)
	groups, isComplete := 0, true
	for _, p := range peers {
		if !p.contributes() {
			continue
		}
		total += p.Weight
		if len(p.Measures.GetResiduals()) >= chunks*(1+sketchValues) {
			members, groups, heard = append(members, p), max(groups, p.Group+1), heard+p.Weight*p.Norm*p.Norm
		} else {
			isComplete, unheard = false, unheard+p.Weight*p.Weight*(p.Norm*p.Norm+whole*whole)
		}
	}
	if !isComplete && heard == 0 {
		return nil, false
	}
	parts, sums := make([]float64, groups), make([]float64, groups)
	for _, p := range members {
		parts[p.Group] += p.Weight / total
	}
	for chunk := range chunks {
		first := chunk * (1 + sketchValues)
		var norms voice.Words
		for _, p := range members {
			norms.Add(p.Person, float64(p.Measures.Residuals[first]))
		}
		var off, ofMembers, ofGroups float64
		for i := first + 1; i <= first+sketchValues; i++ {
			mean := 0.0
			clear(sums)
			for _, p := range members {
				part, value := p.Weight/total, float64(p.Measures.Residuals[i])
				mean, sums[p.Group], ofMembers = mean+part*value, sums[p.Group]+part*value, ofMembers+part*value*value
			}
			for group, sum := range sums { // the groups' means are coded too, and may be larger than the result
				ofGroups += (sum - parts[group]*mean) * (sum - parts[group]*mean)
			}
			off += mean * mean
		}
		norm := norms.Lower()
		expected := noise*(norm*norm+ofGroups) + rounding*(norm*norm+ofMembers) + leastNorm*leastNorm
		if !isComplete { // the chunk has as much of the silent members' squares as of the others'
			expected += unheard / total / heard * (norm*norm + ofMembers)
		}
		errors = append(errors, off/expected)
	}
	return errors, isComplete
}

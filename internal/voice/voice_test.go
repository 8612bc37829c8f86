package voice_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/voice"
)

func TestKeysDecideIfAllAreNobodysOrOnePersons(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for keys := 1; keys <= 60; keys++ {
		var words voice.Words
		var poll voice.Poll
		values, ayes, person := make([]float64, keys), 0, uint64(dice.IntN(2))
		for i := range values {
			values[i] = dice.Float64()
			words.Add(person, values[i])
			if poll.Add(person, values[i] < 0.5); values[i] < 0.5 {
				ayes++
			}
		}
		slices.Sort(values)
		if words.Lower() != values[(keys-1)/2] || words.Upper() != values[keys/2] || words.Voices() != keys {
			t.Errorf("%v: the medians are %v and %v, of %d voices", values, words.Lower(), words.Upper(), words.Voices())
		}
		if poll.Most() != (2*ayes > keys) || poll.Half() != (2*ayes >= keys) || poll.IsQuorum() != (2*ayes >= keys) {
			t.Errorf("%d of %d: most %v, half %v, a quorum %v", ayes, keys, poll.Most(), poll.Half(), poll.IsQuorum())
		}
	}
}

func TestTwoPersonsTieHoweverManyKeysEachHas(t *testing.T) {
	for many := 1; many <= 70; many++ {
		for _, few := range []int{1, 23, 64} {
			var ayes, noes voice.Poll
			for _, person := range slices.Concat(slices.Repeat([]uint64{7}, many), slices.Repeat([]uint64{8}, few)) {
				ayes.Add(person, person == 7)
				noes.Add(person, person != 7)
			}
			if ayes.Most() || noes.Most() {
				t.Errorf("%d keys against %d are no tie", many, few)
			}
		}
	}
}

func TestNoNumberOfKeysOutweighsTwoPersons(t *testing.T) {
	for _, keys := range []int{1, 2, 23, 50_000} {
		var words voice.Words
		var poll voice.Poll
		for i := range keys {
			words.Add(7, float64(100+i))
			poll.Add(7, true)
		}
		for _, person := range []uint64{0, 8} {
			words.Add(person, 1)
			poll.Add(person, false)
		}
		if words.Upper() != 1 || words.Voices() != 3 || poll.Half() || poll.IsQuorum() {
			t.Errorf("%d keys: a median of %v, %d voices, half %v, a quorum %v", keys, words.Upper(), words.Voices(), poll.Half(), poll.IsQuorum())
		}
	}
}

// A roll call rests on this: if those who are absent are no quorum, no quorum is among them.
func TestAQuorumStaysOneAsItGrows(t *testing.T) {
	persons := []uint64{0, 0, 1, 1, 1, 2, 2, 3}
	isQuorum := func(keys int) bool {
		var poll voice.Poll
		for i, person := range persons {
			poll.Add(person, keys>>i&1 == 1)
		}
		return poll.IsQuorum()
	}
	for keys := range 1 << len(persons) {
		for i := range persons {
			if isQuorum(keys) && !isQuorum(keys|1<<i) {
				t.Fatalf("%08b is a quorum, but not with key %d", keys, i)
			}
		}
	}
}

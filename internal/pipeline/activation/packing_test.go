package activation

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"testing"
)

// Peers of unlike processors decode each other's parcels, so the tables are part of the protocol.
func TestTheTablesAreTheSameEverywhere(t *testing.T) {
	sum := crc32.NewIEEE()
	for _, m := range models() {
		if err := binary.Write(sum, binary.LittleEndian, m.bySlot[:]); err != nil {
			t.Fatal(err)
		}
	}
	if sum.Sum32() != 0x1cd8bfaf {
		t.Errorf("their checksum is %#x", sum.Sum32())
	}
}

func TestPackingLosesNoSymbolHoweverUnlikely(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 0))
	for try := range 200 {
		var sent, got table
		sent.reset(1+dice.IntN(60<<(try%8)), 1+dice.IntN(200))
		sent.seed = uint32(try)
		for i := range sent.rows {
			sent.heads[i], sent.heads[sent.rows+i] = byte(dice.IntN(10)), 0 // some are exact
		}
		for channel := range sent.roots {
			sent.roots[channel] = float32(dice.ExpFloat64() * float64(sent.rows))
		}
		for i := range sent.symbols {
			sent.symbols[i] = byte(dice.Uint32()) >> (try % 9)
		}
		code := &reader{rest: new(packer).pack(nil, &sent)}
		got.reset(sent.rows, sent.width)
		if !new(packer).unpack(&got, code) || len(code.rest) > 0 || !bytes.Equal(got.symbols, sent.symbols) {
			t.Fatalf("try %d: %d rows of %d differ", try, sent.rows, sent.width)
		}
	}
}

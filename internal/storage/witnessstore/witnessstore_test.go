package witnessstore

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestItKeepsTheNewestReceiptsWithinItsRoomThroughTornWrites(t *testing.T) {
	const roomBytes, receiptBytes = 64 << 10, 1000
	dir := filepath.Join(t.TempDir(), "witness")
	var all [][]byte
	for life := range 10 {
		s := New(dir, roomBytes)
		for i := range 20 {
			all = append(all, bytes.Repeat([]byte{byte(20*life + i)}, receiptBytes))
			if err := s.Append(all[len(all)-1:], uint64(len(all))); err != nil {
				t.Fatal(err)
			}
		}
		if err := s.extend([]byte{100, 1, 2}); err != nil {
			t.Fatal(err)
		}
	}
	kept := New(dir, roomBytes).Receipts()
	if size := len(kept) * receiptBytes; size < roomBytes/2 || size > roomBytes+receiptBytes || !slices.EqualFunc(kept, all[len(all)-len(kept):], bytes.Equal) {
		entries, _ := os.ReadDir(dir)
		t.Errorf("kept %d receipts, or not the newest, in %v", len(kept), entries)
	}
}

func TestSmallReceiptsGoOnceTheirStepsAreOldHoweverOftenThePeerRestarts(t *testing.T) {
	const every = 64
	for _, stepsOfLife := range []uint64{3 * every, 1 << 20} {
		dir := filepath.Join(t.TempDir(), "witness")
		s := New(dir, 16<<20)
		for step := uint64(every); step <= 3*keptSteps; step += every {
			if step%stepsOfLife == 0 {
				s = New(dir, 16<<20)
			}
			if err := s.Append([][]byte{binary.BigEndian.AppendUint64(nil, step)}, step); err != nil {
				t.Fatal(err)
			}
			kept := s.Receipts()
			span := step - binary.BigEndian.Uint64(kept[0])
			if span < min(step-every, keptSteps) || span > keptSteps+2*keptSteps/segments || uint64(len(kept)) != span/every+1 {
				t.Fatalf("at step %d it has %d receipts, which span %d steps", step, len(kept), span)
			}
		}
	}
}

package witnessstore

import (
	"bytes"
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
			if err := s.Append(all[len(all)-1:]); err != nil {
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

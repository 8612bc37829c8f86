package member_test

import (
	"bytes"
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

func TestAResultOutlivesADropThatIsTakenBack(t *testing.T) {
	const held = 4
	drop := func(s *garbledStage) { s.schedule.Seats[sender].Drop = &pb.Drop{} }
	admit := func(s *garbledStage) { s.schedule.Seats[sender].Drop = nil }
	void := func(*garbledStage) {}
	other := func(s *garbledStage) { s.schedule.Seats[sender].Drop, s.schedule.Seats[sender].Weight = nil, 5 }
	revoke := func(s *garbledStage) {
		guest := &pb.Seat{Id: 9, Group: 1, Address: "open:9", Guest: true, Drop: &pb.Drop{Reason: pb.Drop_REASON_REVOKED}}
		s.schedule.Seats = append(s.schedule.Seats, guest)
	}
	for name, c := range map[string]struct {
		attempts []func(*garbledStage)
		kept     uint32
	}{
		"the same members":      {[]func(*garbledStage){drop, admit}, held},
		"one member fewer":      {[]func(*garbledStage){drop, void}, 0},
		"another hand-in":       {[]func(*garbledStage){drop, other}, 0},
		"a guest is revoked":    {[]func(*garbledStage){drop, revoke, admit}, 0},
		"a result that is void": {[]func(*garbledStage){void, void}, 0},
	} {
		s := newMirroredStage(t)
		s.settle(func(_, to int, f wire.Frame) bool { return f.Kind != wire.Result || to != watcher || f.Chunk < held })
		want := s.progressOf(s.members[owner]).Digest
		for i, seat := range s.schedule.Seats {
			seat.HandIn, seat.Weight = s.members[i].HandedIn(2), float64(3-i)
		}
		for _, change := range c.attempts {
			s.schedule.Attempt++
			change(s)
			s.announce()
		}
		if kept := uint32(s.layout.Chunks()) - s.progressOf(s.members[watcher]).ResultsMissing; kept != c.kept {
			t.Fatalf("%s: %d chunks are kept", name, kept)
		}
		s.settle(func(_, to int, f wire.Frame) bool {
			if f.Kind == wire.Result && to == watcher && f.Chunk < c.kept {
				t.Errorf("%s: chunk %d is sent again", name, f.Chunk)
			}
			return true
		})
		if got := s.progressOf(s.members[watcher]); c.kept > 0 && (!bytes.Equal(got.Digest, want) || got.Conflict) {
			t.Errorf("%s: it ends with %v", name, got)
		}
	}
}

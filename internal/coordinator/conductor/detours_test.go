package conductor

import (
	"log/slog"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

func TestWhoOwnsFromBehindNAT(t *testing.T) {
	// A letter is a peer: open, open but unwilling, meeting or relayed. A capital has an address.
	const ample, scant = 1e15, 1
	for _, c := range []struct {
		relayRate float64
		peers     string
	}{
		{ample, "Orr"}, {ample, "OMr"}, {scant, "OMM"}, {scant, "Omr"}, {scant, "Mr"}, {scant, "URR"}, {scant, "RRRRRRRRRRrr"}, {0, "mr"},
	} {
		now := time.Unix(1e9, 0)
		settings := &pb.Settings{Values: 1000, Stages: 1, GroupMin: 16, GroupMax: 64, DeadlineMs: 10_000}
		conductor := New(now, Config{Settings: settings, ChunkValues: vector.ChunkValues, Epoch: 1, RelayRate: c.relayRate, Log: slog.New(slog.DiscardHandler)})
		for i, letter := range c.peers {
			report := map[rune]*pb.Report{
				'o': {Address: "there"}, 'u': {Address: "there"}, 'm': {Detour: "meet", DetourIsDirect: true}, 'r': {Detour: "relay"},
			}[letter|' ']
			if report.Life, report.Number, report.Hello = 1, 1, (&pb.Hello{}); letter == 'U' {
				report.Hello.Declared = new(float32)
			}
			conductor.Hear(now, Arrival{ID: uint64(i + 1), Report: report})
		}
		for _, v := range conductor.volunteers {
			v.seat = &seat{volunteer: v, stage: conductor.stages[0]}
		}
		conductor.openDetours(now)
		for i, letter := range c.peers {
			if address := conductor.volunteers[uint64(i+1)].address(); (address != "") != (letter < 'a') {
				t.Errorf("%+v: peer %d has the address %q", c, i, address)
			}
		}
	}
}

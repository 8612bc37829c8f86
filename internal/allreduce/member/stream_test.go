package member_test

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

func TestRemindersOfAHugeVectorArePromptButDoNotFillALink(t *testing.T) {
	const chunks, me, owner, waitS = 250_000, 1, 2, 100
	m, began := member.New(me, 1, smallStorage{}), time.Unix(0, 0)
	m.Follow(began, &pb.Schedule{
		Serial: 1, Step: 1, Values: chunks, Seats: []*pb.Seat{{Id: me}, {Id: owner}}, Slices: []*pb.Slice{{Owner: owner, To: chunks}},
	})
	m.HandIn(began, 1, testkit.Must(m.Inspector().Open(nil, 0, 0, 0)))
	last := make([]byte, vector.ValueBytes)
	m.Receive(began, owner, wire.Frame{Kind: wire.Result, Step: 1, Chunk: chunks - 1, Name: 1, Payload: last, Checksum: vector.Checksum(last)})

	firstS, sentBytes := 0, 0
	for s := range waitS {
		m.Tick(began.Add(time.Duration(s) * time.Second))
		for _, letter := range m.Letters() {
			if sentBytes += len(letter.Frame.Payload); firstS == 0 {
				firstS = s
			}
		}
	}
	if firstS != 2 || sentBytes < 2*chunks/8 || sentBytes > 2500*waitS {
		t.Errorf("the first reminder came after %d s, and all had %d bytes", firstS, sentBytes)
	}
}

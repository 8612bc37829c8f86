package coordinator

import (
	"bytes"
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/control"
)

type takenPieces struct {
	pb.Coordinator_ReadWeightsServer
	data    []byte
	longest int
}

func (t *takenPieces) Send(piece *pb.WeightsPiece) error {
	t.data, t.longest = append(t.data, piece.Data...), max(t.longest, len(piece.Data))
	return nil
}

func TestALongHeaderOfFirstWeightsLeavesInPieces(t *testing.T) {
	header, taken := bytes.Repeat([]byte("a tensor, "), 500_000), &takenPieces{}
	written := testkit.Must(pieces{taken}.Write(header))
	if written != len(header) || !bytes.Equal(taken.data, header) || taken.longest > control.WindowBytes {
		t.Errorf("%d bytes came, in pieces of up to %d", len(taken.data), taken.longest)
	}
}

package peer

import (
	"errors"
	"io"
	"path/filepath"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
	"github.com/commonweal/swarmweave/internal/storage/quota"
)

type weightsStream struct {
	pb.Coordinator_ReadWeightsClient
	pieces int
}

func (s *weightsStream) Recv() (*pb.WeightsPiece, error) {
	if s.pieces--; s.pieces < 0 {
		return nil, io.EOF
	}
	return &pb.WeightsPiece{Data: make([]byte, 1000)}, nil
}

func TestFirstWeightsKeepToTheDiskLimit(t *testing.T) {
	for pieces, wantBytes := range map[int]int64{5: 5000, 6: 0} {
		room := &quota.Quota{Dir: t.TempDir(), LimitBytes: 5000}
		err := atomicfile.Write(filepath.Join(room.Dir, "weights"), &download{stream: &weightsStream{pieces: pieces}, watchdog: time.NewTimer(0), room: room})
		if used := quota.Used(room.Dir); used != wantBytes || errors.Is(err, quota.ErrExceeded) != (wantBytes == 0) {
			t.Errorf("%d pieces leave %d bytes (%v)", pieces, used, err)
		}
	}
}

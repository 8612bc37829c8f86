package checkpoint_test

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

func TestAnArchiveIsSentToAStageThatIsWhollyBehindNAT(t *testing.T) {
	var archives checkpoint.Archives
	peers := []checkpoint.Peer{holder(1, snapshot(0, 9, "agreed")), holder(2, snapshot(0, 9, "agreed"))}
	for i := range peers {
		peers[i].Address = ""
	}
	census := checkpoint.Take(peers, []*pb.Receipt{{Step: 10}})
	advice := archives.Hear(time.Unix(1e9, 0), 3, &pb.Report{Address: "archive", Archive: &pb.ArchiveReport{}}, census, 1)[0]
	if len(advice.Peers) != 2 || len(advice.Common.GetHolders()) != 2 {
		t.Errorf("it is sent to %v for results, and to %v for a state", advice.Peers, advice.Common)
	}
}

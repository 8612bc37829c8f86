package control

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A restore forgets the revocations since its backup. A peer that runs on must still learn of the next.
func TestARevocationAfterARestoreReachesARunningPeer(t *testing.T) {
	for name, before := range map[string][]uint64{"control": nil, "one was forgotten": {1}} {
		t.Run(name, func(t *testing.T) {
			l := &Lines{Told: make(chan struct{}, 1)}
			l.note(&line{}, &pb.Order{Revoked: before})
			l.note(&line{}, &pb.Order{Revoked: []uint64{2}})
			if revoked := l.News().Revoked; !slices.Contains(revoked, 2) {
				t.Errorf("peer 2 is revoked, but this peer bars only %v", revoked)
			}
		})
	}
}

func TestAStrayCoordinatorWithAnOldLedgerDisturbsNoPeerThatIsConducted(t *testing.T) {
	l, stray, conducting := &Lines{Told: make(chan struct{}, 1)}, &line{}, &line{}
	if l.accept(stray, nil, &pb.Order{LedgerIsOld: true}); !l.News().LedgerIsOld {
		t.Error("the peer does not know that the ledger is old")
	}
	l.accept(conducting, nil, &pb.Order{Epoch: 1})
	l.orderedAt = time.Now().Add(time.Hour) // however slow this machine is
	if l.accept(stray, nil, &pb.Order{LedgerIsOld: true}); l.News().LedgerIsOld {
		t.Error("the peer believes the stray")
	}
}

package coordinator

import (
	"errors"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestOnlyACoordinatorThatHasStruckCreditConfirmsThat(t *testing.T) {
	ask := func(address string, _ time.Duration) (*pb.Volunteer, error) {
		return &pb.Volunteer{IsStruck: address == "new"}, nil
	}
	striking := &pb.RevokeRequest{AndItsCredit: true}
	if revoked, err := firstToConfirm([]string{"old", "new"}, striking, ask); !revoked.GetIsStruck() {
		t.Errorf("the newer one is not asked: %v", err)
	}
	if _, err := firstToConfirm([]string{"old"}, striking, ask); !errors.Is(err, errNotStruck) {
		t.Errorf("the older one alone gives %v", err)
	}
	if _, err := firstToConfirm([]string{"old"}, &pb.RevokeRequest{}, ask); err != nil {
		t.Errorf("a plain revocation gives %v", err)
	}
}

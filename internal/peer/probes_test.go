package peer

import (
	"context"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/pb"
)

type failingJury struct {
	pb.CoordinatorClient
	code codes.Code
}

func (j failingJury) Compare(context.Context, *pb.Probe, ...grpc.CallOption) (*pb.Finding, error) {
	return nil, status.Error(j.code, "no")
}

func TestOnlyACoordinatorWithoutAJuryLeavesATrainerUnjudged(t *testing.T) {
	for code, want := range map[codes.Code]codes.Code{codes.Unimplemented: codes.OK, codes.Unavailable: codes.Unavailable} {
		if found, err := compareIfKnown(failingJury{code: code}, t.Context(), &pb.Probe{}); found != nil || status.Code(err) != want {
			t.Errorf("after %v: %v, %v", code, found, err)
		}
	}
}

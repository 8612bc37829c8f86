// Package speed times a link with a few seconds of filler. Both ends hold it below a top rate, as one of them is a
// coordinator, which has better things to do.
package speed

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// TopRate is 200 Mbit/s, in bytes a second.
	TopRate = 25e6
	// Longest bounds a trial, even on a link that has stopped.
	Longest = 8 * time.Second
	// MostBytes is what a trial each way moves at the top rate.
	MostBytes = 2 * TopRate * int64((warmUp+timedFor)/time.Second)

	warmUp      = time.Second // for TCP to find the rate
	timedFor    = 2 * time.Second
	fillerBytes = 16 << 10
	burstBytes  = 1 << 20 // the largest message that a coordinator takes
)

// Pour sends filler until the other end has had enough, within a volunteer's limit unless that is 0.
func Pour(ctx context.Context, mostRate float64, send func(*pb.Filler) error) {
	filler, limit := &pb.Filler{Bytes: make([]byte, fillerBytes)}, rate.NewLimiter(TopRate, burstBytes)
	if 0 < mostRate && mostRate < TopRate {
		limit = rate.NewLimiter(rate.Limit(mostRate), 2*fillerBytes)
	}
	for limit.WaitN(ctx, fillerBytes) == nil && send(filler) == nil {
		continue
	}
}

// Time returns the bytes a second at which filler arrives.
func Time(ctx context.Context, receive func() (*pb.Filler, error)) (float64, error) {
	limit := rate.NewLimiter(TopRate, burstBytes)
	var firstAt, warmAt time.Time
	for bytes := 0; ; {
		filler, err := receive()
		if err == nil {
			err = limit.WaitN(ctx, max(len(filler.Bytes), fillerBytes))
		}
		switch now := time.Now(); {
		case err != nil:
			return 0, err
		case firstAt.IsZero():
			firstAt = now
		case warmAt.IsZero() && now.Sub(firstAt) > warmUp:
			warmAt = now
		case !warmAt.IsZero():
			if bytes += len(filler.Bytes); now.Sub(warmAt) > timedFor {
				return float64(bytes) / now.Sub(warmAt).Seconds(), nil
			}
		}
	}
}

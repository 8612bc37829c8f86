// Package wait sleeps and polls, for as long as a context lasts.
package wait

import (
	"context"
	"time"
)

// PollInterval is how often Until asks.
const PollInterval = 100 * time.Millisecond

// For waits for d, and reports false if ctx ended first.
func For(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// Until asks until done says yes, and reports false if patience or ctx ended first.
func Until(ctx context.Context, patience time.Duration, done func() bool) bool {
	for began := time.Now(); !done(); {
		if time.Since(began) > patience || !For(ctx, PollInterval) {
			return false
		}
	}
	return true
}

package volunteer

import (
	"context"
	"log/slog"
	"time"
)

// Keep starts a script that has no end of its own again and again, until ctx ends. away says how long it has made no call.
func Keep(ctx context.Context, run func(context.Context) error, away func(context.Context) time.Duration, log *slog.Logger) {
	for backoff := firstBackoff; ctx.Err() == nil; backoff = min(2*backoff, longestBackoff) {
		began := time.Now()
		log.Info("starting the script")
		err := runPastHangs(ctx, run, func(ctx context.Context) absence { return absence{away(ctx), awayPatience} }, log)
		if time.Since(began) > progressEvery {
			backoff = firstBackoff
		}
		if ctx.Err() == nil {
			log.Warn("the script has ended, and will be started again", "error", err, "in", backoff)
			Sleep(ctx, backoff)
		}
	}
}

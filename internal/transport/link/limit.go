package link

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/time/rate"
)

// A limit is a volunteer's ceiling on one direction of all its lanes. The conductor paces rounds below it, so it
// only holds back what nobody paces: fetches, and a neighbour that sends more than it should. A nil one is none.
type limit struct{ *rate.Limiter }

func newLimit(bytesPerS float32) *limit {
	const burstS = 0.05
	if bytesPerS <= 0 {
		return nil
	}
	return &limit{rate.NewLimiter(rate.Limit(bytesPerS), max(bufferBytes, int(burstS*bytesPerS)))}
}

// spend waits until so many bytes are allowed, or the lane is closed.
func (l *limit) spend(bytes int, closed <-chan struct{}) {
	for l != nil && bytes > 0 {
		part := min(bytes, l.Burst())
		bytes -= part
		if wait := l.ReserveN(time.Now(), part).Delay(); wait > 0 {
			select {
			case <-time.After(wait):
			case <-closed:
				return
			}
		}
	}
}

// Limit caps what all lanes together send and receive, in bytes a second. Zero is no cap. Call it before Serve or Tend.
func (m *Mesh) Limit(up, down float32) {
	m.up, m.down = cmp.Or(processUp, newLimit(up)), cmp.Or(processDown, newLimit(down))
}

var processUp, processDown *limit

// LimitProcess has all meshes and outlets share one cap each way. Call it before there are any.
func LimitProcess(up, down float32) { processUp, processDown = newLimit(up), newLimit(down) }

// AwaitDownlink spends some bytes that came another way from the process's cap.
func AwaitDownlink(ctx context.Context, bytes int) { processDown.spend(bytes, ctx.Done()) }

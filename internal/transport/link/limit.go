package link

import (
	"time"

	"golang.org/x/time/rate"
)

// A limit is a volunteer's ceiling on one direction of all its lanes. The conductor paces rounds below it, so it
// only holds back what nobody paces: fetches, and a neighbour that sends more than it should. A nil one is none.
type limit struct{ *rate.Limiter }

func newLimit(bytesPerS float32) *limit {
	const burstS = 0.5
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
func (m *Mesh) Limit(up, down float32) { m.up, m.down = newLimit(up), newLimit(down) }

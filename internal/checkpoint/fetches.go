package checkpoint

// A FetchTiming is how fast a peer's holders have served it. They may be slower than any link, so the estimator cannot say.
type FetchTiming struct {
	fastest float64
	samples int
}

// Observe takes the rate that the fetcher received.
func (t *FetchTiming) Observe(rate float64) {
	const chatter = 64e3 // pings and letters, from every neighbour
	if rate >= chatter {
		t.fastest, t.samples = max(t.fastest, rate), t.samples+1
	}
}

// Got is the fastest that the holders have given, or 0 if it is too soon to say. A fetch begins with dials and
// TCP's slow start, and a step that waits for it meanwhile loses little.
func (t *FetchTiming) Got() float64 {
	const enough = 8
	if t.samples < enough {
		return 0
	}
	return t.fastest
}

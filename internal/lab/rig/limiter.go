package rig

// A limiter bounds how many goroutines do a kind of work at once.
type limiter chan struct{}

func newLimiter(most int) limiter { return make(limiter, max(1, most)) }

func (l limiter) do(work func()) {
	l <- struct{}{}
	defer func() { <-l }()
	work()
}

package quick

import (
	"runtime"
	"sync"
)

// mostCores are enough to read a vector about as fast as memory gives it.
const mostCores = 4

var cores struct {
	sync.Mutex
	narrow, wide int
	hurrying     int
}

// Narrow has the whole process run on so many cores, except in a Hurry.
//
// A peer does nearly all its work under one lock, so a second core gains little. But with one to spare, Go wakes
// a thread for every frame that arrives, and that costs as much as the work.
func Narrow(n int) {
	cores.Lock()
	defer cores.Unlock()
	cores.narrow, cores.wide = n, max(n, min(mostCores, runtime.GOMAXPROCS(n)))
}

// Hurry lends the process more cores until done is called, for work that a trainer waits for.
func Hurry() (done func()) {
	count := func(change int) {
		cores.Lock()
		defer cores.Unlock()
		if cores.hurrying += change; cores.hurrying > 0 {
			runtime.GOMAXPROCS(cores.wide) // 0, before any call to Narrow, changes nothing
		} else {
			runtime.GOMAXPROCS(cores.narrow)
		}
	}
	count(1)
	return func() { count(-1) }
}

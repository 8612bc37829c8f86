package quick

import (
	"runtime"
	"sync"
)

// lentCores are as many as a pass over a vector uses, or its coding.
const lentCores = 8

var cores struct {
	sync.Mutex
	narrow, wide int
	hurrying     int
}

// Narrow has the whole process run on so many cores, except in a Hurry.
//
// But for those, a peer does nearly all its work under one lock, so a second core gains little. But with one to spare, Go wakes
// a thread for every frame that arrives, and that costs as much as the work.
func Narrow(n int) {
	cores.Lock()
	defer cores.Unlock()
	// However few the cores, a pass gets threads of its own, since the system lets a frame in sooner than Go would.
	cores.narrow, cores.wide = n, n+min(lentCores, runtime.GOMAXPROCS(n))
}

// Hurry lends the process more cores until done is called, for a pass over a whole vector.
// On the one core it would take longer, and make the frames that arrive meanwhile look queued.
func Hurry() (done func()) {
	count := func(change int) {
		cores.Lock()
		defer cores.Unlock()
		cores.hurrying += change
		if cores.hurrying > 0 {
			runtime.GOMAXPROCS(cores.wide) // 0, before any call to Narrow, changes nothing
		} else {
			runtime.GOMAXPROCS(cores.narrow)
		}
	}
	count(1)
	return func() { count(-1) }
}

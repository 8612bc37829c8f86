package quick

import "runtime/debug"

// Rest gives the machine back all the memory that the process can spare, and keeps little garbage until wake is called.
func Rest() (wake func()) {
	const garbagePercent = 25
	usual := debug.SetGCPercent(garbagePercent)
	go func() {
		debug.FreeOSMemory()
		debug.FreeOSMemory() // pools survive one collection
	}()
	return func() { debug.SetGCPercent(usual) }
}

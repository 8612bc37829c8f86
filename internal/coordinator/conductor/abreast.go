package conductor

import "sync"

// A stage's work touches only that stage and the volunteers that it seats, and reads what no stage's work changes.
// So stages can be worked on side by side, which is what lets one conductor serve thousands.

// shared is all that stages may change besides.
type shared struct {
	mu         sync.Mutex
	out        Output
	serial     uint64
	rehearsals int // in seats
}

// inStages does the same work in some stages. Those that share a volunteer with another take turns.
func (c *Conductor) inStages(stages []*stage, work func(*stage)) {
	c.begun = c.hasBegun()
	var abreast []*stage
	for _, s := range stages {
		if c.abreast == nil || s.entangled || len(stages) == 1 {
			work(s)
		} else {
			abreast = append(abreast, s)
		}
	}
	if len(abreast) > 0 {
		c.abreast(len(abreast), func(i int) { work(abreast[i]) })
	}
}

// share changes what all stages have in common.
func (c *Conductor) share(change func(*shared)) {
	c.shared.mu.Lock()
	defer c.shared.mu.Unlock()
	change(&c.shared)
}

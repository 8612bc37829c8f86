// Package knob draws the pipeline's constants anew every 30 s, alike in all processes, for a factorial trial.
package knob

import (
	"crypto/sha256"
	"fmt"
	"os"
	"sync/atomic"
	"time"
)

var levels = map[string][]float64{
	"beside": {0.1}, "hush": {0.5}, "window": {3.5, 1.8}, "up": {0.85}, "down": {0.45}, "backfirst": {1},
	"endgame": {12}, "floor": {0.9}, "noguests": {1}, "qw": {8}, "bbr": {1},
}

type draw struct {
	block  int64
	values map[string]float64
}

var program, _ = os.Executable()

var last atomic.Pointer[draw]

// Get returns a constant's present value.
func Get(name string, usual float64) float64 {
	d, block := last.Load(), time.Now().Unix()/30
	if d == nil || d.block != block {
		d = &draw{block, map[string]float64{}}
		for name, others := range levels {
			if i := int(sha256.Sum256(fmt.Appendf(nil, "%s %s %d", program[len(program)-1:], name, block))[0]) % (len(others) + 1); i > 0 {
				d.values[name] = others[i-1]
			}
		}
		last.Store(d)
	}
	if v, ok := d.values[name]; ok {
		return v
	}
	return usual
}

// Trace does nothing.
func Trace(string, bool, uint64, uint64, uint32, uint64) {}

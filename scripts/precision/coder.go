//go:build ignore

// This library lends the product's coder to train.py: go build -buildmode=c-shared -o coder.so coder.go
package main

import "C"

import (
	"runtime"
	"sync"
	"unsafe"

	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

const chunkValues = 16384

// Average does to a run of values what a round does: each sender codes its own, they are averaged, and the mean is
// coded and decoded. The last of bits and of names is the result's.
//
//export Average
func Average(result, inputs *float32, senders, values, first int, bits, weights *float64, step uint64, names *uint64) {
	codingOf := func(sender int) quantize.Coding {
		return quantize.Coding{
			Bits:     quantize.Rate(unsafe.Slice(bits, senders+1)[sender]),
			Rotation: quantize.NewRotation(step, unsafe.Slice(names, senders+1)[sender]),
		}
	}
	in, out := unsafe.Slice(inputs, senders*values), unsafe.Slice(result, values)
	var group sync.WaitGroup
	workers := runtime.GOMAXPROCS(0)
	for worker := range workers {
		group.Go(func() {
			var mean quantize.Mean
			var coded []byte
			for start := worker * chunkValues; start < values; start += workers * chunkValues {
				end := min(start+chunkValues, values)
				mean.Reset(first+start, end-start)
				for sender, weight := range unsafe.Slice(weights, senders) {
					coding := codingOf(sender)
					coded = coding.Encode(coded[:0], in[sender*values:][start:end], first+start)
					mean.Add(coding, coded, weight)
				}
				coding := codingOf(senders)
				coding.Decode(out[start:end], mean.Append(coded[:0], coding), first+start)
			}
		})
	}
	group.Wait()
}

func main() {}

package quantize

import "golang.org/x/sys/cpu"

var useAVX2 = cpu.X86.HasAVX2 && cpu.X86.HasBMI1 && cpu.X86.HasBMI2

//go:noescape
func largestBitsAVX2(values *floats) uint32

//go:noescape
func addWeightedAVX2(sums *float64, values *float32, count int, weight float64)

//go:noescape
func sumGroupsAVX2(sums, values *float32, groups int)

//go:noescape
func roundSmallAVX2(tokens *byte, values *float32, count int, inverse float32, seed uint32, large byte)

//go:noescape
func restoreSmallAVX2(tokens *byte, values *float32, count int, step float32, seed uint32)

//go:noescape
func addSquaresAVX2(sums *[16]float64, values *float32, count int)

//go:noescape
func encodeTokensBMI2(states *[lanes]uint64, words *[mostWords]uint32, tokens *byte, count int, table *[tokenKinds]encoding) int

//go:noescape
func decodeTokensBMI2(states *[lanes]uint64, words *[mostWords]uint32, tokens *byte, count int, table *[slots]decoding)

//go:noescape
func divideAVX2(values *float32, sums *float64, count int, total float64)

//go:noescape
func carriesAVX2(sums *float64, count int) int

//go:noescape
func countUpAVX2(table *decoding, count int, first decoding)

//go:noescape
func sumBitsAVX2(values *float32, count int) uint64

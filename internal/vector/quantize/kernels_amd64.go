package quantize

import "golang.org/x/sys/cpu"

var useAVX2 = cpu.X86.HasAVX2

//go:noescape
func largestBitsAVX2(values *floats) uint32

//go:noescape
func toFixedAVX2(v *integers, values *floats, factor float32)

//go:noescape
func sumSquaresAVX2(v *integers) int64

//go:noescape
func toFloatAVX2(values *floats, v *integers, m *mask, unit, scale float32)

//go:noescape
func transformAVX2(v *integers, m *mask)

//go:noescape
func turnAVX2(v *integers, m *mask, by *angles)

//go:noescape
func packAVX2(planes *byte, bits int, v *integers, toCell float32, nearest *[cells]choice) int64

//go:noescape
func unpackAVX2(v *integers, planes *byte, bits int, levels *levelTable)

//go:noescape
func addWeightedAVX2(sums *float64, values *float32, count int, weight float64)

//go:build !linux

package quick

// Room is nil, as the system does not say how much memory it can spare.
func Room(int64) (room []byte, free func()) { return nil, func() {} }

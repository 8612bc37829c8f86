//go:build !linux

package computer

func kernelsOwnID() string { return "" }

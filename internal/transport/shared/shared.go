// Package shared is the memory in which a task's input and output cross between a peer and its trainer. Only Linux has it.
package shared

import "os"

// A Memory is a file that two processes have mapped. It takes only as much of the machine's as has been written.
type Memory struct {
	// File is nil unless this process has made it.
	File *os.File
	data []byte
}

// Bytes is its size.
func (m *Memory) Bytes() int { return len(m.data) }

// At returns some of its bytes, and reports whether it has them. They must not be touched after Close.
func (m *Memory) At(at, count int) ([]byte, bool) {
	if at < 0 || count < 0 || at > len(m.data) || count > len(m.data)-at {
		return nil, false
	}
	return m.data[at : at+count : at+count], true
}

//go:build !linux

package caller

// Read takes no descriptors: only Linux has containers that share a socket with their host.
func (c *Caller) Read(b []byte) (int, error) { return c.Conn.Read(b) }

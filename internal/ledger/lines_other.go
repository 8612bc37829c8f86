//go:build !linux

package ledger

import "net"

// limitRetransmission is Linux's alone. Elsewhere, such a connection lasts until its other end dials again.
func limitRetransmission(net.Conn) {}

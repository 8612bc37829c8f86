//go:build !linux

package link

import "net"

// Tune sets a TCP connection up for paced frames. The defaults have to do on this system.
func Tune(net.Conn) {}

func inspect(net.Conn) (kernelInfo, bool) { return kernelInfo{}, false }

func setCongestionControl(net.Conn, bool) {}

func restart(net.Conn) {}

package caller

import (
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// Read keeps the first descriptor that comes with the bytes.
func (c *Caller) Read(b []byte) (int, error) {
	socket, ok := c.Conn.(*net.UnixConn)
	if !ok {
		return c.Conn.Read(b)
	}
	control := make([]byte, unix.CmsgSpace(4))
	n, controlBytes, _, _, err := socket.ReadMsgUnix(b, control)
	if err != nil {
		return 0, err
	}
	messages, _ := unix.ParseSocketControlMessage(control[:controlBytes]) // the kernel has written them
	for _, message := range messages {
		descriptors, _ := unix.ParseUnixRights(&message) // other kinds have none
		for _, descriptor := range descriptors {
			if c.file == nil {
				c.file = os.NewFile(uintptr(descriptor), "the trainer's file")
			} else {
				unix.Close(descriptor)
			}
		}
	}
	return n, nil
}

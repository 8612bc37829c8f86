package quick

import "os"

// Discard closes and removes a file in the background, since freeing gigabytes takes a file system seconds.
func Discard(file *os.File) {
	go func() {
		file.Close()
		os.Remove(file.Name())
	}()
}

package caller

import (
	"os"
	"sync"
)

// A Copy is a file in this process's memory, which a trainer opens by its Name. Once it is sealed, nothing can change it.
type Copy struct {
	*os.File
	sizeBytes int64
	removal   sync.Once
}

// Remove frees it once its readers have closed it. That is slow for gigabytes, and so is done on the side.
func (c *Copy) Remove() {
	c.removal.Do(func() { go c.Close() })
}

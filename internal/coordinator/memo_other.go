//go:build !linux

package coordinator

import "os"

// MemoryDir is empty, as this system has no folder in its memory.
const MemoryDir = ""

const memoFlags = os.O_RDONLY

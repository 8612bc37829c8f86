package coordinator

import "syscall"

// MemoryDir is a folder in the machine's memory, for ledger.Config.
const MemoryDir = "/dev/shm"

const memoFlags = syscall.O_RDONLY | syscall.O_NOFOLLOW | syscall.O_NONBLOCK

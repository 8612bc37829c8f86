package supervisor

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// WorkerOf returns the ID of the process to measure: the worker of a supervisor, or else the process itself. It needs /proc.
func WorkerOf(pid int) (int, error) {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid)) // The pattern is well formed.
	if len(lists) == 0 {
		return 0, fmt.Errorf("/proc does not list the children of process %d", pid)
	}
	for _, list := range lists {
		children, _ := os.ReadFile(list) // The thread may have ended.
		if ids := strings.Fields(string(children)); len(ids) > 0 {
			return strconv.Atoi(ids[0])
		}
	}
	return pid, nil
}

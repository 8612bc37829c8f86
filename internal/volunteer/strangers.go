package volunteer

import (
	"fmt"
	"os"
	"regexp"
	"strings"
)

var parentLine = regexp.MustCompile(`(?m)^PPid:\s*(\d+)`)

// NameOfStranger returns a process's name. It is empty if some volunteer's script has started that, or /proc does not show it.
func NameOfStranger(pid int) string {
	for folder := fmt.Sprint("/proc/", pid); ; { // a process that sets its title writes over its variables
		if variables, _ := os.ReadFile(folder + "/environ"); strings.Contains(string(variables), markVariable) {
			return ""
		}
		status, _ := os.ReadFile(folder + "/status")
		parent := parentLine.FindSubmatch(status)
		if parent == nil {
			break
		}
		folder = "/proc/" + string(parent[1])
	}
	name, _ := os.ReadFile(fmt.Sprint("/proc/", pid, "/comm"))
	return strings.TrimSpace(string(name))
}

package computer

import (
	"io/fs"
	"regexp"
	"strings"
)

var processorName = regexp.MustCompile(`(?m)^(model name|CPU part)\s*:.*`)

// hardware names parts that outlast a boot, and that Linux shows to any user of any container. Those are the disks. Where they have
// no names, it is the make of the computer, which others share.
func hardware(root fs.FS) (parts []string) {
	read := func(path string) string {
		text, _ := fs.ReadFile(root, path) // few computers have all of these
		return strings.TrimSpace(string(text))
	}
	for _, pattern := range []string{"sys/block/*/wwid", "sys/block/*/device/wwid", "sys/block/*/serial"} {
		paths, _ := fs.Glob(root, pattern) // they are well formed
		for _, path := range paths {
			if name := read(path); name != "" && len(parts) < MostParts {
				parts = append(parts, name)
			}
		}
	}
	if processor := processorName.FindString(read("proc/cpuinfo")); parts == nil && processor != "" {
		return []string{processor + read("sys/class/dmi/id/board_name") + read("sys/class/dmi/id/product_name")}
	}
	return parts
}

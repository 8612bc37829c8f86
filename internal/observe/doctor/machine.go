package doctor

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/openfiles"
	"github.com/commonweal/swarmweave/internal/storage/quota"
)

func examineDisk(dir string, needs *pb.NeedsReply) Finding {
	free, err := quota.FreeBytes(dir)
	var rate float64
	if err == nil {
		rate, err = timeDisk(dir)
	}
	if err != nil {
		return Finding{"disk", Failure, err.Error(), "Free some space, or choose another folder with --dir."}
	}
	return judgeDisk(float64(free), rate, needs)
}

func judgeOpenFiles(limit uint64) Finding {
	if limit < openfiles.Enough {
		return Finding{"open files", Warning, fmt.Sprintf("a process may have only %d", limit), fmt.Sprintf("A large run needs %d: %s.", openfiles.Enough, openfiles.Remedy)}
	}
	return Finding{Check: "open files", Grade: Good, Found: "a process may have enough"}
}

// timeDisk returns the bytes a second that a folder takes, as far as the disk itself.
func timeDisk(dir string) (float64, error) {
	const bytes = 16 << 20
	file, err := os.CreateTemp(dir, "doctor-")
	if err != nil {
		return 0, err
	}
	defer os.Remove(file.Name())
	content, began := make([]byte, bytes), time.Now()
	_, err = file.Write(content)
	err = errors.Join(err, file.Sync(), file.Close())
	return bytes / max(time.Since(began), time.Microsecond).Seconds(), err
}

func judgeDisk(free, rate float64, needs *pb.NeedsReply) Finding {
	// A peer holds its last results and the parts of its slice. One that is asked to be a keeper holds older results too.
	const vectors, keeperBytes, partOfDeadline = 8, 2 << 30, 0.5
	vectorBytes := 4 * float64(needs.GetValues())
	finding := Finding{Check: "disk", Grade: Good, Found: fmt.Sprintf("%s free, and writes %s a second", megabytes(free), megabytes(rate))}
	remedy := fmt.Sprintf("The peer wants %s, and room for two copies of a stage's state. Free some space, or choose another --dir.", megabytes(vectors*vectorBytes+keeperBytes))
	switch {
	case free < vectors*vectorBytes:
		finding.Grade, finding.Remedy = Failure, remedy
	case free < vectors*vectorBytes+keeperBytes:
		finding.Grade, finding.Remedy = Warning, remedy
	case vectorBytes/rate > partOfDeadline*float64(needs.GetDeadlineMs())/1000:
		finding.Grade, finding.Remedy = Warning, "Writing one result takes much of the deadline. Choose a --dir on a faster disk."
	}
	return finding
}

// examineSockets reads Linux's TCP settings.
func examineSockets(settings fs.FS) []Finding {
	// One connection is counted on for 1.5 MB a round trip, and the kernel keeps half of a buffer for itself.
	const wantedBytes = 3 << 20
	read := func(name string) []string {
		content, _ := fs.ReadFile(settings, name) // what cannot be read is reported as skipped
		return strings.Fields(string(content))
	}
	send, receive := read("tcp_wmem"), read("tcp_rmem")
	if len(send) != 3 || len(receive) != 3 {
		return []Finding{{Check: "buffers", Grade: Skipped, Found: "only Linux shows its TCP settings; other systems size the buffers by themselves"}}
	}
	sendBytes, _ := strconv.ParseFloat(send[2], 64)
	receiveBytes, _ := strconv.ParseFloat(receive[2], 64)
	buffers := Finding{Check: "buffers", Grade: Good, Found: fmt.Sprintf("a socket may grow to %s for sending and %s for receiving", megabytes(sendBytes), megabytes(receiveBytes))}
	if min(sendBytes, receiveBytes) < wantedBytes {
		buffers.Grade = Warning
		buffers.Remedy = `That slows long paths. As root: sysctl -w net.ipv4.tcp_wmem="4096 16384 16777216" net.ipv4.tcp_rmem="4096 131072 16777216"`
	}

	allowed := read("tcp_allowed_congestion_control")
	if os.Geteuid() == 0 {
		allowed = read("tcp_available_congestion_control")
	}
	if slices.Contains(allowed, "bbr") {
		return []Finding{buffers, {Check: "congestion", Grade: Good, Found: "the peer may use BBR"}}
	}
	return []Finding{buffers, {"congestion", Warning, "the peer may not use BBR, so stray losses will slow long paths",
		fmt.Sprintf(`As root: modprobe tcp_bbr; sysctl -w net.ipv4.tcp_allowed_congestion_control="%s"`, strings.Join(append(allowed, "bbr"), " "))}}
}

package volunteer

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

// Zone is that of this machine's clock. Go takes a TZ that has a rule, such as JST-9, for UTC, where other programs heed it.
func Zone() (*time.Location, error) {
	rule := strings.TrimPrefix(os.Getenv("TZ"), ":")
	if rule == "" || rule == "UTC" || rule == "Etc/UTC" || time.Local.String() != "UTC" {
		return time.Local, nil
	}
	return zoneOf(rule)
}

// zoneOf makes a zone file with nothing but the rule at its end (RFC 8536), as only there does Go read one.
func zoneOf(rule string) (*time.Location, error) {
	const unread = "?"
	block := append([]byte("TZif2"), make([]byte, 15+4*4)...)
	block = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(block, 1), uint32(len(unread)+1))
	block = slices.Concat(block, make([]byte, 6), []byte(unread+"\x00"))
	zone, err := time.LoadLocationFromTZData(rule, slices.Concat(block, block, []byte("\n"+rule+"\n")))
	if err != nil || time.Now().In(zone).Format("MST") == unread {
		return nil, fmt.Errorf("cannot tell this machine's time, as it has no zone TZ=%s: set a rule such as TZ=JST-9, or unset it", rule)
	}
	return zone, nil
}

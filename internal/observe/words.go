package observe

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// Who names a peer, or is empty.
type Who struct {
	ID   string `json:"id,omitempty"`
	Name string `json:"name,omitempty"`
}

func whoIs(id uint64, name string) Who { return Who{identity.FormatID(id), Printable(name)} }

// Printable makes text from another machine short, and unable to steer a terminal or to reverse a line.
func Printable(text string) string { return printable(text, 240) }

// printableAbort has room for the advice, which comes last.
func printableAbort(why string) string { return printable(why, 800) }

func printable(text string, mostBytes int) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) || unicode.Is(unicode.Join_Control, r) { // which some names are spelt with
			return r
		}
		return unicode.ReplacementChar
	}, text[:min(len(text), mostBytes)])
}

// Figure writes a number with the few digits that an estimate deserves.
func Figure[F float32 | float64](number F) string {
	if number < 9.95 {
		return strconv.FormatFloat(float64(number), 'f', 1, 64)
	}
	return strconv.FormatFloat(float64(number), 'f', 0, 64)
}

// Compact writes a large count in three digits, as in 1.25B.
func Compact(count float64) string {
	for _, unit := range []string{"", "K", "M", "B", "T"} {
		if count < 999.5 {
			return strconv.FormatFloat(math.Round(count*100)/100, 'g', 3, 64) + unit
		}
		count /= 1000
	}
	return strconv.FormatFloat(count*1e15, 'g', 2, 64)
}

// Duration writes seconds in a unit that suits them.
func Duration(seconds float64) string {
	switch {
	case seconds < 200:
		return Figure(seconds) + " s"
	case seconds < 2*time.Hour.Seconds():
		return Figure(seconds/60) + " min"
	}
	return Figure(seconds/time.Hour.Seconds()) + " h"
}

// counted writes "1 peer" or "2 peers".
func counted(count int, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return fmt.Sprint(count, " ", noun)
}

func inSeconds(ms uint32) float64 { return float64(ms) / 1000 }

// inMbit is a link's rate in Mbit/s, to two decimals.
func inMbit(link *pb.Glance_Link) float32 { return float32(link.GetRate()/1250) / 100 }

// rounded keeps three decimals.
func rounded(figure float64) float64 { return math.Round(figure*1000) / 1000 }

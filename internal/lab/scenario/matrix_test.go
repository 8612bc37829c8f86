package scenario

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestAMatrixIsReadAsSpreadsheetsSaveIt(t *testing.T) {
	const plain, right = "site,north,south\nnorth,2.5,80\nsouth,81.25,3\n", "[north south] [[2.5 80] [81.25 3]] <nil>"
	swap := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(plain) }
	for saved, want := range map[string]string{
		plain:                       right,
		swap(",", " , "):            right,
		swap(",", ";", ".", ","):    right,
		swap("site", "", ",", "\t"): right,
		swap("\n", ",,\r\n"):        right,
		swap("site,north,south", "SITE,NORTH,SOUTH"): right,
		swap("\n", "\r"):                                        right,
		swap("2.5", `"2,5"`):                                    right,
		"\ufeff" + swap("site", `"from, to"`):                   right,
		"Round trips,,\n,,\n" + plain + ",,\nMeasured in May\n": right,
		testkit.Must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(swap(",", "\t"))): right,
		swap("80", `"1,080"`):         "1,080 from north to south, which can be read in two ways",
		swap(",", ";", "80", "1.080"): "two ways",
		swap("80", "far"):             `m.csv has "far" from north to south`,
		swap(",3\n", "\n"):            "m.csv must be square",
	} {
		dir, network := t.TempDir(), Network{}
		testkit.Check(t, os.WriteFile(filepath.Join(dir, "m.csv"), []byte(saved), 0o600))
		err := network.loadMatrix(&network.RTTMs, dir, "m.csv")
		if got := fmt.Sprint(network.Sites, network.RTTMs, err); !strings.Contains(got, want) {
			t.Errorf("%q gave %s, want %s", saved, got, want)
		}
	}
}

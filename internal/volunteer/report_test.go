package volunteer

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestAnErrorLosesWhatIsPersonal(t *testing.T) {
	for _, c := range []struct{ home, said, want string }{
		{"/home/ada", "FileNotFoundError: no '/home/ada/taxes/x.bin'", "FileNotFoundError: no '…/x.bin'"},
		{"/srv/ada l", "cannot write to /srv/ada l", "cannot write to …/~"},
		{"", "open /data/ada/peer/state: denied, as is /home/ada", "open …/state: denied, as is …/"},
		{"/home/al", "no /home/alice/x.py", "no …/x.py"},
		{"/home/ada", "in /mnt/c/Users/Ada Lovelace/run/a.py", "in …/a.py"},
		{`C:\Users\Ada K L`, `OSError: 'C:\\Users\\Ada K L\\a.py' or C:\Users\Ada K L\b.py`, "OSError: '…/a.py' or …/b.py"},
		{"/", "GET https://ada:secret@data.example:8/t/1.bin?key=secret failed", "GET data.example:8 failed"},
		{"/root", "3/4 done,\n\tat 5 MB/s \xff", "3/4 done, at 5 MB/s \ufffd"},
		{"", strings.Repeat("é", 5000), strings.Repeat("é", mostErrorRunes)},
	} {
		if got := impersonal(c.said, c.home); got != c.want {
			t.Errorf("%q became %q, and not %q", c.said, got, c.want)
		}
	}
}

func TestOnlyAnErrorsLinesAreKept(t *testing.T) {
	for printed, want := range map[string]string{
		"my key is 123\n": "",
		"Traceback:\n  File x\nKeyError: 1\n\nValueError: 2\nmy key is 123\n  and more\n": "ValueError: 2\n",
		"Resolved\n  × No solution:\n  ╰─▶ no torch\n":                                    "  × No solution:\n  ╰─▶ no torch\n",
		"OSError: outlasted\n" + strings.Repeat("step\n", 99):                             "",
	} {
		output := &lines{to: &strings.Builder{}}
		if _, _ = output.Write([]byte(printed)); output.complaint != want {
			t.Errorf("of %q, %q is kept", printed, output.complaint)
		}
	}
}

func TestAFailedInstallationIsReportedButNothingBeforeConsent(t *testing.T) {
	for _, consent := range []error{nil, Fatal(errors.New("no"))} {
		var sent []*pb.MachineReport
		v := Volunteer{
			Ask:      func(context.Context) error { return consent },
			Prepare:  func(context.Context) error { return Fatal(errors.New("no uv")) },
			Reporter: &Reporter{Send: func(_ context.Context, report *pb.MachineReport) { sent = append(sent, report) }},
		}
		if v.Run(t.Context()) == nil || (consent == nil) != (len(sent) == 1) {
			t.Fatalf("with the answer %v, it sent %v", consent, sent)
		}
		if consent != nil {
			continue
		}
		v.Reporter.counted(t.Context())
		v.Reporter.counted(t.Context())
		if len(sent) != 2 || sent[0].Error != "no uv" || sent[0].HasRecovered || !sent[1].HasRecovered {
			t.Errorf("it sent %v", sent)
		}
	}
}

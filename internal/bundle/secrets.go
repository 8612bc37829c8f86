package bundle

import (
	"archive/zip"
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// A file with one of these is refused and not left out, as the code may need the rest of it.
var secrets = map[string]*regexp.Regexp{
	"a run's secret token":   regexp.MustCompile(`secret1_[\w-]{40}`),
	"a run's code key":       regexp.MustCompile(`codekey1_[\w-]{40}`),
	"a run's invite":         regexp.MustCompile(`invite1_[\w-]{40}`),
	"a run's backup":         regexp.MustCompile(`(?s)\APK.*ledger\.db`),
	"a peer's key":           regexp.MustCompile(`"seed": ?"[\w+/]{43}="`),
	"a private key":          regexp.MustCompile(`----[-\s]BEGIN\s[A-Z0-9\s]*PRIVATE\sKEY`),
	"a private key of PuTTY": regexp.MustCompile(`PuTTY-User-Key-File-\d`),
	"a private key of age":   regexp.MustCompile(`AGE-SECRET-KEY-1\w{58}`),
	"a Hugging Face token":   regexp.MustCompile(`hf_([A-Za-z0-9]{34}|(oauth|jwt)_[A-Za-z0-9]{20})`),
	"a GitHub token":         regexp.MustCompile(`g(h[pousr]|ithub_pat)_\w{36}`),
	"an AWS key":             regexp.MustCompile(`A[KS]IA[A-Z0-9]{16}\b`),
}

// People do not escape a password, so it may be anything up to an @ on its line. No form tells it from a variable's
// name or from a port and what follows. JSON may escape the slashes.
var urlPassword = regexp.MustCompile(`:\\*/\\*/[^\s/"]*:.+@`)

// CheckPublic refuses data that has a secret of a well-known form, or what may be a URL's password.
func CheckPublic(name string, data []byte) error {
	doubts, err := doubtsIn(name, data)
	if err == nil && len(doubts) > 0 {
		return fmt.Errorf("%q may have a password in a URL, which every volunteer would get: take that out", name)
	}
	return err
}

// doubtsIn fails at a secret of a well-known form, and lists as NAME:LINE what may be a URL's password.
// It looks into zip and gzip files, as wheels are.
func doubtsIn(name string, data []byte) ([]string, error) {
	s := searcher{left: MostUnpackedBytes}
	err := s.search(name, data)
	return s.doubts, err
}

type searcher struct {
	left   int64 // bytes that it may still unpack
	doubts []string
}

func (s *searcher) search(name string, data []byte) error {
	plain := bytes.ReplaceAll(data, []byte{0}, nil) // PowerShell writes UTF-16
	for what, form := range secrets {
		if form.Match(plain) {
			return fmt.Errorf("%q has %s, which every volunteer would get: take that out, or leave the file out with --exclude", name, what)
		}
	}
	number := 0
	for line := range bytes.Lines(plain) {
		number++
		if urlPassword.Match(line) {
			s.doubts = append(s.doubts, fmt.Sprintf("%s:%d", name, number))
		}
	}
	within := func(name string, packed io.Reader, err error) error {
		var data []byte
		if err == nil {
			data, err = io.ReadAll(io.LimitReader(packed, s.left+1))
		}
		s.left -= int64(len(name) + len(data))
		if s.left < 0 {
			err = fmt.Errorf("it unpacks to more than %d MB", MostUnpackedBytes/1_000_000)
		}
		if err != nil {
			return fmt.Errorf("cannot look into %q for secrets (%w): %s", name, err, leaveOut)
		}
		return s.search(name, data)
	}
	if packed, err := gzip.NewReader(bytes.NewReader(data)); err == nil {
		return within(name, packed, nil)
	}
	if archive, err := zip.NewReader(bytes.NewReader(data), int64(len(data))); err == nil {
		for _, entry := range archive.File {
			packed, err := entry.Open()
			if err := within(name+"/"+entry.Name, packed, err); err != nil {
				return err
			}
		}
	}
	return nil
}

// Text returns a file in UTF-8, if its first bytes say that it is in another form of Unicode.
func (f File) Text() string {
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), f.Data) // it replaces what it cannot read
	return string(text)
}

var controls = regexp.MustCompile(`[\x00-\x08\x0e-\x19]`)

// isText says whether a search sees all that a file holds.
func (f File) isText() bool {
	text := f.Text()
	return utf8.ValidString(text) && !strings.Contains(text, "\x00") || !controls.MatchString(text)
}

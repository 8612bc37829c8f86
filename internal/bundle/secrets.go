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
	"a run's invite":         regexp.MustCompile(`invite1_[\w-]{40}`),
	"a run's backup":         regexp.MustCompile(`(?s)\APK.*ledger\.db`),
	"a peer's key":           regexp.MustCompile(`"seed": ?"[\w+/]{43}="`),
	"a private key":          regexp.MustCompile(`----[- ]BEGIN [A-Z0-9 ]*PRIVATE KEY`),
	"a private key of PuTTY": regexp.MustCompile(`PuTTY-User-Key-File-\d`),
	"a private key of age":   regexp.MustCompile(`AGE-SECRET-KEY-1\w{58}`),
	"a Hugging Face token":   regexp.MustCompile(`hf_([A-Za-z0-9]{34}|(oauth|jwt)_[A-Za-z0-9]{20})`),
	"a GitHub token":         regexp.MustCompile(`g(h[pousr]|ithub_pat)_\w{36}`),
	"an AWS key":             regexp.MustCompile(`A[KS]IA[A-Z0-9]{16}\b`),
}

var (
	// People do not escape a password, so it is all up to the @. JSON may escape the slashes.
	urlPassword = regexp.MustCompile(`:\\?/\\?/[\pL\w.%~+@$!-]*:([^\s/"@]+)@`)
	// A variable, a template's field, a format's verb, strings being joined, or a port with what follows it.
	noPassword = regexp.MustCompile(`^(\\?\$([A-Za-z_]\w*|env:\w+|\d|\(.*\))|[$#%]?\{.*\}|<.*>|&lt;.*&gt;|\[[A-Za-z_-]+\]|%(\(\w+\))?[a-z]|%[A-Z_]+%|'.*'|\d+(['\x60][,:\])].*|\?\w+=.*))$`)
)

// secretIn says what secret a text has, if any.
func secretIn(text []byte) string {
	for what, form := range secrets {
		if form.Match(text) {
			return what
		}
	}
	for _, found := range urlPassword.FindAllSubmatch(text, -1) {
		if !noPassword.Match(found[1]) {
			return "a password in a URL"
		}
	}
	return ""
}

// CheckPublic refuses data that has a secret of a well-known form. It looks into zip and gzip files, as wheels are.
func CheckPublic(name string, data []byte) error {
	left := int64(MostUnpackedBytes)
	return search(name, data, &left)
}

// search unpacks no more bytes than are left.
func search(name string, data []byte, left *int64) error {
	plain := bytes.ReplaceAll(data, []byte{0}, nil) // PowerShell writes UTF-16
	if what := secretIn(plain); what != "" {
		return fmt.Errorf("%q has %s, which every volunteer would get: take that out, or leave the file out with --exclude", name, what)
	}
	within := func(name string, packed io.Reader, err error) error {
		var data []byte
		if err == nil {
			data, err = io.ReadAll(io.LimitReader(packed, *left+1))
		}
		if *left -= int64(len(name) + len(data)); *left < 0 {
			err = fmt.Errorf("it unpacks to more than %d MB", MostUnpackedBytes/1_000_000)
		}
		if err != nil {
			return fmt.Errorf("cannot look into %q for secrets (%w): %s", name, err, leaveOut)
		}
		return search(name, data, left)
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

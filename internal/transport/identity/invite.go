package identity

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

// An Invite is all that a volunteer needs to join a run.
type Invite struct {
	Coordinators []string // HOST:PORT
	Pin          Pin
	Ticket       []byte // From SignTicket.
	// Person is to whom it is made out, if to anybody. The ticket's ID follows from that.
	Person string
	// CodeKey signs the run's code. It is zero if the run's own key does.
	CodeKey Pin
}

// A Token is all that a coordinator needs to join a run. It is secret: its holder controls the run.
type Token struct {
	Coordinators []string // HOST:PORT
	Authority    *Authority
}

const (
	invitePrefix = "invite1_"
	tokenPrefix  = "secret1_"
	// These begin the words that may follow an invite's addresses, in this order.
	dateMark    = "~"
	codeKeyMark = "!"
	personMark  = "@"
)

// Encode returns the invite as one word, to copy and paste.
func (i Invite) Encode() string {
	words, cut := slices.Clip(i.Coordinators), min(len(i.Ticket), ticketBytes)
	if date := i.Ticket[cut:]; len(date) > 0 {
		words = append(words, dateMark+base64.RawURLEncoding.EncodeToString(date))
	}
	if i.CodeKey != (Pin{}) {
		words = append(words, codeKeyMark+base64.RawURLEncoding.EncodeToString(i.CodeKey[:]))
	}
	if i.Person != "" {
		words = append(words, personMark+url.QueryEscape(i.Person))
	}
	return pack(invitePrefix, slices.Concat(i.Pin[:], i.Ticket[:cut]), words)
}

// Encode returns the token as one word, to copy and paste.
func (t Token) Encode() string { return pack(tokenPrefix, t.Authority.key.Seed(), t.Coordinators) }

// ParseInvite reads what Invite.Encode wrote.
func ParseInvite(text string) (Invite, error) {
	if strings.Contains(withoutMarks(text), tokenPrefix) {
		return Invite{}, errors.New("this is a coordinator's secret token, not an invite: " +
			"keep it private, and make an invite with `swarmweave invite`")
	}
	head, coordinators, err := unpack(text, invitePrefix, len(Pin{})+ticketBytes)
	if err != nil {
		return Invite{}, fmt.Errorf("the invite %w: copy all of it again, or ask the run's organiser for a new one", err)
	}
	invite := Invite{Coordinators: coordinators, Pin: Pin(head)}
	person, personErr := url.QueryUnescape(invite.takeLast(personMark))
	codeKey, keyErr := base64.RawURLEncoding.DecodeString(invite.takeLast(codeKeyMark))
	date, dateErr := base64.RawURLEncoding.DecodeString(invite.takeLast(dateMark))
	invite.Person, invite.Ticket = person, slices.Concat(head[len(Pin{}):], date)
	copy(invite.CodeKey[:], codeKey)
	return invite, errors.Join(personErr, keyErr, dateErr)
}

// takeLast removes the word after the addresses, if it has this mark.
func (i *Invite) takeLast(mark string) string {
	last := len(i.Coordinators) - 1
	word, isMarked := strings.CutPrefix(i.Coordinators[last], mark)
	if !isMarked || last == 0 {
		return ""
	}
	i.Coordinators = i.Coordinators[:last]
	return word
}

// ParseToken reads what Token.Encode wrote.
func ParseToken(text string) (Token, error) {
	seed, coordinators, err := unpack(text, tokenPrefix, ed25519.SeedSize)
	if err != nil {
		return Token{}, fmt.Errorf("the token %w: copy all that `swarmweave invite --coordinator` prints", err)
	}
	return Token{Coordinators: coordinators, Authority: &Authority{ed25519.NewKeyFromSeed(seed)}}, nil
}

// LooksLikeToken tells one, whole or not, from other words.
func LooksLikeToken(text string) bool { return strings.Contains(text, tokenPrefix) }

// pack writes prefix, then in base64: a head of fixed length, the addresses, and a checksum of both.
func pack(prefix string, head []byte, addresses []string) string {
	body := append(head, strings.Join(addresses, " ")...)
	return prefix + base64.RawURLEncoding.EncodeToString(binary.LittleEndian.AppendUint32(body, crc32.ChecksumIEEE(body)))
}

func unpack(text, prefix string, headBytes int) (head []byte, addresses []string, err error) {
	// Mail and chat programs wrap long lines, and put quotes and unseen marks around and within. The checksum sees to the rest.
	_, encoded, ok := strings.Cut(withoutMarks(text), prefix)
	if !ok {
		return nil, nil, fmt.Errorf("does not begin with %q", prefix)
	}
	data, err := base64.RawURLEncoding.Strict().DecodeString(encoded)
	end := len(data) - crc32.Size
	if err != nil || end < headBytes || crc32.ChecksumIEEE(data[:end]) != binary.LittleEndian.Uint32(data[end:]) {
		return nil, nil, errors.New("is cut short or has a typo")
	}
	addresses = strings.Fields(string(data[headBytes:end]))
	if len(addresses) == 0 {
		return nil, nil, errors.New("names no coordinator")
	}
	return data[:headBytes], addresses, nil
}

var marks = regexp.MustCompile(`[^A-Za-z0-9_-]`)

func withoutMarks(text string) string { return marks.ReplaceAllString(text, "") }

package identity

import (
	"bytes"
	"crypto/ed25519"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

var (
	// The authority is fixed because fuzzing runs in several processes.
	authority = &Authority{ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	addresses = []string{"example.org:7300", "[2001:db8::1]:7300"}
	expiry    = time.Unix(2_000_000_000, 0)
	invite    = Invite{addresses, authority.Pin(), authority.SignTicket(expiry, 3), "Zoë", Pin{1}}
	token     = Token{addresses, authority}
)

func TestInviteSurvivesLineWraps(t *testing.T) {
	text := invite.Encode()
	parsed := testkit.Must(ParseInvite(" " + text[:70] + "\r\n  " + text[70:] + "\n"))
	if !reflect.DeepEqual(parsed, invite) {
		t.Fatalf("got %+v", parsed)
	}
	if ticket := testkit.Must(parsed.Pin.ReadTicket(parsed.Ticket)); !ticket.Expires.Equal(expiry) || ticket.MaxUses != 3 {
		t.Errorf("got %+v", ticket)
	}
}

func TestInviteSurvivesWhatIsPastedWithIt(t *testing.T) {
	text := invite.Encode()
	for _, pasted := range []string{
		`"` + text + `"`, "\u2018" + text + "\u2019.", "<" + text + ">,", "\ufeffSWARMWEAVE_INVITE=" + text,
		"> " + text[:70] + "\n> " + text[70:], text[:9] + "\u00ad\u200b" + text[9:], strings.ReplaceAll(text, "_", `\_`),
	} {
		if parsed, err := ParseInvite(pasted); !reflect.DeepEqual(parsed, invite) {
			t.Errorf("%q: %v", pasted, err)
		}
	}
}

func TestEveryTypoAndTruncationIsNoticed(t *testing.T) {
	text := invite.Encode()
	for i := range len(text) {
		for _, bad := range []string{text[:i], text[:i] + text[i+1:], text[:i] + "A" + text[i+1:]} {
			if _, err := ParseInvite(bad); bad != text && (err == nil || !strings.Contains(err.Error(), "copy all")) {
				t.Fatalf("%s: %v", bad, err)
			}
		}
	}
}

func TestATokenIsNoInvite(t *testing.T) {
	if !reflect.DeepEqual(testkit.Must(ParseToken(token.Encode())), token) {
		t.Error("the token changed")
	}
	if _, err := ParseInvite(token.Encode()); err == nil || !strings.Contains(err.Error(), "secret") {
		t.Errorf("a token as an invite: %v", err)
	}
	if _, err := ParseToken(invite.Encode()); err == nil {
		t.Error("took an invite as a token")
	}
}

func FuzzInviteAndToken(f *testing.F) {
	f.Add(invite.Encode(), []byte("short"))
	f.Add(token.Encode(), bytes.Repeat([]byte("long "), 30))
	f.Fuzz(func(t *testing.T, text string, body []byte) {
		// Sealing gets the fuzzer past the checksum.
		for _, text := range []string{text, pack(invitePrefix, body, nil), pack(tokenPrefix, body, nil)} {
			if i, err := ParseInvite(text); err == nil && !reflect.DeepEqual(testkit.Must(ParseInvite(i.Encode())), i) {
				t.Error("the invite changed")
			}
			if k, err := ParseToken(text); err == nil && !reflect.DeepEqual(testkit.Must(ParseToken(k.Encode())), k) {
				t.Error("the token changed")
			}
		}
	})
}

func FuzzTicket(f *testing.F) {
	f.Add(invite.Ticket)
	f.Fuzz(func(t *testing.T, signed []byte) {
		ticket, err := authority.Pin().ReadTicket(signed)
		if err == nil && (ticket.MaxUses != 3 || !ticket.Expires.Equal(expiry)) {
			t.Errorf("forged %+v", ticket)
		}
	})
}

func TestATicketsDateIsSigned(t *testing.T) {
	before := time.Now().Truncate(time.Microsecond)
	signed := authority.SignTicket(expiry, 3)
	if made := testkit.Must(authority.Pin().ReadTicket(signed)).Made; made.Before(before) || made.After(time.Now()) {
		t.Errorf("it was made at %v", made)
	}
	later := bytes.Clone(signed)
	later[ticketBytes+1]++
	for _, changed := range [][]byte{later, signed[:ticketBytes]} {
		if _, err := authority.Pin().ReadTicket(changed); err == nil {
			t.Error("a ticket with another date, or none, is read")
		}
	}
}

func TestAnEarlierReleasesInviteIsRead(t *testing.T) {
	parsed := testkit.Must(ParseInvite("invite1_T2FLvd0WQJJQ2sDcZsafRB00EpWScKdEPi5zfW8P0jQCTdX8hye08i3CowBrTFb2AADDUBrACqwkF_os4klNqToKgQQH" +
		"0ANj8Qmb6Btu21j4ClAcKrwDZh9M3LdTSpr342hAqwNVXAEvzNpheauREB6u3wQxMjcuMC4wLjE6NzMwMCBAQWRh6gBtjA"))
	ticket := testkit.Must(parsed.Pin.ReadTicket(parsed.Ticket))
	if parsed.Person != "Ada" || len(parsed.Coordinators) != 1 || !ticket.Made.IsZero() || ticket.IsCounted() || parsed.CodeKey != (Pin{}) {
		t.Errorf("got %+v with %+v", parsed, ticket)
	}
}

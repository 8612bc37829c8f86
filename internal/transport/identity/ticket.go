package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"slices"
	"time"
)

// A Ticket is the authority's permission to enrol. The coordinator judges its limits, by its own clock and count.
type Ticket struct {
	ID      uint64
	Serial  uint64    // Uses are counted by this, as all of a person's tickets have one ID.
	Expires time.Time // Zero means never.
	MaxUses uint32    // Zero means any number.
	Made    time.Time // Zero in an older release's ticket.
	// IsPersonal says that its holder must name the person, or each key would pass for another. An older release's does not say.
	IsPersonal bool
}

// PublicUses is the default limit. An invite for so many is for the public, and nobody relies on its count.
const PublicUses = 50_000

// IsCounted reports whether the ticket is for so few that each use matters.
func (t Ticket) IsCounted() bool { return 0 < t.MaxUses && t.MaxUses < PublicUses }

const (
	ticketFieldsBytes = 8 + 8 + 4
	ticketBytes       = ticketFieldsBytes + ed25519.SignatureSize
	// The date follows the signature, which covers it. An older release's ticket has none.
	dateBytes = 8
	// The date's first bit marks a person's ticket.
	personalBit = 1 << 63
	// The expiry takes so many bits of its field. The rest are random, or zeros in an older release's ticket.
	expiryBits = 40
	// SerialMask has the bits in which a ticket's serial may differ from its ID.
	SerialMask = 1<<(64-expiryBits) - 1
	// ticketDomain keeps a ticket's signature from ever passing for a certificate's.
	ticketDomain = "swarmweave ticket\x00"
)

// ArchiveTicket is the ID of the tickets that enrol archives, and nothing else.
const ArchiveTicket = 1

// CheckNameFor says whether the ticket with this ID may enrol a peer of this name.
func CheckNameFor(ticket uint64, name string) error {
	if ticket != ArchiveTicket {
		return CheckName(name)
	}
	if name != ArchiveName {
		return errors.New("this invite is for the run's archive: keep it private, and make one with `swarmweave invite`")
	}
	return nil
}

// SignTicket returns a new ticket with these limits, as an Invite carries it.
func (a *Authority) SignTicket(expires time.Time, maxUses uint32) []byte {
	var id [8]byte
	_, _ = rand.Read(id[:]) // It never fails.
	return a.SignTicketWithID(binary.BigEndian.Uint64(id[:]), expires, maxUses)
}

// SignTicketFor returns a person's. Theirs all have the same ID.
func (a *Authority) SignTicketFor(person string, expires time.Time, maxUses uint32) []byte {
	return a.signTicket(PersonID(person), personalBit, expires, maxUses)
}

// SignTicketWithID is for an archive's.
func (a *Authority) SignTicketWithID(id uint64, expires time.Time, maxUses uint32) []byte {
	return a.signTicket(id, 0, expires, maxUses)
}

func (a *Authority) signTicket(id, marks uint64, expires time.Time, maxUses uint32) []byte {
	fields := make([]byte, ticketFieldsBytes)
	binary.BigEndian.PutUint64(fields, id)
	if !expires.IsZero() {
		binary.BigEndian.PutUint64(fields[8:], uint64(max(1, expires.Unix())))
	}
	_, _ = rand.Read(fields[8 : 16-expiryBits/8])
	binary.BigEndian.PutUint32(fields[16:], maxUses)
	date := binary.BigEndian.AppendUint64(nil, marks|uint64(time.Now().UnixMicro()))
	return slices.Concat(fields, ed25519.Sign(a.key, slices.Concat([]byte(ticketDomain), fields, date)), date)
}

// ReadTicket returns what a signed ticket says, if this run's authority signed it.
func (p Pin) ReadTicket(signed []byte) (Ticket, error) {
	if len(signed) != ticketBytes && len(signed) != ticketBytes+dateBytes ||
		!ed25519.Verify(p[:], slices.Concat([]byte(ticketDomain), signed[:ticketFieldsBytes], signed[ticketBytes:]), signed[ticketFieldsBytes:ticketBytes]) {
		return Ticket{}, errors.New("the invite was not made by this run: ask its organiser for a new one")
	}
	id, expiry := binary.BigEndian.Uint64(signed), binary.BigEndian.Uint64(signed[8:])
	ticket := Ticket{ID: id, Serial: id ^ expiry>>expiryBits, MaxUses: binary.BigEndian.Uint32(signed[16:])}
	if seconds := expiry % (1 << expiryBits); seconds != 0 {
		ticket.Expires = time.Unix(int64(seconds), 0)
	}
	if date := signed[ticketBytes:]; len(date) > 0 {
		marked := binary.BigEndian.Uint64(date)
		ticket.Made, ticket.IsPersonal = time.UnixMicro(int64(marked&^personalBit)), marked&personalBit != 0
	}
	return ticket, nil
}

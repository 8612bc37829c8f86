package control

import (
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// A peer shows its schedule to the next conductor, which must know that a coordinator made it. Protobuf encodes one message
// in different ways under different schemas. So the MAC is of the bytes that were sent, and the peer hands those back.

const macBytes = sha256.Size

var errNotSealed = errors.New("no coordinator has sent that schedule whole")

func macOf(authority *identity.Authority, encoded []byte) []byte {
	return authority.Seal(slices.Concat([]byte("\x00schedule"), encoded))
}

// sealSchedule puts its MAC behind an encoded schedule.
func sealSchedule(authority *identity.Authority, encoded []byte) []byte {
	return append(encoded, macOf(authority, encoded)...)
}

func splitSealed(sealed []byte) (encoded, mac []byte) {
	at := max(0, len(sealed)-macBytes)
	return sealed[:at], sealed[at:]
}

// OpenSchedule decodes what a peer hands back, if a coordinator has sent it and it is no excerpt.
func OpenSchedule(authority *identity.Authority, sealed []byte) (*pb.Schedule, error) {
	encoded, mac := splitSealed(sealed)
	schedule := &pb.Schedule{}
	if !hmac.Equal(mac, macOf(authority, encoded)) || proto.Unmarshal(encoded, schedule) != nil || schedule.Excerpt != nil {
		return nil, errNotSealed
	}
	return schedule, nil
}

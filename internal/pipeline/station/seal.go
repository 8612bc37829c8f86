package station

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"

	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// A relay ends the TLS of both its sides. So two neighbours seal every frame that crosses one, head and all, with a key
// that only they have. Each life of a station has its own half of it, and the other half comes from the conductor.
// A relay can then only drop, delay or repeat frames, as a broken connection does.

// A seal is what two lives of two stations share.
type seal struct {
	theirs []byte // the neighbour's public key
	aead   cipher.AEAD
}

func newSealKey() *ecdh.PrivateKey {
	key, _ := ecdh.X25519().GenerateKey(rand.Reader) // that reader never fails
	return key
}

// agree makes the seal that of a neighbour's public key, and reports whether that is one. If not, it stays as it was.
func (s *seal) agree(own *ecdh.PrivateKey, theirs []byte) bool {
	if s.aead != nil && bytes.Equal(s.theirs, theirs) {
		return true
	}
	public, err := ecdh.X25519().NewPublicKey(theirs)
	if err != nil {
		return false
	}
	secret, err := own.ECDH(public)
	if err != nil {
		return false
	}
	// These fail only for other sizes.
	key, _ := hkdf.Key(sha256.New, secret, nil, "swarmweave relayed frames", 32)
	block, _ := aes.NewCipher(key)
	s.aead, _ = cipher.NewGCMWithRandomNonce(block)
	s.theirs = theirs
	return true
}

// wrap returns a frame as it is to leave for the neighbour.
func (n *neighbour) wrap(f wire.Frame) wire.Frame {
	if n.isRelayed() {
		f.Payload = n.seal.aead.Seal(nil, nil, f.Payload, f.AppendHead(nil))
	}
	return f
}

// unwrap reports whether a frame that has come from a hop is the neighbour's own, and opens it if it is sealed.
func (n *neighbour) unwrap(hop uint64, f *wire.Frame) bool {
	if hop != n.hop || !n.isRelayed() {
		return hop == n.Peer
	}
	if !n.hasWay() {
		return false
	}
	var err error
	f.Payload, err = n.seal.aead.Open(nil, nil, f.Payload, f.AppendHead(nil))
	return err == nil
}

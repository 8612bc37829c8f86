package identity

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"slices"

	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
)

const (
	codeKeyPrefix  = "codekey1_"
	handoverDomain = "swarmweave handover\x00"
)

// A CodeKey signs a run's code. In production only the organiser has it.
type CodeKey struct {
	Run Pin
	// Handovers lead to this key. It keeps them, as a restored ledger may lack the last.
	Handovers Handovers
	key       ed25519.PrivateKey
}

// CodeKey is the first of every run's: the run's own.
func (a *Authority) CodeKey() *CodeKey { return &CodeKey{Run: a.Pin(), key: a.key} }

// LostCodeKey stands in for one that is gone. Nobody follows its handover unasked.
func LostCodeKey(run Pin, handovers Handovers) *CodeKey { return &CodeKey{run, handovers, newKey()} }

// SignCode is the organiser's word that the code with this digest is the run's.
func (k *CodeKey) SignCode(digest [sha256.Size]byte) []byte {
	return (&Authority{k.key}).SignCode(digest)
}

// Trust is that of somebody who knows this key.
func (k *CodeKey) Trust() Trust { return k.Handovers.Claim(k.Run) }

// Next returns a new key, to which this one hands over. Of the code that was signed before, only that with these digests stays good.
func (k *CodeKey) Next(editions [][sha256.Size]byte) *CodeKey {
	next := newKey()
	body := slices.Clone(publicKey(next))
	for _, digest := range editions {
		body = append(body, digest[:]...)
	}
	message := append([]byte(handoverDomain), body...)
	signed := slices.Concat(ed25519.Sign(k.key, message), ed25519.Sign(next, message), body)
	return &CodeKey{k.Run, append(slices.Clip(k.Handovers), signed), next}
}

// Handovers are a run's, in order. Each is the old key's signature, the new key's, and what both sign: the new key and some digests.
type Handovers [][]byte

type handover struct {
	key                    Pin
	editions               [][sha256.Size]byte
	message, formerKeysSig []byte
}

// read leaves out any that its own key has not signed.
func (h Handovers) read() (sound []handover) {
	const size = ed25519.SignatureSize
	for _, signed := range h {
		if len(signed) < 2*size+len(Pin{}) || len(signed)%sha256.Size != 0 {
			continue
		}
		body := signed[2*size:]
		next := handover{key: Pin(body), message: append([]byte(handoverDomain), body...), formerKeysSig: signed[:size]}
		for digest := range slices.Chunk(body[len(Pin{}):], sha256.Size) {
			next.editions = append(next.editions, [sha256.Size]byte(digest))
		}
		if ed25519.Verify(next.key[:], next.message, signed[size:2*size]) {
			sound = append(sound, next)
		}
	}
	return sound
}

// Claim is where they end, whoever made them. No volunteer may go by it.
func (h Handovers) Claim(run Pin) Trust {
	trust := Trust{Run: run, Key: run}
	for _, next := range h.read() {
		trust.Key, trust.Editions = next.key, next.editions
	}
	return trust
}

// Extends reports whether they begin with all of the others.
func (h Handovers) Extends(others Handovers) bool {
	return len(h) >= len(others) && slices.EqualFunc(h[:len(others)], others, bytes.Equal)
}

type savedCodeKey struct {
	Secret    string    `json:"secret"`
	Handovers Handovers `json:"handovers"`
}

// Save writes a file that only its owner can read.
func (k *CodeKey) Save(path string) error {
	secret := pack(codeKeyPrefix, slices.Concat(k.key.Seed(), k.Run[:]), []string{k.Run.Fingerprint()})
	data, err := json.Marshal(savedCodeKey{secret, k.Handovers})
	if err == nil {
		err = atomicfile.Write(path, bytes.NewReader(data))
	}
	if err != nil {
		return fmt.Errorf("cannot write the key that signs code (%w): choose another file with --code-key", err)
	}
	return nil
}

// LoadCodeKey reads what Save wrote, if it is this run's.
func LoadCodeKey(path string, run Pin) (*CodeKey, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	damaged := fmt.Errorf("%s is damaged, or is no key that signs code: give another copy with --code-key", path)
	var saved savedCodeKey
	if json.Unmarshal(data, &saved) != nil {
		return nil, damaged
	}
	head, _, err := unpack(saved.Secret, codeKeyPrefix, ed25519.SeedSize+len(Pin{}))
	if err != nil {
		return nil, damaged
	}
	key := &CodeKey{Pin(head[ed25519.SeedSize:]), saved.Handovers, ed25519.NewKeyFromSeed(head[:ed25519.SeedSize])}
	if key.Run != run {
		return nil, fmt.Errorf("%s is the key of another run: name another file with --code-key", path)
	}
	if key.Trust().Key != Pin(publicKey(key.key)) {
		return nil, damaged
	}
	return key, nil
}

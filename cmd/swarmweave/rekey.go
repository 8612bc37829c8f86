package main

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/commonweal/swarmweave/internal/bundle"
	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/local"
)

type rekeyCommand struct {
	controlFlags
	codeKeyFlag
	// Never a default, as every volunteer must then act (journal/621-a-key-for-code.md).
	Lost   bool     `env:"-" help:"The old key is gone. Volunteers must then accept the new one with --new-code-key."`
	Disown []string `env:"-" placeholder:"DIGEST" help:"Code that a thief has published, as this command lists it. No volunteer starts it again."`
}

func (c rekeyCommand) Run(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 4*askPatience)
	defer cancel()
	path, err := c.keyPath(c.Dir)
	if err != nil {
		return err
	}
	old, trust, err := c.oldKey(ctx, path)
	if err != nil {
		return err
	}
	editions, err := c.editions(ctx, trust)
	if err != nil {
		return err
	}
	// The file comes first. If the ledger then misses the handover, the key's next use brings it.
	key := old.Next(editions)
	if err := key.Save(path); err != nil {
		return err
	}
	announceKey(key, path)
	if err := c.handOver(ctx, key); err != nil {
		return fmt.Errorf("the run may not know the new key yet (%w): keep that file, and run `swarmweave rekey` with it, without --lost", err)
	}
	if c.Lost {
		fmt.Fprintf(os.Stderr, "Before you publish again, have every volunteer and archive restart with\n  --new-code-key %s\n", key.Trust().Key.Fingerprint())
	} else {
		fmt.Fprintln(os.Stderr, "Volunteers follow by themselves.")
	}
	fmt.Fprintln(os.Stderr, "Hand out a new invite, as earlier ones name the old key, and make a new backup.")
	return nil
}

// oldKey also returns what it trusted. That never rests on the ledger, which whoever has a backup may have changed.
func (c rekeyCommand) oldKey(ctx context.Context, path string) (old *identity.CodeKey, trust identity.Trust, err error) {
	token, err := ledger.ReadToken(c.Dir)
	if err != nil {
		return nil, trust, err
	}
	if !c.Lost {
		if old, err = c.present(c.Dir, token); err != nil {
			return nil, trust, err
		}
		return old, old.Trust(), c.handOver(ctx, old)
	}
	var handovers identity.Handovers
	if err := askCoordinator(ctx, c.Dir, coordinator.HandoversPath, &handovers); err != nil {
		return nil, trust, err
	}
	if trust, err = (identity.TrustFile{Dir: c.Dir, Run: token.Authority.Pin()}).Follow(handovers); err != nil {
		return nil, trust, err
	}
	return identity.LostCodeKey(trust.Run, handovers), trust, checkVacant(path)
}

// editions lists the run's code, and returns the digests of what stays good.
func (c rekeyCommand) editions(ctx context.Context, trust identity.Trust) (kept [][sha256.Size]byte, err error) {
	var digests []string
	if err := askCoordinator(ctx, c.Dir, coordinator.BundlesPath, &digests); err != nil {
		return nil, err
	}
	const shortest = 12
	for _, given := range c.Disown {
		if len(given) < shortest || !slices.ContainsFunc(digests, func(digest string) bool { return strings.HasPrefix(digest, given) }) {
			return nil, fmt.Errorf("no code of the run's has the digest %q: give --disown its first %d digits", given, shortest)
		}
	}
	for _, digest := range digests {
		var signed []byte
		if err := askCoordinator(ctx, c.Dir, coordinator.BundlesPath+"/"+digest, &signed); err != nil {
			return nil, err
		}
		isDisowned := slices.ContainsFunc(c.Disown, func(given string) bool { return strings.HasPrefix(digest, given) })
		if len(signed) == 0 && !isDisowned { // a recovery without an archive has not got it back, and volunteers may be running it
			return nil, fmt.Errorf("nothing was changed, as the ledger lacks the code %.12s: publish it again, or add --disown %.12[1]s if nobody needs it", digest)
		}
		code, err := bundle.Open(signed, digest, trust)
		if err != nil || isDisowned {
			fmt.Printf("disowned    %.12s\n", digest)
			continue
		}
		sum, _ := hex.DecodeString(digest) // Open has compared it with a sum
		kept = append(kept, [sha256.Size]byte(sum))
		fmt.Printf("stays good  %.12s  by %s: %s\n", digest, observe.Printable(code.By), observe.Printable(strings.Join(code.Command, " ")))
	}
	return kept, nil
}

// handOver tells the ledger and the folder of a key, unless they know it. It fails if the key has been replaced.
func (f controlFlags) handOver(ctx context.Context, key *identity.CodeKey) error {
	if err := local.PostJSON(ctx, filepath.Join(f.Dir, coordinator.SocketName), coordinator.HandoversPath, key.Handovers, new(any)); err != nil {
		return err
	}
	_, err := identity.TrustFile{Dir: f.Dir, Run: key.Run, Accepted: key.Trust().Key.Fingerprint()}.Follow(key.Handovers)
	return err
}

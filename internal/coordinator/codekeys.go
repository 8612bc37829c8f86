package coordinator

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// HandoversPath gives those of the key that signs code, and takes a key's by POST. BundlesPath lists the digests of the
// run's editions, and has each one's bundle under it.
const HandoversPath = "/handovers"

func (c *Coordinator) mountCode(routes *http.ServeMux) {
	routes.HandleFunc("POST "+BundlesPath, c.onceTrusted(c.storeBundle))
	routes.HandleFunc("GET "+BundlesPath, c.onceTrusted(asJSON(c.codeDigests))) // `rekey` begins with it
	routes.HandleFunc("GET "+BundlesPath+"/{digest}", func(w http.ResponseWriter, r *http.Request) {
		asJSON(func(ctx context.Context) ([]byte, error) { return c.wholeBundle(ctx, r.PathValue("digest")) })(w, r)
	})
	routes.HandleFunc("GET "+HandoversPath, asJSON(c.ledger.Handovers))
	routes.HandleFunc("POST "+HandoversPath, c.onceTrusted(c.storeHandovers))
}

func (c *Coordinator) storeHandovers(w http.ResponseWriter, r *http.Request) {
	asJSON(func(ctx context.Context) (any, error) {
		var handovers identity.Handovers
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, records.MaxBytes)).Decode(&handovers); err != nil {
			return nil, err
		}
		if err := c.ledger.ExtendHandovers(ctx, handovers); err != nil {
			return nil, err
		}
		return nil, c.awaitWitness(ctx)
	})(w, r)
}

func (c *Coordinator) codeDigests(ctx context.Context) (digests []string, err error) {
	latest, err := c.ledger.ChangeControls(ctx, func(kept *pb.Controls) *pb.Controls { return kept })
	for _, edition := range latest.GetEditions() {
		if digest := hex.EncodeToString(edition.Code); digest != "" && !slices.Contains(digests, digest) {
			digests = append(digests, digest)
		}
	}
	return digests, err
}

func (c *Coordinator) wholeBundle(ctx context.Context, digest string) (signed []byte, err error) {
	for index := uint32(0); ; index++ {
		piece, err := c.ledger.BundlePiece(ctx, digest, index)
		if err != nil {
			return nil, fmt.Errorf("reading the code %.12s: %w", digest, err)
		}
		signed = append(signed, piece.GetData()...)
		if piece == nil || piece.Last {
			return signed, nil
		}
	}
}

// followCodeKey keeps the key in this folder, so that its invites name it whatever another coordinator writes later.
func (w *watcher) followCodeKey(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	handovers, err := w.ledger.Handovers(ctx)
	if err != nil {
		return
	}
	if trust, err := (identity.TrustFile{Dir: w.dir, Run: w.authority.Pin()}).Follow(handovers); err == nil { // `invite` tells of an error
		w.signsCode.Store(!trust.HasOwnKey())
	}
}

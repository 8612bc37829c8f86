package ledger

import (
	"archive/zip"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/commonweal/swarmweave/internal/bundle"
	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/firstweights"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// Restore makes dir the folder of the first of so many coordinators of the run in a backup, or with 0 of as many as it had.
// Tokens and certificates stay valid, and invites whose uses are not counted. What was confirmed after the backup is lost,
// so stop all the old coordinators first.
func Restore(path, dir, address string, coordinators uint32) error {
	return Restoration{}.Restore(path, dir, address, coordinators)
}

// A Restoration has the organiser's choices.
type Restoration struct {
	// Production puts the run into production.
	Production bool
	// KeepInvites is the organiser's word that nobody has enrolled since the backup.
	KeepInvites bool
	// Recover gives nothing up: the ledger is in doubt until witnesses have given back what came after the backup.
	Recover bool
}

// Restore is the package's, with these choices.
func (r Restoration) Restore(path, dir, address string, coordinators uint32) error {
	return r.restore(path, dir, address, coordinators, func(_ *folder, d records.Database) error {
		if r.Production {
			return records.SetTerms(d, pb.Terms_TERMS_PRODUCTION)
		}
		return nil
	})
}

// RestoreTrial is Restore under a new key. So it makes a trial of its own, which the backup's peers and coordinators
// can neither reach nor be reached by.
func RestoreTrial(path, dir, address string, coordinators uint32) error {
	return Restoration{KeepInvites: true}.restore(path, dir, address, coordinators, func(f *folder, d records.Database) error {
		handovers, err := records.ReadHandovers(d)
		signer := handovers.Claim(f.authority.Pin())
		f.authority, f.former = identity.NewAuthority(), nil
		countersign := func(signed []byte) []byte { return bundle.Countersignature(signed, signer, f.authority) }
		return errors.Join(err, records.PrefixBundles(d, countersign), records.SetHandovers(d, nil), records.SetTerms(d, pb.Terms_TERMS_TRIAL))
	})
}

func tokenIn(archive fs.FS) (identity.Token, error) {
	text, err := fs.ReadFile(archive, tokenFile)
	if err != nil {
		return identity.Token{}, err
	}
	return identity.ParseToken(string(text))
}

// LiveCoordinators lists those that a backup names, and that answer with its run's key. It leaves a bad file for Restore to tell of.
func LiveCoordinators(ctx context.Context, path string) []string {
	archive, err := zip.OpenReader(path)
	if err != nil {
		return nil
	}
	defer archive.Close()
	token, err := tokenIn(archive)
	if err != nil {
		return nil
	}
	credentials, err := token.Authority.NewCoordinator()
	if err != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 2*callTimeout)
	defer cancel()
	live := make([]string, len(token.Coordinators))
	var dials sync.WaitGroup
	for i, address := range token.Coordinators {
		dials.Go(func() {
			if conn, err := (&tls.Dialer{Config: credentials.DialCoordinator()}).DialContext(ctx, "tcp", address); err == nil {
				live[i], _ = address, conn.Close()
			}
		})
	}
	dials.Wait()
	return slices.DeleteFunc(live, func(address string) bool { return address == "" })
}

// An adaptation changes a restored run before its folder is saved.
type adaptation func(*folder, records.Database) error

func (r Restoration) restore(path, dir, address string, coordinators uint32, adapt adaptation) error {
	unreadable := func(err error) error {
		return fmt.Errorf("cannot read the backup (%w): check the path, or use another", err)
	}
	archive, err := zip.OpenReader(path)
	if err != nil {
		return unreadable(err)
	}
	defer archive.Close()
	token, err := tokenIn(archive)
	if err != nil {
		return unreadable(err)
	}
	database, err := archive.Open(databaseFile)
	if err != nil {
		return unreadable(err)
	}
	defer database.Close()
	f := &folder{dir: dir, address: address, authority: token.Authority, former: token.Coordinators}
	how := records.Refounding{Coordinators: coordinators, Recovers: r.Recover, KeepsInvites: r.KeepInvites, Now: time.Now()}
	err = f.refound(database, how, func(f *folder, d records.Database) (err error) {
		if r.Recover {
			err = SpendWord(dir, ForceWord)
		}
		return errors.Join(err, adapt(f, d))
	})
	if err != nil {
		return err
	}
	marked := f.writeBirthmark()
	if err := restoreFirstWeights(archive, dir); err != nil {
		return fmt.Errorf("the run is restored, but not its first weights (%w): unzip %s from the backup into %s", err, firstweights.FileName, dir)
	}
	if marked != nil {
		return fmt.Errorf("the run is restored, but its folder is not marked as the original (%w): check the free space, and start it before you copy it", marked)
	}
	return nil
}

# After a restore, a volunteer could not be revoked by its name

**Fixed.** MINOR

**Found by** a tester of the operator's tools.

**How it showed.** A volunteer that had enrolled after the backup trained on and was listed by `peers`, but `revoke NAME` said that nobody was called so. `revoke ID --and-its-invite` withdrew no invite, and exited with 0.

**Cause.** Its certificate is still good, so it never enrols again, and names were looked up in the roster alone.

**Fix.** A name that the roster lacks is looked for among those who are connected, and a peer's certificate names its invite. If the invite is still not known, the peer is revoked, and the command says so and fails.
Such a peer is put into the roster as it is revoked. At first its name went with its session, so the repeat with `--and-its-invite` that `revoke` advises failed.

**Tests.** `TestAPeerThatEnrolledAfterTheBackupIsRevokedByName`, `TestAVolunteerThatARestoreHasForgottenIsRevokedByNameWithItsInvite`, `TestTheInviteOfAForgottenVolunteerIsWithdrawnAfterItHasBeenRevoked` and `TestARevokedPeer`.

**Cost.** Format: the invite's number is in the certificate's subject, so peers can see who shares one. If such a peer is away or has an older certificate, its owner can return once with a new key, and revoking that one withdraws it.

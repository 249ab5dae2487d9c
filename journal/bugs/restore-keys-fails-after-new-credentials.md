# restore-keys-fails-after-new-credentials

Status: fixed
Rank: 3

`restore --keys` failed with "this is the last admin key" once the credentials had been replaced.

## Who found it, and how it showed

A tester, a model that wrote none of the code, found it on real processes. The first admin key was revoked in favour of `ops`. The credentials were replaced, and their new first key revoked `ops`.
Restoring that cluster's backup with `--keys` exited 2, also when run again, although the restore was whole and open.

## The cause

`Keys.restore` refused any revocation while no stored admin key existed. It did not ask whether the revoked digest was that of this cluster's own first key.

## The fix

It refuses only if it is.

## The test

`KeysTest.aRestoredRevocationIsRefusedOnlyIfItEndsTheClustersOwnLastAdminKey`.

## The cost

None.

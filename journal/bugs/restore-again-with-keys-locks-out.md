# restore-again-with-keys-locks-out

Status: fixed
Rank: 1

A second run of `restore`, now with `--keys`, restored no key but revoked the first admin key, so that no key worked.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

It exited 0 and said that it had restored everything. It came with the restore that can be run again, and was never released.

## The cause

A run after the end skipped every step but the last, which is the revocation. Storing a revocation did not look for another admin key.

## The fix

`--keys` always sends the keys first, and `Keys.restore` refuses to revoke the last admin key. A run after the end says that it loaded nothing, and refuses `--keep-closed`.

## The test

`RestoreKeysTest`.

## The cost

None.

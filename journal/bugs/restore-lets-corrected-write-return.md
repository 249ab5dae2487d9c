# restore-lets-corrected-write-return

Status: fixed
Rank: 2

After a restore, a resend of a corrected write applied again, and lifted a takedown.

## Who found it, and how it showed

A tester, a model that wrote none of the code, found it in 0.5.0. It took a group whose fields the restore had numbered otherwise.

## The cause

The digest of the replaced write went by the fields' ids.

## The fix

The new edition's digest goes by their names, and is negative. A restore turns an old one into one that matches any content but a takedown, if the ids have changed or are unknown, as they are in backups before 0.5.0.

## The test

`CorrectionsTest`.

## The cost

After such a restore, a source that really reaches that one version gets a conflict.

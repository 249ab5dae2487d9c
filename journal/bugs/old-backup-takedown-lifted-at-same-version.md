# old-backup-takedown-lifted-at-same-version

Status: fixed
Rank: 3

After a restore of a backup of 0.2.0 or earlier, a put with other content at a takedown's own version lifted it, where the first cluster had answered `conflict`.

## Who found it

A model that read the code.

## How it showed

On a real node, `ok` at the takedown's version was `applied`, and the takedown itself was a `conflict` after that.

## The cause

Those backups hold plain puts, and do not say which values were bulk rows. All were loaded as bulk rows, and a stream wins a tie with one.

## The fix

A value that hides its item is restored as a stream's value.

## The test

`BackupTest.takedownFromTheSecondReleasesBackupIsNotLiftedAtItsOwnVersion`

## The cost

A takedown that did come from a file needs a higher version to be lifted, and `import --correct` does not replace it.

## What was set aside

Restoring every value as a stream's. The files lack the fact, so either choice is wrong for some rows. That one would turn a stream's rightful win over a real bulk row into a conflict.
So other values still yield to a source that sends two contents under one version, as they did in those releases' own restores.

# backup-restores-dropped-namesake

Status: fixed
Rank: 2

After a collection was dropped and made again, its backups failed, and a restore of the folder served the dropped one's items under that name.

## Who found it, and how it showed

A model that tested the first build of collections as a user. No release had the fault.

## The cause

The folder's list of collections went by names, so the dropped one seemed to exist still, and the new one was sent to its folder.

## The fix

The list goes by ids. A later collection of the same name gets a folder of its own, and a dropped one is restored only if it is named.

## The test

The end of `api.CollectionsTest.droppingRemovesTheFilesAlsoOfANodeThatWasAwayAndALaterOneOfTheNameGetsNothing`. The fault was shown by a script, and this test was not run without the fix.

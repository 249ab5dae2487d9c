# restore-opens-before-renamed-source

Status: fixed
Rank: 2

A source that was renamed or added while `restore` waited was not waited for, so the cluster opened and served items that had been taken down since the backup.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

`restore` exited 0 while the source was `starting`, and a taken-down item was served for 3.8 s.

## The cause

The command took every source that had not been behind at its last look for one that had caught up. That also held for a source that was pointed elsewhere, and it opened the cluster
if all sources were removed.

## The fix

Catching up counts for one version of the configuration. After a change the command checks again that there are sources, and waits for all of them anew. A connector's report names its
version, so that one which still runs under the old settings does not count.

## The test

`RestoreTest.restoreWaitsForASourceThatIsRenamedMeanwhileAndEndsIfAllAreRemoved`

## The cost

A new field in the connectors' reports, and in `GET /v1/backup/restore/catch-up`.

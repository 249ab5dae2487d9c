# incremental-backup-after-folder-put-back

Status: fixed
Rank: 2

After a data folder was put back from an older copy, `backup` built on points that held the lost writes, and left out the new ones.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

The run was incremental and exited 0. Its restore lacked acknowledged writes.

## The cause

A run copied what had changed after the last point's sequences. A folder that is put back uses those sequences again, for other writes.

## The fix

An export's cursor carries the [mark](../log-hash.md) that stands for its sequence, and the manifest keeps one cursor for each shard. The next export shows it to the shard,
which answers `diverged` unless its own log has the same mark there. The run then copies everything.

## The test

`RestoreTest.runDoesNotBuildOnWritesThatAFolderPutBackHasLost`.

## The cost

A shard keeps 256 marks, so after more changes of its leader than that a run is a full one.

## What was set aside

Comparing sequences alone, which passes as soon as the shard has taken as many writes again. A call of its own before the copy, which a restart between the two would escape.

# restore-rerun-revives-revoked-key

Status: fixed
Rank: 2

A second `restore --keys`, as to open the cluster, brought back a key that the operator had just revoked in the restored cluster.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

A revoked admin key worked again once the cluster opened, and the command did not mention it.

## The cause

A revocation deletes the key's entry, and every run with `--keys` stored each saved key whose name was free.

## The fix

A restore first leaves a mark under the key's digest. A revocation sets that mark before it deletes the key, and a key with a set mark is not restored.

## The test

`RestoreKeysTest.laterRunDoesNotBringBackAKeyThatWasRevokedInTheRestoredCluster`

## The cost

One small entry of metadata for each restored key, and one more read in a revocation.

## What was set aside

One mark that says that all keys are in. A run that was interrupted among the keys would send them all again.

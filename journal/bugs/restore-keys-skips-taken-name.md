# restore-keys-skips-taken-name

Status: fixed
Rank: 3

`restore --keys` left out a key whose name the new cluster already had, and did not say so.

## Who found it, and how it showed

A tester, a model that wrote none of the code, left it as a lead. The clients that held the backup's key were refused after a restore that had reported no trouble.

## The cause

`Keys.restore` said whether it had stored the key, and its caller dropped the answer. That answer also did not tell another key from the same one, which an earlier run had stored.

## The fix

The node compares the digests, and replies with the names that other keys have. The command names each with its remedy, also when the nodes have loaded the backup from S3.
The cluster's own key is never replaced, since its clients work.

## The test

`RestoreKeysTest`, which also follows the remedy.

## The cost

The command sends the keys once more at its end.

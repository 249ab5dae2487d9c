# revoked-key-runs-recovery

Status: fixed
Rank: 2

A node that had not heard of an admin key's revocation let that key run `freshet recover`, however long ago the node had last confirmed it. A recovery suspends every key but the one that ran it, so the revoked key became the only one in force.

## Who found it, and how it showed

A model that compared the guarantees with those of 0.6.0. No release has the bug, since `recover` is new in 0.7.0.

## The cause

The two routes of a recovery were marked like `status` and `vouch`, which take a node's last keys past their five minutes. That was meant to let an operator end a long outage.

## The fix

Within the five minutes, any admin key may recover. After them, only the first admin key may, whose digest is in the node's credentials. `Keys.requireMayRecover` decides it for both routes.

## The test

`RecoveryKeyTest` revokes a key while a node is down, and starts that node alone. Without the fix, the key got as far as the survey of the shards. `KeysTest` has both sides of the five minutes, and replaced credentials.

## What remains

The first admin key can be revoked too, and a node that has heard of that from nobody still takes it for a recovery. Some key has to work without the control group, and this is the one that an operator can end without it, by replacing `admin.sha256` on the nodes. That is also the way in for an operator who no longer has the key.

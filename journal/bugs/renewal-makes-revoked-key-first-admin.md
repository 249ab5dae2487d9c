# renewal-makes-revoked-key-first-admin

Status: fixed
Rank: 2

After a renewal of the certificate without `node/`, whatever key `admin.key` held became the first admin's, and went on working once it was revoked.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. The admin key was rotated into `admin.key`, the certificate renewed, and the key revoked.
It still had full rights, and the name `admin` was back in the list. The fix of [credentials-renewal-makes-unusable-folder](credentials-renewal-makes-unusable-folder.md) caused it.

## The cause

`CredentialsCommand` made a missing `node/admin.sha256` from `admin.key`, which is the operator's to change. A stored key with that digest hid the first admin, until its revocation deleted it.

## The fix

The digest is kept beside `ca.pem` when the authority is made, and a renewal copies that. It never reads `admin.key`.
For nodes that were renewed in the wrong way, `Keys.remove` also remembers the revocation of a stored key that has the digest in the node's files.
A key that was revoked before such a renewal left no trace. It is listed as `admin`, and can be revoked by that name.

## The test

`MainTest.renewalMakesANodeFolderWholeThatWasMovedAway`, which had asked for the reading of `admin.key`, and `KeysTest.aRevokedKeyWhoseDigestIsInTheNodesFilesDoesNotComeBackAsTheFirst`

## The cost

A folder of an earlier release that has lost `node/` is refused until `admin.sha256` is copied into it from a node.

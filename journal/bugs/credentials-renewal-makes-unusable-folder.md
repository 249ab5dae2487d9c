# credentials-renewal-makes-unusable-folder

Status: fixed
Rank: 3

Renewing the certificate after `node/` was moved to the nodes reported success, and made a folder that no node starts with.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. The new `node/` lacked `ca.pem` and `admin.sha256`. 0.3.0 has it too.
If `node/` was kept and the other files were moved away, the command made a new authority and admin key without a word.

## The cause

`CredentialsCommand` wrote those two files only with a new authority, and made one whenever `ca.pem` was absent.

## The fix

It writes each that is missing, from `ca.pem` and `admin.sha256` ([at first from `admin.key`](renewal-makes-revoked-key-first-admin.md)). It makes an authority only in a folder with no trace of one, and otherwise names the missing file before it changes anything.

## The test

`MainTest.renewalMakesANodeFolderWholeThatWasMovedAway` and `renewalMakesNoSecondAuthority`

## The cost

A new authority needs an empty folder.

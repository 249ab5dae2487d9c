# restore-keys-says-admin-revoked-but-it-works

Status: fixed
Rank: 2

`restore --keys` said that the key admin "is revoked here too", and it went on working.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

With new credentials, the new first admin key kept every right.

## The cause

A revocation names the old key's digest. The message was printed for any saved revocation.

## The fix

The command looks at the keys afterwards, and says which is the case.

## The test

`RestoreKeysTest`

## What it cost

Nothing.

# second-revocation-revives-first-admin-key

Status: fixed
Rank: 2

A revoked first admin key worked again under its own credentials, once that of newer credentials had been revoked too.

## Who found it

An independent tester, a model that wrote none of the code, by reading. A test confirmed it.

## How it showed

A node that was given the earlier credentials accepted their admin key.

## The cause

Both revocations were stored under the name `admin`, and the second replaced the first.

## The fix

A revocation is stored under the name and the digest. Those of earlier releases are read as before.

## The test

`KeysTest.aFirstAdminKeyStaysRevokedWhenThatOfNewCredentialsIsRevokedToo`.

## The cost

One entry for each revoked first key.

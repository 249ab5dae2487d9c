# renewal-signs-with-foreign-key

Status: fixed
Rank: 2

`freshet credentials` replaced a node's certificate with one that nobody trusts, if the authority had expired or `ca.key` was another authority's.

## Who found it, and how it showed

A model noted it by reading, and an independent tester, also a model, showed it with the real command.

## The cause

`Authority.issue` checked neither.

## The fix

It refuses an expired authority, and verifies what it has signed against `ca.pem`. Both come before any file is replaced.

## The test

`AuthorityTest.expiredAuthorityIssuesNothing` and `keyOfAnotherAuthorityIssuesNothing`.

## The cost

None.

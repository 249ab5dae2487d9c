# authority-expires-unreported

Status: fixed
Rank: 3

A renewed node certificate could outlast its authority, whose end raised no alert.

## Who found it, and how it showed

A tester, a model that wrote none of the code, left it as a lead. In `AuthorityTest`, a node whose authority had 20 days left reported 825.

## The cause

`freshet_certificate_expiry_timestamp_seconds` read only the node's certificate.

## The fix

It gives the earlier of the two ends, and the alert's runbook says what to do about an authority.

## The test

`AuthorityTest`.

## The cost

None.

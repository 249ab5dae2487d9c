# finished-import-turns-failed

Status: fixed
Rank: 3

A late report turned a finished import into a failed one.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, with a relay that held one report back.

## The cause

Any report replaced the stored one.

## The fix

A report names the revision of the job that it replaces, and is dropped after its node's pause.

## The test

`LateRequestsTest.aLateReportLeavesAFinishedJobAlone`.

## The cost

One more request for each report.

# late-findings-pass-for-none

Status: fixed
Rank: 3

If an auditor did not answer within a second, `status` left out the damaged copies that it knew of.

## Who found it

A model that checked changed tests, by reading.

## How it showed

In a test with a damaged copy and a lost call, the list of problems was empty. It was not tried on real processes.

## The cause

`Audits.problems` turned a failure into empty findings.

## The fix

Findings that cannot be read are a problem. They get 2 s, as the other parts of `status` do.

## The test

`PlantedDamageTest.findingsThatDoNotComeAreAProblem`

## The cost

A stalled auditor makes the cluster unhealthy before its node counts as down.

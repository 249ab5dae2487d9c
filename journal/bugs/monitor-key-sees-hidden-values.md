# monitor-key-sees-hidden-values

Status: fixed
Rank: 2

`GET /v1/config/change` showed a `monitor` key the ids and values of items that did not convert, hidden ones included.

## Who found it

A model that read the code for the list of known bugs.

## How it showed

It was read in the code, and then shown by the test.

## The cause

The reason for giving up a build holds examples, and went to every caller.

## The fix

Only an admin key gets the examples.

## The test

`SecureClusterTest.monitorKeyLearnsWhyABuildWasGivenUpButNoStoredValue`.

## The cost

None.

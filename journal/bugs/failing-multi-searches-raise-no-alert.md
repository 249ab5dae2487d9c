# failing-multi-searches-raise-no-alert

Status: fixed
Rank: 3

`FreshetQueriesFailing` stayed silent while every `/v1/searches` failed.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code.

## The cause

The rule selected one route.

## The fix

It covers searches, multi-searches and gets, each by itself.

## The test

`MonitoringTest.failuresOfEachKindOfQueryPage`.

## The cost

None.

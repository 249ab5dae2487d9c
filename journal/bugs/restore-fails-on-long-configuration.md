# restore-fails-on-long-configuration

Status: fixed
Rank: 3

A cluster with a long but legal configuration could not be restored.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

`restore` exited 2: the configuration had 286,268 characters.

## The cause

`groups.yaml` was the configuration printed as indented JSON.

## The fix

It is the user's own text with the sources cut out, which is never longer.

## The test

`ConfigurationTest.textWithoutItsSourcesIsNoLongerAndHasTheSameGroups`

## What it cost

Nothing.

# tie-changes-value-at-same-version

Status: fixed
Rank: 2

A stream write that won a tie with a bulk row was served at the very same version, with other content.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

Two different values were both served as version 5.

## The cause

`takeOver` kept the served version on purpose.

## The fix

Other content is served at `[5, 1]`, as after a fill or a correction. It is a rule of the new edition, so logs of 0.3.0 replay as they did.

## The test

`WriteRulesTest.streamThatWinsATieIsServedAtAHigherVersionIfItChangesTheValue`. `AnyChangesTest` and the simulator lost their exception for ties.

## What it cost

The served version now depends on the order in which the two arrive, though the value and the source's version do not.

## Wrong guesses and failed attempts

The fault tests' checker took every version with parts for a linked group's, and had to learn this one. The runs then showed
`linked-version-grows-for-ever` at once.

# version-overflow-poisons-log

Status: fixed
Rank: 2

A staging version of 2^63-1 made the next patch a log entry that stopped every replica, at every start.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

Each node stopped with "a version cannot be negative".

## The cause

The rules threw a refusal inside the state machine, and only `add` caught it.

## The fix

`WriteRules.decide` turns every such refusal into `invalid`. That holds for all editions, since no replica ever passed such an entry, so a poisoned
log replays.

## The test

`WriteRulesTest.versionThatCannotRiseIsAnAnswerAndNoFailure`, for each edition

## What it cost

Nothing.

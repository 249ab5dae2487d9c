# adding-a-field-hides-kafka-items

Status: fixed
Rank: 2

Adding a field to a group that Kafka fills turned good events into dead letters, and hid their items.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

8 to 20 letters said "version 1 is stored with other content".

## The cause

An event that was read without the field, and applied after the change, was marked as having left the field empty. Its second reading then conflicted.

## The fix

Each batch names the fields that its sender knew, and the cell keeps that. Two values at one version may differ in the fields that either sender did
not know.

## The test

`KnownFieldsTest.slowSenderLeavesANewFieldOpen`

## What it cost

About six bytes for each group in a batch.

## Wrong guesses and failed attempts

The plan was to send the configuration's version. A shard keeps no history of its configurations, so the batch carries the fields themselves.

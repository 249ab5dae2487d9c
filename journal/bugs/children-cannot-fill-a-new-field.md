# children-cannot-fill-a-new-field

Status: duplicate
Rank: 3

A child that was sent again with a new field was a conflict.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code.

## The cause

That of [children-cannot-fill-new-field](children-cannot-fill-new-field.md), which another tester found.

## The fix

The same.

## The test

The same. This tester's case is right too.

## The cost

The same.
